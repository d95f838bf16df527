// Package store keeps one replica's log and state on disk, and the mark in shared memory that
// proves the disk current.
package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"example.com/kestrel/internal/replica"
	"example.com/kestrel/internal/wire"
)

// ErrCorrupt says that the files cannot be trusted. The replica must start again from nothing.
var ErrCorrupt = errors.New("the replica's files are corrupt")

// The first byte of each key.
const (
	identityTag   = 'i'
	logTag        = 'l'
	generationTag = 'g'
	// These follow a generation's number.
	checkpointTag = 'c'
	stateTag      = 's'
)

const (
	cacheBytes    = 16 << 20
	memTableBytes = 16 << 20
)

// Config says where a store lives and whom it reports to.
type Config struct {
	Dir, MarkFile string
	Logger        *slog.Logger
	// Finished is called from another goroutine with the callbacks of writes that are synced.
	Finished func(done ...func())
	// Failed is called when the disk fails. It must not return.
	Failed func(error)
}

// Store implements replica.Disk.
type Store struct {
	Config
	db    *pebble.DB
	mark  *mark
	saved replica.Saved
	// lastIndex is that of the last entry in the log. It belongs to the appending goroutine.
	lastIndex uint64

	appends queue[replica.LogWrite]
	saves   queue[replica.StateWrite]
	writers sync.WaitGroup
}

// Open opens or creates a store.
func Open(config Config) (_ *Store, err error) {
	s := &Store{Config: config}
	s.db, err = pebble.Open(config.Dir, &pebble.Options{
		FS: vfs.Default, CacheSize: cacheBytes, MemTableSize: memTableBytes, FormatMajorVersion: pebble.FormatColumnarBlocks,
		Logger: logger{config},
		EventListener: &pebble.EventListener{
			BackgroundError: config.Failed,
			DataCorruption:  func(info pebble.DataCorruptionInfo) { config.Failed(classify(info.Details)) },
		},
	})
	if err != nil {
		return nil, classify(err)
	}
	if s.mark, err = openMark(config.MarkFile); err == nil {
		err = s.load()
	}
	if err != nil {
		return nil, errors.Join(classify(err), s.db.Close())
	}
	s.appends.start(&s.writers, s.writeLog, config.Finished)
	s.saves.start(&s.writers, s.writeState, config.Finished)
	return s, nil
}

func classify(err error) error {
	if pebble.IsCorruptionError(err) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return err
}

func (s *Store) load() error {
	encoded, found := s.get(s.db, []byte{identityTag})
	if !found {
		return nil
	}
	identity := &wire.Identity{}
	if err := identity.UnmarshalVT(encoded); err != nil {
		return fmt.Errorf("%w: identity: %w", ErrCorrupt, err)
	}
	view := s.View(identity.Generation)
	defer view.Close()
	s.lastIndex = view.Checkpoint().GetIndex()
	var err error
	s.scan(s.db, logKey(s.lastIndex+1), logKey(math.MaxUint64), func(_, value []byte) bool {
		entry := &raftpb.Entry{}
		if s.lastIndex++; proto.Unmarshal(value, entry) != nil || entry.GetIndex() != s.lastIndex {
			err = fmt.Errorf("%w: log entry %d", ErrCorrupt, s.lastIndex)
		}
		s.saved.Entries = append(s.saved.Entries, entry)
		return err == nil
	})
	if err == nil && identity.Commit > s.lastIndex {
		err = fmt.Errorf("%w: the log ends before its commit index", ErrCorrupt)
	}
	s.saved.Identity, s.saved.Proven = identity, s.mark.proves(identity)
	if s.saved.Proven {
		// The disk may be a write ahead of the mark, and the replica is about to vouch for that write.
		s.mark.set(identity)
	}
	return err
}

// Open hands over what the disk held, once.
func (s *Store) Open() replica.Saved {
	saved := s.saved
	s.saved = replica.Saved{}
	return saved
}

// Append queues a change to the log.
func (s *Store) Append(write replica.LogWrite, done func()) { s.appends.push(write, done) }

// Save queues a change to the state.
func (s *Store) Save(write replica.StateWrite, done func()) { s.saves.push(write, done) }

// Close finishes the queued writes and releases the files.
func (s *Store) Close() error {
	s.appends.close()
	s.saves.close()
	s.writers.Wait()
	return errors.Join(s.db.Close(), s.mark.close())
}

