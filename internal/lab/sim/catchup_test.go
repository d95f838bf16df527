package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/wire"
)

func TestAStrainedLeaderPacesOnlyAVoterThatItDoesNotNeed(t *testing.T) {
	catchUp := func(strained, needed bool) (took time.Duration) {
		fleet := plainShape()
		fleet.checkpointBytes, fleet.chunkBytes = 64<<20, 2<<20
		scriptIn(t, fleet, 1, func(s scene) {
			leader, away := s.byName["A1"], s.byName["D1"]
			repair := s.network.split([]*site{away}, s.sites)
			command := wire.Encode(&wire.Command{Operations: []*wire.Operation{{Identity: strings.Repeat("x", 100<<10)}}})
			for range 40 {
				leader.members[0].receive("A1", &wire.Envelope{Request: &wire.Request{Command: command}})
				s.runFor(50 * time.Millisecond)
			}
			s.network.breakStreams(away)
			if s.runFor(5 * time.Second); strained {
				for range 2 {
					leader.pause(300 * time.Millisecond)
					s.runFor(500 * time.Millisecond)
				}
			}
			s.runFor(time.Second)
			if repair(); needed {
				s.byName["B1"].crash()
				s.byName["C1"].crash()
			}
			last := s.cell.last()
			took = s.await(time.Minute, "D1 to catch up", func() bool { return away.members[0].core.Applied() >= last })
		})
		return took
	}
	require.Less(t, catchUp(false, false), 3*time.Second)
	require.Greater(t, catchUp(true, false), 6*time.Second)
	require.Less(t, catchUp(true, true), 3*time.Second)
}
