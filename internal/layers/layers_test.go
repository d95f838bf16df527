// Package layers holds the test of which packages may import which.
package layers

import (
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const module = "example.com/kestrel/"

// Patterns match whole import paths, with the module's name left off.
var rules = []struct {
	name      string
	packages  string
	direct    bool
	forbidden string
	except    string
}{
	{
		name:      "the client compiles no part of the server",
		packages:  `client|fence|api/.*`,
		forbidden: `internal/.*|go\.etcd\.io/.*|github\.com/(cockroachdb|prometheus|spf13)/.*`,
		except:    `internal/(shared/.*|net/(auth|pki|socket))`,
	},
	{
		name:      "a protocol core has no sockets, files or locks",
		packages:  `internal/core/.*`,
		direct:    true,
		forbidden: `net(/.*)?|os(/.*)?|syscall|sync(/.*)?|crypto/rand|google\.golang\.org/grpc.*|github\.com/cockroachdb/pebble.*|internal/(server|node|control|net|process|disk|cli|lab)(/.*)?`,
	},
	{
		name:      "a replica's parts know neither the replica nor its state machines",
		packages:  `internal/core/replica/.*`,
		forbidden: `internal/core/(replica|cell|lease|directory|permit)`,
	},
	{
		name:      "what control and node share lies below both",
		packages:  `internal/(net|process|disk|config|shared|wire)(/.*)?`,
		forbidden: `internal/(node|control|server)(/.*)?`,
	},
	{
		name:      "control does not need node",
		packages:  `internal/control/.*`,
		forbidden: `internal/(node|server)(/.*)?`,
	},
	{
		name:      "node does not need control",
		packages:  `internal/node/.*`,
		forbidden: `internal/(control|server)(/.*)?`,
	},
	{
		name:      "the server holds no test code and no client",
		packages:  `internal/server`,
		forbidden: `internal/lab(/.*)?|internal/.*test|client|kestreltest|github\.com/stretchr/.*`,
	},
	{
		name:      "the checker shares no code with what it checks",
		packages:  `internal/lab/check`,
		forbidden: `internal/.*|client|api/.*`,
		except:    `internal/lab/.*`,
	},
	{
		name:      "the program has no templates, for which the linker would keep every exported method",
		packages:  `cmd/.*|client|internal/.*`,
		direct:    true,
		forbidden: `(text|html)/template`,
	},
}

func whole(pattern string) *regexp.Regexp { return regexp.MustCompile("^(" + pattern + ")$") }

// graph maps each of the module's packages to its direct imports, or to all its dependencies.
func graph(t *testing.T, field string) map[string][]string {
	out, err := exec.Command("go", "list", "-f", `{{.ImportPath}} {{join .`+field+` " "}}`, module+"...").Output()
	require.NoError(t, err)
	imports := map[string][]string{}
	for line := range strings.Lines(string(out)) {
		paths := strings.Fields(line)
		name := strings.TrimPrefix(paths[0], module)
		imports[name] = nil
		for _, path := range paths[1:] {
			// The standard library has an internal directory of its own.
			if !strings.HasPrefix(path, "internal/") {
				imports[name] = append(imports[name], strings.TrimPrefix(path, module))
			}
		}
	}
	return imports
}

func TestImports(t *testing.T) {
	graphs := map[bool]map[string][]string{true: graph(t, "Imports"), false: graph(t, "Deps")}
	for _, rule := range rules {
		t.Run(rule.name, func(t *testing.T) {
			packages, forbidden, except := whole(rule.packages), whole(rule.forbidden), whole(rule.except)
			checked := 0
			for name, imports := range graphs[rule.direct] {
				if !packages.MatchString(name) {
					continue
				}
				checked++
				for _, imported := range imports {
					if forbidden.MatchString(imported) && !except.MatchString(imported) {
						t.Errorf("%s depends on %s", name, imported)
					}
				}
			}
			require.NotZero(t, checked, "the rule covers no package")
		})
	}
}
