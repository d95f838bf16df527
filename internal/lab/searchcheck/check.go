package searchcheck

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"
	"sync"
	"time"

	"example.com/kestrel/internal/lab/history"
)

const (
	// window is the promised bound on a report's age.
	window = 5 * time.Second
	// longestGap is the longest time between the reports of a host that counts as reporting.
	longestGap = 1500 * time.Millisecond
	// rounding allows for readings of the wall clock in whole microseconds.
	rounding = 10 * time.Microsecond
)

// Rule is a way to break the promise.
type Rule string

// The rules.
const (
	Invented    Rule = "a returned host has values that it never reported"
	Stale       Rule = "a returned report is too old"
	Understated Rule = "a returned report is older than its stated age"
	Mismatch    Rule = "a returned report does not satisfy the query"
	Duplicate   Rule = "a host is returned twice"
	Hidden      Rule = "a sure match is missing from an unflagged answer"
	Misordered  Rule = "an ordered answer is out of order"
	Skipped     Rule = "an unflagged ordered answer passes over a better host"
	Overreach   Rule = "a group that cannot hold a match was pulled"
	Miscounted  Rule = "an answer disagrees with its count or limit"
	Crowded     Rule = "an answer has more hosts with one value than its spread allows"
	WrongTotal  Rule = "a count or a sum is not that of the reports"
	WrongCensus Rule = "an answer miscounts the hosts that were expected or silent"
)

// Options say how to read a history.
type Options struct {
	// The figures for calm traffic are of the queries due from Start until the first fault.
	Start, Fault, Stop history.Time
	// Silenced sites' queries are checked, but left out of the figures from the first fault on.
	Silenced map[int]bool
	// ClockError is how far apart the clocks of the machines that wrote the history may be.
	ClockError time.Duration
}

// Check judges every answer of a history.
func Check(world *World, h *History, options Options) *Summary {
	rounds := make([][]Round, len(world.Sites))
	for _, round := range h.Rounds {
		rounds[round.Site] = append(rounds[round.Site], round)
	}
	for _, ofSite := range rounds {
		slices.SortFunc(ofSite, func(a, b Round) int { return cmp.Compare(a.Made, b.Made) })
	}
	checkers := make([]*checker, len(Mix))
	var group sync.WaitGroup
	for index := range Mix {
		c := &checker{
			World: world, Options: options, query: &Mix[index], rounds: rounds, summary: newSummary(options),
			matching: make([][][]int32, len(rounds)), returnedIn: make([]*Answer, world.Hosts),
		}
		c.ClockError += rounding
		checkers[index] = c
		group.Go(func() {
			for _, answer := range h.Answers {
				if answer.Query == index {
					c.check(answer)
				}
			}
		})
	}
	group.Wait()
	total := newSummary(options)
	for _, c := range checkers {
		total.Merge(c.summary)
	}
	return total
}

// checker judges the answers to one query.
type checker struct {
	*World
	Options
	query   *Query
	rounds  [][]Round
	summary *Summary
	// matching caches, by site and place in rounds, the hosts whose reports match.
	matching [][][]int32
	// returnedIn has the last answer that held each host.
	returnedIn []*Answer
}

func (c *checker) violate(rule Rule, a *Answer, format string, args ...any) {
	c.summary.violate(rule, func() string {
		return fmt.Sprintf("%q asked at %s, answered at %v: %s", c.query.Where, c.Sites[a.Site].Name, a.At, fmt.Sprintf(format, args...))
	})
}

func (c *checker) check(a *Answer) {
	period := c.summary.period(a, c.Options)
	period.count(a, c.query.Class)
	if a.Error != "" {
		return
	}
	limit := c.query.Limit
	if !c.query.Count && a.Count != len(a.Hosts) || limit > 0 && a.Count > limit || a.LimitReached != (limit > 0 && a.Count == limit) {
		c.violate(Miscounted, a, "%d hosts, count %d, limit reached %v", len(a.Hosts), a.Count, a.LimitReached)
	}
	if a.At < a.Due || a.At > a.Returned {
		c.violate(Understated, a, "its ages are as of a moment outside the call")
	}
	for _, group := range a.Pulled {
		if slices.ContainsFunc(strings.Split(group, ", "), func(name string) bool { return slices.Contains(c.query.Spares, name) }) {
			c.violate(Overreach, a, "%s", group)
		}
	}
	last := c.checkHosts(a, period)
	if slices.ContainsFunc(a.Hosts, func(host int32) bool { return host < 0 || int(host) >= c.Hosts }) {
		return
	}
	switch {
	case c.query.MaxPer > 0:
		c.checkSpread(a)
	case c.query.Count || !a.Incomplete && (limit == 0 || a.Count < limit):
		c.checkCompleteness(a)
	case c.query.AmongBest > 0:
		c.checkAmongBest(a)
	case !a.Incomplete && last != nil && c.query.MaxAge == 0:
		c.checkBest(a, c.query.Rank(last))
	}
	if c.query.Near {
		c.checkNear(a)
	}
	if c.query.GroupBy != "" {
		c.checkTotals(a)
	}
	if a.Census != nil && (!a.LimitReached || c.query.Rank != nil) {
		c.checkCensus(a)
	}
}

