package client

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"example.com/kestrel/api/kestrelv1"
)

// pipedNode counts its streams and the reports that come by them.
type pipedNode struct {
	reportedNode
	streams, piped atomic.Int32
	// swallow, if set, is called in place of an answer.
	swallow atomic.Pointer[context.CancelFunc]
}

func (n *pipedNode) Report(ctx context.Context, request *kestrelv1.ReportRequest) (*kestrelv1.ReportResponse, error) {
	response, err := n.reportedNode.Report(ctx, request)
	response.TakesCompact = true
	return response, err
}

func (n *pipedNode) Reports(stream kestrelv1.HostSearch_ReportsServer) error {
	n.streams.Add(1)
	for {
		request, err := stream.Recv()
		if err != nil {
			return err
		}
		if len(request.Compact) > 0 {
			n.piped.Add(1)
		}
		if swallow := n.swallow.Swap(nil); swallow != nil {
			(*swallow)()
			continue
		}
		response, _ := n.Report(stream.Context(), request)
		if err := stream.Send(response); err != nil {
			return err
		}
	}
}

func TestASteadyReporterKeepsOneStreamUntilAReportGoesUnanswered(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	node, server := &pipedNode{}, grpc.NewServer()
	kestrelv1.RegisterHostSearchServer(server, node)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	c, err := Dial([]string{listener.Addr().String()})
	require.NoError(t, err)
	defer c.Close()

	for range 5 {
		require.NoError(t, c.Report(t.Context(), HostReport{ID: "web"}))
	}
	require.EqualValues(t, 1, node.streams.Load())
	require.EqualValues(t, 4, node.piped.Load())

	ctx, cancel := context.WithCancel(t.Context())
	node.swallow.Store(&cancel)
	require.ErrorIs(t, c.Report(ctx, HostReport{ID: "web"}), ErrUnknown)
	require.NoError(t, c.Report(t.Context(), HostReport{ID: "web"}))
	require.EqualValues(t, 2, node.streams.Load())
}

func TestANodeThatGivesNoStreamFailsNoReport(t *testing.T) {
	c := dialReported(t, &reportedNode{})
	for range 5 {
		require.NoError(t, c.Report(t.Context(), HostReport{ID: "web"}))
		c.nodeClock.takesCompact = true
	}
	require.False(t, c.reportNodes()[0].reports.refused.IsZero())
}
