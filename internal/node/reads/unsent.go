package reads

import (
	"context"
	"io"
	"runtime"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/peer"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/process/budget"
	"example.com/kestrel/internal/shared/buffers"
	"example.com/kestrel/internal/shared/sleep"
)

const (
	// An answer in JSON takes this many times its size: the message waits as well as its text.
	jsonWeight = 3
	// gRPC tells of the end of no buffer that is much smaller than this.
	leastBufferBytes = 2 << 10
)

// readAnswer is a message that counts against its client's share until it has left the node.
type readAnswer interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// Codec is the API's codec for a server. It tells when an answer to a read has left the node: gRPC
// queues a stream's first message whatever its size, and so bounds nothing for slow readers.
type Codec struct {
	kestrelv1.Codec
	// awaited holds, for each answer on its way here, what to call once it has left.
	awaited sync.Map
}

// Marshal implements encoding.CodecV2.
func (c *Codec) Marshal(message any) (mem.BufferSlice, error) {
	switch message.(type) {
	case *kestrelv1.GetResponse, *kestrelv1.ListResponse, *kestrelv1.WatchResponse, *kestrelv1.FeedResponse, *kestrelv1.SearchPage:
		if sent, awaited := c.awaited.LoadAndDelete(message); awaited {
			return marshalAwaited(message.(readAnswer), sent.(func()))
		}
	}
	return c.Codec.Marshal(message)
}

// Await has sent called once the last message of a call has left the node, or is lost.
func (c *Codec) Await(call context.Context, message any, sent func()) {
	c.awaited.Store(message, sent)
	context.AfterFunc(call, func() {
		if _, unsent := c.awaited.LoadAndDelete(message); unsent {
			sent()
		}
	})
}

func marshalAwaited(message readAnswer, sent func()) (mem.BufferSlice, error) {
	size := message.SizeVT()
	data := buffers.Pool{}.Get(max(size, leastBufferBytes))
	*data = (*data)[:size]
	if _, err := message.MarshalToSizedBufferVT(*data); err != nil {
		sent()
		return nil, err
	}
	// gRPC does not promise to free what a broken connection still held.
	lost := runtime.AddCleanup(data, func(sent func()) { sent() }, sent)
	return mem.BufferSlice{mem.NewBuffer(data, onFree{lost: lost, sent: sent})}, nil
}

// onFree is a mem.BufferPool that hears of its one buffer's end.
type onFree struct {
	buffers.Pool
	lost runtime.Cleanup
	sent func()
}

func (f onFree) Put(buffer *[]byte) {
	f.lost.Stop()
	f.Pool.Put(buffer)
	f.sent()
}

// reader is the client of a read.
type reader struct {
	identity, connection string
	// codec is set if answers pass through it, and json if they become text.
	codec *Codec
	json  bool
	// socket, if known, is closed when the client's unread answers starve others.
	socket io.Closer
}

func (s *Server) readerOf(ctx context.Context, who caller) reader {
	to := reader{identity: who.name, connection: who.connection, json: grpc.ServerTransportStreamFromContext(ctx) == nil}
	if !to.json {
		to.codec = s.config.Codec
	}
	if from, known := peer.FromContext(ctx); known {
		to.socket, _ = from.LocalAddr.(io.Closer)
	}
	return to
}

// cost is the memory that an answer of a size takes.
func (r reader) cost(bytes int) int64 {
	if r.json {
		return jsonWeight * int64(bytes)
	}
	return int64(bytes)
}

// answerBytes is the size of answer that a claim covers.
func (r reader) answerBytes(claim *budget.Claim) int { return int(claim.Bytes() / r.cost(1)) }

func (r *read) park(message readAnswer, claim *budget.Claim) {
	size := message.SizeVT()
	r.spend(size)
	claim.Park(r.cost(max(size, leastBufferBytes)), func() {
		if r.socket != nil {
			r.socket.Close()
			claim.Release()
		}
	})
}

// answer keeps a claim until the response that the call is about to return has left the node.
func (r *read) answer(call context.Context, response readAnswer, claim *budget.Claim) {
	if r.park(response, claim); r.codec == nil {
		// An HTTP request ends once its response is written.
		context.AfterFunc(call, claim.Release)
		return
	}
	r.codec.Await(call, response, claim.Release)
}

// send returns once a stream's message has left the node.
func (r *read) send(stream grpc.ServerStream, message readAnswer, claim *budget.Claim) error {
	if r.park(message, claim); r.codec == nil {
		return stream.SendMsg(message)
	}
	sent := sleep.NewSignal()
	r.codec.awaited.Store(message, sent.Notify)
	if err := stream.SendMsg(message); err != nil {
		r.codec.awaited.Delete(message)
		return err
	}
	select {
	case <-sent:
		return nil
	case <-stream.Context().Done():
		return stream.Context().Err()
	}
}
