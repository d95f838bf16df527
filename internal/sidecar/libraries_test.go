package sidecar_test

import (
	"bufio"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/launch/launchtest"
)

var packages = flag.Bool("packages", false, "also build, install and test the Java and Python packages, with Debian's tools")

const root = "../.."

// user runs programs against a cluster, each beside a real sidecar.
type user struct {
	*testing.T
	cluster *launch.Cluster
}

func TestLibraries(t *testing.T) {
	if _, err := exec.LookPath("python3"); err != nil && !*packages {
		t.Skip("python3 is not installed")
	}
	cluster := launchtest.Start(t, launch.Spec{Sites: []int{1, 1, 1}})
	t.Setenv("KESTREL_BINARY", launchtest.Binary(t))
	t.Setenv("KESTREL_ADDR", cluster.Sites[0].Addr)
	t.Setenv("KESTREL_HOME", cluster.Sites[0].Name)
	t.Setenv("KESTREL_IDENTITY", "")
	t.Run("python", func(t *testing.T) {
		u := user{t, cluster}
		t.Setenv("PYTHONPATH", u.path("python"))
		output := u.run(root, "python3", "-B", "-W", "error", "-m", "unittest", "discover", "-s", "python/sidecar_tests")
		require.Regexp(t, `Ran [1-9]\d* tests`, output)
		u.failOver("python3", "-B", u.path("examples/meter/meter.py"))
	})
	if *packages {
		t.Run("python-package", func(t *testing.T) { user{t, cluster}.installPython() })
		t.Run("java-package", func(t *testing.T) { user{t, cluster}.installJava() })
	}
}

func (u user) path(name string) string {
	path, err := filepath.Abs(filepath.Join(root, name))
	require.NoError(u, err)
	return path
}

func (u user) run(folder string, argv ...string) string {
	u.Helper()
	command := exec.CommandContext(u.Context(), argv[0], argv[1:]...)
	command.Dir = folder
	output, err := command.CombinedOutput()
	require.NoError(u, err, "%s: %s", command, output)
	return string(output)
}

// publish commits a folder of the checkout to a new repository, and returns its URL.
func (u user) publish(name string) string {
	repository := u.TempDir()
	require.NoError(u, os.CopyFS(filepath.Join(repository, name), os.DirFS(u.path(name))))
	u.run(repository, "git", "init")
	u.run(repository, "git", "-c", "core.excludesFile="+u.path(".gitignore"), "add", ".")
	u.run(repository, "git", "-c", "user.name=test", "-c", "user.email=test@example.com", "commit", "-m", "Publish")
	return "file://" + repository
}

func (u user) installPython() {
	url, outside := "git+"+u.publish("python")+"#subdirectory=python", u.TempDir()
	pip := func(args ...string) {
		u.run(outside, slices.Concat([]string{"/usr/bin/python3", "-m", "pip"}, args, []string{"--no-index", "--no-build-isolation"})...)
	}
	pip("wheel", url)
	wheels, err := filepath.Glob(filepath.Join(outside, "*.whl"))
	require.NoError(u, err)
	require.Len(u, wheels, 1)
	for _, source := range []string{url, wheels[0]} {
		target := u.TempDir()
		pip("install", "--target", target, source)
		u.Setenv("PYTHONPATH", target)
		_, socket := u.sidecar(0)
		u.meter(socket, "python3", u.path("examples/meter/meter.py"))
	}
}

// installJava runs the library's tests on the way. It then builds the example as a project of its own.
func (u user) installJava() {
	outside, repository := u.TempDir(), u.TempDir()
	u.Setenv("MAVEN_REPOSITORY", repository)
	u.Setenv("KESTREL_SCENARIOS", u.path("internal/sidecar/testdata/failures.json"))
	u.run(outside, "git", "clone", u.publish("java"), "clone")
	maven := u.path("java/mvn-debian.sh")
	u.run(outside, maven, "--file", "clone/java", "-Dmaven.compiler.failOnWarning", "-DfailIfNoTests", "install")
	require.NoError(u, os.CopyFS(filepath.Join(outside, "meter"), os.DirFS(u.path("examples/meter"))))
	u.run(outside, maven, "--file", "meter", "compile")
	jars, err := filepath.Glob(filepath.Join(repository, "com/example/kestrel/*/*/*.jar"))
	require.NoError(u, err)
	classes := slices.Concat(jars, []string{"/usr/share/java/gson.jar", filepath.Join(outside, "meter/target/classes")})
	u.failOver("java", "-cp", strings.Join(classes, ":"), "Meter")
}

