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
	// from is the sender of the datagram that was read last.
	from netip.Addr
}

// WrapDatagrams takes over the reading and writing of a UDP socket.
func WrapDatagrams(conn *net.UDPConn) *Datagrams {
	// SyscallConn fails only for a socket that was never opened.
	raw, _ := conn.SyscallConn()
	d := &Datagrams{UDPConn: conn, reader: transfer{raw: raw}, ipv4: conn.LocalAddr().(*net.UDPAddr).IP.To4() != nil}
	d.reader.step = d.receiveOnce
	return d
}

// Receive waits for one datagram. One goroutine calls it.
func (d *Datagrams) Receive(buffer []byte) (n int, from netip.Addr, err error) {
	n, err = d.reader.run("read", d.reader.raw.Read, buffer)
	return n, d.from, err
}

func (d *Datagrams) receiveOnce(fd uintptr) bool {
	n, from, err := receiveFrom(fd, d.reader.buffer)
	if err == nil {
		d.reader.done, d.from = n, from
	}
	return d.reader.settle(err)
}

// Send drops a packet for which the kernel has no room, where UDPConn would wait.
func (d *Datagrams) Send(packet []byte, target netip.AddrPort) bool {
	ipv4 := d.ipv4 && target.Addr().Unmap().Is4()
	sent := false
	_ = d.reader.raw.Control(func(fd uintptr) { sent = sendTo(fd, packet, target, ipv4) == nil })
	return sent
}
