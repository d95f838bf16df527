package pki

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
)

func (k *Keyring) baseConfig(protocols []string) *tls.Config {
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{*k.own.Load()},
		NextProtos:   protocols,
		// Every connection presents its certificate afresh, under the trust of that moment.
		SessionTicketsDisabled: true,
	}
}

// AcceptConfig serves one connection from any unrevoked identity of the cluster.
func (k *Keyring) AcceptConfig(protocols ...string) *tls.Config {
	config := k.baseConfig(protocols)
	config.ClientAuth = tls.RequireAndVerifyClientCert
	config.ClientCAs = k.trust.Load().pool
	config.VerifyConnection = func(state tls.ConnectionState) error {
		_, err := k.Prove(state)
		return err
	}
	return config
}

// DialConfig makes one connection to the node of a site, and to no other.
func (k *Keyring) DialConfig(site string, protocols ...string) *tls.Config {
	config := k.baseConfig(protocols)
	config.ServerName = nodeName
	config.RootCAs = k.trust.Load().pool
	config.VerifyConnection = func(state tls.ConnectionState) error { return k.expect(state.PeerCertificates[0], site) }
	return config
}

// ClientConfig connects to nodes as the identity in dir. Each new connection reads the certificate
// again, so that it can be rotated under a running client.
func ClientConfig(dir string) (*tls.Config, error) {
	files := FilesIn(dir)
	authorities, err := ReadCertificates(files.CA)
	if err != nil {
		return nil, err
	}
	if _, err := loadPair(files.Cert, files.Key); err != nil {
		return nil, err
	}
	config := &tls.Config{
		MinVersion: tls.VersionTLS13,
		RootCAs:    x509.NewCertPool(),
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return loadPair(files.Cert, files.Key)
		},
	}
	for _, authority := range authorities {
		config.RootCAs.AddCert(authority)
	}
	return config, nil
}

func loadPair(certPath, keyPath string) (*tls.Certificate, error) {
	if err := checkPrivate(keyPath); err != nil {
		return nil, err
	}
	cert, err := readPEM(certPath)
	if err != nil {
		return nil, err
	}
	key, err := readPEM(keyPath)
	if err != nil {
		return nil, err
	}
	pair, err := tls.X509KeyPair(cert, key)
	if err != nil {
		return nil, fmt.Errorf("%s and %s: %w", certPath, keyPath, err)
	}
	return &pair, nil
}
