package gateway

import (
	"cmp"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/standby"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/node/inflow"
	"example.com/kestrel/internal/shared/presence"
	"example.com/kestrel/internal/shared/sleep"
	"example.com/kestrel/internal/wire"
)

const (
	// abandonAfter is how long a node keeps a session that is not renewed.
	abandonAfter = 30 * time.Second
	// liveFor is how long after a renewal a session may still be offered records.
	liveFor = time.Second
)

// session is a node's soft state of one controller. It has no goroutine or timer of its own: its
// upkeep runs when the controller renews, so a controller that hangs attaches nowhere.
type session struct {
	server      *Server
	who         caller
	controller  *wire.Controller
	openedAt    time.Time
	incarnation incarnation
	connections *connections
	// certified is the controller with its key prefixes, and renewal the last that came to this node.
	certified atomic.Pointer[wire.Controller]
	renewal   atomic.Uint64
	certifier certifier
	// opening tells the last OpenSession here from all others.
	opening atomic.Uint64
	// singleUse is as in that request.
	singleUse atomic.Bool
	// guest is set while the session is only renewed here, and served by another node.
	guest atomic.Bool
	// unverified counts the links that are carried.
	unverified atomic.Int32

	mu        sync.Mutex
	closed    bool
	renewedAt time.Time
	// life is that of the confirmations which the client may see.
	life uint64
	// presence is that of the controller's process, if it shares this node's machine and is served here.
	presence presence.Name
	// dismissed says that the client has been told that the node is stopping. That is kept from one that awaitsTurn.
	dismissed, awaitsTurn bool
	links                 map[group.ID]*link
	moves                 map[string]*move
	// presented is how many of them the client named, until all are over.
	presented     int
	formerCluster formerCluster
	// news has the links of which the client has yet to be told.
	news []*link
	// onBeat says that the last two renewals came about a period apart.
	onBeat   bool
	upkeepAt time.Time
	// toldNeighbours is those that the client was last told of.
	toldNeighbours *[]string
	// company is how many sessions the node had when this one came. It does not change.
	company int
	// keepAlive and events wake the current streams. A stream ends once its own is replaced.
	keepAlive, events sleep.Signal
	// These are as in the request for the events.
	briefRepeats, checksApart bool
	// owing is the cells whose events the node's holder of permits has been told are overdue.
	owing []group.ID
	// blocked is the cells in which it earned no permit at its last renewal, as its client names them.
	blocked []uint64
	// grace is how much more silence than usual its sponsors then allowed.
	grace time.Duration
	// shared says that the node was then short of time, and its neighbours too.
	shared bool
	// timeLeft is how long it then had on a lossy way, or zero.
	timeLeft time.Duration
	// pages is the events that wait to be sent, at most one answer for each link.
	pages []page
	// answers has yet to be confirmed to the cells, and withdrawn holds the leases that are about to be cancelled.
	answers   []answer
	withdrawn map[leaseName]bool

	capacity int
	draining bool
	plan     standby.Plan
	// standing is the standby status that the client was last told.
	standing standbyStatus

	// after holds what to do once the lock is released. The router is only ever called from there,
	// because it takes this lock under its own.
	after []func()
}

func newSession(server *Server, who caller, controller *wire.Controller, mark incarnation, held *connections) *session {
	s := &session{
		server: server, who: who, controller: controller, incarnation: mark, connections: held, openedAt: time.Now(), renewedAt: time.Now(),
		links: map[group.ID]*link{}, moves: map[string]*move{}, withdrawn: map[leaseName]bool{},
	}
	s.certify(who)
	// The session outlives the connection, and must not keep its buffers.
	s.who.share, s.who.remote = nil, nil
	return s
}

func (s *session) unlock() {
	actions := s.after
	s.after = nil
	s.mu.Unlock()
	for _, action := range actions {
		action()
	}
}

