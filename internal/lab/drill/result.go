package drill

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"text/tabwriter"

	"example.com/kestrel/internal/lab/check"
	"example.com/kestrel/internal/lab/load"
	"example.com/kestrel/internal/lab/tally"
	"example.com/kestrel/internal/lab/testnet"
)

const (
	wanEmulated = "emulated"
	wanNone     = "none"
)

// Result is a drill's verdict and figures.
type Result struct {
	Drill  string `json:"drill"`
	Passed bool   `json:"passed"`
	WAN    string `json:"wan"`

	Sites      int   `json:"sites"`
	Cells      int   `json:"cells"`
	Records    int64 `json:"records"`
	Operations int64 `json:"operations"`

	RecordsAffected int64 `json:"records_affected"`
	RecordsMoved    int64 `json:"records_moved"`
	Violations      int64 `json:"violations"`
	FalseFailovers  int64 `json:"false_failovers"`
	UnservedWrites  int64 `json:"unserved_writes"`
	// Problems are failures other than those of the history's check.
	Problems []string                       `json:"problems,omitempty"`
	Broken   map[check.Rule]int64           `json:"broken,omitempty"`
	Evidence map[check.Rule][]check.Example `json:"evidence,omitempty"`

	GrantGap        tally.Spread            `json:"grant_gap_ms"`
	WriteGap        tally.Spread            `json:"write_gap_ms"`
	WantedGap       tally.Spread            `json:"wanted_gap_ms"`
	FirstWrite      tally.Spread            `json:"first_write_ms"`
	Breakdown       []Stage                 `json:"breakdown,omitempty"`
	Stall           tally.Spread            `json:"stall_ms"`
	HandoffGap      tally.Spread            `json:"handoff_gap_ms"`
	Failback        tally.Spread            `json:"failback_ms"`
	Storm           tally.Spread            `json:"storm_ms"`
	AcquiresRefused tally.Spread            `json:"acquire_refusal_ms"`
	Write           tally.Spread            `json:"write_ms"`
	OverQuorum      tally.Spread            `json:"write_over_quorum_ms"`
	Others          map[string]tally.Spread `json:"other_ms,omitempty"`
	WritesPerSecond float64                 `json:"writes_per_s"`
	WritesFailed    int64                   `json:"writes_failed"`
	Doubts          int64                   `json:"doubts"`
	OldFences       map[string]int64        `json:"old_fences"`

	Search           tally.Spread  `json:"search_ms"`
	QueriesPerSecond float64       `json:"queries_per_s"`
	SearchDetail     *SearchResult `json:"search,omitempty"`

	SetUpSeconds      float64        `json:"set_up_s,omitempty"`
	Rest              *Rest          `json:"rest,omitempty"`
	SlackSeconds      float64        `json:"slack_s,omitempty"`
	RepairedSeconds   float64        `json:"repaired_s,omitempty"`
	FiveVotersSeconds float64        `json:"five_voters_s,omitempty"`
	Balance           *Balance       `json:"balance,omitempty"`
	Evacuation        *Evacuation    `json:"evacuation,omitempty"`
	Overload          *Overload      `json:"overload,omitempty"`
	Usage             *Usage         `json:"usage,omitempty"`
	Network           *testnet.Stats `json:"network,omitempty"`
	Fleet             *FleetResult   `json:"fleet,omitempty"`

	summary *check.Summary
}

