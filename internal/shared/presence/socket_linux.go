package presence

import (
	"encoding/hex"
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

func address(name Name) unix.Sockaddr {
	return &unix.SockaddrUnix{Name: "@kestrel-presence-" + hex.EncodeToString(name)}
}

// A datagram socket has no queue of callers that could fill up.
func newSocket() (int, error) { return unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0) }

func bind(name Name) (*os.File, error) {
	fd, err := newSocket()
	if err != nil {
		return nil, err
	}
	// Nobody reads the socket, so nobody may send to it.
	if err := errors.Join(unix.Shutdown(fd, unix.SHUT_RD), unix.Bind(fd, address(name))); err != nil {
		return nil, errors.Join(err, unix.Close(fd))
	}
	return os.NewFile(uintptr(fd), "presence"), nil
}

func look(name Name) State {
	fd, err := newSocket()
	if err != nil {
		return Unknown
	}
	defer unix.Close(fd)
	switch err := unix.Connect(fd, address(name)); {
	case err == nil:
		return Present
	case errors.Is(err, unix.ECONNREFUSED):
		return Absent
	}
	return Unknown
}
