package lease

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// An assignment to r.pool would change the pool of every record that shares r's traits.
func TestTraitsChangeOnlyThroughEdit(t *testing.T) {
	names, err := filepath.Glob("*.go")
	require.NoError(t, err)
	positions := token.NewFileSet()
	var files []*ast.File
	for _, name := range names {
		file, err := parser.ParseFile(positions, name, nil, 0)
		require.NoError(t, err)
		files = append(files, file)
	}
	// The imports are left unresolved. The package's own types need none of them.
	info := &types.Info{Selections: map[*ast.SelectorExpr]*types.Selection{}, Types: map[ast.Expr]types.TypeAndValue{}}
	checked, _ := (&types.Config{Error: func(error) {}}).Check("lease", positions, files, info)
	fields := map[string]bool{"queue": true}
	for field := range checked.Scope().Lookup("likeness").Type().Underlying().(*types.Struct).Fields() {
		fields[field.Name()] = true
	}

	edits := 0
	var check func(target ast.Expr)
	check = func(target ast.Expr) {
		selector, selects := ast.Unparen(target).(*ast.SelectorExpr)
		if !selects {
			return
		}
		// What has no known type might be a record.
		of := "*lease.record"
		if known := info.TypeOf(selector.X); known != nil && known != types.Typ[types.Invalid] {
			of = known.String()
		}
		switch {
		case of == "lease.succession":
			check(selector.X)
		case !fields[selector.Sel.Name]:
		case strings.HasSuffix(types.ExprString(selector.X), ".edit()"):
			edits++
		case of == "*lease.record" || of == "lease.record":
			t.Errorf("%v: %s is changed without edit()", positions.Position(selector.Sel.Pos()), types.ExprString(selector))
		}
	}
	for _, file := range files {
		ast.Inspect(file, func(node ast.Node) bool {
			switch node := node.(type) {
			case *ast.AssignStmt:
				for _, target := range node.Lhs {
					check(target)
				}
			case *ast.IncDecStmt:
				check(node.X)
			case *ast.UnaryExpr:
				if node.Op == token.AND {
					check(node.X)
				}
			}
			return true
		})
	}
	require.Greater(t, edits, 10, "the test no longer finds the assignments")
}
