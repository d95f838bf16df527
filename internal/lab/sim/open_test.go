package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

// Each test here passes while a known issue shows.

// brokenBy plays a script, and returns the rule that it breaks, if any.
func brokenBy(t *testing.T, act func(s scene)) rule {
	w := newWorld(1, story(t))
	w.shape, w.quiet = plainShape(), true
	err := w.play(func() {
		w.found()
		act(scene{w, t, w.ledgers[0], w.addOperator(w.sites[0])})
	}).Err
	broken, isViolation := errors.AsType[violation](err)
	require.Equal(t, err != nil, isViolation, "%v", err)
	return broken.rule
}

func TestAControllerThatIsFrozenWithItsClockStillWakesBelieving(t *testing.T) {
	require.Equal(t, oneBeliever, brokenBy(t, func(s scene) {
		owner, _ := s.owner("B2", 0)
		waiter := s.waiter("C2")
		owner.freeze(5 * time.Second)
		s.take(waiter)
		s.await(5*time.Second, "the thaw", owner.running)
		s.model.checkBeliefs(owner)
	}))
}

// Its node takes it for crashed while it is only a checkpoint.
func TestAProcessThatIsRestoredStillBelievesUntilItsDeadline(t *testing.T) {
	require.Equal(t, oneBeliever, brokenBy(t, func(s scene) {
		owner, _ := s.owner("B2", limits.MaximumTTL)
		waiter := s.waiter("C2")
		owner.pause(time.Second)
		crash := &wire.Detach{Attachment: owner.links[0].attachment, Crashed: true}
		s.operator.submit(&operation{body: &wire.Operation{Session: owner.session, Kind: &wire.Operation_Detach{Detach: crash}}})
		s.take(waiter)
	}))
}

func TestAFirstStallOfAWholeTTLStillEvicts(t *testing.T) {
	script(t, func(s scene) {
		owner, _ := s.owner("B2", 0)
		waiter := s.waiter("C2")
		s.pauseSite(owner.site, limits.DefaultTTL)
		s.take(waiter)
	})
}

func TestLongerStallsOfAllNodesStillPutOffAFailover(t *testing.T) {
	require.Positive(t, lateUnderStalls(t, 2500*time.Millisecond), "the known issue is gone")
}

func TestAnOwnerThatDiesAsItsNodeStopsStillKeepsItsRecordForSeconds(t *testing.T) {
	script(t, func(s scene) {
		owner, _ := s.owner("B2", 0)
		waiter := s.waiter("C2")
		owner.site.permits.with(owner.site.permits.holder.Leave)
		s.runFor(time.Second)
		owner.die()
		took := s.await(7*time.Second, "the waiter's turn", func() bool { return waiter.holds(key) })
		require.Greater(t, took, 2*limits.DefaultTTL, "the known issue is gone")
	})
}
