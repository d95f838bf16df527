package pki

import (
	"crypto/tls"
	"crypto/x509"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/net/auth"
)

type clientFixture struct {
	*testing.T
	*Authority
	folder string
	node   *x509.Certificate
}

func newClientFixture(t *testing.T) clientFixture {
	authority, err := NewAuthority(filepath.Join(t.TempDir(), "ca"), "fleet", "id")
	require.NoError(t, err)
	node, err := authority.Issue(t.TempDir(), auth.Identity{Role: auth.RoleNode, Name: "nyc"}, nil, time.Hour)
	require.NoError(t, err)
	f := clientFixture{t, authority, t.TempDir(), node}
	f.issue("nyc/")
	return f
}

func (f clientFixture) issue(prefixes ...string) {
	_, err := f.Issue(f.folder, auth.Identity{Role: auth.RoleController, Name: "billing", Prefixes: prefixes}, nil, time.Hour)
	require.NoError(f, err)
}

func (f clientFixture) load() (handshake func() error, outdated func(*x509.Certificate) bool) {
	config, err := ClientConfig(f.folder)
	require.NoError(f, err)
	config, outdated = Current(config)
	return func() error {
		return config.VerifyConnection(tls.ConnectionState{PeerCertificates: []*x509.Certificate{f.node}})
	}, outdated
}

func TestClientLeavesARevokedNode(t *testing.T) {
	f := newClientFixture(t)
	list := FilesIn(f.folder).Revoked
	older, err := os.ReadFile(list)
	require.NoError(t, err)
	require.NoError(t, os.Remove(list))
	handshake, outdated := f.load()
	require.NoError(t, handshake(), "an identity of an earlier release has no list")

	require.NoError(t, os.WriteFile(list, older[:len(older)/2], 0o600))
	require.ErrorContains(t, handshake(), "no PEM block")
	require.False(t, outdated(f.node), "a copy that is under way ends no connection")

	require.NoError(t, f.Revoke(f.node))
	require.NoError(t, f.WriteTrust(f.folder))
	require.ErrorContains(t, handshake(), "revoked")
	require.True(t, outdated(f.node))

	require.NoError(t, os.WriteFile(list, older, 0o600))
	require.ErrorContains(t, handshake(), "revoked", "an older list brings nothing back")
}

func TestNoConnectionOutlivesItsClientsPrefixes(t *testing.T) {
	f := newClientFixture(t)
	_, outdated := f.load()
	f.issue("nyc/")
	require.False(t, outdated(f.node), "a plain renewal cuts no call short")
	f.issue("nyc/", "bos/")
	require.True(t, outdated(f.node))
}

func TestAClientKeepsItsOldPairUntilTheNewOneIsWhole(t *testing.T) {
	f := newClientFixture(t)
	config, err := ClientConfig(f.folder)
	require.NoError(t, err)
	presented := func() string {
		pair, err := config.GetClientCertificate(nil)
		require.NoError(t, err)
		return Serial(pair.Leaf)
	}
	old, key := presented(), FilesIn(f.folder).Key
	oldKey, err := os.ReadFile(key)
	require.NoError(t, err)
	f.issue("nyc/")
	require.NoError(t, os.Rename(key, key+".new"))
	require.NoError(t, os.WriteFile(key, oldKey, 0o600))
	require.Equal(t, old, presented())
	_, err = ClientConfig(f.folder)
	require.Error(t, err, "a new client has no pair to keep")

	require.NoError(t, os.Rename(key+".new", key))
	require.NotEqual(t, old, presented())
}

func TestNewKeyIsPrivateWhateverItReplaces(t *testing.T) {
	f := newClientFixture(t)
	key := FilesIn(f.folder).Key
	require.NoError(t, os.Chmod(key, 0o644))
	f.issue("nyc/")
	info, err := os.Stat(key)
	require.NoError(t, err)
	require.EqualValues(t, 0o600, info.Mode().Perm())
}

// This is a known issue.
func TestAClientThatIsGivenNoListStillTrustsARevokedNode(t *testing.T) {
	f := newClientFixture(t)
	handshake, _ := f.load()
	require.NoError(t, f.Revoke(f.node))
	require.NoError(t, handshake())
}
