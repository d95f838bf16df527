package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime"
	"slices"
	"sync"
	"weak"
)

// folder is a client's identity, which follows its files.
type folder struct {
	files Files

	mu sync.Mutex
	// loaded is the state of the files when they were last read whole.
	loaded      []os.FileInfo
	authorities []*x509.Certificate
	revoked     map[string]bool
	own         *tls.Certificate
}

// folders maps the weak pointer of each pool that ClientConfig made to its *folder. A tls.Config has
// no hook that could renew its RootCAs, and a custom check is not told an IP address.
var folders sync.Map

// ClientConfig connects to nodes as the identity in dir, and to none whose certificate is in its
// RevokedFile. Each new connection looks at the files again, so that they can be replaced under a
// running client. Only [Current] does so for the authorities.
func ClientConfig(dir string) (*tls.Config, error) {
	f := &folder{files: FilesIn(dir), revoked: map[string]bool{}}
	if err := f.reload(); err != nil {
		return nil, err
	}
	pool := poolOf(f.authorities)
	folders.Store(weak.Make(pool), f)
	runtime.AddCleanup(pool, folders.Delete, any(weak.Make(pool)))
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		RootCAs:    pool,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			f.mu.Lock()
			defer f.mu.Unlock()
			err := f.reload()
			return f.own, err
		},
		VerifyConnection: func(state tls.ConnectionState) error {
			f.mu.Lock()
			defer f.mu.Unlock()
			if err := f.reload(); err != nil {
				return err
			}
			if node := state.PeerCertificates[0]; f.revoked[Serial(node)] {
				return fmt.Errorf("certificate %s of node/%s is revoked", Serial(node), node.Subject.CommonName)
			}
			return nil
		},
	}, nil
}

// Current prepares one connection. For a configuration from [ClientConfig] it returns one with the
// authorities that its folder lists now, and a test of whether the connection, once made, must end:
// the folder no longer trusts its node, or gives its client other rights. It returns any other
// configuration as it is, with no test.
func Current(config *tls.Config) (current *tls.Config, outdated func(node *x509.Certificate) bool) {
	found, ours := folders.Load(weak.Make(config.RootCAs))
	if !ours {
		return config, nil
	}
	f := found.(*folder)
	f.mu.Lock()
	defer f.mu.Unlock()
	_ = f.reload() // The handshake reports it.
	current, rights := config.Clone(), f.rights()
	current.RootCAs = poolOf(f.authorities)
	return current, func(node *x509.Certificate) bool {
		f.mu.Lock()
		defer f.mu.Unlock()
		// While a file is half copied, no new connection could take this one's place.
		whole := f.reload() == nil
		trusted := slices.ContainsFunc(f.authorities, func(ca *x509.Certificate) bool { return issuedBy(node, ca) })
		return f.revoked[Serial(node)] || whole && (!trusted || f.rights() != rights)
	}
}

// reload reads the files again if any changed. The revocations come first, so that no other file can
// hold them up. The old certificate and key serve until the new pair is whole.
func (f *folder) reload() error {
	current := f.files.stat()
	if slices.EqualFunc(current, f.loaded, func(a, b os.FileInfo) bool { return a == nil && b == nil || unchanged(a, b) }) {
		return nil
	}
	// The list can only take trust away, so it counts whichever authority has signed it. Identities
	// that were issued before 0.5.0 have none.
	lists, err := readBlocks(f.files.Revoked, revokedBlock, x509.ParseRevocationList)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, list := range lists {
		addSerials(f.revoked, list)
	}
	authorities, err := ReadCertificates(f.files.CA)
	if err != nil {
		return err
	}
	switch own, err := loadPair(f.files.Cert, f.files.Key); {
	case err == nil:
		f.loaded, f.own = current, own
	case f.own == nil:
		return err
	}
	f.authorities = authorities
	return nil
}

// rights is the client's role, name and prefixes.
func (f *folder) rights() string { return fmt.Sprint(f.own.Leaf.URIs) }

func poolOf(authorities []*x509.Certificate) *x509.CertPool {
	pool := x509.NewCertPool()
	for _, authority := range authorities {
		pool.AddCert(authority)
	}
	return pool
}
