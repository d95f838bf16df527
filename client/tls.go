package client

import (
	"crypto/tls"

	"example.com/kestrel/internal/pki"
)

// LoadIdentity returns the configuration for [WithTLS] from a folder with ca.crt, tls.crt and
// tls.key. The certificate is read again for each connection, so it can be rotated without a restart.
func LoadIdentity(folder string) (*tls.Config, error) {
	config, err := pki.ClientConfig(folder)
	if err != nil {
		return nil, failf(ErrInvalid, "identity %s: %v", folder, err)
	}
	return config, nil
}
