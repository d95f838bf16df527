package overview

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/control/probe"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

const (
	// A delay is worth a sentence from noticeable on. Rounds of replication are up to usualQueue apart.
	noticeable = 10 * time.Millisecond
	usualQueue = 20 * time.Millisecond
	// timingPatience keeps a dead owner's node from using up the caller's time.
	timingPatience = 3 * time.Second
)

// way is what is known of a write's path.
type way struct {
	fleet       *topology.Topology
	cell        group.ID
	owner, from string
	// status is the leader's.
	status *wire.ReplicaStatus
	// toLeader is the round trip from the first site, if that was timed.
	toLeader time.Duration
	timed    bool
}

// Explain gives the way of a write to a cell, from a record's owner or else from this site. It is nil if the cell's leader does not answer.
func (o *Observer) Explain(ctx context.Context, cell group.ID, owner string) *kestrelv1.Explanation {
	w := &way{fleet: o.Topology(), cell: cell, owner: owner, from: o.Site}
	if site := wire.SiteOfOrigin(owner); w.fleet.RegionOf(site) != "" {
		w.from = site
	}
	voters, _ := o.Caller.Table().Voters(cell)
	if len(voters) == 0 {
		return nil
	}
	if w.status = o.Prober.Inspect(ctx, &wire.Quorum{Group: uint64(cell), Voters: voters}).Status; !w.status.GetLeading() {
		return nil
	}
	if w.timed = w.from == w.status.Leader; !w.timed {
		ctx, cancel := context.WithTimeout(ctx, timingPatience)
		defer cancel()
		w.toLeader, w.timed = o.Prober.RoundTrip(ctx, w.from, w.status.Leader)
	}
	return w.explain()
}

func (w *way) trip(from, to string) time.Duration {
	return w.fleet.RoundTrip(w.fleet.RegionOf(from), w.fleet.RegionOf(to))
}

// majority is the last voter, of some, that a leader at a site needs, and the round trip to it.
func (w *way) majority(leader string, voters []string) (string, time.Duration) {
	nearest := slices.SortedStableFunc(slices.Values(voters), func(a, b string) int { return cmp.Compare(w.trip(leader, a), w.trip(leader, b)) })
	if len(nearest) == 0 {
		return leader, 0
	}
	last := nearest[min(len(probe.Voters(w.status))/2, len(nearest)-1)]
	return last, w.trip(leader, last)
}

func (w *way) explain() *kestrelv1.Explanation {
	leader, traffic := w.status.Leader, w.status.Traffic
	last, commit := w.majority(leader, probe.Able(w.status))
	toLeader, busy := w.trip(w.from, leader), traffic.GetCommands() > 0
	if w.timed {
		toLeader = w.toLeader
	}
	if busy {
		commit = microseconds(traffic.CommitUs)
	}
	e := &kestrelv1.Explanation{Owner: w.owner, From: w.from, BestMs: milliseconds(w.best()), Findings: w.findings()}
	step := func(name string, took time.Duration, measured bool, format string, args ...any) {
		e.Steps = append(e.Steps, &kestrelv1.Explanation_Step{Name: name, Ms: milliseconds(took), Measured: measured, Detail: fmt.Sprintf(format, args...)})
	}
	step("to_leader", toLeader, w.timed, "from %s to the leader %s, and back", w.place(w.from), w.place(leader))
	step("queue", microseconds(traffic.GetQueueUs()), busy, "waiting there for a round of replication")
	step("majority", commit, busy, "until a majority has saved it, which reaches as far as region %s", w.fleet.RegionOf(last))
	if busy {
		e.Steps[len(e.Steps)-1].Detail += fmt.Sprintf("; the leader's own sync takes %.1f ms meanwhile", milliseconds(microseconds(traffic.DiskUs)))
	}
	e.WriteMs = milliseconds(toLeader + microseconds(traffic.GetQueueUs()) + commit)
	return e
}

