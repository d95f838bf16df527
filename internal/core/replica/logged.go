package replica

import (
	"slices"
	"time"
)

// logging says that the replica got the entries from an index on at a time.
type logging struct {
	from uint64
	at   time.Duration
}

// noteLogged takes the first index of new entries, which replace any from there on.
func (r *Replica) noteLogged(from uint64) {
	for len(r.logged) > 1 && r.logged[1].from <= r.applied {
		r.logged = r.logged[1:]
	}
	for n := len(r.logged); n > 0 && r.logged[n-1].from >= from; n-- {
		r.logged = r.logged[:n-1]
	}
	r.logged = append(r.logged, logging{from, r.now})
}

// AppliedInTerm reports whether the replica has applied an entry of its present term.
func (r *Replica) AppliedInTerm() bool { return r.appliedTerm >= r.identity.Term }

// LoggedAt is a time by which the replica had the entry that it is applying.
func (r *Replica) LoggedAt(index uint64) time.Duration {
	for _, each := range slices.Backward(r.logged) {
		if each.from <= index {
			return each.at
		}
	}
	return r.now
}
