//go:build !linux

package socket

import (
	"net/netip"
	"syscall"
	"time"
)

// Other systems have no stable way to make a call behind the scheduler's back.

func read(fd uintptr, buffer []byte) (int, error) { return syscall.Read(int(fd), buffer) }

func receiveFrom(fd uintptr, buffer []byte) (n int, from netip.Addr, err error) {
	n, address, err := syscall.Recvfrom(int(fd), buffer, 0)
	switch address := address.(type) {
	case *syscall.SockaddrInet4:
		from = netip.AddrFrom4(address.Addr)
	case *syscall.SockaddrInet6:
		from = netip.AddrFrom16(address.Addr)
	}
	return n, from, err
}

func write(fd uintptr, data []byte, _ bool) (int, error) { return syscall.Write(int(fd), data) }

func sendTo(fd uintptr, packet []byte, target netip.AddrPort, ipv4 bool) error {
	if ipv4 {
		return syscall.Sendto(int(fd), packet, 0, &syscall.SockaddrInet4{Port: int(target.Port()), Addr: target.Addr().As4()})
	}
	return syscall.Sendto(int(fd), packet, 0, &syscall.SockaddrInet6{Port: int(target.Port()), Addr: target.Addr().As16()})
}

// setUserTimeout leaves unacknowledged data to the system's own limit.
func setUserTimeout(uintptr, time.Duration) {}

func readProgress(uintptr) Progress { return Progress{} }
