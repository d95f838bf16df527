// Package check judges a recorded history against the ownership promises and measures its gaps.
//
// It shares no code with the server and searches nothing, so it has no timeout. The promises fix
// the order of a record's changes: by fence, and under one fence as the owner issued them. Every
// value is written once, so each read and grant has a place in that order too. A history is right
// if every observer saw the last change before its place, and the order agrees with real time.
// That takes one sort for each record, and records are independent, so summaries of any split of
// the records merge into the summary of the whole.
package check

import (
	"cmp"
	"runtime"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/internal/lab/history"
)

// Deadline is the time within which promise 3 demands a grant or a refusal.
const Deadline = 15 * time.Second

// Run is what the checker must know beside the history.
type Run struct {
	// Start and Stop bound the steady traffic.
	Start  history.Time `json:"start"`
	Stop   history.Time `json:"stop"`
	Faults []Fault      `json:"faults"`
	// ClockError bounds the difference between the clocks of any two recording machines.
	ClockError time.Duration `json:"clock_error"`
	// Sites, unless zero, puts each controller at the site whose number is the remainder of its own by
	// this. Otherwise each is a site. Faults and figures name sites.
	Sites int32 `json:"sites,omitempty"`
	// QuorumRoundTrips holds, for each site, the least that a write in its home can take.
	QuorumRoundTrips []time.Duration `json:"-"`
}

// Fault is one disturbance and what it allows and demands. Controllers that no fault names must
// keep their leases.
type Fault struct {
	Name   string       `json:"name"`
	At     history.Time `json:"at"`
	Healed history.Time `json:"healed"`
	// The controllers of Silenced sites cannot reach a majority while others can: their records must move.
	Silenced []int32 `json:"silenced,omitempty"`
	// Crashed says that their processes were killed on machines that live.
	Crashed bool `json:"crashed,omitempty"`
	// Those of Excused sites may lose leases, and need not.
	Excused []int32 `json:"excused,omitempty"`
	// Stalled is how long cells then waited for an operator. Promise 3 needs a majority, so that time does not count.
	Stalled time.Duration `json:"stalled,omitempty"`
	// Restarted, if set, is when new processes took the place of those controllers. Their leases have no excuse.
	Restarted history.Time `json:"restarted,omitempty"`
	// StopsWrites says that some cells, or the nodes that lead to them, cannot serve other controllers either.
	StopsWrites bool `json:"stops_writes,omitempty"`
	// NoMajority says that no cell has a majority, so nothing may succeed.
	NoMajority bool `json:"no_majority,omitempty"`
}

// siteOf is where the operation's controller runs.
func (r *Run) siteOf(op *history.Op) int32 {
	if r.Sites == 0 {
		return op.Controller
	}
	return op.Controller % r.Sites
}

// CalmUntil is when the first fault began.
func (r *Run) CalmUntil() history.Time {
	if len(r.Faults) == 0 {
		return r.Stop
	}
	return r.Faults[0].At
}

// Check judges all operations on some records.
func Check(run Run, ops []history.Op) *Summary {
	shards := make([][]*history.Op, runtime.GOMAXPROCS(0))
	for i := range ops {
		// The top bits of a product, because the caller may have split by remainder already.
		shard := int(ops[i].Record*2654435761>>16) % len(shards)
		shards[shard] = append(shards[shard], &ops[i])
	}
	var (
		mutex   sync.Mutex
		workers sync.WaitGroup
		total   = newSummary(run)
	)
	for _, shard := range shards {
		workers.Go(func() {
			summary := checkShard(run, shard)
			mutex.Lock()
			defer mutex.Unlock()
			total.Merge(summary)
		})
	}
	workers.Wait()
	return total
}

func checkShard(run Run, ops []*history.Op) *Summary {
	slices.SortFunc(ops, func(a, b *history.Op) int {
		if a.Record != b.Record {
			return cmp.Compare(a.Record, b.Record)
		}
		return cmp.Or(cmp.Compare(a.Fence, b.Fence), cmp.Compare(a.Sequence, b.Sequence), cmp.Compare(a.Start, b.Start))
	})
	r := record{run: run, summary: newSummary(run)}
	for _, fault := range run.Faults {
		r.faults = append(r.faults, indexedFault{fault, setOf(fault.Silenced), setOf(fault.Excused)})
	}
	for len(ops) > 0 {
		count := 1
		for count < len(ops) && ops[count].Record == ops[0].Record {
			count++
		}
		r.check(ops[:count])
		ops = ops[count:]
	}
	return r.summary
}

type indexedFault struct {
	Fault
	silenced, excused map[int32]bool
}

func setOf(sites []int32) map[int32]bool {
	set := make(map[int32]bool, len(sites))
	for _, site := range sites {
		set[site] = true
	}
	return set
}

// record checks one record at a time.
type record struct {
	run     Run
	faults  []indexedFault
	summary *Summary

	// ops are sorted by fence and sequence, and so are leases.
	ops    []*history.Op
	leases []lease
}

func (r *record) check(ops []*history.Op) {
	r.ops = ops
	r.summary.Records++
	r.summary.Operations += int64(len(ops))
	r.findLeases()
	r.checkOrder()
	r.checkBeliefs()
	r.checkFinalOwner()
	r.checkRefusals()
	r.findFalseFailovers()
	r.measureFailovers()
	r.measureHandoffs()
	r.measureTraffic()
}

// before reports whether a was earlier than b whatever the clocks' errors.
func (r *record) before(a, b history.Time) bool { return a.Add(r.run.ClockError) < b }

func (r *record) violate(rule Rule, evidence ...*history.Op) {
	r.summary.Violations[rule]++
	r.summary.note(rule, r.ops[0].Record, evidence...)
}
