package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"example.com/kestrel/internal/disk/datadir"
	"example.com/kestrel/internal/shared/durable"
)

// A durable mark is synced after the log and before any answer, so it is never behind an acknowledged write.
//
//	seal (8) | writes (8) | hash of both (8)
const (
	durableMarkBytes = 24
	// everyBoot takes the place of the boot's ID.
	everyBoot = 1
)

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
	var content [durableMarkBytes]byte
	if _, err = file.ReadAt(content[:], 0); errors.Is(err, io.EOF) {
		err = errors.Join(durable.Sync(dir), durable.Sync(filepath.Dir(dir)))
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("durable_mark_dir: %w", err), file.Close())
	}
	m := &mark{words: &markWords{}, boot: everyBoot, device: file}
	if xxhash.Sum64(content[:16]) == binary.LittleEndian.Uint64(content[16:]) {
		m.words.seal.Store(binary.LittleEndian.Uint64(content[:]))
		m.words.writes.Store(binary.LittleEndian.Uint64(content[8:]))
		m.words.boot.Store(everyBoot)
	}
	return m, nil
}

func (m *mark) save() error {
	content := make([]byte, 0, durableMarkBytes)
	content = binary.LittleEndian.AppendUint64(content, m.words.seal.Load())
	content = binary.LittleEndian.AppendUint64(content, m.words.writes.Load())
	content = binary.LittleEndian.AppendUint64(content, xxhash.Sum64(content))
	_, err := m.device.WriteAt(content, 0)
	return err
}
