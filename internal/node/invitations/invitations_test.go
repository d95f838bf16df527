package invitations

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/lab/bubble"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/net/transport/transporttest"
	"example.com/kestrel/internal/wire"
)

func TestAnEarlyAnswerIsUsedHoweverSlowTheCellWas(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		attach := &wire.Operation{Kind: &wire.Operation_Attach{Attach: &wire.Attach{}}}
		i := &Invitation{answers: make(chan *wire.InvitationAnswer, 1), lateAt: time.Now().Add(-time.Second)}
		for range 64 {
			i.answers <- &wire.InvitationAnswer{Attach: attach}
			require.Same(t, attach, i.AwaitAttach())
		}
		require.Nil(t, i.AwaitAttach())
	})
}

// The record has no writer while its node waits.
func TestAHandoffSoonGivesUpOnASiteThatDoesNotAnswer(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		hub, layout := transporttest.NewHub(), topologytest.Reference(3, 2)
		defer hub.Close()
		fleet, network := func() *topology.Topology { return layout }, hub.Join("r0-s0")
		caller := route.NewCaller(route.Config{Site: "r0-s0", Network: network, Topology: fleet, Table: route.NewTable()})
		defer caller.Close()
		n := New(Config{Site: "r0-s0", Network: network, Topology: fleet, Caller: caller})
		began := time.Now()
		require.Nil(t, n.Invite("next@r2-s0", "home", "home/key", began.Add(time.Minute), began))
		require.Less(t, time.Since(began), 2*time.Second)
	})
}
