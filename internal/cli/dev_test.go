package cli_test

import (
	"encoding/json"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/disk/datadir"
	"example.com/kestrel/internal/lab/launch/launchtest"
)

type devSite struct {
	Name, Region, Addr, HTTP string
	PID                      int
	DataDir                  string `json:"data_dir"`
	Argv                     []string
}

func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, 90*time.Second, 20*time.Millisecond)
}

func startProcess(t *testing.T, argv ...string) *exec.Cmd {
	cmd := exec.Command(argv[0], argv[1:]...)
	require.NoError(t, cmd.Start())
	t.Cleanup(func() { _, _ = cmd.Process.Signal(syscall.SIGTERM), cmd.Wait() })
	return cmd
}

func startDev(t *testing.T, dir string) (*exec.Cmd, []devSite) {
	dev := startProcess(t, launchtest.Binary(t), "dev", "--regions", "3", "--sites", "2", "--dir", dir)
	var listing struct{ Sites []devSite }
	waitUntil(t, func() bool {
		data, err := os.ReadFile(filepath.Join(dir, "cluster.json"))
		return err == nil && json.Unmarshal(data, &listing) == nil
	})
	require.Len(t, listing.Sites, 6)
	return dev, listing.Sites
}

func (s devSite) serves(path string) bool {
	response, err := http.Get(s.HTTP + path)
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
}

// gone also asks the data folder, to which a node still writes after it has closed its port.
func (s devSite) gone() bool {
	if conn, err := net.Dial("tcp", s.Addr); err == nil {
		conn.Close()
		return false
	}
	lock, err := datadir.Lock(s.DataDir)
	return err == nil && lock.Close() == nil
}

func TestDevStopsAndRestartsItsCluster(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	dev, sites := startDev(t, dir)
	for _, site := range sites {
		require.True(t, site.serves("/livez") && site.serves("/metrics"), site.Name)
	}
	out, err := exec.Command(launchtest.Binary(t), "dev", "--dir", dir).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(out), "in use by another process")

	require.NoError(t, dev.Process.Signal(os.Interrupt))
	require.NoError(t, dev.Wait())
	require.NoFileExists(t, filepath.Join(dir, "cluster.json"))
	for _, site := range sites {
		require.ErrorIs(t, syscall.Kill(site.PID, 0), syscall.ESRCH)
	}

	dev, again := startDev(t, dir)
	require.Equal(t, sites[0].Addr, again[0].Addr)
	require.NoError(t, dev.Process.Kill())
	for _, site := range again {
		waitUntil(t, site.gone)
	}
}

func TestArgvRestartsANodeOnAnEmptiedDisk(t *testing.T) {
	t.Parallel()
	_, sites := startDev(t, t.TempDir())
	site := sites[0]
	require.NoError(t, syscall.Kill(site.PID, syscall.SIGKILL))
	waitUntil(t, func() bool { return syscall.Kill(site.PID, 0) != nil })
	require.NoError(t, os.RemoveAll(site.DataDir))
	startProcess(t, site.Argv...)
	waitUntil(t, func() bool { return site.serves("/readyz") })
	require.NoFileExists(t, filepath.Join(site.DataDir, datadir.Genesis))
}
