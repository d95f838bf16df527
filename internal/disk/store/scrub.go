package store

import (
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/sstable"
)

// Scrub begins to check the tables that the store has now, and reports damage as any read does. A replica reads
// a value only when it is asked for, so damage would otherwise first show in a failover, and stop the node just when
// it is needed. The check takes turns with the node's compactions, and rests when they do.
func (s *Store) Scrub() {
	tables := s.tableFiles()
	s.savers.Go(func() { s.scrub(tables) })
}

func (s *Store) scrub(tables []string) {
	for _, path := range tables {
		if !s.Shared.awaitEndOfRest(s.ctx) {
			return
		}
		select {
		case s.Shared.turn <- struct{}{}:
		case <-s.ctx.Done():
			return
		}
		err := s.checkTable(path)
		<-s.Shared.turn
		// A table that is gone has been compacted, which checked it.
		if !errors.Is(err, fs.ErrNotExist) && !lacksSpace(err) {
			s.check(err)
		}
	}
}

// tableFiles lists the files that hold the state.
func (s *Store) tableFiles() (paths []string) {
	levels, err := s.db.SSTables()
	s.check(err)
	for _, tables := range levels {
		for _, table := range tables {
			paths = append(paths, filepath.Join(s.Dir, stateDir, table.BackingSSTNum.String()+".sst"))
		}
	}
	return paths
}

func (s *Store) checkTable(path string) error {
	file, err := s.Shared.files.Open(path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(s.ctx, readable, s.options.MakeReaderOptions())
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(reader.ValidateBlockChecksums(), reader.Close())
}
