package lease

import (
	"cmp"
	"slices"

	"example.com/kestrel/internal/wire"
)

// A record is wanted if someone is queued for it, or has read it while it waited for its deal. Each deal begins with such records,
// and a large burst goes on with those that were busiest.
// Queues are in the state. Reads are not, so the replica that answers one tells the leader, which names the key in a deal.

// MaxAsked is how many keys a replica keeps for the next deal. Further ones go in their turn, or when they are read again.
const MaxAsked = 1024

const (
	// A record was busy if its last lease had over busyFactor times the mean of writes. Its owner numbers them, so none counts for more than mostCountedWrites.
	busyFactor, mostCountedWrites = 4, 1 << 32
	// The search for those ends after about so many records.
	mostScanned = 4 * LargeBurst
)

func (c *session) countWanted(r *record, delta int) {
	if c.wanted == nil {
		c.wanted = c.records.store.byPosition()
	}
	if delta > 0 {
		c.wanted.ReplaceOrInsert(r)
	} else if c.wanted.Delete(r); c.wanted.Len() == 0 {
		c.wanted = nil
	}
}

// undealt reports whether a record's lease is over, and no deal has given it out.
func (r *record) undealt() bool { return r.orphan || r.owner.session != nil && r.owner.ended }

func (s *State) noteAsked(r *record) {
	if r.undealt() && len(s.asked) < MaxAsked && s.has(pacedDeals) {
		s.asked = append(s.asked, r.key)
	}
}

// noteAskedMates comes before an acquire that may take one record out of an undealt bundle.
func (s *State) noteAskedMates(r *record) {
	if i := slices.IndexFunc(r.mates(), func(mate *record) bool { return mate != r && mate.undealt() }); i >= 0 {
		s.noteAsked(r.mates()[i])
	}
}

// TakeAsked returns the keys of the undealt records that have been asked for at this replica since the last call.
func (s *State) TakeAsked() (keys []string) {
	keys, s.asked = s.asked, nil
	return keys
}

// Awaited counts the records with a queue that ended sessions hold, and some that are about to end.
func (s *State) Awaited(ending []SessionID) (records int) {
	for c := range s.leavers(ending) {
		if c.wanted != nil {
			records += c.wanted.Len()
		}
	}
	return records
}

// busiest lists up to so many records of ended sessions that were written far more often than the rest, the most often first.
func (s *State) busiest(most int) (busy []*record) {
	if most == 0 {
		return nil
	}
	var writes, seen uint64
	s.scanEnded(mostScanned, func(r *record) { writes, seen = writes+min(r.sequence, mostCountedWrites), seen+1 })
	s.scanEnded(mostScanned, func(r *record) {
		if r.sequence > busyFactor*(writes/seen+1) {
			busy = append(busy, r)
		}
	})
	slices.SortStableFunc(busy, func(a, b *record) int { return cmp.Compare(b.sequence, a.sequence) })
	return busy[:min(len(busy), most)]
}

// scanEnded visits about so many records of the ended sessions, and some of each.
func (s *State) scanEnded(left int, visit func(*record)) {
	// A replica that has restarted does not list those that have none left.
	ended := slices.DeleteFunc(slices.Clone(s.ended), func(c *session) bool { return c.records.Len() == 0 })
	for i, c := range ended {
		share := left/(len(ended)-i) + 1
		c.records.Ascend(func(r *record) bool {
			visit(r)
			share, left = share-1, left-1
			return share > 0
		})
	}
}

// dealWanted gives out about DealRecords of the records with a queue, and then the named and the busiest ones. It returns how many that were.
func (s *State) dealWanted(named *wire.Deal, dealerOf func(*record) *dealer) (dealt int) {
	if !s.has(pacedDeals) {
		return 0
	}
	var records []*record
	for _, c := range s.ended {
		if c.wanted != nil {
			c.wanted.Ascend(func(r *record) bool {
				// Bundles that are short of room must be packed together.
				if r.bundle == "" || dealerOf(r).window > 0 {
					records = append(records, r)
				}
				return len(records) < DealRecords
			})
		}
		if len(records) >= DealRecords {
			break
		}
	}
	for _, key := range named.First {
		if r := s.records.find(key); r != nil && r.home.serving() && dealerOf(r).window > 0 {
			records = append(records, r)
		}
	}
	for _, r := range append(records, s.busiest(int(named.Busiest))...) {
		if dealt >= DealRecords {
			break
		}
		s.records.share()
		switch d := dealerOf(r); {
		case r.orphan:
			if lot, keeper := s.orphanedLot(r); d.place(lot, keeper) {
				dealt += len(lot)
			}
		case r.undealt():
			dealt += max(d.dealUnsettled(r), 1)
			s.noteServed(r)
		}
	}
	return dealt
}

// noteServed follows the deal of a wanted record, and has its page made before the others if it has gone to a waiter.
func (s *State) noteServed(r *record) {
	if r.held() && r.owner.acquire != 0 && len(s.served) < MaxAsked && !slices.Contains(s.served, r.owner.topic) {
		s.served = append(s.served, r.owner.topic)
	}
}