// fill adds the checker's findings and gives the verdict.
func (r *Result) fill(s *check.Summary, fleet *layout, workload load.Workload) {
	r.summary = s
	r.Sites, r.Cells, r.Records, r.Operations = len(fleet.fleet), len(fleet.cells), s.Records, s.Operations
	r.RecordsAffected, r.RecordsMoved = s.RecordsAffected, s.RecordsMoved
	r.Violations, r.FalseFailovers, r.Broken, r.Evidence = r.Violations+s.ViolationCount(), s.FalseFailovers, s.Violations, s.Examples
	r.GrantGap, r.WriteGap, r.FirstWrite = s.GrantGap.Spread(), s.WriteGap.Spread(), s.FirstWrite.Spread()
	r.Stall, r.HandoffGap, r.AcquiresRefused = s.Stall.Spread(), s.HandoffGap.Spread(), s.AcquiresRefused.Spread()
	r.Failback, r.Storm, r.WantedGap = s.Failback.Spread(), s.Storm.Spread(), s.WantedGap.Spread()
	r.Write, r.OverQuorum = s.CalmWrites.Spread(), s.OverQuorum.Spread()
	r.WritesFailed, r.Doubts, r.OldFences = s.WritesFailed, s.Doubts, s.Probes
	if r.Rest != nil {
		r.Rest.Doubts = s.EarlyDoubts
	}
	r.Others = map[string]tally.Spread{}
	for kind, latencies := range s.Others {
		r.Others[kind] = latencies.Spread()
	}
	if calm := s.Run.CalmUntil().Sub(s.Run.Start); calm > 0 {
		r.WritesPerSecond = math.Round(float64(s.CalmAcknowledged) / calm.Seconds())
	}
	if u := r.Usage; u != nil && u.NodeCPUSeconds > 0 {
		u.WritesPerCoreSecond = math.Round(r.WritesPerSecond * u.Seconds / u.NodeCPUSeconds)
	}
	if r.Records < int64(workload.Records) {
		r.Problems = append(r.Problems, fmt.Sprintf("the history has only %d of the %d records", r.Records, workload.Records))
	}
	if unwritten := s.WriteGap.Count() - s.FirstWrite.Count(); unwritten > 0 {
		r.Problems = append(r.Problems, fmt.Sprintf("%d affected records were never written by an heir", unwritten))
	}
	if r.UnservedWrites = s.UnservedWrites; r.UnservedWrites > 0 {
		r.Problems = append(r.Problems, fmt.Sprintf("%d writes of bystanders failed, or took over %v", r.UnservedWrites, check.Deadline))
	}
	r.Passed = r.Violations == 0 && r.FalseFailovers == 0 && len(r.Problems) == 0
}

// Row is one line of a result for people to read.
type Row struct{ Label, Text string }

