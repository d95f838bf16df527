package store

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"unsafe"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"example.com/kestrel/internal/disk/datadir"
	"example.com/kestrel/internal/wire"
)

// mark is a replica's count of synced writes, in memory that outlives the process but not the
// machine. A disk restored from an image cannot bring its mark along, so a disk that is at the
// mark is current.
type mark struct {
	memory []byte
	words  *markWords
	boot   uint64
	owner  uint64
	// device is set instead of memory if the mark is on a second device, where it outlives the machine's boot too.
	device *os.File
}

type markWords struct {
	// seal ties the count to one history of the disk and one boot of the machine, in case the
	// directory is not in memory after all.
	seal, writes atomic.Uint64
	// boot tells a mark of another history from one of another boot, cluster or site. Releases up to 0.6.0 named
	// at most the boot, and let two nodes write the same file.
	boot atomic.Uint64
}

// openMark does without a mark if it cannot keep one. The replica then begins a later run, which voids any mark that is left.
func openMark(path, owner string, log *slog.Logger) (*mark, error) {
	boot, err := bootID()
	if err != nil {
		return nil, fmt.Errorf("identify this boot: %w", err)
	}
	m := &mark{words: &markWords{}, boot: xxhash.Sum64String(boot)}
	if owner != "" {
		m.owner = xxhash.Sum64String(owner)
	}
	switch m.memory, err = mapMark(path); {
	case err == nil:
		m.words = (*markWords)(unsafe.Pointer(&m.memory[0]))
	case errors.Is(err, unix.ENOSPC):
		log.Warn("no room for the replica's mark; after each restart it will catch up before it votes", "error", err)
		err = os.RemoveAll(path)
	case unusable(err):
		log.Warn("no safe place for the replica's mark; after each restart it will catch up before it votes. Set mark_dir", "error", err)
		err = nil
	}
	return m, err
}

// unusable reports whether an error says that the node may not keep marks in a directory.
func unusable(err error) bool {
	return errors.Is(err, datadir.ErrNotPrivate) || errors.Is(err, unix.EROFS) || errors.Is(err, os.ErrPermission)
}

func mapMark(path string) ([]byte, error) {
	if err := datadir.MakePrivate(filepath.Dir(path)); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	// Writing the file claims its page now. Touching a mapped page that has no space kills the process.
	content := make([]byte, unsafe.Sizeof(markWords{}))
	if _, err := file.ReadAt(content, 0); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if _, err := file.WriteAt(content, 0); err != nil {
		return nil, err
	}
	memory, err := unix.Mmap(int(file.Fd()), 0, len(content), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map %s: %w", path, err)
	}
	return memory, nil
}

func (m *mark) proves(identity *wire.Identity) bool {
	return m.words.seal.Load() == identity.Lineage^m.boot && identity.Writes >= m.words.writes.Load()
}

// disproves reports whether the replica has written in this boot what the disk lacks. Another lineage alone
// does not show that: the disk may have run on in another machine.
func (m *mark) disproves(identity *wire.Identity) bool {
	seal := m.words.seal.Load()
	ofThisSite := seal != 0 && m.words.boot.Load() == m.boot^m.owner
	return identity.Writes < m.words.writes.Load() && (seal == identity.Lineage^m.boot || ofThisSite)
}

// set may be cut short by a crash at any point, and then proves nothing false.
func (m *mark) set(identity *wire.Identity) error {
	seal := identity.Lineage ^ m.boot
	if m.words.seal.Load() != seal {
		m.words.seal.Store(0)
	}
	m.words.writes.Store(identity.Writes)
	m.words.boot.Store(m.boot ^ m.owner)
	m.words.seal.Store(seal)
	if m.device != nil {
		return m.save()
	}
	return nil
}

// RemoveMark deletes a mark, unless none can be kept in its directory.
func RemoveMark(path string) error {
	err := datadir.MakePrivate(filepath.Dir(path))
	if err == nil {
		err = os.RemoveAll(path)
	}
	if unusable(err) || IsFull(err) {
		return nil
	}
	return err
}

func (m *mark) close() error {
	if m.device != nil {
		return m.device.Close()
	}
	if m.memory == nil {
		return nil
	}
	return unix.Munmap(m.memory)
}
