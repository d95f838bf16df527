package virtual

import (
	"bytes"
	"cmp"
	"io"
	"net"
	"slices"
	"syscall"
	"time"

	"github.com/gammazero/deque"

	"example.com/kestrel/internal/lab/testnet"
	"example.com/kestrel/internal/net/socket"
)

// These are Linux's.
const (
	segmentBytes             = 1448
	firstWindow, mostWindow  = 10 * segmentBytes, 4 << 20
	leastWindow              = 4 * segmentBytes
	leastTimeout             = 200 * time.Millisecond
	usualMostTimeout         = 2 * time.Minute
	usualPatience            = 15 * time.Minute
	leastProbe, queueingTime = 2 * time.Millisecond, 20 * time.Millisecond
)

// segment is a packet of a stream. The last has no data, and takes up one offset.
type segment struct {
	offset int64
	data   []byte
	// It was first and last sent at these times.
	firstSent, lastSent time.Duration
	tries               int
	arrived             bool
}

func (s *segment) end() int64 { return s.offset + max(int64(len(s.data)), 1) }

// sender is the state of what one end sends.
type sender struct {
	unsent bytes.Buffer
	// flight has the segments from acknowledged to sent, and inFlight counts the bytes of those not known to have arrived.
	flight             deque.Deque[*segment]
	sent, acknowledged int64
	inFlight, window   int
	finished           bool

	roundTrip, leastRoundTrip time.Duration
	// shrunk is when the window was last halved, and moved when the other end last acknowledged more.
	shrunk, moved time.Duration
	// doubted is the segment for which it was, and these are from before that.
	doubted      *segment
	windowBefore int
	shrunkBefore time.Duration
	// timeouts counts the timer's rings since anything was acknowledged. It is due at alarm, if armed.
	timeouts int
	// alarms numbers the events that look at the timer, of which only the latest counts.
	alarms          int
	alarm           time.Duration
	armed           bool
	packets, resent uint32
}

func (c *conn) sendMore() {
	for !c.broken() && !c.finished && c.inFlight < c.window && c.peer.unread.Len() < mostUnread && (c.unsent.Len() > 0 || c.closed) {
		s := &segment{offset: c.sent, data: slices.Clone(c.unsent.Next(segmentBytes)), firstSent: c.network.now()}
		if c.flight.Len() == 0 {
			c.moved = s.firstSent
			c.setAlarm()
		}
		c.flight.PushBack(s)
		c.sent, c.finished = s.end(), len(s.data) == 0
		c.inFlight += len(s.data)
		c.transmit(s)
		c.writable.Broadcast()
	}
}

func (c *conn) transmit(s *segment) {
	c.packets++
	if s.tries++; s.tries > 1 {
		c.resent++
	}
	sentAt := c.network.now()
	s.lastSent = sentAt
	c.send(len(s.data), func() { c.peer.receive(s, sentAt) })
}

func (c *conn) send(payload int, arrive func()) {
	c.network.carry(c.addr.Addr(), c.peer.addr.Addr(), testnet.TCP, payload, arrive)
}

func (c *conn) receive(s *segment, sentAt time.Duration) {
	if c.broken() || c.closed && len(s.data) > 0 {
		c.reset()
		return
	}
	if s.offset >= c.received {
		c.early[s.offset] = s
	}
	for next := c.early[c.received]; next != nil; next = c.early[c.received] {
		delete(c.early, next.offset)
		c.received = next.end()
		if c.unread.Write(next.data); len(next.data) == 0 {
			c.ended = io.EOF
		}
		c.readable.Broadcast()
	}
	received := c.received
	c.send(0, func() { c.peer.acknowledge(received, s, sentAt) })
}

// acknowledge hears that all before an offset has arrived, and so has the copy of a segment that left at sentAt.
func (c *conn) acknowledge(upTo int64, latest *segment, sentAt time.Duration) {
	if c.broken() {
		return
	}
	now := c.network.now()
	c.measure(now - sentAt)
	if latest == c.doubted && sentAt == latest.firstSent {
		// It was only late. Linux then undoes what it did about the loss.
		c.window, c.shrunk, c.doubted = max(c.window, c.windowBefore), c.shrunkBefore, nil
	}
	c.noteArrival(latest)
	for c.flight.Len() > 0 && c.flight.Front().end() <= upTo {
		c.noteArrival(c.flight.PopFront())
		c.acknowledged, c.moved = upTo, now
	}
	c.timeouts = 0
	c.setAlarm()
	// A segment is lost if one that left well after it has arrived.
	for s := range c.flight.Iter() {
		if s.firstSent >= sentAt {
			break
		}
		if !s.arrived && s.lastSent+c.leastRoundTrip/4 < sentAt {
			c.repair(s)
		}
	}
	c.sendMore()
}

