package store

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"unsafe"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"example.com/kestrel/internal/wire"
)

// mark is a replica's count of synced writes, in memory that outlives the process but not the
// machine. A disk restored from an image cannot bring its mark along, so a disk that is at the
// mark is current.
type mark struct {
	memory []byte
	words  *markWords
	boot   uint64
}

type markWords struct {
	// seal ties the count to one history of the disk and one boot of the machine, in case the
	// directory is not in memory after all.
	seal, writes atomic.Uint64
}

func openMark(path string) (*mark, error) {
	boot, err := bootID()
	if err != nil {
		return nil, fmt.Errorf("identify this boot: %w", err)
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	size := int(unsafe.Sizeof(markWords{}))
	if err := file.Truncate(int64(size)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	memory, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err := errors.Join(err, file.Close()); err != nil {
		return nil, fmt.Errorf("map %s: %w", path, err)
	}
	return &mark{memory: memory, words: (*markWords)(unsafe.Pointer(&memory[0])), boot: xxhash.Sum64String(boot)}, nil
}

func (m *mark) proves(identity *wire.Identity) bool {
	return m.words.seal.Load() == identity.Lineage^m.boot && identity.Writes >= m.words.writes.Load()
}

// set may be cut short by a crash at any point, and then proves nothing false.
func (m *mark) set(identity *wire.Identity) {
	seal := identity.Lineage ^ m.boot
	if m.words.seal.Load() != seal {
		m.words.seal.Store(0)
	}
	m.words.writes.Store(identity.Writes)
	m.words.seal.Store(seal)
}

func (m *mark) close() error { return unix.Munmap(m.memory) }
