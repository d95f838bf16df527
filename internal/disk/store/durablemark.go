package store

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"example.com/kestrel/internal/disk/datadir"
	"example.com/kestrel/internal/shared/durable"
)

// A durable mark is synced after the log and before any answer, so it is never behind an acknowledged write.
//
//	seal (8) | writes (8) | hash of both (8)

// everyBoot takes the place of the boot's ID.
const everyBoot = 1

// openDurableMark fails where openMark would do without, since the operator counts on this one. A torn mark proves nothing.
func openDurableMark(path string) (*mark, error) {
	dir := filepath.Dir(path)
	if err := datadir.MakePrivate(dir); err != nil {
		return nil, fmt.Errorf("durable_mark_dir: %w", err)
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW|unix.O_DSYNC, 0o600)
	if err != nil {
		return nil, fmt.Errorf("durable_mark_dir: %w", err)
	}
	var seal, writes uint64
	intact, err := readWords(file, &seal, &writes)
	if err == nil && !intact {
		err = errors.Join(durable.Sync(dir), durable.Sync(filepath.Dir(dir)))
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("durable_mark_dir: %w", err), file.Close())
	}
	m := &mark{words: &markWords{}, boot: everyBoot, device: file}
	m.words.seal.Store(seal)
	m.words.writes.Store(writes)
	m.words.boot.Store(everyBoot)
	return m, nil
}

func (m *mark) save() error { return writeWords(m.device, m.words.seal.Load(), m.words.writes.Load()) }
