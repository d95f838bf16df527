package lease

import (
	"cmp"
	"maps"
	"slices"

	"example.com/kestrel/internal/wire"
)

// DealRecords bounds one deal: it settles, and gives out, about this many records.
const DealRecords = 2048

// Dealing a record takes about as long as applying this many bytes of writes.
const dealtRecordEffort = 1 << 10

// An heir gets records in runs of neighbouring keys, whose values share blocks on disk. Runs are so
// short that each heir gets about runsPerHeir of what is left, which keeps the shares even.
const runsPerHeir, longestRun = 32, 512

// LargeBurst is about as many records as are read ahead of a failover. More are read as they are granted.
const LargeBurst = 16 * DealRecords

// dealer gives out the records of one pool in one deal.
type dealer struct {
	*State
	*terms
	heirs []heir
	// patient lets revoked records wait for room.
	patient bool
	// packed has the heirs that were chosen beforehand, by their lots' first records.
	packed map[*record]*session
	// last is the heir whose run has runLeft records to go. Their last owner has the vicinity runFrom.
	last         *session
	run, runLeft int
	runFrom      *vicinity
}

// deal gives the records of ended sessions to whoever is queued for them, and the rest to heirs.
func (s *State) deal(named *wire.Deal) {
	terms := s.termsOf(named)
	dealers, heirless := map[string]*dealer{}, &dealer{State: s, terms: terms}
	dealerOf := func(r *record) *dealer { return cmp.Or(dealers[r.pool], heirless) }
	for _, h := range named.Heirs {
		if c := s.sessions[SessionID(h.Session)]; c != nil {
			d := cmp.Or(dealers[c.Controller.Pool], &dealer{State: s, terms: terms})
			d.heirs, dealers[c.Controller.Pool] = append(d.heirs, terms.heir(c, h)), d
		}
	}
	for _, d := range dealers {
		d.run = terms.runLength(s, d.heirs)
		d.patient = named.Patient && s.has(revokesAwaitRoom)
	}
	wanted := s.dealWanted(named, dealerOf)
	allowed := terms.allowance(s, DealRecords-wanted)
	// Heirs near each owner need that owner's records in a row.
	anyOrder := len(terms.vicinities) == 0
	sweeps := anyOrder && s.sweeps(s.ofEndedSessions())
	onlySettle := anyOrder && !sweeps && s.scattered()
	var records []*record
	switch {
	case sweeps:
		records = s.sweep(allowed)
	case onlySettle:
		records = s.unsettled(DealRecords)
	default:
		records = s.unsettled(allowed)
	}
	budget := allowed
	for _, d := range dealers {
		d.pack(records, s.plainLot)
	}
	for _, r := range s.largestFirst(records) {
		s.records.share()
		if onlySettle {
			s.settle(r)
		} else {
			budget -= dealerOf(r).dealUnsettled(r)
		}
	}
	s.ended = slices.DeleteFunc(s.ended, func(c *session) bool { return c.records.Len() == 0 })
	if s.has(passedOverCount) {
		s.saved.PassedOver = uint64(s.ofEndedSessions())
	}
	for _, name := range slices.Sorted(maps.Keys(dealers)) {
		if p := s.pools[name]; p != nil && budget > 0 && !onlySettle {
			budget -= dealers[name].dealOrphans(p, budget)
		}
	}
	if !named.Abridged {
		budget -= s.dealContested(dealerOf)
	}
	dealt := wanted + allowed - budget
	s.inheritances += max(len(records), dealt)
	s.effort += dealt * dealtRecordEffort
}

// scattered reports whether a large burst has runs only among the orphans, since its owners' keys alternate.
func (s *State) scattered() bool {
	left, _ := s.Backlog()
	return left > LargeBurst && s.has(dealsInRuns) && !s.adjoin(s.unsettled(DealRecords))
}

// dealUnsettled ends the lease of a record whose owner has ended, and returns how many records it has placed.
func (d *dealer) dealUnsettled(r *record) int {
	lot, keeper := d.plainLot(r)
	if lot == nil {
		d.settle(r)
		return 0
	}
	if d.place(lot, keeper) {
		return len(lot)
	}
	for _, mate := range lot {
		d.settle(mate)
	}
	return 0
}

// largestFirst orders records by the size of their bundles, so that small lots do not take the only room
// that a large one fits.
func (s *State) largestFirst(records []*record) []*record {
	if s.has(dealtLots) && slices.ContainsFunc(records, func(r *record) bool { return r.bundle != "" }) {
		slices.SortStableFunc(records, func(a, b *record) int { return len(b.mates()) - len(a.mates()) })
	}
	return records
}

// plainLot returns what moves with a record of an ended session, unless something else than its pool
// has a say in where that goes. Such a lot is spared a stay among the orphans.
func (s *State) plainLot(r *record) (lot []*record, keeper *session) {
	if r.held() || r.owner.session == nil || !s.has(dealsInRuns) || r.bundle != "" && !s.has(dealtLots) {
		return nil, nil
	}
	if lot = []*record{r}; r.bundle != "" {
		lot = slices.Concat(s.heldLot(r), r.gathered(r.owner.id))
		_, keeper = s.orphanedLot(r)
	}
	if s.queueComesFirst(lot) || slices.ContainsFunc(lot, func(mate *record) bool {
		return mate.next.to != 0 || mate.gathering || mate.pool != r.pool || mate.rejoins()
	}) {
		return nil, nil
	}
	return lot, keeper
}

