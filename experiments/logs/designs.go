//go:build linux

package main

import (
	"encoding/binary"
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2"

	"example.com/kestrel/internal/disk/wal"
	"example.com/kestrel/internal/wire"
)

type raftLog interface {
	// append returns once the entry and the replica's identity are synced.
	append(index uint64, data []byte) error
	// truncate lets the entries up to an index go.
	truncate(index uint64) error
	Close() error
}

var designs = map[string]func(dir string) (raftLog, error){"pebble": openPebble, "segments": openSegments}

func identity(index uint64) *wire.Identity {
	return &wire.Identity{Replica: 1, Term: 1, Commit: index - 1, Writes: index}
}

// pebbleLog has the keys and the settings of commit 6c3bee4.
type pebbleLog struct{ *pebble.DB }

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

func openPebble(dir string) (raftLog, error) {
	db, err := pebble.Open(dir, &pebble.Options{
		CacheSize: 16 << 20, MemTableSize: 16 << 20, FormatMajorVersion: pebble.FormatColumnarBlocks, Logger: quiet{pebble.DefaultLogger},
	})
	return pebbleLog{db}, err
}

func logKey(index uint64) []byte { return binary.BigEndian.AppendUint64([]byte{'l'}, index) }

func (l pebbleLog) append(index uint64, data []byte) error {
	entry, entryErr := (&wire.Entry{Term: 1, Index: index, Data: data}).MarshalVT()
	own, identityErr := identity(index).MarshalVT()
	batch := l.NewBatch()
	return errors.Join(entryErr, identityErr, batch.Set(logKey(index), entry, nil), batch.Set([]byte{'i'}, own, nil),
		batch.Commit(pebble.Sync), batch.Close())
}

func (l pebbleLog) truncate(index uint64) error {
	return l.DeleteRange(logKey(0), logKey(index+1), pebble.Sync)
}

type segmentLog struct {
	*wal.Log
	newest wal.Segment
}

func openSegments(dir string) (raftLog, error) {
	if err := os.Mkdir(dir, 0o700); err != nil {
		return nil, err
	}
	l, err := wal.Open(dir, wal.Once, func(wal.Segment, []byte) error { return nil })
	return &segmentLog{Log: l}, err
}

func (l *segmentLog) append(index uint64, data []byte) (err error) {
	l.newest, err = l.Append([]wal.Record{&wire.LogRecord{Identity: identity(index), Entries: []*wire.Entry{{Term: 1, Index: index, Data: data}}}})
	return err
}

func (l *segmentLog) truncate(uint64) error { return l.Remove(l.newest) }
