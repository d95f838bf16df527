package drill

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"example.com/kestrel/internal/lab/check"
	"example.com/kestrel/internal/lab/history"
	"example.com/kestrel/internal/lab/tally"
)

// The targets.
const (
	// Beyond capacity, this share of the peak is still saved.
	leastShareOfPeak = 0.8
	// A bystander's p99 stays within this multiple of its calm's.
	mostSlowdown = 2
	// Lateness makes nodes send at most this multiple of the calm's messages.
	mostMessages = 1.2
	// After a cause has ended, latency is as in the calm within this time.
	longestRecovery = 5 * time.Second
)

const (
	// Below this share of the peak throughput has collapsed, which fails a drill on any machine.
	collapsedBelow = 0.25
	// A recovery is judged in slices of this length, each by its p90.
	recoverySlice = 500 * time.Millisecond
)

// Overload has the figures of an overload drill.
type Overload struct {
	Spells []Spell `json:"spells"`
	// Missed lists the targets that were not met.
	Missed []string `json:"missed,omitempty"`

	// broken lists what no slow machine excuses.
	broken []string
}

// Spell is one stretch of an overload drill.
type Spell struct {
	Name string `json:"name"`
	// The greedy program's recorded calls a second, and how many succeeded.
	Offered float64 `json:"offered_per_s,omitempty"`
	Done    float64 `json:"done_per_s,omitempty"`
	// ShareOfPeak compares Done with the best of the spells that wrote at or beyond capacity.
	ShareOfPeak float64     `json:"share_of_peak,omitempty"`
	Bystanders  *Bystanders `json:"bystanders,omitempty"`
	// Messages is what the nodes sent, as a multiple of the calm's.
	Messages float64 `json:"messages_of_calm,omitempty"`
	// Recovery is the time from the spell's start until all writes were as quick as in the calm.
	Recovery *tally.Millis `json:"recovery_ms,omitempty"`
}

// Bystanders is how the modest controllers fared.
type Bystanders struct {
	Failed int64 `json:"failed"`
	Doubts int64 `json:"doubts"`
	// Slowdown is the worst of each one's p99 for writes, as a multiple of its calm's.
	Slowdown float64 `json:"slowdown"`
}

func measureSpells(run check.Run, spells []spell, ops []history.Op, greedy map[*worker][]history.Op) *Overload {
	o, peak := new(Overload), 0.0
	native := withoutInherited(ops, run.Start)
	calm := writeLatencies(ops, run.Start, run.CalmUntil())
	for _, s := range spells {
		figures := Spell{Name: s.name, Messages: math.Round(100*s.messages) / 100}
		if figures.Offered, figures.Done = s.throughput(greedy[s.greedy]); s.times > 0 {
			peak = max(peak, figures.Done)
		}
		if len(s.bystanders) > 0 {
			figures.Bystanders = s.watchBystanders(ops, native, calm)
		}
		if s.recovery {
			figures.Recovery = new(s.timeRecovery(ops, calm))
		}
		o.Spells = append(o.Spells, figures)
	}
	for i, s := range spells {
		if s.times > 1 {
			o.Spells[i].ShareOfPeak = math.Round(100*o.Spells[i].Done/max(peak, 1)) / 100
		}
		o.judge(s, o.Spells[i])
	}
	return o
}

func (o *Overload) judge(s spell, figures Spell) {
	note := func(list *[]string, failed bool, format string, args ...any) {
		if failed {
			*list = append(*list, s.name+": "+fmt.Sprintf(format, args...))
		}
	}
	if share := figures.ShareOfPeak; s.times > 1 {
		note(&o.Missed, share < leastShareOfPeak, "%.0f%% of the peak was saved", 100*share)
		note(&o.Missed, figures.Offered < leastShareOfPeak*s.times*figures.Done, "the program could offer only %.1f times what was saved", figures.Offered/figures.Done)
		note(&o.broken, share < collapsedBelow, "throughput collapsed")
	}
	if b := figures.Bystanders; b != nil {
		note(&o.Missed, b.Slowdown > mostSlowdown, "a bystander's p99 was %v times its calm's", b.Slowdown)
		note(&o.Missed, b.Doubts > 0, "%d leases of bystanders were in doubt", b.Doubts)
		note(&o.broken, b.Failed > 0, "%d calls of bystanders failed", b.Failed)
	}
	note(&o.Missed, figures.Messages > mostMessages, "the nodes sent %v times the calm's messages", figures.Messages)
	if took := figures.Recovery; took != nil {
		note(&o.Missed, *took > millis(longestRecovery), "latency was back after %v", *took)
	}
}

func (o *Overload) problems(strict bool) []string {
	if strict {
		return slices.Concat(o.broken, o.Missed)
	}
	return o.broken
}

func (s spell) holds(t history.Time) bool { return t >= s.from && t < s.to }

