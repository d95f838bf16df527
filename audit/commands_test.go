package main

import (
	"bufio"
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/lab/launch/launchtest"
)

var shapes = flag.String("shapes", "1x3", "the dev clusters that TestCommands runs on, as REGIONSxSITES separated by commas")

const (
	patience = time.Minute
	poll     = 50 * time.Millisecond
)

type object = map[string]any

type devSite struct {
	Name, Region, Addr, HTTP string
	PID                      int
	DataDir                  string `json:"data_dir"`
	Argv                     []string
}

// shell drives a dev cluster as a script would: through the binary, its JSON and its exit codes.
type shell struct {
	*testing.T
	binary string
	sites  []*devSite
}

type background struct {
	*exec.Cmd
	lines chan object
}

func (s *shell) start(argv ...string) *background {
	b := &background{exec.Command(argv[0], argv[1:]...), make(chan object, 100)}
	out, in, err := os.Pipe()
	require.NoError(s, err)
	b.Stdout = in
	require.NoError(s, b.Start())
	require.NoError(s, in.Close())
	go func() {
		defer out.Close()
		defer close(b.lines)
		for lines := bufio.NewScanner(out); lines.Scan(); {
			var line object
			if json.Unmarshal(lines.Bytes(), &line) != nil {
				line = object{"not JSON": lines.Text()}
			}
			b.lines <- line
		}
	}()
	s.Cleanup(func() {
		_ = b.Process.Signal(syscall.SIGCONT)
		_ = b.Process.Signal(syscall.SIGTERM)
		b.exit()
	})
	return b
}

func (b *background) exit() int {
	_ = b.Wait()
	return b.ProcessState.ExitCode()
}

func (s *shell) client(site *devSite, args ...string) *background {
	return s.start(slices.Concat([]string{s.binary}, args, []string{"--addr", site.Addr, "--json"})...)
}

// call runs a command that must exit with one of the codes, and returns its line of JSON.
func (s *shell) call(site *devSite, codes []int, args ...string) object {
	s.Helper()
	b := s.client(site, args...)
	line := <-b.lines
	require.Contains(s, codes, b.exit(), "%v: %v", args, line)
	require.NotContains(s, line, "not JSON")
	return line
}

// await skips the spells of doubt that a busy machine may cause.
func (s *shell) await(b *background, event string) object {
	s.Helper()
	for {
		select {
		case line := <-b.lines:
			if line["event"] == event {
				return line
			}
			require.Contains(s, []any{"doubt", "resumed"}, line["event"], "awaiting %s: %v", event, line)
		case <-time.After(patience):
			require.FailNow(s, "no event "+event)
		}
	}
}

func (s *shell) until(what string, condition func() bool) {
	s.Helper()
	start := time.Now()
	for ; !condition(); time.Sleep(poll) {
		require.Less(s, time.Since(start), patience, what)
	}
	s.Log(what, "after", time.Since(start))
}

func serves(url string) bool {
	response, err := http.Get(url)
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
}

func fence(line object) string { return fmt.Sprintf("%.0f", line["fence"]) }

var done = []int{0}

func TestCommands(t *testing.T) {
	t.Parallel()
	for shape := range strings.SplitSeq(*shapes, ",") {
		t.Run(shape, func(t *testing.T) {
			s, dir := &shell{T: t, binary: launchtest.Binary(t)}, t.TempDir()
			regions, sites, _ := strings.Cut(shape, "x")
			dev := s.start(s.binary, "dev", "--regions", regions, "--sites", sites, "--dir", dir)
			var data []byte
			s.until("cluster.json", func() bool {
				data, _ = os.ReadFile(filepath.Join(dir, "cluster.json"))
				return data != nil
			})
			var cluster struct{ Sites []*devSite }
			require.NoError(t, json.Unmarshal(data, &cluster))
			s.sites = cluster.Sites
			for _, site := range s.sites {
				require.NotEmpty(t, site.Region)
				for _, path := range []string{"/metrics", "/livez", "/readyz"} {
					require.True(t, serves(site.HTTP+path), site.Name+path)
				}
			}
			key := s.sites[0].Name + "/a"
			holder, grant := s.ownership(key)
			s.searches()
			restarted := s.disks(key, holder, grant)

			require.NoError(t, dev.Process.Signal(syscall.SIGTERM))
			require.Zero(t, dev.exit())
			for _, site := range s.sites {
				require.Equal(t, slices.Contains(restarted, site), serves(site.HTTP+"/livez"), site.Name)
			}
		})
	}
}

