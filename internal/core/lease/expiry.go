package lease

import (
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

// A record's expiry is replicated, as one of its traits. How long it has been idle is not: each replica times that by its own
// clock (see idle.go), and the leader's command names the records that are due, each with its version and fence.

// expiry is how long a record may go without an owner, and without a write, in seconds. Zero is for ever.
type expiry struct{ unowned, unwritten uint32 }

func (e expiry) set() bool { return e != expiry{} }

func expiryOf(described *wire.Expiry) expiry {
	return expiry{described.GetUnownedSeconds(), described.GetUnwrittenSeconds()}
}

func (e expiry) describe() *wire.Expiry {
	if !e.set() {
		return nil
	}
	return &wire.Expiry{UnownedSeconds: e.unowned, UnwrittenSeconds: e.unwritten}
}

func checkExpiry(described *wire.Expiry) error {
	return limits.Expiry(described.GetUnownedSeconds(), described.GetUnwrittenSeconds())
}

// setExpiry comes with a write, or as a record is loaded or goes.
func (s *State) setExpiry(r *record, e expiry) {
	if r.expiry == e {
		return
	}
	if r.edit().expiry = e; e.set() {
		s.idleTimers.restart(r)
	} else {
		s.idleTimers.stop(r)
	}
}

// deleteIdle deletes the records that nobody has written or been granted since the leader found them due.
func (s *State) deleteIdle(due []*wire.IdleRecord) {
	var last *record
	bundle := ""
	for _, named := range due {
		r := s.records.find(named.Key)
		if r == nil || !r.mayExpire() || r.version != named.Version || r.fence != Fence(named.Fence) {
			continue
		}
		// A bundle's records are named one after another, and go in one batch.
		if bundle == "" || bundle != r.bundle || last.home != r.home {
			s.events.endBatch()
		}
		last, bundle = r, r.bundle
		s.events.beginBatch()
		s.events.expired = named.Cause
		s.delete(r, r.held())
		s.events.expired = wire.Idle_NOT_IDLE
		s.expired++
		s.effort += dealtRecordEffort
	}
	s.events.endBatch()
}

// mayExpire is false while a record is on its way: to another cell, to an heir, or through a revert.
func (r *record) mayExpire() bool {
	return r.expiry.set() && r.home.serving() && r.loan == 0 && (r.held() || r.owner.session == nil)
}

// TakeExpired returns how many records have been deleted for their expiry since the last call.
func (s *State) TakeExpired() (count uint64) {
	count, s.expired = s.expired, 0
	return count
}
