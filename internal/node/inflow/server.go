package inflow

import (
	"context"
	"net"
	"slices"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/tap"
)

// Server is a gRPC server that meters the requests of every call.
type Server struct {
	*grpc.Server
	Meter
	codec countingCodec
	// streaming is what calls with many requests hold. It has a limit of its own, so that a flood of
	// single requests ends no session's stream.
	streaming atomic.Int64
}

// NewServer returns a server that accepts messages of up to [MaxRequestBytes].
func NewServer(codec encoding.CodecV2, options ...grpc.ServerOption) *Server {
	own := []grpc.ServerOption{grpc.MaxRecvMsgSize(MaxRequestBytes), grpc.ForceServerCodecV2(countingCodec{codec}), grpc.InTapHandle(begin)}
	return &Server{Server: grpc.NewServer(append(own, options...)...), codec: countingCodec{codec}}
}

// Listener meters a port. The server must serve no connection that did not come through one.
func (s *Server) Listener(listener net.Listener) net.Listener {
	return meteredListener{listener, &s.Meter}
}

// RegisterService implements grpc.ServiceRegistrar. An interceptor would run after the request has come.
func (s *Server) RegisterService(description *grpc.ServiceDesc, service any) {
	metered := *description
	metered.Methods, metered.Streams = slices.Clone(metered.Methods), slices.Clone(metered.Streams)
	for i, method := range description.Methods {
		metered.Methods[i].Handler = func(service any, ctx context.Context, decode func(any) error, next grpc.UnaryServerInterceptor) (any, error) {
			response, err := method.Handler(service, ctx, func(message any) error { return receive(ctx, decode, message) }, next)
			return response, Abridge(err)
		}
	}
	for i, method := range description.Streams {
		metered.Streams[i].Handler = func(service any, stream grpc.ServerStream) error {
			if method.ClientStreams {
				return Abridge(method.Handler(service, s.clientStream(stream)))
			}
			return Abridge(method.Handler(service, meteredStream{stream}))
		}
	}
	s.Server.RegisterService(&metered, service)
}

type meteredStream struct{ grpc.ServerStream }

func (s meteredStream) RecvMsg(message any) error {
	return receive(s.Context(), s.ServerStream.RecvMsg, message)
}

type requestKey struct{}

// begin runs as a call's header is read. Megabytes may follow before its handler gets to run.
func begin(ctx context.Context, _ *tap.Info) (context.Context, error) {
	from, _ := peer.FromContext(ctx)
	return context.WithValue(ctx, requestKey{}, from.LocalAddr.(localAddr).conn.begin()), nil
}

func receive(ctx context.Context, decode func(any) error, message any) error {
	r := ctx.Value(requestKey{}).(*request)
	r.call, r.message = grpc.ServerTransportStreamFromContext(ctx).(answerer), message
	return r.conn.receive(r, decode)
}

type meteredListener struct {
	net.Listener
	meter *Meter
}

func (l meteredListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &conn{Conn: accepted, meter: l.meter}, nil
}
