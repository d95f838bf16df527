package pki

import (
	"bytes"
	"crypto/x509"
	"errors"
	"os"
	"path/filepath"
	"time"
)

// nextKeyFile holds the successor's key while the old authority still signs.
const nextKeyFile = "next.key"

// stage says how far the replacement of an authority has come. CAFile lists the authorities to
// trust, the oldest first, and the key says which of them signs. So each step is one rename, and can
// be repeated. The caller of a step excludes all other use of the authority.
type stage int

// The stages, in order. The last leads back to the first.
const (
	// single is one authority.
	single stage = iota
	// added is two, of which the old one signs.
	added
	// switched is two, of which the new one signs.
	switched
)

// ErrOutOfOrder says that a step of the replacement does not follow the last.
var ErrOutOfOrder = errors.New("the steps are add, switch and retire, in that order")

func (a *Authority) stage() stage {
	switch {
	case len(a.trusted) == 1:
		return single
	case a.pair.Leaf.Equal(a.trusted[0]):
		return added
	}
	return switched
}

// Signed reports whether a certificate is from the authority that signs now.
func (a *Authority) Signed(cert *x509.Certificate) bool { return issuedBy(cert, a.pair.Leaf) }

func issuedBy(cert, authority *x509.Certificate) bool {
	return bytes.Equal(cert.AuthorityKeyId, authority.SubjectKeyId)
}

// trusts reports whether a certificate is from an authority that has not been retired.
func (a *Authority) trusts(cert *x509.Certificate) bool {
	return a.Signed(cert) || issuedBy(cert, a.trusted[0])
}

// AddSuccessor creates the next authority, to be trusted beside this one.
func (a *Authority) AddSuccessor() error {
	switch a.stage() {
	case added:
		return nil
	case switched:
		return ErrOutOfOrder
	}
	subject := a.pair.Leaf.Subject
	// A name of its own lets verifiers that go by names alone tell the two apart.
	subject.OrganizationalUnit = []string{time.Now().UTC().Format(time.RFC3339Nano)}
	cert, key, err := sign(nil, authorityTemplate(subject))
	if err != nil {
		return err
	}
	if err := writeKey(filepath.Join(a.dir, nextKeyFile), key); err != nil {
		return err
	}
	return a.trust(a.pair.Leaf, cert)
}

// Switch makes the successor sign, and destroys the old key.
func (a *Authority) Switch() error {
	switch a.stage() {
	case single:
		return ErrOutOfOrder
	case added:
		next := filepath.Join(a.dir, nextKeyFile)
		pair, err := loadSigner(a.trusted[1:], next)
		if err != nil {
			return err
		}
		if err := os.Rename(next, filepath.Join(a.dir, authorityKeyFile)); err != nil {
			return err
		}
		a.pair = pair
	}
	return a.Revoke() // The same list, under the new signature.
}

// RetirePredecessor ends the trust in the old authority.
func (a *Authority) RetirePredecessor() error {
	if a.stage() == added {
		return ErrOutOfOrder
	}
	if err := a.Revoke(); err != nil {
		return err
	}
	return a.trust(a.pair.Leaf)
}

func (a *Authority) trust(authorities ...*x509.Certificate) error {
	a.trusted = authorities
	return writeCertificates(filepath.Join(a.dir, CAFile), authorities...)
}