// give grants a lot to the keeper, or goes on with the last heir's run, or starts another's.
func (d *dealer) give(lot []*record, keeper *session) bool {
	to, from := d.last, d.vicinityOf(lot)
	if from != d.runFrom {
		d.runFrom, d.runLeft = from, 0
	}
	keeper = cmp.Or(keeper, d.packed[lot[0]])
	if keeper != nil || d.runLeft <= 0 || to.room() < len(lot) || !d.mayHold(to, lot...) || revokedFrom(to, lot...) {
		if to = d.choose(lot, keeper); to == nil || d.awaitsRoom(lot, to) {
			return false
		}
	}
	if to != d.last || d.runLeft <= 0 {
		d.last, d.runLeft = to, d.run
	}
	for _, r := range lot {
		d.inherit(r, to)
	}
	d.arrived(lot)
	d.burden(to, len(lot))
	d.runLeft -= len(lot)
	return true
}

// awaitsRoom reports whether a lot should not yet return to the session from which it was revoked, since another
// standby may have room in other cells. Surveyors move that room only for records that are left waiting.
func (d *dealer) awaitsRoom(lot []*record, to *session) bool {
	if !d.patient || !revokedFrom(to, lot...) || slices.ContainsFunc(lot, awaited) {
		return false
	}
	return slices.ContainsFunc(d.attached, func(c *session) bool {
		standsBy := c != to && !c.Draining && c.Controller.Pool == to.Controller.Pool
		return standsBy && int(c.TotalCapacity)-c.inherited >= len(lot) && d.mayHold(c, lot...)
	})
}

// TakeEffort implements replica.Gradual.
func (s *State) TakeEffort() int {
	effort := s.effort
	s.effort = 0
	return effort
}

// TakeInherited counts the records that have been dealt since the last call, and the heirs' first writes.
func (s *State) TakeInherited() int {
	records := s.inheritances
	s.inheritances = 0
	return records
}

// dealOrphans returns how many records it gave out.
func (d *dealer) dealOrphans(p *pool, budget int) int {
	s, heirs, room := d.State, d.heirs, 0
	for _, h := range heirs {
		room += h.room()
	}
	// Records that no heir can take are passed over without using the budget, or they would block
	// those behind them for ever.
	var orphans []*record
	seen, listed := map[lotName]bool{}, 0
	p.orphans.Ascend(func(r *record) bool {
		if r.bundle == "" || !s.has(bundleLots) {
			if slices.ContainsFunc(heirs, func(h heir) bool { return h.room() > 0 && s.mayHold(h.session, r) }) {
				orphans, listed = append(orphans, r), listed+1
			}
		} else if name := r.lotName(); !seen[name] {
			seen[name] = true
			if lot, _ := s.orphanedLot(r); slices.ContainsFunc(lot, awaited) || d.choose(lot, nil) != nil {
				orphans, listed = append(orphans, r), listed+len(lot)
			}
		}
		return listed < budget && room > 0
	})
	d.pack(orphans, s.orphanedLot)
	dealt := 0
	tried := map[*record]bool{}
	for _, r := range s.largestFirst(orphans) {
		if !r.orphan || dealt >= budget {
			continue
		}
		s.records.share()
		lot, keeper := []*record{r}, (*session)(nil)
		if r.bundle != "" {
			if first := r.mates()[0]; !s.has(bundleLots) && tried[first] {
				continue
			} else if !s.has(bundleLots) {
				tried[first] = true
			}
			lot, keeper = s.orphanedLot(r)
		}
		if d.place(lot, keeper) {
			dealt += len(lot)
		}
	}
	return dealt
}

func (s *State) runLength(heirs int) int {
	if !s.has(dealsInRuns) {
		return 1
	}
	unsettled, orphans := s.Backlog()
	return min(max((unsettled+orphans)/(heirs*runsPerHeir), 1), longestRun)
}

// orphanedLot returns the orphans that move with one, and an heir that has others with their label.
func (s *State) orphanedLot(r *record) (lot []*record, keeper *session) {
	for _, mate := range r.mates() {
		if !s.has(bundleLots) {
			s.settle(mate)
		}
		if mate.orphan && mate.pool == r.pool && mate.lastOwner == r.lastOwner {
			lot = append(lot, mate)
		} else if mate.held() && mate.inherited && !revokedFrom(mate.owner.session, r) && (!s.has(bundleLots) || mate.pool == r.pool && s.mayHold(mate.owner.session, r)) {
			keeper = mate.owner.session
		}
	}
	return lot, keeper
}

// Backlog counts the records that need a deal even if it names no heir, since their owner has ended or
// they are contested, and the others that wait for an heir.
func (s *State) Backlog() (unsettled, orphans int) {
	unsettled = s.ofEndedSessions()
	for _, p := range s.pools {
		orphans += p.orphans.Len()
	}
	return unsettled + s.contested.Len(), orphans - s.contested.Len()
}

// ofEndedSessions counts the records that still name a session which has ended.
func (s *State) ofEndedSessions() (records int) {
	for _, c := range s.ended {
		records += c.records.Len()
	}
	return records
}

// waiting counts the records that a deal has left without an owner. Those of a session that has just
// closed do not wait yet: the next entry frees them, or finds their heir.
func (s *State) waiting() (records int) {
	records = int(min(s.saved.PassedOver, uint64(s.ofEndedSessions())))
	for _, p := range s.pools {
		records += p.orphans.Len()
	}
	return records
}

// Contested reports whether some records with a queue wait for a deal that is not abridged.
func (s *State) Contested() bool { return s.contested.Len() > 0 }

// Orphans counts the records of a pool that wait for an heir.
func (s *State) Orphans(pool string) int {
	if p := s.pools[pool]; p != nil {
		return p.orphans.Len()
	}
	return 0
}

// Failovers counts the sessions that have expired while they held leases.
func (s *State) Failovers() uint64 { return s.saved.Failovers }
