package sim

import (
	"fmt"
	"slices"
	"time"

	"example.com/kestrel/internal/core/stream"
	"example.com/kestrel/internal/shared/beat"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

// driftShare is the share of the TTL that a controller takes off its deadlines.
const driftShare = 32

// controller is a session, with what the client library and its node's gateway do for it.
type controller struct {
	caller
	session  uint64
	spec     *wire.Controller
	capacity uint32
	// opening, if set, tells it from the other sessions with its token.
	opening uint64
	// stalled has it say that its writes do not reach its node.
	stalled bool
	// sent holds, for each renewal, when it was sent by the controller's clock and in true time.
	sent  [][2]time.Duration
	links [cellCount]link

	holdings []*holding
	claims   []*claim
	moves    []*homeMove
	requests
	// past lists the leases that it has given up or lost.
	past    []*holding
	written int
	writer
}

// link is the session's standing in one cell.
type link struct {
	attachment, goneAt, position uint64
	deadline                     time.Duration
	// withheld are the confirmations that wait for the stream.
	withheld []*wire.Confirmation
	// attaching counts the operations under way that may attach the session.
	attaching      int
	holds, offered bool
	reading        *reading
	// These are true times, for the check of expiries.
	confirmedAt, troubledAt time.Duration
}

// reading is a subscription to a link's grants. It ends with the node's process.
type reading struct {
	router       *router
	subscription *stream.Subscription
}

func (r *reading) change(change func(*stream.Caller, *stream.Subscription)) {
	if r != nil {
		r.router.with(func() { change(r.router.core, r.subscription) })
	}
}

func (k *link) attached() bool { return k.attachment > k.goneAt }

func (c *controller) String() string { return fmt.Sprintf("%s@%s#%d", c.spec.Name, c.site, c.session) }

// addController starts a session that does nothing until it is told to.
func (w *world) addController(at *site, spec *wire.Controller, capacity uint32) *controller {
	spec.Site = at.name
	if spec.TtlMs == 0 {
		spec.TtlMs = uint32(w.sessionTTL().Milliseconds())
	}
	w.counts.Sessions++
	c := &controller{caller: w.newCaller(at), session: uint64(w.counts.Sessions), spec: spec, capacity: capacity}
	c.requests, w.model.declining[c.session] = newRequests(), spec.Declines
	w.controllers = append(w.controllers, c)
	w.tell("%v starts: %v", c, spec)
	c.renew()
	return c
}

// controller is nil for a session whose controller is dead.
func (w *world) controller(session uint64) *controller {
	for _, c := range w.controllers {
		if c.session == session {
			return c
		}
	}
	return nil
}

func (c *controller) die() {
	c.w.tell("%v dies", c)
	c.kill()
	for _, k := range c.links {
		k.reading.change((*stream.Caller).Unsubscribe)
	}
	c.w.controllers = slices.DeleteFunc(slices.Clone(c.w.controllers), func(other *controller) bool { return other == c })
}

// renew sends a renewal, and does the session's upkeep.
func (c *controller) renew() {
	c.after(c.untilRenewal(), c.renew)
	c.sent = append(c.sent, [2]time.Duration{c.clock(), c.w.now})
	s, sequence, links := c.site, uint64(len(c.sent)), c.links
	s.run(func() { s.permits.renew(c, sequence, links) })
	for cell := range c.links {
		c.readStream(cell)
		c.standBy(cell)
	}
	c.sendWrites()
	for _, m := range c.moves {
		c.pursue(m)
	}
}

// untilRenewal keeps the beat of the controller's node, if that runs.
func (c *controller) untilRenewal() time.Duration {
	if !c.site.running() {
		return limits.RenewalPeriod
	}
	return beat.Wait(0, c.site.permits.holder.UntilBeat(c.site.clock()))
}

func (c *controller) standBy(cell int) {
	if k := &c.links[cell]; c.capacity > 0 && !k.offered {
		k.offered = true
		attach := &wire.Attach{Controller: c.spec, Capacity: &c.capacity}
		c.attaching(&operation{body: &wire.Operation{Kind: &wire.Operation_Attach{Attach: attach}}, cell: cell},
			func(_ int, result *wire.Result) {
				k.offered = result != nil && k.attached() && result.Attachment == k.attachment
			})
	}
}

// attaching sends an operation that may attach the session, and renews wherever it goes.
func (c *controller) attaching(op *operation, done func(int, *wire.Result)) {
	var visited []int
	began := c.clock()
	op.body.Session = c.session
	op.body.Opening = c.opening
	op.sending = func(cell int) {
		visited = append(visited, cell)
		c.links[cell].attaching++
		c.links[cell].holds = c.links[cell].holds || op.home != ""
	}
	op.done = func(cell int, result *wire.Result) {
		if c.adopt(cell, result.GetAttachment()) && result.Fresh {
			c.extend(cell, began)
		}
		done(cell, result)
		for _, cell := range visited {
			c.links[cell].attaching--
		}
	}
	c.submit(op)
}

// adopt notes an attachment that a cell has named, and reports whether it is the live one.
func (c *controller) adopt(cell int, attachment uint64) bool {
	k := &c.links[cell]
	if attachment > k.attachment {
		c.end(cell, k.attachment)
		k.attachment = attachment
		c.readStream(cell)
	}
	return k.attached() && attachment == k.attachment
}

// end notes that every attachment up to a log index has ended.
func (c *controller) end(cell int, goneAt uint64) {
	k := &c.links[cell]
	was := k.attached()
	if k.goneAt = max(k.goneAt, goneAt); !was || k.attached() {
		return
	}
	c.w.tell("%v learns that attachment %d in cell %d has ended", c, k.attachment, cell)
	k.reading.change((*stream.Caller).Unsubscribe)
	*k = link{attachment: k.attachment, goneAt: k.goneAt, attaching: k.attaching, holds: k.attaching > 0, troubledAt: c.w.now}
	for _, h := range slices.Clone(c.holdings) {
		switch {
		case h.cell != cell || h.moving:
		case h.disputed:
			c.release(h, &wire.Release{ToPool: true})
		default:
			c.drop(h)
		}
	}
	for _, waiting := range slices.Clone(c.claims) {
		if waiting.queued && waiting.cell == cell {
			c.cancel(waiting)
		}
	}
	for _, m := range slices.Clone(c.moves) {
		if m.found && m.cell == cell {
			c.startMove(m.home)
		}
	}
}

func (c *controller) confirm(confirmation *wire.Confirmation) {
	cell := cellOf(confirmation.Cell)
	c.end(cell, confirmation.GoneAt)
	if k := &c.links[cell]; c.adopt(cell, confirmation.Attachment) && confirmation.Sequence > 0 {
		if k.withheld = append(k.withheld, confirmation); confirmation.Newest > k.position {
			k.reading.change((*stream.Caller).Nudge)
		}
		c.passBarriers(cell)
	}
}

func (c *controller) passBarriers(cell int) {
	k := &c.links[cell]
	k.withheld = slices.DeleteFunc(k.withheld, func(confirmation *wire.Confirmation) bool {
		if confirmation.Barrier > k.position {
			return false
		}
		sent := c.sent[confirmation.Sequence-1]
		k.confirmedAt = max(k.confirmedAt, sent[1])
		c.extend(cell, sent[0])
		return true
	})
}

func (c *controller) extend(cell int, sent time.Duration) {
	ttl := time.Duration(c.spec.TtlMs) * time.Millisecond
	c.links[cell].deadline = max(c.links[cell].deadline, sent+ttl-ttl/driftShare)
	c.w.model.checkBeliefs(c)
}

func (c *controller) readStream(cell int) {
	k := &c.links[cell]
	if k.reading != nil && k.reading.router == c.site.router || !k.attached() || !c.site.up {
		return
	}
	r, attachment := &reading{router: c.site.router}, k.attachment
	k.reading = r
	pushed := func(push stream.Response) {
		if k.reading != r {
			return
		}
		switch answer := answerIn(push.Reply); answer.Code {
		case wire.Code_NOT_FOUND:
			c.end(cell, attachment)
		case wire.Code_OK:
			if answer.After != k.position {
				c.w.fail(pushesInOrder, "%v is at position %d of cell %d, and was pushed what follows %d", c, k.position, cell, answer.After)
			}
			for _, grant := range answer.Grants {
				c.hear(cell, grant)
			}
			k.position = answer.Position
			if slices.ContainsFunc(answer.Grants, (*wire.Grant).GetUnheard) {
				heard := &wire.Attach{Controller: c.spec, Heard: k.position}
				c.attaching(&operation{body: &wire.Operation{Kind: &wire.Operation_Attach{Attach: heard}}, cell: cell}, func(int, *wire.Result) {})
			}
			c.passBarriers(cell)
			c.settleMoves()
			r.change(func(core *stream.Caller, u *stream.Subscription) { core.Consumed(u, len(push.Body)) })
		default:
			k.reading = nil
		}
	}
	query := &wire.Query{Kind: &wire.Query_Stream{Stream: &wire.StreamQuery{Session: c.session, Attachment: attachment, After: k.position}}}
	r.router.with(func() {
		r.subscription = r.router.core.Subscribe(cellID(cell), wire.Encode(query), func(push stream.Response) { c.run(func() { pushed(push) }) })
	})
}

// close ends the session in good order, if the cells hear of it.
func (c *controller) close() {
	for cell, k := range c.links {
		if k.attached() {
			c.submit(&operation{cell: cell, body: &wire.Operation{Session: c.session, Kind: &wire.Operation_Detach{Detach: &wire.Detach{Attachment: k.attachment}}}})
		}
	}
	c.die()
}
