package search

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/google/renameio/v2"

	"example.com/kestrel/internal/core/search/gossip"
	"example.com/kestrel/internal/wire"
	"example.com/kestrel/internal/wire/searchwire"
)

// maxChangeBytes bounds the changes that wait for a roll that cannot be saved. Later ones are not noted.
const maxChangeBytes = 4 << 20

// changeFile has the hosts that have arrived or retired since the roll was saved. Each change is written before its call
// is answered. Only a host that joins waits for a sync: were one that is late to wait, a slow disk would keep it late.
type changeFile struct {
	path string
	// flush syncs a file or a folder.
	flush func(path string) error

	mu   sync.Mutex
	all  searchwire.Changes
	size int
	// written counts the changes in the file, and synced those of them that syncMu's holders have synced.
	written atomic.Uint64
	syncMu  sync.Mutex
	synced  uint64

	// joining has, by their hashes, the hosts whose changes are not yet synced. Each value is a channel that is then closed.
	joining sync.Map
}

// readFile takes a missing file for an empty one.
func readFile(path string, into interface{ UnmarshalVT([]byte) error }) error {
	encoded, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return errors.Join(err, into.UnmarshalVT(encoded))
}

// record does not block. It returns a channel that is closed once the change, which may be nil, has been written.
// Reports are taken even if the disk fails. The roll's next save logs that.
func (f *changeFile) record(change *searchwire.Change, joined []uint64) <-chan struct{} {
	if f == nil || change == nil {
		return nil
	}
	written, synced := make(chan struct{}), make(chan struct{})
	for _, hash := range joined {
		f.joining.Store(hash, synced)
	}
	go func() {
		_ = f.note(change)
		if close(written); len(change.Arrived) > 0 {
			f.sync()
		}
		close(synced)
		for _, hash := range joined {
			f.joining.CompareAndDelete(hash, synced)
		}
	}()
	return written
}

// await waits for a call's changes, and for any of its hosts that is still joining, by this call or one that timed out.
func (f *changeFile) await(ctx context.Context, reports []gossip.Report, waits ...<-chan struct{}) error {
	if f == nil {
		return nil
	}
	for i := range reports {
		if synced, ok := f.joining.Load(gossip.HashID(reports[i].ID)); ok {
			waits = append(waits, synced.(chan struct{}))
		}
	}
	for _, done := range waits {
		if done == nil {
			continue
		}
		select {
		case <-done:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// sync covers all that has been written. Callers that wait for the same sync share the next.
func (f *changeFile) sync() {
	needed := f.written.Load()
	f.syncMu.Lock()
	defer f.syncMu.Unlock()
	if f.synced < needed {
		f.synced = f.written.Load()
		_, _ = f.flush(f.path), f.flush(filepath.Dir(f.path))
	}
}

func (f *changeFile) note(change *searchwire.Change) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.size > maxChangeBytes {
		return nil
	}
	encoded := wire.Encode(&searchwire.Changes{Changes: []*searchwire.Change{change}})
	f.all.Changes, f.size = append(f.all.Changes, change), f.size+len(encoded)
	file, err := os.OpenFile(f.path, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(encoded)
	f.written.Add(1)
	return errors.Join(err, file.Close())
}

// prune drops the changes that a saved roll takes in, and a torn end with them.
func (f *changeFile) prune(saved *searchwire.Roll) error {
	// The roll's new name must reach the disk before the changes leave it.
	if err := f.flush(filepath.Dir(f.path)); err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.all.Changes = slices.DeleteFunc(f.all.Changes, func(change *searchwire.Change) bool { return gossip.TakesIn(saved, change) })
	encoded := wire.Encode(&f.all)
	f.size = len(encoded)
	// That needs no sync, which would hold up calls.
	if f.size == 0 {
		return os.WriteFile(f.path, nil, 0o600)
	}
	return replace(f.path, encoded)
}

func replace(path string, content []byte) error {
	return renameio.WriteFile(path, content, 0o600, renameio.WithTempDir(filepath.Dir(path)))
}
