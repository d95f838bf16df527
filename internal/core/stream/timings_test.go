package stream

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/shared/limits"
)

func TestTimingsFitTogether(t *testing.T) {
	for reason, ordered := range map[string][]time.Duration{
		"a replica tells of a new leader until it is next asked":   {pingPeriod, maxPingPause, NoticeFor},
		"a subscription outlives a lost renewal":                   {2 * renewPeriod, KeptFor},
		"a node leaves an idle stream before its leader does":      {freshFor + limits.RequestTimeout, KeptFor},
		"pings come before any call is repeated":                   {grain, restTime, 2 * lateAfter, resendAfter, resendBulkAfter},
		"a request outlasts a slow way, a proxy and another try":   {2*bulkPatience + maxPingPause + earlyFor, limits.RequestTimeout},
		"peers can miss a replica before its subscribers leave it": {presumedDeadAfter + pingPeriod, bulkPatience},
	} {
		require.IsNonDecreasing(t, ordered, reason)
	}
}
