package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"

	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/shared/sleep"
)

const (
	compactionsBehind = 4
	compactionPoll    = 20 * time.Millisecond
)

// writeState hands Pebble each write as finished tables, which it adopts atomically and durably. A
// batch would copy every value twice more on its way into the same tables.
func (s *Store) writeState(writes []replica.StateWrite) {
	for _, write := range writes {
		if before := s.obsolete.Swap(0); before > 0 {
			s.check(s.dropGenerations(0, before))
		}
		if write.Clear {
			s.check(s.dropGenerations(write.Generation, write.Generation+1))
		}
		if write.Checkpoint == nil && len(write.Changes) == 0 {
			continue
		}
		if write.Past != nil && s.SavePast != nil {
			s.SavePast(write.Past)
		}
		s.awaitReclaim(write)
		s.awaitCompaction()
		bytes := 0
		for _, change := range write.Changes {
			bytes += len(change.Key) + len(change.Value)
		}
		paths, err := s.writeTablesWhenSpace(write)
		s.check(err)
		s.check(s.db.Ingest(context.Background(), paths))
		s.measureTables()
		s.noteUsage(write, int64(bytes))
		if write.Live {
			s.truncateLog(write.Checkpoint.Index - write.KeptEntries)
		}
	}
}

// writeTablesWhenSpace holds no space while it waits for more. The node's logs need what is left, and so does its next start.
// Nothing of a table is known to be saved if its sync finds no space, so all of it has to be written again anyway.
func (s *Store) writeTablesWhenSpace(write replica.StateWrite) (paths []string, err error) {
	changes := replica.Sorted(write.Changes)
	var refusal error
	var tooLittle int64
	err = s.whenSpace(func() (err error) {
		if refusal != nil {
			if _, free := s.Shared.diskBytes(); free <= tooLittle {
				return refusal
			}
		}
		if paths, refusal = s.writeTables(write, changes); refusal != nil {
			tooLittle, err = s.removeIncoming()
		}
		return cmp.Or(err, refusal)
	})
	return paths, err
}

func (s *Store) writeTables(write replica.StateWrite, changes []replica.Change) (paths []string, err error) {
	for err == nil && (len(paths) == 0 || len(changes) > 0) {
		path := filepath.Join(s.Dir, fmt.Sprintf("incoming-%d.sst", len(paths)))
		changes, err = s.writeTable(path, write, changes, len(paths) == 0)
		paths = append(paths, path)
	}
	return paths, err
}

// removeIncoming deletes the tables that Pebble has not adopted, and returns their size. Those that it has adopted have other names.
func (s *Store) removeIncoming() (bytes int64, err error) {
	names, err := fs.Glob(os.DirFS(s.Dir), "incoming-*.sst")
	for _, name := range names {
		path := filepath.Join(s.Dir, name)
		if info, err := os.Stat(path); err == nil {
			bytes += info.Size()
		}
		err = errors.Join(err, os.Remove(path))
	}
	return bytes, err
}

// writeTable returns the changes that are left for the next table. A file that is in its way is unlinked, never overwritten.
func (s *Store) writeTable(path string, write replica.StateWrite, changes []replica.Change, first bool) ([]replica.Change, error) {
	file, err := s.options.FS.Create(path, incomingCategory)
	if err != nil {
		return nil, err
	}
	// The chunks of a copy are dense, like a compaction's tables.
	level := 1
	if write.Live {
		level = 0
	}
	table := sstable.NewWriter(objstorageprovider.NewFileWritable(file), s.options.MakeWriterOptions(level, s.db.TableFormat()))
	if first {
		s.check(writeCheckpoint(table, write))
	}
	changes, err = writeChanges(table, write, changes)
	return changes, errors.Join(err, table.Close())
}

// awaitCompaction holds a write back while compactions are far behind, as Pebble does for batches
// but not for adopted tables. The replica in turn holds back its writers.
func (s *Store) awaitCompaction() {
	for {
		newest := s.db.Metrics().Levels[0]
		if int(newest.Sublevels) < s.options.L0StopWritesThreshold && newest.TablesCount < compactionsBehind*tablesPerCompaction ||
			!sleep.For(s.ctx, compactionPoll) {
			return
		}
	}
}

// writeCheckpoint writes what sorts before the changes.
func writeCheckpoint(table *sstable.Writer, write replica.StateWrite) error {
	if write.Checkpoint == nil {
		return nil
	}
	encoded, err := write.Checkpoint.MarshalVT()
	return errors.Join(err, table.Set(append(generationKey(write.Generation), checkpointTag), encoded))
}

// writeChanges fills one table, and returns the changes that are left for the next.
func writeChanges(table *sstable.Writer, write replica.StateWrite, changes []replica.Change) (_ []replica.Change, err error) {
	key := stateKey(write.Generation, "")
	prefix := len(key)
	for size := 0; len(changes) > 0 && err == nil && size < tableBytes; changes = changes[1:] {
		change := changes[0]
		if key = append(key[:prefix], change.Key...); change.Value == nil {
			err = table.Delete(key)
		} else {
			err = table.Set(key, change.Value)
		}
		size += len(key) + len(change.Value)
	}
	return changes, err
}
