package cli_test

import (
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.com/kestrel/api/kestrelv1"
)

// forgetfulNode forgets a site as soon as its drain has begun.
type forgetfulNode struct {
	kestrelv1.UnimplementedAdminServer
	kestrelv1.UnimplementedOwnershipServer
	remaining uint64
}

func (*forgetfulNode) DrainSite(_ context.Context, request *kestrelv1.DrainSiteRequest) (*kestrelv1.Progress, error) {
	if request.Watch {
		return nil, status.Error(codes.NotFound, "there is no such site")
	}
	return &kestrelv1.Progress{Detail: "it still holds 1 replica"}, nil
}

func (n *forgetfulNode) Drain(_ context.Context, request *kestrelv1.DrainRequest) (*kestrelv1.DrainResponse, error) {
	if !request.Watch {
		return nil, status.Error(codes.InvalidArgument, "unknown site")
	}
	return &kestrelv1.DrainResponse{Remaining: n.remaining}, nil
}

func TestTheDrainOfASiteThatIsRetiredMeanwhileWaitsOnlyForItsRecords(t *testing.T) {
	for _, test := range []struct {
		remaining uint64
		exit      int
		says      string
	}{{0, 0, "hold 0 records"}, {1, 5, "hold 1 record"}} {
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		require.NoError(t, err)
		server, node := grpc.NewServer(), &forgetfulNode{remaining: test.remaining}
		kestrelv1.RegisterAdminServer(server, node)
		kestrelv1.RegisterOwnershipServer(server, node)
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Stop)
		out, exit := runIn(t, t.TempDir(), "admin drain old --wait 3s --addr "+listener.Addr().String())
		require.Equal(t, test.exit, exit, out)
		require.Contains(t, out, "site old has been retired")
		require.Contains(t, out, test.says)
	}
}