// checkHosts returns the last report of an ordered answer, if that is in order.
func (c *checker) checkHosts(a *Answer, period *Period) (last *Report) {
	sorted := true
	for i, host := range a.Hosts {
		if host < 0 || int(host) >= c.Hosts {
			c.violate(Invented, a, "no such host")
			continue
		}
		if c.returnedIn[host] == a {
			c.violate(Duplicate, a, "%s", HostID(int(host)))
		}
		c.returnedIn[host] = a
		report, made, found := c.source(int(host), a.Fingerprints[i], a.At)
		age := a.At.Sub(made)
		switch {
		case !found:
			c.violate(Invented, a, "%s", HostID(int(host)))
			continue
		case age-c.ClockError > cmp.Or(c.query.MaxAge, window):
			c.violate(Stale, a, "%s reported %v before", HostID(int(host)), age)
		case age-c.ClockError > time.Duration(a.AgesMs[i])*time.Millisecond:
			c.violate(Understated, a, "%s reported %v before, not %d ms", HostID(int(host)), age, a.AgesMs[i])
		}
		if !c.query.Matches(&report) || !c.query.reaches(c.Sites[a.Site], c.Sites[int(host)%len(c.Sites)]) {
			c.violate(Mismatch, a, "%s reported %+v", HostID(int(host)), report)
		}
		if c.query.Rank != nil {
			if last != nil && c.query.AmongBest == 0 && c.query.Rank(&report) < c.query.Rank(last) {
				sorted = false
				c.violate(Misordered, a, "%+v follows %+v", report, *last)
			}
			last = new(report)
		}
		period.Ages.Add(age.Truncate(time.Millisecond) + time.Millisecond)
	}
	c.summary.HostsChecked += int64(len(a.Hosts))
	if !sorted {
		return nil
	}
	return last
}

// checkBest looks for a host that is not in an answer, although it matched and ranked before the last throughout.
func (c *checker) checkBest(a *Answer, lastRank float64) {
	for site := range c.Sites {
		first, end := c.madeBy(site, a.At.Add(-window-c.ClockError)), c.madeBy(site, a.At.Add(c.ClockError))
		if !c.query.reaches(c.Sites[a.Site], c.Sites[site]) || !c.reportsThroughout(site, first, end, a.At) {
			continue
		}
		for _, host := range c.matches(site, first) {
			if c.returnedIn[host] != a && !slices.ContainsFunc(c.rounds[site][first:end], func(round Round) bool {
				report := c.Report(int(host), round)
				return !c.Reports(int(host), round) || !c.query.Matches(&report) || c.query.Rank(&report) >= lastRank
			}) {
				c.violate(Skipped, a, "%s of %s", HostID(int(host)), c.Sites[site].Name)
			}
		}
	}
}

// madeBy is the number of a site's rounds up to a time.
func (c *checker) madeBy(site int, at history.Time) int {
	return sort.Search(len(c.rounds[site]), func(i int) bool { return c.rounds[site][i].Made > at })
}

// source finds the newest report of a host that has a fingerprint.
func (c *checker) source(host int, fingerprint uint32, at history.Time) (report Report, made history.Time, found bool) {
	site := host % len(c.Sites)
	for _, round := range slices.Backward(c.rounds[site][:c.madeBy(site, at.Add(c.ClockError))]) {
		if report = c.Report(host, round); c.Reports(host, round) && report.fingerprint(c.Sites[site].Name) == fingerprint {
			return report, round.Made, true
		}
	}
	return report, 0, false
}

func (c *checker) matches(site, place int) []int32 {
	if c.matching[site] == nil {
		c.matching[site] = make([][]int32, len(c.rounds[site]))
	}
	if c.matching[site][place] == nil {
		hosts := []int32{}
		for host := site; host < c.Hosts; host += len(c.Sites) {
			if report := c.Report(host, c.rounds[site][place]); c.Reports(host, c.rounds[site][place]) && c.query.Matches(&report) {
				hosts = append(hosts, int32(host))
			}
		}
		c.matching[site][place] = hosts
	}
	return c.matching[site][place]
}

// checkCompleteness looks for a host that reported throughout the window, always matching, and is
// not in the answer. A count must lie between the number of those and of all that matched at all.
func (c *checker) checkCompleteness(a *Answer) {
	sure, possible := 0, map[int32]bool{}
	for site := range c.Sites {
		if !c.query.reaches(c.Sites[a.Site], c.Sites[site]) {
			continue
		}
		first, end := c.madeBy(site, a.At.Add(-window-c.ClockError)), c.madeBy(site, a.At.Add(c.ClockError))
		for place := first; c.query.Count && place < end; place++ {
			for _, host := range c.matches(site, place) {
				possible[host] = true
			}
		}
		if !c.reportsThroughout(site, first, end, a.At) {
			continue
		}
		for _, host := range c.matches(site, first) {
			if c.returnedIn[host] == a {
				sure++
			} else if c.alwaysMatches(host, site, first, end) {
				if sure++; !c.query.Count {
					c.violate(Hidden, a, "%s of %s", HostID(int(host)), c.Sites[site].Name)
				}
			}
		}
	}
	if c.query.Count && a.Count > len(possible) {
		c.violate(Miscounted, a, "counted %d, but only %d hosts matched", a.Count, len(possible))
	}
	if c.query.Count && a.Count < sure && !a.Incomplete {
		c.violate(Hidden, a, "counted %d of %d", a.Count, sure)
	}
	if sure > 0 && !a.Incomplete {
		c.summary.CheckedComplete++
	}
}

func (c *checker) reportsThroughout(site, first, end int, at history.Time) bool {
	if first == 0 || first == end {
		return false
	}
	rounds := c.rounds[site]
	for place := first; place < end; place++ {
		if rounds[place].Made.Sub(rounds[place-1].Made) > longestGap {
			return false
		}
	}
	return at.Sub(rounds[end-1].Made) <= longestGap
}

func (c *checker) alwaysMatches(host int32, site, first, end int) bool {
	for place := first + 1; place < end; place++ {
		if _, found := slices.BinarySearch(c.matches(site, place), host); !found {
			return false
		}
	}
	return true
}
