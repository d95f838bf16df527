package lease

import (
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

type heir struct {
	*session
	tier uint32
}

// deal gives the records of ended sessions to whoever is queued for them, and the rest to heirs.
func (s *State) deal(named []*wire.Deal_Heir) {
	heirs := map[string][]heir{}
	for _, h := range named {
		if c := s.sessions[SessionID(h.Session)]; c != nil {
			heirs[c.Controller.Pool] = append(heirs[c.Controller.Pool], heir{c, h.Tier})
		}
	}
	budget := DealRecords
	for left := DealRecords; left > 0 && len(s.ended) > 0; {
		owned := s.ended[0].records
		switch r, found := owned.Min(); {
		case !found:
			s.ended = s.ended[1:]
		case s.dealDirectly(r, heirs[r.pool]):
			left, budget = left-1, budget-1
		default:
			before := owned.Len()
			s.settle(r)
			left -= before - owned.Len()
		}
	}
	for _, name := range slices.Sorted(maps.Keys(heirs)) {
		if p := s.pools[name]; p != nil && budget > 0 {
			budget -= s.dealPool(p, heirs[name], budget)
		}
	}
	s.effort += (DealRecords - budget) * dealtRecordEffort
}

// dealDirectly gives an ended session's record to an heir, if nothing else has a say in where it goes.
// That spares it a stay among the orphans.
func (s *State) dealDirectly(r *record, heirs []heir) bool {
	if r.bundle != "" || len(r.queue) > 0 || r.next.to != 0 || s.legacy() {
		return false
	}
	to := s.choose(heirs, []*record{r}, nil)
	if to != nil {
		s.grant(r, claim{session: to}, inherited)
	}
	return to != nil
}

// TakeEffort implements replica.Gradual.
func (s *State) TakeEffort() int {
	effort := s.effort
	s.effort = 0
	return effort
}

// dealPool returns how many records it gave out.
func (s *State) dealPool(p *pool, heirs []heir, budget int) int {
	room := 0
	for _, h := range heirs {
		room += h.room()
	}
	// Records that no heir can take are passed over without using the budget, or they would block
	// those behind them for ever.
	var orphans []*record
	seen, listed := map[lotName]bool{}, 0
	p.orphans.Ascend(func(r *record) bool {
		if r.bundle == "" || s.legacy() {
			if slices.ContainsFunc(heirs, func(h heir) bool { return h.room() > 0 && s.mayHold(h.session, r) }) {
				orphans, listed = append(orphans, r), listed+1
			}
		} else if name := r.lotName(); !seen[name] {
			seen[name] = true
			if lot, _ := s.orphanedLot(r); s.choose(heirs, lot, nil) != nil {
				orphans, listed = append(orphans, r), listed+len(lot)
			}
		}
		return listed < budget && room > 0
	})
	// The run of the last heir goes on until runEnd records have been dealt.
	var last *session
	dealt, runEnd, run := 0, 0, s.runLength(len(heirs))
	tried := map[*record]bool{}
	for _, r := range orphans {
		if !r.orphan || dealt >= budget {
			continue
		}
		lot, keeper := []*record{r}, (*session)(nil)
		if r.bundle != "" {
			if first := r.mates()[0]; s.legacy() && tried[first] {
				continue
			} else if s.legacy() {
				tried[first] = true
			}
			lot, keeper = s.orphanedLot(r)
		}
		if keeper == nil && dealt < runEnd {
			keeper = last
		}
		if to := s.choose(heirs, lot, keeper); to != nil {
			if to != last || dealt >= runEnd {
				last, runEnd = to, dealt+run
			}
			for _, mate := range lot {
				s.grant(mate, claim{session: to}, inherited)
			}
			dealt += len(lot)
		}
	}
	return dealt
}

func (s *State) runLength(heirs int) int {
	if s.legacy() {
		return 1
	}
	unsettled, orphans := s.Backlog()
	return min(max((unsettled+orphans)/(heirs*runsPerHeir), 1), longestRun)
}

// orphanedLot returns the orphans that move with one, and an heir that has others with their label.
func (s *State) orphanedLot(r *record) (lot []*record, keeper *session) {
	for _, mate := range r.mates() {
		if s.legacy() {
			s.settle(mate)
		}
		if mate.orphan && mate.pool == r.pool && mate.lastOwner == r.lastOwner {
			lot = append(lot, mate)
		} else if mate.held() && mate.inherited && (s.legacy() || mate.pool == r.pool && s.mayHold(mate.owner.session, r)) {
			keeper = mate.owner.session
		}
	}
	return lot, keeper
}

// choose picks the keeper if it has room, and otherwise the least filled heir of the lowest tier.
func (s *State) choose(heirs []heir, lot []*record, keeper *session) *session {
	var best heir
	for _, h := range heirs {
		better := h.session == keeper || best.session == nil || h.tier < best.tier ||
			h.tier == best.tier && uint64(h.inherited)*uint64(best.Capacity) < uint64(best.inherited)*uint64(h.Capacity)
		if !better || h.room() < len(lot) || !s.mayHold(h.session, lot...) {
			continue
		}
		if h.session == keeper {
			return keeper
		}
		best = h
	}
	return best.session
}

// Backlog counts the records whose owner has ended and that no deal has looked at yet, and those
// that wait for an heir.
func (s *State) Backlog() (unsettled, orphans int) {
	for _, c := range s.ended {
		unsettled += c.records.Len()
	}
	for _, p := range s.pools {
		orphans += p.orphans.Len()
	}
	return unsettled, orphans
}

// Orphans counts the records of a pool that wait for an heir.
func (s *State) Orphans(pool string) int {
	if p := s.pools[pool]; p != nil {
		return p.orphans.Len()
	}
	return 0
}

// Failovers counts the sessions that have expired while they held leases.
func (s *State) Failovers() uint64 { return s.saved.Failovers }
