package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/net/transport/transporttest"
	"example.com/kestrel/internal/wire"
)

func TestAnEarlyAnswerIsUsedHoweverSlowTheCellWas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		attach := &wire.Operation{Kind: &wire.Operation_Attach{Attach: &wire.Attach{}}}
		i := &invitation{answers: make(chan *wire.InvitationAnswer, 1), lateAt: time.Now().Add(-time.Second)}
		for range 64 {
			i.answers <- &wire.InvitationAnswer{Attach: attach}
			require.Same(t, attach, i.awaitAttach())
		}
		require.Nil(t, i.awaitAttach())
	})
}

// The record has no writer while its node waits.
func TestAHandoffSoonGivesUpOnASiteThatDoesNotAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hub, layout := transporttest.NewHub(), topologytest.Reference(3, 2)
		defer hub.Close()
		fleet, network := func() *topology.Topology { return layout }, hub.Join("r0-s0")
		caller := route.NewCaller(route.Config{Site: "r0-s0", Network: network, Topology: fleet, Table: route.NewTable()})
		defer caller.Close()
		g := &Server{config: Config{Site: "r0-s0", Network: network, Topology: fleet, Caller: caller}, invitations: map[uint64]chan *wire.InvitationAnswer{}}
		began := time.Now()
		require.Nil(t, g.invite("next@r2-s0", "home", "home/key", began.Add(time.Minute), began))
		require.Less(t, time.Since(began), 2*time.Second)
	})
}
