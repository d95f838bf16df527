package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/strain"
	"example.com/kestrel/internal/shared/beat"
	"example.com/kestrel/internal/wire"
)

// writing is what some seconds of writes took.
type writing struct {
	messages int
	slowest  time.Duration
}

func (w *writing) put(s scene, c *controller, then func()) {
	began, op := s.now, c.write(false, c.holdings[0])
	done := op.done
	op.done = func(cell int, result *wire.Result) {
		done(cell, result)
		require.Equal(s.t, wire.Code_OK, result.Code)
		w.slowest = max(w.slowest, s.now-began)
		then()
	}
}

// writeSteadily has a near and a far site write to the cell that A1 leads, while some sites are crowded.
func writeSteadily(t *testing.T, crowded ...string) (w writing) {
	script(t, func(s scene) {
		for _, at := range s.at(crowded...) {
			at.crowding = strain.MostCrowding
		}
		var writers []*controller
		for i, at := range s.at("A2", "C2") {
			c, record := s.addController(at, &wire.Controller{Name: at.name}, 0), fmt.Sprintf("a/%d", i+1)
			c.acquire(record, true, "")
			s.await(grantWithin, "the grant", func() bool { return c.holds(record) })
			writers = append(writers, c)
		}
		for step := range 400 {
			if step == 100 {
				w = writing{messages: -s.counts.Messages}
			}
			for _, c := range writers {
				w.put(s, c, func() {})
			}
			s.runFor(31 * time.Millisecond)
		}
		w.messages += s.counts.Messages
	})
	return w
}

func TestACrowdedEndGathersWritesForOneBeatAtMost(t *testing.T) {
	roomy := writeSteadily(t)
	for _, crowded := range [][]string{{"A1"}, {"A2", "C2"}} {
		got := writeSteadily(t, crowded...)
		t.Log(roomy, crowded, got)
		// Each of the 600 writes saves an append and its answer. A simulated node still gives each a frame.
		require.Less(t, got.messages, roomy.messages-2*600, crowded)
		require.Less(t, got.slowest, roomy.slowest+beat.Widest+10*time.Millisecond, crowded)
	}
}

func TestALoneWriterWaitsForNoBeat(t *testing.T) {
	play := func(crowding int) (w writing, writes int) {
		script(t, func(s scene) {
			for _, at := range s.sites {
				at.crowding = crowding
			}
			c, _ := s.owner("A2", 0)
			var next func()
			next = func() {
				writes++
				c.after(0, func() { w.put(s, c, next) })
			}
			next()
			s.runFor(20 * time.Second)
		})
		return w, writes
	}
	roomy, roomyWrites := play(0)
	crowded, crowdedWrites := play(strain.MostCrowding)
	require.GreaterOrEqual(t, crowdedWrites, roomyWrites*99/100)
	// In either run a write may happen to come just after a touch, and wait for the leader's next round.
	require.Less(t, crowded.slowest, roomy.slowest+20*time.Millisecond)
}

func TestPromisesHoldAsMachinesFillAndEmpty(t *testing.T) {
	eachSeed(1, 40, func(seed uint64) bool {
		w := newWorld(seed, nil)
		w.shape = w.drawShape()
		var crowd func()
		crowd = func() {
			pick(w, w.sites...).crowding = w.random.IntN(strain.MostCrowding + 1)
			w.after(300*time.Millisecond, crowd)
		}
		outcome := w.playAtRandom(func() {
			w.found()
			crowd()
		})
		return assert.NoError(t, outcome.Err, "seed %d", seed)
	})
}

func TestOnABeatAReadAsksOnlyTheNearestQuorumUntilThatFails(t *testing.T) {
	messagesOfReads := func(crowding int) (messages int) {
		script(t, func(s scene) {
			leader := s.cell.leader()
			leader.crowding = crowding
			reader := s.newcomer(leader.name)
			read := func(within time.Duration) {
				var answer *wire.Answer
				reader.readAt(leader.name, 0, key, func(a *wire.Answer) { answer = a })
				s.await(within, "the answer", func() bool { return answer != nil })
			}
			s.runFor(5 * time.Second)
			messages = -s.counts.Messages
			for range 100 {
				read(time.Second)
			}
			messages += s.counts.Messages

			for _, follower := range s.at("B1", "C1", "D1", "E1") {
				repair := s.network.split([]*site{follower}, []*site{leader})
				read(beat.Widest + 300*time.Millisecond)
				repair()
				s.runFor(2 * time.Second)
			}
		})
		return messages
	}
	require.Less(t, messagesOfReads(strain.MostCrowding), messagesOfReads(0)-100*3)
}

// writeDensely has two sites write 600 times a second, for six seconds after the cell has come to count as dense.
// It returns the messages, and the moments at which something was committed.
func writeDensely(t *testing.T, jitter time.Duration, reads int) (messages, commits int) {
	script(t, func(s scene) {
		leader := s.cell.leader()
		leader.crowding = strain.MostCrowding
		var writers []*controller
		for i, at := range s.at("A2", "C2") {
			c, record := s.addController(at, &wire.Controller{Name: at.name}, 0), fmt.Sprintf("a/%d", i+1)
			c.acquire(record, true, "")
			s.await(grantWithin, "the grant", func() bool { return c.holds(record) })
			writers = append(writers, c, c, c)
		}
		reader := s.newcomer(leader.name)
		s.jitter = jitter
		for step := -400; step < 600; step++ {
			if step == 0 {
				messages, commits = -s.counts.Messages, 0
			}
			for _, c := range writers {
				new(writing).put(s, c, func() {})
			}
			if reads > 0 && step%(600/reads) == 0 {
				reader.readAt(leader.name, 0, key, func(*wire.Answer) {})
			}
			entries := s.counts.Entries
			if s.runFor(10 * time.Millisecond); s.counts.Entries > entries {
				commits++
			}
		}
		messages += s.counts.Messages
	})
	return messages, commits
}

func TestReadsOfADenseCellShareTheirConfirmations(t *testing.T) {
	const reads = 300
	without, _ := writeDensely(t, 0, 0)
	with, _ := writeDensely(t, 0, reads)
	// Each has its request and its answer.
	require.Less(t, with-without, 3*reads)
}

func TestLateFramesCostADenseCellTwoRoundsInABeat(t *testing.T) {
	_, commits := writeDensely(t, 50*time.Millisecond, 0)
	require.LessOrEqual(t, commits, 2*int(6*time.Second/beat.Widest)+2)
}
