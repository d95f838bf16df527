package lease

import (
	"slices"

	"example.com/kestrel/internal/core/order"
	"example.com/kestrel/internal/wire"
)

// A cell keeps no plan of a rebalance. It says what a pool's members hold, lists some of their lots, and recalls those that it is told to.

// maxBalanced bounds the records that one query lists or passes over.
const maxBalanced = 4 * maxScanned

// Chores says whether a replica has time for a rebalance.
type Chores interface {
	Load() order.Load
	May(*order.Chore) bool
}

func (s *State) queryPool(query *wire.PoolQuery) *wire.Answer {
	answer := &wire.PoolAnswer{}
	if s.Chores != nil {
		answer.Busy = !s.Chores.May(&s.balancing)
		answer.FailingOver = s.Chores.Load() == order.FailingOver
	}
	if len(query.GetSources()) == 0 {
		answer.Members = s.members(query.GetPool())
		return &wire.Answer{Pool: answer, Stats: &wire.Stats{Homes: s.movedHomes()}}
	}
	left, returning := maxBalanced, s.originsTakingBack()
	for _, source := range query.Sources {
		page, looked := s.pageOfLots(query.Pool, source, left, returning)
		answer.Pages, left = append(answer.Pages, page), left-looked
	}
	s.effort += (maxBalanced - left) * scannedEffort
	return &wire.Answer{Pool: answer}
}

// members counts a record that is on its way to a successor as that one's.
func (s *State) members(pool string) (members []*wire.PoolAnswer_Member) {
	s.effort += len(s.attached) * scannedEffort
	found := map[SessionID]*wire.PoolAnswer_Member{}
	for _, c := range s.attached {
		if c.Controller.Pool == pool {
			found[c.id] = &wire.PoolAnswer_Member{
				Session: uint64(c.id), Name: c.Controller.Name, Site: c.Controller.Site, BaseSite: c.Controller.BaseSite(),
				Prefixes: c.Controller.Prefixes, Capacity: c.TotalCapacity, Held: uint32(c.held), Inherited: uint32(c.inherited),
				Realm: c.Controller.Realm, Draining: c.Draining, Unfit: s.Unfit != nil && s.Unfit(c.id),
			}
			members = append(members, found[c.id])
		}
	}
	for _, from := range members {
		for _, r := range s.onTheirWay(s.sessions[SessionID(from.Session)]) {
			to := found[r.next.to]
			if to == nil {
				continue
			}
			to.Held, from.Held = to.Held+1, from.Held-count(r.held())
			to.Inherited, from.Inherited = to.Inherited+count(r.next.inherits), from.Inherited-count(r.inherited)
			to.Arriving, from.Leaving = to.Arriving+count(r.next.balances), from.Leaving+count(r.next.balances)
		}
	}
	return members
}

func count(holds bool) uint32 {
	if holds {
		return 1
	}
	return 0
}

// onTheirWay lists the records that are recalled from a session for another, with the mates that it has released already.
func (s *State) onTheirWay(c *session) (records []*record) {
	seen, recalled := map[lotName]bool{}, c.recalled
	// A recall puts its record at the end of the stream.
	c.records.Descend(func(r *record) bool {
		if s.effort += scannedEffort; !r.recalled {
			return recalled > 0
		}
		if recalled--; r.next.to == 0 || r.next.to == c.id {
			return recalled > 0
		}
		if records = append(records, r); r.bundle != "" && !seen[r.lotName()] {
			seen[r.lotName()] = true
			records = append(records, r.gathered(c.id)...)
		}
		return recalled > 0
	})
	return records
}

// originsTakingBack has the names under which records are failing back now.
func (s *State) originsTakingBack() map[string]bool {
	origins := map[string]bool{}
	for _, c := range s.attached {
		if s.displaced[c.origin] != nil && s.takesBack(c) {
			origins[c.origin] = true
		}
	}
	return origins
}

// pageOfLots looks at about so many records at most, and returns how many it did.
func (s *State) pageOfLots(pool string, source *wire.PoolQuery_Source, most int, returning map[string]bool) (page *wire.PoolAnswer_Page, looked int) {
	page = &wire.PoolAnswer_Page{}
	c := s.sessions[SessionID(source.Session)]
	if c == nil || c.Controller.Pool != pool {
		return page, 0
	}
	seen, reached, listed := map[lotName]bool{}, source.After, 0
	c.records.AscendGreaterOrEqual(&record{position: source.After + 1}, func(r *record) bool {
		if looked >= most || listed >= int(source.Records) {
			page.Next = &reached
			return false
		}
		looked, reached = looked+1, r.position
		if r.bundle != "" {
			if seen[r.lotName()] {
				return true
			}
			seen[r.lotName()] = true
		}
		lot := s.heldLot(r)
		looked += len(lot) - 1
		if !s.mayBalance(lot) || r.displaced() && returning[r.origin] {
			return true
		}
		described := &wire.PoolAnswer_Lot{Realm: s.saved.Realm, Keys: []string{r.key}, Fence: uint64(r.fence), Position: r.position, Inherited: s.inheritedLot(r, lot)}
		for _, mate := range lot {
			if mate != r {
				described.Keys = append(described.Keys, mate.key)
			}
		}
		page.Lots, listed = append(page.Lots, described), listed+len(lot)
		return true
	})
	return page, looked
}

// mayBalance reports whether a held lot would go where a recall sends it, and is on its way nowhere else.
func (s *State) mayBalance(lot []*record) bool {
	return !slices.ContainsFunc(lot, func(r *record) bool {
		return r.recalled || r.withdrawn || awaited(r) || r.pool != r.owner.Controller.Pool || s.stray(r)
	})
}

// rebalance carries out the moves that still can be, and names the others.
func (s *State) rebalance(order *wire.Rebalance) *wire.Result {
	result := &wire.Result{}
	for i, move := range order.GetMoves() {
		moved := s.moveLot(move)
		if result.Count += uint64(moved); moved == 0 {
			result.PassedOver = append(result.PassedOver, uint32(i))
		}
	}
	return result
}

// moveLot changes only the owner: a lot that was inherited uses its next owner's capacity, and still fails back.
func (s *State) moveLot(move *wire.Rebalance_Move) (records int) {
	r, to := s.records.find(move.Key), s.sessions[SessionID(move.To)]
	if r == nil || !r.home.serving() || !r.held() || r.fence != Fence(move.Fence) {
		return 0
	}
	if to == nil || to == r.owner.session || to.Draining || r.pool == "" || to.Controller.Pool != r.pool {
		return 0
	}
	lot := s.heldLot(r)
	if !s.mayBalance(lot) || !s.mayHold(to, lot...) {
		return 0
	}
	s.recall(r, succession{to: to.id, inherits: s.inheritedLot(r, lot), balances: true})
	return len(lot)
}
