package acceptance

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/launch/launchtest"
)

const (
	// patience only keeps a broken test from hanging.
	patience = 40 * time.Second
	// longTTL keeps a busy test machine from ending a session that is not meant to expire.
	longTTL = 10 * time.Second
	root    = "../.."
)

// user is one test's view of a cluster that it shares with others.
type user struct {
	*testing.T
	*launch.Cluster
	// key is a record that only this test uses.
	key string
}

// share runs tests at the same time, even on one core, since they mostly wait.
func share(t *testing.T, cluster *launch.Cluster, tests map[string]func(user)) {
	var running sync.WaitGroup
	for name, test := range tests {
		running.Go(func() {
			t.Run(name, func(t *testing.T) { test(user{t, cluster, cluster.Sites[0].Name + "/" + name}) })
		})
	}
	running.Wait()
}

func TestPlainCluster(t *testing.T) {
	t.Parallel()
	cluster := launchtest.Start(t, launch.Spec{Sites: []int{2, 2, 1}})
	for _, tests := range []map[string]func(user){commandTests, libraryTests, balancerTests, languageTests} {
		share(t, cluster, tests)
	}
}

func (u user) eventually(what string, condition func() bool) {
	u.Helper()
	for deadline := time.Now().Add(patience); !condition(); time.Sleep(20 * time.Millisecond) {
		require.True(u, time.Now().Before(deadline), "never happened: %s", what)
	}
}

func receive[T any](u user, from <-chan T) T {
	u.Helper()
	select {
	case value := <-from:
		return value
	case <-time.After(patience):
		u.Fatal("nothing arrived")
		panic("unreachable")
	}
}

func (u user) dial(site int, options ...client.Option) *client.Client {
	u.Helper()
	c, err := client.Dial([]string{u.Sites[site].Addr}, options...)
	require.NoError(u, err)
	u.Cleanup(func() { c.Close() })
	return c
}

// record reads a key, and returns the zero record if there is none.
func (u user) record(c *client.Client, key string) client.Record {
	u.Helper()
	record, err := c.Get(u.Context(), key)
	if !errors.Is(err, client.ErrNotFound) {
		require.NoError(u, err)
	}
	return record
}

// process is a running program whose output is read a line at a time.
type process struct {
	user
	command *exec.Cmd
	lines   chan string
	exit    chan int
	stderr  strings.Builder
}

func (u user) start(program string, args ...string) *process {
	u.Helper()
	p := &process{user: u, command: exec.Command(program, args...), lines: make(chan string, 1024), exit: make(chan int, 1)}
	p.command.Stderr = &p.stderr
	output, err := p.command.StdoutPipe()
	require.NoError(u, err)
	require.NoError(u, p.command.Start())
	gone := make(chan struct{})
	go func() {
		defer close(gone)
		scanner := bufio.NewScanner(output)
		scanner.Buffer(nil, 8<<20)
		for scanner.Scan() {
			p.lines <- scanner.Text()
		}
		close(p.lines)
		_ = p.command.Wait()
		p.exit <- p.command.ProcessState.ExitCode()
	}()
	u.Cleanup(func() {
		_ = p.command.Process.Kill()
		receive(u, gone)
		if u.Failed() {
			u.Logf("%.200s: %s", p.command, &p.stderr)
		}
	})
	return p
}

// kestrel starts a client command against a site, with JSON output.
func (u user) kestrel(site int, args ...any) *process {
	u.Helper()
	argv := []string{fmt.Sprint(args[0]), "--addr", u.Sites[site].Addr, "--json"}
	for _, arg := range args[1:] {
		argv = append(argv, fmt.Sprint(arg))
	}
	return u.start(launchtest.Binary(u), argv...)
}

// object is a line of JSON. Its numbers are json.Numbers, which print exactly.
type object = map[string]any

func (p *process) next() (line object) {
	p.Helper()
	decoder := json.NewDecoder(strings.NewReader(receive(p.user, p.lines)))
	decoder.UseNumber()
	require.NoError(p, decoder.Decode(&line))
	return line
}

// event returns the next event of a lease, passing over any doubt that a busy machine may cause.
func (p *process) event(want string) object {
	p.Helper()
	for {
		line := p.next()
		if kind := line["event"]; kind == want || kind != "doubt" && kind != "resumed" {
			require.Equal(p, want, kind)
			return line
		}
	}
}

func (p *process) exits(code int) *process {
	p.Helper()
	require.Equal(p, code, receive(p.user, p.exit), "%.200s: %s", p.command, &p.stderr)
	return p
}

func (p *process) signal(signal syscall.Signal) *process {
	p.Helper()
	require.NoError(p, p.command.Process.Signal(signal))
	return p
}

func (u user) needs(tool string) {
	u.Helper()
	if _, err := exec.LookPath(tool); err != nil {
		u.Skipf("%s is not installed", tool)
	}
}

func (u user) file(name string, content []byte) string {
	u.Helper()
	path := filepath.Join(u.TempDir(), name)
	require.NoError(u, os.WriteFile(path, content, 0o600))
	return path
}

func number(t testing.TB, value any) int64 {
	t.Helper()
	n, err := value.(json.Number).Int64()
	require.NoError(t, err)
	return n
}
