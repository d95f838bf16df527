package provision

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/config"
	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/net/pki"
)

// install copies a site's directory elsewhere, as an operator does, and loads everything in it.
func install(t *testing.T, dir Dir, site string) (*config.Config, error) {
	target := t.TempDir()
	require.NoError(t, os.CopyFS(target, os.DirFS(dir.Site(site))))
	require.NoError(t, os.Chmod(filepath.Join(target, pki.KeyFile), 0o600))
	cfg, err := config.Load(filepath.Join(target, configFile))
	require.NoError(t, err)
	_, _, err = cfg.LoadTopology()
	require.NoError(t, err)
	_, err = pki.OpenKeyring(cfg.TLS, site)
	return cfg, err
}

func TestFleetGrowsAndRevokes(t *testing.T) {
	dir, options := Dir(t.TempDir()), Options{DataRoot: "/data"}
	_, err := dir.Update(topologytest.Reference(3, 2), options)
	require.ErrorContains(t, err, "holds no cluster")
	require.NoError(t, dir.Init(topologytest.Reference(3, 2), options))
	require.ErrorIs(t, dir.Init(topologytest.Reference(3, 2), options), fs.ErrExist)
	founder, err := install(t, dir, "r0-s0")
	require.NoError(t, err)
	require.FileExists(t, founder.Founding)
	require.Zero(t, founder.Lab)

	added, err := dir.Update(topologytest.Reference(3, 3), options)
	require.NoError(t, err)
	require.Equal(t, []string{"r0-s2", "r1-s2", "r2-s2"}, added)
	joiner, err := install(t, dir, "r0-s2")
	require.NoError(t, err)
	require.Equal(t, founder.ClusterID, joiner.ClusterID)
	require.Empty(t, joiner.Founding, "a site that joins founds nothing")

	_, err = dir.Revoke("node/nowhere")
	require.ErrorIs(t, err, ErrNoMatch)
	_, err = dir.Revoke("node/r0-s2")
	require.NoError(t, err)
	_, err = install(t, dir, "r0-s2")
	require.ErrorContains(t, err, "revoked")
	_, err = install(t, dir, "r0-s0")
	require.NoError(t, err)
}
