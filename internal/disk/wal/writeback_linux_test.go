package wal

import (
	"bytes"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// thinDisk mounts a file system on a device that takes its blocks from a pool. While the pool is full, a write to a
// new block fails only as it is written back, as on a thin volume.
func thinDisk(t *testing.T) (dir, pool string) {
	// The thread has mounts of its own from here on, and ends with the test.
	runtime.LockOSThread()
	if err := syscall.Unshare(syscall.CLONE_NEWNS); err != nil {
		t.Skipf("cannot have mounts of its own: %v", err)
	}
	require.NoError(t, syscall.Mount("", "/", "", syscall.MS_REC|syscall.MS_PRIVATE, ""))
	dir, pool = t.TempDir(), t.TempDir()
	if err := syscall.Mount("tmpfs", pool, "tmpfs", 0, "size=8m"); err != nil {
		t.Skipf("cannot mount a small file system: %v", err)
	}
	t.Cleanup(func() { require.NoError(t, syscall.Unmount(pool, syscall.MNT_DETACH)) })
	image := filepath.Join(pool, "image")
	require.NoError(t, os.WriteFile(image, make([]byte, 4<<20), 0o600))
	for _, command := range [][]string{
		{"mkfs.ext4", "-q", "-b", "4096", "-O", "^has_journal", "-E", "nodiscard", image},
		{"mount", "-o", "loop,errors=continue", image, dir},
	} {
		if output, err := exec.CommandContext(t.Context(), command[0], command[1:]...).CombinedOutput(); err != nil {
			t.Skipf("%s: %v: %s", command[0], err, output)
		}
	}
	t.Cleanup(func() { require.NoError(t, syscall.Unmount(dir, 0)) })
	return dir, pool
}

// returnToPool makes the blocks with some contents new ones again.
func returnToPool(t *testing.T, pool string, contents []byte) {
	image, err := os.OpenFile(filepath.Join(pool, "image"), os.O_RDWR, 0)
	require.NoError(t, err)
	defer image.Close()
	blocks, err := io.ReadAll(image)
	require.NoError(t, err)
	at := int64(bytes.Index(blocks, contents))
	require.NoError(t, unix.Fallocate(int(image.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, at, int64(len(contents))))
}

// cachedOnly makes a log whose one record has not reached the disk. Linux reports a failed writeback once. The pages
// stay in the cache as if they were saved, and the next process's sync succeeds.
func cachedOnly(t *testing.T, record text) (string, *os.File) {
	dir, pool := thinDisk(t)
	encoded, err := appendRecord(aligned(2*len(record)), record)
	require.NoError(t, err)
	path, ballast := (&Log{dir: dir}).path(1), filepath.Join(pool, "ballast")
	padding := filled(0xee, wholeBlocks(len(encoded)))
	require.NoError(t, os.WriteFile(path, padding, 0o600))
	segment, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, errors.Join(err, segment.Sync()))
	t.Cleanup(func() { segment.Close() })

	returnToPool(t, pool, padding)
	require.ErrorIs(t, os.WriteFile(ballast, make([]byte, 8<<20), 0o600), syscall.ENOSPC)
	_, err = segment.Write(encoded)
	require.NoError(t, err)
	require.Error(t, segment.Sync())
	require.NoError(t, os.Remove(ballast))
	return dir, segment
}

func TestARecordWhoseSyncFailedIsSavedBeforeItCounts(t *testing.T) {
	record := filled(7, blockBytes/2)
	dir, segment := cachedOnly(t, record)
	_, counted := reopen(t, dir)
	requireRecords(t, []text{record}, counted)
	// A power cut would drop the cache too.
	require.NoError(t, unix.Fadvise(int(segment.Fd()), 0, 0, unix.FADV_DONTNEED))
	_, kept := reopen(t, dir)
	requireRecords(t, counted, kept)
}

func leaveNoRoom(t *testing.T, dir string) {
	ballast, err := os.Create(filepath.Join(dir, "ballast"))
	require.NoError(t, err)
	defer ballast.Close()
	for at := int64(0); err == nil; at += blockBytes {
		err = unix.Fallocate(int(ballast.Fd()), 0, at, blockBytes)
	}
	require.ErrorIs(t, err, syscall.ENOSPC)
}

func TestWithoutRoomARecordWhoseSyncFailedDoesNotCount(t *testing.T) {
	dir, _ := cachedOnly(t, filled(7, blockBytes/2))
	leaveNoRoom(t, dir)
	_, counted := reopen(t, dir)
	require.Empty(t, counted)
}

func TestAStartWithoutRoomWritesNothingOver(t *testing.T) {
	dir, _ := thinDisk(t)
	log, _ := reopen(t, dir)
	want := []text{filled('a', 100)}
	path, longAgo := log.path(add(t, log, want...)), time.Unix(1, 0)
	require.NoError(t, os.Chtimes(path, longAgo, longAgo))
	leaveNoRoom(t, dir)
	_, got := reopen(t, dir)
	requireRecords(t, want, got)
	segment, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, longAgo, segment.ModTime())
}