// ownership leaves the record with the value "three" under the returned grant.
func (s *shell) ownership(key string) (*background, object) {
	near, far := s.sites[0], s.sites[len(s.sites)-1]
	s.call(far, []int{6}, "get", key)
	for _, bad := range [][]string{{"get"}, {"get", "no-slash"}, {"get", "nowhere/a"}, {"put", key, "v"}, {"put", key, "v", "--fence", "x"},
		{"search", "cpu <"}, {"search", "cpu < 5", "--limit", "-1"}, {"report"}, {"hold", key, "--nonsense"}} {
		s.call(near, []int{2}, bad...)
	}
	location := s.call(far, done, "locate", key)
	require.NotEmpty(s, location["cell"])
	require.Contains(s, location["voters"], location["leader"])

	first := s.client(near, "hold", key)
	grant := s.await(first, "granted")
	require.Subset(s, grant, object{"key": key, "value": ""})
	s.call(far, []int{3}, "hold", key)
	require.Equal(s, object{"version": 1.0}, s.call(far, done, "put", key, "\xff\xfe", "--fence", fence(grant)))
	require.Subset(s, s.call(near, done, "get", key), object{"value_base64": "//4="})
	s.call(near, done, "put", key, "twö \"\n", "--fence", fence(grant))
	s.call(near, []int{3}, "put", key, "forged", "--fence", fence(grant)+"000")
	found := s.call(far, done, "get", key)
	require.Subset(s, found, object{"key": key, "value": "twö \"\n", "version": 2.0, "fence": grant["fence"]})
	require.NotEmpty(s, found["owner"])

	// The queue is first come, first served, and a long TTL keeps the places on a busy machine.
	var waiters []*background
	for i := range 2 {
		waiters = append(waiters, s.client(far, "hold", key, "--wait", "--ttl", "10s"))
		s.until("a place in the queue", func() bool {
			queue, _ := s.call(near, done, "get", key)["queue"].([]any)
			return len(queue) == i+1
		})
	}
	require.NoError(s, first.Process.Signal(syscall.SIGSTOP))
	second := s.await(waiters[0], "granted")
	require.Equal(s, "twö \"\n", second["value"])
	require.Greater(s, second["fence"], grant["fence"])
	s.call(near, []int{3}, "put", key, "stale", "--fence", fence(grant))
	require.NoError(s, first.Process.Signal(syscall.SIGCONT))
	s.await(first, "lost")
	require.Equal(s, 3, first.exit())

	require.NoError(s, waiters[0].Process.Signal(syscall.SIGINT))
	require.Zero(s, waiters[0].exit())
	third := s.await(waiters[1], "granted")
	require.Greater(s, third["fence"], second["fence"])
	s.call(near, done, "put", key, "three", "--fence", fence(third))
	return waiters[1], third
}

func (s *shell) searches() {
	near, far := s.sites[0], s.sites[len(s.sites)-1]
	var answer object
	s.until("a complete answer with the host", func() bool {
		s.call(near, done, "report", "idle", "cpu=12", "ram_free=8GiB")
		s.call(far, done, "report", "busy", "cpu=80", "ram_free=8GiB")
		b := s.client(far, "search", "cpu < 50 and ram_free > 4GiB")
		answer = <-b.lines
		return b.exit() == 0 && answer["incomplete"] == false && len(answer["hosts"].([]any)) > 0
	})
	require.Subset(s, answer, object{"missing": []any{}, "limit_reached": false})
	require.Len(s, answer["hosts"], 1)
	host := answer["hosts"].([]any)[0].(object)
	require.Subset(s, host, object{"id": "idle", "site": near.Name, "attrs": object{"cpu": 12.0, "ram_free": float64(8 << 30)}})
	require.LessOrEqual(s, host["age_ms"], 5000.0)
	s.until("an answer cut by its limit", func() bool {
		s.call(near, done, "report", "idle", "cpu=12")
		s.call(far, done, "report", "busy", "cpu=80")
		answer = s.call(near, done, "search", "cpu < 100", "--limit", "1")
		return answer["limit_reached"] == true && len(answer["hosts"].([]any)) == 1
	})
}

func (s *shell) kill(site *devSite) {
	require.NoError(s, syscall.Kill(site.PID, syscall.SIGKILL))
	s.until("the node's end", func() bool { return !serves(site.HTTP + "/livez") })
}

func (s *shell) revive(site *devSite) { site.PID = s.start(site.Argv...).Process.Pid }

// disks empties each voter's disk in turn, and then takes the majority away. It returns the sites
// that it started again.
func (s *shell) disks(key string, holder *background, grant object) (voters []*devSite) {
	for _, name := range s.call(s.sites[0], done, "locate", key)["voters"].([]any) {
		voters = append(voters, s.sites[slices.IndexFunc(s.sites, func(site *devSite) bool { return site.Name == name })])
	}
	require.NoError(s, holder.Process.Signal(syscall.SIGTERM))
	require.Zero(s, holder.exit())
	for _, site := range voters {
		s.kill(site)
		if len(voters) > 1 {
			require.NoError(s, os.RemoveAll(site.DataDir))
			require.NoError(s, os.Mkdir(site.DataDir, 0o700))
		}
		s.revive(site)
		s.until("readiness", func() bool { return serves(site.HTTP + "/readyz") })
		require.Subset(s, s.call(site, done, "get", key), object{"value": "three", "version": 3.0})
	}

	last := voters[len(voters)-1]
	holder = s.client(last, "hold", key)
	next := s.await(holder, "granted")
	require.Greater(s, next["fence"], grant["fence"])
	majority := voters[:len(voters)/2+1]
	for _, site := range majority {
		s.kill(site)
	}
	s.await(holder, "doubt")
	s.call(last, []int{4, 5}, "hold", key+"2", "--timeout", "1s")
	s.call(last, []int{4, 5}, "put", key, "three", "--fence", fence(next), "--timeout", "1s")
	if len(voters) > 1 {
		var answer object
		s.until("a flag for the dead sites", func() bool {
			answer = s.call(last, done, "search", "cpu < 50")
			return answer["incomplete"] == true
		})
		require.NotEmpty(s, answer["missing"])
	}
	for _, site := range majority {
		s.revive(site)
	}
	s.await(holder, "resumed")
	require.Subset(s, s.call(last, done, "get", key), object{"value": "three", "fence": next["fence"]})
	require.Empty(s, s.call(last, []int{0, 6}, "get", key+"2")["owner"])
	return voters
}
