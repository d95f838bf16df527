package verdict

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/audit/record"
)

type story map[string]*record.Entry

const key = "h/kept-0"

func at(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }

func (s story) add(name, process string, kind record.Kind, call, ret float64, e record.Entry) {
	e.Process, e.Kind, e.Call, e.Return = process, kind, at(call), at(ret)
	if e.Key == "" && e.Fence != 0 {
		e.Key = key
	}
	s[name] = &e
}

// legal is a history that keeps every promise: a writes and hangs, b inherits, writes and later
// deletes, and a creates the record again. Meanwhile a host reports and is found.
func legal() story {
	type entry = record.Entry
	s, ok, one := story{}, record.OK, uint64(1)
	s.add("acquire", "a#0", record.Acquire, 1, 1.1, entry{Outcome: ok, Fence: 5})
	s.add("grant a", "a#0", record.Event, 1.1, 1.1, entry{Detail: "granted", Fence: 5, Owner: "a"})
	s.add("put x", "a#0", record.Put, 2, 2.5, entry{Outcome: ok, Fence: 5, Value: "x", Version: 1, Sequence: 1})
	s.add("put y", "a#0", record.Put, 2.1, 2.5, entry{Outcome: ok, Fence: 5, Value: "y", Version: 2, Sequence: 2, Expected: &one})
	s.add("get y", "b#0", record.Get, 3, 3.1, entry{Outcome: ok, Fence: 5, Value: "y", Version: 2, Owner: "a"})
	s.add("forged", "b#0", record.Put, 3.2, 3.3, entry{Outcome: record.Fenced, Fence: 99, Value: "f", Detail: record.Forged})
	s.add("unknown", "a#0", record.Put, 4, 5, entry{Outcome: record.Unknown, Fence: 5, Value: "u", Sequence: 3})
	s.add("belief a", "a#0", record.Belief, 5, 5, entry{Fence: 5, Until: at(5.5)})
	s.add("grant b", "b#0", record.Event, 6, 6, entry{Detail: "granted", Fence: 8, Owner: "b", Pushed: true, Value: "u", Version: 3})
	s.add("stale", "a#0", record.Put, 7, 7.1, entry{Outcome: record.Fenced, Fence: 5, Value: "s"})
	s.add("put z", "b#0", record.Put, 8, 8.1, entry{Outcome: ok, Fence: 8, Value: "z", Version: 4, Batch: "1"})
	s.add("put other", "b#0", record.Put, 8, 8.1, entry{Outcome: ok, Key: "g/hot-0", Fence: 7, Value: "o", Version: 1, Batch: "1"})
	s.add("put late", "b#0", record.Put, 16, 16.1, entry{Outcome: ok, Fence: 8, Value: "l", Version: 5})
	s.add("belief b", "b#0", record.Belief, 17, 17, entry{Fence: 8, Until: at(18)})
	s.add("delete", "b#0", record.Delete, 21, 21.1, entry{Outcome: ok, Fence: 8})
	s.add("gone", "a#0", record.Get, 22, 22.1, entry{Outcome: record.NotFound, Key: key})
	s.add("again", "a#0", record.Acquire, 23, 23.1, entry{Outcome: ok, Fence: 9})
	s.add("grant again", "a#0", record.Event, 23.1, 23.1, entry{Detail: "granted", Fence: 9, Owner: "a"})
	s.add("final", "runner", record.Get, 25, 25.1, entry{Outcome: ok, Detail: record.Final, Fence: 9, Owner: "a"})
	s.add("belief again", "a#0", record.Belief, 26, 26, entry{Fence: 9, Until: at(27)})
	s.add("round", "runner", record.Round, 4, 20, entry{Claims: &record.Claims{From: at(4), Until: at(20), Served: []string{"h"}, Reachable: []string{"b"}, Safe: []string{"b"}, SafeHomes: []string{"h"}}})

	s.add("started", "runner", record.Change, 0.5, 0.5, entry{Watch: "w", Detail: "started", Key: "h/"})
	for i, change := range []entry{
		{Detail: "owner", Fence: 5, Owner: "a"},
		{Detail: "put", Fence: 5, Owner: "a", Value: "x", Version: 1},
		{Detail: "put", Fence: 5, Owner: "a", Value: "y", Version: 2},
		{Detail: "put", Fence: 5, Owner: "a", Value: "u", Version: 3},
		{Detail: "owner", Fence: 8, Owner: "b", Version: 3},
		{Detail: "put", Fence: 8, Owner: "b", Value: "z", Version: 4},
		{Detail: "put", Fence: 8, Owner: "b", Value: "l", Version: 5},
		{Detail: "delete", Fence: 8, Owner: "b", Version: 6},
		{Detail: "owner", Fence: 9, Owner: "a"},
	} {
		change.Watch, change.Revision = "w", uint64(i+1)
		s.add("change "+string(rune('1'+i)), "runner", record.Change, 24+float64(i)/100, 24+float64(i)/100, change)
	}

	host := record.Host{ID: "host", Site: "h", CPU: 10, RAM: 1}
	for i := range 8 {
		host.Serial = float64(i)
		s.add("report "+string(rune('0'+i)), "c#0", record.Report, float64(i+1), float64(i+1), entry{Outcome: ok, Hosts: []record.Host{host}})
	}
	host.Age = time.Second
	s.add("search", "b#0", record.Search, 8.4, 8.5, entry{Outcome: ok, Hosts: []record.Host{host}, Query: &record.Query{MaxCPU: 50, At: at(8.5)}})
	return s
}

