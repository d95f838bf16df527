package agent

import (
	"context"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
)

// stoppingNode stops the agent in place of answering it, and answers only a last word.
type stoppingNode struct {
	kestrelv1.UnimplementedHostSearchServer
	stop    func()
	retired atomic.Bool
}

func (n *stoppingNode) Report(ctx context.Context, request *kestrelv1.ReportRequest) (*kestrelv1.ReportResponse, error) {
	if request.Hosts[0].Last {
		n.retired.Store(true)
		return &kestrelv1.ReportResponse{}, nil
	}
	n.stop()
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestAnAgentThatIsStoppedWhileItAnnouncesItselfRetires(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	server, node := grpc.NewServer(), &stoppingNode{stop: stop}
	kestrelv1.RegisterHostSearchServer(server, node)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	c, err := client.Dial([]string{listener.Addr().String()})
	require.NoError(t, err)
	defer c.Close()
	host := Agent{Fixed: client.HostReport{ID: "h"}, Log: slog.New(slog.DiscardHandler)}
	require.NoError(t, host.Run(ctx, c, nil))
	require.True(t, node.retired.Load())
}
