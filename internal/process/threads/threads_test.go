package threads

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/strain"
)

func TestOnlyASwampedNodeThatNobodyHasLimitedTakesMoreThreadsThanCores(t *testing.T) {
	cores, swamped := runtime.NumCPU(), strain.Reading{Starved: true, Full: true}
	require.Equal(t, max(cores, swampedThreads), nodeWidth(cores, swamped))
	require.Equal(t, cores-1, nodeWidth(cores-1, swamped))
	require.Equal(t, cores, nodeWidth(cores, strain.Reading{Starved: true}))
}
