package client

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/shared/beat"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/shared/sleep"
)

const (
	// After so many renewals in a row that its node has not answered, or twice as many that it has not
	// confirmed, a session renews through a neighbour as well, until as many in a row have been.
	neighbourAfter = 2
	// After so many unanswered it moves to another node. A move is dear when all nodes are busy, so one that
	// answers is left only after preferAfter, and for a neighbour that does better.
	moveAfter, preferAfter = 7, 25
	// If its node answers and a neighbour does no better, the fault is likely the cells', and it
	// only tries another now and then.
	tryAnotherAfter = 50
	// moveTime is how long after a node's last answer a session keeps its leases while it finds another.
	// Nodes that are all short of processor time take seconds to open one.
	moveTime = 5 * time.Second
	// blockedFor is how long a node's word that no write gets through is believed, of other nodes too.
	blockedFor = 10 * time.Second
)

type keepAliveStream = grpc.BidiStreamingClient[kestrelv1.RenewRequest, kestrelv1.RenewResponse]

// renewing is how renewals fare on one link. The session's lock guards it.
type renewing struct {
	// due fires when the next renewal should go.
	due *time.Timer
	// The renewals sent since the node last said anything, and since it last confirmed a newer one
	// than confirmed.
	unanswered, unconfirmed int
	confirmed               uint64
	answeredAt              time.Time
	// guestOf is the neighbour through which the session was renewing when the link ended, if any.
	guestOf *node
}

// keepAlive renews over a link until that should end, and returns the addresses to go on with.
func (s *Session) keepAlive(l *link, recovered <-chan *node) (moveTo []string) {
	var second *neighbour
	defer func() { l.guestOf = second.stop() }()
	for first, onTime := true, 0; ; first = false {
		sequence, late, leave, works := s.nextRenewal(l)
		others := s.otherNodes(l.node)
		request := &kestrelv1.RenewRequest{Sequence: sequence}
		if first {
			request.Session = s.token
		}
		if l.keepAlive.Send(request) != nil {
			return nil
		}
		if onTime++; late > 0 {
			onTime = 0
		}
		if second == nil && late >= neighbourAfter && len(others) > 0 {
			second = s.callNeighbour(others)
		} else if onTime > neighbourAfter {
			second.stop()
			second = nil
		}
		second.renew(&kestrelv1.RenewRequest{Session: s.token, Sequence: sequence, NodeWorks: works})
		if len(others) > 0 && leave {
			l.stop()
			s.client.leave(l.node)
			return others
		}

		select {
		case <-l.due.C:
		case addrs := <-l.moveTo:
			s.client.leave(l.node)
			// The user's own list comes before a node's advice.
			if len(s.client.listed) > 1 {
				return others
			}
			return addrs
		case n := <-recovered:
			return []string{n.addr}
		case <-l.life.Done():
			// A node that fails every link at once must not make the session spin.
			if first {
				sleep.For(s.life, redialPause)
			}
			return nil
		}
	}
}

// otherNodes lists where else the session can be served, in the order to try: the user's addresses or, if
// that is only one, that node and the neighbours that it named.
func (s *Session) otherNodes(than *node) []string {
	all := s.client.listed
	if len(all) == 1 {
		s.mu.Lock()
		all = slices.Concat(all, s.neighbours)
		s.unlock()
	}
	at := slices.Index(all, than.addr)
	return slices.Concat(all[at+1:], all[:max(at, 0)])
}

// nextRenewal numbers a renewal that is about to be sent. It says how many before it are late,
// whether to leave the node, and whether that is at worst slow.
func (s *Session) nextRenewal(l *link) (sequence uint64, late int, leave, works bool) {
	s.mu.Lock()
	defer s.unlock()
	if len(s.leases)+len(s.claims) == 0 {
		l.unconfirmed = 0
	}
	better := s.guestConfirmed > l.confirmed+neighbourAfter
	late = max(l.unanswered, l.unconfirmed-neighbourAfter)
	leave = l.unanswered >= moveAfter || late >= preferAfter && better || late >= tryAnotherAfter
	works = time.Since(l.answeredAt) < moveTime && time.Since(s.blockedAt) > blockedFor
	l.unanswered++
	l.unconfirmed++
	l.due.Reset(limits.RenewalPeriod)
	return s.renewals.next(time.Now()), late, leave, works
}

