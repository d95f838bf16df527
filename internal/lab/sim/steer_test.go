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

// writeInTurn makes some writes in turn, for a length of time. It returns how often the leader has changed.
func (s scene) writeInTurn(length, pause time.Duration, writes ...func()) (changes int) {
	last := s.cell.leader()
	for turn, until := 0, s.now+length; s.now < until; turn++ {
		writes[turn%len(writes)]()
		s.runFor(pause)
		if leader := s.cell.leader(); leader != nil && leader != last {
			last = leader
			changes++
		}
	}
	return changes
}

// withWriters plays a script with a writer in each of the cell's regions, which are all 100 ms apart.
func withWriters(t *testing.T, act func(s scene, a, b, c func())) {
	script(t, func(s scene) {
		for from, trips := range s.network.roundTrips {
			for to := range trips {
				if to != from {
					trips[to] = 100 * time.Millisecond
				}
			}
		}
		s.runFor(10 * time.Second)
		var writers []func()
		own := []string{"a/1", "a/2", "m/1"}
		for i, name := range []string{"A2", "B2", "C1"} {
			writer := s.addController(s.byName[name], &wire.Controller{Name: "writer" + name}, 0)
			s.await(grantWithin, "a writer's record", func() bool {
				writer.acquire(own[i], true, "")
				return writer.holds(own[i])
			})
			writers = append(writers, func() { writer.write(false, writer.holding(own[i])) })
		}
		act(s, writers[0], writers[1], writers[2])
	})
}

func TestLeadershipReturnsThoughItsWritersAreMixed(t *testing.T) {
	withWriters(t, func(s scene, a, b, c func()) {
		s.writeInTurn(20*time.Second, 50*time.Millisecond, b)
		require.Equal(t, "B1", s.cell.leader().name)
		require.Equal(t, 1, s.writeInTurn(time.Minute, 50*time.Millisecond, a, b, c))
		require.Equal(t, "A1", s.cell.leader().name)
	})
}

func TestLeadershipLeavesARegionThatWritesNoMore(t *testing.T) {
	withWriters(t, func(s scene, a, b, c func()) {
		s.writeInTurn(20*time.Second, 50*time.Millisecond, c)
		require.Equal(t, "C1", s.cell.leader().name)
		require.Equal(t, 1, s.writeInTurn(time.Minute, 100*time.Millisecond, a, b))
		require.Equal(t, "A1", s.cell.leader().name)
	})
}

func TestLeadershipComesToRestUnderAWriterThatPauses(t *testing.T) {
	for _, rest := range []time.Duration{10 * time.Second, 18 * time.Second, 28 * time.Second, 58 * time.Second} {
		withWriters(t, func(s scene, a, b, _ func()) {
			changesIn := func(length time.Duration) (changes int) {
				for until := s.now + length; s.now < until; {
					changes += s.writeInTurn(2*time.Second, 25*time.Millisecond, b) + s.writeInTurn(rest, time.Second, a)
				}
				return changes
			}
			require.LessOrEqual(t, changesIn(2*time.Minute), 3, "with rests of %v", rest)
			require.Zero(t, changesIn(3*time.Minute), "with rests of %v", rest)
		})
	}
}
