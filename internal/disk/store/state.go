package store

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/wire"
)

const stateDir = "state"

// Each key is a generation's number, one of these tags, and for the state its own key.
const (
	checkpointTag   = 'c'
	stateTag        = 's'
	generationBytes = 8
)

const (
	// Checkpoints go straight to tables, so the memtable stays small.
	memTableBytes = 64 << 10
	// To read a value allocates a whole block. The neighbours in a checkpoint's block are keys that lie far apart, and
	// seldom wanted with it, so those blocks are small. A compaction's are large, which is cheaper to write and to scan.
	checkpointBlockBytes, blockBytes = 8 << 10, 32 << 10
	// Every checkpoint overlaps the whole state, which a compaction therefore rewrites. So this
	// many gather first, or this many tables of large ones, and filters keep reads out of most of them.
	// A node that is short of memory lets fewer gather.
	minCheckpointsPerCompaction, maxCheckpointsPerCompaction = 3, 16
	tablesPerCompaction                                      = 48
	tableBytes                                               = 16 << 20
	maxBaseLevelBytes                                        = 1 << 30
	baseLevelParts                                           = 4
	filterBitsPerKey                                         = 10
)

// baseLevelBytes is the most of the state that a compaction of so many checkpoints should rewrite. The rest lies a level deeper.
// Less memory makes checkpoints both fewer and smaller: a node of 256 MB gathers three of 5 MB, and gets a level of 36 MB.
func baseLevelBytes(checkpoints int) int64 {
	const unit = maxBaseLevelBytes / (maxCheckpointsPerCompaction * maxCheckpointsPerCompaction)
	return int64(unit * checkpoints * checkpoints)
}

func (s *Store) stateOptions() *pebble.Options {
	config, node := s.Config, s.Shared
	// Earlier table formats have no checksum in their footers.
	options := &pebble.Options{
		FS: tableFS{node.files, s}, Cache: node.cache, FileCache: node.tables, MemTableSize: memTableBytes,
		FormatMajorVersion: pebble.FormatTableFormatV6, DisableWAL: true, Logger: logger{config},
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) {
				if !IsFull(err) {
					s.report(err)
					return
				}
				config.Logger.Warn("no room for a compaction", "error", err)
				node.Rest(restWhenFull)
			},
			DataCorruption: func(info pebble.DataCorruptionInfo) { s.report(info.Details) },
		},
	}
	options.Experimental.CompactionScheduler, options.Experimental.SpanPolicyFunc = newScheduler(node), endOfGeneration
	checkpoints := int(min(max(node.memory/checkpointReadBytes, minCheckpointsPerCompaction), maxCheckpointsPerCompaction))
	// Pebble starts a compaction at half its threshold.
	options.L0CompactionThreshold, options.L0StopWritesThreshold = 2*checkpoints, compactionsBehind*checkpoints
	options.TargetFileSizes[0], options.FlushSplitBytes, options.LBaseMaxBytes = tableBytes, 4*tableBytes, baseLevelBytes(checkpoints)
	// The base level moves down in parts, since checkpoints pile up for as long as one compaction lasts.
	options.TargetFileSizes[1] = min(2*tableBytes, options.LBaseMaxBytes/baseLevelParts)
	options.Levels[0].BlockSize, options.Levels[1].BlockSize = checkpointBlockBytes, blockBytes
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(filterBitsPerKey)
	options.L0CompactionFileThreshold = tablesPerCompaction
	// Pebble would put off adopting tables that overlap its memtable, and trust its own log to remember them.
	options.Experimental.DisableIngestAsFlushable = func() bool { return true }
	options.EnsureDefaults()
	return options
}

func (s *Store) openState(readOnly bool) (err error) {
	s.options = s.stateOptions()
	s.options.ReadOnly = readOnly
	s.db, err = openState(filepath.Join(s.Dir, stateDir), s.options)
	return classify(err)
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
	if err != nil {
		options.Experimental.CompactionScheduler.Unregister()
	}
	// Pebble does not count a file that is missing or cut short as corruption, and has no value for the latter.
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, pebble.ErrDBNotPristine) || errors.Is(err, pebble.ErrDBDoesNotExist) ||
		err != nil && strings.Contains(err.Error(), "size mismatch") {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return db, err
}

