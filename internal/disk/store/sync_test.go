package store

import (
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"example.com/kestrel/internal/core/replica"
)

// thinFS finds that it is full only when it syncs, as thin and networked volumes do. It fails the
// first sync of each name, and loses what that was to save.
type thinFS struct {
	vfs.FS
	refused *sync.Map
}

type thinFile struct {
	vfs.File
	fs     thinFS
	name   string
	synced int64
}

func (fs thinFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	return &thinFile{File: file, fs: fs, name: name}, err
}

func (fs thinFS) OpenDir(name string) (vfs.File, error) {
	file, err := fs.FS.OpenDir(name)
	return &thinFile{File: file, fs: fs, name: name}, err
}

func (f *thinFile) SyncData() error { return f.Sync() }

func (f *thinFile) Sync() error {
	info, err := os.Stat(f.name)
	if err != nil {
		return err
	}
	if _, before := f.fs.refused.LoadOrStore(f.name, true); before {
		f.synced = info.Size()
		return f.File.Sync()
	}
	if !info.IsDir() {
		if _, err := f.WriteAt(make([]byte, info.Size()-f.synced), f.synced); err != nil {
			return err
		}
	}
	return unix.ENOSPC
}

func TestASyncThatFindsNoRoomIsDoneAgainWithItsWrites(t *testing.T) {
	d := newDisk(t)
	thin := thinFS{vfs.Default, &sync.Map{}}
	d.close()
	d.config.Shared.files = thin
	d.reopen()
	d.append(1, 1, 3)
	for index, key := range []string{"first", "second"} {
		thin.refused.Clear()
		d.save(replica.StateWrite{Live: true}, uint64(index+1), key)
	}
	var refused []string
	thin.refused.Range(func(name, _ any) bool { refused = append(refused, name.(string)); return true })
	require.Contains(t, strings.Join(refused, " "), "MANIFEST")
	require.Contains(t, strings.Join(refused, " "), ".sst")
	require.Equal(t, []string{"1.3"}, logOf(t, d.reopen()))
	require.Equal(t, []string{"first", "second"}, keysOf(d.View(0)))
}
