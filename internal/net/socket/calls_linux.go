package socket

import (
	"encoding/binary"
	"math"
	"net/netip"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

func read(fd uintptr, buffer []byte) (int, error) {
	return call(unix.SYS_RECVFROM, fd, buffer, 0, nil, 0)
}

func receiveFrom(fd uintptr, buffer []byte) (int, netip.Addr, error) {
	// An IPv6 address is the larger of the two.
	address, length := unix.RawSockaddrInet6{}, uint32(unix.SizeofSockaddrInet6)
	for {
		n, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, fd, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)),
			0, uintptr(unsafe.Pointer(&address)), uintptr(unsafe.Pointer(&length)))
		switch {
		case errno == unix.EINTR:
		case errno != 0:
			return 0, netip.Addr{}, errno
		case address.Family == unix.AF_INET:
			return int(n), netip.AddrFrom4((*unix.RawSockaddrInet4)(unsafe.Pointer(&address)).Addr), nil
		default:
			return int(n), netip.AddrFrom16(address.Addr), nil
		}
	}
}

// write keeps the kernel from joining later data to this, if it is to go alone.
func write(fd uintptr, data []byte, alone bool) (int, error) {
	flags := uintptr(unix.MSG_NOSIGNAL)
	if alone {
		flags |= unix.MSG_EOR
	}
	return call(unix.SYS_SENDTO, fd, data, flags, nil, 0)
}

func sendTo(fd uintptr, packet []byte, target netip.AddrPort, ipv4 bool) (err error) {
	port := binary.NativeEndian.Uint16([]byte{byte(target.Port() >> 8), byte(target.Port())})
	if ipv4 {
		address := unix.RawSockaddrInet4{Family: unix.AF_INET, Port: port, Addr: target.Addr().As4()}
		_, err = call(unix.SYS_SENDTO, fd, packet, 0, unsafe.Pointer(&address), unix.SizeofSockaddrInet4)
	} else {
		address := unix.RawSockaddrInet6{Family: unix.AF_INET6, Port: port, Addr: target.Addr().As16()}
		_, err = call(unix.SYS_SENDTO, fd, packet, 0, unsafe.Pointer(&address), unix.SizeofSockaddrInet6)
	}
	return err
}

func call(trap, fd uintptr, buffer []byte, flags uintptr, address unsafe.Pointer, addressBytes uintptr) (int, error) {
	for {
		n, _, errno := unix.RawSyscall6(trap, fd, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)),
			flags, uintptr(address), addressBytes)
		if errno == 0 {
			return int(n), nil
		}
		if errno != unix.EINTR {
			return 0, errno
		}
	}
}

func setUserTimeout(fd uintptr, timeout time.Duration) {
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
}

func readProgress(fd uintptr) Progress {
	info, _ := Info(int(fd)) // It is all zeros if it is not known.
	if info.Min_rtt == math.MaxUint32 {
		info.Min_rtt = 0
	}
	return Progress{
		Acknowledged: int64(info.Bytes_acked), Received: int64(info.Bytes_received),
		Waits: info.Unacked > 0 || info.Notsent_bytes > 0, HasGap: info.Sacked > 0,
		InFlight: info.Unacked > 0, Probing: info.Probes > 0, PeerWindow: int64(info.Snd_wnd),
		SinceAnswer: time.Duration(info.Last_ack_recv) * time.Millisecond,
		AnswerTime:  time.Duration(info.Rtt+4*info.Rttvar) * time.Microsecond,
		Written:     int64(info.Bytes_sent-info.Bytes_retrans) + int64(info.Notsent_bytes),
		Packets:     info.Data_segs_out, Lost: info.Total_retrans - info.Dsack_dups,
		Repairing: info.Ca_state != 0, TimedOut: info.Retransmits > 0,
		Window: int(info.Snd_cwnd) * int(info.Snd_mss), LeastRoundTrip: time.Duration(info.Min_rtt) * time.Microsecond,
	}
}
