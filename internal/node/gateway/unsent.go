package gateway

import (
	"runtime"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/mem"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/shared/limits"
)

const (
	// Past this many bytes of large answers that clients have yet to take, large reads are refused.
	maxUnsentBytes   = 256 << 20
	largeAnswerBytes = limits.LargeAnswerBytes
)

// Codec is the API's codec for a server. It counts the large messages that wait to be sent: gRPC
// queues each stream's first message whatever its size, and so bounds nothing for slow readers.
type Codec struct {
	kestrelv1.Codec
	unsent atomic.Int64
}

// Marshal implements encoding.CodecV2.
func (c *Codec) Marshal(message any) (mem.BufferSlice, error) {
	encoded, err := c.Codec.Marshal(message)
	if err != nil || len(encoded) != 1 || encoded.Len() < largeAnswerBytes {
		return encoded, err
	}
	data, sent := encoded[0].ReadOnlyData(), c.Hold(encoded.Len())
	// gRPC does not promise to free what a broken connection still held.
	runtime.AddCleanup(&data, func(sent func()) { sent() }, sent)
	return mem.BufferSlice{mem.NewBuffer(&data, onFree(func() { sent(); encoded.Free() }))}, nil
}

// Hold counts bytes of an answer as unsent, until the first call of sent.
func (c *Codec) Hold(bytes int) (sent func()) {
	c.unsent.Add(int64(bytes))
	return sync.OnceFunc(func() { c.unsent.Add(-int64(bytes)) })
}

// onFree is a mem.BufferPool that only hears of its one buffer's end.
type onFree func()

func (onFree) Get(length int) *[]byte { return new(make([]byte, length)) }
func (f onFree) Put(*[]byte)          { f() }

// admit refuses a large answer while too many wait. A nil codec counts nothing.
func (c *Codec) admit(answerBytes int) error {
	if c != nil && answerBytes >= largeAnswerBytes && c.unsent.Load() > maxUnsentBytes {
		return failf(kestrelv1.Failure_REFUSED, "this node has too many large answers that clients have not read yet")
	}
	return nil
}
