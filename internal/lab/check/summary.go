package check

import (
	"fmt"
	"time"

	"example.com/kestrel/internal/lab/history"
	"example.com/kestrel/internal/lab/tally"
)

// Rule names one way to break a promise.
type Rule string

// The rules.
const (
	FenceFell      Rule = "promise 1: a later grant has a lower fence"
	FenceReused    Rule = "promise 1: one fence was granted twice"
	StaleWrite     Rule = "promise 1: a write took effect under an old fence"
	UngrantedFence Rule = "promise 1: a write took effect under a fence that was never granted"
	LostWrite      Rule = "promise 2: a saved write is missing"
	StaleRead      Rule = "promise 2: a read went back in time"
	PhantomValue   Rule = "promise 2: a value was seen that nobody had written"
	RefusedApplied Rule = "promise 2: a refused write took effect"
	WrongVersion   Rule = "promise 2: a write did not apply exactly once and in order"
	NotReadBack    Rule = "promise 2: a record could not be read back"
	SlowFailover   Rule = "promise 3: no grant within 15 s"
	SlowRefusal    Rule = "promise 3: no refusal within 15 s"
	NoMajority     Rule = "promise 3: a request succeeded without a majority"
	UnknownLease   Rule = "promise 3: a controller owns a record without knowing it"
	Orphaned       Rule = "promise 3: a record is left without an owner"
	TwoOwners      Rule = "two controllers both believed that they held a record"

	// These are counted apart from the violations.
	FalseFailover Rule = "false failover"
	UnservedWrite Rule = "a bystander's write was not saved within 15 s"
)

const (
	examplesPerRule = 3
	finestSlice     = 100 * time.Millisecond
	mostSlices      = 400
)

// Summary is the verdict on some records, and their measurements.
type Summary struct {
	Run        Run   `json:"run"`
	Records    int64 `json:"records"`
	Operations int64 `json:"operations"`

	Violations map[Rule]int64 `json:"violations"`
	// FalseFailovers counts leases taken from controllers that no fault had touched.
	FalseFailovers int64              `json:"false_failovers"`
	Examples       map[Rule][]Example `json:"examples"`
	// UnservedWrites counts those controllers' writes that failed or took over 15 s, though no fault had stopped them.
	UnservedWrites int64 `json:"unserved_writes"`

	// RecordsAffected were held by a silenced controller, and RecordsMoved granted to another.
	RecordsAffected int64 `json:"records_affected"`
	RecordsMoved    int64 `json:"records_moved"`
	// GrantGap and WriteGap run from the fault. FirstWrite is the latency of the heir's first write.
	GrantGap   tally.Durations `json:"grant_gap"`
	WriteGap   tally.Durations `json:"write_gap"`
	FirstWrite tally.Durations `json:"first_write"`
	HandoffGap tally.Durations `json:"handoff_gap"`
	// WantedGap is the write gap of the affected records that were asked for during the fault.
	WantedGap tally.Durations `json:"wanted_gap"`
	// Failback runs from a fault's end until a record that it moved is written by its former owner.
	Failback tally.Durations `json:"failback"`
	// Storm runs from when a storm's creates were due until each is written.
	Storm tally.Durations `json:"storm"`
	// Transfers has the moved records by the site of their first owner, or of their last if the first was not silenced, and then by that of their heir.
	Transfers map[int32]map[int32]Transfer `json:"transfers"`
	// CalmAcknowledged counts the writes acknowledged before the first fault.
	CalmAcknowledged int64 `json:"calm_acknowledged"`
	// CalmWrites is the latency of the writes that were due before it.
	CalmWrites tally.Durations `json:"calm_writes"`
	// OverQuorum is by how much each of them exceeded its quorum's round trip.
	OverQuorum tally.Durations `json:"over_quorum"`
	// Stall is, for each record of a controller that was never silenced, its longest wait for a
	// write from the first fault on.
	Stall tally.Durations `json:"stall"`
	// AcquiresRefused is how long acquires took to fail while there was no majority.
	AcquiresRefused tally.Durations `json:"acquires_refused"`
	// Others holds the latency of the rest of the traffic before the first fault, by kind.
	Others map[string]tally.Durations `json:"others"`
	// WritesFailed and Doubts count only controllers that were not silenced.
	WritesFailed int64 `json:"writes_failed"`
	Doubts       int64 `json:"doubts"`
	// EarlyDoubts are those before Run.Start.
	EarlyDoubts int64 `json:"early_doubts"`
	// Probes counts writes under old and made-up fences by outcome.
	Probes map[string]int64 `json:"probes"`
	// Timeline is indexed by the time since Run.Start, in units of Run.SliceLength.
	Timeline map[int]*Slice `json:"timeline"`
}

