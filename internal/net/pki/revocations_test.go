package pki

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/net/auth"
)

// keyringOf opens a node's keyring on copies of the authority's files as they are now.
func keyringOf(t *testing.T, authority *Authority) *Keyring {
	dir := t.TempDir()
	_, err := authority.Issue(dir, node, nil, time.Hour)
	require.NoError(t, err)
	keyring, err := OpenKeyring(FilesIn(dir), node.Name)
	require.NoError(t, err)
	return keyring
}

func revokeOne(t *testing.T, authority *Authority) Proof {
	cert, err := authority.Issue(t.TempDir(), auth.Anyone, nil, time.Hour)
	require.NoError(t, err)
	proof, err := keyringOf(t, authority).prove(cert)
	require.NoError(t, err)
	require.NoError(t, authority.Revoke(cert))
	return proof
}

func TestANewerListReplacesAnOlderOneAndNeverTheReverse(t *testing.T) {
	authority, _ := newNode(t)
	keyring := keyringOf(t, authority)
	require.Zero(t, keyring.Revocations().Version)
	revokeOne(t, authority)
	older := keyringOf(t, authority).Revocations()
	proof := revokeOne(t, authority)
	newer := keyringOf(t, authority).Revocations()
	require.Greater(t, newer.Version, older.Version)
	for _, offered := range []*Revocations{older, newer, older} {
		require.NoError(t, keyring.Learn(offered.Encoded))
	}
	require.False(t, keyring.Trusts(proof))
	require.Equal(t, newer.Encoded, keyring.Revocations().Encoded)
}

func TestListsFromTwoCopiesOfTheAuthorityBothSpread(t *testing.T) {
	for _, more := range []int{0, 2} {
		authority, _ := newNode(t)
		backup := filepath.Join(t.TempDir(), "ca")
		require.NoError(t, os.CopyFS(backup, os.DirFS(authority.dir)))
		require.NoError(t, os.Chmod(filepath.Join(backup, authorityKeyFile), privateMode))
		restored, err := OpenAuthority(backup)
		require.NoError(t, err)
		proofs := []Proof{revokeOne(t, authority), revokeOne(t, restored)}
		for range more {
			proofs = append(proofs, revokeOne(t, authority))
		}
		a, b := keyringOf(t, authority), keyringOf(t, restored)
		for range 2 {
			if a.Revocations().Version > b.Revocations().Version {
				a, b = b, a
			}
			require.NoError(t, a.Learn(b.Revocations().Encoded))
		}
		require.Equal(t, a.Revocations().Version, b.Revocations().Version)
		for _, proof := range proofs {
			require.False(t, a.Trusts(proof) || b.Trusts(proof))
		}
	}
}

func TestOnlyATrustedAuthoritysListCounts(t *testing.T) {
	authority, _ := newNode(t)
	keyring := keyringOf(t, authority)
	foreign, _ := newNode(t)
	own := keyring.own.Load().Leaf
	require.NoError(t, foreign.Revoke(own))
	require.ErrorContains(t, keyring.Learn(keyringOf(t, foreign).Revocations().Encoded), "signed by no authority")
	require.Error(t, keyring.Learn([]byte("-----BEGIN X509 CRL-----\nAAAA\n-----END X509 CRL-----\n")))
	require.Zero(t, keyring.Revocations().Version)
	require.NoError(t, keyring.expect(own, node.Name))
}

func TestRevocationsSpreadUnderTheNextAuthority(t *testing.T) {
	authority, _ := newNode(t)
	require.NoError(t, authority.AddSuccessor())
	first := revokeOne(t, authority)
	keyring := keyringOf(t, authority)
	require.NoError(t, authority.Switch())
	second := revokeOne(t, authority)
	require.NoError(t, authority.RetirePredecessor())
	newest := keyringOf(t, authority).Revocations()
	require.NoError(t, keyring.Learn(newest.Encoded))
	require.False(t, keyring.Trusts(first) || keyring.Trusts(second))
	require.Equal(t, newest.Encoded, keyring.Revocations().Encoded, "a site that has retired the old authority must accept them")
}

// This is a known issue. To that site the list looks like a stranger's.
func TestASiteThatMissedANewAuthorityStillTrustsAKeyThatItRevokes(t *testing.T) {
	authority, _ := newNode(t)
	keyring := keyringOf(t, authority)
	cert, err := authority.Issue(t.TempDir(), auth.Anyone, nil, time.Hour)
	require.NoError(t, err)
	proof, err := keyring.prove(cert)
	require.NoError(t, err)
	require.NoError(t, authority.AddSuccessor())
	require.NoError(t, authority.Switch())
	require.NoError(t, authority.RetirePredecessor())
	require.NoError(t, authority.Revoke(cert))
	require.ErrorContains(t, keyring.Learn(keyringOf(t, authority).Revocations().Encoded), "signed by no authority")
	require.True(t, keyring.Trusts(proof))
}
