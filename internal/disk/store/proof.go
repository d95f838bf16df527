package store

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

// checkMark opens the mark, and compares the disk with it.
func (s *Store) checkMark() (err error) {
	if s.DurableMark {
		s.mark, err = openDurableMark(s.MarkFile)
	} else {
		s.mark, err = openMark(s.MarkFile, s.MarkOwner, s.Logger)
	}
	identity := s.saved.Identity
	if err != nil || identity == nil {
		return err
	}
	s.saved.Proven, s.saved.Disproved = s.mark.proves(identity), s.mark.disproves(identity)
	if !s.saved.Proven {
		return nil
	}
	// The disk may be a write ahead of the mark, and the replica is about to vouch for that write.
	if err := s.mark.set(identity); err != nil {
		return errors.Join(err, s.mark.close())
	}
	return nil
}

// Proven reports whether the mark shows these to be the files that the replica last ran on. It is
// asked before the replica takes what the disk held.
func (s *Store) Proven() bool { return s.saved.Proven }

// Unused reports whether no replica has written to the log. It is asked at the same time.
func (s *Store) Unused() bool { return s.saved.Identity == nil }

// MarkPlace names this boot, and the file system that holds the mark. The second is empty unless the mark is kept in memory.
func (s *Store) MarkPlace() (boot, fileSystem string) {
	var file unix.Stat_t
	var mounted unix.Statfs_t
	if s.mark.memory != nil && errors.Join(unix.Stat(s.MarkFile, &file), unix.Statfs(s.MarkFile, &mounted)) == nil {
		// A device's number is used again, and older kernels give a tmpfs no ID.
		fileSystem = fmt.Sprintf("%x-%x-%x", file.Dev, mounted.Fsid.Val[0], mounted.Fsid.Val[1])
	}
	return fmt.Sprintf("%x", s.mark.boot), fileSystem
}