func (s *Store) writeLog(writes []replica.LogWrite) {
	batch := s.db.NewBatch()
	for _, write := range writes {
		if write.Clear {
			live := write.Identity.Generation
			s.check(batch.DeleteRange(logKey(0), logKey(math.MaxUint64), nil))
			s.check(batch.DeleteRange(generationKey(0), generationKey(live), nil))
			s.lastIndex = 0
		}
		for _, entry := range write.Entries {
			encoded, err := proto.Marshal(entry)
			s.check(errors.Join(err, batch.Set(logKey(entry.GetIndex()), encoded, nil)))
		}
		if n := len(write.Entries); n > 0 {
			last := write.Entries[n-1].GetIndex()
			if last < s.lastIndex {
				s.check(batch.DeleteRange(logKey(last+1), logKey(math.MaxUint64), nil))
			}
			s.lastIndex = last
		}
	}
	identity := writes[len(writes)-1].Identity
	encoded, err := identity.MarshalVT()
	s.check(errors.Join(err, batch.Set([]byte{identityTag}, encoded, nil), batch.Commit(pebble.Sync), batch.Close()))
	s.mark.set(identity)
}

func (s *Store) writeState(writes []replica.StateWrite) {
	batch := s.db.NewBatch()
	for _, write := range writes {
		if write.Clear {
			s.check(batch.DeleteRange(generationKey(write.Generation), generationKey(write.Generation+1), nil))
		}
		for _, change := range write.Changes {
			if key := stateKey(write.Generation, change.Key); change.Value == nil {
				s.check(batch.Delete(key, nil))
			} else {
				s.check(batch.Set(key, change.Value, nil))
			}
		}
		if write.Checkpoint != nil {
			encoded, err := write.Checkpoint.MarshalVT()
			s.check(errors.Join(err, batch.Set(append(generationKey(write.Generation), checkpointTag), encoded, nil)))
		}
		if write.Live {
			s.check(batch.DeleteRange(logKey(0), logKey(write.Checkpoint.Index+1), nil))
		}
	}
	s.check(errors.Join(batch.Commit(pebble.Sync), batch.Close()))
}

// Get reads one key of the state.
func (s *Store) Get(generation uint64, key string) ([]byte, bool) {
	return s.get(s.db, stateKey(generation, key))
}

func (s *Store) get(reader pebble.Reader, key []byte) ([]byte, bool) {
	value, closer, err := reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false
	}
	s.check(err)
	defer closer.Close()
	return bytes.Clone(value), true
}

func (s *Store) scan(reader pebble.Reader, from, to []byte, visit func(key, value []byte) bool) {
	iterator, err := reader.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to})
	s.check(err)
	for iterator.First(); iterator.Valid(); iterator.Next() {
		value, err := iterator.ValueAndErr()
		if s.check(err); !visit(iterator.Key(), value) {
			break
		}
	}
	s.check(iterator.Close())
}

func (s *Store) check(err error) {
	if err != nil {
		s.Failed(classify(err))
	}
}

// View pins one generation of the state as it is now.
func (s *Store) View(generation uint64) replica.View { return view{s, s.db.NewSnapshot(), generation} }

type view struct {
	store      *Store
	snapshot   *pebble.Snapshot
	generation uint64
}

func (v view) Checkpoint() *wire.Checkpoint {
	encoded, found := v.store.get(v.snapshot, append(generationKey(v.generation), checkpointTag))
	if !found {
		return nil
	}
	checkpoint := &wire.Checkpoint{}
	if checkpoint.UnmarshalVT(encoded) != nil || checkpoint.Membership == nil {
		v.store.Failed(fmt.Errorf("%w: checkpoint", ErrCorrupt))
	}
	return checkpoint
}

func (v view) Scan(from string, visit func(string, []byte) bool) {
	prefix := len(stateKey(v.generation, ""))
	v.store.scan(v.snapshot, stateKey(v.generation, from), generationKey(v.generation+1), func(key, value []byte) bool {
		return visit(string(key[prefix:]), value)
	})
}

func (v view) Close() { v.store.check(v.snapshot.Close()) }

func logKey(index uint64) []byte { return binary.BigEndian.AppendUint64([]byte{logTag}, index) }

func generationKey(generation uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{generationTag}, generation)
}

func stateKey(generation uint64, key string) []byte {
	return append(append(generationKey(generation), stateTag), key...)
}

type logger struct{ Config }

func (logger) Infof(string, ...any) {}

func (l logger) Errorf(format string, arguments ...any) {
	l.Logger.Error("storage engine", "message", fmt.Sprintf(format, arguments...))
}

func (l logger) Fatalf(format string, arguments ...any) { l.Failed(fmt.Errorf(format, arguments...)) }
