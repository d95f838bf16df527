package acceptance

import (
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
	for _, name := range []string{"examples/subscribers/main.go", "go.mod", "go.sum"} {
		content, err := os.ReadFile(filepath.Join(checkout, name))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(folder, filepath.Base(name)), content, 0o600))
	}
	run := func(args ...string) string {
		t.Helper()
		var complaint strings.Builder
		command := exec.Command("go", args...)
		command.Dir, command.Stderr, command.Env = folder, &complaint, append(os.Environ(), "GOPROXY=off")
		output, err := command.Output()
		require.NoError(t, err, "%s", &complaint)
		return string(output)
	}
	// The module keeps the checkout's versions, so that the test needs no network.
	run("mod", "edit", "-module=outside.example/controller", "-require=example.com/kestrel@v0.0.0", "-replace=example.com/kestrel="+checkout)
	return run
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
		`|example\.com/kestrel/(client|fence|api/.*|internal/(shared/.*|net/(auth|pki|socket)))$)`)
	for _, name := range packages {
		assert.Regexp(t, allowed, name)
	}
}