// mayLead leaves out the witness.
func (w *way) mayLead(voters []string) []string {
	return slices.DeleteFunc(slices.Clone(voters), func(site string) bool { return site == probe.Witness(w.status) })
}

// seats is the voters, with any that the leader has benched.
func (w *way) seats() []string {
	voters := probe.Voters(w.status)
	if desired := w.status.Desired.GetSites(); len(desired) > len(voters) {
		return desired
	}
	return voters
}

func (w *way) place(site string) string { return site + " in " + w.fleet.RegionOf(site) }

// best is the quickest write from the first site, under any leader and with every voter up.
func (w *way) best() time.Duration {
	voters, least := w.seats(), time.Duration(math.MaxInt64)
	for _, leader := range append(w.mayLead(voters), w.status.Leader) {
		_, commit := w.majority(leader, voters)
		least = min(least, w.trip(w.from, leader)+commit)
	}
	return least
}

func (w *way) findings() (found []string) {
	say := func(format string, args ...any) { found = append(found, fmt.Sprintf(format, args...)) }
	leader, traffic, voters := w.status.Leader, w.status.Traffic, w.seats()
	if far := w.trip(w.from, leader); far >= noticeable {
		say("The leader is in another region, %s away. %s", short(far), w.whyThere())
	}
	switch {
	case !w.timed:
		say("The node of %s did not time its way to the leader: it may be down, cut off, or of an earlier release.", w.from)
	case w.toLeader > w.trip(w.from, leader)*5/4+noticeable:
		say("The way to the leader takes %s, and the topology says %s: a link is slow, or one of the two nodes is busy.", short(w.toLeader), short(w.trip(w.from, leader)))
	}
	_, usual := w.majority(leader, voters)
	_, present := w.majority(leader, probe.Able(w.status))
	if present >= usual+noticeable {
		absent := slices.DeleteFunc(slices.Clone(voters), func(site string) bool { return slices.Contains(probe.Able(w.status), site) })
		say("Without %s, the nearest majority is %s farther.", list(absent), short(present-usual))
	}
	if queue := microseconds(traffic.GetQueueUs()); queue > usualQueue+noticeable {
		say("Commands wait %s for their round, so the leader's machine is busy.", short(queue))
	}
	if disk := microseconds(traffic.GetDiskUs()); disk > max(present, 2*noticeable) {
		say("The leader's disk takes %s for a sync.", short(disk))
	}
	if commit := microseconds(traffic.GetCommitUs()); commit > present*5/4+2*noticeable {
		say("A majority takes %s, and its round trip is %s by the topology: the voters' links, disks or processors are slow.", short(commit), short(present))
	}
	if w.status.FailingOver {
		say("%v is failing over, which goes before other writes.", w.cell)
	}
	return found
}

// whyThere says what keeps the leader out of the first site's region.
func (w *way) whyThere() string {
	here := w.fleet.RegionOf(w.from)
	if !slices.ContainsFunc(w.mayLead(probe.Able(w.status)), func(site string) bool { return w.fleet.RegionOf(site) == here }) {
		return fmt.Sprintf("%v has no voter in %s that could lead: admin move-home would bring the home there.", w.cell, here)
	}
	if region, share := mainSource(w.status.Traffic); region != here && region != "" {
		return fmt.Sprintf("It follows the cell's writers, and %.0f%% of the operations come from %s: admin move-home would bring the home to a cell of %s.", 100*share, region, here)
	}
	return "It moves to where the cell's writers are, once they have been steady for half a minute."
}

func microseconds(count uint32) time.Duration { return time.Duration(count) * time.Microsecond }

// milliseconds keeps one decimal.
func milliseconds(d time.Duration) float64 { return math.Round(d.Seconds()*1e4) / 10 }

func short(d time.Duration) string { return fmt.Sprintf("%.0f ms", d.Seconds()*1e3) }
