package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/replica/detector"
)

func TestTimings(t *testing.T) {
	const oneWay = 125 * time.Millisecond
	require.Less(t, maxHold+commitDelay+2*oneWay, detector.StallingAfter, "held entries do not look like a stall")
	require.Less(t, 3*readRetry, readTimeout, "a read outlives lost requests")
	require.Less(t, 3*chunkRetry, snapshotPatience, "so does a snapshot")
}
