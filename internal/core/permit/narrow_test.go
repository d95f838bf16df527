package permit

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/shared/limits"
)

// jam plays a region that loses the large packets which come to it, and returns how soon its owner's heir may act.
//
// Touches all reach the cell. A new connection passes answers for a moment and then jams, and no write is answered while
// the owner waits for it. The owner tries other nodes. If the cell's leader is in the region too, it takes up to 10 s to replace.
func jam(t *testing.T, seed uint64) (time.Duration, *stage) {
	s := newStage(t)
	s.random = rand.New(rand.NewPCG(seed, 0))
	upTo := func(most time.Duration) time.Duration { return time.Duration(s.random.Int64N(int64(most))) }
	s.start(s.duration([]string{"1.7s", "7s", "10s"}[seed%3]))
	s.run(3*time.Second + upTo(touchEvery))
	began := s.now
	w := &weather{stage: s, oneWay: 50 * time.Millisecond, large: true}
	s.weather, s.narrow = w, true
	leaderAt, jamsAt, passesAt := began, began, began
	if seed%2 == 0 {
		leaderAt += upTo(permitTime)
	}
	for s.now < began+time.Minute && !s.ended {
		s.cellState = map[bool]string{true: "leaderless", false: "serves"}[s.now < leaderAt]
		if s.now >= jamsAt {
			passesAt = s.now + 3500*time.Millisecond + upTo(3*time.Second)
			jamsAt = passesAt + upTo(2*time.Second)
		}
		if s.holder.Overdue(s.now, theSession) != nil && s.random.IntN(200) == 0 {
			w.move()
		}
		touches := &w.connections[0]
		touches.there, touches.back = max(touches.there, leaderAt), max(touches.back, passesAt)
		w.connections[1].back = time.Hour
		if !s.believes {
			w.writing = nil
		}
		w.work()
		s.run(10 * time.Millisecond)
	}
	return max(s.now, s.heirActs) - began, s
}

func TestAnOwnerWhoseWayJamsGoesInTime(t *testing.T) {
	for seed := range *seeds {
		took, s := jam(t, seed)
		require.Less(t, took, 14500*time.Millisecond, "seed %d\n%s", seed, &s.story)
	}
}

// outlivesOnNarrowWay plays an owner whose small writes pass. It moves to another node, and later its cell is down for some time.
func outlivesOnNarrowWay(t *testing.T, ttl, outage time.Duration) bool {
	s := newStage(t)
	s.start(ttl)
	w := &weather{stage: s, oneWay: 50 * time.Millisecond, pause: period}
	s.weather, s.narrow = w, true
	work := func(length time.Duration) {
		for end := s.now + length; s.now < end; s.run(10 * time.Millisecond) {
			w.work()
		}
	}
	work(20 * time.Second)
	w.move()
	work(20 * time.Second)
	s.cellState = "leaderless"
	w.connections[0].there = s.now + outage
	work(outage)
	s.cellState = "serves"
	work(20 * time.Second)
	return !s.ended && s.now-w.savedAt < time.Second
}

func TestAnOwnerThatWorksOnANarrowWayOutlivesMovesAndOutages(t *testing.T) {
	for _, ttl := range []time.Duration{limits.DefaultTTL, 7 * time.Second, limits.MaximumTTL} {
		for _, outage := range []time.Duration{0, 6 * time.Second, 14 * time.Second} {
			require.True(t, outlivesOnNarrowWay(t, ttl, outage), "TTL %v, outage %v", ttl, outage)
		}
	}
}

// A known issue: such an outage looks like the replacement of a leader behind the same narrow way.
func TestAnOutageOfAboutAPermitStillEvictsOnANarrowWay(t *testing.T) {
	require.False(t, outlivesOnNarrowWay(t, limits.DefaultTTL, 11*time.Second))
}

// The sessions of a pressed node renew half as often, so a padded datagram that is lost leaves a longer silence.
func TestANarrowWayIsFoundAndStaysSoWhenRenewalsAreFew(t *testing.T) {
	s := newStage(t)
	s.start(limits.DefaultTTL)
	s.narrow = true
	for s.now < 30*time.Second {
		for _, s.controller = range []string{"renews", "hangs"} {
			s.run(period)
		}
		require.True(t, s.now < 7*time.Second || s.holder.narrow(), "at %v", s.now)
	}
}
