package server

import (
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestOnlyADiskFromBeforeHostsWereSavedMayLackSome(t *testing.T) {
	require.False(t, savedNoHosts(fstest.MapFS{}))
	for name, want := range map[string]bool{"replicas-v1.log-format-2": true, "replicas-v1.log-format-6": false, "search-roll": false, "search-changes": false} {
		require.Equal(t, want, savedNoHosts(fstest.MapFS{"maps": {}, name: {}}), name)
	}
}
