package pki

import (
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/internal/net/auth"
)

// Gate admits clients to a node's ports, and remembers each connection's certificate so that it can
// cut those that lose their right to be there.
type Gate struct {
	// Refused, if set, hears of each connection whose certificate the authority has issued, and that is turned away.
	Refused func(identity, from string, cause error)
	// Informed, if set, holds up every handshake until it is closed.
	Informed <-chan struct{}

	keyring *Keyring
	mu      sync.Mutex
	open    map[*gatedConn]Proof
}

// NewGate returns a gate that trusts whom the keyring does.
func NewGate(keyring *Keyring) *Gate { return &Gate{keyring: keyring, open: map[*gatedConn]Proof{}} }

// Listener wraps a port's TCP listener. Its connections are then served with Config.
func (g *Gate) Listener(listener net.Listener) net.Listener { return gatedListener{listener, g} }

// Config is the TLS configuration for connections from a Listener.
func (g *Gate) Config(protocols ...string) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			conn, ok := hello.Conn.(*gatedConn)
			if !ok {
				return nil, errors.New("the connection did not come through the gate")
			}
			if g.Informed != nil {
				select {
				case <-g.Informed:
				case <-hello.Context().Done():
					return nil, hello.Context().Err()
				}
			}
			config := g.keyring.AcceptConfig(protocols...)
			config.VerifyConnection = func(state tls.ConnectionState) error {
				err := g.admit(conn, state)
				if err != nil && g.Refused != nil && len(state.VerifiedChains) > 0 {
					id, _ := IdentityOf(state.PeerCertificates[0])
					g.Refused(id.String(), conn.RemoteAddr().String(), err)
				}
				return err
			}
			return config, nil
		},
	}
}

func (g *Gate) admit(conn *gatedConn, state tls.ConnectionState) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	proof, err := g.keyring.Prove(state)
	if err == nil {
		g.open[conn] = proof
	}
	return err
}

// Identify names the caller on an admitted connection.
func (g *Gate) Identify(state tls.ConnectionState) (auth.Identity, error) {
	proof, err := g.keyring.Prove(state)
	id := proof.Identity
	id.Withdrawn = func() bool { return g.withdrawn(proof, time.Now()) }
	return id, err
}

func (g *Gate) withdrawn(proof Proof, now time.Time) bool {
	return now.After(proof.Expires) || !g.keyring.Trusts(proof)
}

// Sweep closes the connections whose certificate has been revoked or has expired, and names their callers.
func (g *Gate) Sweep(now time.Time) (cut []string) {
	return g.Cut(func(proof Proof) bool { return g.withdrawn(proof, now) })
}

// Cut closes the connections of some callers, and names those.
func (g *Gate) Cut(unwanted func(Proof) bool) (cut []string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for conn, proof := range g.open {
		if unwanted(proof) {
			delete(g.open, conn)
			conn.Conn.Close()
			if name := proof.String(); !slices.Contains(cut, name) {
				cut = append(cut, name)
			}
		}
	}
	return cut
}

type gatedListener struct {
	net.Listener
	gate *Gate
}

func (l gatedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &gatedConn{conn, l.gate}, nil
}

type gatedConn struct {
	net.Conn
	gate *Gate
}

func (c *gatedConn) Close() error {
	c.gate.mu.Lock()
	delete(c.gate.open, c)
	c.gate.mu.Unlock()
	return c.Conn.Close()
}