func (s story) violations() []Violation {
	history := slices.SortedFunc(maps.Values(s), func(a, b *record.Entry) int { return cmp.Compare(a.Call, b.Call) })
	return Check(history).Violations
}

func (s story) rules() (rules []string) {
	for _, v := range s.violations() {
		rules = append(rules, v.Rule)
	}
	return rules
}

func TestLegalHistoryPasses(t *testing.T) { require.Empty(t, legal().rules()) }

// abandon has b release the record during the round, while a controller waits for it.
func (s story) abandon(waiter string) {
	delete(s, "belief b")
	delete(s, "put late")
	s.add("release", "b#0", record.Release, 9, 9.1, record.Entry{Outcome: record.OK, Fence: 8})
	s.add("waiting", waiter, record.Acquire, 8.5, 0, record.Entry{Key: key, Detail: record.Waiting})
}

func TestNoGrantIsOwedToAWaiterOutOfReach(t *testing.T) {
	s := legal()
	s.abandon("a#0")
	require.NotContains(t, s.rules(), "failover")
}

// An owner that makes no write is not excused, since a call that hangs in the library would look the same.
func TestAnUnwrittenRecordIsReportedWithItsOwnersCalls(t *testing.T) {
	for name, kinds := range map[string][2]record.Kind{
		"its writes fail":       {record.Put, record.Put},
		"it awaits a successor": {record.Prepare, record.Handoff},
	} {
		t.Run(name, func(t *testing.T) {
			s := legal()
			s["put late"].Call, s["put late"].Return = at(13.7), at(13.8)
			s.add("first", "b#0", kinds[0], 13.9, 18.4, record.Entry{Outcome: record.Refused, Fence: 8, Value: "p"})
			s.add("second", "b#0", kinds[1], 18.4, 20.3, record.Entry{Outcome: record.Refused, Fence: 8, Value: "q"})
			violations := s.violations()
			require.Len(t, violations, 1)
			require.Equal(t, "keeps-serving", violations[0].Rule)
			require.Equal(t, []*record.Entry{s["round"], s["grant b"], s["put late"], s["first"], s["second"]}, violations[0].Evidence)
		})
	}
}

// holdUp keeps the host's reports from its node from the third on, and takes it out of the answer.
func (s story) holdUp() {
	s.add("hold", "c#0", record.Hold, 2.5, 0, record.Entry{Detail: "host"})
	for _, e := range s {
		if e.Kind == record.Report && e.Call > at(2.5) {
			e.Outcome = record.Unknown
		}
	}
	s["search"].Hosts = nil
}

// searchLater asks after the host's last report has expired.
func (s story) searchLater(seconds float64) {
	s.add("search", "b#0", record.Search, seconds, seconds, record.Entry{Outcome: record.OK, Query: &record.Query{MaxCPU: 50, At: at(seconds)}})
}

func TestHostsThatAreNotOwed(t *testing.T) {
	for name, change := range map[string]func(story){
		"its site is flagged": func(s story) {
			s.holdUp()
			s["search"].Query.Incomplete, s["search"].Query.Missing = true, []string{"h"}
		},
		"it never joined": func(s story) {
			s.holdUp()
			s["report 0"].Outcome, s["report 1"].Outcome = record.Unknown, record.Unknown
		},
		"its node restarted before others knew it": func(s story) {
			s.holdUp()
			s.add("down", "runner", record.Down, 3, 4, record.Entry{Detail: "h"})
		},
		"it said its last": func(s story) {
			s.searchLater(16)
			s["report 7"].Hosts[0].Last = true
		},
		"it retired": func(s story) {
			s.searchLater(16)
			s.add("retire", "c#0", record.Retire, 9, 9, record.Entry{Outcome: record.OK, Hosts: s["report 7"].Hosts})
		},
		"it retired, and again after the search": func(s story) {
			s.searchLater(16)
			s.add("retire", "c#0", record.Retire, 9, 9, record.Entry{Outcome: record.OK, Hosts: s["report 7"].Hosts})
			s.add("retire again", "runner", record.Retire, 90, 90, record.Entry{Outcome: record.OK, Hosts: s["report 7"].Hosts})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := legal()
			change(s)
			require.Empty(t, s.rules())
		})
	}
}