// Example is the evidence for one finding.
type Example struct {
	Record     uint32   `json:"record"`
	Operations []string `json:"operations"`
}

// Transfer is the records that one heir got from one owner, and the longest of their gaps.
type Transfer struct {
	Records  int64         `json:"records"`
	GrantGap time.Duration `json:"grant_gap"`
	WriteGap time.Duration `json:"write_gap"`
}

func (s *Summary) addTransfer(owner, heir int32, more Transfer) {
	if s.Transfers[owner] == nil {
		s.Transfers[owner] = map[int32]Transfer{}
	}
	s.Transfers[owner][heir] = s.Transfers[owner][heir].Plus(more)
}

// Plus takes two transfers together.
func (t Transfer) Plus(other Transfer) Transfer {
	return Transfer{t.Records + other.Records, max(t.GrantGap, other.GrantGap), max(t.WriteGap, other.WriteGap)}
}

// Slice is what happened in one short stretch of time.
type Slice struct {
	Granted   int64           `json:"granted,omitempty"`
	Recovered int64           `json:"recovered,omitempty"`
	Writes    tally.Durations `json:"writes,omitempty"`
}

// SliceLength is the resolution of the timeline.
func (r *Run) SliceLength() time.Duration {
	return (r.Stop.Sub(r.Start) / mostSlices).Truncate(finestSlice) + finestSlice
}

func newSummary(run Run) *Summary {
	return &Summary{
		Run: run, Violations: map[Rule]int64{}, Examples: map[Rule][]Example{},
		Others: map[string]tally.Durations{}, Probes: map[string]int64{}, Timeline: map[int]*Slice{},
		Transfers: map[int32]map[int32]Transfer{},
	}
}

// ViolationCount is the number of violations of all rules.
func (s *Summary) ViolationCount() (total int64) {
	for _, count := range s.Violations {
		total += count
	}
	return total
}

// MergeFindings adds the verdict on other records, but not their measurements.
func (s *Summary) MergeFindings(other *Summary) {
	s.Operations += other.Operations
	s.FalseFailovers += other.FalseFailovers
	for rule, count := range other.Violations {
		s.Violations[rule] += count
	}
	for rule, examples := range other.Examples {
		room := examplesPerRule - len(s.Examples[rule])
		s.Examples[rule] = append(s.Examples[rule], examples[:min(room, len(examples))]...)
	}
}

// Merge adds the summary of other records of the same run.
func (s *Summary) Merge(other *Summary) {
	s.Records += other.Records
	s.MergeFindings(other)
	s.RecordsAffected += other.RecordsAffected
	s.RecordsMoved += other.RecordsMoved
	s.UnservedWrites += other.UnservedWrites
	s.WritesFailed += other.WritesFailed
	s.CalmAcknowledged += other.CalmAcknowledged
	s.Doubts += other.Doubts
	s.EarlyDoubts += other.EarlyDoubts
	s.GrantGap.Merge(other.GrantGap)
	s.WriteGap.Merge(other.WriteGap)
	s.FirstWrite.Merge(other.FirstWrite)
	s.WantedGap.Merge(other.WantedGap)
	s.HandoffGap.Merge(other.HandoffGap)
	s.Failback.Merge(other.Failback)
	s.Storm.Merge(other.Storm)
	s.CalmWrites.Merge(other.CalmWrites)
	s.OverQuorum.Merge(other.OverQuorum)
	s.Stall.Merge(other.Stall)
	s.AcquiresRefused.Merge(other.AcquiresRefused)
	for outcome, count := range other.Probes {
		s.Probes[outcome] += count
	}
	for kind, latencies := range other.Others {
		latencies.Merge(s.Others[kind])
		s.Others[kind] = latencies
	}
	for owner, heirs := range other.Transfers {
		for heir, transfer := range heirs {
			s.addTransfer(owner, heir, transfer)
		}
	}
	for index, from := range other.Timeline {
		to := s.sliceAt(index)
		to.Granted += from.Granted
		to.Recovered += from.Recovered
		to.Writes.Merge(from.Writes)
	}
}

func (s *Summary) slice(t history.Time) *Slice {
	return s.sliceAt(int(t.Sub(s.Run.Start) / s.Run.SliceLength()))
}

func (s *Summary) sliceAt(index int) *Slice {
	if s.Timeline[index] == nil {
		s.Timeline[index] = &Slice{}
	}
	return s.Timeline[index]
}

func (s *Summary) note(rule Rule, record uint32, evidence ...*history.Op) {
	if len(s.Examples[rule]) >= examplesPerRule {
		return
	}
	example := Example{Record: record}
	for _, op := range evidence {
		if op != nil {
			example.Operations = append(example.Operations, fmt.Sprint(op))
		}
	}
	s.Examples[rule] = append(s.Examples[rule], example)
}
