package provision

import (
	"crypto/tls"
	"crypto/x509"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/config"
	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/net/auth"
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

func TestAFormerClustersOperatorStillTrustsItsNodes(t *testing.T) {
	dir, fleet, options := Dir(t.TempDir()), topologytest.Reference(1, 1), Options{DataRoot: "/data"}
	require.NoError(t, dir.Init(fleet, options))
	oldNode := tls.ConnectionState{PeerCertificates: []*x509.Certificate{certificate(t, dir.Site("r0-s0"))}}
	former, err := dir.InitForRestore(fleet, options)
	require.NoError(t, err)
	again, err := dir.InitForRestore(fleet, options)
	require.NoError(t, err)
	require.Subset(t, again, former)
	for identity, trusted := range map[string]bool{former[0]: true, dir.Operator(): false} {
		config, err := pki.ClientConfig(identity)
		require.NoError(t, err)
		require.Equal(t, trusted, config.VerifyConnection(oldNode) == nil, identity)
	}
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

func TestARevocationReachesSitesThatStillTrustARetiredAuthority(t *testing.T) {
	fleet, options := topologytest.Reference(1, 1), Options{DataRoot: "/data"}
	for name, revoke := range map[string]func(Dir) error{
		"revoke":  func(dir Dir) error { _, err := dir.Revoke("node/r0-s0"); return err },
		"restore": func(dir Dir) error { _, err := dir.InitForRestore(fleet, options); return err },
	} {
		t.Run(name, func(t *testing.T) {
			dir, late := Dir(t.TempDir()), t.TempDir()
			require.NoError(t, dir.Init(fleet, options))
			oldNode := tls.ConnectionState{PeerCertificates: []*x509.Certificate{certificate(t, dir.Site("r0-s0"))}}
			require.NoError(t, dir.AddAuthority())
			_, err := dir.SwitchAuthority()
			require.NoError(t, err)
			require.NoError(t, os.CopyFS(late, os.DirFS(dir.Operator())))
			require.NoError(t, os.Chmod(pki.FilesIn(late).Key, 0o600))
			waiting, err := dir.RetireAuthority()
			require.NoError(t, err)
			require.Empty(t, waiting)
			verify := func() error {
				list, err := os.ReadFile(pki.FilesIn(dir.Authority()).Revoked)
				require.NoError(t, err)
				require.NoError(t, os.WriteFile(pki.FilesIn(late).Revoked, list, 0o644))
				config, err := pki.ClientConfig(late)
				require.NoError(t, err)
				return config.VerifyConnection(oldNode)
			}
			require.NoError(t, verify())
			require.NoError(t, revoke(dir))
			require.ErrorContains(t, verify(), "revoked")
		})
	}
}

func certificate(t *testing.T, dir string) *x509.Certificate {
	certs, err := pki.ReadCertificates(pki.FilesIn(dir).Cert)
	require.NoError(t, err)
	return certs[0]
}

func TestLaterCertificatesKeepWhatWasChosen(t *testing.T) {
	dir, fleet, node := Dir(t.TempDir()), topologytest.Reference(3, 2), auth.Identity{Role: auth.RoleNode, Name: "r0-s0"}
	site := dir.Site(node.Name)
	require.NoError(t, dir.Init(fleet, Options{DataRoot: "/data"}))
	_, err := dir.Issue(site, node, []string{"east.example.com", "192.0.2.1"}, time.Hour)
	require.NoError(t, err)
	renewed, err := dir.Issue(site, node, []string{"west.example.com"}, time.Hour)
	require.NoError(t, err)
	require.Subset(t, pki.HostsOf(renewed), []string{"east.example.com", "192.0.2.1", "west.example.com"})
	_, err = dir.Issue(site, node, nil, time.Hour, "north.example.com")
	require.ErrorIs(t, err, pki.ErrCannotIssue)
	renewed, err = dir.Issue(site, node, nil, time.Hour, "east.example.com")
	require.NoError(t, err)
	require.NotContains(t, pki.HostsOf(renewed), "east.example.com")

	require.NoError(t, dir.AddAuthority())
	_, err = dir.SwitchAuthority()
	require.NoError(t, err)
	require.NotEqual(t, renewed.AuthorityKeyId, certificate(t, site).AuthorityKeyId)
	require.WithinDuration(t, renewed.NotAfter, certificate(t, site).NotAfter, time.Minute)

	_, err = dir.InitForRestore(fleet, Options{DataRoot: "/data"})
	require.NoError(t, err)
	require.Equal(t, pki.HostsOf(renewed), pki.HostsOf(certificate(t, site)))

	keyring, err := pki.OpenKeyring(pki.FilesIn(site), node.Name)
	require.NoError(t, err)
	require.NoError(t, keyring.Serves("west.example.com:7400", "192.0.2.1:7402"))
	require.ErrorContains(t, keyring.Serves("west.example.com:7400", "east.example.com:7402"), "init --update")
}

func TestALinkToALedgerThatIsYetToBeMadeStopsNoRestore(t *testing.T) {
	dir, fleet, options := Dir(t.TempDir()), topologytest.Reference(1, 1), Options{DataRoot: "/data"}
	require.NoError(t, dir.Init(fleet, options))
	require.NoError(t, os.Symlink(filepath.Join(t.TempDir(), "shared.yaml"), filepath.Join(dir.Operator(), "kestrel-generations.yaml")))
	_, err := dir.InitForRestore(fleet, options)
	require.NoError(t, err)
}
