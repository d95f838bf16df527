package lease

import (
	"cmp"
	"slices"
	"strings"

	"example.com/kestrel/internal/wire"
)

// maxDrains bounds the drains by name or site that a cell keeps. Past it, another is refused.
const maxDrains = 4096

// maxRepeatedDrains is how many calls a cell can tell the late attempts of.
const maxRepeatedDrains = 1024

// dutySite is the site whose drain is for a controller. Nothing undoes a retirement, so a session that was opened at a
// neighbour counts as the neighbour's once its retiring site is silent or gone, as it would if it started again.
func (s *State) dutySite(c *wire.Controller) string {
	if c.OwnSite != "" && s.has(drainsByOwnSite) && !slices.Contains(s.saved.Retiring, c.OwnSite) {
		return c.OwnSite
	}
	return c.Site
}

// drained returns the test of whether a drain names a controller. A session of "nyc" that had to open at "bos" is listed
// as name@bos, and so answers to that name too. It also hears an undoing for "bos", which may have drained it before format 7.
func (s *State) drained(drain *wire.Drain) func(*wire.Controller) bool {
	if len(drain.GetSites()) > 0 {
		sites := setOf(drain.Sites)
		return func(c *wire.Controller) bool { return sites[s.dutySite(c)] }
	}
	name, site := drain.GetController(), drain.GetSite()
	return func(c *wire.Controller) bool {
		own := s.dutySite(c)
		byName := name == "" || name == c.Name || name == fullName(c) || name == c.Name+"@"+own
		bySite := site == "" || site == own || site == c.Site && drain.Undo && !drain.OffDuty
		return name+site != "" && byName && bySite
	}
}

func setOf(names []string) map[string]bool {
	set := make(map[string]bool, len(names))
	for _, name := range names {
		set[name] = true
	}
	return set
}

// sitesOf lists the sites that a drain puts off duty, or back on it.
func sitesOf(drain *wire.Drain) []string {
	if len(drain.Sites) > 0 {
		return drain.Sites
	}
	return []string{drain.Site}
}

func (s *State) drain(own SessionID, drain *wire.Drain) *wire.Result {
	name, site, named := drain.GetController(), drain.GetSite(), s.drained(drain)
	if s.overtaken(drain) {
		return failure(wire.Code_CANCELLED, "a later attempt of the call has come first")
	}
	if drain.GetOffDuty() {
		if drain.BeforeOrder == 0 {
			s.saved.DutyOrders++
		} else if drain.BeforeOrder <= s.saved.DutyOrders {
			return failure(wire.Code_CANCELLED, "an operator's order has come since the map was read")
		}
		s.keepOffDuty(sitesOf(drain), drain.Undo)
		s.keepRetiring(drain)
	} else if name+site != "" && s.has(lastingDrains) {
		if refusal := s.keepDrain(drain); refusal != nil {
			return refusal
		}
	}
	result := &wire.Result{}
	if name+site == "" {
		result.Moving = s.movedSince(s.sessions[own], drain.GetDelivered())
	} else {
		result.Count = s.countFrozen(named)
	}
	for _, c := range s.attached {
		s.reviewDuty(c)
		if named(c.Controller) || name+site == "" && c.id == own {
			switch {
			case !drain.GetOffDuty():
				if c.Draining = !drain.GetUndo() || s.keptDrained(c.Controller); drain.GetUndo() || drain.GetSuccessor() != 0 {
					c.Successor, c.Chosen = drain.GetSuccessor(), drain.GetChosen()
				}
				c.DrainHeard, c.OffDuty = s.has(lastingDrains), false
				s.heedDuty(c)
			case c.OffDuty || !c.Draining:
				c.Draining, c.OffDuty = !drain.GetUndo(), !drain.GetUndo()
			}
			s.unsaved.session(c.id)
			result.Count += uint64(c.records.Len())
		}
	}
	return result
}

