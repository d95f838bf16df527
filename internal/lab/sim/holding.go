package sim

import (
	"slices"
	"time"

	"example.com/kestrel/internal/shared/pipeline"
	"example.com/kestrel/internal/wire"
)

// holding is a lease as its controller knows it.
type holding struct {
	key            string
	fence, version uint64
	cell           int
	// While its home moves, a lease keeps the deadline that it had.
	moving   bool
	deadline time.Duration
	// disputed says that two cells have pushed it, in an order that need not be that of its moves.
	disputed bool
	writes   pipeline.Chain[*write]
}

// claim is an acquire that has not been granted.
type claim struct {
	key string
	// id is the controller's name for it, and operation the node's.
	id, operation uint64
	cell          int
	// overtaken says that the stream has told of something that may concern the answer.
	queued, overtaken bool
}

// homeMove is the search for the cell that serves a home after it was frozen.
type homeMove struct {
	home          string
	asking, found bool
	cell          int
	position      uint64
	waiting       []uint64
}

func (c *controller) believes(h *holding) bool {
	if h.moving {
		return c.clock() < h.deadline
	}
	return c.clock() < c.links[h.cell].deadline
}

func (c *controller) holding(key string) *holding {
	return find(c.holdings, func(h *holding) bool { return h.key == key })
}

// holds reports whether the controller believes that it holds the record.
func (c *controller) holds(key string) bool {
	h := c.holding(key)
	return h != nil && c.believes(h)
}

func (c *controller) claim(key string) *claim {
	return find(c.claims, func(waiting *claim) bool { return waiting.key == key })
}

func find[T any](items []*T, matches func(*T) bool) *T {
	if i := slices.IndexFunc(items, matches); i >= 0 {
		return items[i]
	}
	return nil
}

func without[T comparable](items []T, item T) []T {
	return slices.DeleteFunc(items, func(other T) bool { return other == item })
}

func (c *controller) acquire(key string, queue bool, bundle string) {
	if c.holding(key) != nil || !c.mayClaim(key, queue) {
		return
	}
	waiting := c.newClaim(key)
	acquire := &wire.Acquire{Key: key, Queue: queue, Bundle: bundle, Controller: c.spec, Request: waiting.id}
	op := &operation{body: &wire.Operation{Id: waiting.operation, Kind: &wire.Operation_Acquire{Acquire: acquire}}, home: homeOf(key)}
	c.attaching(op, func(cell int, result *wire.Result) {
		switch {
		case !slices.Contains(c.claims, waiting):
		case op.refused:
			c.claims = without(c.claims, waiting)
		case result == nil || waiting.overtaken || !c.adopt(cell, result.Attachment):
			c.cancel(waiting)
		case result.Code == wire.Code_QUEUED:
			waiting.queued, waiting.cell = true, cell
		default:
			c.granted(cell, result.Grant)
		}
	})
}

// hear takes the next item of a cell's stream.
func (c *controller) hear(cell int, grant *wire.Grant) {
	if grant.Kind == wire.Grant_GRANTED && !slices.Contains(keys, grant.Key) {
		// A script has made the record only for its bulk, and the model does not follow it.
		return
	}
	if c.delay != nil {
		c.delay(grant)
		return
	}
	c.w.tell("%v hears from cell %d: %v", c, cell, grant)
	if grant.Kind == wire.Grant_GRANTED {
		c.granted(cell, grant)
		return
	}
	concerns := func(key string) bool { return key == grant.Key || homeOf(key) == grant.Key }
	for _, h := range slices.Clone(c.holdings) {
		if grant.Kind == wire.Grant_REVOKED && h.key == grant.Key && h.fence == grant.Fence {
			c.drop(h)
		} else if grant.Kind == wire.Grant_MOVING && concerns(h.key) && h.cell == cell && !h.moving {
			h.moving, h.deadline = true, c.links[cell].deadline
		}
	}
	for _, waiting := range slices.Clone(c.claims) {
		waiting.overtaken = waiting.overtaken || concerns(waiting.key)
		// The stream shows no grant that has been revoked, so this may have been the claim's.
		if waiting.queued && waiting.key == grant.Key {
			c.cancel(waiting)
		}
	}
	if grant.Kind == wire.Grant_MOVING {
		c.startMove(grant.Key)
	}
}

