package verdict

import (
	"fmt"
	"slices"
	"sort"
	"time"

	"example.com/kestrel/audit/record"
)

const (
	freshness = 5 * time.Second
	// longestSilence is how long a host may be silent and still count as reporting.
	longestSilence = 2500 * time.Millisecond
	// clockError covers the reading of the shared clock in two processes.
	clockError = 100 * time.Microsecond
	// longestHandover bounds the time from an answer's last cut to its caller.
	longestHandover = time.Second
)

type report struct {
	record.Host
	entry *record.Entry
}

func (c *checker) checkSearches() {
	reports := map[string][]report{}
	for _, e := range c.kinds[record.Report] {
		for _, host := range e.Hosts {
			reports[host.ID] = append(reports[host.ID], report{host, e})
		}
	}
	for _, e := range c.kinds[record.Search] {
		if e.Outcome != record.OK {
			continue
		}
		q, returned := e.Query, c.checkHosts(e, reports)
		if q.At < e.Call || q.At > e.Return || (e.Return-q.At > longestHandover && !c.paused(e.Process, q.At, e.Return)) {
			c.broken("search-handover", "the answer's ages are not as of its return", e)
		}
		if q.Incomplete || (q.Limit > 0 && len(e.Hosts) >= q.Limit) {
			continue
		}
		c.Counts["complete answers"]++
		for id, all := range reports {
			if !returned[id] && c.matchedThroughout(q, all) {
				c.broken("search-complete", "an answer with no flag lacks "+id, e)
			}
		}
	}
}

func (c *checker) checkHosts(e *record.Entry, reports map[string][]report) (returned map[string]bool) {
	q, returned := e.Query, map[string]bool{}
	for i, host := range e.Hosts {
		if returned[host.ID] || (q.Limit > 0 && i >= q.Limit) || (q.Ordered && i > 0 && host.CPU < e.Hosts[i-1].CPU) {
			c.broken("search-shape", host.ID+" is repeated, past the limit or out of order", e)
		}
		returned[host.ID] = true
		age := host.Age
		host.Age = 0
		at := slices.IndexFunc(reports[host.ID], func(r report) bool { return r.Serial == host.Serial })
		if at < 0 || reports[host.ID][at].Host != host || !q.Matches(host) {
			c.broken("search-matches", host.ID+" is no report that satisfies the query", e)
			continue
		}
		made := reports[host.ID][at].entry
		if actual := q.At - made.Call; actual > age+clockError || age > freshness {
			c.broken("search-fresh", fmt.Sprintf("%s is %v old, and is said to be %v", host.ID, actual, age), e, made)
		}
	}
	return returned
}

// matchedThroughout counts reports that failed too: a host that its node could not hear is a
// reason for a flag, not for a silent gap.
func (c *checker) matchedThroughout(q *record.Query, reports []report) bool {
	later := q.At
	for i := sort.Search(len(reports), func(i int) bool { return reports[i].entry.Call > q.At }) - 1; i >= 0; i-- {
		r := reports[i]
		if !q.Matches(r.Host) || later-r.entry.Call > longestSilence || r.entry.Outcome == "" || c.paused(r.entry.Process, r.entry.Call, later) {
			return false
		}
		if later = r.entry.Call; later <= q.At-freshness {
			return true
		}
	}
	return false
}
