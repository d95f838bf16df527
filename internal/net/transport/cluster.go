package transport

import (
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// Cluster is the cluster that a node belongs to. Nodes of different ones exchange nothing but
// greetings, and so agree on no datagram key either.
type Cluster struct {
	ID string
	// Incarnation tells apart the clusters that were founded under one ID. It is zero on a node that
	// has yet to learn it.
	Incarnation uint64
}

// Membership says which cluster the node is in, and judges its peers'. It is safe for concurrent use.
type Membership interface {
	Cluster() Cluster
	// Admit says why a site of that cluster may not talk to this node.
	Admit(site string, theirs Cluster) error
}

var errOtherRelease = fmt.Errorf("%w: the peer runs a release that does not speak %s, such as 0.4.0; upgrade every node", errRefused, protocol)

// greet opens a connection's direction.
func (s *stream) greet(lane Lane) error {
	own := s.link.transport.options.Membership.Cluster()
	if own.Incarnation != 0 {
		s.named.Store(true)
	}
	return greeting{lane, s.ours, own, s.link.transport.formats()}.write(s.conn)
}

// CutAnonymous ends the connections, and forgets the keys, that neither end greeted with an incarnation. It follows
// once the node has one, since the other end may go on to learn another, and only a greeting compares the two.
func (t *Transport) CutAnonymous() {
	t.eachLink(func(l *link) {
		l.abortIf(func(s *stream) bool { return !s.named.Load() })
		if l.lane == LaneDatagram {
			l.mu.Lock()
			defer l.mu.Unlock()
			l.peer.keys.dropIf(func(k *key) bool { return !k.named.Load() })
			l.advance()
		}
	})
}

// hearGreeting reads what opens the other direction, and refuses a node of another cluster, or one that has been replaced.
func (t *Transport) hearGreeting(s *stream) (greeting, error) {
	theirs, err := readGreeting(s.conn)
	if err != nil {
		return theirs, err
	}
	anonymous := t.options.Membership.Cluster().Incarnation == 0
	if err = t.options.Membership.Admit(s.proof.Name, theirs.cluster); err == nil {
		err = t.admitFormats(s.proof.Name, theirs.formats)
	}
	if err != nil {
		if !s.dialled() {
			// The dialler can then say why, too.
			_ = greeting{cluster: t.options.Membership.Cluster(), formats: t.formats()}.write(s.conn)
		}
		return theirs, fmt.Errorf("%w: %w", errRefused, err)
	}
	if theirs.cluster.Incarnation != 0 {
		if s.named.Store(true); anonymous {
			t.CutAnonymous()
		}
	}
	return theirs, t.peer(s.proof.Name).meet(s, theirs.stamp.process())
}

// noteProtocols makes a server's configuration report whether its caller is a node of another release.
func noteProtocols(config *tls.Config, outdated *bool) *tls.Config {
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		*outdated = slices.ContainsFunc(hello.SupportedProtos, func(offered string) bool {
			return offered != protocol && strings.HasPrefix(offered, protocolFamily)
		})
		return nil, nil //nolint:nilnil // Nil keeps the configuration.
	}
	return config
}

// refusedProtocol reports whether a server answered that it speaks no protocol on offer. Go has no
// exported type for an alert that it receives.
func refusedProtocol(err error) bool {
	const noApplicationProtocol = tls.AlertError(120)
	return errors.Is(err, errRefused) && strings.HasSuffix(err.Error(), "remote error: "+noApplicationProtocol.Error())
}
