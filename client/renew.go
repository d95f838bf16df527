package client

import (
	"slices"
	"time"

	"google.golang.org/grpc"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/shared/beat"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/shared/sleep"
)

const (
	// After so many renewals in a row that its node has not answered, or twice as many that it has not
	// confirmed, a session renews through a neighbour as well. It stays a guest there until guestFor
	// in a row have not needed that.
	neighbourAfter, guestFor = 2, 50
	// After so many unanswered it moves to another node. A move is dear when all nodes are busy, so one that
	// answers is left only once a neighbour has done better preferAfter times more often than not.
	moveAfter, preferAfter = 7, 15
	// A node's silence that lasts over stumbleAfter, and ends, makes the session wait longer before it leaves
	// any: stumbleFactor times the rest, up to mostPatience.
	stumbleAfter  = 9 * limits.RenewalPeriod / 4
	stumbleFactor = 8
	mostPatience  = moveTime - moveAfter*limits.RenewalPeriod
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
	// outdone counts the renewals at which a neighbour did better, less those at which none did.
	outdone    int
	confirmed  uint64
	answeredAt time.Time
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
		if onTime++; late >= neighbourAfter && len(others) > 0 {
			if onTime = 0; second == nil {
				second = s.callNeighbour(others)
			}
			second.renew(&kestrelv1.RenewRequest{Session: s.token, Sequence: sequence, NodeWorks: works})
		} else if onTime > guestFor {
			second.stop()
			second = nil
		}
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
	if s.guestConfirmed > l.confirmed && s.guestConfirmed+moveAfter > s.renewals.last {
		l.outdone++
	} else {
		l.outdone = max(l.outdone-1, 0)
	}
	s.patience.Pass(limits.RenewalPeriod)
	late = max(l.unanswered, l.unconfirmed-neighbourAfter)
	leave = l.unanswered >= moveAfter+s.extraRenewals() || l.outdone >= preferAfter || late >= tryAnotherAfter
	works = time.Since(l.answeredAt) < moveTime && time.Since(s.blockedAt) > blockedFor
	l.unanswered++
	l.unconfirmed++
	l.due.Reset(limits.RenewalPeriod)
	return s.renewals.next(time.Now()), late, leave, works
}

// extraRenewals is how many more renewals than usual a node may leave unanswered. The caller holds the lock.
func (s *Session) extraRenewals() int { return int(s.patience.Extra() / limits.RenewalPeriod) }

func (s *Session) readConfirmations(l *link) {
	follow(s, l, l.keepAlive.Recv, func(response *kestrelv1.RenewResponse) {
		s.patience.Raise(min(stumbleFactor*(time.Since(l.answeredAt)-stumbleAfter), mostPatience))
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
