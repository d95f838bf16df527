package transport

import (
	"math"
	"sync"
	"syscall"
	"time"

	"example.com/kestrel/internal/net/socket"
)

const (
	// latePatience is how long a peer whose machine answers may leave a connection unread, or a handshake unanswered.
	// A new connection would only queue behind the old one, and add a handshake to the work that makes the peer late.
	latePatience = 30 * time.Second
	// A watched connection is looked at every windowLook.
	windowLook = 250 * time.Millisecond
)

// windowWatch keeps a connection whose peer is late to read it. The kernel's time-out cannot tell that from a broken path:
// it also ends a connection whose peer has kept its window shut, however promptly the peer's machine says so.
//
// So before a write that the peer's window may not hold, the watch turns that time-out off, and times the path itself until
// all has arrived. If this process is late in turn, that only puts the verdict off.
type windowWatch struct {
	mu sync.Mutex
	// room is how much more the window is known to hold. It is worked out again once it is used up.
	room int64
	// measured is set once the kernel has told the window's size.
	measured bool
	// timer is nil while the kernel times the connection.
	timer   *time.Timer
	writing bool
	// extra is what slow round trips add to the time-out.
	extra time.Duration
	stall stall
}

// awaited is what the kernel has sent and has had no answer to.
type awaited uint8

const (
	awaitsNothing awaited = iota
	awaitsData
	// awaitsWindow is a question whether the window has opened.
	awaitsWindow
)

// stall follows a connection that may have stopped.
type stall struct {
	// No more than acknowledged bytes have arrived since movedAt, and the same has been awaited since awaitedSince.
	acknowledged          int64
	awaits                awaited
	movedAt, awaitedSince time.Time
}

// judge takes the kernel's account, and says why the connection should end, if it should. It is ETIMEDOUT only if data gets lost.
func (s *stall) judge(seen socket.Progress, now time.Time, timeout time.Duration) error {
	awaits := awaitsNothing
	switch {
	case seen.InFlight && seen.PeerWindow > 0:
		awaits = awaitsData
	case seen.InFlight || seen.Probing:
		awaits = awaitsWindow
	}
	moved := seen.Acknowledged != s.acknowledged || !seen.Waits || s.movedAt.IsZero()
	if moved {
		s.acknowledged, s.movedAt = seen.Acknowledged, now
	}
	if moved || awaits != s.awaits {
		s.awaits, s.awaitedSince = awaits, now
	}
	overdue := now.Sub(s.awaitedSince) >= timeout
	switch {
	case awaits == awaitsData && overdue:
		return syscall.ETIMEDOUT
	case awaits == awaitsWindow && overdue && seen.SinceAnswer >= timeout:
		return syscall.EHOSTUNREACH
	case awaits != awaitsData && now.Sub(s.movedAt) >= latePatience:
		return syscall.ENOBUFS
	}
	return nil
}

func (w *windowWatch) timeout() time.Duration { return userTimeoutMillis*time.Millisecond + w.extra }

// allowExtra lengthens the time-out of a connection whose round trips are slow.
func (s *stream) allowExtra(extra time.Duration) {
	w := &s.window
	w.mu.Lock()
	defer w.mu.Unlock()
	if extra == w.extra {
		return
	}
	if w.extra = extra; w.timer == nil {
		setTimeout(s.socket, w.timeout())
	}
}

// beginWrite comes before a write of so many messages and bytes, and endWrite after it.
func (s *stream) beginWrite(messages, bytes int) {
	// TLS adds 22 bytes to each record.
	const recordOverhead = 32
	bytes += messages * frameHeaderLen
	size := int64(bytes + (bytes/recordBytes+messages+1)*recordOverhead)
	w := &s.window
	w.mu.Lock()
	defer w.mu.Unlock()
	w.writing = true
	if w.room -= size; w.room >= 0 || w.timer != nil {
		return
	}
	seen := socket.ReadProgress(s.socket.TCPConn)
	if w.measured = w.measured || seen.PeerWindow > 0; !w.measured {
		// Only Linux tells it, from 5.4 on.
		w.room = math.MaxInt64
		return
	}
	if w.room = seen.Acknowledged + seen.PeerWindow - seen.Written - size; w.room >= 0 {
		return
	}
	setTimeout(s.socket, 0)
	w.stall = stall{}
	_ = w.stall.judge(seen, time.Now(), w.timeout()) // The first account only starts the clocks.
	w.timer = time.AfterFunc(windowLook, s.lookAtWindow)
}

func (s *stream) endWrite() {
	s.window.mu.Lock()
	defer s.window.mu.Unlock()
	s.window.writing = false
}

func (s *stream) lookAtWindow() {
	w, t := &s.window, s.link.transport
	w.mu.Lock()
	defer w.mu.Unlock()
	seen := socket.ReadProgress(s.socket.TCPConn)
	if !seen.Waits && !w.writing {
		setTimeout(s.socket, w.timeout())
		w.timer, w.room = nil, 0
		return
	}
	if seen.Waits && seen.PeerWindow == 0 {
		t.unreadLooks.Add(1)
	}
	if err := w.stall.judge(seen, time.Now(), w.timeout()); err != nil {
		s.fail(err)
		return
	}
	w.timer.Reset(windowLook)
}
