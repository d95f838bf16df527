// Package store keeps one replica on disk: its log in segment files, its state in Pebble, and in
// shared memory the mark that proves the disk current.
package store

import (
	"context"
	"errors"
	"io/fs"
	"iter"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/disk/wal"
)

// ErrCorrupt says that the files are provably damaged: a checksum is wrong, or a part is missing. The
// replica must start again from nothing. Intact files that cannot be understood are another error.
var ErrCorrupt = errors.New("the replica's files are corrupt")

// Config says where a store lives and whom it reports to.
type Config struct {
	Dir, MarkFile string
	// MarkOwner names the cluster and the site. It is empty if the mark's folder does, so that no other node can have written there.
	MarkOwner string
	// DurableMark says that the mark's file is on a second device, and is to be synced.
	DurableMark bool
	Shared      *Shared
	// ReplayBytes is how much log to hand over at once when the store opens. Zero means all.
	ReplayBytes int
	// PostscriptAfter is how long the log rests before its end is marked as synced, as it is at a close. Zero means never.
	PostscriptAfter time.Duration
	Logger          *slog.Logger
	// SavePast, if set, takes each checkpoint's past changes before that is written.
	SavePast func(iter.Seq[replica.ChangeBlock])
	// Finished is called from another goroutine with the callbacks of writes that are synced.
	Finished func(done ...func())
	// Failed is called when the disk fails. Damage that shows before Open returns is Open's error instead. Failed must not return.
	Failed func(error)
}

// Store implements replica.Disk.
type Store struct {
	Config
	options *pebble.Options
	db      *pebble.DB
	log     *wal.Log
	seal    uint64
	mark    *mark
	saved   replica.Saved

	// obsolete is the generation below which the next save drops the state, or zero.
	obsolete atomic.Uint64

	opening opening

	// abandoned is set once the files are only waiting to be deleted.
	abandoned atomic.Bool

	// ctx ends when the store closes.
	ctx    context.Context
	cancel context.CancelFunc

	usage           usage
	spans           spans
	end             logEnd
	appends         queue[replica.LogWrite]
	saves           queue[replica.StateWrite]
	removals        queue[wal.Segment]
	writers, savers sync.WaitGroup
}

// Open opens or creates a store. Its error is ErrCorrupt if it meets damage, or if Pebble's goroutines do meanwhile.
func Open(config Config) (_ *Store, err error) {
	s := &Store{Config: config, opening: opening{active: true}}
	if _, err = s.removeIncoming(); err != nil {
		return nil, err
	}
	// Pebble takes a damaged record for the end of its manifest, and deletes the tables that it then does not
	// know. Only the log shows that, so nothing is opened for writing until the two agree.
	if tables, _ := fs.Glob(os.DirFS(config.Dir), stateDir+"/*.sst"); len(tables) > 0 {
		if err = s.openState(true); err == nil {
			err = errors.Join(s.openLog(), s.db.Close())
		}
		if err != nil {
			return nil, err
		}
	}
	// Pebble creates the directories and syncs their parents.
	if err = s.openState(false); err != nil {
		return nil, err
	}
	if s.log == nil {
		err = s.openLog()
	}
	if err == nil {
		err = s.checkMark()
	}
	if err != nil {
		return nil, errors.Join(err, s.db.Close())
	}
	if err = s.dropLeftovers(s.saved.Identity.GetGeneration()); err == nil {
		err = s.opening.end()
	}
	if err != nil {
		return nil, errors.Join(err, s.db.Close(), s.mark.close())
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.measureTables()
	s.Shared.join(s)
	s.appends.start(&s.writers, s.writeLog, config.Finished)
	s.saves.start(&s.savers, s.writeState, config.Finished)
	s.removals.start(&s.writers, s.removeSegments, callAll)
	return s, nil
}

// dropLeftovers frees the generations before the live one, and a copy that was cut short. A whole one stays: if the
// log has been lost, it is the state.
func (s *Store) dropLeftovers(live uint64) error {
	if err := s.dropGenerations(0, live); err != nil {
		return classify(err)
	}
	if whole, err := s.checkpoint(live + 1); whole != nil || err != nil {
		return err
	}
	return classify(s.dropGenerations(live+1, live+2))
}

// whenSpace waits for space to make a write, unless that no longer matters.
func (s *Store) whenSpace(write func() error) error {
	return s.Shared.WhenSpace(func() error {
		if err := write(); !IsFull(err) || !s.abandoned.Load() {
			return err
		}
		return nil
	})
}

// Open hands over what the disk held, once.
func (s *Store) Open() replica.Saved {
	saved := s.saved
	s.saved = replica.Saved{}
	return saved
}

// Append queues a change to the log.
func (s *Store) Append(write replica.LogWrite, done func()) {
	if write.Clear {
		// The replica reads its old generation until it hears of the switch.
		generation, switched := write.Identity.Generation, done
		done = func() {
			s.obsolete.Store(generation)
			s.usage.live.Store(0)
			switched()
		}
	}
	s.appends.push(write, done)
}

// Save queues a change to the state.
func (s *Store) Save(write replica.StateWrite, done func()) { s.saves.push(write, done) }

// Abandon closes the store without waiting for space, and leaves files that are good only for deleting.
func (s *Store) Abandon() {
	s.abandoned.Store(true)
	_ = s.Close() // Writes that were dropped may well make it fail.
}

// Close finishes the queued writes and releases the files.
func (s *Store) Close() error {
	s.Shared.leave(s)
	s.cancel()
	s.appends.close()
	// The last checkpoint may leave segments to remove.
	s.saves.close()
	s.savers.Wait()
	s.removals.close()
	s.writers.Wait()
	return errors.Join(s.writePostscript(), s.log.Close(), s.db.Close(), s.mark.close())
}
