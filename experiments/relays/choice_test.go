package relays

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/experiments/relays/wire"
)

func TestALostProbeDelaysTheReplacementOfADeadRelayByOneBeat(t *testing.T) {
	replacedAt := func(lostProbes int) time.Duration {
		var c choice
		c.rank([]string{"dead", "spare"})
		for now := period; now < 5*time.Second; now += period {
			asked := false
			c.route(now, []*wire.Renewal{{Session: 1}}, func(site string, _ []*wire.Renewal) { asked = asked || site == "spare" })
			if asked && lostProbes == 0 {
				c.answered(now, "spare", &wire.RenewalMessage{StampUs: stamp(now)})
			} else if asked {
				lostProbes--
			}
			if c.inUse.site == "spare" {
				return now
			}
		}
		return Never
	}
	require.Equal(t, 2*period, replacedAt(0))
	require.Equal(t, 3*period, replacedAt(1))
}