// overtaken reports whether a later attempt of a drain's call has come first, and otherwise notes this one.
func (s *State) overtaken(drain *wire.Drain) bool {
	calls := s.saved.RepeatedDrains
	i := slices.IndexFunc(calls, func(call *wire.Drain) bool { return call.Call == drain.GetCall() })
	switch {
	case i >= 0 && calls[i].Attempt > drain.Attempt:
		return true
	case i >= 0:
		calls[i].Attempt = drain.Attempt
	case drain.GetCall() != 0 && drain.Attempt > 0:
		calls = append(calls, &wire.Drain{Call: drain.Call, Attempt: drain.Attempt})
		s.saved.RepeatedDrains = calls[max(len(calls)-maxRepeatedDrains, 0):]
	}
	return false
}

// keepOffDuty saves whether some sites are off duty. One that leaves the fleet stays so, until newer ones crowd it out.
func (s *State) keepOffDuty(changed []string, undo bool) {
	named := setOf(changed)
	sites := slices.DeleteFunc(slices.Clone(s.saved.OffDuty), func(site string) bool { return named[site] })
	if !undo {
		for _, site := range changed {
			sites = append(sites, strings.Clone(site))
		}
	}
	s.saved.OffDuty = sites[max(len(sites)-maxDrains, 0):]
}

// keepRetiring follows keepOffDuty. Only a steward's order comes from the map, and so can say that a drained site is not retiring.
func (s *State) keepRetiring(drain *wire.Drain) {
	retiring := setOf(s.saved.Retiring)
	for _, site := range sitesOf(drain) {
		retiring[site] = drain.Retiring && s.has(drainsByOwnSite) || retiring[site] && drain.BeforeOrder == 0
	}
	s.saved.Retiring = slices.DeleteFunc(slices.Clone(s.saved.OffDuty), func(site string) bool { return !retiring[site] })
}

// keepDrain saves a drain by name or site, or its undoing, in place of those that it overrules.
func (s *State) keepDrain(drain *wire.Drain) *wire.Result {
	kept := slices.DeleteFunc(slices.Clone(s.saved.Drains), func(earlier *wire.Drain) bool { return scopeOf(drain).covers(scopeOf(earlier)) })
	kept = append(kept, &wire.Drain{Controller: strings.Clone(drain.Controller), Site: strings.Clone(drain.Site), Undo: drain.Undo})
	var needed []*wire.Drain
	for _, each := range kept {
		reach := scopeOf(each)
		if reach.name != "" && s.has(drainsByOwnSite) {
			// A session that is listed at one site may be another's.
			reach.site = ""
		}
		if !each.Undo || slices.ContainsFunc(needed, func(earlier *wire.Drain) bool { return !earlier.Undo && reach.meets(scopeOf(earlier)) }) {
			needed = append(needed, each)
		}
	}
	if len(needed) > maxDrains {
		return failure(wire.Code_FULL, "the cell keeps %d drains, which is the limit: undo some", maxDrains)
	}
	s.saved.Drains, s.saved.DrainsKnown = needed, true
	return nil
}

// copyDrains starts a new cell with the drains of another. A copy that comes late may be out of date.
func (s *State) copyDrains(copied *wire.CopyDrains) *wire.Result {
	if !s.saved.DrainsKnown {
		for _, drain := range copied.GetDrains() {
			s.drain(0, &wire.Drain{Controller: drain.Controller, Site: drain.Site, Undo: drain.Undo})
		}
		s.saved.DrainsKnown = true
	}
	return &wire.Result{}
}

// keptDrained reports whether a saved drain holds for a controller.
func (s *State) keptDrained(controller *wire.Controller) bool {
	for _, drain := range slices.Backward(s.saved.Drains) {
		named := scopeOf(drain)
		if named.covers(scope{controller.Name, s.dutySite(controller)}) || named == (scope{controller.Name, controller.Site}) {
			return !drain.Undo
		}
	}
	return false
}

// scope is the controllers that a drain names. An empty part stands for any.
type scope struct{ name, site string }

func scopeOf(drain *wire.Drain) scope {
	name, site, _ := strings.Cut(drain.Controller, "@")
	return scope{name, cmp.Or(site, drain.Site)}
}

func (a scope) covers(b scope) bool {
	return (a.name == "" || a.name == b.name) && (a.site == "" || a.site == b.site)
}

func (a scope) meets(b scope) bool {
	return (a.name == "" || b.name == "" || a.name == b.name) && (a.site == "" || b.site == "" || a.site == b.site)
}
