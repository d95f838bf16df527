package inflow

import (
	"encoding/binary"
	"errors"
	"io"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
)

const (
	// pieceBytes is how much of a message is charged and read at a time.
	pieceBytes = 64 << 10
	// ordinaryBytes is what a connection's streams may always hold: more than the libraries put in a
	// message of small operations, so that others' floods cost a session nothing.
	ordinaryBytes = 512 << 10
)

// errStreamsFull has no reason REFUSED, which a client could take to hold for the stream's earlier messages.
var errStreamsFull = status.Error(codes.ResourceExhausted, "this node is receiving too many large messages on streams at once")

// byteStream is gRPC's own stream. Below RecvMsg, a message's length is known before it has come.
type byteStream interface {
	answerer
	ReadMessageHeader(header []byte) error
	Read(bytes int) (mem.BufferSlice, error)
}

// clientStream is a call with many requests. It may wait long for the next one, so it cannot be
// charged with all that its connection reads meanwhile.
type clientStream struct {
	grpc.ServerStream
	server *Server
	conn   *conn
	bytes  byteStream
	// header is a flag for compression and the message's length.
	header [5]byte
}

func (s *Server) clientStream(stream grpc.ServerStream) *clientStream {
	ctx := stream.Context()
	return &clientStream{
		ServerStream: stream, server: s,
		conn: ctx.Value(requestKey{}).(*request).conn, bytes: grpc.ServerTransportStreamFromContext(ctx).(byteStream),
	}
}

// RecvMsg ends the call if it fails, as gRPC's does.
func (s *clientStream) RecvMsg(message any) error {
	err := s.receive(message)
	if err != nil && !errors.Is(err, io.EOF) {
		_ = s.bytes.WriteStatus(status.Convert(err))
	}
	return err
}

func (s *clientStream) receive(message any) error {
	if err := s.bytes.ReadMessageHeader(s.header[:]); err != nil {
		return err
	}
	length, held := int64(binary.BigEndian.Uint32(s.header[1:])), int64(0)
	if s.header[0] != 0 {
		return status.Error(codes.Unimplemented, "the node takes no compressed messages")
	} else if length > MaxRequestBytes {
		return status.Errorf(codes.ResourceExhausted, "a message of %d bytes is over the limit of %d", length, MaxRequestBytes)
	}
	var data mem.BufferSlice
	defer func() {
		data.Free()
		s.charge(-held)
	}()
	for held < length {
		next := min(length-held, pieceBytes)
		if held += next; !s.charge(next) {
			return errStreamsFull
		}
		piece, err := s.bytes.Read(int(next))
		if errors.Is(err, io.EOF) {
			return status.Error(codes.Internal, "the stream ended within a message")
		} else if err != nil {
			return err
		}
		if data == nil {
			data = piece
		} else {
			data = append(data, piece...)
		}
	}
	if err := s.server.codec.Unmarshal(data, message); err != nil {
		return status.Errorf(codes.Internal, "cannot decode a message: %v", err)
	}
	return nil
}

// charge adds to the counts, and reports whether the stream may go on.
func (s *clientStream) charge(added int64) bool {
	all, own := s.server.streaming.Add(added), s.conn.streaming.Add(added)
	return all <= s.server.limit() || own <= ordinaryBytes
}