// resume sets the session to what its client knows, which may be less than was sent to it.
func (s *session) resume(request *kestrelv1.OpenSessionRequest) {
	s.mu.Lock()
	defer s.unlock()
	s.renewedAt, s.capacity, s.draining = time.Now(), int(request.Capacity), request.Draining
	if request.Parting && !s.guest.Load() && len(s.blocked) > 0 {
		s.server.scouts.escaped(s.renewedAt)
	}
	s.guest.Store(request.Guest)
	if s.presence = nil; !request.Guest {
		s.presence = localPresence(request.Presence)
	}
	s.opening.Store(rand.Uint64() | 1)
	s.singleUse.Store(request.SingleUse)
	if !request.SingleUse && !request.Parting && !s.closed {
		s.beginLife(s.server.config.Renewals.Reopen(s.who.session))
	}
	// Renewals from before the session left would date this opening too early.
	s.renewal.Store(0)
	s.answers = nil
	s.hurryUpkeep()
	s.replaceEvents(nil)
	for _, l := range s.links {
		l.delivered, l.sequence, l.barrier = 0, 0, 0
		s.note(l)
		// Another node may have spoken for the session meanwhile.
		l.declared, l.exact, l.behind, l.unreported = nil, false, false, unreported{}
	}
	for _, cursor := range s.credible(request.Cursors) {
		cell, _ := s.incarnation.cell(cursor.Cell)
		l := s.link(cell)
		if l.abandoned && cursor.Attachment == l.attachment {
			// The client had left, and has kept up elsewhere.
			l.attachment, l.goneAt = 0, 0
		}
		if cursor.Attachment > l.attachment {
			l.carried = true
			s.adopt(l, cursor.Attachment)
			// What the session holds and has offered there is not known, so assume the most.
			l.offered, l.heardAt = s.capacity, s.renewedAt
		}
		if cursor.Attachment == l.attachment {
			if len(request.MovingHomes) == 0 {
				// Only a home on its way can have made an attachment that no opening has used.
				l.openings = max(l.openings, 1)
			}
			l.delivered, l.claimed = cursor.Position, !cursor.Idle && !request.Guest
			if l.attached() {
				s.follow(l, l.claimed)
			}
		}
	}
	s.verifyCarried()
	// A cleared map would keep its size.
	s.moves = map[string]*move{}
	s.present(len(request.MovingHomes))
	for _, home := range request.MovingHomes {
		s.startMove(home)
	}
}

func (s *session) close() {
	s.mu.Lock()
	defer s.unlock()
	s.closed = true
	s.present(0)
	s.replaceEvents(nil)
	s.keepAlive.Notify()
}

func (s *session) abandoned(now time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return now.Sub(s.renewedAt) > abandonAfter
}

func (s *session) live(now time.Time) bool {
	return !s.closed && !s.guest.Load() && now.Sub(s.renewedAt) < liveFor
}

func (s *session) attachments() map[group.ID]uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	attachments := map[group.ID]uint64{}
	for cell, l := range s.links {
		if l.attached() {
			attachments[cell] = l.attachment
		}
	}
	return attachments
}

// attaching prepares an operation that may attach the session to its cell. The session is renewed
// there from before the operation leaves, and done runs under the session's lock.
func (s *session) attaching(op *route.Operation, holds bool, done func(*link, *wire.Result, error)) *route.Operation {
	var visited []*link
	op.Body.Opening = s.opening.Load()
	op.Sending = func(cell group.ID) {
		s.mu.Lock()
		defer s.mu.Unlock()
		l := s.link(cell)
		visited = append(visited, l)
		l.attaching++
		l.usedAt = time.Now()
		s.follow(l, holds)
	}
	op.Done = func(cell group.ID, result *wire.Result, err error) {
		s.mu.Lock()
		defer s.unlock()
		l := s.links[cell]
		if err == nil && !s.closed {
			if s.adopt(l, result.Attachment); l.attached() && result.Attachment == l.attachment {
				s.follow(l, holds)
				s.noteOpenings(l, result.Openings)
				s.cancelWithdrawn(l, result)
				l.noteOverreach(result)
				// Before its first renewal here, a session may be taken for one that has left.
				heeded := result.Fresh || op.Body.Renewal > 0 && op.Body.GetAcquire().GetKeepFence() == 0 && op.Body.GetAcquire().GetRecallFor() == 0
				if heeded && op.Body.Opening == s.opening.Load() {
					l.declared = cmp.Or(op.Body.GetAttach().GetController(), op.Body.GetAcquire().GetController())
				}
			}
		}
		done(l, result, err)
		for _, l := range visited {
			l.attaching--
			s.unfollowIfOver(l)
		}
	}
	return op
}

// attach sends an Attach once the lock is released.
func (s *session) attach(op *route.Operation, attach *wire.Attach, done func(*link, *wire.Result, error)) {
	attach.Controller, attach.Home = s.certified.Load(), op.Home
	op.Body = s.who.operation()
	op.Body.Kind = &wire.Operation_Attach{Attach: attach}
	s.submit(s.attaching(op, op.Home != "", done))
}

// submit sends one of the session's own operations once the lock is released.
func (s *session) submit(op *route.Operation) {
	op.Deadline, op.Body.Renewal = inflow.AnswerBy(time.Now(), 0), s.renewal.Load()
	s.after = append(s.after, func() { s.server.config.Caller.Submit(op) })
}