func (s *Session) readConfirmations(l *link) {
	follow(s, l, l.keepAlive.Recv, func(response *kestrelv1.RenewResponse) {
		if l.unanswered, l.answeredAt = 0, time.Now(); response.Blocked {
			s.blockedAt = l.answeredAt
		}
		for _, confirmation := range response.Confirmations {
			if s.confirm(confirmation); confirmation.Sequence > l.confirmed {
				l.confirmed, l.unconfirmed = confirmation.Sequence, 0
			}
		}
		if sent, known := s.renewals.sentAt(s.renewals.last); known && response.NextRenewalUs > 0 {
			l.due.Reset(beat.Wait(time.Since(sent), time.Duration(response.NextRenewalUs)*time.Microsecond))
		}
		select {
		case <-s.standingBy:
		default:
			if response.StandingBy {
				close(s.standingBy)
			}
		}
		if len(response.MoveTo) > 0 && len(l.moveTo) == 0 {
			l.moveTo <- response.MoveTo
		}
	})
}

// neighbour renews a session through a second node, which does nothing else for it. A nil one does nothing.
type neighbour struct {
	cancel context.CancelFunc
	// renewals holds the newest that has yet to be sent.
	renewals chan *kestrelv1.RenewRequest
	host     atomic.Pointer[node]
}

// stop returns the node at which the session was last a guest, if any.
func (n *neighbour) stop() *node {
	if n == nil {
		return nil
	}
	n.cancel()
	return n.host.Load()
}

func (n *neighbour) renew(request *kestrelv1.RenewRequest) {
	if n != nil {
		select {
		case <-n.renewals:
		default:
		}
		n.renewals <- request
	}
}

// callNeighbour renews through each of the nodes in turn, for as long as that one answers.
func (s *Session) callNeighbour(addrs []string) *neighbour {
	ctx, cancel := context.WithCancel(s.life)
	second := &neighbour{cancel: cancel, renewals: make(chan *kestrelv1.RenewRequest, 1)}
	go func() {
		for i := 0; ctx.Err() == nil; i++ {
			if n, err := s.client.node(addrs[i%len(addrs)]); err == nil {
				s.renewAsGuest(ctx, n, second)
			}
			sleep.For(ctx, redialPause)
		}
	}()
	return second
}

func (s *Session) renewAsGuest(ctx context.Context, n *node, second *neighbour) {
	const patience = (neighbourAfter + 1) * limits.RenewalPeriod
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silent := time.AfterFunc(patience, cancel)
	defer silent.Stop()

	api, request := kestrelv1.NewOwnershipClient(n.control), s.openRequest()
	request.Guest, request.Capacity, request.MovingHomes = true, 0, nil
	if _, err := api.OpenSession(ctx, request); err != nil {
		return
	}
	second.host.Store(n)
	stream, err := api.KeepAlive(ctx, grpc.ForceCodecV2(kestrelv1.Codec{}))
	if err != nil {
		return
	}
	go func() {
		defer cancel()
		for response, err := stream.Recv(); err == nil; response, err = stream.Recv() {
			silent.Reset(patience)
			s.mu.Lock()
			for _, confirmation := range response.Confirmations {
				s.confirm(confirmation)
				s.guestConfirmed = max(s.guestConfirmed, confirmation.Sequence)
			}
			s.unlock()
		}
	}()
	for err == nil {
		select {
		case request := <-second.renewals:
			err = stream.Send(request)
		case <-ctx.Done():
			return
		}
	}
}
