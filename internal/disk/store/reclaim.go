package store

import (
	"sync"
	"sync/atomic"
	"time"

	"example.com/kestrel/internal/core/replica"
)

const (
	// While the disk has space, a store is compacted for space at most this often.
	reclaimGap = 20 * time.Second
	// On a short disk it is compacted as soon as that would free this much, and this part of its data.
	minReclaimBytes = 1 << 20
	reclaimParts    = 32
	// A log that has started no segment for this long gives back the files that it kept for reuse.
	logIdleAfter = 20 * time.Second
)

// usage follows how much of a store's tables is still needed. Pebble compacts to keep reads fast,
// and would keep overwritten and deleted values for as long as few checkpoints come.
type usage struct {
	// tables is their size on disk, and live the size of the state in them, or zero until that is known.
	tables, live atomic.Int64
	// dead is how much has been overwritten or deleted since the last compaction for space.
	dead atomic.Int64

	// generation is that of the live state. The tables of a copy that is coming in are neither live nor dead.
	generation atomic.Uint64

	// reclaiming is held while that compaction runs, and guards reclaimedAt.
	reclaiming    sync.Mutex
	reclaimedAt   time.Time
	reclaimFailed atomic.Bool
}

// noteUsage accounts for a write of so many bytes.
func (s *Store) noteUsage(write replica.StateWrite, bytes int64) {
	if write.LiveBytes == 0 {
		return
	}
	u, live := &s.usage, int64(write.LiveBytes)
	u.generation.Store(write.Generation)
	before := u.live.Swap(live)
	if before == 0 {
		held, err := s.db.EstimateDiskUsage(generationKey(write.Generation), generationKey(write.Generation+1))
		s.check(err)
		before, bytes = int64(held), 0
	}
	u.dead.Add(max(before+bytes-live, 0))
}

// compactedBytes is about the most that a compaction of the store writes.
func (s *Store) compactedBytes() int64 {
	if live := s.usage.live.Load(); live > 0 {
		return min(live, s.usage.tables.Load())
	}
	return s.usage.tables.Load()
}

func (s *Store) measureTables() {
	s.usage.tables.Store(s.db.Metrics().Total().TablesSize)
}

func (s *Store) reclaimDue() bool { return s.worthReclaiming(s.log.Idle() > logIdleAfter) }

func (s *Store) worthReclaiming(atRest bool) bool {
	u, space := &s.usage, s.Shared.Space()
	live, dead := u.live.Load(), u.dead.Load()
	if s.Shared.short() {
		return dead > max(minReclaimBytes, min(live/reclaimParts, space.LogBytes))
	}
	// Tables are compressed. With 24 MB live that take 7, tables of 50 MB hold 43 that are dead, and only the count shows it.
	// But that includes what Pebble has dropped by itself, so it decides only at rest.
	tables := u.tables.Load()
	garbage := tables - live
	if atRest {
		garbage = max(garbage, min(dead, tables))
	}
	return dead > minReclaimBytes && garbage > live+space.SlackBytes && time.Since(u.reclaimedAt) > reclaimGap
}

// reclaim compacts the live generation if that is due. The caller holds the lock.
func (s *Store) reclaim() {
	u := &s.usage
	defer u.reclaiming.Unlock()
	if !s.reclaimDue() {
		return
	}
	dead, generation := u.dead.Load(), u.generation.Load()
	// A failure is also a background error, and dealt with as one.
	err := s.db.Compact(s.ctx, generationKey(generation), generationKey(generation+1), false)
	u.reclaimFailed.Store(err != nil)
	if err == nil {
		u.dead.Add(-dead)
	}
	u.reclaimedAt = time.Now()
	s.measureTables()
}

// awaitReclaim keeps a write from using up the space that it takes to compact old values away. Once that has failed, a copy
// goes on without it: each of its chunks would fill the disk again, and its end frees the whole old generation.
func (s *Store) awaitReclaim(write replica.StateWrite) {
	if s.Shared.short() && (write.Live || !s.usage.reclaimFailed.Load()) {
		s.usage.reclaiming.Lock()
		s.reclaim()
	}
}

// tidy starts the chores of a store at rest, and giving space back. It does not wait.
func (s *Store) tidy() {
	if s.postscriptDue() {
		s.writers.Go(func() { s.check(s.writePostscript()) })
	}
	if s.log.Spare() > 0 && (s.Shared.short() || s.log.Idle() > logIdleAfter) {
		s.writers.Go(func() { s.check(s.log.DropSpare()) })
	}
	if !s.usage.reclaiming.TryLock() {
		return
	}
	if s.reclaimDue() {
		s.writers.Go(s.reclaim)
	} else {
		s.usage.reclaiming.Unlock()
	}
}
