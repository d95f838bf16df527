package transport

import (
	"net"

	"golang.org/x/sys/unix"
)

const (
	// userTimeoutMillis ends a connection whose data goes unacknowledged. It outlasts a blip of a
	// second and a lost retransmission after it, on a link of 250 ms.
	userTimeoutMillis = 4000
	// tcpMaxRetransmitMillis is TCP_RTO_MAX_MS, from Linux 6.15. It accepts no less than a second.
	tcpMaxRetransmitMillis = 44
	maxRetransmitMillis    = 1000
)

// tuneStream prepares a TCP socket for long, lossy links, and reports whether it got BBR. The
// other options only hasten recovery, so a kernel may lack them.
func tuneStream(fd int) (bbr bool) {
	for _, option := range [][3]int{
		{unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, userTimeoutMillis},
		{unix.IPPROTO_TCP, tcpMaxRetransmitMillis, maxRetransmitMillis},
		{unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, 1},
		// Binding the source address would otherwise reserve a port against every destination.
		{unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1},
	} {
		_ = unix.SetsockoptInt(fd, option[0], option[1], option[2])
	}
	return unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr") == nil
}

func setUnsentLimit(conn *net.TCPConn, limited bool) {
	limit := 0 // The system's default.
	if limited {
		limit = paddingChunk
	}
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, limit) })
	}
}
