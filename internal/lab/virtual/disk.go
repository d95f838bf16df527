package virtual

import (
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

const usualSyncTime = 500 * time.Microsecond

// Disk decides how long a machine's syncs take. The host's own disk is never synced.
type Disk struct {
	mu       sync.Mutex
	changed  sync.Cond
	syncTime time.Duration
	stalled  bool
}

// SetSyncTime makes the disk slower or faster.
func (d *Disk) SetSyncTime(each time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.syncTime = each
}

// Stall makes every write and sync wait until Resume.
func (d *Disk) Stall() error { return d.setStalled(true) }

// Resume ends a stall.
func (d *Disk) Resume() error { return d.setStalled(false) }

func (d *Disk) setStalled(stalled bool) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.stalled = stalled
	d.changed.Broadcast()
	return nil
}

// await returns once the disk answers, with the time that a sync takes.
func (d *Disk) await() time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	for d.stalled {
		d.changed.Wait()
	}
	return d.syncTime
}

// files is what a process has opened for writing.
type files struct {
	// syncsWrites has each open file, and whether it asked for every write to be synced.
	syncsWrites map[*os.File]bool
	// syncedBytes is how much of each of the others, by inode, would outlast a power cut.
	syncedBytes map[uint64]int64
}

// descriptor keys what a process owns, so that a file replaces the closed one that had its number.
type descriptor uintptr

func (k kernel) Own(file *os.File) {
	raw, err := file.SyscallConn()
	if err != nil {
		return
	}
	p := k.process
	_ = raw.Control(func(fd uintptr) { // A file that is closed needs no owner.
		p.mu.Lock()
		defer p.mu.Unlock()
		if closed, was := p.owned[descriptor(fd)].(*os.File); was {
			delete(p.files.syncsWrites, closed)
		}
		p.owned[descriptor(fd)] = file
	})
}

func (k kernel) Open(flag int, open func(flag int) (*os.File, error)) (*os.File, error) {
	file, err := open(flag &^ (os.O_SYNC | unix.O_DSYNC))
	if err != nil || flag&(os.O_WRONLY|os.O_RDWR) == 0 {
		return file, err
	}
	info, err := file.Stat()
	if err != nil {
		file.Close()
		return nil, err
	}
	p, inode, syncs := k.process, info.Sys().(*syscall.Stat_t).Ino, flag&unix.O_DSYNC != 0
	p.mu.Lock()
	defer p.mu.Unlock()
	p.files.syncsWrites[file] = syncs
	if synced, known := p.files.syncedBytes[inode]; syncs {
		delete(p.files.syncedBytes, inode)
	} else if !known || synced > info.Size() {
		p.files.syncedBytes[inode] = info.Size()
	}
	return file, nil
}

// Write waits first, so that a process which ends meanwhile has written nothing.
func (k kernel) Write(file *os.File) {
	p := k.process
	p.mu.Lock()
	syncs, own := p.files.syncsWrites[file]
	p.mu.Unlock()
	if !own {
		return
	}
	if syncTime := p.machine.Disk.await(); syncs {
		time.Sleep(syncTime)
	}
}

func (k kernel) Sync(fd int) {
	p := k.process
	var before syscall.Stat_t
	_ = syscall.Fstat(fd, &before) // A bad descriptor has no inode.
	time.Sleep(p.machine.Disk.await())
	p.mu.Lock()
	defer p.mu.Unlock()
	if _, known := p.files.syncedBytes[before.Ino]; known {
		p.files.syncedBytes[before.Ino] = before.Size
	}
}

// CutPower kills the process. The files in dir lose what it had appended and not synced.
func (p *Process) CutPower(dir string) error {
	p.end(ErrKilled)
	p.mu.Lock()
	defer p.mu.Unlock()
	defer clear(p.files.syncedBytes)
	return filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		var stat syscall.Stat_t
		if err := syscall.Lstat(path, &stat); err != nil {
			return err
		}
		if synced, known := p.files.syncedBytes[stat.Ino]; known && synced < stat.Size {
			return os.Truncate(path, synced)
		}
		return nil
	})
}

// pebbleFiles frees a process's locks at its end. Pebble keeps a table of them for the whole program.
type pebbleFiles struct{ vfs.FS }

func (f pebbleFiles) Lock(name string) (io.Closer, error) {
	lock, err := f.FS.Lock(name)
	if p := current(); err == nil && p != nil {
		lock = closeFunc(sync.OnceValue(lock.Close))
		p.own(name, lock)
	}
	return lock, err
}

type closeFunc func() error

func (f closeFunc) Close() error { return f() }
