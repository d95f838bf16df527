package placement

import (
	"cmp"
	"math"
	"slices"

	"example.com/kestrel/internal/core/group"
)

const (
	// Every move lowers the sum: what its voter adds falls by leastFactor, and by worthSeconds for each unit of its work.
	leastFactor, worthSeconds = 1.15, 0.3
	// That is not worth a copy yet. A failover ends with its slowest cell, so a voter that one needs must also wait clearly less
	// long: by quickerFactor. Any other must find a machine whose pace is worthFactor times as high. Measurements wander by less,
	// so the moves come to an end.
	quickerFactor, worthFactor = 1.5, 2
	// Some machine is always quicker. So a needed voter also stays unless it waits lateFactor times as long as is usual in its region.
	lateFactor = 1.3
	// Among many voters, some are always just short of those factors. Groups that have come to rest need this much more.
	restedFactor = 1.3

	// Keys may fill these shares of a site's memory for them: after a move that could be left undone, and after a
	// repair or drain that has no better site. Above the second, replicas leave if they fill the third.
	roomyKeys, tightKeys, bulkyKeys = 0.8, 0.95, 0.05
	// overdraftGain puts the moves that reopen cells before all others.
	overdraftGain = 1e9
)

// Holds reports whether a site has ample memory for a new replica of a group. One that has not said is taken to.
func (p *Planner) Holds(id group.ID, site string) bool { return p.waits.holds(id, site, roomyKeys) }

// JustHolds reports whether the replica would fit at all. A cell that has filled its voters fits an empty site of their size.
func (p *Planner) JustHolds(id group.ID, site string) bool {
	w := p.waits
	return w.holds(id, site, tightKeys) || w.holds(id, site, 1+bulkyKeys) && float64(w.keysAt(site)) < bulkyKeys*float64(w.cells[id].GetKeys())
}

func (w *waits) keysAt(site string) int64 { return max(w.rooms[site].GetKeys(), w.keys[site]) }

func (w *waits) holds(id group.ID, site string, share float64) bool {
	limit := w.rooms[site].GetKeysLimit()
	return limit == 0 || float64(w.keysAt(site)+w.cells[id].GetKeys()) <= share*float64(limit)
}

// overdraws reports whether a group's replica is one reason why a site's cells refuse new records, or soon will.
func (w *waits) overdraws(id group.ID, site string) bool {
	limit := float64(w.rooms[site].GetKeysLimit())
	return limit > 0 && float64(w.keys[site]) > tightKeys*limit && float64(w.cells[id].GetKeys()) > bulkyKeys*limit
}

// Relieved returns better voters for a counted group, and by how much they lower the sum, or else the same voters.
// It moves voters from sites that lack the memory, and from machines where their work would wait long, to usable
// sites of the same region that have both to spare. A majority stays in place. Rested says that no voter has moved lately.
func (p *Planner) Relieved(id group.ID, voters []string, rested bool, usable func(site string) bool) (next []string, gain float64) {
	w := p.waits
	if !Movable(len(voters)) || w.fleet == nil {
		return voters, 0
	}
	next, margin := voters, 1.0
	if rested {
		margin = restedFactor
	}
	for range max(minority(len(voters)), 1) {
		at, site, gained := p.bestMove(id, next, voters, margin, usable)
		if site == "" {
			break
		}
		moved := replaced(next, at, site)
		w.count(id, next, -1)
		w.count(id, moved, 1)
		next, gain = moved, gain+gained
	}
	moved := next
	if reranked := w.reranked(next, margin); !slices.Equal(reranked, next) {
		if more := w.gain(id, next, reranked); more > worthSeconds*(leastWork+followerWork*w.burst(id)) {
			next, gain = reranked, gain+more
		}
	}
	w.count(id, moved, -1)
	w.count(id, voters, 1)
	return next, gain
}