// process is a running program whose output is read a line at a time.
type process struct {
	user
	*os.Process
	lines chan string
}

func (u user) start(env []string, argv ...string) *process {
	command := exec.CommandContext(u.Context(), argv[0], argv[1:]...)
	output, err := command.StdoutPipe()
	require.NoError(u, err)
	command.Stderr, command.Env = command.Stdout, append(os.Environ(), env...)
	require.NoError(u, command.Start())
	u.Cleanup(func() { _ = command.Wait() })
	p := &process{u, command.Process, make(chan string, 4096)}
	go func() {
		defer close(p.lines)
		for lines := bufio.NewScanner(output); lines.Scan(); {
			p.lines <- lines.Text()
		}
	}()
	return p
}

// prints returns the next line that has a text.
func (p *process) prints(text string) string {
	p.Helper()
	var passed []string
	for timeout := time.After(patience); ; {
		select {
		case line, open := <-p.lines:
			require.True(p, open, "it ended without %q: %q", text, passed)
			if strings.Contains(line, text) {
				return line
			}
			passed = append(passed, line)
		case <-timeout:
			p.Fatalf("it never printed %q: %q", text, passed)
		}
	}
}

func (p *process) send(signal syscall.Signal) { require.NoError(p, p.Signal(signal)) }

func (u user) sidecar(site int) (_ *process, socket string) {
	socket = socketPath(u.T)
	return u.sidecarAt(site, socket), socket
}

func (u user) sidecarAt(site int, socket string) *process {
	p := u.start(nil, launchtest.Binary(u), "sidecar", "--socket", socket, "--addr", u.cluster.Sites[site].Addr)
	p.prints("serving on")
	return p
}

func (u user) meter(socket string, argv ...string) *process {
	p := u.start([]string{"KESTREL_SOCKET=" + socket}, argv...)
	p.prints("standing by")
	return p
}

// failOver passes a record between two copies of the example, by each way in which one can stop.
func (u user) failOver(argv ...string) {
	key := u.cluster.Sites[0].Name + "/" + u.Name()
	firstSidecar, firstSocket := u.sidecar(0)
	secondSidecar, secondSocket := u.sidecar(1)
	first := u.meter(firstSocket, append(argv, key)...)
	second := u.meter(secondSocket, argv...)
	reader := (&launchtest.Operator{Cluster: u.cluster, T: u.T, At: u.cluster.Sites[2]}).Dial()

	// moves waits until the record is written, causes a fault, and checks what the heir is granted.
	lastCount := 0
	moves := func(heir *process, fault func()) {
		u.Helper()
		require.Eventually(u, func() bool {
			record, err := reader.Get(u.Context(), key)
			return err == nil && record.Version > uint64(lastCount)+10
		}, patience, 20*time.Millisecond)
		fault()
		var fence, count int
		_, err := fmt.Sscanf(heir.prints("granted "+key), "granted "+key+" fence %d count %d", &fence, &count)
		require.NoError(u, err)
		require.GreaterOrEqual(u, count, lastCount+10)
		lastCount = count
	}

	moves(second, func() { first.send(syscall.SIGSTOP) })
	first.send(syscall.SIGCONT)
	first.prints("lost " + key)

	moves(first, func() { secondSidecar.send(syscall.SIGKILL) })
	second.prints("lost " + key)
	secondSidecar = u.sidecarAt(1, secondSocket)
	secondSidecar.prints("session opened")

	moves(second, func() { firstSidecar.send(syscall.SIGTERM) })
	first.prints("recalled " + key)
	first.prints("released " + key)
	u.sidecarAt(0, firstSocket).prints("session opened")

	moves(first, func() { second.send(syscall.SIGKILL) })
	require.Contains(u, secondSidecar.prints("left without closing"), fmt.Sprint("process_ended=", runtime.GOOS == "linux"))

	first.send(syscall.SIGTERM)
	first.prints("released " + key)
}
