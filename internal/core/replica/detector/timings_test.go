package detector

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/shared/limits"
)

func TestTimings(t *testing.T) {
	const oneWay = 125 * time.Millisecond
	require.Less(t, LateAfter+Period+oneWay, HeardFor, "followers that stop resting stay in touch though a heartbeat is lost")
	require.Less(t, TwoMissedAfter+Period+2*oneWay, SuspectAfter, "logs are evened out before anyone stands")
	require.Less(t, probeEvery+Period+2*oneWay, StallingAfter, "an idle leader does not seem to stall")
	require.Less(t, StallingAfter+Period+firstProbeTime, cloggedAfter+SuspectAfter, "a follower that is clogged too knows it before it stands")
	require.Less(t, HeedFor+Period, SuspectAfter)
}

func TestTimingsHoldAtEveryFleetTTL(t *testing.T) {
	for roundTrip := time.Duration(0); limits.LeastFleetTTL(roundTrip) < limits.DefaultTTL; roundTrip += time.Millisecond {
		d := New("own", nil)
		d.SetTTL(limits.LeastFleetTTL(roundTrip))
		require.Less(t, d.Scaled(LateAfter+Period)+roundTrip/2, d.Scaled(HeardFor), "followers stay in touch though a heartbeat is lost")
		require.Less(t, d.Scaled(TwoMissedAfter+Period)+roundTrip, d.Scaled(SuspectAfter), "logs are evened out before anyone stands")
		require.Less(t, Period*5/4, d.Scaled(HeardFor), "a replica that has yet to learn of the setting is heard")
	}
}
