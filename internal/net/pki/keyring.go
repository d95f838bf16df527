package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"example.com/kestrel/internal/net/auth"
)

// Files holds the paths of a node's identity.
type Files struct {
	CA      string `yaml:"ca"`
	Cert    string `yaml:"cert"`
	Key     string `yaml:"key"`
	Revoked string `yaml:"revoked"`
}

// FilesIn names the files under their usual names in dir.
func FilesIn(dir string) Files {
	return Files{
		CA: filepath.Join(dir, CAFile), Cert: filepath.Join(dir, CertFile),
		Key: filepath.Join(dir, KeyFile), Revoked: filepath.Join(dir, RevokedFile),
	}
}

// stat has nil for a file that is missing.
func (f Files) stat() (states []os.FileInfo) {
	for _, path := range []string{f.CA, f.Revoked, f.Cert, f.Key} {
		info, _ := os.Stat(path)
		states = append(states, info)
	}
	return states
}

// Keyring is a node's own certificate and whom it trusts. Both can change while it runs.
type Keyring struct {
	files Files
	site  string
	own   atomic.Pointer[tls.Certificate]
	trust atomic.Pointer[trust]
	// loaded is the state of the files at the last Reload that succeeded.
	loaded []os.FileInfo
}

type trust struct {
	pool        *x509.CertPool
	authorities []*x509.Certificate
	// revoked also has the certificates whose lists can no longer be passed on, as their authority is retired.
	revoked map[string]bool
	signed  *Revocations
}

// Proof is what a handshake established: enough to ask later whether it still holds.
type Proof struct {
	auth.Identity
	Expires           time.Time
	serial, authority string
}

// A certificate and its key are replaced one after the other, and a start waits this long for the second.
const pairPatience, pairPoll = 2 * time.Second, 50 * time.Millisecond

// OpenKeyring loads the identity of a site's node.
func OpenKeyring(files Files, site string) (*Keyring, error) {
	k := &Keyring{files: files, site: site}
	for began := time.Now(); ; time.Sleep(pairPoll) {
		_, err := k.Reload()
		if err == nil {
			return k, nil
		}
		if !errors.Is(err, errNoPair) || time.Since(began) >= pairPatience {
			return nil, err
		}
	}
}

// Reload reads the files again if any changed, and reports whether one did. What cannot be loaded
// leaves its predecessor in use. It is not safe to call from two goroutines.
func (k *Keyring) Reload() (changed bool, err error) {
	current := k.files.stat()
	if slices.EqualFunc(current, k.loaded, unchanged) {
		return false, nil
	}
	// Trust is loaded on its own, so that a broken key file cannot hold up a revocation.
	if err := k.loadTrust(); err != nil {
		return true, err
	}
	if err := k.loadOwn(); err != nil {
		return true, err
	}
	k.loaded = current
	return true, nil
}

func unchanged(a, b os.FileInfo) bool {
	return os.SameFile(a, b) && a.Size() == b.Size() && a.ModTime().Equal(b.ModTime())
}

func (k *Keyring) loadTrust() error {
	authorities, err := ReadCertificates(k.files.CA)
	if err != nil {
		return err
	}
	lists, err := readRevocationLists(k.files.Revoked, authorities)
	if err != nil {
		return err
	}
	k.extendTrust(authorities, lists)
	return nil
}

// extendTrust adds lists to those that the keyring has had, so that an older one brings no certificate back.
func (k *Keyring) extendTrust(authorities []*x509.Certificate, lists []*x509.RevocationList) {
	next := &trust{pool: poolOf(authorities), authorities: authorities, revoked: map[string]bool{}}
	if previous := k.trust.Load(); previous != nil {
		maps.Copy(next.revoked, previous.revoked)
		lists = slices.Concat(lists, previous.signed.lists)
	}
	next.signed = gather(authorities, lists...)
	maps.Copy(next.revoked, next.signed.serials)
	k.trust.Store(next)
}

// Revocations returns what the keyring can pass on to another's [Keyring.Learn].
func (k *Keyring) Revocations() *Revocations { return k.trust.Load().signed }

// Learn takes those of some encoded lists that a trusted authority has signed, and fails if there are
// others. It must not run beside another Learn or a Reload.
func (k *Keyring) Learn(encoded []byte) error {
	lists, err := parseBlocks("the text", encoded, revokedBlock, x509.ParseRevocationList)
	if err != nil {
		return err
	}
	authorities := k.trust.Load().authorities
	k.extendTrust(authorities, lists)
	if slices.ContainsFunc(lists, func(list *x509.RevocationList) bool { return !signedByAny(list, authorities) }) {
		return fmt.Errorf("a list was signed by no authority in %s", k.files.CA)
	}
	return nil
}

func (k *Keyring) loadOwn() error {
	pair, err := loadPair(k.files.Cert, k.files.Key)
	if err != nil {
		return err
	}
	if _, err = pair.Leaf.Verify(x509.VerifyOptions{Roots: k.trust.Load().pool, DNSName: nodeName}); err == nil {
		err = k.expect(pair.Leaf, k.site)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", k.files.Cert, err)
	}
	k.own.Store(pair)
	return nil
}

// Expires is when the node's own certificate does.
func (k *Keyring) Expires() time.Time { return k.own.Load().Leaf.NotAfter }

// Serves checks that clients can reach the node at some addresses of the form host:port.
func (k *Keyring) Serves(addrs ...string) error {
	for _, addr := range addrs {
		if host, _, _ := net.SplitHostPort(addr); k.own.Load().Leaf.VerifyHostname(host) != nil {
			return fmt.Errorf("%s is not for %s, so clients would refuse this site: run kestrel init --update with the present topology, and then kestrel cert issue node/%s",
				k.files.Cert, host, k.site)
		}
	}
	return nil
}

// Prove says who is at the other end of a connection made with one of the keyring's configurations.
func (k *Keyring) Prove(state tls.ConnectionState) (Proof, error) {
	if len(state.VerifiedChains) == 0 {
		return Proof{}, errors.New("no verified certificate")
	}
	return k.prove(state.VerifiedChains[0][0])
}

func (k *Keyring) prove(cert *x509.Certificate) (Proof, error) {
	id, err := IdentityOf(cert)
	if err != nil {
		return Proof{}, err
	}
	proof := Proof{Identity: id, Expires: cert.NotAfter, serial: Serial(cert), authority: string(cert.AuthorityKeyId)}
	if !k.Trusts(proof) {
		return Proof{}, fmt.Errorf("certificate %s of %s is revoked", proof.serial, id)
	}
	return proof, nil
}

func (k *Keyring) expect(cert *x509.Certificate, site string) error {
	proof, err := k.prove(cert)
	if err == nil && (proof.Role != auth.RoleNode || proof.Name != site) {
		return fmt.Errorf("the certificate names %s, not node/%s", proof.Identity, site)
	}
	return err
}

// Trusts reports whether the certificate behind a proof is still unrevoked, and its authority still trusted.
func (k *Keyring) Trusts(proof Proof) bool {
	current := k.trust.Load()
	issued := func(authority *x509.Certificate) bool { return string(authority.SubjectKeyId) == proof.authority }
	return slices.ContainsFunc(current.authorities, issued) && !current.revoked[proof.serial]
}
