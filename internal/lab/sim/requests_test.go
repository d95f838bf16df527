package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/wire"
)

// withAndWithout plays a script on the true code and with a planted bug. It is given the rule that the bug breaks, if
// the model has one, and otherwise the script reports whether all went well.
func withAndWithout(t *testing.T, planted bug, breaks rule, act func(s scene) (well bool)) {
	for _, b := range []bug{"", planted} {
		w, well := newWorld(1, story(t)), false
		w.shape, w.quiet, w.bug = plainShape(), true, b
		err := w.play(func() {
			w.found()
			s := scene{w, t, w.ledgers[0], w.addOperator(w.sites[len(w.sites)-1])}
			s.await(5*time.Second, "the cells to start", func() bool { return w.unsettled() == "" })
			well = act(s)
		}).Err
		if b == "" {
			require.NoError(t, err)
			require.True(t, well)
			continue
		}
		var broken violation
		errors.As(err, &broken)
		require.Equal(t, breaks, broken.rule, "%v", err)
		require.False(t, well)
	}
}

func (s scene) record() *wire.Record {
	return s.cell.query(&wire.Query{Kind: &wire.Query_Get{Get: key}}).Records[0]
}

func TestASessionWithAClosedOnesTokenGetsItsOwnAnswers(t *testing.T) {
	withAndWithout(t, namesReceipts, "", func(s scene) bool {
		owner, h := s.owner("B2", 0)
		job := s.addController(s.byName["C2"], &wire.Controller{Name: "job"}, 0)
		job.acquire(key, false, "")
		s.await(5*time.Second, "the refusal", func() bool { return job.claim(key) == nil })
		job.close()
		owner.release(h, &wire.Release{})
		s.runFor(5 * time.Second)

		s.counts.Sessions = int(job.session) - 1
		again := s.addController(s.byName["D2"], &wire.Controller{Name: "job"}, 0)
		again.acquire(key, false, "")
		return s.runUntil(5*time.Second, func() bool { return again.holds(key) })
	})
}

func TestARecordLeavesADeadDecliningSessionForItsFormerPool(t *testing.T) {
	withAndWithout(t, hidesDeclines, straysGoBack, func(s scene) bool {
		owner := s.addController(s.byName["B2"], &wire.Controller{Name: "owner", Pool: "radios"}, 0)
		h := s.take(owner)
		bystander := s.addController(s.byName["C2"], &wire.Controller{Name: "bystander", Pool: "tools", Declines: true}, 0)
		bystander.acquire("a/2", false, "")
		heir := s.addController(s.byName["D2"], &wire.Controller{Name: "heir", Pool: "radios"}, 1)
		s.runFor(2 * time.Second)
		owner.release(h, &wire.Release{To: "bystander"})
		s.await(5*time.Second, "the handoff", func() bool { return bystander.holds(key) })
		bystander.die()
		return s.runUntil(grantWithin, func() bool { return heir.holds(key) })
	})
}

func TestASecondPlaceOfASessionOutlastsTheFirst(t *testing.T) {
	script(t, func(s scene) {
		owner, h := s.owner("B2", 0)
		twice := s.waiter("C2")
		twice.acquire(key, true, "bundle")
		s.await(5*time.Second, "the second place", func() bool { return len(s.record().Queue) == 2 })
		s.waiter("D2")
		twice.cancel(twice.claim(key))
		s.cell.leader().crash()
		owner.release(h, &wire.Release{})
		s.await(grantWithin, "the second call's grant", func() bool { return twice.holds(key) && s.record().Bundle == "bundle" })
	})
}

// The controller's acquire is granted unheard, and it loses its attachment. The record fails back to it just before the cancel.
func TestAFailbackAfterAFailedAcquireIsNotBelieved(t *testing.T) {
	withAndWithout(t, ignoresReturns, failedIsFinal, func(s scene) bool {
		c := s.addController(s.byName["B2"], &wire.Controller{Name: "caller", Pool: "pool", Failback: true}, 1)
		unheard := c.newClaim(key)
		acquire := &wire.Acquire{Key: key, Controller: c.spec, Request: unheard.id}
		op := &operation{body: &wire.Operation{Id: unheard.operation, Kind: &wire.Operation_Acquire{Acquire: acquire}}, home: homeOf(key)}
		c.attaching(op, func(int, *wire.Result) {})
		s.await(5*time.Second, "the grant", func() bool { return op.finished })

		var late []*wire.Grant
		c.delay = func(grant *wire.Grant) { late = append(late, grant) }
		c.pause(4 * time.Second)
		s.await(grantWithin, "the failback", func() bool { return len(late) > 0 })
		c.cancel(unheard)
		s.await(5*time.Second, "the cancel", func() bool { return c.cancelling[key] == 0 })
		c.delay = nil
		c.hear(0, late[0])
		return c.holding(key) == nil
	})
}

// The same failback reaches a caller who still waits. Its acquire has not failed, so the lease is good.
func TestAFailbackToACallerWhoStillWaitsIsBelieved(t *testing.T) {
	script(t, func(s scene) {
		owner, h := s.owner("C2", 0)
		c := s.addController(s.byName["B2"], &wire.Controller{Name: "caller", Pool: "radios", Failback: true}, 1)
		c.acquire(key, true, "")
		waiting := c.claim(key)
		s.await(5*time.Second, "the place", func() bool { return waiting.queued })

		// As during a move, the claim does not depend on the attachment in the cell that grants it unheard.
		waiting.cell = cellCount
		var late []*wire.Grant
		c.delay = func(grant *wire.Grant) { late = append(late, grant) }
		owner.release(h, &wire.Release{})
		s.await(5*time.Second, "the grant", func() bool { return len(late) == 1 })
		c.pause(4 * time.Second)
		s.await(grantWithin, "the failback", func() bool { return len(late) == 2 })
		require.Equal(t, waiting.id, s.model.records[key].owedTo[late[1].Fence])
		require.False(t, c.failed[waiting.id])

		c.delay = nil
		c.hear(0, late[1])
		require.True(t, c.holds(key))
		require.Empty(t, c.claims)
	})
}
