package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// ErrNotPrivate says that another user could change what a directory holds.
var ErrNotPrivate = errors.New("another user controls the directory")

// MakePrivate creates a directory if need be, in a place as public as /dev/shm. It is ErrNotPrivate if another user
// may write to the directory, or replace it.
func MakePrivate(dir string) error {
	dir = filepath.Clean(dir)
	err := makeChecked(filepath.Dir(dir), func(owner int, mode fs.FileMode) bool {
		return (owner == os.Geteuid() || owner == 0) && (mode&0o002 == 0 || mode&fs.ModeSticky != 0)
	})
	if err != nil {
		return err
	}
	err = makeChecked(dir, func(owner int, mode fs.FileMode) bool {
		return (owner == os.Geteuid() || owner == 0 && syscall.Access(dir, writable) == nil) && mode&0o002 == 0
	})
	if errors.Is(err, fs.ErrPermission) {
		// A run under sudo has left the parent.
		return fmt.Errorf("%w: %w", ErrNotPrivate, err)
	}
	return err
}

// writable is W_OK of access(2).
const writable = 2

func makeChecked(dir string, safe func(owner int, mode fs.FileMode) bool) error {
	ownerOf := func(info fs.FileInfo) int { return int(info.Sys().(*syscall.Stat_t).Uid) }
	// Another user may get there first at any moment, so the owner is read afterwards.
	err := os.MkdirAll(dir, 0o700)
	if link, err := os.Lstat(dir); err == nil && ownerOf(link) != os.Geteuid() && ownerOf(link) != 0 {
		return fmt.Errorf("%w: %s belongs to user %d", ErrNotPrivate, dir, ownerOf(link))
	}
	if err != nil {
		return err
	}
	info, err := os.Stat(dir)
	if err == nil && !safe(ownerOf(info), info.Mode()) {
		return fmt.Errorf("%w: %s belongs to user %d, and has mode %v", ErrNotPrivate, dir, ownerOf(info), info.Mode())
	}
	return err
}
