package pki

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/net/auth"
)

var node = auth.Identity{Role: auth.RoleNode, Name: "nyc"}

func newNode(t *testing.T) (*Authority, Files) {
	dir := t.TempDir()
	authority, err := NewAuthority(filepath.Join(dir, "ca"), "test", "id")
	require.NoError(t, err)
	_, err = authority.Issue(dir, node, nil, time.Hour)
	require.NoError(t, err)
	files := FilesIn(dir)
	files.Revoked = filepath.Join(dir, "ca", RevokedFile)
	return authority, files
}

func rewrite(t *testing.T, path string, change func(string) string) {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, []byte(change(string(data))), 0o600))
}

func TestIdentitySurvivesItsCertificate(t *testing.T) {
	authority, _ := newNode(t)
	id := auth.Identity{Role: auth.RoleController, Name: "a/../b?prefix=#é", Prefixes: []string{"", "x&prefix=y", "ü/ +%"}}
	cert, err := authority.Issue(t.TempDir(), id, nil, time.Hour)
	require.NoError(t, err)
	read, err := IdentityOf(cert)
	require.NoError(t, err)
	require.Equal(t, id, read)
}

func TestOpenKeyring(t *testing.T) {
	_, files := newNode(t)
	_, foreign := newNode(t)
	for _, path := range []string{files.CA, files.Cert, files.Key, files.Revoked} {
		rewrite(t, path, func(text string) string { return "\ufeff" + strings.ReplaceAll(text, "\n", "\r\n") })
	}
	_, err := OpenKeyring(files, "nyc")
	require.NoError(t, err)

	_, err = OpenKeyring(files, "bos")
	require.ErrorContains(t, err, "names node/nyc, not node/bos")
	_, err = OpenKeyring(Files{files.CA, files.Cert, files.Key, foreign.Revoked}, "nyc")
	require.ErrorContains(t, err, "not signed by this cluster's authority")
	_, err = OpenKeyring(Files{files.CA, foreign.Cert, foreign.Key, files.Revoked}, "nyc")
	require.ErrorContains(t, err, "unknown authority")
	require.NoError(t, os.Chmod(files.Key, 0o644))
	_, err = OpenKeyring(files, "nyc")
	require.ErrorContains(t, err, "open to other users")
}

func TestAStartWaitsForTheOtherHalfOfANewPair(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority, files := newNode(t)
		next := t.TempDir()
		_, err := authority.Issue(next, node, nil, time.Hour)
		require.NoError(t, err)
		require.NoError(t, os.Rename(FilesIn(next).Key, files.Key))
		_, err = OpenKeyring(files, "nyc")
		require.ErrorContains(t, err, "private key does not match public key")

		time.AfterFunc(pairPatience/2, func() { _ = os.Rename(FilesIn(next).Cert, files.Cert) })
		_, err = OpenKeyring(files, "nyc")
		require.NoError(t, err)
	})
}

func TestRevocationSurvivesABrokenKeyAndAnOldList(t *testing.T) {
	authority, files := newNode(t)
	keyring, err := OpenKeyring(files, "nyc")
	require.NoError(t, err)
	expires := keyring.Expires()
	cert, err := authority.Issue(t.TempDir(), auth.Anyone, nil, time.Hour)
	require.NoError(t, err)
	proof, err := keyring.prove(cert)
	require.NoError(t, err)
	oldList, err := os.ReadFile(files.Revoked)
	require.NoError(t, err)

	rewrite(t, files.Key, func(string) string { return "half written" })
	require.NoError(t, authority.Revoke(cert))
	_, err = keyring.Reload()
	require.Error(t, err)
	require.False(t, keyring.Trusts(proof))
	require.Equal(t, expires, keyring.Expires())

	rewrite(t, files.Revoked, func(string) string { return string(oldList) })
	_, err = authority.Issue(filepath.Dir(files.Key), node, nil, 2*time.Hour)
	require.NoError(t, err)
	_, err = keyring.Reload()
	require.NoError(t, err)
	require.False(t, keyring.Trusts(proof))
	require.True(t, keyring.Expires().After(expires))
}
