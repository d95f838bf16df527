package sim

import (
	"fmt"
	"slices"
	"time"

	"example.com/kestrel/internal/wire"
)

// hire starts a controller that works at random, and replaces it some time after it dies. Its
// successors share its name and site, so that records can fail back to them.
func (w *world) hire(name string, at *site) {
	if w.quiet {
		return
	}
	spec := &wire.Controller{
		Name: name, TtlMs: uint32(pick(w, w.ttls...).Milliseconds()), Pool: pick(w, "", "pool", "pool"), Failback: w.chance(0.4),
		Prefixes: pick(w, nil, nil, nil, []string{"a/", "m/"}), Declines: w.counts.Sessions%3 == 0,
	}
	capacity := uint32(0)
	if spec.Pool != "" {
		capacity = pick[uint32](w, 0, 2, 100)
	}
	c := w.addController(at, spec, capacity)
	c.work()
	var watch func()
	watch = func() {
		if c.up {
			w.after(time.Second, watch)
		} else {
			w.after(w.between(0, 3*time.Second), func() { w.hire(name, at) })
		}
	}
	watch()
}

func (c *controller) work() {
	w := c.w
	if w.quiet {
		return
	}
	c.after(w.between(0, 2*w.thinkTime), c.work)
	if !c.site.up && w.chance(0.3) {
		c.site = pick(w, w.region(c.site.region)...)
		w.tell("%v has carried its session", c)
	}
	withLease := func(act func(*holding)) func() {
		return func() {
			if len(c.holdings) > 0 {
				act(pick(w, c.holdings...))
			}
		}
	}
	w.doOneOf([]weighted{
		{20, func() { c.acquire(pick(w, keys...), w.chance(0.6), pick(w, "", "", "bundle")) }},
		{4, func() {
			if len(c.claims) > 0 {
				c.cancel(pick(w, c.claims...))
			}
		}},
		{25, withLease(func(h *holding) {
			for range pick(w, 1, 1, 3) {
				c.write(false, h)
			}
		})},
		{6, withLease(func(h *holding) {
			c.write(w.chance(0.1), slices.DeleteFunc(slices.Clone(c.holdings), func(mate *holding) bool { return homeOf(mate.key) != homeOf(h.key) })...)
		})},
		{2, withLease(func(h *holding) { c.write(true, h) })},
		{4, withLease(func(h *holding) { c.release(h, &wire.Release{ToPool: w.chance(0.5)}) })},
		{4, withLease(func(h *holding) { c.release(h, &wire.Release{To: pick(w, w.controllers...).spec.Name}) })},
		{5, c.writeUnderOldFence},
		{15, func() { c.read(pick(w, keys...)) }},
	})
}

func (c *controller) nextValue() []byte {
	c.written++
	return fmt.Appendf(nil, "%d.%d", c.session, c.written)
}

func (c *controller) writeUnderOldFence() {
	if len(c.past) > 0 {
		h := pick(c.w, c.past...)
		c.put(&wire.Mutation{Key: h.key, Fence: h.fence, Value: c.nextValue()}, identity)
	}
}

// put writes under a bare fence.
func (c *caller) put(mutation *wire.Mutation, as string) *operation {
	write := &wire.Operation_Write{Write: &wire.Write{Mutations: []*wire.Mutation{mutation}}}
	op := &operation{body: &wire.Operation{Identity: as, Kind: write}, home: homeOf(mutation.Key)}
	c.submit(op)
	return op
}
