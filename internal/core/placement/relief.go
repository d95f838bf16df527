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
	quickerFactor, worthFactor = 1.3, 2
	// Some machine is always quicker. So a needed voter also stays unless it waits much longer than is usual in its region. That
	// is by a factor between these, and higher where paces differ more, as those of busy machines do.
	leastLate, mostLate = 1.3, 1.8
	// Among many voters, some are always just short of those factors. Groups that have come to rest need this much more.
	restedFactor = 1.3
	// Stewards plan at the same moments, and would all fill the one best machine. So to each group, machines seem up to so much dearer.
	scatter = 0.3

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

// Relief is a change of a group's voters for the sake of their machines.
type Relief struct {
	Voters []string
	// Gain is by how much it lowers the sum, and zero if there is none.
	Gain float64
	// Pressing says that it takes a replica off a site that lacks the memory.
	Pressing bool
}

// Standing is how a group has fared of late.
type Standing struct {
	// Rested says that no voter has moved.
	Rested bool
	// LeaderStays says that its first voter goes on leading in any order, as that of a busy cell does.
	LeaderStays bool
}

// Relieved returns better voters for a counted group that is led from home, by the cheapest means that helps: another
// order, another site of the same region, or another third region. It takes voters from sites that lack the memory, and from
// machines where their work would wait long, to usable sites that have both to spare. A majority stays in place.
func (p *Planner) Relieved(id group.ID, home string, voters []string, standing Standing, usable func(site string) bool) Relief {
	w := p.waits
	if !Movable(len(voters)) || w.fleet == nil {
		return Relief{Voters: voters}
	}
	margin := 1.0
	if standing.Rested {
		margin = restedFactor
	}
	// Another order takes no copy, and may be all that it takes.
	ranked := w.reranked(id, voters, margin, standing.LeaderStays)
	w.count(id, voters, -1)
	w.count(id, ranked, 1)
	next, gain := p.moved(id, ranked, margin, usable)
	w.count(id, ranked, -1)
	w.count(id, voters, 1)
	if gain >= overdraftGain/2 {
		return Relief{next, gain, true}
	}
	if farther, more := p.detoured(id, home, voters, margin, usable); more > gain/2 {
		return Relief{Voters: farther, Gain: more}
	}
	if slices.Equal(next, voters) {
		return Relief{Voters: voters}
	}
	return Relief{Voters: next, Gain: w.gain(id, voters, next)}
}

// moved returns the voters after the best moves within their regions, and the gain.
func (p *Planner) moved(id group.ID, voters []string, margin float64, usable func(site string) bool) (next []string, gain float64) {
	w := p.waits
	next = voters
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
	w.count(id, next, -1)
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
		if voters[i] != group.Witness(voters) && w.overdraws(id, voters[i]) {
			saved += overdraftGain
		} else {
			most = min(saved/leastFactor, saved-worthSeconds*s.weight())
			if most <= 0 || saved <= gain || !w.suffers(s, voters[i], margin) {
				continue
			}
			fit = func(site string) bool { return s.worthMoving(from, w.machines[site], margin) && usable(site) }
		}
		if site, cost := p.bestSite(id, p.fleet.RegionOf(voters[i]), voters, s, most, fit); site != "" && saved-cost > gain {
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
		return m.short(margin)
	}
	usual := w.usualIn(w.fleet.RegionOf(site))
	return m.work[s.occasion]/m.pace(0) >= margin*max(usual.late*max(s.burst, usual.work[s.occasion])/usual.pace, worthSeconds)
}

// usual is a region's median pace, and its machines' mean work on each occasion. A wait of late times the usual one stands out.
type usual struct {
	pace, late float64
	work       []float64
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
	// If a quarter of the machines are 1.2 times slower than the median, it takes 1.2³ = 1.7 to stand out.
	u.late = min(max(math.Pow(u.pace/paces[len(paces)/4], 3), leastLate), mostLate)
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

// bestSite finds where in a region a seat would add about the least to the sum, if that is no more than some cost. Any
// cost will do for a seat that must leave.
func (p *Planner) bestSite(id group.ID, in string, voters []string, s seat, most float64, usable func(site string) bool) (best string, least float64) {
	w, pressed, bestRank := p.waits, math.IsInf(most, 1), 0.0
	region, _ := p.fleet.Region(in)
	for _, site := range region.Sites {
		m, cost, rank := w.machines[site.Name], 0.0, 0.0
		if m != nil {
			cost = m.cost(s, 1)
			rank = cost * (1 + scatter*m.liking(id))
		}
		if !pressed && (m == nil || cost > most || !m.hasTime(s.cores)) || best != "" && rank > bestRank {
			continue
		}
		taken := func(voter string) bool {
			return voter == site.Name || !pressed && w.machines[voter] == m && p.fleet.RegionOf(voter) == region.Name
		}
		if slices.ContainsFunc(voters, taken) || !pressed && p.load(site.Name) >= proxyDuty || !p.Holds(id, site.Name) || !usable(site.Name) {
			continue
		}
		if best == "" || cmp.Or(cmp.Compare(rank, bestRank), p.load(site.Name)-p.load(best), cmp.Compare(tieBreak(id, site.Name), tieBreak(id, best))) < 0 {
			best, least, bestRank = site.Name, cost, rank
		}
	}
	return best, least
}

// reranked puts second, in each region, a full voter on a machine that is slower than most, if the other's is clearly quicker. That one leads, or would.
func (w *waits) reranked(id group.ID, voters []string, margin float64, leaderStays bool) []string {
	next := slices.Clone(voters)
	for i := 1; i < len(group.Full(next)); i++ {
		first, second, region := w.machines[next[i-1]], w.machines[next[i]], w.fleet.RegionOf(next[i])
		if i == 1 && leaderStays || first == nil || second == nil || w.fleet.RegionOf(next[i-1]) != region {
			continue
		}
		if pace := margin * first.pace(0); leastFactor*pace < w.usualIn(region).pace && leastLate*pace < second.pace(0) {
			next[i-1], next[i] = next[i], next[i-1]
		}
	}
	if slices.Equal(next, voters) || w.gain(id, voters, next) <= worthSeconds*(leastWork+followerWork*w.burst(id)) {
		return voters
	}
	return next
}
