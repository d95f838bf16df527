package sim

import (
	"errors"
	"time"

	"example.com/kestrel/internal/core/stream"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/shared/pipeline"
	"example.com/kestrel/internal/wire"
)

// writer runs the client library's pipeline for a controller's writes.
type writer struct {
	pipeline pipeline.Pipeline[*write]
	// link numbers the controller's connections. The present one is to the node that has the router.
	link   pipeline.Link
	router *router
}

// write is a batch in progress.
type write struct {
	*operation
	queued pipeline.Operation[*write]
}

// write sends one batch, behind whatever writes of its leases are still under way.
func (c *controller) write(deletes bool, batch ...*holding) *operation {
	w, now, mutations := &write{}, instant(c.clock()), &wire.Write{}
	timeout := pick(c.w, 2*time.Second, limits.RequestTimeout, limits.RequestTimeout, 2*limits.RequestTimeout)
	w.queued = pipeline.Operation[*write]{Request: w, Home: homeOf(batch[0].key), Deadline: now.Add(timeout)}
	for _, h := range batch {
		w.queued.Places = append(w.queued.Places, pipeline.Place[*write]{Chain: &h.writes})
	}
	c.pipeline.Submit(&w.queued, now)
	for i, h := range batch {
		mutation := &wire.Mutation{Key: h.key, Fence: h.fence, Sequence: w.queued.Places[i].Sequence, Delete: deletes}
		if deletes {
			c.drop(h)
		} else {
			mutation.Value = c.nextValue()
		}
		if !c.w.quiet && c.w.chance(0.15) {
			mutation.ExpectedVersion = new(h.version)
		}
		mutations.Mutations = append(mutations.Mutations, mutation)
	}
	body := &wire.Operation{Id: c.w.random.Uint64(), Identity: identity, Session: c.session, Kind: &wire.Operation_Write{Write: mutations}}
	w.operation = &operation{body: body, home: w.queued.Home, done: func(_ int, result *wire.Result) {
		for i, h := range batch {
			if result != nil && result.Code == wire.Code_OK {
				h.version = max(h.version, result.Versions[i])
			} else if deletes {
				c.release(h, &wire.Release{})
			}
		}
	}}
	c.w.model.issued[body.Id] = w.operation
	c.sendWrites()
	return w.operation
}

// sendWrites does what is due for the pipeline.
func (c *controller) sendWrites() {
	now := instant(c.clock())
	// A connection also breaks by itself now and then. Its node goes on with what it has.
	if c.router != c.site.router || !c.w.quiet && c.w.chance(0.01) {
		c.giveUp(c.pipeline.Break(c.link))
		c.link, c.router = c.link+1, c.site.router
	}
	overdue, _ := c.pipeline.Overdue(now)
	if c.giveUp(overdue); !c.site.up {
		return
	}
	// The node may answer at once, but not while the pipeline is being asked.
	var attempts []func()
	c.giveUp(c.pipeline.Shed(now))
	again := c.pipeline.Take(c.link, now, func(o *pipeline.Operation[*write], attempt pipeline.Attempt) {
		body := decode[wire.Operation](wire.Encode(o.Request.body))
		body.Retry = attempt.Retry
		for i, mutation := range body.GetWrite().Mutations {
			mutation.After = o.Places[i].After(o)
		}
		routed, link := &stream.Operation{Body: body, LastAttempt: attempt.Last}, c.link
		attempts = append(attempts, func() {
			routed.Unhurried = len(attempts) > 1
			c.route(o.Request.operation, routed, attempt.Timeout, func(result *wire.Result, err error) {
				if c.link == link {
					// The controller has a clock of its own.
					routed.Beat.At = routed.Beat.At.Add(c.clock() - c.site.clock())
					o.Follow(routed.Beat)
					c.answered(attempt.Tag, routed.Credit, result, err)
				}
			})
		})
	})
	for _, send := range attempts {
		send()
	}
	if !again.IsZero() {
		c.after(again.Sub(now), c.sendWrites)
	}
}

func (c *controller) giveUp(writes []*pipeline.Operation[*write]) {
	for _, o := range writes {
		c.pipeline.End(o, pipeline.Unanswered)
		c.finish(o.Request.operation, nil, !o.Uncertain())
	}
}

func (c *controller) answered(tag uint64, credit int, result *wire.Result, err error) {
	verdict := pipeline.Rejected
	switch code := result.GetCode(); {
	case errors.Is(err, stream.ErrRefused):
		verdict = pipeline.Refused
	case code == wire.Code_UNKNOWN && result.Detail == "fenced":
		verdict = pipeline.Lost
	case err != nil, code == wire.Code_UNKNOWN:
		verdict = pipeline.Unknown
	case code == wire.Code_OK, code == wire.Code_FENCED, code == wire.Code_VERSION_MISMATCH:
		verdict = pipeline.Decided
	}
	if o := c.pipeline.Answer(tag, verdict, credit, instant(c.clock())); o != nil {
		if c.pipeline.End(o, verdict); o.Uncertain() && verdict == pipeline.Rejected {
			result = nil
		}
		c.finish(o.Request.operation, result, !o.Uncertain())
	}
	if c.pipeline.Waiting() {
		c.after(0, c.sendWrites)
	}
}
