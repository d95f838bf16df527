package sidecar

import (
	"errors"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// process is a handle that the kernel makes readable when all threads of a process have ended.
type process struct{ pidfd int }

// watchProcess returns nil unless the process that made the connection is the one that the program names. Behind a
// proxy it is not, and in a container with its own process IDs the kernel gives another number, or none.
func watchProcess(socket net.Conn, pid int) *process {
	local, isLocal := socket.(*net.UnixConn)
	if !isLocal || pid <= 0 {
		return nil
	}
	raw, err := local.SyscallConn()
	if err != nil {
		return nil
	}
	isPeer := false
	_ = raw.Control(func(fd uintptr) {
		peer, err := unix.GetsockoptUcred(int(fd), unix.SOL_SOCKET, unix.SO_PEERCRED)
		isPeer = err == nil && int(peer.Pid) == pid
	})
	if !isPeer {
		return nil
	}
	// If the number has been used again since, the program has ended already.
	pidfd, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return nil
	}
	return &process{pidfd}
}

// awaitEnd reports whether the process is known to have ended within a time.
func (p *process) awaitEnd(patience time.Duration) bool {
	if p == nil {
		return false
	}
	for end := time.Now().Add(patience); ; {
		watched := []unix.PollFd{{Fd: int32(p.pidfd), Events: unix.POLLIN}}
		_, err := unix.Poll(watched, int(max(time.Until(end), 0).Milliseconds()))
		if !errors.Is(err, unix.EINTR) {
			return err == nil && watched[0].Revents&unix.POLLIN != 0
		}
	}
}

func (p *process) close() {
	if p != nil {
		_ = unix.Close(p.pidfd)
	}
}