// dropGenerations deletes their tables. A deletion of their keys would need a compaction to free them, and so space for a third copy.
func (s *Store) dropGenerations(from, before uint64) error {
	start, end := generationKey(from), generationKey(before)
	levels, err := s.db.SSTables(pebble.WithKeyRangeFilter(start, end))
	if err != nil || from >= before || !slices.ContainsFunc(levels, func(tables []pebble.SSTableInfo) bool { return len(tables) > 0 }) {
		return err
	}
	defer s.measureTables()
	return s.db.Excise(context.Background(), pebble.KeyRange{Start: start, End: end})
}

// endOfGeneration keeps compactions from writing two generations into one table, which neither's end would free.
func endOfGeneration(key []byte) (pebble.SpanPolicy, []byte, error) {
	if len(key) < generationBytes {
		return pebble.SpanPolicy{}, nil, nil
	}
	return pebble.SpanPolicy{}, generationKey(binary.BigEndian.Uint64(key) + 1), nil
}

// Get reads one key of the state.
func (s *Store) Get(generation uint64, key string) ([]byte, bool) {
	value, closer, err := s.db.Get(stateKey(generation, key))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false
	}
	s.check(err)
	defer closer.Close()
	return bytes.Clone(value), true
}

// View pins one generation of the state as it is now. It holds the tables, where a Pebble snapshot
// would make compactions copy old values into new ones, and so keep them long after it closed.
func (s *Store) View(generation uint64) replica.View {
	pinned, err := s.db.NewIter(nil)
	s.check(err)
	return view{s, pinned, generation}
}

type view struct {
	store      *Store
	pinned     *pebble.Iterator
	generation uint64
}

func scan(pinned *pebble.Iterator, from, to []byte, visit func(key, value []byte) bool) error {
	iterator, err := pinned.Clone(pebble.CloneOptions{IterOptions: &pebble.IterOptions{LowerBound: from, UpperBound: to}})
	if err != nil {
		return err
	}
	for iterator.First(); iterator.Valid(); iterator.Next() {
		var value []byte
		if value, err = iterator.ValueAndErr(); err != nil || !visit(iterator.Key(), value) {
			break
		}
	}
	return cmp.Or(err, iterator.Close())
}

func checkpointIn(pinned *pebble.Iterator, generation uint64) (checkpoint *wire.Checkpoint, err error) {
	var unreadable error
	err = scan(pinned, append(generationKey(generation), checkpointTag), append(generationKey(generation), checkpointTag+1), func(_, encoded []byte) bool {
		checkpoint = &wire.Checkpoint{}
		if checkpoint.UnmarshalVT(encoded) != nil || checkpoint.Membership == nil {
			unreadable = errors.New("the checkpoint is intact, but this release cannot read it")
		}
		return false
	})
	return checkpoint, cmp.Or(err, unreadable)
}

// checkpoint is for a store that is opening, whose failures are errors. It returns nil if the generation has none.
func (s *Store) checkpoint(generation uint64) (*wire.Checkpoint, error) {
	pinned, err := s.db.NewIter(nil)
	if err != nil {
		return nil, err
	}
	checkpoint, err := checkpointIn(pinned, generation)
	return checkpoint, classify(cmp.Or(err, pinned.Close()))
}

func (v view) Checkpoint() *wire.Checkpoint {
	checkpoint, err := checkpointIn(v.pinned, v.generation)
	v.store.check(err)
	return checkpoint
}

func (v view) Scan(from string, visit func(string, []byte) bool) {
	prefix := len(stateKey(v.generation, ""))
	v.store.check(scan(v.pinned, stateKey(v.generation, from), generationKey(v.generation+1), func(key, value []byte) bool {
		return visit(string(key[prefix:]), value)
	}))
}

func (v view) Close() { v.store.check(v.pinned.Close()) }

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
