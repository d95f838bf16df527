package verdict

import (
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"

	"example.com/kestrel/audit/record"
)

const (
	// longestGap is how long a host may make no report and still have one that counts. The rest of
	// the 5 s allows for ages being upper bounds.
	longestGap = 4 * time.Second
	// releasedGap is the same for the nodes of 0.1.0, which made no promise about silent hosts.
	releasedGap = 2500 * time.Millisecond
	// A silence has reached every answer after noticed: the host is late after 2.5 s, the next batch
	// leaves within 1.1 s, and the one before counts for 3 s. After forgotten, nodes of
	// earlier releases no longer awaited the host.
	noticed, forgotten = 7 * time.Second, 14900 * time.Millisecond
)

// host is all that was done in one host's name, each list in the order of the calls.
type host struct {
	id, site string
	reports  []report
	// calls are its reports, announcements and retirements.
	calls []*record.Entry
	holds []*record.Entry
}

func (c *checker) gatherHosts() map[string]*host {
	hosts := map[string]*host{}
	for _, e := range c.history {
		if e.Kind != record.Report && e.Kind != record.Announce && e.Kind != record.Retire {
			continue
		}
		for _, named := range e.Hosts {
			if hosts[named.ID] == nil {
				hosts[named.ID] = &host{id: named.ID, site: named.Site}
			}
			h := hosts[named.ID]
			if h.calls = append(h.calls, e); e.Kind == record.Report {
				h.reports = append(h.reports, report{named, e})
			}
		}
	}
	for _, e := range c.kinds[record.Hold] {
		for _, h := range hosts {
			if h.id == e.Detail || h.site == e.Detail {
				h.holds = append(h.holds, e)
			}
		}
	}
	return hosts
}

// checkCoverage judges each host whose site the answer does not name as missing, so a flag for one
// site excuses nothing at another.
func (c *checker) checkCoverage(e *record.Entry, hosts map[string]*host, returned map[string]bool) {
	q := e.Query
	if q.Incomplete != (len(q.Missing) > 0) {
		c.broken("search-shape", "the flag and the list of what is missing disagree", e)
	}
	if (q.Limit > 0 && len(e.Hosts) >= q.Limit) || slices.Contains(q.Missing, "*") {
		return
	}
	if !q.Incomplete {
		c.Counts["complete answers"]++
	}
	upgraded := !slices.ContainsFunc(c.kinds[record.Upgrade], func(u *record.Entry) bool { return u.Return == 0 || q.At < u.Return+forgotten })
	for _, h := range hosts {
		made := h.reports[:sort.Search(len(h.reports), func(i int) bool { return h.reports[i].entry.Call > q.At })]
		if len(made) == 0 || made[len(made)-1].Last || h.retired(q.At) {
			continue
		}
		flagged := h.namedIn(q.Missing)
		if heard := h.heard(q.At - freshness); heard != nil && q.At-heard.Call > forgotten {
			flagged = flagged || len(c.kinds[record.Earlier]) > 0 && h.heldBetween(heard.Call, q.At) != nil
		}
		flagged = flagged || c.declaredGone(h, q.At)
		last := made[len(made)-1].entry
		if silence := q.At - last.Call; upgraded && noticed < silence && (silence < forgotten || len(c.kinds[record.Earlier]) == 0) &&
			last.Outcome == record.OK && !c.restarted(h.site, last.Call, q.At) {
			if c.Counts["silent hosts judged"]++; !flagged {
				c.broken("search-silence", fmt.Sprintf("%s has been silent for %v, and its site is not flagged", h.id, silence), e, last)
			}
		}
		gap := longestGap
		if !upgraded {
			gap = releasedGap
		}
		if !matchedThroughout(q, made, gap) {
			continue
		}
		if held := h.heldBetween(q.At-freshness-forgotten, q.At); held != nil {
			if !upgraded || !c.expected(h, q.At) {
				continue
			}
			if held.Call < q.At-freshness && (held.Return == 0 || held.Return > q.At) {
				c.Counts["hosts judged while held up for 5 s"]++
			}
		}
		if flagged {
			continue
		}
		if c.Counts["hosts judged at unflagged sites"]++; !returned[h.id] {
			c.broken("search-complete", "the answer lacks "+h.id+", and does not flag its site", e, last, h.heldBetween(0, q.At), h.heard(q.At-freshness))
		}
	}
}

// declaredGone reports whether the operator's word may have ended the wait for a host, which has not been heard since.
func (c *checker) declaredGone(h *host, at time.Duration) bool {
	return slices.ContainsFunc(c.kinds[record.Forget], func(word *record.Entry) bool {
		heard := h.heard(at - freshness)
		return slices.Contains(strings.Fields(word.Detail), h.site) && word.Call < at && (heard == nil || heard.Call < word.Return)
	})
}

// matchedThroughout counts reports that failed too: a host that its node could not hear is a
// reason for a flag, not for a silent gap.
func matchedThroughout(q *record.Query, made []report, gap time.Duration) bool {
	later := q.At
	for _, r := range slices.Backward(made) {
		if !q.Matches(r.Host) || r.Last || later-r.entry.Call > gap {
			return false
		}
		if later = r.entry.Call; later <= q.At-freshness {
			return true
		}
	}
	return false
}

// expected reports whether the node must still know of a host whose reports were held up. The host
// must have joined, and not have been forgotten by a restart before others knew it.
func (c *checker) expected(h *host, at time.Duration) bool {
	heard := h.heard(at - freshness)
	if heard == nil {
		return false
	}
	if !c.restarted(h.site, heard.Call, at) {
		return true
	}
	// The members know a host once a batch has had the time to name it.
	older := h.heard(heard.Call - freshness)
	return older != nil && !c.restarted(h.site, older.Call, heard.Call)
}

// heard is the host's last call that its node had answered by then.
func (h *host) heard(by time.Duration) *record.Entry {
	for _, e := range slices.Backward(h.calls) {
		if e.Outcome == record.OK && e.Return <= by {
			return e
		}
	}
	return nil
}

func (h *host) namedIn(places []string) bool {
	return slices.Contains(places, h.site) || slices.Contains(places, region(h.site))
}

// retired reports whether the host's last word until some time was to retire.
func (h *host) retired(by time.Duration) bool {
	made := sort.Search(len(h.calls), func(i int) bool { return h.calls[i].Call > by })
	return made > 0 && h.calls[made-1].Kind == record.Retire
}

func (h *host) heldBetween(from, to time.Duration) *record.Entry {
	if i := slices.IndexFunc(h.holds, func(e *record.Entry) bool { return overlaps(e, from, to) }); i >= 0 {
		return h.holds[i]
	}
	return nil
}

// restarted reports whether a site's node was down at some time in an interval.
func (c *checker) restarted(site string, from, to time.Duration) bool {
	return slices.ContainsFunc(c.kinds[record.Down], func(e *record.Entry) bool { return e.Detail == site && overlaps(e, from, to) })
}

// region reads a name that the launcher gave.
func region(site string) string {
	name, _, _ := strings.Cut(site, "-")
	return name
}
