package serving

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTimings(t *testing.T) {
	require.Less(t, 3*readRetry, readTimeout, "a read outlives lost requests")
}
