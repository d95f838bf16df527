package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/stream"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

func TestLeadershipFollowsWritersAndNotStandbys(t *testing.T) {
	script(t, func(s scene) {
		s.runFor(10 * time.Second)
		first := s.cell.leader()
		require.Equal(t, "A1", first.name)
		standby, _ := s.owner("B2", 0)
		for range 100 {
			standby.capacity++
			standby.links[0].offered = false
			standby.standBy(0)
			s.runFor(150 * time.Millisecond)
			require.Same(t, first, s.cell.leader())
		}
		h := standby.holding(key)
		for range 150 {
			standby.write(false, h)
			s.runFor(100 * time.Millisecond)
		}
		require.Equal(t, "B1", s.cell.leader().name)
	})
}

func TestLeadershipStaysWhileDisksAreSlow(t *testing.T) {
	script(t, func(s scene) {
		s.runFor(10 * time.Second)
		first := s.cell.leader()
		owner, h := s.owner("B2", 0)
		s.syncTime, s.steadySyncs = 1500*time.Millisecond, true
		for range 300 {
			owner.write(false, h)
			s.runFor(100 * time.Millisecond)
			require.Same(t, first, s.cell.leader())
		}
	})
}

func TestLeadershipStaysWhileALargeAnswerMayBeCrossing(t *testing.T) {
	script(t, func(s scene) {
		s.runFor(10 * time.Second)
		first := s.cell.leader()
		owner, h := s.owner("B2", 0)
		const large = "a/large"
		filler := s.addController(s.byName["A2"], &wire.Controller{Name: "filler"}, 0)
		acquire := func(create ...*wire.Mutation) *wire.Operation {
			kind := &wire.Operation_Acquire{Acquire: &wire.Acquire{Key: large, Controller: filler.spec, Create: create}}
			return &wire.Operation{Id: s.random.Uint64(), Session: filler.session, Identity: identity, Kind: kind}
		}
		answered := false
		filler.site.router.with(func() {
			filler.site.router.core.Submit(&stream.Operation{
				Body: acquire(&wire.Mutation{Key: large, Value: make([]byte, 300<<10)}), Cell: cellID(0), Deadline: instant(s.now + time.Minute),
				Done: func(_ group.ID, result *wire.Result, _ error) { answered = len(result.GetGrant().GetValue()) > 0 },
			})
		})
		s.await(5*time.Second, "the large answer", func() bool { return answered })
		writeFor := func(length time.Duration) {
			for until := s.now + length; s.now < until; s.runFor(100 * time.Millisecond) {
				owner.write(false, h)
			}
		}
		writeFor(limits.RequestTimeout - time.Second)
		require.Same(t, first, s.cell.leader())
		writeFor(10 * time.Second)
		require.Equal(t, "B1", s.cell.leader().name)
	})
}