func (c *controller) granted(cell int, grant *wire.Grant) {
	c.w.model.checkGrant(grant)
	c.links[cell].holds = true
	h := c.holding(grant.Key)
	if h != nil && h.fence > grant.Fence {
		return
	}
	if h == nil || h.fence < grant.Fence {
		if h != nil {
			c.drop(h)
		}
		h = &holding{key: grant.Key, fence: grant.Fence, version: grant.Version, cell: cell}
		answered := find(c.claims, func(waiting *claim) bool { return waiting.key == grant.Key && waiting.id == grant.Acquire })
		if grant.Acquire == 0 && c.fromFailedClaim(grant) {
			c.release(h, &wire.Release{ToPool: true})
			return
		}
		if pushed := grant.Acquire == 0 && !grant.Recalled && !grant.Repeated; answered == nil && !pushed || c.gaveUp(h) {
			c.release(h, &wire.Release{ToPool: true, Unseen: grant.Repeated && grant.Acquire == 0 && !c.gaveUp(h)})
			return
		}
		c.holdings, c.claims = append(c.holdings, h), without(c.claims, answered)
		// A claim that this very lease makes needless had not failed when it came.
		c.w.model.checkTakenUp(c, h)
		c.leaveQueue(grant.Key)
	}
	h.cell, h.moving, h.disputed = cell, false, h.disputed || h.cell != cell && !h.moving
	c.w.model.checkBeliefs(c)
	if grant.Recalled {
		c.w.counts.Recalls++
		c.release(h, &wire.Release{})
	}
}

// gaveUp reports whether the controller has already done with a lease, or with a later one. Two
// cells' streams are not in order with each other.
func (c *controller) gaveUp(h *holding) bool {
	return slices.ContainsFunc(c.past, func(past *holding) bool { return past.key == h.key && past.fence >= h.fence })
}

func (c *controller) drop(h *holding) {
	c.holdings, c.past = without(c.holdings, h), append(c.past, h)
}

// release stops believing, and then gives the lease up.
func (c *controller) release(h *holding, how *wire.Release) {
	c.drop(h)
	how.Key, how.Fence = h.key, h.fence
	c.insist(homeOf(h.key), c.session, func(body *wire.Operation) {
		body.Kind = &wire.Operation_Release{Release: how}
	}, func(result *wire.Result) {
		if result.Code == wire.Code_NO_TARGET {
			c.release(h, &wire.Release{ToPool: true})
		}
	})
}

func (c *controller) startMove(home string) {
	c.moves = slices.DeleteFunc(c.moves, func(m *homeMove) bool { return m.home == home })
	c.moves = append(c.moves, &homeMove{home: home})
	c.pursue(c.moves[len(c.moves)-1])
}

func (c *controller) pursue(m *homeMove) {
	if m.asking || m.found {
		return
	}
	m.asking = true
	attach := &wire.Operation{Kind: &wire.Operation_Attach{Attach: &wire.Attach{Controller: c.spec, Home: m.home}}}
	c.attaching(&operation{body: attach, home: m.home}, func(cell int, result *wire.Result) {
		m.asking, m.found = false, c.adopt(cell, result.GetAttachment())
		m.cell, m.position, m.waiting = cell, result.GetNewest(), result.GetWaiting()
		c.settleMoves()
	})
}

// settleMoves gives up what a home's new cell did not repeat.
func (c *controller) settleMoves() {
	for _, m := range slices.Clone(c.moves) {
		if !m.found || c.links[m.cell].position < m.position {
			continue
		}
		c.moves = without(c.moves, m)
		for _, h := range slices.Clone(c.holdings) {
			if h.moving && homeOf(h.key) == m.home {
				c.release(h, &wire.Release{ToPool: true})
			}
		}
		for _, waiting := range slices.Clone(c.claims) {
			if slices.Contains(m.waiting, waiting.id) {
				waiting.cell = m.cell
			} else if waiting.queued && waiting.overtaken && homeOf(waiting.key) == m.home {
				c.cancel(waiting)
			}
		}
	}
}
