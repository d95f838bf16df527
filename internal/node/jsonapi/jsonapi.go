// Package jsonapi serves a gRPC server's own services as HTTP/JSON, in grpc-gateway's format.
//
// It calls their handlers in the HTTP request's context, so they see the same caller and apply the
// same rules as over gRPC. Generated gateways cannot do that for streams, such as search.
package jsonapi

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/node/inflow"
	"example.com/kestrel/internal/shared/limits"
)

const (
	schema = "kestrel.v1."
	// maxBodyBytes fits the largest batch in base64.
	maxBodyBytes = 2 * limits.BatchBytes
	// readPatience is how long a client may take to read a large answer before the call is cut.
	readPatience = time.Minute
	// heartbeatHeader asks for an empty line each heartbeatPeriod on a stream, by whose absence a
	// client knows that its connection is dead.
	heartbeatHeader = "Kestrel-Heartbeat"
	heartbeatPeriod = time.Second
)

var format = &runtime.JSONPb{MarshalOptions: protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}}

// Server is a gRPC server whose public services also answer POST /v1/SERVICE/METHOD.
type Server struct {
	*inflow.Server
	web     *http.ServeMux
	gateway *runtime.ServeMux
}

// Wrap adds to web each public method that is registered from now on, unless its client streams.
func Wrap(web *http.ServeMux, server *inflow.Server) *Server {
	return &Server{server, web, runtime.NewServeMux()}
}

// RegisterService implements grpc.ServiceRegistrar.
func (s *Server) RegisterService(description *grpc.ServiceDesc, service any) {
	s.Server.RegisterService(description, service)
	name, public := strings.CutPrefix(description.ServiceName, schema)
	if !public {
		return
	}
	handle := func(method string, serve func(*call)) {
		s.handle("POST /v1/"+name+"/"+method, "/"+description.ServiceName+"/"+method, serve)
	}
	for _, method := range description.Methods {
		handle(method.MethodName, func(c *call) {
			response, err := method.Handler(service, c.Context(), c.RecvMsg, nil)
			if err != nil {
				runtime.HTTPError(c.Context(), s.gateway, format, c.writer, c.request, inflow.Abridge(err))
				return
			}
			runtime.ForwardResponseMessage(c.Context(), s.gateway, format, c.writer, c.request, response.(proto.Message))
		})
	}
	for _, method := range description.Streams {
		if !method.ClientStreams {
			handle(method.StreamName, func(c *call) { s.stream(c, func() error { return method.Handler(service, c) }) })
		}
	}
}

func (s *Server) handle(pattern, method string, serve func(*call)) {
	s.web.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithCancel(runtime.NewServerMetadataContext(r.Context(), runtime.ServerMetadata{}))
		defer cancel()
		r = r.WithContext(ctx)
		r.Body = http.MaxBytesReader(w, r.Body, maxBodyBytes)
		serve(&call{method: method, writer: impatientWriter{w}, request: r, cancel: cancel})
	})
}

// impatientWriter ends a call whose client leaves a large answer unread.
type impatientWriter struct{ http.ResponseWriter }

func (w impatientWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w impatientWriter) Write(data []byte) (int, error) {
	if len(data) >= limits.LargeAnswerBytes {
		control := http.NewResponseController(w)
		_ = control.SetWriteDeadline(time.Now().Add(readPatience))
		defer control.SetWriteDeadline(time.Time{}) //nolint:errcheck // Only a closed connection refuses.
	}
	return w.ResponseWriter.Write(data)
}

// stream writes each message of a handler as a line of JSON.
func (s *Server) stream(c *call, handler func() error) {
	messages := make(chan proto.Message)
	c.messages, c.written = messages, make(chan struct{}, 1)
	var outcome error
	go func() {
		defer close(messages)
		outcome = handler()
	}()
	var heartbeats <-chan time.Time
	if c.request.Header.Get(heartbeatHeader) != "" {
		heartbeats = time.Tick(heartbeatPeriod)
	}
	// A proxy such as nginx would otherwise hold heartbeats and events back until its buffer is full.
	c.writer.Header().Set("X-Accel-Buffering", "no")
	writing := false
	runtime.ForwardResponseStream(c.Context(), s.gateway, format, c.writer, c.request, func() (proto.Message, error) {
		if writing {
			c.written <- struct{}{}
		}
		for {
			select {
			case message, open := <-messages:
				if writing = open; open {
					return message, nil
				}
				return nil, cmp.Or(inflow.Abridge(outcome), io.EOF)
			case <-heartbeats:
				c.heartbeat()
			}
		}
	})
	c.cancel()
	close(c.written)
	for range messages {
		continue
	}
}

// call is one HTTP request, seen as a grpc.ServerStream.
type call struct {
	method   string
	writer   http.ResponseWriter
	request  *http.Request
	cancel   context.CancelFunc
	messages chan<- proto.Message
	written  chan struct{}
	received atomic.Bool
}

// heartbeat waits for the whole request, since an HTTP/1 server stops reading once it answers. A
// failed write ends the request's context.
func (c *call) heartbeat() {
	if c.received.Load() {
		c.writer.Header().Set("Content-Type", format.ContentType(nil))
		_, _ = io.WriteString(c.writer, "\n")
		_ = http.NewResponseController(c.writer).Flush()
	}
}

func (c *call) Context() context.Context   { return c.request.Context() }
func (*call) SetHeader(metadata.MD) error  { return nil }
func (*call) SendHeader(metadata.MD) error { return nil }
func (*call) SetTrailer(metadata.MD)       {}

// RecvMsg refuses an unknown field: ignoring a misspelt "expected_version" would drop a condition.
func (c *call) RecvMsg(message any) error {
	body, err := inflow.ReadJSON(c.writer, c.request, c.method)
	c.received.Store(true)
	switch _, refused := status.FromError(err); {
	case err != nil && refused:
		return err
	case errors.As(err, new(*http.MaxBytesError)):
		return invalidf("the request is over the limit of %d bytes", maxBodyBytes)
	case err == nil && len(body) > 0:
		err = protojson.Unmarshal(bytes.TrimPrefix(body, []byte("\ufeff")), message.(proto.Message))
	}
	if err != nil {
		return invalidf("malformed request: %v", err)
	}
	return nil
}

func invalidf(format string, args ...any) error {
	return kestrelv1.Failure_INVALID.Status(fmt.Sprintf(format, args...)).Err()
}

// SendMsg returns once the message is written, so that a handler knows what its client has yet to take.
func (c *call) SendMsg(message any) error {
	select {
	case c.messages <- message.(proto.Message):
		<-c.written
		return nil
	case <-c.Context().Done():
		return status.FromContextError(c.Context().Err()).Err()
	}
}
