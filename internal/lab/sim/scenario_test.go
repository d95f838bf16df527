package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/kestrel/internal/wire"
)

// key is in cell 0, whose voters are A1 to E1, and whose first leader is A1.
const key = "a/1"

// scene is a healthy fleet for a script to abuse. Every check of a random run applies to it too.
type scene struct {
	*world
	t        *testing.T
	cell     *ledger
	operator *operator
}

func script(t *testing.T, act func(s scene)) { scriptIn(t, plainShape(), 1, act) }

func scriptIn(t *testing.T, fleet shape, seed uint64, act func(s scene)) {
	t.Helper()
	w := newWorld(seed, story(t))
	w.shape, w.quiet = fleet, true
	require.NoError(t, w.play(func() {
		w.found()
		s := scene{w, t, w.ledgers[0], w.addOperator(w.sites[len(w.sites)-1])}
		s.await(5*time.Second, "the cells to start", func() bool { return w.unsettled() == "" })
		act(s)
	}).Err)
}

// await returns how long the condition took to come true.
func (s scene) await(limit time.Duration, what string, condition func() bool) time.Duration {
	s.t.Helper()
	began := s.now
	if !s.runUntil(limit, condition) {
		s.t.Fatalf("waited %v for %s%s", limit, what, s.cell.describe())
	}
	return s.now - began
}

// awaitMoment is for a condition that may last less than one step of await.
func (s scene) awaitMoment(limit time.Duration, what string, condition func() bool) {
	s.t.Helper()
	for until := s.now + limit; !condition(); s.runFor(time.Millisecond) {
		if s.now >= until {
			s.t.Fatalf("waited %v for %s%s", limit, what, s.cell.describe())
		}
	}
}

func (s scene) at(names ...string) []*site {
	var sites []*site
	for _, name := range names {
		sites = append(sites, s.byName[name])
	}
	return sites
}

func (s scene) take(c *controller) *holding {
	s.t.Helper()
	s.await(grantWithin, fmt.Sprintf("%v to hold the record", c), func() bool {
		c.acquire(key, true, "")
		return c.holds(key)
	})
	return c.holding(key)
}

// owner starts a controller that holds the record, and whose renewals are being confirmed.
func (s scene) owner(site string, ttl time.Duration) (*controller, *holding) {
	c := s.addController(s.byName[site], &wire.Controller{Name: "owner", TtlMs: uint32(ttl.Milliseconds())}, 0)
	h := s.take(c)
	s.runFor(2 * time.Second)
	return c, h
}

func (s scene) waiter(site string) *controller {
	c := s.addController(s.byName[site], &wire.Controller{Name: "waiter"}, 0)
	c.acquire(key, true, "")
	s.await(5*time.Second, "a place in the queue", func() bool { return c.claim(key).queued })
	return c
}

// outcome sends an operation until a cell answers one.
func (s scene) outcome(send func() *operation) wire.Code {
	s.t.Helper()
	op := send()
	s.await(30*time.Second, "an answer", func() bool {
		if op.result == nil && op.finished {
			op = send()
		}
		return op.result != nil
	})
	return op.result.Code
}

func (s scene) write(c *controller, h *holding) {
	s.t.Helper()
	require.Equal(s.t, wire.Code_OK, s.outcome(func() *operation { return c.write(false, h) }))
}

func (s scene) writeUnder(fence uint64) wire.Code {
	return s.outcome(func() *operation {
		return s.operator.put(&wire.Mutation{Key: key, Fence: fence, Value: []byte("late")}, identity)
	})
}

func (s scene) keeps(c *controller, h *holding) {
	s.t.Helper()
	s.await(5*time.Second, "the owner to believe", func() bool { return c.holds(key) })
	require.Equal(s.t, h.fence, s.model.records[key].fence)
	require.Zero(s.t, s.counts.Expiries)
}

// hoard gives a session many more leases than the model follows.
func (s scene) hoard(c *controller, leases int) {
	command := &wire.Command{}
	for i := range leases {
		acquire := &wire.Acquire{Key: fmt.Sprintf("a/z%d", i), Controller: c.spec}
		command.Operations = append(command.Operations, &wire.Operation{
			Id: s.random.Uint64(), Session: c.session, Identity: identity, Kind: &wire.Operation_Acquire{Acquire: acquire},
		})
	}
	c.requestAt(s.cell.leader().name, 0, &wire.Request{Command: wire.Encode(command)}, func(*wire.Reply) {})
	s.await(5*time.Second, "the leases", func() bool { return s.cell.stats().Records > uint64(leases) })
}

func (s scene) powerCut(sites ...*site) {
	for _, site := range sites {
		site.reboot()
	}
	s.runFor(time.Second)
	for _, site := range sites {
		site.start()
	}
}

// entries counts those in the log that do more than touch.
func (s scene) entries() int {
	return count(s.cell.pages[2:], func(p page) bool {
		if p.entry.GetType() != raftpb.EntryNormal {
			return true
		}
		operations := decode[wire.Command](decode[wire.Proposal](p.entry.Data).Command).Operations
		return len(operations) == 0 || count(operations, func(op *wire.Operation) bool { return op.GetTouch() == nil }) > 0
	})
}

// writesOrIsReplaced demands that the waiter has the record in time, unless the owner believes in it and saves write after write.
func (s scene) writesOrIsReplaced(owner *controller, h *holding, waiter *controller) {
	s.t.Helper()
	if s.runUntil(grantWithin, func() bool { return waiter.holds(key) }) {
		return
	}
	for range 15 {
		require.True(s.t, s.writesWithin(time.Second, owner, h))
		require.False(s.t, s.runUntil(time.Second, func() bool { return !owner.holds(key) }), "the owner is in doubt")
	}
}
