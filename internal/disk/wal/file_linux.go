package wal

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// openSynced opens a segment whose every write is synced, and bypasses the page cache where the file
// system can.
func openSynced(path string, flags int) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|flags|unix.O_DSYNC, 0o600)
	if err == nil {
		_, _ = unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT)
	}
	return file, err
}

func writeSynced(file *os.File, data []byte, offset int64) error {
	_, err := file.WriteAt(data, offset)
	if errors.Is(err, unix.EINVAL) {
		// The device's sectors are larger than the log's blocks, so it needs the page cache.
		if _, err = unix.FcntlInt(file.Fd(), unix.F_SETFL, 0); err == nil {
			_, err = file.WriteAt(data, offset)
		}
	}
	return err
}

// readPastCache reads what the disk has of a file. The sync leaves no page dirty, so the kernel can drop them all.
func readPastCache(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close()); err != nil {
		return nil, err
	}
	return os.ReadFile(path)
}
