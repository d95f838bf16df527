package steward

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/wire"
)

func TestAnOnlyVoterFromBeforeTheMapsVotersIsNotInstructed(t *testing.T) {
	leader := func(index uint64, voters ...string) *wire.ReplicaStatus {
		status := &wire.ReplicaStatus{MembersIndex: index}
		for _, site := range voters {
			status.Peers = append(status.Peers, &wire.ReplicaStatus_Peer{Site: site, Voter: true})
		}
		return status
	}
	mapped := &wire.Quorum{Voters: []string{"b"}, MembersIndex: 9}
	require.True(t, leftBehind(leader(1, "a"), mapped))
	require.False(t, leftBehind(leader(12, "a"), mapped), "the map is behind")
	require.False(t, leftBehind(leader(1, "b"), mapped), "the group has no other history")
	require.False(t, leftBehind(leader(1, "a", "b", "c"), mapped), "an operator may have vouched for these")
}
