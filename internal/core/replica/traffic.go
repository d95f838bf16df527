package replica

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"example.com/kestrel/internal/core/stream"
	"example.com/kestrel/internal/wire"
)

// A leader measures its traffic for people to read. Nothing is decided by it.

// Figures are those of the period under way and the one before. They are worked out at most once in trafficRefresh.
const trafficPeriod, trafficRefresh = 5 * time.Second, time.Second

type traffic struct {
	periods [2]trafficCounts
	// told is what was worked out at toldAt. It is never modified.
	told   *wire.Traffic
	toldAt time.Duration
}

type trafficCounts struct {
	since      time.Duration
	operations map[string]int
	commands   int
	// The first three are sums over the commands.
	queue, commit, disk, slowest time.Duration
}

// current begins a new period if one is due. After an idle or unled while, it forgets the one before too.
func (t *traffic) current(now time.Duration) *trafficCounts {
	switch age := now - t.periods[0].since; {
	case age >= 2*trafficPeriod:
		t.periods = [2]trafficCounts{{since: now}, {since: now}}
	case age >= trafficPeriod:
		t.periods = [2]trafficCounts{{since: now}, t.periods[0]}
	}
	return &t.periods[0]
}

func (r *Replica) countOperations(site string, command []byte) {
	counts := r.traffic.current(r.now)
	if counts.operations == nil {
		counts.operations = map[string]int{}
	}
	counts.operations[r.Geography.RegionOf(site)] += stream.CountOperations(command)
}

// timeProposal takes one that has just been applied.
func (r *Replica) timeProposal(p *proposal) {
	counts := r.traffic.current(r.now)
	counts.commands++
	counts.queue += p.proposedAt - p.since
	counts.commit += r.now - p.proposedAt
	counts.disk += r.writer.LastSync()
	counts.slowest = max(counts.slowest, r.now-p.since)
}

// Traffic is nil unless the replica leads.
func (r *Replica) Traffic() *wire.Traffic {
	t := &r.traffic
	if !r.Leading() {
		t.told = nil
	} else if t.current(r.now); t.told == nil || r.now-t.toldAt >= trafficRefresh {
		t.told, t.toldAt = t.periods[0].describe(t.periods[1], r.now), r.now
	}
	return t.told
}

func (c trafficCounts) describe(before trafficCounts, now time.Duration) *wire.Traffic {
	commands := c.commands + before.commands
	mean := func(sum time.Duration) uint32 { return uint32(Microseconds(sum / time.Duration(max(commands, 1)))) }
	told := &wire.Traffic{
		Commands: uint32(commands), QueueUs: mean(c.queue + before.queue), CommitUs: mean(c.commit + before.commit),
		DiskUs: mean(c.disk + before.disk), SlowestUs: uint32(Microseconds(max(c.slowest, before.slowest))),
	}
	operations := map[string]int{}
	for _, period := range []trafficCounts{c, before} {
		for region, count := range period.operations {
			operations[region] += count
		}
	}
	span := max(now-before.since, trafficRefresh).Seconds()
	for _, region := range slices.SortedFunc(maps.Keys(operations), func(a, b string) int { return cmp.Or(operations[b]-operations[a], cmp.Compare(a, b)) }) {
		told.Sources = append(told.Sources, &wire.Traffic_Source{Region: region, PerSecond: float32(float64(operations[region]) / span)})
	}
	return told
}
