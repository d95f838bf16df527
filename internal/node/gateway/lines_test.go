package gateway_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/net/auth"
	"example.com/kestrel/internal/net/transport/transporttest"
	"example.com/kestrel/internal/wire"
)

// With the allowance for their values, the acquires need more memory than any node has for them.
func TestAcquiresThatWaitForOneCellHoldUpNoOther(t *testing.T) {
	const acquires, otherTag = 2500, 1 << 20
	c := newCluster(t)
	api := c.api("r1-s1", auth.Anyone)
	request := &kestrelv1.OperateRequest{Session: c.session(api, "many")}
	c.hub.Drop(func(m transporttest.Message) bool {
		envelope := &wire.Envelope{}
		return m.From == "r1-s1" && envelope.UnmarshalVT(m.Payload) == nil && envelope.Group == uint64(east)
	})
	acquire := func(tag uint64, key string) {
		request.Operations = append(request.Operations, &kestrelv1.Operation{Tag: tag, Kind: &kestrelv1.Operation_Acquire{Acquire: &kestrelv1.AcquireRequest{Key: key}}})
	}
	for i := range uint64(acquires) {
		acquire(i, fmt.Sprint("east/", i))
	}
	acquire(otherTag, "west/a")
	stream, err := api.Operate(c.ctx)
	require.NoError(t, err)
	require.NoError(t, stream.Send(request))
	require.NoError(t, stream.CloseSend())
	response, err := stream.Recv()
	require.NoError(t, err)
	require.EqualValues(t, otherTag, response.Results[0].Tag)
	require.NotNil(t, response.Results[0].Acquire.GetGrant())

	c.hub.Drop(nil)
	answered := len(response.Results) - 1
	for answered < acquires {
		response, err = stream.Recv()
		require.NoError(t, err, "the stream ended before its line")
		answered += len(response.Results)
	}
}
