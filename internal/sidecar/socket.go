package sidecar

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"strings"
	"syscall"
	"time"

	"example.com/kestrel/client"
)

// A socket's file is looked at after lookPeriod without a connection, and made again if it is missing at two looks
// in a row. That leaves time for a script that has removed it to start another sidecar.
const lookPeriod = 2 * time.Second

// socketFile is a listener with the file that it has made.
type socketFile struct {
	listener *net.UnixListener
	path     string
	made     fs.FileInfo
	missed   bool
}

func keepSocket(listener net.Listener) *socketFile {
	path := listener.Addr().String()
	// A file that has gone already is neither made again nor removed.
	made, _ := os.Lstat(path)
	return &socketFile{listener: listener.(*net.UnixListener), path: path, made: made}
}

// accept fails with [os.ErrDeadlineExceeded] if nobody has come for a while, or ctx has ended.
func (f *socketFile) accept(ctx context.Context) (net.Conn, error) {
	listener := f.listener
	_ = listener.SetDeadline(time.Now().Add(lookPeriod))
	defer context.AfterFunc(ctx, func() { _ = listener.SetDeadline(time.Now()) })()
	socket, err := listener.Accept()
	if errors.Is(err, os.ErrDeadlineExceeded) && ctx.Err() == nil {
		if err := f.restore(); err != nil {
			return nil, err
		}
	}
	return socket, err
}

func (f *socketFile) restore() error {
	_, err := os.Lstat(f.path)
	missedBefore := f.missed
	f.missed = errors.Is(err, fs.ErrNotExist)
	if !f.missed || !missedBefore || f.made == nil {
		return nil
	}
	listener, err := Listen(f.path, f.made.Mode().Perm())
	if err != nil {
		return err
	}
	f.listener.Close()
	*f = *keepSocket(listener)
	return nil
}

// close removes the file only if it is still this listener's. While that is open, no other file can have its number.
func (f *socketFile) close() {
	if found, err := os.Lstat(f.path); err == nil && os.SameFile(found, f.made) {
		_ = os.Remove(f.path)
	}
	f.listener.Close()
}

// Listen makes a socket with the given permissions. It replaces one that a killed sidecar has left, and nothing else.
func Listen(path string, mode fs.FileMode) (net.Listener, error) {
	if path == "" || strings.HasPrefix(path, "@") {
		return nil, fmt.Errorf("%w: the socket must be a file, whose permissions say who may use it", client.ErrInvalid)
	}
	if err := removeStale(path); err != nil {
		return nil, err
	}
	// Linux gives the file the socket's own mode, so it is never open to others.
	private := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) { _ = syscall.Fchmod(int(fd), 0o600) })
	}}
	listener, err := private.Listen(context.Background(), "unix", path)
	if err != nil {
		return nil, err
	}
	if err := os.Chmod(path, mode); err != nil {
		listener.Close()
		return nil, err
	}
	// By then the path may be another sidecar's.
	listener.(*net.UnixListener).SetUnlinkOnClose(false)
	return listener, nil
}

func removeStale(path string) error {
	info, err := os.Lstat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case info.Mode().Type() != fs.ModeSocket:
		return fmt.Errorf("%s exists, and is no socket", path)
	}
	socket, err := net.Dial("unix", path)
	if errors.Is(err, syscall.ECONNREFUSED) {
		return os.Remove(path)
	}
	if err != nil {
		return err
	}
	socket.Close()
	return fmt.Errorf("another process serves %s", path)
}