func TestPlantedErrorsAreNoticed(t *testing.T) {
	type entry = record.Entry
	for _, planted := range []struct {
		name, rule string
		plant      func(story)
	}{
		{"the heir misses an acknowledged write", "saved", func(s story) { s["grant b"].Value, s["grant b"].Version = "x", 1 }},
		{"the heir gets an empty record", "saved", func(s story) { s["grant b"].Value, s["grant b"].Version = "", 0 }},
		{"a record vanishes", "saved", func(s story) { s["get y"].Outcome = record.NotFound }},
		{"a deleted value returns", "saved", func(s story) { s["final"].Value, s["final"].Version = "z", 4 }},
		{"two writes share a version", "saved", func(s story) { s["put z"].Version, s["change 6"].Version = 3, 3 }},
		{"a stale read", "linearizable", func(s story) { s["get y"].Value, s["get y"].Version = "x", 1 }},
		{"a damaged value", "real-values", func(s story) { s["get y"].Value = "damaged" }},
		{"a deposed owner writes", "fenced", func(s story) { s["stale"].Outcome, s["stale"].Version = record.OK, 4 }},
		{"a forged fence writes", "fenced", func(s story) { s["forged"].Outcome, s["forged"].Version = record.OK, 3 }},
		{"a refused write applies", "refused-never-applies", func(s story) { s["unknown"].Outcome = record.Refused }},
		{"a refused delete applies", "refused-never-applies", func(s story) { s["delete"].Outcome = record.Refused }},
		{"a write applies twice", "at-most-once", func(s story) { s["get y"].Version = 3 }},
		{"pipelined writes swap", "write-order", func(s story) { s["put x"].Sequence = 9 }},
		{"a condition is ignored", "expected-version", func(s story) { *s["put y"].Expected = 7 }},
		{"half a batch", "batch-atomic", func(s story) { s["put other"].Outcome, s["put z"].Outcome = record.Unknown, record.Unknown }},
		{"fences restart after a delete", "fences-rise", func(s story) { s["again"].Fence = 2 }},
		{"a fence is reused", "fences-rise", func(s story) { s["grant again"].Fence = 8 }},
		{"a fence is too large for a double", "fences-rise", func(s story) { s["grant again"].Fence, s["again"].Fence = 1<<53, 1<<53 }},
		{"two believers", "one-believer", func(s story) { s["belief a"].Call = at(6.1) }},
		{"a deadline outlasts the lease", "one-believer", func(s story) { s["belief a"].Until = at(6.1) }},
		{"a killed process believes too long", "one-believer", func(s story) {
			s["belief a"].Call = at(6.1)
			s.add("kill", "runner", record.Kill, 5.2, 5.2, entry{Detail: "a#0"})
		}},
		{"a deadline outlasts the lease before the kill", "one-believer", func(s story) {
			s["belief a"].Until = at(6.1)
			s.add("another's kill", "runner", record.Kill, 5.2, 5.2, entry{Detail: "a#1"})
			s.add("kill", "runner", record.Kill, 6.05, 6.05, entry{Detail: "a#0"})
		}},
		{"a failed acquire is granted", "failed-acquire", func(s story) { s["again"].Outcome, s["again"].Fence = record.Unknown, 0 }},
		{"an owner that does not know", "settles", func(s story) { delete(s, "belief again") }},
		{"no failover", "failover", func(s story) { delete(s, "belief b") }},
		{"a waiter in reach gets no released record", "failover", func(s story) { s.abandon("b#0") }},
		{"a released record stays with a dead waiter", "failover", func(s story) {
			s.abandon("a#0")
			s.add("dead", "runner", record.Get, 10, 10.1, entry{Outcome: record.OK, Fence: 9, Owner: "a", Value: "z", Version: 4})
		}},
		{"no write after it", "keeps-serving", func(s story) { s["put z"].Outcome, s["put late"].Outcome = record.Unknown, record.Unknown }},
		{"an owner believes on while its writes fail", "keeps-serving", func(s story) { s["put late"].Outcome = record.Unknown }},
		{"a broken link fails a write", "goes-round", func(s story) {
			s["round"].Claims.Detour = true
			s.add("stuck", "b#0", record.Put, 9, 20, entry{Outcome: record.Unknown, Fence: 8, Value: "k"})
		}},
		{"a late refusal", "answers-in-time", func(s story) { s["stale"].Return = at(22.5) }},
		{"a write without a majority", "needs-majority", func(s story) { s["round"].Claims.Stopped = []string{"h"} }},
		{"a healthy owner is evicted", "no-eviction", func(s story) { s.add("lost", "b#0", record.Event, 18, 18, entry{Detail: "lost", Fence: 8}) }},
		{"a good fence is refused", "true-refusals", func(s story) {
			s.add("bare", "b#0", record.Put, 2.6, 2.7, entry{Outcome: record.Fenced, Detail: record.Bare, Fence: 5, Value: "b"})
		}},
		{"a bundle stays apart", "bundle", func(s story) {
			for i, name := range []string{"a", "b", "c", "d"} {
				owner := string(rune('a' + i%2))
				s.add(name, "runner", record.Get, float64(i/2), 3, entry{Outcome: record.OK, Detail: record.Census, Key: "h/bundled-" + owner, Fence: 1, Owner: owner})
			}
		}},
		{"a watch skips a write", "watch-complete", func(s story) { delete(s, "change 3") }},
		{"a watch skips a grant", "watch-complete", func(s story) { delete(s, "change 5") }},
		{"a watch stops early", "watch-catches-up", func(s story) { delete(s, "change 9") }},
		{"a watch repeats", "watch-order", func(s story) { s.add("repeat", "runner", record.Change, 24.5, 24.5, *s["change 9"]) }},
		{"a feed splits a batch", "feed-whole", func(s story) {
			s.add("half", "b#0", record.Change, 24, 24, entry{Watch: "f", Batch: "first", Detail: "put", Value: "z", Fence: 8, Owner: "b", Version: 4, Revision: 6})
			s.add("rest", "b#0", record.Change, 24, 24, entry{Watch: "f", Batch: "second", Detail: "put", Key: "g/hot-0", Value: "o", Fence: 7, Owner: "b", Version: 1, Revision: 7})
		}},
		{"watches differ", "watch-agrees", func(s story) {
			s.add("other", "b#0", record.Change, 24, 24, entry{Watch: "v", Detail: "owner", Fence: 5, Owner: "a", Revision: 2})
		}},
		{"an age is understated", "search-fresh", func(s story) { s["search"].Hosts[0].Serial = 5 }},
		{"a report is too old", "search-fresh", func(s story) { s["search"].Hosts[0].Serial, s["search"].Hosts[0].Age = 1, at(7) }},
		{"a host does not match", "search-matches", func(s story) { s["search"].Query.MinCPU = 20 }},
		{"a host comes twice", "search-shape", func(s story) { s["search"].Hosts = slices.Repeat(s["search"].Hosts, 2) }},
		{"a host whose reports are held up is left out", "search-complete", story.holdUp},
		{"an announced host is left out", "search-complete", func(s story) {
			s.holdUp()
			s["report 0"].Kind, s["report 1"].Outcome = record.Announce, record.Unknown
		}},
		{"a restarted node forgets a host of long standing", "search-complete", func(s story) {
			s.holdUp()
			s.add("announce", "c#0", record.Announce, -4, -4, entry{Outcome: record.OK, Hosts: s["report 0"].Hosts})
			s.add("down", "runner", record.Down, 3, 4, entry{Detail: "h"})
		}},
		{"the flag names another site", "search-complete", func(s story) {
			s["search"].Hosts, s["search"].Query.Incomplete, s["search"].Query.Missing = nil, true, []string{"g"}
		}},
		{"a flag names nothing", "search-shape", func(s story) { s["search"].Query.Incomplete = true }},
		{"a silent host flags nothing", "search-silence", func(s story) { s.searchLater(16) }},
		{"a host that retires only later flags nothing", "search-silence", func(s story) {
			s.searchLater(16)
			s.add("retire", "runner", record.Retire, 90, 90, entry{Outcome: record.OK, Hosts: s["report 7"].Hosts})
		}},
		{"a host that has long been silent is not named", "search-silence", func(s story) { s.searchLater(60) }},
		{"a host that is cut off is only called absent", "search-complete", func(s story) {
			s.holdUp()
			for second := 8.0; second < 24; second++ {
				s.add(fmt.Sprint("report ", second), "c#0", record.Report, second, second, entry{Outcome: record.Unknown, Hosts: s["report 7"].Hosts})
			}
			s.searchLater(23.5)
			s["search"].Query.Absent = []string{"h"}
		}},
		{"a silent host is only called absent", "search-silence", func(s story) { s.searchLater(23.5); s["search"].Query.Absent = []string{"h"} }},
		{"a host is left out with no flag", "search-complete", func(s story) { s["search"].Hosts = nil }},
	} {
		t.Run(planted.name, func(t *testing.T) {
			s := legal()
			planted.plant(s)
			require.Contains(t, s.rules(), planted.rule)
		})
	}
}
