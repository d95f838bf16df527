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

// remote is where the outside module believes Kestrel to be. Git is told to look in a folder instead.
const remote = "git.example.com/edge/kestrel.git"

// runIn returns a function that runs programs in a folder, and returns what they print.
func runIn(t *testing.T, folder string, env ...string) func(program string, args ...string) string {
	return func(program string, args ...string) string {
		t.Helper()
		var complaint strings.Builder
		command := exec.Command(program, args...)
		command.Dir, command.Stderr, command.Env = folder, &complaint, append(os.Environ(), env...)
		output, err := command.Output()
		require.NoError(t, err, "%s: %s", command, &complaint)
		return strings.TrimSpace(string(output))
	}
}

// publish commits what the client is built from to a new repository.
func publish(t *testing.T) string {
	repository := t.TempDir()
	for _, name := range []string{"api", "client", "fence", "internal/net", "internal/shared"} {
		require.NoError(t, os.CopyFS(filepath.Join(repository, name), os.DirFS(filepath.Join(root, name))))
	}
	copyFile(t, repository, "go.mod")
	git := runIn(t, repository, "GIT_CONFIG_GLOBAL="+os.DevNull)
	git("git", "init")
	git("git", "add", ".")
	git("git", "-c", "user.name=test", "-c", "user.email=test@example.com", "commit", "-m", "Publish")
	return repository
}

func copyFile(t *testing.T, to, name string) {
	content, err := os.ReadFile(filepath.Join(root, name))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(to, filepath.Base(name)), content, 0o600))
}

// outsideModule copies the example controller into a module of its own, which gets Kestrel from git
// as docs/client.md says. It needs no network: this checkout's modules stand in for the proxy.
func outsideModule(t *testing.T) (folder string, run func(program string, args ...string) string) {
	folder, proxy := t.TempDir(), filepath.Join(runIn(t, root)("go", "env", "GOMODCACHE"), "cache", "download")
	sources, err := filepath.Glob(filepath.Join(root, "examples/subscribers/*.go"))
	require.NoError(t, err)
	for _, source := range sources {
		if !strings.HasSuffix(source, "_test.go") {
			copyFile(t, folder, strings.TrimPrefix(source, root))
		}
	}
	run = runIn(t, folder, "GOPRIVATE=git.example.com", "GOPROXY=file://"+proxy, "GOSUMDB=off", "GOTOOLCHAIN=local",
		"GOMODCACHE="+t.TempDir(), "GOFLAGS=-modcacherw -buildvcs=false", "GIT_ALLOW_PROTOCOL=https:file",
		"GIT_CONFIG_COUNT=1", "GIT_CONFIG_KEY_0=url.file://"+publish(t)+".insteadOf", "GIT_CONFIG_VALUE_0=https://"+strings.TrimSuffix(remote, ".git"))
	require.NoError(t, os.WriteFile(filepath.Join(folder, "go.mod"), []byte("module outside.example/controller\n\ngo 1.26.0\n"), 0o600))
	run("go", "mod", "edit", "-require=example.com/kestrel@v0.0.0", "-replace=example.com/kestrel="+remote+"@HEAD")
	run("go", "list", "-mod=mod", "-deps", ".", "example.com/kestrel/fence")
	return folder, run
}

// buildOutside compiles the example controller in a module of its own, with the client that came from git.
func buildOutside(t *testing.T) (program string) {
	folder, run := outsideModule(t)
	// From a module cache in a new place, Go would compile gRPC afresh. The usual one has the same versions.
	run("go", "mod", "edit", "-replace=example.com/kestrel="+run("go", "list", "-m", "-f", "{{.Dir}}", "example.com/kestrel"))
	program = filepath.Join(t.TempDir(), "subscribers")
	runIn(t, folder, "GOPROXY=off")("go", "build", "-buildvcs=false", "-o", program)
	return program
}

func TestAnOutsideModule(t *testing.T) {
	t.Parallel()
	user{T: t}.needs("git")
	_, run := outsideModule(t)
	require.Equal(t, "1.26.0", run("go", "list", "-m", "-f", "{{.GoVersion}}"), "the client asks for a patch release of Go")

	packages := strings.Fields(run("go", "list", "-deps", "-f", "{{if not .Standard}}{{.ImportPath}}{{end}}", ".", "example.com/kestrel/fence"))
	require.Contains(t, packages, "example.com/kestrel/client")
	allowed := regexp.MustCompile(`^(outside\.example/|google\.golang\.org/|golang\.org/x/|github\.com/(planetscale/vtprotobuf|google/renameio)/` +
		`|example\.com/kestrel/(client|fence|api/.*|internal/(shared/.*|net/(auth|pki|socket)))$)`)
	for _, name := range packages {
		assert.Regexp(t, allowed, name, "this is part of the server")
	}
}
