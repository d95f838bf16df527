package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/wire"
)

// Each key is a generation's number, one of these tags, and for the state its own key.
const (
	checkpointTag = 'c'
	stateTag      = 's'
)

const (
	cacheBytes = 8 << 20
	// Checkpoints go straight to tables, so the memtable stays small.
	memTableBytes = 256 << 10
	blockBytes    = 32 << 10
	// Every checkpoint overlaps the whole state, which a compaction therefore rewrites. So this
	// many gather first, or this many tables of large ones, and filters keep reads out of most of them.
	checkpointsPerCompaction = 16
	tablesPerCompaction      = 48
	tableBytes               = 16 << 20
	baseLevelBytes           = 1 << 30
	filterBitsPerKey         = 10
)

func stateOptions(config Config) *pebble.Options {
	// Earlier table formats have no checksum in their footers.
	options := &pebble.Options{
		FS: tableFS{vfs.Default}, CacheSize: cacheBytes, MemTableSize: memTableBytes, FormatMajorVersion: pebble.FormatTableFormatV6,
		DisableWAL: true, Logger: logger{config},
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) { config.Failed(classify(err)) },
			DataCorruption:  func(info pebble.DataCorruptionInfo) { config.Failed(classify(info.Details)) },
		},
	}
	// Pebble starts a compaction at half its threshold.
	options.L0CompactionThreshold, options.L0StopWritesThreshold = 2*checkpointsPerCompaction, compactionsBehind*checkpointsPerCompaction
	options.TargetFileSizes[0], options.FlushSplitBytes, options.LBaseMaxBytes = tableBytes, 4*tableBytes, baseLevelBytes
	options.Levels[0].BlockSize, options.Levels[0].FilterPolicy = blockBytes, bloom.FilterPolicy(filterBitsPerKey)
	options.L0CompactionFileThreshold = tablesPerCompaction
	// Pebble would put off adopting tables that overlap its memtable, and trust its own log to remember them.
	options.Experimental.DisableIngestAsFlushable = func() bool { return true }
	options.EnsureDefaults()
	return options
}

func openState(dir string, options *pebble.Options) (*pebble.DB, error) {
	// Pebble's record of its last options has no checksum, so one changed byte in it would fail
	// every start as a mismatch. Ours never change, and Pebble writes the record again.
	names, _ := options.FS.List(dir)
	for _, name := range names {
		if strings.HasPrefix(name, "OPTIONS-") {
			if err := options.FS.Remove(options.FS.PathJoin(dir, name)); err != nil {
				return nil, err
			}
		}
	}
	db, err := pebble.Open(dir, options)
	// Pebble does not count a file that is missing or cut short as corruption, and has no value for the latter.
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, pebble.ErrDBNotPristine) || err != nil && strings.Contains(err.Error(), "size mismatch") {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return db, err
}

// dropGenerations need not be durable: it is repeated at each start.
func (s *Store) dropGenerations(before uint64) {
	if before > 0 {
		s.check(s.db.DeleteRange(generationKey(0), generationKey(before), pebble.NoSync))
	}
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
		v.store.Failed(errors.New("the checkpoint is intact, but this release cannot read it"))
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

func generationKey(generation uint64) []byte {
	return binary.BigEndian.AppendUint64(make([]byte, 0, 64), generation)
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
