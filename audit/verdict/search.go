package verdict

import (
	"fmt"
	"slices"
	"time"

	"example.com/kestrel/audit/record"
)

const (
	freshness = 5 * time.Second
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
	hosts := c.gatherHosts()
	for _, e := range c.kinds[record.Search] {
		if e.Outcome != record.OK {
			continue
		}
		q, returned := e.Query, c.checkHosts(e, hosts)
		if q.At < e.Call || q.At > e.Return || (e.Return-q.At > longestHandover && !c.paused(e.Process, q.At, e.Return)) {
			c.broken("search-handover", "the answer's ages are not as of its return", e)
		}
		c.checkCoverage(e, hosts, returned)
	}
}

func (c *checker) checkHosts(e *record.Entry, hosts map[string]*host) (returned map[string]bool) {
	q, returned := e.Query, map[string]bool{}
	for i, host := range e.Hosts {
		if returned[host.ID] || (q.Limit > 0 && i >= q.Limit) || (q.Ordered && i > 0 && host.CPU < e.Hosts[i-1].CPU) {
			c.broken("search-shape", host.ID+" is repeated, past the limit or out of order", e)
		}
		returned[host.ID] = true
		age := host.Age
		host.Age = 0
		var reports []report
		if h := hosts[host.ID]; h != nil {
			reports = h.reports
		}
		at := slices.IndexFunc(reports, func(r report) bool { return r.Serial == host.Serial })
		if at >= 0 {
			host.Last = reports[at].Last
		}
		if at < 0 || reports[at].Host != host || !q.Matches(host) {
			c.broken("search-matches", host.ID+" is no report that satisfies the query", e)
			continue
		}
		made := reports[at].entry
		if actual := q.At - made.Call; actual > age+clockError || age > freshness {
			c.broken("search-fresh", fmt.Sprintf("%s is %v old, and is said to be %v", host.ID, actual, age), e, made)
		}
	}
	return returned
}
