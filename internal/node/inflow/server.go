package inflow

import (
	"context"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/net/auth"
)

const (
	// Fixed windows spare gRPC the ping with which it would measure the link after every burst.
	connectionWindowBytes = 16 << 20
	// waitingStreams can each have a whole window unread, within the limit on arriving bytes.
	waitingStreams = 32
)

// Server is a gRPC server that meters every call.
type Server struct {
	*grpc.Server
	*Meter
	// Began, if set before the server serves, is told the full name of each call to a method that exists.
	Began func(method string)
	codec encoding.CodecV2
	// clientStreams says of each method whether it has many requests.
	clientStreams map[string]bool
}

// NewServer returns a server that accepts messages of up to [MaxRequestBytes]. The credentials must name each caller.
func NewServer(meter *Meter, codec encoding.CodecV2, security credentials.TransportCredentials, options ...grpc.ServerOption) *Server {
	s := &Server{Meter: meter, codec: codec, clientStreams: map[string]bool{}}
	s.Server = grpc.NewServer(append([]grpc.ServerOption{
		grpc.Creds(meteredCredentials{security, meter}),
		grpc.InTapHandle(s.begin),
		grpc.ForceServerCodecV2(codec),
		grpc.MaxHeaderListSize(MaxHeaderBytes),
		grpc.ReadBufferSize(0),
		grpc.StaticStreamWindowSize(int32(min(meter.limits[arriving]/waitingStreams, connectionWindowBytes))),
		grpc.StaticConnWindowSize(connectionWindowBytes),
	}, options...)...)
	return s
}

// Allow checks the caller's role against a method's full name.
func Allow(ctx context.Context, method string) error {
	if err := auth.From(ctx).MayCall(method); err != nil {
		return kestrelv1.Failure_DENIED.Status(status.Convert(err).Message()).Err()
	}
	return nil
}

// begin runs as a call's headers are read, before it has a goroutine or any of its request.
func (s *Server) begin(ctx context.Context, info *tap.Info) (context.Context, error) {
	streams, known := s.clientStreams[info.FullMethodName]
	if !known {
		return nil, status.Errorf(codes.Unimplemented, "unknown method %.200q", info.FullMethodName)
	}
	if s.Began != nil {
		s.Began(info.FullMethodName)
	}
	if err := Allow(ctx, info.FullMethodName); err != nil {
		return nil, err
	}
	from, _ := peer.FromContext(ctx)
	conn := from.LocalAddr.(localAddr).conn
	if conn.share.identity == "" {
		conn.share.identity = auth.From(ctx).String()
	}
	c := conn.admit(callBytes+weighHeaders(info.Header), streams)
	if c == nil {
		return nil, refusal(streams)
	}
	return context.WithValue(ctx, callKey{}, c), nil
}

// RegisterService implements grpc.ServiceRegistrar. An interceptor would run after the request has come.
func (s *Server) RegisterService(description *grpc.ServiceDesc, service any) {
	metered, prefix := *description, "/"+description.ServiceName+"/"
	metered.Methods, metered.Streams = slices.Clone(metered.Methods), slices.Clone(metered.Streams)
	for i, method := range description.Methods {
		s.clientStreams[prefix+method.MethodName] = false
		metered.Methods[i].Handler = func(service any, ctx context.Context, _ func(any) error, next grpc.UnaryServerInterceptor) (response any, err error) {
			err = s.serve(ctx, nil, func(stream *meteredStream) error {
				if response, err = method.Handler(service, ctx, stream.RecvMsg, next); err != nil {
					return err
				}
				return stream.call.answer(ctx, sizeOf(response))
			})
			return response, err
		}
	}
	for i, method := range description.Streams {
		s.clientStreams[prefix+method.StreamName] = method.ClientStreams
		metered.Streams[i].Handler = func(service any, stream grpc.ServerStream) error {
			return s.serve(stream.Context(), stream, func(stream *meteredStream) error { return method.Handler(service, stream) })
		}
	}
	s.Server.RegisterService(&metered, service)
}

func (s *Server) serve(ctx context.Context, stream grpc.ServerStream, handler func(*meteredStream) error) error {
	c, bytes := callOf(ctx), grpc.ServerTransportStreamFromContext(ctx).(byteStream)
	if err := c.start(func() { _ = bytes.WriteStatus(status.Convert(refusal(c.streams))) }); err != nil {
		return err
	}
	defer c.finish()
	return Abridge(handler(&meteredStream{ServerStream: stream, ctx: ctx, call: c, codec: s.codec, bytes: bytes}))
}