func (s spell) throughput(ops []history.Op) (offered, done float64) {
	for _, op := range ops {
		if s.holds(op.Start) {
			offered++
		}
		if s.holds(op.End) && op.Outcome == history.OK {
			done++
		}
	}
	seconds := s.to.Sub(s.from).Seconds()
	return math.Round(offered / seconds), math.Round(done / seconds)
}

// withoutInherited leaves out the leases that were pushed to their owners after some time. Their homes may be in
// other regions, so the calm says nothing of how long their writes should take.
func withoutInherited(ops []history.Op, since history.Time) []history.Op {
	type lease struct {
		record uint32
		fence  uint64
	}
	inherited := map[lease]bool{}
	for _, op := range ops {
		if op.Kind == history.Grant && op.Is(history.Pushed) && op.End >= since {
			inherited[lease{op.Record, op.Fence}] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(ops), func(op history.Op) bool { return inherited[lease{op.Record, op.Fence}] })
}

// writeLatencies has, for each controller, the steady writes that were due in a stretch of time.
func writeLatencies(ops []history.Op, from, to history.Time) map[int32]tally.Durations {
	latencies := map[int32]tally.Durations{}
	for _, op := range ops {
		if op.Kind == history.Write && op.Is(history.Steady) && op.Due >= from && op.Due < to {
			own := latencies[op.Controller]
			own.Add(op.End.Sub(op.Due))
			latencies[op.Controller] = own
		}
	}
	return latencies
}

func (s spell) watchBystanders(ops, native []history.Op, calm map[int32]tally.Durations) *Bystanders {
	b := new(Bystanders)
	// A read's history names the owner and not the reader, so reads count only if all stand by.
	everyone := len(s.bystanders) >= len(calm)
	for _, op := range ops {
		switch {
		case !s.holds(op.Due) || !everyone && (op.Kind == history.Read || !slices.Contains(s.bystanders, op.Controller)):
		case op.Kind == history.Doubt:
			b.Doubts++
		case op.Is(history.Steady) && op.Outcome != history.OK:
			b.Failed++
		case op.Kind == history.Write && op.Is(history.Steady) && !op.Is(history.Believed):
			// The doubt may have begun before the spell.
			b.Doubts = max(b.Doubts, 1)
		}
	}
	for controller, latencies := range writeLatencies(native, s.from, s.to) {
		if usual := calm[controller].Quantile(0.99); usual > 0 && slices.Contains(s.bystanders, controller) {
			b.Slowdown = max(b.Slowdown, math.Round(100*float64(latencies.Quantile(0.99)/usual))/100)
		}
	}
	return b
}

// timeRecovery finds the end of the last slice in which writes failed, were slow, or did not end at all.
func (s spell) timeRecovery(ops []history.Op, calm map[int32]tally.Durations) tally.Millis {
	var usual tally.Durations
	for _, latencies := range calm {
		usual.Merge(latencies)
	}
	ended := make([]tally.Durations, s.to.Sub(s.from)/recoverySlice)
	for _, op := range ops {
		slice := int(op.End.Sub(s.from) / recoverySlice)
		switch {
		case op.Kind != history.Write || !op.Is(history.Steady) || op.End < s.from || slice >= len(ended):
		case op.Outcome == history.OK:
			ended[slice].Add(op.End.Sub(op.Due))
		default:
			ended[slice].Add(tally.Never)
		}
	}
	for slice, latencies := range slices.Backward(ended) {
		switch {
		case len(latencies) > 0 && !latencies.Quantile(1).Infinite() && latencies.Quantile(0.9) <= mostSlowdown*usual.Quantile(0.99):
		case slice == len(ended)-1:
			return millis(tally.Never)
		default:
			return millis(time.Duration(slice+1) * recoverySlice)
		}
	}
	return 0
}

func (o *Overload) rows() (rows []Row) {
	if o == nil {
		return nil
	}
	for _, s := range o.Spells {
		var parts []string
		if s.Offered > 0 {
			parts = append(parts, fmt.Sprintf("%.0f of %.0f calls a second done", s.Done, s.Offered))
		}
		if s.ShareOfPeak > 0 {
			parts = append(parts, fmt.Sprintf("%.0f%% of the peak", 100*s.ShareOfPeak))
		}
		if b := s.Bystanders; b != nil {
			parts = append(parts, fmt.Sprintf("bystanders: %d failed, %d doubts, p99 up to %v times the calm's", b.Failed, b.Doubts, b.Slowdown))
		}
		if s.Messages > 0 {
			parts = append(parts, fmt.Sprintf("%v times the calm's messages", s.Messages))
		}
		if s.Recovery != nil {
			parts = append(parts, fmt.Sprintf("calm again after %v", *s.Recovery))
		}
		rows = append(rows, Row{"  " + s.Name, strings.Join(parts, "; ")})
	}
	for _, missed := range o.Missed {
		rows = append(rows, Row{"Target missed", missed})
	}
	return slices.Insert(rows, 0, Row{"Overload", fmt.Sprintf("%d targets missed", len(o.Missed))})
}
