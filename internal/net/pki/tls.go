package pki

import (
	"crypto/tls"
	"errors"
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
