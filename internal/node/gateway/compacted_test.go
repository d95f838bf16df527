package gateway_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/net/auth"
	"example.com/kestrel/internal/net/transport"
	"example.com/kestrel/internal/net/transport/transporttest"
	"example.com/kestrel/internal/wire"
)

func TestWatchAsksOtherVotersForChangesThatTheNearestLacks(t *testing.T) {
	c := newCluster(t)
	lease := c.open(c.nodes["r0-s1"].addr, client.Controller{Name: "owner"}).hold("east/watched", "before")
	api := c.api("r1-s1", auth.Anyone)
	watch, err := api.Watch(c.ctx, &kestrelv1.WatchRequest{Prefix: "east/w"})
	require.NoError(t, err)
	started, err := watch.Recv()
	require.NoError(t, err)
	version, err := lease.Put(c.ctx, []byte("after"))
	require.NoError(t, err)

	// The nearest voter answers as one does that has just copied a snapshot.
	c.hub.Drop(func(m transporttest.Message) bool {
		envelope, query := &wire.Envelope{}, &wire.Query{}
		if m.To != "r2-s0" || m.Kind != transport.KindGroup || envelope.UnmarshalVT(m.Payload) != nil ||
			query.UnmarshalVT(envelope.Request.GetQuery()) != nil || query.GetWatch() == nil {
			return false
		}
		reply := &wire.Reply{Id: envelope.Request.Id, Group: envelope.Group, Leader: "r0-s0", Body: wire.Encode(&wire.Answer{Code: wire.Code_COMPACTED})}
		go c.nodes[m.To].network.Send(m.From, transport.LaneRequest, transport.KindReply, wire.Encode(reply))
		return true
	})
	resumed, err := c.api("r2-s1", auth.Anyone).Watch(c.ctx, &kestrelv1.WatchRequest{Prefix: "east/w", After: &started.Revision})
	require.NoError(t, err)
	requireVersions(t, resumed, lease.Key(), version, version)
}
