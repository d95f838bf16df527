package store_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/launch/launchtest"
)

// patience is how long a test waits for anything. It is no claim about speed.
const patience = 2 * time.Minute

func await(t *testing.T, what string, reached func() bool) {
	t.Helper()
	require.Eventually(t, reached, patience, 20*time.Millisecond, "still waiting for %s", what)
}

func dial(t *testing.T, site *launch.Site) *client.Client {
	c, err := client.Dial([]string{site.Addr})
	require.NoError(t, err)
	t.Cleanup(func() { c.Close() })
	return c
}

func open(t *testing.T, site *launch.Site, controller client.Controller) *client.Session {
	controller.TTL = 10 * time.Second
	session, err := dial(t, site).Open(t.Context(), controller)
	require.NoError(t, err)
	return session
}

// value is the incompressible value of a key.
func value(key string, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8(sha256.Sum256([]byte(key))).Read(data) // It never fails.
	return data
}

func put(t *testing.T, session *client.Session, key string, size int) error {
	lease, err := session.TryAcquire(t.Context(), key)
	if err == nil {
		_, err = lease.Put(t.Context(), value(key, size))
	}
	return err
}

func requireValues(t *testing.T, site *launch.Site, keys []string, size int) {
	t.Helper()
	c := dial(t, site)
	for _, key := range keys {
		record, err := c.Get(t.Context(), key)
		require.NoError(t, err, key)
		require.True(t, bytes.Equal(value(key, size), record.Value), key)
	}
}

// checkpoint makes the leader of each cell save its state, as a backup does, and returns the backup.
func checkpoint(t *testing.T, site *launch.Site) string {
	path := filepath.Join(t.TempDir(), "backup")
	kestrel(t, "backup", path, "--addr", site.Addr)
	return path
}

func kestrel(t *testing.T, args ...string) {
	output, err := exec.CommandContext(t.Context(), launchtest.Binary(t), args...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// flipIn flips a bit of a key's value in whichever of the files hold it.
func flipIn(t *testing.T, pattern, key string) {
	paths, err := filepath.Glob(pattern)
	require.NoError(t, err)
	found := false
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		if at := bytes.Index(data, value(key, 32)); at >= 0 {
			data[at], found = data[at]^1, true
			require.NoError(t, os.WriteFile(path, data, 0o600))
		}
	}
	require.True(t, found, "%s is not in %s", key, pattern)
}

func TestDamagedReplicaCatchesUp(t *testing.T) {
	t.Parallel()
	const size = 256 << 10
	cluster := launchtest.Start(t, launch.Spec{Sites: []int{3}})
	location, err := dial(t, cluster.Sites[0]).Locate(t.Context(), "r0-s0/-")
	require.NoError(t, err)
	// The second is the preferred leader, and so comes to read its tables.
	first, second := cluster.Site(location.Voters[1]), cluster.Site(location.Voters[0])
	var keys []string
	write := func(count int) {
		session := open(t, cluster.Sites[0], client.Controller{Name: "writer"})
		for range count {
			keys = append(keys, fmt.Sprintf("r0-s0/%03d", len(keys)))
			require.NoError(t, put(t, session, keys[len(keys)-1], size))
		}
		require.NoError(t, session.Close(t.Context()))
	}
	dirOf := func(site *launch.Site) string {
		return filepath.Join(site.DataDir, "replicas-v1", strconv.Itoa(int(group.Cell(1, 1))))
	}
	// A value is only read, and found damaged, on demand. The node then exits, for its supervisor to restart.
	setAside := func(site *launch.Site, key string) {
		c := dial(t, site)
		await(t, site.Name+" to set its files aside", func() bool {
			if _, err := os.Stat(dirOf(site) + ".corrupt"); err == nil {
				return true
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			record, err := c.Get(ctx, key)
			assert.True(t, err != nil || bytes.Equal(value(key, size), record.Value), "a damaged value was served")
			return false
		})
		require.NoError(t, site.Restart())
		launchtest.WaitReady(t, cluster)
	}

	// The damaged record has others behind it, in its own segment and in the next.
	write(8)
	await(t, "the follower's log", func() bool { return holds(filepath.Join(dirOf(first), "*.log"), keys[7]) })
	require.NoError(t, first.Restart())
	write(2)
	await(t, "the follower's log", func() bool { return holds(filepath.Join(dirOf(first), "*.log"), keys[9]) })
	first.Kill()
	flipIn(t, filepath.Join(dirOf(first), "*.log"), keys[4])
	require.NoError(t, first.Start())
	setAside(first, keys[4])

	// This much makes every replica save a checkpoint.
	write(56)
	await(t, "a table", func() bool { return holds(filepath.Join(dirOf(second), "state", "*.sst"), keys[2]) })
	second.Kill()
	flipIn(t, filepath.Join(dirOf(second), "state", "*.sst"), keys[2])
	require.NoError(t, second.Start())
	setAside(second, keys[2])

	// Only the two replicas that were rebuilt are left.
	for _, site := range cluster.Sites {
		if site != first && site != second {
			require.NoError(t, site.Wipe())
		}
	}
	requireValues(t, first, keys, size)
}

func holds(pattern, key string) bool {
	paths, _ := filepath.Glob(pattern)
	return slices.ContainsFunc(paths, func(path string) bool {
		data, _ := os.ReadFile(path)
		return bytes.Contains(data, value(key, 32))
	})
}

func TestALogLargerThanItsShareOfMemoryIsReplayedInPieces(t *testing.T) {
	t.Parallel()
	const size, count = 256 << 10, 28
	cluster := launchtest.Start(t, launch.Spec{Sites: []int{1}})
	site := cluster.Sites[0]
	session := open(t, site, client.Controller{Name: "writer"})
	var keys []string
	for i := range count {
		keys = append(keys, fmt.Sprint("r0-s0/", i))
		require.NoError(t, put(t, session, keys[i], size))
	}
	site.Kill()
	// The log's share of this is under a mebibyte for each replica.
	site.Argv = append([]string{"env", "GOMEMLIMIT=20MiB"}, site.Argv...)
	for range 2 {
		require.NoError(t, site.Start())
		launchtest.WaitReady(t, cluster)
		requireValues(t, site, keys, size)
		require.True(t, holds(filepath.Join(site.DataDir, "*", "*", "state", "*.sst"), keys[0]))
		site.Kill()
	}
}
