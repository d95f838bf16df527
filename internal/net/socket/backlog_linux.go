package socket

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// Backlog reports whether datagrams wait to be read, and how many the kernel has ever dropped for want of room.
func (d *Datagrams) Backlog() (unread bool, drops uint32) {
	var info [unix.SK_MEMINFO_VARS]uint32
	_ = d.reader.raw.Control(func(fd uintptr) {
		size := uint32(unsafe.Sizeof(info))
		// A kernel without the option leaves the count at zero.
		_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, fd, unix.SOL_SOCKET, unix.SO_MEMINFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
		// The memory that it also reports is given back late, and so cannot say whether the queue is empty.
		next, _ := unix.IoctlGetInt(int(fd), unix.SIOCINQ)
		unread = next > 0
	})
	return unread, info[unix.SK_MEMINFO_DROPS]
}
