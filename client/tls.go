package client

import (
	"context"
	"crypto/tls"
	"net"
	"time"

	"google.golang.org/grpc/credentials"

	"example.com/kestrel/internal/net/pki"
	"example.com/kestrel/internal/shared/sleep"
)

// folderPoll is how often a connection looks whether its identity's folder still stands behind it.
const folderPoll = time.Second

// LoadIdentity returns the configuration for [WithTLS] from a folder with ca.crt, ca.crl, tls.crt and
// tls.key. They can be replaced without a restart. A client leaves a node that ca.crl revokes, and
// makes its connections again when its certificate has other prefixes.
func LoadIdentity(folder string) (*tls.Config, error) {
	config, err := pki.ClientConfig(folder)
	if err != nil {
		return nil, failf(ErrInvalid, "identity %s: %v", folder, err)
	}
	return config, nil
}

// currentTLS keeps connections to what the identity's folder holds.
type currentTLS struct {
	credentials.TransportCredentials
	config *tls.Config
}

func (c currentTLS) ClientHandshake(ctx context.Context, authority string, conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	config, outdated := pki.Current(c.config)
	secured, info, err := credentials.NewTLS(config).ClientHandshake(ctx, authority, conn)
	if err != nil || outdated == nil {
		return secured, info, err
	}
	node := info.(credentials.TLSInfo).State.PeerCertificates[0]
	open, closed := context.WithCancel(context.Background())
	go func() {
		for open.Err() == nil && !outdated(node) {
			sleep.For(open, folderPoll)
		}
		conn.Close()
	}()
	return watchedConn{secured, closed}, info, nil
}

type watchedConn struct {
	net.Conn
	closed context.CancelFunc
}

func (c watchedConn) Close() error {
	defer c.closed()
	return c.Conn.Close()
}

func (c currentTLS) Clone() credentials.TransportCredentials { return c }
