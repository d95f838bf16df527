package client

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/shared/sleep"
)

const (
	// A neighbour is left for the next when so many renewals in a row have had no answer.
	nextNeighbourAfter = neighbourAfter + 1
	// Each further one is called when those before it have had this share of their time to answer.
	headStartShare = 6
)

// neighbour renews a session through a second node, which does nothing else for it.
type neighbour struct {
	cancel context.CancelFunc
	// renewals holds the newest that has yet to be sent.
	renewals chan *kestrelv1.RenewRequest
	host     atomic.Pointer[node]
	// news, if set, is called under the session's lock when the neighbour names an attachment that the session did not know.
	news func()
}

// parting reports whether the session is there only for the news.
func (n *neighbour) parting() bool { return n.news != nil }

// stop returns the node at which the session was last a guest, if any. The neighbour may be nil.
func (n *neighbour) stop() *node {
	if n == nil {
		return nil
	}
	n.cancel()
	return n.host.Load()
}

func (n *neighbour) renew(request *kestrelv1.RenewRequest) {
	select {
	case <-n.renewals:
	default:
	}
	n.renewals <- request
}

// host is a neighbour that has been told of the session, when that had had so many attachments.
type host struct {
	*node
	attached uint64
}

// callNeighbour renews through one of the nodes for as long as that answers, and then through the next.
func (s *Session) callNeighbour(addrs []string, news func()) *neighbour {
	ctx, cancel := context.WithCancel(s.life)
	second := &neighbour{cancel: cancel, renewals: make(chan *kestrelv1.RenewRequest, 1), news: news}
	go func() {
		for pause := redialPause; ctx.Err() == nil; {
			began := time.Now()
			if h, found := s.findHost(ctx, addrs, second.parting()); found {
				s.renewAsGuest(ctx, h, second)
				next := slices.Index(addrs, h.addr) + 1
				addrs = slices.Concat(addrs[next:], addrs[:next])
			}
			pause = s.pauseAfterVisit(pause, began)
			sleep.For(ctx, pause)
		}
	}()
	return second
}

// pauseAfterVisit doubles after each visit that has had no renewal confirmed. Where all nodes are slow, every one costs them a session's opening.
func (s *Session) pauseAfterVisit(last time.Duration, began time.Time) time.Duration {
	s.mu.Lock()
	defer s.unlock()
	if s.guestConfirmedAt.After(began) || s.patience.Extra() == 0 {
		return redialPause
	}
	return min(max(2*last, time.Since(began)), mostEscapePause)
}

// findHost returns the first node to take the session as a guest. A TTL has no room for the silent ones to
// be given up one by one. Where nodes have been slow the calls are further apart, since more would not help.
func (s *Session) findHost(ctx context.Context, addrs []string, parting bool) (h host, found bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	headStart := time.Duration(s.neighbourPatience()) * limits.RenewalPeriod / headStartShare
	answers := make(chan host, len(addrs))
	for called, failed := 0, 0; failed < len(addrs) && ctx.Err() == nil; {
		var next <-chan time.Time
		if called < len(addrs) {
			go func(addr string) { answers <- s.visit(ctx, addr, parting) }(addrs[called])
			called, next = called+1, time.After(headStart)
		}
		select {
		case h = <-answers:
			if h.node != nil {
				return h, true
			}
			failed++
		case <-next:
		}
	}
	return host{}, false
}

// visit returns no node if that does not take the guest in time.
func (s *Session) visit(ctx context.Context, addr string, parting bool) host {
	n, err := s.client.node(addr)
	if err != nil {
		return host{}
	}
	attached, err := s.openAsGuest(ctx, kestrelv1.NewOwnershipClient(n.forRenewals()), parting)
	if err != nil {
		return host{}
	}
	return host{n, attached}
}

// neighbourPatience is how many renewals a neighbour may take to answer.
func (s *Session) neighbourPatience() int64 {
	s.mu.Lock()
	defer s.unlock()
	return int64(nextNeighbourAfter + s.extraRenewals())
}

// openAsGuest tells a neighbour of the session's attachments, and returns how many it had had by then.
func (s *Session) openAsGuest(ctx context.Context, api kestrelv1.OwnershipClient, parting bool) (attached uint64, err error) {
	ctx, cancel := context.WithTimeout(ctx, time.Duration(s.neighbourPatience())*limits.RenewalPeriod)
	defer cancel()
	attached = s.attached.Load()
	request := s.openRequest()
	request.Guest, request.Parting, request.Capacity, request.MovingHomes = true, parting, 0, nil
	_, err = api.OpenSession(ctx, request)
	return attached, err
}

func (s *Session) renewAsGuest(ctx context.Context, h host, second *neighbour) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	api, attached := kestrelv1.NewOwnershipClient(h.forRenewals()), h.attached
	second.host.Store(h.node)
	stream, err := api.KeepAlive(ctx, grpc.ForceCodecV2(kestrelv1.Codec{}))
	if err != nil {
		return
	}
	var unanswered atomic.Int64
	go func() {
		defer cancel()
		for response, err := stream.Recv(); err == nil; response, err = stream.Recv() {
			waiting := unanswered.Swap(0)
			s.mu.Lock()
			if waiting > 0 && waiting <= neighbourAfter {
				s.guestAnsweredAt = time.Now()
			}
			known := s.attached.Load()
			for _, confirmation := range response.Confirmations {
				s.confirm(confirmation)
				s.guestConfirmedAt = time.Now()
				s.guestConfirmed = max(s.guestConfirmed, confirmation.Sequence)
			}
			if second.news != nil && s.attached.Load() != known {
				second.news()
			}
			s.unlock()
		}
	}()
	for {
		select {
		case request := <-second.renewals:
			if unanswered.Add(1) > s.neighbourPatience() || stream.Send(request) != nil {
				return
			}
			if attached != s.attached.Load() {
				if attached, err = s.openAsGuest(ctx, api, second.parting()); err != nil {
					return
				}
			}
		case <-ctx.Done():
			return
		}
	}
}
