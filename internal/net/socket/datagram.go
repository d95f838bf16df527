package socket

import (
	"net"
	"net/netip"
)

// Datagrams is a UDP socket with the cheaper calls.
type Datagrams struct {
	*net.UDPConn
	reader transfer
	ipv4   bool
}

// WrapDatagrams takes over the reading and writing of a UDP socket.
func WrapDatagrams(conn *net.UDPConn) *Datagrams {
	// SyscallConn fails only for a socket that was never opened.
	raw, _ := conn.SyscallConn()
	d := &Datagrams{UDPConn: conn, reader: transfer{raw: raw}, ipv4: conn.LocalAddr().(*net.UDPAddr).IP.To4() != nil}
	d.reader.step = d.reader.readOnce
	return d
}

// Read waits for one datagram.
func (d *Datagrams) Read(buffer []byte) (int, error) {
	return d.reader.run("read", d.reader.raw.Read, buffer)
}

// Send drops a packet for which the kernel has no room, where UDPConn would wait.
func (d *Datagrams) Send(packet []byte, target netip.AddrPort) bool {
	ipv4 := d.ipv4 && target.Addr().Unmap().Is4()
	sent := false
	_ = d.reader.raw.Control(func(fd uintptr) { sent = sendTo(fd, packet, target, ipv4) == nil })
	return sent
}
