//go:build !linux

package wal

import (
	"errors"
	"os"
)

func openSynced(path string, flags int) (*os.File, error) {
	return os.OpenFile(path, os.O_WRONLY|flags, 0o600)
}

// writeSynced calls Sync because on macOS only that reaches past the drive's cache.
func writeSynced(file *os.File, data []byte, offset int64) error {
	if _, err := file.WriteAt(data, offset); err != nil {
		return err
	}
	return file.Sync()
}

// readPastCache is only for Linux. Elsewhere a start waits for room.
func readPastCache(string) ([]byte, error) { return nil, errors.ErrUnsupported }
