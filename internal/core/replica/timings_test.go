package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
