package acceptance

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// outsideModule copies the example controller into a Go module of its own, and returns a function
// that runs the go command there.
func outsideModule(t *testing.T) func(args ...string) string {
	t.Helper()
	checkout, err := filepath.Abs(root)
	require.NoError(t, err)
	folder := t.TempDir()
	for _, name := range []string{"examples/subscribers/main.go", "go.sum"} {
		content, err := os.ReadFile(filepath.Join(checkout, name))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(folder, filepath.Base(name)), content, 0o600))
	}
	module := fmt.Sprintf("module outside.example/controller\nrequire example.com/kestrel v0.0.0\nreplace example.com/kestrel => %q\n", checkout)
	require.NoError(t, os.WriteFile(filepath.Join(folder, "go.mod"), []byte(module), 0o600))
	return func(args ...string) string {
		t.Helper()
		var complaint strings.Builder
		command := exec.Command("go", append([]string{args[0], "-mod=mod"}, args[1:]...)...)
		command.Dir, command.Stderr = folder, &complaint
		output, err := command.Output()
		require.NoError(t, err, "%s", &complaint)
		return string(output)
	}
}

func buildOutside(t *testing.T) string {
	t.Helper()
	program := filepath.Join(t.TempDir(), "subscribers")
	outsideModule(t)("build", "-o", program)
	return program
}

func TestAnOutsideModuleCompilesNothingOfTheServer(t *testing.T) {
	t.Parallel()
	packages := strings.Fields(outsideModule(t)("list", "-deps", "-f", "{{if not .Standard}}{{.ImportPath}}{{end}}", ".", "example.com/kestrel/fence"))
	require.Contains(t, packages, "example.com/kestrel/client")
	allowed := regexp.MustCompile(`^(outside\.example/|google\.golang\.org/|golang\.org/x/|github\.com/(planetscale/vtprotobuf|google/renameio)/` +
		`|example\.com/kestrel/(client|fence|api/.*|internal/(limits|auth|pki|search/(clock|table|handover)))$)`)
	for _, name := range packages {
		assert.Regexp(t, allowed, name)
	}
}
