package gateway_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/net/transport"
	"example.com/kestrel/internal/net/transport/transporttest"
	"example.com/kestrel/internal/wire"
)

// The owner is at r0-s1, whose door to the next owner's site, r2-s0, is r2-s1.
func TestHandoffToAStrangerTakesWhicheverWayIsOpen(t *testing.T) {
	for name, lost := range map[string]func(m transporttest.Message, message *wire.StandbyMessage) bool{
		"only the door": func(m transporttest.Message, _ *wire.StandbyMessage) bool {
			return m.From == "r0-s1" && m.To == "r2-s0"
		},
		"a dead door": func(m transporttest.Message, _ *wire.StandbyMessage) bool { return m.To == "r2-s1" },
		"no early answer": func(_ transporttest.Message, message *wire.StandbyMessage) bool {
			return message.InvitationAnswer.GetAttach() != nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			lease := c.open(c.nodes["r0-s1"].addr, client.Controller{Name: "owner"}).hold("east/a", "passed")
			next := c.open(c.nodes["r2-s0"].addr, client.Controller{Name: "next"})
			c.hub.Drop(func(m transporttest.Message) bool {
				message := &wire.StandbyMessage{}
				return m.Kind == transport.KindStandby && message.UnmarshalVT(m.Payload) == nil && lost(m, message)
			})
			require.NoError(t, lease.Handoff(c.ctx, "next@r2-s0"))
			granted := next.awaitPush()
			value, _ := granted.Value()
			require.Equal(t, "passed", string(value))
			require.Greater(t, granted.Fence(), lease.Fence())
			_, err := granted.Put(c.ctx, nil)
			require.NoError(t, err)
		})
	}
}

func TestHandoffDoesNotWaitForTheStrangersOwnAttach(t *testing.T) {
	c := newCluster(t)
	lease := c.open(c.nodes["r0-s1"].addr, client.Controller{Name: "owner"}).hold("east/a", "passed")
	next := c.open(c.nodes["r2-s1"].addr, client.Controller{Name: "next"})
	c.hub.Drop(func(m transporttest.Message) bool {
		return m.From == "r2-s1" && (m.Kind == transport.KindGroup || m.Kind == transport.KindProxy)
	})
	require.NoError(t, lease.Handoff(c.ctx, "next@r2-s1"))
	c.hub.Drop(nil)
	require.Greater(t, next.awaitPush().Fence(), lease.Fence())
}

func TestHandoffPastADeadDoorDoesNotWaitForTheStrangersOwnAttach(t *testing.T) {
	c := newCluster(t)
	lease := c.open(c.nodes["r0-s1"].addr, client.Controller{Name: "owner"}).hold("east/a", "passed")
	next := c.open(c.nodes["r2-s1"].addr, client.Controller{Name: "next"})
	c.hub.Drop(func(m transporttest.Message) bool {
		message := &wire.StandbyMessage{}
		early := m.Kind == transport.KindStandby && message.UnmarshalVT(m.Payload) == nil && message.Invitation.GetEarly()
		return early || m.From == "r2-s1" && (m.Kind == transport.KindGroup || m.Kind == transport.KindProxy)
	})
	require.NoError(t, lease.Handoff(c.ctx, "next@r2-s1"))
	c.hub.Drop(nil)
	require.Greater(t, next.awaitPush().Fence(), lease.Fence())
}
