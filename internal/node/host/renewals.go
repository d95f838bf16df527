package host

import (
	"slices"
	"time"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/permit"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

// Renewals gets permits for the sessions of a node's controllers, and sponsors those of other nodes. It
// is safe for concurrent use and never blocks.
type Renewals struct {
	holder  *holder
	sponsor *sponsor
	delays  delayLog
}

func newRenewals(h *Host) *Renewals {
	r := &Renewals{holder: newHolder(h), sponsor: newSponsor(h)}
	countPermits(h, r.holder, r.sponsor)
	return r
}

// Open starts a session. The callback gets its confirmations, and must not block.
func (r *Renewals) Open(session uint64, ttl time.Duration, origin string, confirmed func([]*wire.Confirmation)) {
	r.holder.with(func(now time.Duration) {
		r.holder.core.Open(now, session, ttl, origin)
		r.holder.listeners[session] = confirmed
	})
}

// Reopen is [permit.Holder.Reopen].
func (r *Renewals) Reopen(session uint64) (life uint64) {
	r.holder.with(func(time.Duration) { life = r.holder.core.Reopen(session) })
	return life
}

// Follow renews the session with a cell; holds says whether it has or awaits leases there.
func (r *Renewals) Follow(session uint64, cell group.ID, holds bool) {
	r.holder.with(func(time.Duration) { r.holder.core.Follow(session, cell, holds) })
}

// Attached says that a cell which the session follows has named an attachment.
func (r *Renewals) Attached(session uint64, cell group.ID, attachment uint64) {
	r.holder.with(func(time.Duration) { r.holder.core.Attached(session, cell, attachment) })
}

// Hasten asks at once for the session's first permits in the cells that it has begun to follow.
func (r *Renewals) Hasten(session uint64) {
	r.holder.with(func(time.Duration) { r.holder.core.Hasten(session) })
}

// Behind names the cells that have grants for the session which have not reached the node.
func (r *Renewals) Behind(session uint64, cells []group.ID) {
	r.holder.with(func(time.Duration) { r.holder.behind[session] = cells })
}

// Unfollow stops renewing the session with a cell.
func (r *Renewals) Unfollow(session uint64, cell group.ID) {
	r.holder.with(func(time.Duration) { r.holder.core.Unfollow(session, cell) })
}

// Renew passes on a controller's renewal.
func (r *Renewals) Renew(session, sequence uint64, blocked permit.Blockage) (outlook permit.Outlook) {
	r.holder.with(func(now time.Duration) {
		r.holder.compare(now)
		blocked.Cells = slices.Concat(blocked.Cells, r.holder.behind[session])
		r.holder.core.SetBeat(now + untilWallBeat(permit.Cycle))
		r.holder.core.Renew(now, session, sequence, blocked)
		outlook = r.holder.core.Outlook(now, session)
		outlook.Shared = r.holder.neighbours.Shared(now)
	})
	return outlook
}

// Shared is [strain.Neighbourhood.Shared].
func (r *Renewals) Shared() bool { return r.holder.shared() }

// Leave says that the node is stopping, and its sessions are about to move.
func (r *Renewals) Leave() { r.holder.with(r.holder.core.Leave) }

// UntilBeat is how long controllers should wait with their next renewals.
func (r *Renewals) UntilBeat() time.Duration { return untilWallBeat(limits.RenewalPeriod) }

// Trouble is for the node's log. One goroutine calls it, about once a second.
func (r *Renewals) Trouble() (trouble permit.Trouble) {
	var delays permit.Delays
	r.holder.with(func(now time.Duration) { trouble, delays = r.holder.core.Trouble(now), r.holder.core.TakeDelays() })
	r.delays.log(r.holder.host.Logger, delays)
	return trouble
}

// Close stops renewing a session.
func (r *Renewals) Close(session uint64) { r.end(session, r.holder.core.Close) }

// Abandon is Close for a session that has died. Its sponsors will tell its cells.
func (r *Renewals) Abandon(session uint64) { r.end(session, r.holder.core.Abandon) }

func (r *Renewals) end(session uint64, how func(uint64)) {
	r.holder.with(func(time.Duration) {
		delete(r.holder.listeners, session)
		delete(r.holder.behind, session)
		how(session)
	})
}

func (r *Renewals) receive(from string, payload []byte) {
	message := &wire.RenewalMessage{}
	if message.UnmarshalVT(payload) != nil {
		return
	}
	if message.Load != wire.RenewalMessage_UNSAID {
		r.holder.with(func(now time.Duration) { r.holder.hearLoad(now, from, message) })
		return
	}
	if message.Sponsor == nil {
		r.holder.with(func(time.Duration) { r.holder.core.Bar(message.Barriers) })
		return
	}
	if message.Sponsor.Answer {
		r.holder.with(func(now time.Duration) { r.holder.core.Receive(now, from, message.Sponsor) })
	}
	r.sponsor.receive(from, message.Sponsor)
}
