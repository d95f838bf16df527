package store

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"example.com/kestrel/internal/disk/wal"
	"example.com/kestrel/internal/shared/sleep"
)

const (
	// The stores are looked after this often, and whenever this much has been written.
	chorePeriod = time.Second
	choreBytes  = 1 << 20
	// A write that finds the disk full is tried again this often.
	fullRetry = 100 * time.Millisecond

	maxCacheBytes = 32 << 20
	// A compaction holds a block of each checkpoint in memory, packed and unpacked, and a block may be
	// as large as a value.
	checkpointReadBytes = 4 << 20
	// Tables that are open and not in use are closed beyond this many.
	maxOpenTables = 256
)

// Shared is what the stores of one node have in common: the disk's free space, the caches, and the
// one turn to compact. So their cost does not grow with their number. It is safe for concurrent use.
type Shared struct {
	dir    string
	memory int64
	log    *slog.Logger
	files  vfs.FS
	cache  *pebble.Cache
	tables *pebble.FileCache

	// turn holds a token while a compaction runs, and scratch is what that one has written.
	turn    chan struct{}
	scratch atomic.Int64
	// restUntil is when compactions may start again.
	restUntil atomic.Pointer[time.Time]

	space   atomic.Pointer[Space]
	written atomic.Int64
	// borrower is what Lend was given.
	borrower atomic.Pointer[func(spare int64)]
	poke     chan struct{}

	mu     sync.Mutex
	stores map[*Store]struct{}

	ctx      context.Context
	stop     context.CancelFunc
	chores   sync.WaitGroup
	released sync.Once
}

// NewShared prepares for stores on the file system of dir, which together use about so much memory.
func NewShared(dir string, memory int64, log *slog.Logger) *Shared {
	n := &Shared{
		dir: dir, memory: memory, log: log, files: vfs.Default, cache: pebble.NewCache(min(memory/2, maxCacheBytes)), tables: pebble.NewFileCache(1, maxOpenTables),
		turn: make(chan struct{}, 1), poke: make(chan struct{}, 1), stores: map[*Store]struct{}{},
	}
	n.ctx, n.stop = context.WithCancel(context.Background())
	n.restUntil.Store(&time.Time{})
	n.space.Store(&Space{})
	n.measure()
	n.chores.Go(n.lookAfter)
	return n
}

// Stop makes writes that wait for space fail, so that their stores can close.
func (n *Shared) Stop() { n.stop() }

// Close releases the caches. Every store must have been closed.
func (n *Shared) Close() {
	n.stop()
	n.chores.Wait()
	n.released.Do(func() {
		n.tables.Unref()
		n.cache.Unref()
	})
}

func (n *Shared) lookAfter() {
	timer := time.NewTimer(sleep.ToBeat(chorePeriod))
	defer timer.Stop()
	for {
		select {
		case <-n.ctx.Done():
			return
		case <-n.poke:
		case <-timer.C:
			timer.Reset(sleep.ToBeat(chorePeriod))
		}
		n.measure()
		n.mu.Lock()
		for s := range n.stores {
			s.tidy()
		}
		n.mu.Unlock()
	}
}

func (n *Shared) join(s *Store) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.stores[s] = struct{}{}
}

func (n *Shared) leave(s *Store) {
	n.mu.Lock()
	defer n.mu.Unlock()
	delete(n.stores, s)
}

func (n *Shared) all() []*Store {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.Collect(maps.Keys(n.stores))
}

func (n *Shared) wrote(bytes int) {
	if n.written.Add(int64(bytes)) < choreBytes {
		return
	}
	n.written.Store(0)
	select {
	case n.poke <- struct{}{}:
	default:
	}
}

// Rest lets no compaction start for a while.
func (n *Shared) Rest(duration time.Duration) { n.restUntil.Store(new(time.Now().Add(duration))) }

func (n *Shared) restLeft() time.Duration { return time.Until(*n.restUntil.Load()) }

// IsFull reports whether a write found no space.
func IsFull(err error) bool { return wal.IsFull(err) }

func lacksSpace(err error) bool {
	return IsFull(err) || errors.Is(err, unix.EMFILE) || errors.Is(err, unix.ENFILE)
}

// WhenSpace repeats a call for as long as the disk is full or no descriptor is free. Its replica meanwhile
// withdraws from its group, as for any stalled disk, and the node serves its clients through the other voters.
func (n *Shared) WhenSpace(call func() error) error {
	err := call()
	if lacksSpace(err) {
		n.log.Error("a replica waits for room", "error", err)
	}
	for lacksSpace(err) && sleep.For(n.ctx, fullRetry) {
		err = call()
	}
	return err
}

// patiently is WhenSpace for a call with a result.
func patiently[T any](n *Shared, call func() (T, error)) (result T, err error) {
	err = n.WhenSpace(func() (err error) {
		result, err = call()
		return err
	})
	return result, err
}
