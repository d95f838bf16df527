package pki

import (
	"crypto"
	"crypto/rand"
	"crypto/x509"
	"errors"
	"fmt"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// Issued is a certificate that an authority issued.
type Issued struct {
	*x509.Certificate
	// Revoked is also set if its authority has been retired.
	Revoked bool
}

// List returns every certificate that the authority issued, the first to expire first.
func (a *Authority) List() ([]Issued, error) {
	list, err := a.readRevoked()
	if err != nil {
		return nil, err
	}
	revoked := map[string]bool{}
	addSerials(revoked, list)
	entries, err := os.ReadDir(filepath.Join(a.dir, issuedDir))
	if err != nil {
		return nil, err
	}
	var issued []Issued
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != ".crt" {
			continue
		}
		certs, err := ReadCertificates(filepath.Join(a.dir, issuedDir, entry.Name()))
		if err != nil {
			return nil, err
		}
		issued = append(issued, Issued{certs[0], revoked[Serial(certs[0])] || !a.trusts(certs[0])})
	}
	slices.SortStableFunc(issued, func(a, b Issued) int { return a.NotAfter.Compare(b.NotAfter) })
	return issued, nil
}

// Revoke adds certificates to the authority's RevokedFile, unless they are in it. That goes for those of a retired
// authority too, which a site trusts until it has the new CAFile. The caller excludes other revocations.
func (a *Authority) Revoke(certs ...*x509.Certificate) error {
	list, err := a.readRevoked()
	if err != nil {
		return err
	}
	entries, listed := list.RevokedCertificateEntries, map[string]bool{}
	addSerials(listed, list)
	for _, cert := range certs {
		if !listed[Serial(cert)] {
			entries = append(entries, x509.RevocationListEntry{SerialNumber: cert.SerialNumber, RevocationTime: time.Now()})
		}
	}
	return a.writeRevoked(new(big.Int).Add(list.Number, big.NewInt(1)), entries)
}

func (a *Authority) readRevoked() (*x509.RevocationList, error) {
	lists, err := readRevocationLists(filepath.Join(a.dir, RevokedFile), a.trusted)
	if err != nil {
		return nil, err
	}
	return lists[0], nil
}

func (a *Authority) writeRevoked(number *big.Int, entries []x509.RevocationListEntry) error {
	signer, ok := a.pair.PrivateKey.(crypto.Signer)
	if !ok {
		return errors.New("the authority's key cannot sign")
	}
	// The list lasts as long as the authority: a fleet must not stop because nobody renewed it.
	template := &x509.RevocationList{
		Number: number, ThisUpdate: validFrom, NextUpdate: a.pair.Leaf.NotAfter, RevokedCertificateEntries: entries,
	}
	der, err := x509.CreateRevocationList(rand.Reader, template, a.pair.Leaf, signer)
	if err != nil {
		return err
	}
	return writeFile(filepath.Join(a.dir, RevokedFile), encodeBlock(revokedBlock, der), publicMode)
}

// readRevocationLists returns the lists in a file, each signed by one of the authorities.
func readRevocationLists(path string, authorities []*x509.Certificate) ([]*x509.RevocationList, error) {
	lists, err := readBlocks(path, revokedBlock, x509.ParseRevocationList)
	for _, list := range lists {
		if !signedByAny(list, authorities) {
			return nil, fmt.Errorf("%s was not signed by this cluster's authority", path)
		}
	}
	return lists, err
}

func addSerials(serials map[string]bool, list *x509.RevocationList) {
	for _, entry := range list.RevokedCertificateEntries {
		serials[entry.SerialNumber.Text(16)] = true
	}
}
