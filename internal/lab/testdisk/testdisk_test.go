package testdisk

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDiskFillsStallsAndIsThawedWhenItsOwnerGoes(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "disk")
	require.NoError(t, os.Mkdir(dir, 0o700))
	disk, err := Mount(dir, 32<<20)
	if errors.Is(err, ErrUnavailable) {
		t.Skip(err)
	}
	require.NoError(t, err)
	defer disk.orders.Close()
	file, err := os.Create(filepath.Join(dir, "file"))
	require.NoError(t, err)
	defer file.Close()
	write := func() error { _, err := file.Write(make([]byte, 2<<20)); return err }

	require.NoError(t, disk.Fill())
	require.ErrorIs(t, write(), syscall.ENOSPC)
	require.NoError(t, disk.Free())
	require.NoError(t, file.Sync())

	require.NoError(t, disk.Stall())
	written := make(chan error, 1)
	go func() { written <- write() }()
	require.Never(t, func() bool { return len(written) > 0 }, 200*time.Millisecond, 10*time.Millisecond)
	require.NoError(t, disk.Close())
	require.NoError(t, <-written)
	require.NoFileExists(t, file.Name())
}
