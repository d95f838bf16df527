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
	"example.com/kestrel/internal/wire/searchwire"
)

// maxChangeBytes bounds the changes that wait for a roll that cannot be saved. Later ones become marks.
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
	// stuck says that changes go to marks until the file is rewritten. So none follows a torn end, and marks are the newest.
	stuck bool
	marks marks
	// last is closed once the last change has been written. Only the service's goroutine uses it.
	last <-chan struct{}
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

// open returns the changes of earlier runs, oldest first. After an error, some may be missing.
func (f *changeFile) open() ([]*searchwire.Change, error) {
	err := readSealed(f.path, &f.all)
	// No call was answered on the strength of a torn end.
	torn := errors.Is(err, errTorn)
	if torn || errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	err = errors.Join(err, f.marks.open(filepath.Dir(f.path)))
	changes := slices.Concat(f.all.Changes, f.marks.changes())
	if f.stuck = err != nil || torn || len(changes) > 0; f.stuck && err == nil {
		// The roll's first save tries again, and logs a failure.
		_ = f.prune(nil)
	}
	return changes, err
}

// record does not block. It returns a channel that is closed once the change, which may be nil, has been written.
// Reports are taken even if the disk fails. The roll's next save logs that.
func (f *changeFile) record(change *searchwire.Change, joined []uint64) <-chan struct{} {
	if f == nil || change == nil {
		return nil
	}
	written, began := make(chan struct{}), clock.Now()
	admitJoined, admitReturned := detain(&f.joining, joined), detain(&f.returning, change.Arrived)
	previous := f.last
	f.last = written
	go func() {
		if previous != nil {
			<-previous
		}
		_ = f.note(change, joined...)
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

// note writes a change to the file, or else to marks. An error says that the disk takes neither.
func (f *changeFile) note(change *searchwire.Change, joined ...uint64) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	defer f.written.Add(1)
	encoded := seal(&searchwire.Changes{Changes: []*searchwire.Change{change}})
	if f.stuck = f.stuck || f.size > maxChangeBytes || appendTo(f.path, encoded) != nil; f.stuck {
		return f.marks.note(change, joined)
	}
	f.all.Changes, f.size = append(f.all.Changes, change), f.size+len(encoded)
	return nil
}

// prune drops the changes that a saved roll takes in, and a torn end with them. Other marks go into the file.
func (f *changeFile) prune(saved *searchwire.Roll) error {
	// The roll's new name must reach the disk before the changes leave it.
	dir := filepath.Dir(f.path)
	if err := f.flush(dir); err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	marked := f.marks.changes()
	left := slices.DeleteFunc(slices.Concat(f.all.Changes, marked), func(change *searchwire.Change) bool { return gossip.TakesIn(saved, change) })
	var encoded []byte
	var err error
	if len(left) == 0 {
		// That needs no sync, which would hold up calls.
		err = os.WriteFile(f.path, nil, 0o600)
	} else {
		encoded = seal(&searchwire.Changes{Changes: left})
		if err = replace(f.path, encoded); err == nil && len(marked) > 0 {
			err = f.flush(dir)
		}
	}
	if err != nil {
		return err
	}
	f.all.Changes, f.size = left, len(encoded)
	err = f.marks.clear()
	f.stuck = err != nil
	return err
}

func appendTo(path string, content []byte) error {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Close())
}

func replace(path string, content []byte) error {
	return renameio.WriteFile(path, content, 0o600, renameio.WithTempDir(filepath.Dir(path)))
}
