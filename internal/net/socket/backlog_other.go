//go:build !linux

package socket

import "syscall"

// Backlog reports whether datagrams wait to be read. Only Linux counts a socket's drops.
func (d *Datagrams) Backlog() (unread bool, drops uint32) {
	_ = d.reader.raw.Control(func(fd uintptr) {
		_, _, err := syscall.Recvfrom(int(fd), make([]byte, 1), syscall.MSG_PEEK)
		unread = err == nil
	})
	return unread, 0
}
