package store

// Proven reports whether the mark shows these to be the files that the replica last ran on. It is
// asked before the replica takes what the disk held.
func (s *Store) Proven() bool { return s.saved.Proven }

// Unused reports whether no replica has written to the log. It is asked at the same time.
func (s *Store) Unused() bool { return s.saved.Identity == nil }
