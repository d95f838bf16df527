package gossip

import (
	"slices"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/search/clock"
	"example.com/kestrel/internal/search/groups"
	"example.com/kestrel/internal/search/handover"
	"example.com/kestrel/internal/search/table"
)

// doubtful is the age from which a site's cut may expire before the hand-over. The asker then looks
// for a better one, and failing that lists the site by name.
const doubtful = 2200 * time.Millisecond

// regional is a job's search of the node's own region. It pulls in waves: the probe, the rest of
// the cover, the vacant group if a site is in doubt, and then other members in place of new ones.
type regional struct {
	plan groups.Plan
	// scope has the roster positions of the sites that can hold a match.
	scope []int
	// pulls are the calls to groups of hosts.
	pulls   []*call
	vacant  *call
	covered bool
}

func (n *Node) newRegional(j *job) *regional {
	r := &regional{plan: n.layout.Plan(j.query, n.asker.sizes, n.random), scope: make([]int, 0, len(n.layout.Roster))}
	everySite := !j.query.NamesSites()
	for position, site := range n.layout.Roster {
		if everySite || j.query.MayMatchSite(site, n.layout.Region) {
			r.scope = append(r.scope, position)
		}
	}
	if len(r.plan.Cover) == 0 {
		// No host can match, and no member is asked to vouch for the names.
		r.scope, j.Unknown = nil, 0
	}
	if r.plan.Probe != nil {
		r.pulls = append(r.pulls, n.pull(j, r.plan.Probe))
	}
	return r
}

func (n *Node) pull(j *job, group *groups.Group) *call {
	c := &call{job: j, group: group, cuts: slices.Repeat([]clock.Time{noCut}, len(n.layout.Roster))}
	n.open(c)
	return c
}

func (r *regional) waiting() bool {
	return slices.ContainsFunc(r.pulls, (*call).waiting) || r.vacant != nil && r.vacant.waiting()
}

// advanceRegional starts the next wave when the last has ended, and reports whether none is left.
func (n *Node) advanceRegional(j *job) bool {
	r := j.local
	for !r.waiting() {
		switch {
		case !r.covered:
			r.covered = true
			if n.probeSuffices(j) {
				j.Truncated = true
				continue
			}
			for _, group := range r.plan.Cover {
				if group != r.plan.Probe {
					r.pulls = append(r.pulls, n.pull(j, group))
				}
			}
		case !slices.ContainsFunc(r.scope, func(site int) bool { return n.now.Sub(r.cut(site)) > doubtful }):
			return true
		case r.vacant == nil:
			r.vacant = n.pull(j, n.layout.Vacant)
		case !n.retryUnsettled(r):
			return true
		}
	}
	return false
}

func (n *Node) probeSuffices(j *job) bool {
	probe := j.local.plan.Probe
	if probe == nil || j.query.Order() == "" {
		return probe != nil && j.meetsLimit(n.now, nil)
	}
	// A lingering host may rank below hosts of the next group, so only those in range count.
	attribute := table.Attribute(j.query.Order())
	return j.meetsLimit(n.now, func(row *table.Row) bool {
		value, ok := row.Number(attribute)
		return ok && probe.Low <= value && value < probe.High
	})
}

// retryUnsettled asks another member for each group whose gaps may be the member's own.
func (n *Node) retryUnsettled(r *regional) bool {
	retried := false
	for _, c := range append(slices.Clone(r.pulls), r.vacant) {
		lacksSite := slices.ContainsFunc(r.scope, func(site int) bool {
			return n.now.Sub(max(c.cuts[site], r.cut(site))) > doubtful
		})
		if !c.settled && c.refused < refusals && lacksSite && n.attempt(c) {
			retried = true
		}
	}
	return retried
}

// cut is the moment as of which a site's matches are all known: it needs a batch in every group
// that was pulled, or one that says it has no hosts.
func (r *regional) cut(site int) clock.Time {
	cut := clock.Forever
	for _, c := range r.pulls {
		cut = min(cut, c.cuts[site])
	}
	if !r.covered {
		cut = noCut
	}
	if r.vacant != nil {
		cut = max(cut, r.vacant.cuts[site])
	}
	return cut
}

// closeRegional judges the region against its roster.
func (n *Node) closeRegional(j *job) {
	r := j.local
	j.local = nil
	rest := handover.Cover{Region: n.layout.Region, Cut: clock.Forever}
	for _, position := range r.scope {
		cover := handover.Cover{Region: n.layout.Region, Site: n.layout.Roster[position], Cut: r.cut(position)}
		switch {
		case cover.Cut == partialCut:
			cover.Gap = kestrelv1.Coverage_PARTIAL
		case cover.Cut == noCut:
			cover.Gap = kestrelv1.Coverage_SILENT
		case n.now.Sub(cover.Cut) <= doubtful:
			rest.Cut = min(rest.Cut, cover.Cut)
			continue
		}
		j.Covers = append(j.Covers, cover)
	}
	if rest.Cut != clock.Forever {
		j.Covers = append(j.Covers, rest)
	}
}
