package permit

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/wire"
)

// weather is a region whose links are slow and lose packets, and an owner there that writes whenever it believes.
type weather struct {
	*stage
	loss float64
	// Links that flap are down for so long after each second.
	down          time.Duration
	oneWay, pause time.Duration
	// Touches and writes share the first connection. With large set, writes take the second, and can be overtaken.
	connections [2]connection
	large       bool
	// writing has the times at which the node's unanswered writes came. The controller still waits for the last if awaited is set.
	writing               []time.Duration
	awaited               bool
	waitingSince, savedAt time.Duration
	// A forgetful client tells its next node neither the time that it has left nor how long it believes.
	forgetful bool
}

// connection says when each way has delivered all that it has been given.
type connection struct{ there, back time.Duration }

func (w *weather) loses(at time.Duration) bool {
	return w.random.Float64() < w.loss || at%(w.down+time.Second) < w.down
}

// cross delivers in order, and waits twice as long after each loss, as TCP does.
func (w *weather) cross(way *time.Duration, deliver func()) {
	at := w.now + w.oneWay
	for wait := 2*w.oneWay + period; w.loses(at-w.oneWay) && wait < time.Minute; wait *= 2 {
		at += wait
	}
	*way = max(*way, at)
	w.events.Add(*way, deliver)
}

func (w *weather) touch(touch *wire.Touch, finish func(*wire.Touched)) {
	w.cross(&w.connections[0].there, func() {
		answer := w.save(touch)
		w.cross(&w.connections[0].back, func() {
			if len(w.writing) > 0 {
				answer.UnwrittenMs = []uint32{uint32((w.now - max(w.writing[0], w.waitingSince)).Milliseconds())}
			}
			finish(answer)
		})
	})
}

// work gives a write up in doubt, as a lease's context does.
func (w *weather) work() {
	w.awaited = w.awaited && w.believes
	if !w.believes || w.awaited || w.now < w.savedAt+w.pause {
		return
	}
	w.awaited = true
	w.writing = append(w.writing, w.now)
	sentAt, way := w.now, &w.connections[0]
	if w.large {
		way = &w.connections[1]
	}
	w.cross(&way.there, func() { w.cross(&way.back, func() { w.written(sentAt) }) })
}

func (w *weather) written(sentAt time.Duration) {
	if !slices.Contains(w.writing, sentAt) {
		return
	}
	w.writing = w.writing[1:]
	w.waitingSince = sentAt
	if w.awaited && len(w.writing) == 0 {
		w.awaited = false
		w.savedAt = w.now
	}
}

// move takes the session to a node that has the same links, and knows nothing of it.
func (w *weather) move() {
	w.holder.Close(theSession)
	w.holder.Open(w.now, theSession, w.session.TTL, "node")
	w.holder.Follow(theSession, theCell, true)
	w.holder.Attached(theSession, theCell, w.session.Attachment)
	w.connections, w.writing, w.awaited = [2]connection{}, nil, false
}

// endure returns the longest time for which an owner kept its session and saw no write saved.
func endure(t *testing.T, seed uint64, w weather) (longest time.Duration, ended bool) {
	s := newStage(t)
	s.random = rand.New(rand.NewPCG(seed, 0))
	pick := func(words ...string) time.Duration { return s.duration(words[s.random.IntN(len(words))]) }
	s.start(pick("1.7s", "7s", "10s"))
	s.run(pick("3s", "4s", "5s"))
	w.stage, w.oneWay, w.pause, w.savedAt = s, pick("50ms", "500ms"), pick("200ms", "1s"), s.now
	s.weather = &w
	for s.now < 40*time.Second && !s.ended {
		w.work()
		if s.holder.Overdue(s.now, theSession) != nil && s.random.IntN(500) == 0 {
			w.move()
		}
		s.run(10 * time.Millisecond)
		longest = max(longest, s.now-w.savedAt, s.heirActs-w.savedAt)
	}
	return longest, s.ended
}

func worstOf(t *testing.T, w weather) (worst time.Duration) {
	evictions := 0
	for seed := range *seeds {
		longest, ended := endure(t, seed, w)
		worst = max(worst, longest)
		if longest > 15*time.Second {
			t.Logf("seed %d: %v without a write", seed, longest)
		}
		if ended {
			evictions++
		}
	}
	t.Logf("loss %v, down %v, large %v: %d evictions, and at most %v without a write", w.loss, w.down, w.large, evictions, worst)
	return worst
}

var weathers = []weather{{loss: 0.2}, {loss: 0.3}, {loss: 0.4}, {loss: 0.6}, {loss: 0.02, down: 2 * time.Second}, {loss: 0.02, down: 3 * time.Second}}

func TestAnOwnerOnALossyWayWritesOrGoes(t *testing.T) {
	for _, w := range weathers {
		require.Less(t, worstOf(t, w), 15*time.Second)
		w.large = true
		require.Less(t, worstOf(t, w), 15*time.Second)
	}
}

// In each, a write that its owner has given up is answered while the next one waits.
func TestAWriteThatWasGivenUpIsNoWork(t *testing.T) {
	for seed, w := range map[uint64]weather{510: {loss: 0.6, large: true}, 715: {loss: 0.6, large: true}, 298: {loss: 0.4, large: true}} {
		longest, _ := endure(t, seed, w)
		require.Less(t, longest, 15*time.Second)
	}
}

// Clients of 0.5.0 and Python's HTTP client are forgetful.
func TestAClientThatPassesNoTimeOnWritesOrGoes(t *testing.T) {
	for _, w := range weathers {
		w.forgetful = true
		require.Less(t, worstOf(t, w), 15*time.Second)
	}
}

func TestALongTTLThatMovesOnALossyWayWorksOnTheBeliefThatItBrings(t *testing.T) {
	s := newStage(t)
	for _, command := range []string{"start 10s", "run 3s", "lossy", "run 10s", "cut node cell", "run 4s"} {
		s.play(strings.Fields(command))
	}
	(&weather{stage: s}).move()
	s.run(period)
	clear(s.delays)
	s.run(20 * time.Second)
	require.False(t, s.ended, &s.story)
	require.True(t, s.believes, &s.story)
}

// Whenever the cell comes back, even with the session's time just up, the node must find that the loss is over.
// A touch is due 1.4 s into the cut, so after a longer one the cell rightly ends the session at once.
func TestAnOwnerOutlivesAnOutageThatEndsWithHeavyLoss(t *testing.T) {
	for outage := 3 * time.Second; outage <= 1400*time.Millisecond+settleTime; outage += period / 2 {
		s := newStage(t)
		for _, command := range []string{"start 1.7s", "run 5s", "lossy", "cut node cell", "run " + outage.String(), "cell leaderless", "run 3.5s", "heal", "cell serves", "run 20s"} {
			s.play(strings.Fields(command))
		}
		require.False(t, s.ended, "after %v\n%s", outage, &s.story)
	}
}

// The first touch after the outage is a stale trial, which the cell cannot date and so takes for a good one.
func TestAnOwnerOnALossyWayOutlivesAnOutageThatItIsToldOfOnce(t *testing.T) {
	for outage := 7 * time.Second; outage <= 14*time.Second; outage += period {
		s := newStage(t)
		for _, command := range []string{"start 1.7s", "run 5s", "lossy", "cell leaderless", "run " + outage.String(), "restart cell", "cell serves", "run 30s"} {
			s.play(strings.Fields(command))
		}
		require.False(t, s.ended, "after %v\n%s", outage, &s.story)
	}
}
