package pki

import (
	"crypto/ecdsa"
	"crypto/x509"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"example.com/kestrel/internal/shared/durable"
)

const publicMode, privateMode = 0o644, 0o600

// writeFile replaces a file durably: a power cut must not undo a revocation that has been reported.
// The file has its mode from the start, whatever that of its predecessor was.
func writeFile(path string, data []byte, mode fs.FileMode) error {
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithStaticPermissions(mode))
	if err != nil {
		return err
	}
	defer file.Cleanup() //nolint:errcheck // It has work only after another error.
	if _, err := file.Write(data); err != nil {
		return err
	}
	if err := file.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return durable.Sync(filepath.Dir(path))
}

func writeCertificates(path string, certs ...*x509.Certificate) error {
	var blocks []byte
	for _, cert := range certs {
		blocks = append(blocks, encodeBlock(certificateBlock, cert.Raw)...)
	}
	return writeFile(path, blocks, publicMode)
}

func writeKey(path string, key *ecdsa.PrivateKey) error {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	return writeFile(path, encodeBlock(keyBlock, der), privateMode)
}

// WriteTrust tells the identity in dir whom to trust. The list goes first: a node accepts none that is
// signed by an authority that it has dropped.
func (a *Authority) WriteTrust(dir string) error {
	revoked, err := os.ReadFile(filepath.Join(a.dir, RevokedFile))
	if err != nil {
		return err
	}
	if err := writeFile(filepath.Join(dir, RevokedFile), revoked, publicMode); err != nil {
		return err
	}
	return writeCertificates(filepath.Join(dir, CAFile), a.trusted...)
}
