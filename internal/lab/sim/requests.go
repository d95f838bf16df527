package sim

import (
	"slices"

	"example.com/kestrel/internal/wire"
)

// requests is what a controller knows of its acquires, beside the claims that are open.
type requests struct {
	// made counts them, as a caller of the API may.
	made uint64
	// failed holds the ID of each that it has given up, and cancelling counts by key those that are not yet undone.
	failed     map[uint64]bool
	cancelling map[string]int
	// returned has the highest fence that a cancel has named for each key.
	returned map[string]uint64
	// delay, if set, gets the streams' items instead, which a script then delivers late.
	delay func(*wire.Grant)
}

func newRequests() requests {
	return requests{failed: map[uint64]bool{}, cancelling: map[string]int{}, returned: map[string]uint64{}}
}

// mayClaim lets a second caller queue behind one of its own session.
func (c *controller) mayClaim(key string, queue bool) bool {
	others := slices.DeleteFunc(slices.Clone(c.claims), func(other *claim) bool { return other.key != key })
	return len(others) == 0 || len(others) == 1 && others[0].queued && queue
}

func (c *controller) newClaim(key string) *claim {
	c.made++
	waiting := &claim{key: key, id: c.session<<32 | c.made, operation: c.w.random.Uint64()}
	if c.w.bug == namesReceipts {
		waiting.operation = waiting.id
	}
	c.claims = append(c.claims, waiting)
	return waiting
}

// leaveQueue cancels the places that a new lease has made needless.
func (c *controller) leaveQueue(key string) {
	for _, waiting := range slices.Clone(c.claims) {
		if waiting.key == key && waiting.queued {
			c.cancel(waiting)
		}
	}
}

func (c *controller) cancel(waiting *claim) {
	c.claims, c.failed[waiting.id] = without(c.claims, waiting), true
	c.cancelling[waiting.key]++
	cancel := &wire.Cancel{Key: waiting.key, Acquire: waiting.id}
	// Every other one goes through a later opening, which does not know the acquire's operation.
	if waiting.operation%2 == 0 {
		cancel.Operation = waiting.operation
	}
	c.insist(homeOf(waiting.key), c.session, func(body *wire.Operation) {
		body.Kind = &wire.Operation_Cancel{Cancel: cancel}
	}, func(result *wire.Result) {
		c.cancelling[waiting.key]--
		if c.w.bug != ignoresReturns {
			c.returned[waiting.key] = max(c.returned[waiting.key], result.ReturnedFence)
		}
	})
}

// fromFailedClaim reports whether a pushed grant may stem from an acquire that has been given up.
func (c *controller) fromFailedClaim(grant *wire.Grant) bool {
	return grant.Fence <= c.returned[grant.Key] || c.cancelling[grant.Key] > 0 && (c.spec.Failback || c.capacity > 0)
}

// provenance is how a record came to its holder.
type provenance struct {
	// owedTo has, by fence, the acquire whose failback or pool brought each pushed lease.
	owedTo map[uint64]uint64
	// strayFence is that of a lease which a declining session was handed and has not written, and strayFrom the pool before it.
	strayFence uint64
	strayFrom  string
}

func (m *model) checkProvenance(key string, saved *wire.SavedRecord, owned bool) {
	r := m.records[key]
	if _, expired := r.expired[r.strayFence]; expired && saved.Fence == r.strayFence && saved.Pool != r.strayFrom {
		m.w.fail(straysGoBack, "%s came from pool %q, and is left in %q", key, r.strayFrom, saved.Pool)
	}
	r.strayFence = 0
	if !owned || saved.Owner.Acquire != 0 {
		return
	}
	if r.owedTo == nil {
		r.owedTo = map[uint64]uint64{}
	}
	if _, known := r.owedTo[saved.Fence]; !known {
		r.owedTo[saved.Fence] = saved.Acquired
	}
	for _, g := range saved.Pending.GetGrants() {
		if m.declining[saved.Owner.Session] && g.Current && g.Pool != nil && saved.Bundle == "" {
			r.strayFence, r.strayFrom = saved.Fence, *g.Pool
		}
	}
}

// checkTakenUp judges a lease as its controller first hears of it.
func (m *model) checkTakenUp(c *controller, h *holding) {
	r := m.records[h.key]
	if acquire := r.owedTo[h.fence]; c.failed[acquire] && c.believes(h) && !slices.Contains(r.seized, h.fence) {
		m.w.fail(failedIsFinal, "%v believes in %s under fence %d, which it owes to acquire %d", c, h.key, h.fence, acquire)
	}
}
