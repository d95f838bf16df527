package store

import (
	"bufio"
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// tableWriteBytes is how much of a table goes to the kernel at once. Pebble alone makes two system
// calls for each block.
const tableWriteBytes = 256 << 10

// tableFS is the file system, with larger writes to tables.
type tableFS struct{ vfs.FS }

func (fs tableFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return file, err
	}
	return tableFile{file, bufio.NewWriterSize(file, tableWriteBytes)}, nil
}

// tableFile is a new table, which Pebble only appends to, syncs and closes.
type tableFile struct {
	vfs.File
	buffer *bufio.Writer
}

func (f tableFile) Write(data []byte) (int, error) { return f.buffer.Write(data) }
func (f tableFile) Sync() error                    { return errors.Join(f.buffer.Flush(), f.File.Sync()) }
func (f tableFile) SyncData() error                { return errors.Join(f.buffer.Flush(), f.File.SyncData()) }
func (f tableFile) Close() error                   { return errors.Join(f.buffer.Flush(), f.File.Close()) }

func (f tableFile) SyncTo(length int64) (fullSync bool, err error) {
	if err := f.buffer.Flush(); err != nil {
		return false, err
	}
	return f.File.SyncTo(length)
}
