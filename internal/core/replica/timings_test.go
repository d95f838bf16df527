package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/replica/detector"
	"example.com/kestrel/internal/core/replica/replication"
)

func TestTimings(t *testing.T) {
	const oneWay = 125 * time.Millisecond
	require.Less(t, maxBatchDelay+commitDelay+2*oneWay, detector.StallingAfter, "held entries do not look like a stall")
	require.Less(t, replication.MaxPause+2*oneWay, chunkRetry, "a paced chunk is not asked for again")
	require.Less(t, 3*chunkRetry, snapshotPatience, "a snapshot outlives lost requests")
}
