package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/replica/detector"
	"example.com/kestrel/internal/wire"
)

const (
	grantWithin  = 15 * time.Second
	settleWithin = time.Minute
)

// repair ends every fault at some sites, and the network's faults everywhere.
func (w *world) repair(sites []*site) {
	w.era++
	w.network.heal()
	for _, s := range w.sites {
		s.cloggedUntil = 0
	}
	for _, s := range sites {
		s.stalledUntil = 0
		s.resume()
		s.start()
	}
}

// catchingUp reports whether the disk's replica has taken back a seat, and lacks the log that goes with it.
func (im *image) catchingUp() bool {
	term := max(im.checkpoint().GetTerm(), im.identity.GetNotedTerm())
	for _, entry := range im.log {
		term = max(term, entry.GetTerm())
	}
	return term < im.identity.GetFloor() && im.identity.Kept == 0
}

// vote is the identity under which the site's disk would let it vote at once, or zero.
func (s *site) vote(cell int) uint64 {
	im := s.images[cell]
	if im == nil || !im.provenBy(s.marks[cell]) || s.superseded(cell) || im.checkpoint() == nil || im.catchingUp() {
		return 0
	}
	if m := s.members[cell]; m != nil && len(m.disk.appends.syncing) > 0 && !m.core.Status().Standing {
		return 0
	}
	return im.identity.Replica
}

// votesIn reports whether the site could vote at once in one half of the membership. While the
// group only gives a site a new identity, either of its two will do.
func (s *site) votesIn(cell int, half []uint64) bool {
	l := s.w.ledgers[cell]
	if len(l.voters()) == len(half) && len(l.membership.Voters) == len(l.membership.Outgoing) {
		half = slices.Concat(l.membership.Voters, l.membership.Outgoing)
	}
	return slices.Contains(half, s.vote(cell))
}

// proven reports whether the site could vote at once in each half of the membership.
func (s *site) proven(cell int) bool {
	membership := s.w.ledgers[cell].membership
	return s.votesIn(cell, membership.Voters) && (len(membership.Outgoing) == 0 || s.votesIn(cell, membership.Outgoing))
}

// fewestSufficient picks a bare majority of voters with proof. If there is none, the cell may hold
// out for all, unless half of its voters have proof: those need only one more.
func (l *ledger) fewestSufficient() []*site {
	var chosen []*site
	voters := shuffled(l.w, l.voters())
	// A change of the voters is over only once some of them have learnt that it is.
	informed := func(s *site) bool {
		return s.images[l.cell] != nil && s.images[l.cell].checkpoint().GetMembership().GetVotersIndex() == l.membership.VotersIndex
	}
	for _, s := range voters {
		if s.proven(l.cell) {
			chosen = append(chosen, s)
			if slices.ContainsFunc(chosen, informed) && l.majority(func(s *site) bool { return slices.Contains(chosen, s) }) {
				return chosen
			}
		}
	}
	if count(voters, informed) == len(voters) && 2*len(chosen) == len(voters) && len(l.halves()) == 1 {
		return append(chosen, voters[slices.IndexFunc(voters, func(s *site) bool { return !slices.Contains(chosen, s) })])
	}
	return l.w.sites
}

// healMajority cuts off all but a majority of one cell, and demands a grant for a newcomer. The
// other controllers die, or run on where they cannot both send and hear.
func (w *world) healMajority(slowCopies bool) {
	l := pick(w, w.ledgers[:]...)
	healed, voters := l.fewestSufficient(), l.membership.VotersIndex
	healed = append(slices.Clone(healed), pick(w, w.sites...))
	rest := w.except(healed...)
	w.tell("HEALING only %v, for cell %d", healed, l.cell)
	w.repair(healed)
	for _, s := range rest {
		w.doOneOf([]weighted{
			{2, func() { w.network.split([]*site{s}, healed) }},
			{1, func() { w.network.cut([]*site{s}, w.sites) }},
			{1, func() { w.network.cut(w.sites, []*site{s}) }},
		})
	}
	for _, c := range w.controllers {
		if slices.Contains(healed, c.site) {
			c.die()
		}
	}
	began := w.now
	newcomer, granted := l.addNewcomer(healed[len(healed)-1])
	// A replica that is catching up does not count as reachable. Elsewhere that earns no time.
	copies := func(s *site) bool { return s.members[l.cell] != nil && s.members[l.cell].core.Fetching() }
	waitsForCopy := func() bool {
		return slowCopies && slices.ContainsFunc(healed, copies) &&
			!l.majority(func(s *site) bool { return slices.Contains(healed, s) && s.proven(l.cell) && !copies(s) })
	}
	waited, inTime := w.timeGrant(granted, waitsForCopy)
	if !inTime {
		// Only a change of voters that had left its leader before the split can take the majority away,
		// and the leader must send it before it can know of the split.
		outvoted := func(half []uint64) bool {
			votes := count(w.sites, func(s *site) bool { return slices.Contains(healed, s) && s.votesIn(l.cell, half) })
			return len(half) > 0 && votes <= len(half)/2
		}
		lost := len(rest) > 0 && (outvoted(l.membership.Voters) || outvoted(l.membership.Outgoing))
		if !lost || voters == l.membership.VotersIndex || l.changeBeganAt > began || l.changeSentAt > began+2*detector.HeardFor {
			w.fail(majorityGrants, "the newcomer has no grant; healed %v; %s", healed, l.describe())
		}
		w.counts.MajoritiesLost++
		w.tell("HEALING the other sites too")
		for _, c := range w.controllers {
			if c != newcomer {
				c.die()
			}
		}
		w.repair(w.sites)
		healed = w.sites
		if waited, inTime = w.timeGrant(granted, waitsForCopy); !inTime {
			w.fail(majorityGrants, "the newcomer has no grant with all sites back; %s", l.describe())
		}
	}
	w.counts.SlowestGrant = waited
}

