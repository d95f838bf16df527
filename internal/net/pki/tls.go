package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"weak"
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

// poolFiles maps the weak pointer of each pool that ClientConfig made to the file it came from. A
// tls.Config has no hook that could renew its RootCAs, and a custom check is not told an IP address.
var poolFiles sync.Map

// ClientConfig connects to nodes as the identity in dir. Each new connection reads the certificate
// again, so that it can be rotated under a running client. [Current] does so for the authorities.
func ClientConfig(dir string) (*tls.Config, error) {
	files := FilesIn(dir)
	pool, err := readPool(files.CA)
	if err != nil {
		return nil, err
	}
	if _, err := loadPair(files.Cert, files.Key); err != nil {
		return nil, err
	}
	poolFiles.Store(weak.Make(pool), files.CA)
	runtime.AddCleanup(pool, poolFiles.Delete, any(weak.Make(pool)))
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		RootCAs:    pool,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return loadPair(files.Cert, files.Key)
		},
	}, nil
}

// Current returns a configuration from [ClientConfig] with the authorities that its file lists now.
// It returns any other as it is, and so one whose file cannot be read.
func Current(config *tls.Config) *tls.Config {
	if path, ours := poolFiles.Load(weak.Make(config.RootCAs)); ours {
		if pool, err := readPool(path.(string)); err == nil {
			config = config.Clone()
			config.RootCAs = pool
		}
	}
	return config
}

func readPool(path string) (*x509.CertPool, error) {
	authorities, err := ReadCertificates(path)
	pool := x509.NewCertPool()
	for _, authority := range authorities {
		pool.AddCert(authority)
	}
	return pool, err
}

var errNoPair = errors.New("are not a pair")

func loadPair(certPath, keyPath string) (*tls.Certificate, error) {
	cert, err := readPEM(certPath)
	if err != nil {
		return nil, err
	}
	key, err := readKey(keyPath)
	if err != nil {
		return nil, err
	}
	pair, err := tls.X509KeyPair(cert, key)
	if err != nil {
		return nil, fmt.Errorf("%s and %s %w: %w", certPath, keyPath, errNoPair, err)
	}
	return &pair, nil
}
