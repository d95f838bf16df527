package kestrelv1

import (
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"

	"example.com/kestrel/internal/shared/buffers"
)

// Codec is gRPC's protobuf codec with generated code for a session's streams and search. The
// bytes are the same, so either end may use it alone.
type Codec struct{}

type generated interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
}

var pool buffers.Pool

// fast has a case for each type, because an assertion to an interface searches a table at run time.
func fast(message any) (generated, bool) {
	switch m := message.(type) {
	case *OperateRequest:
		return m, true
	case *OperateResponse:
		return m, true
	case *RenewRequest:
		return m, true
	case *RenewResponse:
		return m, true
	case *EventsResponse:
		return m, true
	case *ListResponse:
		return m, true
	case *WatchResponse:
		return m, true
	case *ReportRequest:
		return m, true
	case *ReportResponse:
		return m, true
	case *SearchRequest:
		return m, true
	case *FeedResponse:
		return m, true
	case *SearchPage:
		return m, true
	}
	return nil, false
}

// Name implements encoding.CodecV2.
func (Codec) Name() string { return proto.Name }

// Marshal implements encoding.CodecV2.
func (Codec) Marshal(message any) (mem.BufferSlice, error) {
	m, ok := fast(message)
	if !ok {
		return encoding.GetCodecV2(proto.Name).Marshal(message)
	}
	size := m.SizeVT()
	if mem.IsBelowBufferPoolingThreshold(size) {
		buffer := make([]byte, size)
		_, err := m.MarshalToSizedBufferVT(buffer)
		return mem.BufferSlice{mem.SliceBuffer(buffer)}, err
	}
	buffer := pool.Get(size)
	_, err := m.MarshalToSizedBufferVT(*buffer)
	return mem.BufferSlice{mem.NewBuffer(buffer, pool)}, err
}

// Unmarshal implements encoding.CodecV2.
func (Codec) Unmarshal(data mem.BufferSlice, message any) error {
	m, ok := fast(message)
	if !ok {
		return encoding.GetCodecV2(proto.Name).Unmarshal(data, message)
	}
	// Events are mostly values, so their fields share one copy. Whoever keeps a key must clone it.
	// Requests do not: a small operation that waits would keep its whole message.
	if m, shared := message.(*EventsResponse); shared {
		return m.UnmarshalVTUnsafe(data.Materialize())
	}
	buffer := data.MaterializeToBuffer(pool)
	defer buffer.Free()
	return m.UnmarshalVT(buffer.ReadOnlyData())
}
