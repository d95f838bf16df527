// Package pki issues, revokes and checks the certificates of one cluster.
//
// A cluster has its own authority. A certificate names its holder in one URI, such as
// kestrel://controller/billing?prefix=nyc/. Only nodes' certificates may act as servers.
package pki

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"net/url"
	"os"
	"strings"

	"example.com/kestrel/internal/net/auth"
)

// The files in an identity's directory.
const (
	CAFile      = "ca.crt"
	CertFile    = "tls.crt"
	KeyFile     = "tls.key"
	RevokedFile = "ca.crl"
)

const (
	uriScheme = "kestrel"
	// nodeName is in every node's certificate, so that peers verify each other whatever their addresses.
	nodeName = "node.kestrel.invalid"

	certificateBlock = "CERTIFICATE"
	keyBlock         = "PRIVATE KEY"
	revokedBlock     = "X509 CRL"
)

func identityURI(id auth.Identity) *url.URL {
	return &url.URL{
		Scheme:   uriScheme,
		Host:     string(id.Role),
		Path:     "/" + id.Name,
		RawQuery: url.Values{"prefix": id.Prefixes, "read": id.ReadPrefixes}.Encode(),
	}
}

// IdentityOf reads whom a certificate names. It does not verify the certificate.
func IdentityOf(cert *x509.Certificate) (auth.Identity, error) {
	if len(cert.URIs) != 1 || cert.URIs[0].Scheme != uriScheme {
		return auth.Identity{}, errors.New("the certificate names no Kestrel identity")
	}
	uri := cert.URIs[0]
	id := auth.Identity{Role: auth.Role(uri.Host), Name: strings.TrimPrefix(uri.Path, "/"), Prefixes: uri.Query()["prefix"]}
	id.ReadPrefixes = uri.Query()["read"]
	if err := id.Validate(); err != nil {
		return auth.Identity{}, err
	}
	return id, nil
}

// Serial is a certificate's serial number as commands print and accept it.
func Serial(cert *x509.Certificate) string { return cert.SerialNumber.Text(16) }

// ReadCertificates returns the certificates of a PEM file, of which there is at least one.
func ReadCertificates(path string) ([]*x509.Certificate, error) {
	return readBlocks(path, certificateBlock, x509.ParseCertificate)
}

func readBlocks[T any](path, blockType string, parse func([]byte) (T, error)) ([]T, error) {
	data, err := readPEM(path)
	if err != nil {
		return nil, err
	}
	return parseBlocks(path, data, blockType, parse)
}

// parseBlocks names the data's source in its errors.
func parseBlocks[T any](source string, data []byte, blockType string, parse func([]byte) (T, error)) ([]T, error) {
	var parsed []T
	for block, rest := pem.Decode(data); block != nil; block, rest = pem.Decode(rest) {
		if block.Type != blockType {
			continue
		}
		value, err := parse(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", source, err)
		}
		parsed = append(parsed, value)
	}
	if len(parsed) == 0 {
		return nil, fmt.Errorf("%s holds no PEM block of type %s", source, blockType)
	}
	return parsed, nil
}

func readPEM(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	return []byte(strings.TrimPrefix(string(data), "\ufeff")), err
}

// readKey refuses a key that others could have read or replaced. A group may read it, so that
// root can own the key of a service.
func readKey(path string) ([]byte, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if info.Mode().Perm()&0o027 != 0 {
		return nil, fmt.Errorf("the private key %s is open to other users (mode %04o): chmod 600 it", path, info.Mode().Perm())
	}
	return readPEM(path)
}

func encodeBlock(blockType string, der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: der})
}
