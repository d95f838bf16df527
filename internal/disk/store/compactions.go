package store

import (
	"context"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"example.com/kestrel/internal/shared/sleep"
	"example.com/kestrel/internal/wire"
)

const (
	// After a compaction has filled the disk, the next waits this long.
	restWhenFull = 5 * time.Second
	// On a full disk a compaction waits this long for the tables that the last one replaced to go.
	deletionWait = time.Second
	deletionPoll = 10 * time.Millisecond
)

// scheduler makes one database's compactions take the node's one turn. Their memory and their scratch
// space then do not add up, and unlike Pebble's own scheduler it never wakes an idle process.
type scheduler struct {
	node   *Shared
	db     pebble.DBForCompaction
	ctx    context.Context
	cancel context.CancelFunc
	// mu orders the start of a wait with Unregister.
	mu      sync.Mutex
	waiting sync.WaitGroup
}

func newScheduler(node *Shared) *scheduler {
	s := &scheduler{node: node}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	return s
}

func (s *scheduler) Register(_ int, db pebble.DBForCompaction) { s.db = db }

func (s *scheduler) Unregister() {
	s.mu.Lock()
	s.cancel()
	s.mu.Unlock()
	s.waiting.Wait()
}

// TrySchedule always defers to the queue. Pebble does not ask again until Schedule has found no work.
func (s *scheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ctx.Err() == nil {
		s.waiting.Go(s.takeTurns)
	}
	return false, nil
}

func (s *scheduler) takeTurns() {
	for {
		select {
		case s.node.turn <- struct{}{}:
		case <-s.ctx.Done():
			return
		}
		if !s.node.awaitEndOfRest(s.ctx) || !s.awaitDeletions() || !s.db.Schedule(s) {
			s.Done()
			return
		}
	}
}

// awaitEndOfRest reports false if ctx has ended. A rest may be made longer while it lasts.
func (n *Shared) awaitEndOfRest(ctx context.Context) bool {
	for n.restLeft() > 0 && ctx.Err() == nil {
		sleep.For(ctx, n.restLeft())
	}
	return ctx.Err() == nil
}

// awaitDeletions keeps a third copy of a store off a disk that has space for two: Pebble ends a
// compaction before it has deleted the old tables. It reports false if the database is closing.
func (s *scheduler) awaitDeletions() bool {
	for start := time.Now(); time.Since(start) < deletionWait; {
		if s.node.measure(); s.node.Space().Shortage < wire.Shortage_FULL || !s.node.keepsReplacedTables() {
			break
		}
		if !sleep.For(s.ctx, deletionPoll) {
			return false
		}
	}
	return true
}

func (n *Shared) keepsReplacedTables() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	for s := range n.stores {
		if tables := s.db.Metrics().Table; tables.ObsoleteCount+tables.ZombieCount > 0 {
			return true
		}
	}
	return false
}

// Done ends a turn.
func (s *scheduler) Done() {
	s.node.scratch.Store(0)
	<-s.node.turn
}

func (*scheduler) UpdateGetAllowedWithoutPermission()                {}
func (*scheduler) Started()                                          {}
func (*scheduler) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (*scheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {}
