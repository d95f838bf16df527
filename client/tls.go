package client

import (
	"crypto/tls"
	"crypto/x509"
	"os"
)

// LoadTLS reads the cluster's authority and the caller's certificate and key from PEM files. The
// certificate is read again for each connection, so it can be rotated without a restart.
func LoadTLS(authorityFile, certificateFile, keyFile string) (*tls.Config, error) {
	authority, err := os.ReadFile(authorityFile)
	if err != nil {
		return nil, failf(ErrInvalid, "%v", err)
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(authority) {
		return nil, failf(ErrInvalid, "%s holds no PEM certificate", authorityFile)
	}
	load := func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		certificate, err := tls.LoadX509KeyPair(certificateFile, keyFile)
		return &certificate, err
	}
	if _, err := load(nil); err != nil {
		return nil, failf(ErrInvalid, "certificate %s with key %s: %v", certificateFile, keyFile, err)
	}
	return &tls.Config{MinVersion: tls.VersionTLS13, RootCAs: roots, GetClientCertificate: load}, nil
}
