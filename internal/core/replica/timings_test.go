package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/shared/limits"
)

func TestTimings(t *testing.T) {
	const oneWay = 125 * time.Millisecond
	require.Less(t, lateAfter+TickPeriod+oneWay, HeardFor, "followers that stop resting stay in touch though a heartbeat is lost")
	require.Less(t, missedAfter+TickPeriod+2*oneWay, suspectAfter, "logs are evened out before anyone stands")
	require.Less(t, probeEvery+TickPeriod+2*oneWay, stallingAfter, "an idle leader does not seem to stall")
	require.Less(t, stallingAfter+TickPeriod+firstProbeTime, cloggedAfter+suspectAfter, "a follower that is clogged too knows it before it stands")
	require.Less(t, heedFor+TickPeriod, suspectAfter)
	require.Less(t, maxHold+commitDelay+2*oneWay, stallingAfter, "held entries do not look like a stall")
	require.Less(t, 3*readRetry, readTimeout, "a read outlives lost requests")
	require.Less(t, 3*chunkRetry, snapshotPatience, "so does a snapshot")
}

func TestTimingsHoldAtEveryFleetTTL(t *testing.T) {
	for roundTrip := time.Duration(0); limits.LeastFleetTTL(roundTrip) < limits.DefaultTTL; roundTrip += time.Millisecond {
		r := &Replica{Config: Config{TTL: func() time.Duration { return limits.LeastFleetTTL(roundTrip) }}}
		r.followTTL()
		require.Less(t, r.Scaled(lateAfter+TickPeriod)+roundTrip/2, r.Scaled(HeardFor), "followers stay in touch though a heartbeat is lost")
		require.Less(t, r.Scaled(missedAfter+TickPeriod)+roundTrip, r.Scaled(suspectAfter), "logs are evened out before anyone stands")
		require.Less(t, TickPeriod*5/4, r.Scaled(HeardFor), "a replica that has yet to learn of the setting is heard")
	}
}
