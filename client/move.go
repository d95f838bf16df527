package client

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/shared/sleep"
)

// answerHeadStart is how long a node that is connected has to answer, before a later one is asked too. It covers the longest round trip.
const answerHeadStart = 300 * time.Millisecond

// move replaces a link that has ended. Until it has, the session goes on renewing with the nodes that know it.
func (s *Session) move(from *link, moveTo []string) *link {
	s.mu.Lock()
	ctx, cancel := context.WithDeadline(s.life, from.answeredAt.Add(moveTime))
	// A TTL that outlasts the node's stop and a move needs no more time, and has no room for any in the 15 s.
	stalled := from.dismissed && s.controller.TTL > lingerTime+moveTime
	s.unlock()
	defer cancel()
	go s.renewAlone(ctx, stalled, from.node, from.guestOf)
	l := s.reconnect(from.node, moveTo)
	switch {
	case l == nil:
	case l.node != from.node:
		l.former, l.leftAt = from.node, time.Now()
	default:
		l.former, l.leftAt = from.former, from.leftAt
	}
	return l
}

// renewAlone renews without a stream, with each node that is not nil and has answered the last time.
// With stalled it admits that it writes nothing meanwhile, and so earns no new permit.
func (s *Session) renewAlone(ctx context.Context, stalled bool, nodes ...*node) {
	awaited := make([]atomic.Bool, len(nodes))
	for sleep.For(ctx, limits.RenewalPeriod) && s.awaitPulse(ctx) {
		s.mu.Lock()
		request := s.renewal(s.renewals.next(), true)
		request.Stalled = request.Stalled || stalled
		s.unlock()
		for i, n := range nodes {
			if n != nil && !awaited[i].Swap(true) {
				go func() {
					defer awaited[i].Store(false)
					s.renewOnce(n, request)
				}()
			}
		}
	}
}

// renewOnce returns the newest renewal that the node has had confirmed.
func (s *Session) renewOnce(n *node, request *kestrelv1.RenewRequest) (confirmed uint64) {
	ctx, cancel := context.WithTimeout(s.life, connectPatience)
	defer cancel()
	response, _ := kestrelv1.NewOwnershipClient(n.forRenewals()).Renew(ctx, request)
	s.mu.Lock()
	defer s.unlock()
	known := s.attached.Load()
	for _, confirmation := range response.GetConfirmations() {
		s.confirm(confirmation)
		confirmed = max(confirmed, confirmation.Sequence)
	}
	if s.attached.Load() != known {
		s.reopen()
	}
	return confirmed
}

// reconnect returns a new link, or nil once the session is over. It takes the first node that answers,
// of those to move to and then of all that it knows, so none that is silent holds it up.
func (s *Session) reconnect(from *node, moveTo []string) *link {
	addrs := slices.Concat(moveTo, []string{from.addr}, s.otherNodes(from))
	for began := time.Now(); ; {
		n := s.firstToAnswer(addrs, began)
		if n == nil {
			return nil
		}
		if l, err := s.connect(s.life, n); err == nil {
			key := s.anyKey()
			s.client.mu.Lock()
			s.client.scoutKey = key
			s.client.use(n)
			s.client.mu.Unlock()
			return l
		}
		addrs = append(slices.DeleteFunc(addrs, func(addr string) bool { return addr == n.addr }), n.addr)
		if !sleep.For(s.life, redialPause/2) {
			return nil
		}
	}
}

// firstToAnswer returns nil once the session is over. A frozen node's connection stays ready, and the session can
// be opened at only one node at a time, so each must first answer a probe.
func (s *Session) firstToAnswer(addrs []string, began time.Time) *node {
	ctx, cancel := context.WithCancel(s.life)
	defer cancel()
	askedAt, answered, answers := map[*node]time.Time{}, map[*node]bool{}, make(chan *node, len(addrs))
	for ctx.Err() == nil {
		// Each further node is called only when those before it have had a moment.
		for _, addr := range addrs[:min(len(addrs), 1+int(time.Since(began)/redialPause))] {
			n, err := s.client.node(addr)
			if err != nil || !connected(n.data) {
				continue
			}
			if answered[n] {
				return n
			}
			if askedAt[n].IsZero() {
				askedAt[n] = time.Now()
				go func() {
					for leavesUnanswered(ctx, n.data, probePatience) {
						continue
					}
					answers <- n
				}()
			}
			if time.Since(askedAt[n]) < answerHeadStart {
				break
			}
		}
		select {
		case n := <-answers:
			answered[n] = true
		case <-time.After(redialPause / 2):
		}
	}
	return nil
}

// reopen has the session opened again, because another node than its own has named an attachment. Its own
// would not renew it there. The caller holds the lock.
func (s *Session) reopen() {
	if l := s.pipeline.link; l != nil {
		l.stop()
	}
}
