package inflow

import (
	"context"
	"encoding/binary"
	"errors"
	"io"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"example.com/kestrel/internal/shared/buffers"
)

const (
	// A message's header is a flag for compression and its length.
	messageHeaderBytes = 5
	// pieceBytes is how much of a message is read at a time. gRPC opens a stream's window by what is asked for.
	pieceBytes = 256 << 10
)

// byteStream is gRPC's own stream. Below RecvMsg, a message can be weighed before it is decoded, and
// another goroutine may end a call that is still receiving.
type byteStream interface {
	WriteStatus(*status.Status) error
	ReadMessageHeader(header []byte) error
	Read(bytes int) (mem.BufferSlice, error)
}

// meteredStream charges a call's messages. That of a unary call can only receive.
type meteredStream struct {
	grpc.ServerStream
	ctx    context.Context
	call   *call
	codec  encoding.CodecV2
	bytes  byteStream
	header [messageHeaderBytes]byte
}

// RecvMsg ends the charge for the message before, of which a handler that keeps a part must charge
// that itself. It ends the call if it fails, as gRPC's does.
func (s *meteredStream) RecvMsg(message any) error {
	s.call.meter.mu.Lock()
	s.call.forgetRequest()
	s.call.meter.mu.Unlock()
	err := s.receive(message.(proto.Message))
	if errors.Is(err, io.EOF) && !s.call.streams {
		err = status.Error(codes.Internal, "the call has no request")
	}
	if err != nil && !errors.Is(err, io.EOF) {
		_ = s.bytes.WriteStatus(status.Convert(err))
	}
	return err
}

func (s *meteredStream) receive(message proto.Message) error {
	whole, err := s.read()
	if err != nil {
		return err
	}
	defer whole.Free()
	weight, err := weigh(whole.ReadOnlyData(), message)
	if err == nil {
		err = s.call.accept(s.ctx, int64(messageHeaderBytes+whole.Len()), weight)
	} else if s.call.streams {
		// A reason could be taken to hold for the stream's earlier messages.
		err = status.Errorf(codes.Internal, "cannot decode a message: %v", err)
	}
	if err != nil {
		return err
	}
	if err := s.codec.Unmarshal(mem.BufferSlice{whole}, message); err != nil {
		return status.Errorf(codes.Internal, "cannot decode a message: %v", err)
	}
	return nil
}

func (s *meteredStream) read() (mem.Buffer, error) {
	if err := s.bytes.ReadMessageHeader(s.header[:]); err != nil {
		return nil, err
	}
	length := int64(binary.BigEndian.Uint32(s.header[1:]))
	if s.header[0] != 0 {
		return nil, status.Error(codes.Unimplemented, "the node takes no compressed messages")
	} else if length > MaxRequestBytes {
		return nil, status.Errorf(codes.ResourceExhausted, "a message of %d bytes is over the limit of %d", length, MaxRequestBytes)
	}
	var data mem.BufferSlice
	defer func() { data.Free() }()
	for left := int(length); left > 0; left -= pieceBytes {
		piece, err := s.bytes.Read(min(left, pieceBytes))
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return nil, status.Error(codes.Internal, "the stream ended within a message")
		} else if err != nil {
			return nil, err
		}
		if data == nil {
			data = piece
		} else {
			data = append(data, piece...)
		}
	}
	return data.MaterializeToBuffer(buffers.Pool{}), nil
}

func (s *meteredStream) SendMsg(message any) error {
	if err := s.call.answer(s.ctx, sizeOf(message)); err != nil {
		return err
	}
	return s.ServerStream.SendMsg(message)
}

func sizeOf(message any) int64 {
	if generated, fast := message.(interface{ SizeVT() int }); fast {
		return int64(messageHeaderBytes + generated.SizeVT())
	}
	return int64(messageHeaderBytes + proto.Size(message.(proto.Message)))
}
