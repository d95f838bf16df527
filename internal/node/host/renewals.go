package host

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/liveness"
	"example.com/kestrel/internal/core/liveness/relays"
	"example.com/kestrel/internal/core/permit"
	"example.com/kestrel/internal/wire"
)

// Renewals renews the sessions of a node's controllers, and relays for its region when asked. It
// is safe for concurrent use and never blocks.
type Renewals struct {
	host *Host

	mu        sync.Mutex
	node      *liveness.Node
	listeners map[uint64]func([]*wire.Confirmation)
	timer     *time.Timer
	armed     time.Duration
	// roles were derived from fleet.
	roles *relays.Layout
	fleet *topology.Topology
	// relaying wakes the relay's goroutine, and is nil while there is none.
	relaying chan struct{}
	received atomic.Uint64

	// These are nil while permits are off.
	holder  *holder
	sponsor *sponsor
	metrics *permitMetrics
}

func newRenewals(h *Host) *Renewals {
	r := &Renewals{host: h, listeners: map[uint64]func([]*wire.Confirmation){}, armed: liveness.Never}
	r.node = liveness.NewNode(sender{h}, h.Roster, h.Site, r.layout)
	r.timer = time.AfterFunc(liveness.Never, func() { r.with(func() { r.armed = liveness.Never }) })
	if h.Permits != permit.Off {
		r.holder, r.sponsor = newHolder(h), newSponsor(h)
		r.metrics = newPermitMetrics(h, r.holder, r.sponsor)
	}
	return r
}

// withHolder makes a change to the holder, if there is one.
func (r *Renewals) withHolder(change func(now time.Duration)) {
	if r.holder != nil {
		r.holder.with(change)
	}
}

// layout follows the node's topology. The caller holds the lock.
func (r *Renewals) layout() *relays.Layout {
	if fleet := r.host.Topology(); fleet != r.fleet {
		r.fleet, r.roles = fleet, relays.Of(fleet, fleet.RegionOf(r.host.Site))
	}
	return r.roles
}

// with makes a change, and then sends whatever it has made due.
func (r *Renewals) with(change func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change()
	now := r.host.now()
	if next := r.node.Renewer.Advance(now); next < r.armed {
		r.armed = next
		r.timer.Reset(next - now)
	}
	if r.node.Owes() {
		r.rouseRelay()
	}
}

// Open starts a session. The callback gets its confirmations, and must not block.
func (r *Renewals) Open(session uint64, ttl time.Duration, origin string, confirmed func([]*wire.Confirmation)) {
	obeyed := r.host.Permits == permit.Obeyed
	r.withHolder(func(now time.Duration) {
		if r.holder.core.Open(now, session, ttl, origin); obeyed {
			r.holder.listeners[session] = confirmed
		}
	})
	if obeyed {
		return
	}
	r.with(func() {
		r.listeners[session] = confirmed
		r.node.Open(session, ttl)
	})
}

// Follow renews the session with a cell; holds says whether it has or awaits leases there.
func (r *Renewals) Follow(session uint64, cell group.ID, holds bool) {
	r.with(func() { r.node.Follow(session, cell, holds) })
	r.withHolder(func(time.Duration) { r.holder.core.Follow(session, cell, holds) })
}

// Attached says that a cell which the session follows has named an attachment.
func (r *Renewals) Attached(session uint64, cell group.ID, attachment uint64) {
	r.withHolder(func(time.Duration) { r.holder.core.Attached(session, cell, attachment) })
}

// Behind names the cells that have grants for the session which have not reached the node.
func (r *Renewals) Behind(session uint64, cells []group.ID) {
	r.withHolder(func(time.Duration) { r.holder.behind[session] = cells })
}

// BeliefLasts is how long a controller may believe in a lease that a cell has taken from it, if it is not told.
func (r *Renewals) BeliefLasts(ttl time.Duration) time.Duration {
	if r.host.Permits == permit.Obeyed {
		return permit.Longest
	}
	return ttl
}

// Unfollow stops renewing the session with a cell.
func (r *Renewals) Unfollow(session uint64, cell group.ID) {
	r.with(func() { r.node.Unfollow(session, cell) })
	r.withHolder(func(time.Duration) { r.holder.core.Unfollow(session, cell) })
}

// Renew passes on a controller's renewal. Its writes may fare badly elsewhere than at this node, in all cells or only some.
func (r *Renewals) Renew(session, sequence uint64, way liveness.Way, only ...group.ID) {
	r.with(func() { r.node.Renew(r.host.now(), session, sequence, way, only...) })
	r.withHolder(func(now time.Duration) {
		blocked := permit.Blockage{Cells: r.holder.behind[session]}
		if way == liveness.WayCut {
			blocked = permit.Blockage{Everywhere: len(only) == 0, Cells: slices.Concat(blocked.Cells, only)}
		}
		r.holder.core.SetBeat(now + r.UntilBeat())
		r.holder.core.Renew(now, session, sequence, blocked)
	})
}

// UntilBeat is how long controllers should wait with their next renewals.
func (r *Renewals) UntilBeat() time.Duration {
	if r.host.Permits == permit.Obeyed {
		return untilWallBeat()
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.node.UntilBeat(r.host.now())
}

// SetWays names the cells to which this node's writes do not get through as they should.
func (r *Renewals) SetWays(ways map[group.ID]liveness.Way) { r.with(func() { r.node.SetWays(ways) }) }

// Unheard lists the cells with leases that have left this node's renewals unanswered for so long.
func (r *Renewals) Unheard(wait time.Duration) (cells []group.ID) {
	r.with(func() { cells = r.node.Unheard(r.host.now(), wait) })
	return cells
}

// Close stops renewing a session.
func (r *Renewals) Close(session uint64) {
	r.with(func() {
		delete(r.listeners, session)
		r.node.Close(session)
	})
	r.withHolder(func(time.Duration) {
		delete(r.holder.listeners, session)
		delete(r.holder.behind, session)
		r.holder.core.Close(session)
	})
}

func (r *Renewals) receive(from string, payload []byte) {
	message := &wire.RenewalMessage{}
	if message.UnmarshalVT(payload) != nil {
		return
	}
	if sponsored := message.Sponsor; sponsored != nil && r.sponsor != nil {
		if sponsored.Answer {
			r.holder.with(func(now time.Duration) { r.holder.core.Receive(now, from, sponsored) })
		} else {
			r.sponsor.receive(from, sponsored)
		}
		return
	}
	r.received.Add(1)
	var calls []func()
	r.with(func() {
		news := r.node.Receive(r.host.now(), from, message)
		for len(news) > 0 {
			n := 1
			for n < len(news) && news[n].Session == news[0].Session {
				n++
			}
			listener, own := r.listeners[news[0].Session], news[:n]
			calls, news = append(calls, func() { listener(own) }), news[n:]
		}
	})
	for _, call := range calls {
		call()
	}
}
