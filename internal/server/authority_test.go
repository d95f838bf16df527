package server_test

import (
	"context"
	"crypto/tls"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/launch/launchtest"
	"example.com/kestrel/internal/net/pki"
)

// reloads counts the times that each node has read its changed files.
func (s secured) reloads() (counts []int) {
	for _, site := range s.Sites {
		log, err := os.ReadFile(site.LogFile)
		require.NoError(s, err)
		counts = append(counts, strings.Count(string(log), "certificates reloaded"))
	}
	return counts
}

// step takes a step of the authority's replacement, and waits until every node has followed.
func (s secured) step(name string) {
	before := s.reloads()
	s.cert("authority", name)
	for i := range before {
		require.Eventually(s, func() bool { return s.reloads()[i] > before[i] }, patience, interval)
	}
}

func (s secured) refused(step, reason string) {
	out, err := s.run("cert", "authority", step, "--dir", string(s.Files))
	var exit *exec.ExitError
	require.ErrorAs(s, err, &exit)
	require.Equal(s, 4, exit.ExitCode())
	require.Contains(s, out, reason)
}

func TestAuthorityIsReplacedUnderARunningController(t *testing.T) {
	t.Parallel()
	s := secured{t, launchtest.Start(t, launch.Spec{Sites: []int{1, 1, 1}, ClientTLS: true})}
	identity, config := s.issue("controller/writer", "--prefix", "")
	_, leaver := s.issue("operator/leaver")
	s.cert("revoke", "operator/leaver")
	_, stolen := s.issue("controller/writer", "--prefix", "")

	c, err := client.Dial([]string{s.Sites[0].Addr}, client.WithTLS(config))
	require.NoError(t, err)
	defer c.Close()
	session, err := c.Open(t.Context(), client.Controller{Name: "writer"})
	require.NoError(t, err)
	lease, err := session.TryAcquire(t.Context(), "r1-s0/a")
	require.NoError(t, err)
	var writes atomic.Uint64
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	writer, ctx := errgroup.WithContext(ctx)
	writer.Go(func() (err error) {
		for err == nil && ctx.Err() == nil {
			_, err = lease.Put(t.Context(), []byte("v"))
			writes.Add(1)
		}
		return err
	})
	admitted := func(config *tls.Config) bool {
		config = config.Clone()
		current, _ := pki.Current(s.TLS)
		config.RootCAs = current.RootCAs
		return s.admitted(config) != [2]bool{}
	}

	s.refused("switch", "in that order")
	s.step("add")
	s.cert("authority", "add")
	s.refused("retire", "in that order")
	trusted, err := os.ReadFile(pki.FilesIn(s.Files.Authority()).CA)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(identity, pki.CAFile), trusted, 0o600))

	s.step("switch")
	s.refused("add", "in that order")
	s.refused("retire", "revoke them: controller/writer\n")
	require.True(t, admitted(stolen))
	require.False(t, admitted(leaver))
	s.cert("issue", "controller/writer", "--prefix", "", "--out", identity)

	s.step("retire")
	require.Eventually(t, func() bool { return !admitted(stolen) }, patience, interval)
	require.True(t, admitted(s.TLS))
	before := writes.Load()
	require.Eventually(t, func() bool { return writes.Load() > before+10 || ctx.Err() != nil }, patience, interval)
	stop()
	require.NoError(t, writer.Wait())
	record, err := c.Get(t.Context(), lease.Key())
	require.NoError(t, err)
	require.Equal(t, writes.Load(), record.Version)
	require.Equal(t, lease.Fence(), record.Fence)

	out, err := s.run("config", "check", "--config", s.Files.Config("r0-s0"))
	require.NoError(t, err, out)
	s.cert("authority", "add")
}
