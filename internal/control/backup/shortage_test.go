package backup

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/control/steward"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/net/transport/transporttest"
)

func TestAnInterruptedCheckForSpaceIsAnError(t *testing.T) {
	fleet := func() *topology.Topology { return topologytest.Reference(1, 1) }
	caller := route.NewCaller(route.Config{Site: "r0-s0", Network: transporttest.NewHub().Join("r0-s0"), Topology: fleet, Table: route.NewTable()})
	defer caller.Close()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.Error(t, (&Keeper{Steward: &steward.Steward{Config: steward.Config{Caller: caller}}}).checkShortage(ctx, group.Cell(1, 1)))
}
