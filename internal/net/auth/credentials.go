package auth

import (
	"crypto/tls"
	"net"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
)

// callerInfo attaches an identity to a gRPC connection, so that no call pays for finding it.
type callerInfo struct {
	credentials.AuthInfo
	identity Identity
}

type identifying struct {
	credentials.TransportCredentials
	identify func(credentials.AuthInfo, net.Addr) (Identity, error)
}

func (c identifying) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	conn, info, err := c.TransportCredentials.ServerHandshake(raw)
	if err != nil {
		return nil, nil, err
	}
	identity, err := c.identify(info, raw.RemoteAddr())
	if err != nil {
		conn.Close()
		return nil, nil, err
	}
	return conn, callerInfo{info, identity}, nil
}

// Proved returns the caller that a handshake under [Plain] or [TLS] has found.
func Proved(handshake credentials.AuthInfo) Identity {
	info, _ := handshake.(callerInfo)
	return info.identity
}

// InCrowd is what a node shares its connections by. Only sessions hold connections.
func (id Identity) InCrowd() (name string, mayPin bool) { return id.String(), id.Controls() }

func (c identifying) Clone() credentials.TransportCredentials {
	return identifying{c.TransportCredentials.Clone(), c.identify}
}

// Plain is server credentials without TLS, under which every caller is id.
func Plain(id Identity) credentials.TransportCredentials {
	return identifying{insecure.NewCredentials(), func(credentials.AuthInfo, net.Addr) (Identity, error) { return id, nil }}
}

// TLS is server credentials under which identify names each connection's caller.
func TLS(config *tls.Config, identify func(state tls.ConnectionState, from string) (Identity, error)) credentials.TransportCredentials {
	return identifying{credentials.NewTLS(config), func(info credentials.AuthInfo, from net.Addr) (Identity, error) {
		return identify(info.(credentials.TLSInfo).State, from.String())
	}}
}
