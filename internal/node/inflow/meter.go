// Package inflow bounds the memory that requests take before their handlers can refuse them.
//
// gRPC receives a whole request first, for every call at once, and its flow control bounds only
// each call. So a meter counts what each connection has read since its oldest unfinished request
// began, which is no less than those requests hold. The connection that takes the sum past the
// limit has its newest requests refused. Their handlers never run, so they have no effect.
// A call with many requests is charged with each as it reads it, and is ended at the limit.
package inflow

import (
	"cmp"
	"container/list"
	"io"
	"net"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/status"

	"example.com/kestrel/api/kestrelv1"
)

const (
	// MaxRequestBytes bounds one message of the gRPC API.
	MaxRequestBytes = 16 << 20
	// MaxArrivingBytes bounds the requests that a node has received only part of, however much memory it has.
	MaxArrivingBytes = 128 << 20
	// leastArrivingBytes lets the largest request arrive, with its framing, however little it has.
	leastArrivingBytes = MaxRequestBytes + 1<<20
	// smallBytes is what a connection may always hold, so that others' floods refuse no renewal.
	smallBytes = 64 << 10
)

var refusal = kestrelv1.Failure_REFUSED.Status("this node is receiving too many large requests at once")

// ErrFull refuses a request that came while the node held its limit of them.
var ErrFull = refusal.Err()

// Meter counts the requests that are arriving on all of a node's ports. The zero value is ready.
type Meter struct {
	arriving atomic.Int64
	lowered  int64
}

// Lower fits the limit to a share of memory. It must be called before any request arrives.
func (m *Meter) Lower(share int64) { m.lowered = min(max(share, leastArrivingBytes), MaxArrivingBytes) }

func (m *Meter) limit() int64 { return cmp.Or(m.lowered, MaxArrivingBytes) }

// charge adds to the count, and reports whether a source that then holds so much may go on.
func (m *Meter) charge(added int, held int64) bool {
	return m.arriving.Add(int64(added)) <= m.limit() || held <= smallBytes
}

// ReadAll reads the body of an HTTP request, or fails with [ErrFull]. The bytes count until release.
func (m *Meter) ReadAll(body io.Reader) (data []byte, release func(), err error) {
	reader := &meteredBody{body: body, meter: m}
	data, err = io.ReadAll(reader)
	return data, func() { m.arriving.Add(-reader.held) }, err
}

type meteredBody struct {
	body  io.Reader
	meter *Meter
	held  int64
}

func (b *meteredBody) Read(buffer []byte) (int, error) {
	n, err := b.body.Read(buffer)
	if b.held += int64(n); !b.meter.charge(n, b.held) {
		return n, ErrFull
	}
	return n, err
}

// conn is a connection to the gRPC port.
type conn struct {
	net.Conn
	meter *Meter
	// streaming is the connection's part of its server's.
	streaming atomic.Int64

	mu sync.Mutex
	// read is all that the connection has read, and held the part of it that the meter counts.
	read, held int64
	// requests holds each unfinished *request, the oldest first.
	requests list.List
}

type request struct {
	conn    *conn
	call    answerer
	message any
	// since is the connection's count of bytes read from which the request is charged.
	since int64
	// refused is set by the connection, and invalid by the codec.
	refused bool
	invalid error
}

// answerer is gRPC's own stream, on which another goroutine may end a call that is still receiving.
type answerer interface{ WriteStatus(*status.Status) error }

// localAddr is how a call finds its connection: gRPC hands on nothing else of it.
type localAddr struct {
	net.Addr
	conn *conn
}

// Close lets a call end its whole connection.
func (a localAddr) Close() error { return a.conn.Close() }

func (c *conn) LocalAddr() net.Addr { return localAddr{c.Conn.LocalAddr(), c} }

func (c *conn) Read(buffer []byte) (int, error) {
	n, err := c.Conn.Read(buffer)
	for _, call := range c.count(n) {
		_ = call.WriteStatus(refusal)
	}
	return n, err
}

func (c *conn) count(n int) (refused []answerer) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.read += int64(n); c.requests.Len() == 0 {
		return nil
	}
	if c.held += int64(n); c.meter.charge(n, c.held) {
		return nil
	}
	// As many go on as could not hold over half of it, so that a flood still gets some work done.
	kept := min(c.held/2/MaxRequestBytes, int64(c.requests.Len()-1))
	for int64(c.requests.Len()) > kept {
		newest := c.requests.Remove(c.requests.Back()).(*request)
		newest.refused = true
		refused = append(refused, newest.call)
	}
	for e := c.requests.Front(); e != nil; e = e.Next() {
		r := e.Value.(*request)
		r.since = max(r.since, c.read-kept*MaxRequestBytes)
	}
	c.settle()
	return refused
}

// settle charges the connection from its oldest unfinished request.
func (c *conn) settle() {
	var held int64
	if oldest := c.requests.Front(); oldest != nil {
		held = c.read - oldest.Value.(*request).since
	}
	if held != c.held {
		c.meter.arriving.Add(held - c.held)
		c.held = held
	}
}

func (c *conn) begin() *request {
	c.mu.Lock()
	defer c.mu.Unlock()
	return &request{conn: c, since: c.read}
}

// receive counts a request while decode waits for it.
func (c *conn) receive(r *request, decode func(any) error) error {
	c.mu.Lock()
	entry := c.requests.PushBack(r)
	for before := entry.Prev(); before != nil && before.Value.(*request).since > r.since; before = entry.Prev() {
		c.requests.MoveBefore(entry, before)
	}
	c.settle()
	c.mu.Unlock()
	err := decode(r)
	c.mu.Lock()
	defer c.mu.Unlock()
	// The request may have come whole meanwhile, but its caller is told that it has no effect.
	if r.refused {
		return ErrFull
	}
	c.requests.Remove(entry)
	if c.settle(); r.invalid != nil {
		return r.invalid
	}
	return err
}
