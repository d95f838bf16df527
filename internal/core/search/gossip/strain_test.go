package gossip

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/wire/searchwire"
)

type nowhere struct{}

func (nowhere) Send(string, *searchwire.Message) {}

func TestStrainFollowsLateTimersAndNotOnePause(t *testing.T) {
	n := NewNode(topologytest.Reference(1, 1), "r0-s0", plenty, rand.New(rand.NewPCG(1, 1)), nowhere{}, 0)
	run := func(ticks int, late time.Duration) float64 {
		for range ticks {
			n.Tick(n.Due().Add(late))
		}
		return n.Strain()
	}
	require.Zero(t, run(20, 4*time.Millisecond))
	require.Less(t, run(1, 10*time.Second), 1.0)
	require.Zero(t, run(10, time.Millisecond))
	require.Equal(t, 1.0, run(20, 80*time.Millisecond))
	require.Zero(t, run(20, time.Millisecond))
}
