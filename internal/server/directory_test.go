package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/wire"
)

func TestAStrayReplicaDoesNotCountAgainstReadiness(t *testing.T) {
	mapped := []directory.Placed{{Quorum: &wire.Quorum{Group: 7}}}
	require.True(t, stray(&wire.ReplicaStatus{Group: 8}, mapped))
	require.False(t, stray(&wire.ReplicaStatus{Group: 7}, mapped), "a voter with an empty disk")
	require.False(t, stray(&wire.ReplicaStatus{Group: 8, Leader: "r0-s0"}, mapped), "a learner that the maps lack")
	require.False(t, stray(&wire.ReplicaStatus{Group: 8, Applied: 1}, mapped), "a replica with state")
	require.False(t, stray(&wire.ReplicaStatus{Group: 8, Opening: true}, mapped), "one that is still being read")
}
