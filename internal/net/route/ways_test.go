package route_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/net/transport"
	"example.com/kestrel/internal/net/transport/transporttest"
)

// hole drops large messages on their way to the leader, from the sites that are behind it.
type hole struct {
	mu     sync.Mutex
	behind func(site string) bool
	// wedges makes a connection stand still from its first large message on, as TCP does.
	wedges bool
	wedged map[string]bool
}

func (h *hole) drops(m transporttest.Message) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if m.To != oldLeader || !h.behind(m.From) {
		return false
	}
	large := len(m.Payload) > 1400
	h.wedged[m.From] = h.wedged[m.From] || large && h.wedges
	return large || h.wedged[m.From]
}

func (f *fleet) startLarge() <-chan outcome {
	op, done := write(2, 0, make([]byte, 4<<10))
	f.Submit(op)
	return done
}

func TestAStreamTakesTheOneWayThatPassesLargeMessages(t *testing.T) {
	for _, wedges := range []bool{true, false} {
		for _, open := range voters[1:] {
			withFleet(t, func(f *fleet) {
				require.NoError(t, f.write(1).err)
				f.hub.Drop((&hole{behind: func(site string) bool { return site != open }, wedges: wedges, wedged: map[string]bool{}}).drops)
				began := time.Now()
				require.NoError(t, (<-f.startLarge()).err)
				require.Less(t, time.Since(began), 2*time.Second)
				require.Equal(t, open, f.seen[1].from)
			})
		}
	}
}

func TestAStreamThatIsStuckAtAProxyReturnsToTheDirectWay(t *testing.T) {
	for name, c := range map[string]struct {
		broke  bool
		within time.Duration
	}{"its connection broke": {true, 100 * time.Millisecond}, "without a sign": {false, 2500 * time.Millisecond}} {
		t.Run(name, func(t *testing.T) {
			withFleet(t, func(f *fleet) {
				require.NoError(t, f.write(1).err)
				f.hub.Drop(func(m transporttest.Message) bool { return m.From == self && m.To == oldLeader })
				require.NoError(t, f.write(1).err)
				f.hub.Drop(func(m transporttest.Message) bool { return m.To == oldLeader })
				done := f.startLarge()
				time.Sleep(4 * time.Second)

				f.hub.Drop(func(m transporttest.Message) bool { return m.From != self && m.To == oldLeader })
				recovered := time.Now()
				if c.broke {
					f.networks[oldLeader].Send(self, transport.LaneRequest, transport.KindBreak, nil)
				}
				require.NoError(t, (<-done).err)
				require.Less(t, time.Since(recovered), c.within)
				require.Equal(t, self, f.seen[2].from)
			})
		})
	}
}

func TestAReadLeavesARegionWhoseVotersCannotReachTheLeader(t *testing.T) {
	withFleet(t, func(f *fleet) {
		f.query = func(site string) bool { return site == "r2-s0" }
		f.hub.Drop(func(m transporttest.Message) bool { return m.From[:2] == "r1" && m.To[:2] == "r0" })
		for range 3 {
			began := time.Now()
			_, err := f.Query(f.t.Context(), cell, []byte("query"))
			require.NoError(t, err)
			require.Less(t, time.Since(began), 6*time.Second)
		}
	})
}

func TestAStarvedGroupIsSentLess(t *testing.T) {
	sent := map[bool]int64{}
	for _, starved := range []bool{false, true} {
		withFleet(t, func(f *fleet) {
			f.change(func() { f.starved = starved })
			require.NoError(t, f.write(1).err)
			var messages atomic.Int64
			f.change(func() { f.delay = 600 * time.Millisecond })
			f.hub.Drop(func(m transporttest.Message) bool {
				if m.From == self {
					messages.Add(1)
				}
				return false
			})
			var outcomes []<-chan outcome
			for range 200 {
				op, done := write(0, 0, nil)
				f.Submit(op)
				outcomes = append(outcomes, done)
				time.Sleep(30 * time.Millisecond)
			}
			for _, done := range outcomes {
				require.NoError(t, (<-done).err)
			}
			sent[starved] = messages.Load()
			time.Sleep(time.Second)
		})
	}
	require.Less(t, 2*sent[true], sent[false])
}

// The nearest voter has heard the leader, and can carry nothing to it.
func TestAStarvedLeaderIsGoneRoundAtTheFirstTry(t *testing.T) {
	withFleet(t, func(f *fleet) {
		f.change(func() { f.starved = true })
		require.NoError(t, f.write(1).err)
		f.hub.Drop(func(m transporttest.Message) bool { return m.To == oldLeader && m.From != "r2-s0" })
		began := time.Now()
		require.NoError(t, f.write(2).err)
		require.Less(t, time.Since(began), 4*time.Second)
	})
}
