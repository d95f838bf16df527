package searchcheck

import (
	"cmp"
	"math"
	"slices"

	"example.com/kestrel/internal/lab/tally"
)

const maxExamples = 3

// Summary is what the checker found. Summaries of different answers merge.
type Summary struct {
	Violations map[Rule]int64    `json:"violations,omitempty"`
	Examples   map[Rule][]string `json:"examples,omitempty"`
	// HostsChecked counts returned hosts, and CheckedComplete the unflagged answers that had sure
	// matches to be held against.
	HostsChecked    int64 `json:"hosts_checked"`
	CheckedComplete int64 `json:"checked_complete"`

	Calm   Period `json:"calm"`
	Faulty Period `json:"faulty"`
	// unmeasured takes the queries of the warm-up and of silenced sites.
	unmeasured Period
}

// Period has the figures of some of the queries.
type Period struct {
	Seconds    float64 `json:"seconds"`
	Answered   int64   `json:"answered"`
	Incomplete int64   `json:"incomplete"`
	Failed     int64   `json:"failed"`
	// Reasons counts the incomplete answers that gave each.
	Reasons map[string]int64 `json:"reasons,omitempty"`
	// LastError is that of one failed query.
	LastError string `json:"last_error,omitempty"`
	// Latencies are by class and run from when the query was due.
	Latencies map[string]tally.Durations `json:"latencies"`
	Flagged   tally.Durations            `json:"flagged"`
	// Ages are the true ages of returned reports.
	Ages tally.Durations `json:"ages"`
}

func newSummary(o Options) *Summary {
	return &Summary{
		Violations: map[Rule]int64{}, Examples: map[Rule][]string{},
		Calm: Period{Seconds: o.Fault.Sub(o.Start).Seconds()}, Faulty: Period{Seconds: o.Stop.Sub(o.Fault).Seconds()},
	}
}

func (s *Summary) violate(rule Rule, describe func() string) {
	if s.Violations[rule]++; len(s.Examples[rule]) < maxExamples {
		s.Examples[rule] = append(s.Examples[rule], describe())
	}
}

// ViolationCount is the number of violations of all rules.
func (s *Summary) ViolationCount() (total int64) {
	for _, count := range s.Violations {
		total += count
	}
	return total
}

func (s *Summary) period(a *Answer, o Options) *Period {
	switch {
	case a.Due < o.Start || a.Due >= o.Stop:
		return &s.unmeasured
	case a.Returned < o.Fault || o.Fault == o.Stop:
		return &s.Calm
	case o.Silenced[a.Site]:
		return &s.unmeasured
	}
	return &s.Faulty
}

func (p *Period) count(a *Answer, class string) {
	if a.Error != "" {
		p.Failed, p.LastError = p.Failed+1, a.Error
		return
	}
	p.Answered++
	var latency tally.Durations
	latency.Add(a.Returned.Sub(a.Due))
	p.addLatencies(class, latency)
	if a.Incomplete {
		p.Incomplete++
		p.Flagged.Merge(latency)
	}
	for _, reason := range slices.Compact(slices.Sorted(slices.Values(a.Reasons))) {
		p.addReason(reason, 1)
	}
}

func (p *Period) addReason(reason string, answers int64) {
	if p.Reasons == nil {
		p.Reasons = map[string]int64{}
	}
	p.Reasons[reason] += answers
}

func (p *Period) addLatencies(class string, more tally.Durations) {
	if p.Latencies == nil {
		p.Latencies = map[string]tally.Durations{}
	}
	latencies := p.Latencies[class]
	latencies.Merge(more)
	p.Latencies[class] = latencies
}

// Merge adds the findings about other answers of the same run.
func (s *Summary) Merge(other *Summary) {
	if s.Violations == nil {
		s.Violations, s.Examples = map[Rule]int64{}, map[Rule][]string{}
	}
	for rule, count := range other.Violations {
		s.Violations[rule] += count
		examples := slices.Concat(s.Examples[rule], other.Examples[rule])
		s.Examples[rule] = examples[:min(len(examples), maxExamples)]
	}
	s.HostsChecked += other.HostsChecked
	s.CheckedComplete += other.CheckedComplete
	s.Calm.merge(&other.Calm)
	s.Faulty.merge(&other.Faulty)
}

func (p *Period) merge(other *Period) {
	p.Seconds, p.LastError = other.Seconds, cmp.Or(p.LastError, other.LastError)
	p.Answered += other.Answered
	p.Incomplete += other.Incomplete
	p.Failed += other.Failed
	for class, latencies := range other.Latencies {
		p.addLatencies(class, latencies)
	}
	for reason, answers := range other.Reasons {
		p.addReason(reason, answers)
	}
	p.Flagged.Merge(other.Flagged)
	p.Ages.Merge(other.Ages)
}

// Figures are a period as a result shows it.
type Figures struct {
	PerSecond         float64                 `json:"per_s"`
	Failed            int64                   `json:"failed"`
	LastError         string                  `json:"last_error,omitempty"`
	IncompletePercent float64                 `json:"incomplete_percent"`
	Reasons           map[string]int64        `json:"reasons,omitempty"`
	Latency           tally.Spread            `json:"ms"`
	ByClass           map[string]tally.Spread `json:"by_class_ms"`
	Flagged           tally.Spread            `json:"flagged_ms"`
	Age               tally.Spread            `json:"age_ms"`
}

// Figures sums up the period.
func (p *Period) Figures() Figures {
	f := Figures{
		Failed: p.Failed, LastError: p.LastError, ByClass: map[string]tally.Spread{},
		Reasons: p.Reasons, Flagged: p.Flagged.Spread(), Age: p.Ages.Spread(),
	}
	var all tally.Durations
	for class, latencies := range p.Latencies {
		all.Merge(latencies)
		f.ByClass[class] = latencies.Spread()
	}
	if f.Latency = all.Spread(); p.Answered > 0 && p.Seconds > 0 {
		f.PerSecond = math.Round(float64(p.Answered) / p.Seconds)
		f.IncompletePercent = math.Round(1e4*float64(p.Incomplete)/float64(p.Answered)) / 100
	}
	return f
}
