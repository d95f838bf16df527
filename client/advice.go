package client

import "slices"

// advice is the addresses that nodes have named to a session. The session's lock guards it.
type advice struct {
	// neighbours are the first listed node's.
	neighbours []string
	// While the session is away from that node, hosts has the neighbours of the one that serves it, and refuges where
	// the last one that stopped has sent it.
	hosts, refuges []string
}

// noteNeighbours takes those of the node that serves the session. The caller holds the lock.
func (s *Session) noteNeighbours(of *node, addrs []string) {
	if of.addr == s.client.listed[0] {
		s.advice = advice{neighbours: addrs}
	} else {
		s.advice.hosts = addrs
	}
}

// takeAdvice notes where a stopping node sends the session, and returns the addresses to try first. The user's own come before them.
func (s *Session) takeAdvice(l *link, refuges []string) []string {
	s.mu.Lock()
	defer s.unlock()
	l.dismissed = true
	s.advice.refuges = refuges
	return distinct(l.node, following(l.node, s.client.listed), refuges)
}

// otherNodes lists every other node that the session knows of, in the order to try. One that has been sent out of its
// region stays near its refuge, since its own nodes have most likely stopped.
func (s *Session) otherNodes(than *node) []string {
	s.mu.Lock()
	known := s.advice
	s.unlock()
	own := s.client.listed
	if len(own) == 1 {
		own = slices.Concat(own, known.neighbours)
	}
	if slices.Contains(own, than.addr) || slices.Contains(known.neighbours, than.addr) {
		return distinct(than, following(than, own), known.neighbours, known.hosts, known.refuges)
	}
	return distinct(than, known.hosts, own, known.neighbours, known.refuges)
}

// following goes round a list from a node on: after b, a b c gives c a.
func following(n *node, addrs []string) []string {
	at := slices.Index(addrs, n.addr)
	return slices.Concat(addrs[at+1:], addrs[:max(at, 0)])
}

// distinct joins lists without a node, and without repeats.
func distinct(without *node, lists ...[]string) (addrs []string) {
	for _, addr := range slices.Concat(lists...) {
		if addr != without.addr && !slices.Contains(addrs, addr) {
			addrs = append(addrs, addr)
		}
	}
	return addrs
}
