package gateway_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/net/auth"
	"example.com/kestrel/internal/net/transport/transporttest"
	"example.com/kestrel/internal/wire"
)

// The connection has room for more than one of these values, and less than two.
func TestAWatchThatIsNotReadHoldsUpNoOtherOnItsConnection(t *testing.T) {
	c := newCluster(t)
	owner := c.open(c.nodes["r0-s1"].addr, client.Controller{Name: "owner"})
	unread, read := owner.hold("east/unread", "first"), owner.hold("east/read", "first")
	conn, err := grpc.NewClient(c.nodes["r1-s1"].addr, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(64<<10))
	require.NoError(t, err)
	defer conn.Close()
	_, err = c.watch(kestrelv1.NewOwnershipClient(conn), &kestrelv1.WatchRequest{Prefix: unread.Key()})
	require.NoError(t, err)
	stream, err := c.watch(kestrelv1.NewOwnershipClient(conn), &kestrelv1.WatchRequest{Prefix: read.Key()})
	require.NoError(t, err)
	_, err = unread.Put(c.ctx, make([]byte, 300<<10))
	require.NoError(t, err)
	for range 3 {
		version, err := read.Put(c.ctx, make([]byte, 300<<10))
		require.NoError(t, err)
		requireVersions(t, stream, read.Key(), version, version)
	}
}

func TestReleasesForASilentCellHoldUpNoOtherOnTheirStream(t *testing.T) {
	t.Run("releases", func(t *testing.T) { getBehindReleases(t, "") })
	t.Run("handoffs", func(t *testing.T) { getBehindReleases(t, "next") })
}

func getBehindReleases(t *testing.T, to string) {
	const releases = 6000
	c := newCluster(t)
	c.open(c.nodes["r0-s1"].addr, client.Controller{Name: "owner"}).hold("west/a", "value")
	api := c.api("r1-s1", auth.Anyone)
	opened, err := api.OpenSession(c.ctx, &kestrelv1.OpenSessionRequest{Name: "releaser"})
	require.NoError(t, err)
	c.hub.Drop(func(m transporttest.Message) bool {
		envelope := &wire.Envelope{}
		return m.From == "r1-s1" && envelope.UnmarshalVT(m.Payload) == nil && envelope.Group == uint64(east)
	})
	request := &kestrelv1.OperateRequest{Session: opened.Session}
	for i := range releases {
		release := &kestrelv1.ReleaseRequest{Key: fmt.Sprint("east/", i), Fence: 1, To: to}
		request.Operations = append(request.Operations, &kestrelv1.Operation{Tag: 1, Kind: &kestrelv1.Operation_Release{Release: release}})
	}
	request.Operations = append(request.Operations, &kestrelv1.Operation{Tag: 2, Kind: &kestrelv1.Operation_Get{Get: &kestrelv1.GetRequest{Key: "west/a"}}})
	stream, err := api.Operate(c.ctx)
	require.NoError(t, err)
	require.NoError(t, stream.Send(request))
	response, err := stream.Recv()
	require.NoError(t, err)
	require.Equal(t, "value", string(response.Results[0].Record.GetValue()), "the get waited for the releases")
}