// addNewcomer starts a controller that asks for a record, or an editor that asks for a change.
func (l *ledger) addNewcomer(at *site) (c *controller, granted func() bool) {
	if l.w.directories {
		return nil, l.w.addEditor(at).insistOnEdit(l.cell)
	}
	c, key := l.w.addController(at, &wire.Controller{Name: "newcomer"}, 0), homes[l.cell]+"/1"
	return c, func() bool {
		c.acquire(key, true, "")
		return c.holds(key)
	}
}

// timeGrant waits for a grant on a clock that stands still while excused holds, for at most settleWithin.
func (w *world) timeGrant(granted, excused func() bool) (waited time.Duration, inTime bool) {
	last := w.now
	w.runUntil(settleWithin, func() bool {
		if !excused() {
			waited += w.now - last
		}
		last, inTime = w.now, granted()
		return inTime || waited >= grantWithin
	})
	return waited, inTime
}

// healAll ends every fault, and demands that the fleet comes to rest with nothing left over.
func (w *world) healAll() {
	w.tell("HEALING everything")
	w.repair(w.sites)
	w.loss = min(w.loss, mildLoss)
	for _, c := range w.controllers {
		c.resume()
	}
	if !w.directories {
		w.addController(pick(w, w.sites...), &wire.Controller{Name: "heir", Pool: "pool"}, 100)
	}
	w.runFor(time.Second)
	if !w.runUntil(settleWithin, func() bool { return w.unsettled() == "" }) {
		w.fail(fleetSettles, "%s%s%s", w.unsettled(), w.ledgers[0].describe(), w.ledgers[1].describe())
	}
}

// unsettled says what has yet to come to rest, if anything.
func (w *world) unsettled() string {
	for _, l := range w.ledgers {
		desired := l.membership.GetDesired().GetSites()
		if l.leader() == nil || len(l.membership.Members) != len(desired) {
			return fmt.Sprintf("cell %d has no leader, or not the members that were desired", l.cell)
		}
		for _, name := range desired {
			if s := w.byName[name]; !s.working(l.cell) || !slices.Contains(l.membership.Voters, s.images[l.cell].identity.GetReplica()) {
				return fmt.Sprintf("%s is not a working voter of cell %d", name, l.cell)
			}
			if w.byName[name].members[l.cell].core.Witness() != (name == group.Witness(desired)) {
				return fmt.Sprintf("%s is the wrong kind of voter in cell %d", name, l.cell)
			}
		}
	}
	if w.directories {
		return w.laggingEditor()
	}
	if len(w.model.servedBy) != len(homes) {
		return "a home is not served"
	}
	return cmp.Or(w.strayLease(), w.strandedWaiter(), w.ledgers[0].neglectedOrphans(), w.ledgers[1].neglectedOrphans())
}

func (w *world) strandedWaiter() string {
	for _, c := range w.controllers {
		for _, waiting := range c.claims {
			l := w.ledgers[w.model.servedBy[homeOf(waiting.key)]]
			records := l.query(&wire.Query{Kind: &wire.Query_Get{Get: waiting.key}}).Records
			if len(records) == 0 || records[0].Owner == "" || !slices.Contains(records[0].Queue, c.spec.Name+"@"+c.spec.Site) {
				return fmt.Sprintf("%v waits for %s, which is %v", c, waiting.key, records)
			}
		}
	}
	return ""
}

func (l *ledger) stats() *wire.Stats {
	return l.query(&wire.Query{Kind: &wire.Query_Stats{Stats: &wire.StatsQuery{Controllers: true}}}).Stats
}

func (l *ledger) neglectedOrphans() string {
	stats := l.stats()
	for _, pool := range stats.Pools {
		for _, attached := range stats.Controllers {
			if pool.Orphans == 0 || attached.Controller.Pool != pool.Name {
				continue
			}
			if c := l.w.controller(attached.Session); c != nil && c.spec.Prefixes == nil && int(attached.Room) >= len(keys) {
				return fmt.Sprintf("cell %d has orphans although %v has room", l.cell, c)
			}
		}
	}
	return ""
}

func (w *world) strayLease() string {
	for _, key := range keys {
		r := w.model.records[key]
		if !r.owned {
			continue
		}
		if c := w.controller(r.holder); c == nil || c.holding(key) == nil || c.holding(key).fence != r.fence {
			return fmt.Sprintf("session %d holds %s under fence %d, and no controller knows", r.holder, key, r.fence)
		}
	}
	return ""
}
