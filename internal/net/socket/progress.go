package socket

import (
	"errors"
	"syscall"
	"time"
)

// Progress is the kernel's account of a TCP connection. Only Linux gives one.
type Progress struct {
	// So many bytes have arrived whole at the peer, and here.
	Acknowledged, Received int64
	// Waits says that some have yet to arrive at the peer, and HasGap that something beyond them has.
	Waits, HasGap bool
	// InFlight says that some of those have been sent. Probing says that none can be, and that a question about the peer's window is unanswered.
	InFlight, Probing bool
	// PeerWindow is how many bytes the peer has room for beyond those that have arrived. Before Linux 5.4 it is zero.
	PeerWindow int64
	// SinceAnswer is how long ago the peer's machine last sent anything.
	SinceAnswer time.Duration
	// AnswerTime is how long an acknowledgement may take, by the recent round trips.
	AnswerTime time.Duration
	// Written is how many bytes the kernel has been given to send.
	Written int64
	// So many packets of data have been sent, and so many of those again because the peer lacked them. Both wrap round.
	Packets, Lost uint32
	// Repairing says that a loss is being repaired, and TimedOut that the last try has had no answer.
	Repairing, TimedOut bool
	// Window is the congestion window in bytes.
	Window int
	// LeastRoundTrip is zero until one has been measured.
	LeastRoundTrip time.Duration
}

// ReadProgress returns zeros for a connection that is closed, or of another kind.
func ReadProgress(conn syscall.Conn) (p Progress) {
	raw, err := conn.SyscallConn()
	if err == nil {
		_ = raw.Control(func(fd uintptr) { p = readProgress(fd) })
	} else if read, unbacked := errors.AsType[Unbacked](err); unbacked {
		p = read()
	}
	return p
}

// MovedSince counts the bytes that have crossed since an earlier account. What comes in counts for
// nothing while what should go out stands still.
func (p Progress) MovedSince(before Progress) int64 {
	sent := p.Acknowledged - before.Acknowledged
	if sent == 0 && p.Waits && before.Waits {
		return 0
	}
	return max(sent+p.Received-before.Received, 0)
}