func (c *conn) measure(roundTrip time.Duration) {
	c.leastRoundTrip = min(cmp.Or(c.leastRoundTrip, roundTrip), roundTrip)
	c.roundTrip = (7*cmp.Or(c.roundTrip, roundTrip) + roundTrip) / 8
}

func (c *conn) queues() bool { return c.roundTrip > c.leastRoundTrip*3/2+queueingTime }

func (c *conn) noteArrival(s *segment) {
	if s.arrived {
		return
	}
	if s.arrived = true; 2*c.inFlight >= c.window && (c.shrunk == 0 || !c.queues()) {
		c.window = min(c.window+len(s.data), mostWindow)
	}
	c.inFlight -= len(s.data)
}

// repair sends a segment again. As with BBR, a loss slows the stream only if a queue has grown.
func (c *conn) repair(s *segment) {
	if now := c.network.now(); c.queues() && now-c.shrunk > c.roundTrip {
		if c.doubted == nil || c.doubted.arrived {
			c.doubted, c.windowBefore, c.shrunkBefore = s, c.window, c.shrunk
		}
		c.window, c.shrunk = max(c.window/2, leastWindow), now
	}
	c.transmit(s)
}

// setAlarm has the first ring come early, to probe for a loss at the tail. Each later wait is twice the last.
func (c *conn) setAlarm() {
	wait := 2*c.roundTrip + leastProbe
	if c.timeouts > 0 {
		most := cmp.Or(c.timing.MostRetransmit, usualMostTimeout) + c.answerTime().Truncate(time.Second)
		wait = min((c.roundTrip+leastTimeout)<<min(c.timeouts-1, 16), most)
	}
	due := c.network.now() + wait
	sooner := !c.armed || due < c.alarm
	if c.alarm, c.armed = due, true; sooner {
		c.awaitAlarm()
	}
}

func (c *conn) answerTime() time.Duration { return c.roundTrip * 5 / 4 }

func (c *conn) awaitAlarm() {
	c.alarms++
	latest := c.alarms
	c.network.after(c.alarm-c.network.now(), func() {
		switch now := c.network.now(); {
		case latest != c.alarms:
		case c.broken() || c.flight.Len() == 0:
			c.armed = false
		case now < c.alarm:
			c.awaitAlarm()
		case now-c.moved >= cmp.Or(c.timing.Patience, usualPatience)+c.answerTime().Truncate(time.Second):
			c.fail(syscall.ETIMEDOUT)
		default:
			c.timeouts++
			c.armed = false
			c.repair(c.flight.Front())
			c.setAlarm()
		}
	})
}

// reset ends the connection, and says so once.
func (c *conn) reset() {
	c.fail(syscall.ECONNRESET)
	c.send(0, func() { c.peer.fail(syscall.ECONNRESET) })
}

func (c *conn) fail(cause syscall.Errno) {
	if !c.broken() {
		c.ended = &net.OpError{Op: "read", Err: cause}
	}
	c.readable.Broadcast()
	c.writable.Broadcast()
}

func (c *conn) progress() socket.Progress {
	c.network.mu.Lock()
	defer c.network.mu.Unlock()
	if c.closed {
		return socket.Progress{}
	}
	hasGap := c.inFlight < int(c.sent-c.acknowledged)
	return socket.Progress{
		Acknowledged: c.acknowledged, Received: c.received, Written: c.sent + int64(c.unsent.Len()),
		Waits: c.flight.Len() > 0 || c.unsent.Len() > 0, HasGap: hasGap, Repairing: hasGap || c.timeouts > 1, TimedOut: c.timeouts > 1,
		AnswerTime: c.answerTime(), LeastRoundTrip: c.leastRoundTrip, Packets: c.packets, Lost: c.resent, Window: c.window,
	}
}
