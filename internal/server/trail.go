package server

import (
	"crypto/tls"

	"example.com/kestrel/internal/net/auth"
	"example.com/kestrel/internal/node/trail"
)

func (n *Node) startTrail() error {
	n.trail = trail.New(n.Log, n.Metrics)
	n.OnStop(n.trail.Flush)
	n.audited = &trail.Registrar{ServiceRegistrar: n.GRPC, Trail: n.trail}
	n.gate.Refused = func(identity, from string, cause error) { n.trail.Deny(identity, from, "connect: "+cause.Error()) }
	return nil
}

// caller names whoever has made a connection, so that what it is denied is noted.
func (n *Node) caller(state tls.ConnectionState, from string) (auth.Identity, error) {
	id, err := n.gate.Identify(state)
	name := id.String()
	id.Denied = func(action string) { n.trail.Deny(name, from, action) }
	return id, err
}
