package store

import (
	"bufio"
	"errors"
	"os"
	"runtime"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// tableWriteBytes is how much of a table goes to the kernel at once. Pebble alone makes two system
// calls for each block.
const tableWriteBytes = 256 << 10

// compactionCategory is how Pebble labels the files that its compactions write, and incomingCategory how checkpoints label theirs.
const compactionCategory, incomingCategory = "pebble-compaction", "incoming"

// tableFS is the file system, with larger writes to tables, and patience when the disk is full.
type tableFS struct {
	vfs.FS
	store *Store
}

func (fs tableFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := patiently(fs.store.Shared, func() (vfs.File, error) { return fs.FS.Create(name, category) })
	if err != nil {
		return nil, err
	}
	// A compaction or a checkpoint that waited would hold on to the last free space. It fails, and is tried again.
	switch category {
	case compactionCategory:
		file = scratchFile{file, fs.store.Shared}
	case incomingCategory:
		file = countedFile{file, fs.store.Shared}
	default:
		file = patientFile{file, fs.store}
	}
	if !strings.HasSuffix(name, ".sst") {
		return &rewritingFile{File: file, store: fs.store}, nil
	}
	return tableFile{file, bufio.NewWriterSize(file, tableWriteBytes)}, nil
}

func (fs tableFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := patiently(fs.store.Shared, func() (vfs.File, error) { return fs.FS.Open(name, options...) })
	if err == nil && slices.Contains(options, vfs.RandomReadsOption) {
		file = &prefetchingFile{File: file}
	}
	return file, err
}

func (fs tableFS) OpenDir(name string) (vfs.File, error) {
	dir, err := patiently(fs.store.Shared, func() (vfs.File, error) { return fs.FS.OpenDir(name) })
	if err != nil {
		return nil, err
	}
	return &rewritingFile{File: dir, store: fs.store}, nil
}

func (fs tableFS) Link(from, to string) error {
	return fs.store.whenSpace(func() error { return fs.FS.Link(from, to) })
}

func (fs tableFS) MkdirAll(dir string, mode os.FileMode) error {
	return fs.store.whenSpace(func() error { return fs.FS.MkdirAll(dir, mode) })
}

// patientFile waits for space.
type patientFile struct {
	vfs.File
	store *Store
}

func (f patientFile) Write(data []byte) (written int, err error) {
	err = f.store.whenSpace(func() error {
		n, err := f.File.Write(data[written:])
		written += n
		return err
	})
	if f.store.Shared.wrote(written); err == nil {
		// Pebble ends the process if its manifest takes less.
		written = len(data)
	}
	return written, err
}

// rewritingFile waits for space to sync a directory, or one of Pebble's small files. The kernel forgets what a
// failed sync left unsaved, and would let the next succeed, so that is written again first.
type rewritingFile struct {
	vfs.File
	store    *Store
	synced   int64
	unsynced []byte
}

func (f *rewritingFile) Write(data []byte) (int, error) {
	f.unsynced = append(f.unsynced, data...)
	return f.File.Write(data)
}

func (f *rewritingFile) SyncData() error { return f.Sync() }

func (f *rewritingFile) Sync() error {
	var lost []byte
	err := f.store.whenSpace(func() error {
		if len(lost) > 0 {
			if _, err := f.WriteAt(lost, f.synced); err != nil {
				return err
			}
		}
		lost = f.unsynced
		return f.File.Sync()
	})
	if err == nil && len(f.unsynced) > 0 {
		f.synced, f.unsynced = f.synced+int64(len(f.unsynced)), nil
	}
	return err
}

// countedFile has the disk's space measured as it is used.
type countedFile struct {
	vfs.File
	node *Shared
}

func (f countedFile) Write(data []byte) (int, error) {
	written, err := f.File.Write(data)
	f.node.wrote(written)
	return written, err
}

// scratchFile is a compaction's output, whose size the disk is about to get back.
type scratchFile struct {
	vfs.File
	node *Shared
}

func (f scratchFile) Write(data []byte) (int, error) {
	f.node.scratch.Add(int64(len(data)))
	return f.File.Write(data)
}

// tableFile is a new table, which Pebble only appends to, syncs and closes.
type tableFile struct {
	vfs.File
	buffer *bufio.Writer
}

// Write lets other goroutines run after each buffer. Go would leave a checkpoint or a compaction 10 ms of the processor at a time,
// and a client's write would wait as long at each of its steps.
func (f tableFile) Write(data []byte) (int, error) {
	if len(data) >= f.buffer.Available() {
		runtime.Gosched()
	}
	return f.buffer.Write(data)
}

func (f tableFile) Sync() error     { return errors.Join(f.buffer.Flush(), f.File.Sync()) }
func (f tableFile) SyncData() error { return errors.Join(f.buffer.Flush(), f.File.SyncData()) }
func (f tableFile) Close() error    { return errors.Join(f.buffer.Flush(), f.File.Close()) }

func (f tableFile) SyncTo(length int64) (fullSync bool, err error) {
	if err := f.buffer.Flush(); err != nil {
		return false, err
	}
	return f.File.SyncTo(length)
}