// Rows puts the figures that the drill has into words.
func (r *Result) Rows() (rows []Row) {
	add := func(wanted bool, label, format string, args ...any) {
		if wanted {
			rows = append(rows, Row{label, fmt.Sprintf(format, args...)})
		}
	}
	spread := func(label string, s tally.Spread) { add(s.Count > 0, label, "%v", s) }
	add(true, "History", "%d operations on %d records; %d sites, %d cells", r.Operations, r.Records, r.Sites, r.Cells)
	add(r.WAN == wanNone, "Network", "no delay between regions")
	add(r.Fleet != nil, "Set-up", "%v s", r.SetUpSeconds)
	rows = append(rows, r.Rest.rows()...)
	add(r.RecordsAffected > 0, "Records moved", "%d of %d", r.RecordsMoved, r.RecordsAffected)
	spread("Grant gap", r.GrantGap)
	spread("Write gap", r.WriteGap)
	for _, stage := range r.Breakdown {
		add(stage.At.Count > 0 && stage.Floor == 0, "  "+stage.Name, "%v", stage.At)
		add(stage.At.Count > 0 && stage.Floor > 0, "  "+stage.Name, "%v (floor %v)", stage.At, stage.Floor)
	}
	add(r.WantedGap.Count > 0, "Write gap of wanted records", "%v; %d records", r.WantedGap, r.WantedGap.Count)
	spread("Stall of other records", r.Stall)
	spread("Storm of creates", r.Storm)
	spread("Failback after the return", r.Failback)
	spread("Handoff gap", r.HandoffGap)
	spread("Acquires refused after", r.AcquiresRefused)
	add(r.RepairedSeconds > 0, "Repair", "slack after %v s, five voters after %v s, all after %v s", r.SlackSeconds, r.FiveVotersSeconds, r.RepairedSeconds)
	rows = append(rows, r.Balance.rows()...)
	rows = append(rows, r.Evacuation.rows()...)
	rows = append(rows, r.Overload.rows()...)
	add(true, "Writes", "%.0f a second; %v", r.WritesPerSecond, r.Write)
	spread("  beyond the quorum's round trip", r.OverQuorum)
	for _, kind := range slices.Sorted(maps.Keys(r.Others)) {
		spread("Latency of a "+kind, r.Others[kind])
	}
	add(r.Search.Count > 0, "Searches", "%.0f a second; %v", r.QueriesPerSecond, r.Search)
	rows = append(rows, r.SearchDetail.rows()...)
	add(true, "Healthy controllers", "%d failed writes, %d doubts", r.WritesFailed, r.Doubts)
	add(len(r.OldFences) > 0, "Old and made-up fences", "%d fenced, %d accepted", r.OldFences["fenced"], r.OldFences["ok"])
	if u := r.Usage; u != nil {
		add(true, "Nodes", "%.2f cores, %.0f writes per core-second, %.0f MB; the load used %.2f cores",
			u.NodeCPUSeconds/u.Seconds, u.WritesPerCoreSecond, u.NodesResidentMB, u.LoadCPUSeconds/u.Seconds)
		rows = append(rows, u.roleRows()...)
		add(u.IdleNodes > 0, "A node with no replica", "%.0f MB at most, %.1f%% of a core", u.IdleResidentMB, u.IdleCPUPercent)
		add(u.RenewalsPerSecond > 0, "Renewal messages", "%.0f a second, %.0f kB/s", u.RenewalsPerSecond, u.RenewalBytesPerSecond/1000)
		add(u.DatagramsPerSecond > 0, "Datagrams between regions", "%.0f a second, %.0f kB/s", u.DatagramsPerSecond, u.DatagramBytesPerSecond/1000)
		add(u.PacketsPerSecond > 0, "All packets", "%.0f a second, %.0f kB/s; %.0f only acknowledge, %.0f are part-filled segments; the router used %.2f cores",
			u.PacketsPerSecond, (u.StreamBytesPerSecond+u.DatagramBytesPerSecond)/1000, u.AcknowledgementsPerSecond, u.PartFilledPerSecond, u.RouterCPUSeconds/u.Seconds)
		add(u.NodeWakeUpsPerSecond > 0, "Wake-ups", "%.0f a second in nodes, %.0f in the load", u.NodeWakeUpsPerSecond, u.LoadWakeUpsPerSecond)
	}
	rows = append(rows, r.Fleet.rows()...)
	if n := r.Network; n != nil {
		add(n.Overflow+n.Late > 0, "Test network", "%d of %d packets late, by up to %v; %d overflowed",
			n.Late, n.TCP.Packets+n.UDP.Packets, tally.ToMillis(n.MaxLate.Microseconds()), n.Overflow)
		add(n.UplinkDrops > 0, "Uplinks", "%d packets or runs of them dropped", n.UplinkDrops)
	}
	for _, problem := range r.Problems {
		add(true, "Problem", "%s", problem)
	}
	for _, rule := range slices.Sorted(maps.Keys(r.Evidence)) {
		add(true, "Found", "%s (%d times)", rule, r.count(rule))
		for _, example := range r.Evidence[rule] {
			for _, operation := range example.Operations {
				add(true, fmt.Sprintf("  record %d", example.Record), "%s", operation)
			}
		}
	}
	return rows
}

func (r *Result) count(rule check.Rule) int64 {
	switch rule {
	case check.FalseFailover:
		return r.FalseFailovers
	case check.UnservedWrite:
		return r.UnservedWrites
	}
	return r.Broken[rule]
}

// Verdict is the result in one line.
func (r *Result) Verdict() string {
	word := "FAILED"
	if r.Passed {
		word = "PASSED"
	}
	return fmt.Sprintf("%s %s: %d violations, %d false failovers", r.Drill, word, r.Violations, r.FalseFailovers) +
		kinds(r.Broken) + kinds(cmp.Or(r.SearchDetail, &SearchResult{}).Broken)
}

// kinds keeps what was broken with the one line that may be all that is kept of a run.
func kinds[Rule ~string](counts map[Rule]int64) (text string) {
	for _, rule := range slices.Sorted(maps.Keys(counts)) {
		text += fmt.Sprintf("; %s (%d)", rule, counts[rule])
	}
	return text
}

// Print writes the result as text.
func (r *Result) Print(out io.Writer) error {
	rows := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	for _, row := range r.Rows() {
		fmt.Fprintf(rows, "%s\t%s\n", row.Label, row.Text)
	}
	err := rows.Flush()
	tables := r.Fleet.timeSpent().tables(r.WriteGap)
	for _, table := range tables {
		err = errors.Join(err, table.print(out))
	}
	if len(tables) > 0 {
		fmt.Fprintln(out)
	}
	_, last := fmt.Fprintln(out, r.Verdict())
	return errors.Join(err, last)
}
