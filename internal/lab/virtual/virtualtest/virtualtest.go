// Package virtualtest runs tests on virtual time: see package virtual.
//
// It builds the calling package's tests again, with a few lines of Go's runtime and library changed by
// the go command's -overlay, and runs each test in a program of its own. No installed file is changed,
// and no product is built that way. The first build compiles everything anew, and later ones use Go's cache.
package virtualtest

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/internal/lab/virtual"
)

// Test runs body on virtual time. Whatever its caller did before is done twice, once in each program.
// The test's own flags are passed on.
func Test(t *testing.T, body func(*testing.T)) {
	t.Helper()
	if virtual.Available {
		synctest.Test(t, body)
		return
	}
	if runtime.GOOS != "linux" {
		t.Skip("virtual time needs Linux")
	}
	program, err := build()
	if errors.Is(err, errDownloadedGo) {
		t.Skip(err)
	}
	if err != nil {
		t.Fatal(err)
	}
	// The program's name is gone, and its open file is all that is left of it.
	cmd := exec.CommandContext(t.Context(), "/proc/self/fd/3", arguments(t)...)
	cmd.ExtraFiles = []*os.File{program}
	// Time passes only when every thread is idle, so more threads would mostly wait for each other.
	cmd.Env = append([]string{"GOMAXPROCS=1", "GOGC=300"}, os.Environ()...)
	out, err := cmd.CombinedOutput()
	if err == nil && !strings.Contains(string(out), "--- PASS: "+t.Name()+" ") {
		err = errors.New("the test did not run")
	}
	if err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	t.Logf("\n%s", out)
}

func arguments(t *testing.T) []string {
	var levels []string
	for level := range strings.SplitSeq(t.Name(), "/") {
		levels = append(levels, "^"+regexp.QuoteMeta(level)+"$")
	}
	args := []string{"-test.v", "-test.run", strings.Join(levels, "/")}
	if deadline, has := t.Deadline(); has {
		// A test that hangs must show its own goroutines, and not those that wait for it.
		args = append(args, "-test.timeout", (time.Until(deadline) * 9 / 10).String())
	}
	flag.Visit(func(f *flag.Flag) {
		if !strings.HasPrefix(f.Name, "test.") {
			args = append(args, fmt.Sprintf("-%s=%s", f.Name, f.Value))
		}
	})
	return args
}

var errDownloadedGo = errors.New("virtual time needs an installed Go: the go command allows no overlay on a toolchain that it has downloaded")

var build = sync.OnceValues(func() (*os.File, error) {
	dir, err := os.MkdirTemp("", "virtualtest")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	out, err := exec.Command("go", "env", "GOROOT", "GOMOD").Output()
	if err != nil {
		return nil, fmt.Errorf("go env: %w", err)
	}
	goRoot, goMod, _ := strings.Cut(strings.TrimSpace(string(out)), "\n")
	if strings.Contains(goRoot, "golang.org/toolchain@") {
		return nil, errDownloadedGo
	}
	overlay, err := writeOverlay(dir, goRoot, filepath.Dir(goMod))
	if err != nil {
		return nil, err
	}
	program := filepath.Join(dir, "test")
	cmd := exec.Command("go", "test", "-c", "-vet=off", "-ldflags=-w", "-overlay", overlay, "-o", program)
	if out, err := cmd.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("%s: %w\n%s", cmd, err, out)
	}
	return os.Open(program)
})
