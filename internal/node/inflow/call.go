package inflow

import (
	"container/list"
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.com/kestrel/api/kestrelv1"
)

const (
	// callBytes is about what an open call costs: its goroutines, its stream and a small request.
	callBytes = 16 << 10
	// smallBytes is the weight of a request that callBytes covers, so that a renewal never waits for room.
	smallBytes = 4 << 10
	// headerBytes is what a header costs besides its text.
	headerBytes = 96
)

const noMemory = "this client has as many calls and large requests in progress as its share of the node's memory allows"

var (
	errFull = kestrelv1.Failure_REFUSED.Status(noMemory).Err()
	// errStreamFull has no reason REFUSED, which a client could take to hold for the stream's earlier messages.
	errStreamFull = status.Error(codes.ResourceExhausted, noMemory)
	errGone       = status.Error(codes.Canceled, "the call has ended")
)

// call is what one call holds. The meter's lock guards it. It is charged for as long as it is open on
// its connection or its handler runs.
type call struct {
	*Share
	place *list.Element
	// streams says that the call has many requests.
	streams       bool
	open, running bool
	// received says that the one request has come, and refused that the call was ended for lack of room.
	received, refused bool
	// interrupt ends the handler's wait for the request.
	interrupt func()

	// unread is the bytes that wait for the handler. They take buffered bytes of a class.
	unread, buffered int64
	class            use
	// These are charged for the call itself, its latest request and its answers.
	own, decoded, unsent int64
}

type callKey struct{}

func callOf(ctx context.Context) *call {
	c, _ := ctx.Value(callKey{}).(*call)
	return c
}

func refusal(streams bool) error {
	if streams {
		return errStreamFull
	}
	return errFull
}

func weighHeaders(headers map[string][]string) (bytes int64) {
	for name, values := range headers {
		for _, value := range values {
			bytes += int64(headerBytes + len(name) + len(value))
		}
	}
	return bytes
}

// admit opens a call, or returns nil if there is no room.
func (s *Share) admit(bytes int64, streams bool) *call {
	s.meter.mu.Lock()
	defer s.meter.mu.Unlock()
	if !s.take(calling, bytes) {
		return nil
	}
	c := &call{Share: s, streams: streams, open: true, own: bytes}
	c.place = s.calls.PushBack(c)
	return c
}

// start precedes the handler, which must not run after an error. Otherwise finish must follow.
func (c *call) start(interrupt func()) error {
	c.meter.mu.Lock()
	defer c.meter.mu.Unlock()
	switch {
	case c.refused:
		return refusal(c.streams)
	case !c.open:
		return errGone
	}
	c.running, c.interrupt = true, interrupt
	return nil
}

func (c *call) finish() {
	c.meter.mu.Lock()
	defer c.meter.mu.Unlock()
	c.running, c.interrupt = false, nil
	c.linger()
	c.settle()
	c.meter.enforceLimits(c.Share)
}

// close notes that the connection has forgotten the call.
func (c *call) close() {
	c.meter.mu.Lock()
	defer c.meter.mu.Unlock()
	c.open = false
	c.settle()
}

func (c *call) settle() {
	if !c.running {
		c.forgetRequest()
	}
	if !c.running && !c.open {
		c.consume(c.unread)
		c.add(calling, -c.own)
		c.add(serving, -c.unsent)
		c.own, c.unsent = 0, 0
		c.calls.Remove(c.place)
	}
}

// arrive charges bytes that take so much memory. It reports false if the call can have no more.
func (c *call) arrive(bytes, memory int64) bool {
	c.meter.mu.Lock()
	defer c.meter.mu.Unlock()
	if c.received || !c.open {
		return !c.open
	}
	c.unread, c.buffered = c.unread+bytes, c.buffered+memory
	c.add(c.class, memory)
	c.meter.enforceLimits(c.Share)
	return true
}

// consume ends the charge for bytes that have arrived.
func (c *call) consume(bytes int64) {
	freed := c.buffered
	if bytes < c.unread {
		freed = c.buffered * bytes / c.unread
	}
	c.unread, c.buffered = max(c.unread-bytes, 0), c.buffered-freed
	c.add(c.class, -freed)
}

func (c *call) linger() {
	c.add(c.class, -c.buffered)
	c.class = lingering
	c.add(c.class, c.buffered)
}

func (c *call) refuse() {
	c.refused = true
	if c.linger(); c.interrupt != nil {
		go c.interrupt()
	}
}

func (c *call) forgetRequest() {
	if c.decoded > 0 {
		c.add(serving, -c.decoded)
		c.decoded = 0
		c.meter.serveWaiters()
	}
}

// accept exchanges a request's bytes for what they will decode to. From then on a single request is
// never refused. A stream waits for room until ctx ends, which slows its client down.
func (c *call) accept(ctx context.Context, bytes, weight int64) error {
	if weight <= smallBytes {
		weight = 0
	}
	err := refusal(c.streams)
	c.meter.await(ctx, func() bool {
		switch {
		case c.refused, !c.meter.fits(serving, weight, weight, weight):
		case !c.running:
			err = errGone
		case !c.streams && c.unread > bytes:
			err = errMalformed
		case c.take(serving, weight):
			c.consume(bytes)
			c.decoded, c.received, err = c.decoded+weight, !c.streams, nil
		default:
			return !c.streams
		}
		return true
	})
	return err
}

// answer charges a message until it has left. One always may, and the next waits for room.
func (c *call) answer(ctx context.Context, bytes int64) error {
	sent := c.meter.await(ctx, func() bool {
		switch {
		case !c.open:
			return true
		case c.unsent == 0:
			c.add(serving, bytes)
		case !c.take(serving, bytes):
			return false
		}
		c.unsent += bytes
		return true
	})
	if !sent {
		return status.FromContextError(ctx.Err()).Err()
	}
	return nil
}

// depart notes that bytes of the call's answers have left.
func (c *call) depart(bytes int64) {
	c.meter.mu.Lock()
	defer c.meter.mu.Unlock()
	bytes = min(bytes, c.unsent)
	c.unsent -= bytes
	c.add(serving, -bytes)
}
