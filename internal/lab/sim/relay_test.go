package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/wire"
)

// relayed is a cell led by A1, whose neighbour A2 relays for C1. With B's voters gone, every commit needs all three.
func relayed(t *testing.T, act func(s scene, writeFor func(time.Duration) (slowest time.Duration))) {
	fleet := plainShape()
	fleet.regions, fleet.jitter = 3, 20*time.Millisecond
	scriptIn(t, fleet, 1, func(s scene) {
		s.byName["B1"].crash()
		s.byName["B2"].crash()
		s.owner("A1", 0)
		leader := s.byName["A1"].members[0]
		command := wire.Encode(&wire.Command{Operations: []*wire.Operation{{Identity: strings.Repeat("x", 100)}}})
		act(s, func(period time.Duration) (slowest time.Duration) {
			for until := s.now + period; s.now < until; {
				// Several appends are in flight, so the two paths overtake each other.
				for range 4 {
					leader.receive("A1", &wire.Envelope{Request: &wire.Request{Command: command}})
					s.runFor(10 * time.Millisecond)
				}
				last := leader.core.LastIndex()
				slowest = max(slowest, s.await(5*time.Second, "the commit", func() bool { return leader.core.Applied() >= last }))
			}
			return slowest
		})
	})
}

func TestCarriedAppendsCostNoRoundTrip(t *testing.T) {
	relayed(t, func(s scene, writeFor func(time.Duration) time.Duration) {
		before := s.counts.Consignments
		require.Less(t, writeFor(5*time.Second), s.network.RoundTrip("A", "C")+80*time.Millisecond)
		require.Greater(t, s.counts.Consignments, before+20)
	})
}

func TestLeaderGoesRoundARelayThatCannotDeliver(t *testing.T) {
	relayed(t, func(s scene, writeFor func(time.Duration) time.Duration) {
		s.network.split(s.at("A2"), s.at("C1"))
		require.Less(t, writeFor(3*time.Second), 3*time.Second)
		before := s.counts.Consignments
		require.Less(t, writeFor(20*time.Second), s.network.RoundTrip("A", "C")+80*time.Millisecond)
		require.Equal(t, before, s.counts.Consignments)
		require.Zero(t, s.counts.Expiries)
	})
}
