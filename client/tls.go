package client

import (
	"context"
	"crypto/tls"
	"net"

	"google.golang.org/grpc/credentials"

	"example.com/kestrel/internal/net/pki"
)

// LoadIdentity returns the configuration for [WithTLS] from a folder with ca.crt, tls.crt and
// tls.key. A client reads all three again for each connection, so they can be rotated without a restart.
func LoadIdentity(folder string) (*tls.Config, error) {
	config, err := pki.ClientConfig(folder)
	if err != nil {
		return nil, failf(ErrInvalid, "identity %s: %v", folder, err)
	}
	return config, nil
}

// currentTLS makes each handshake under the authorities that the identity's folder then holds.
type currentTLS struct {
	credentials.TransportCredentials
	config *tls.Config
}

func (c currentTLS) ClientHandshake(ctx context.Context, authority string, conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return credentials.NewTLS(pki.Current(c.config)).ClientHandshake(ctx, authority, conn)
}

func (c currentTLS) Clone() credentials.TransportCredentials { return c }
