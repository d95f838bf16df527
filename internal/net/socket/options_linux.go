package socket

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// These are the calls of package unix for a TCP socket's options, without its word to the scheduler.

// SetOption reports whether the kernel has taken the value.
func SetOption(fd, option int, value []byte) bool {
	_, _, errno := unix.RawSyscall6(unix.SYS_SETSOCKOPT, uintptr(fd), unix.IPPROTO_TCP, uintptr(option),
		uintptr(unsafe.Pointer(unsafe.SliceData(value))), uintptr(len(value)), 0)
	return errno == 0
}

// Info is the kernel's account of a connection.
func Info(fd int) (info unix.TCPInfo, known bool) {
	size := uint32(unix.SizeofTCPInfo)
	_, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(fd), unix.IPPROTO_TCP, unix.TCP_INFO,
		uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	return info, errno == 0
}
