// Package verdict checks a history against the promises. It searches for no order: fences and
// versions already put a record's states in one, so it checks that this order is legal and agrees
// with real time. It therefore always ends, and with an answer.
package verdict

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/kestrel/audit/record"
)

// promised is the time within which a failover or a refusal comes.
const promised = 15 * time.Second

// LongestStall is the count that shows how busy the machine was.
const LongestStall = "longest unplanned stall in ms"

const longestDetour = "longest write past a broken link in ms"

const slowestFailover = "slowest failover in ms"

// Violation is a broken rule and the entries that show it.
type Violation struct {
	Rule, Text string
	Evidence   []*record.Entry
}

// Timed reports whether a machine too busy to run the processes could have broken the rule.
func (v Violation) Timed() bool {
	return slices.Contains([]string{"failover", "keeps-serving", "goes-round", "answers-in-time", "no-eviction", "settles", "watch-catches-up", "search-handover", "search-settles", "rejoins", "drains-to"}, v.Rule)
}

// Result is the verdict. Counts say how much each rule had to judge.
type Result struct {
	Violations []Violation
	Counts     map[string]int
}

type checker struct {
	Result
	history []*record.Entry
	kinds   map[record.Kind][]*record.Entry
	keys    map[string]*timeline
	// applied has the writes and deletes that are known to have taken effect, and hidden the
	// unanswered ones that may have done so unseen.
	applied, hidden map[*record.Entry]bool
}

// Check judges a history that is in the order of its calls.
func Check(history []*record.Entry) Result {
	c := &checker{Result: Result{Counts: map[string]int{}}, history: history, kinds: map[record.Kind][]*record.Entry{},
		keys: map[string]*timeline{}, applied: map[*record.Entry]bool{}, hidden: map[*record.Entry]bool{}}
	for _, e := range history {
		c.kinds[e.Kind] = append(c.kinds[e.Kind], e)
		switch {
		case e.Kind == record.Event || e.Kind == record.Change:
			c.Counts[string(e.Kind)+" "+e.Detail]++
		case e.Outcome != "":
			c.Counts[string(e.Kind)+" "+string(e.Outcome)]++
		}
		if e.Detail == record.Guest && e.Outcome == record.OK {
			c.Counts["handoffs to guests"]++
		}
		if e.Kind == record.Flood {
			c.Counts["greedy writes"] += e.Size
		}
		if e.Outcome == record.OK && e.Detail == record.Created {
			c.Counts["created with a value"]++
		}
		c.countOutsider(e)
		if e.Key != "" {
			if c.keys[e.Key] == nil {
				c.keys[e.Key] = &timeline{checker: c, key: e.Key}
			}
			c.keys[e.Key].entries = append(c.keys[e.Key].entries, e)
		}
	}
	for _, e := range c.kinds[record.Failure] {
		c.broken(e.Detail, "seen while running", e)
	}
	for _, e := range c.kinds[record.Stall] {
		if !c.paused(e.Process, e.Call, e.Return) {
			c.Counts[LongestStall] = max(c.Counts[LongestStall], int((e.Return - e.Call).Milliseconds()))
		}
	}
	for _, t := range c.keys {
		t.gather()
		t.fenceCreations()
		t.checkValues()
		t.checkOrder()
		t.checkLeases()
		t.checkCreations()
	}
	c.checkChains()
	c.checkDrains()
	c.checkBatches()
	c.checkBundles()
	c.checkCalls()
	c.checkRounds()
	c.checkWatches()
	c.checkSearches()
	slices.SortStableFunc(c.Violations, func(a, b Violation) int { return int(a.Evidence[0].Call - b.Evidence[0].Call) })
	return c.Result
}

// countOutsider shows how much the controllers did that are not written against the Go library.
func (c *checker) countOutsider(e *record.Entry) {
	kind, _, _ := strings.Cut(e.Controller(), "-")
	switch {
	case !slices.Contains([]string{record.Worker, "python", "py", "java"}, kind):
	case e.Kind == record.Belief:
		c.Counts["beliefs of "+kind]++
	case e.Detail == "granted" && e.Pushed:
		c.Counts["grants pushed to "+kind]++
	}
}

func (c *checker) broken(rule, text string, evidence ...*record.Entry) {
	c.Violations = append(c.Violations, Violation{rule, text, slices.DeleteFunc(evidence, func(e *record.Entry) bool { return e == nil })})
}

// paused reports whether a process was frozen at some time in an interval.
func (c *checker) paused(process string, from, to time.Duration) bool {
	return slices.ContainsFunc(c.kinds[record.Pause], func(p *record.Entry) bool {
		return runsIn(process, p.Detail) && overlaps(p, from, to)
	})
}

// runsIn reports whether a history is that of a process, or of one of its guests.
func runsIn(history, process string) bool {
	return history == process || strings.HasSuffix(history, "#"+process)
}

func overlaps(e *record.Entry, from, to time.Duration) bool {
	return e.Call <= to && (e.Return == 0 || e.Return >= from)
}

func (c *checker) checkCalls() {
	for _, e := range c.history {
		if e.Outcome == record.Unclassified {
			c.broken("error-kinds", "the error is not exactly one of the documented kinds", e)
		}
		if e.Outcome == record.Invalid && e.Kind != record.Search && e.Kind != record.Handoff && e.Batch == "" {
			c.broken("error-kinds", "a well-formed request was called invalid", e)
		}
		span := slices.Contains([]record.Kind{record.Pause, record.Down, record.Hold, record.Upgrade}, e.Kind)
		untimed := span || e.Detail == record.Waiting || e.Controller() == record.Worker
		if e.Outcome != "" && !untimed && e.Return-e.Call > promised && !c.paused(e.Process, e.Call, e.Return) {
			c.broken("answers-in-time", fmt.Sprint("the call took ", e.Return-e.Call), e)
		}
		if e.Detail == record.Final && e.Outcome != record.OK && e.Outcome != record.NotFound {
			c.broken("settles", "a healthy cluster could not read the record", e)
		}
	}
}

func (c *checker) checkBatches() {
	witness := map[string]*record.Entry{}
	for e := range c.applied {
		if e.Batch != "" {
			witness[e.Batch] = e
		}
	}
	for _, e := range c.history {
		if other := witness[e.Batch]; other != nil && !c.applied[e] && !c.hidden[e] {
			c.broken("batch-atomic", "only a part of the batch applied", e, other)
		}
	}
}

// checkBundles is for records that joined their bundle one by one. It allows them to be apart at one
// census, but not under the same fences at the next.
func (c *checker) checkBundles() {
	first, apart := map[string]*record.Entry{}, map[string]*record.Entry{}
	for _, e := range c.kinds[record.Get] {
		home, class := record.Split(e.Key)
		if class != record.Bundled || e.Detail != record.Census || e.Owner == "" {
			continue
		}
		other := first[home]
		if first[home] = e; other == nil || other.Call != e.Call {
			continue
		}
		c.Counts["bundles judged"]++
		if other.Owner != e.Owner {
			state := fmt.Sprint(home, other.Fence, e.Fence)
			if apart[state] != nil {
				c.broken("bundle", "the bundle stays with two owners", e, other, apart[state])
			}
			apart[state] = e
		}
	}
}
