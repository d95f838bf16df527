package store

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"example.com/kestrel/internal/disk/wal"
)

// postscriptFile holds a count of writes that the log has synced. It says of the last append what only a later one would: that
// it cannot be torn. As a file of its own, it also outlasts a newest segment that is deleted, emptied or put back.
//
// It is written after each segment's first append and whenever the log rests. It may be behind the log, or torn, and then says less.
const postscriptFile = "synced"

// logEnd is the state of the log's last append. Its lock is held by whoever writes the log.
type logEnd struct {
	sync.Mutex
	at      time.Time
	segment wal.Segment
	// unattested is the count of writes, if no postscript says so yet.
	unattested uint64
	// reach is the last entry's index.
	reach uint64
}

// postscriptDue does not wait for a write that is under way.
func (s *Store) postscriptDue() bool {
	if !s.end.TryLock() {
		return false
	}
	defer s.end.Unlock()
	return s.PostscriptAfter > 0 && s.end.unattested > 0 && time.Since(s.end.at) > s.PostscriptAfter
}

func (s *Store) withPostscript(use func(*os.File) error) error {
	file, err := os.OpenFile(filepath.Join(s.Dir, postscriptFile), os.O_RDWR|os.O_CREATE|unix.O_DSYNC, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(use(file), file.Close())
}

func (s *Store) writePostscript() error {
	s.end.Lock()
	defer s.end.Unlock()
	return s.attest()
}

// attest does not wait for space or a descriptor. The caller holds the lock of the log's end.
func (s *Store) attest() error {
	if s.PostscriptAfter == 0 || s.end.unattested == 0 || s.abandoned.Load() {
		return nil
	}
	err := s.withPostscript(func(file *os.File) error { return writeWords(file, s.end.unattested) })
	if lacksSpace(err) {
		s.end.at = time.Now()
		return nil
	}
	s.end.unattested = 0
	return err
}

// checkPostscript creates the file if need be. Its name is synced along with that of the next segment.
func (s *Store) checkPostscript(writes uint64) error {
	return s.whenSpace(func() error {
		return s.withPostscript(func(file *os.File) error {
			var synced uint64
			if _, err := readWords(file, &synced); err != nil || synced <= writes {
				return err
			}
			return fmt.Errorf("%w: the log has %d of the %d writes that were synced", ErrCorrupt, writes, synced)
		})
	})
}
