// Package datadir guards a node's data directory: one process at a time, of one site and cluster,
// and a group is founded only in a directory that an operator formatted.
package datadir

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"example.com/kestrel/internal/shared/durable"
)

// Genesis names the empty file that lets a node give its disk an ID, by which a founding can name it. The node
// removes it once its first groups are on disk. A directory that was merely emptied has no ID, and founds nothing.
const Genesis = "genesis"

// ErrInUse says that another process has locked a directory.
var ErrInUse = errors.New("is in use by another process")

// Lock creates the directory if need be and excludes other processes until the result is closed.
func Lock(dir string) (io.Closer, error) { return lock(dir) }

// locked is an open directory that holds its lock.
type locked struct{ *os.File }

// Close unlocks first, since a child that has just been forked would keep the lock until it starts its program.
func (l *locked) Close() error {
	return errors.Join(syscall.Flock(int(l.Fd()), syscall.LOCK_UN), l.File.Close())
}

// lock locks the directory itself, so that an empty one stays empty.
func lock(dir string) (*locked, error) {
	if err := create(dir); err != nil {
		return nil, err
	}
	handle, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(handle.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		handle.Close()
		if errors.Is(err, syscall.EWOULDBLOCK) {
			return nil, fmt.Errorf("%s %w", dir, ErrInUse)
		}
		return nil, fmt.Errorf("lock %s: %w", dir, err)
	}
	return &locked{handle}, nil
}

// create gives a directory that root makes to the owner of its parent. Otherwise one command run
// with sudo would lock the service out of its own data.
func create(dir string) error {
	if _, err := os.Stat(dir); err == nil {
		return nil
	}
	if err := durable.MkdirAll(dir); err != nil || os.Geteuid() != 0 {
		return err
	}
	parent, err := os.Stat(filepath.Dir(filepath.Clean(dir)))
	if err != nil {
		return err
	}
	if owner := parent.Sys().(*syscall.Stat_t); owner.Uid != 0 {
		// Some file systems let not even root do this, and the directory serves root all the same.
		_ = os.Chown(dir, int(owner.Uid), int(owner.Gid))
	}
	return nil
}

// Format puts the Genesis file in an empty directory, and changes nothing in any other.
func Format(dir string) error {
	handle, err := lockEmpty(dir)
	if err != nil {
		return err
	}
	defer handle.Close()
	// A stamp is no data, but it may have the ID and the incarnation of the directory's last life.
	if err := os.Remove(filepath.Join(dir, stampFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := durable.Sync(dir); err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(dir, Genesis), nil, 0o600); err != nil {
		return err
	}
	return durable.Sync(dir)
}

// Unformat undoes Format.
func Unformat(dir string) error {
	return errors.Join(os.Remove(filepath.Join(dir, Genesis)), durable.Sync(dir))
}

// Formatted reports whether a directory has the Genesis file.
func Formatted(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, Genesis))
	return err == nil
}

// CheckEmpty creates a directory if need be, and refuses one that Format would.
func CheckEmpty(dir string) error {
	handle, err := lockEmpty(dir)
	if err != nil {
		return err
	}
	return handle.Close()
}

func lockEmpty(dir string) (*locked, error) {
	handle, err := lock(dir)
	if err != nil {
		return nil, err
	}
	names, err := handle.Readdirnames(0)
	if at := slices.IndexFunc(names, isData); err == nil && at >= 0 {
		err = fmt.Errorf("%s is not empty (it holds %q): only a new site is formatted, and only once", dir, names[at])
	}
	if err != nil {
		return nil, errors.Join(err, handle.Close())
	}
	return handle, nil
}
