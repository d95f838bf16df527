package steward

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/control/probe"
	"example.com/kestrel/internal/lab/bubble"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/net/transport"
	"example.com/kestrel/internal/net/transport/transporttest"
	"example.com/kestrel/internal/wire"
)

// prepareMove has a target that stops answering once silent says so.
func prepareMove(t *testing.T, silent func(warmed bool) bool) (ready func(context.Context) error) {
	hub, base, table := transporttest.NewHub(), topologytest.Reference(2, 1), route.NewTable()
	t.Cleanup(hub.Close)
	var warmed atomic.Bool
	prober := func(network transport.Network, replicas ...*wire.ReplicaStatus) *probe.Prober {
		p := probe.New(network, table, func() []*wire.ReplicaStatus { return replicas }, false)
		network.Handle(transport.KindDirectory, func(from string, payload []byte) {
			message := &wire.DirectoryMessage{}
			require.NoError(t, message.UnmarshalVT(payload))
			if len(message.WarmRequests) > 0 {
				warmed.Store(true)
			} else if !silent(warmed.Load()) {
				p.Receive(from, message)
			}
		})
		return p
	}
	target := &wire.Quorum{Group: uint64(firstCell + 1), Voters: []string{"r1-s0"}}
	voters := []*wire.ReplicaStatus_Peer{{Site: "r1-s0", Voter: true, Standing: true}}
	prober(hub.Join("r1-s0"), &wire.ReplicaStatus{Group: target.Group, Leading: true, Leader: "r1-s0", Peers: voters})
	network, layout := hub.Join("r0-s0"), func() *topology.Topology { return base }
	serveCell(t, network, "r0-s0")
	table.Learn(firstCell, []string{"r0-s0"}, 0)
	caller := route.NewCaller(route.Config{Site: "r0-s0", Network: network, Topology: layout, Table: table})
	t.Cleanup(caller.Close)
	s := &Steward{Config: Config{Site: "r0-s0", Network: network, Topology: layout, Caller: caller, Prober: prober(network)}}
	_, err := caller.Stats(t.Context(), firstCell, "")
	require.NoError(t, err)
	return func(ctx context.Context) error {
		_, err := s.readyMove(ctx, firstCell, target)
		return err
	}
}

func TestNoHomeFreezesForATargetThatDiesWhileTheMoveIsPrepared(t *testing.T) {
	for _, dies := range []bool{false, true} {
		bubble.Test(t, func(t *testing.T) {
			ready := prepareMove(t, func(warmed bool) bool { return warmed && dies })
			if err := ready(t.Context()); dies {
				require.ErrorIs(t, err, route.ErrRefused)
			} else {
				require.NoError(t, err)
			}
		})
	}
}

// The time runs out while the target's answer is on its way.
func TestAMoveThatRunsOutOfTimeDoesNotBlameItsTarget(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		ready := prepareMove(t, func(warmed bool) bool {
			if warmed {
				cancel()
			}
			return warmed
		})
		err := ready(ctx)
		require.ErrorIs(t, err, route.ErrRefused)
		require.ErrorContains(t, err, "the time ran out")
	})
}

func TestAMoveThatCanWaitYieldsToAFailoverAndToAMissingVoter(t *testing.T) {
	leader := func(failingOver, lastStands bool) *wire.ReplicaStatus {
		peers := []*wire.ReplicaStatus_Peer{{Site: "a", Voter: true, Standing: true}, {Site: "b", Voter: true, Standing: lastStands}}
		return &wire.ReplicaStatus{Leading: true, FailingOver: failingOver, Peers: peers, Desired: &wire.DesiredVoters{Sites: []string{"a", "b"}}}
	}
	require.True(t, undisturbed(leader(false, true)))
	require.False(t, undisturbed(leader(true, true)))
	require.False(t, undisturbed(leader(false, false)))
	require.False(t, undisturbed(nil))
}
