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
	"time"

	"github.com/google/renameio/v2"

	"example.com/kestrel/internal/core/search/gossip"
	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/wire"
	"example.com/kestrel/internal/wire/searchwire"
)

// maxChangeBytes bounds the changes that wait for a roll that cannot be saved. Later ones are not noted.
const maxChangeBytes = 4 << 20

// A wait of slowSync can make a host late, and the disk then counts as slow for slowMemory.
const slowSync, slowMemory = 500 * time.Millisecond, time.Minute

// changeFile has the hosts that have arrived or retired since the roll was saved. Each change is written before its call
// is answered, and an arrival is synced too. But on a slow disk a late host that waited would be late again, for ever.
// There the disk is told once that such returns may be missing, and they do not wait.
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

	// joining and returning have, by their hashes, the hosts whose arrivals would not yet outlast a power cut.
	// Each value is a channel that is then closed.
	joining, returning sync.Map
	// slowUntil is a [clock.Time]. hasty says that the disk has been told.
	slowUntil atomic.Int64
	hasty     atomic.Bool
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
	written, began := make(chan struct{}), clock.Now()
	admitJoined, admitReturned := detain(&f.joining, joined), detain(&f.returning, change.Arrived)
	go func() {
		if f.note(change) != nil && len(change.Arrived) > 0 {
			f.markUnsaved(joined)
		}
		if close(written); len(change.Arrived) == 0 {
			return
		}
		// It is read after the write, so the sync that follows the end of haste covers every return that did not wait.
		if f.hasty.Load() {
			admitReturned()
		}
		f.sync()
		if now := clock.Now(); now.Sub(began) > slowSync {
			f.slowUntil.Store(int64(now.Add(slowMemory)))
		}
		admitReturned()
		admitJoined()
	}()
	return written
}

// detain holds up the calls of some hosts until admit is called.
func detain(waiting *sync.Map, hashes []uint64) (admit func()) {
	admitted := make(chan struct{})
	for _, hash := range hashes {
		waiting.Store(hash, admitted)
	}
	return sync.OnceFunc(func() {
		close(admitted)
		for _, hash := range hashes {
			waiting.CompareAndDelete(hash, admitted)
		}
	})
}

// await waits for a call's changes, and for any of its hosts that is still arriving, by this call or one that timed out.
func (f *changeFile) await(ctx context.Context, reports []gossip.Report, waits ...<-chan struct{}) error {
	if f == nil {
		return nil
	}
	for i := range reports {
		hash := gossip.HashID(reports[i].ID)
		for _, waiting := range [...]*sync.Map{&f.joining, &f.returning} {
			if admitted, ok := waiting.Load(hash); ok {
				waits = append(waits, admitted.(chan struct{}))
			}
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
		return errors.New("too many changes wait for the roll to be saved")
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
	if f.size > 0 {
		return replace(f.path, encoded)
	}
	// That needs no sync, which would hold up calls.
	if err := os.WriteFile(f.path, nil, 0o600); err != nil || saved == nil {
		return err
	}
	// The roll takes in every change, even those that could not be written.
	return f.clearUnsaved()
}

func replace(path string, content []byte) error {
	return renameio.WriteFile(path, content, 0o600, renameio.WithTempDir(filepath.Dir(path)))
}