// bestMove finds the one move of a first voter that gains most. The site is empty if none is worth it.
func (p *Planner) bestMove(id group.ID, voters, first []string, margin float64, usable func(site string) bool) (at int, to string, gain float64) {
	w := p.waits
	for i, s := range w.seats(id, voters) {
		if voters[i] != first[i] {
			continue
		}
		from, saved, most, fit := w.machines[voters[i]], 0.0, math.Inf(1), usable
		if from != nil {
			saved = -from.cost(s, -1)
		}
		if w.overdraws(id, voters[i]) {
			saved += overdraftGain
		} else {
			most = min(saved/leastFactor, saved-worthSeconds*s.weight())
			if most <= 0 || saved <= gain || !w.suffers(s, voters[i], margin) {
				continue
			}
			fit = func(site string) bool { return s.worthMoving(from, w.machines[site], margin) && usable(site) }
		}
		if site, cost := p.bestSite(id, voters, i, s, most, fit); site != "" && saved-cost > gain {
			at, to, gain = i, site, saved-cost
		}
	}
	return at, to, gain
}

// needed reports whether a failover would ask more of the voter than the calm does.
func (s seat) needed() bool { return s.burst > s.calm }

// suffers reports whether a seat's work waits long enough at a site to look for another.
func (w *waits) suffers(s seat, site string, margin float64) bool {
	m := w.machines[site]
	if !s.needed() {
		return m.short()
	}
	usual := w.usualIn(w.fleet.RegionOf(site))
	return m.work[s.occasion]/m.pace(0) >= margin*lateFactor*max(s.burst, usual.work[s.occasion])/usual.pace
}

// usual is a region's median pace, and its machines' mean work on each occasion.
type usual struct {
	pace float64
	work []float64
}

// usualIn is worked out once, for a region with some known machine.
func (w *waits) usualIn(name string) usual {
	if found, known := w.usual[name]; known {
		return found
	}
	machines := w.machinesOf(name)
	u, paces := usual{work: make([]float64, len(w.occasions)+1)}, make([]float64, len(machines))
	for i, m := range machines {
		paces[i] = m.pace(0)
		for occasion, work := range m.work {
			u.work[occasion] += work / float64(len(machines))
		}
	}
	slices.Sort(paces)
	u.pace = paces[len(paces)/2]
	w.usual[name] = u
	return u
}

// worthMoving compares how long the seat's own work would wait. A small one adds little
// to the sum on any machine that others have left, but its writes would be as late there.
func (s seat) worthMoving(from, to *machine, margin float64) bool {
	if !s.needed() {
		return to.pace(s.cores) >= margin*worthFactor*from.pace(0)
	}
	return margin*quickerFactor*(to.work[s.occasion]+s.burst)/to.pace(s.cores) <= from.work[s.occasion]/from.pace(0)
}

// bestSite finds where a seat would add least to the sum, if that is no more than some cost. Any cost will do for a
// seat that must leave.
func (p *Planner) bestSite(id group.ID, voters []string, at int, s seat, most float64, usable func(site string) bool) (best string, least float64) {
	w, pressed := p.waits, math.IsInf(most, 1)
	region, _ := p.fleet.Region(p.fleet.RegionOf(voters[at]))
	for _, site := range region.Sites {
		m, cost := w.machines[site.Name], 0.0
		if m != nil {
			cost = m.cost(s, 1)
		}
		if !pressed && (m == nil || cost > most || !m.hasTime(s.cores)) || best != "" && cost > least {
			continue
		}
		taken := func(voter string) bool {
			return voter == site.Name || !pressed && w.machines[voter] == m && p.fleet.RegionOf(voter) == region.Name
		}
		if slices.ContainsFunc(voters, taken) || !pressed && p.load(site.Name) >= proxyDuty || !p.Holds(id, site.Name) || !usable(site.Name) {
			continue
		}
		if best == "" || cmp.Or(cmp.Compare(cost, least), p.load(site.Name)-p.load(best), cmp.Compare(tieBreak(id, site.Name), tieBreak(id, best))) < 0 {
			best, least = site.Name, cost
		}
	}
	return best, least
}

// reranked puts first, in each region, a voter whose machine is clearly the quicker. It leads, or would.
func (w *waits) reranked(voters []string, margin float64) []string {
	next := slices.Clone(voters)
	for i := 1; i < len(next); i++ {
		first, second := w.machines[next[i-1]], w.machines[next[i]]
		if first != nil && second != nil && w.fleet.RegionOf(next[i-1]) == w.fleet.RegionOf(next[i]) && second.pace(0) > margin*quickerFactor*first.pace(0) {
			next[i-1], next[i] = next[i], next[i-1]
		}
	}
	return next
}
