package check

import (
	"cmp"
	"slices"
	"time"

	"example.com/kestrel/internal/lab/history"
	"example.com/kestrel/internal/lab/tally"
)

// findFalseFailovers counts leases that ended although their owner neither gave them up nor was
// touched by a fault.
func (r *record) findFalseFailovers() {
	for i, held := range r.leases {
		end := held.loss
		if i+1 < len(r.leases) {
			end = firstEnded(end, r.leases[i+1].grant)
		}
		if end == nil || held.yield != nil && !r.before(end.End, held.yield.Start) || r.excused(held.grant, end) {
			continue
		}
		r.summary.FalseFailovers++
		r.summary.note(FalseFailover, end.Record, held.grant, end)
	}
}

// excuseAfterHealing lets an expiry that a fault caused reach its last records, and a controller
// that returns learn of grants made to it while it was away. Such a lease must then end within a failover's time.
const excuseAfterHealing = 5 * time.Second

func (r *record) excused(grant, end *history.Op) bool {
	for _, fault := range r.faults {
		named := fault.silenced[r.run.siteOf(grant)] || fault.excused[r.run.siteOf(grant)]
		during := !r.before(end.End, fault.At) && !r.before(fault.Healed.Add(Deadline), end.End)
		if named && during && grant.End < cmp.Or(fault.Restarted, fault.Healed.Add(excuseAfterHealing)) {
			return true
		}
	}
	return false
}

// measureFailovers checks the first half of promise 3, and measures the gaps.
func (r *record) measureFailovers() {
	for _, fault := range r.faults {
		owner := r.ownerAt(fault.At)
		if owner < 0 || !fault.silenced[r.run.siteOf(r.leases[owner].grant)] {
			continue
		}
		var grant, write *history.Op
		for _, later := range r.leases[owner+1:] {
			if !fault.silenced[r.run.siteOf(later.grant)] {
				grant, write = firstEnded(grant, later.grant), firstEnded(write, later.firstWrite)
			}
		}
		slow := min(since(fault.At, grant), fault.Healed.Sub(fault.At)) > Deadline+fault.Stalled+r.run.ClockError
		if slow && !r.leftInTime(owner, fault.At) {
			r.violate(SlowFailover, r.leases[owner].grant, grant)
		}
		// A handoff or delete that was under way says nothing about how long a failover takes.
		if yield := r.leases[owner].yield; r.leftByItself(owner) || yield != nil && yield.Start < fault.At {
			continue
		}
		r.summary.RecordsAffected++
		r.summary.GrantGap.Add(since(fault.At, grant))
		r.summary.WriteGap.Add(since(fault.At, write))
		if r.wantedDuring(fault.Fault) {
			r.summary.WantedGap.Add(since(fault.At, write))
		}
		if grant != nil {
			r.summary.RecordsMoved++
			from := r.run.siteOf(r.leases[0].grant)
			if !fault.silenced[from] {
				from = r.run.siteOf(r.leases[owner].grant)
			}
			r.summary.addTransfer(from, r.run.siteOf(grant), Transfer{1, since(fault.At, grant), since(fault.At, write)})
			r.summary.slice(grant.End).Granted++
		}
		if write != nil {
			r.summary.FirstWrite.Add(write.End.Sub(write.Start))
			r.summary.slice(write.End).Recovered++
		}
		r.measureFailback(owner, fault.Healed)
	}
}

func (r *record) wantedDuring(fault Fault) bool {
	return slices.ContainsFunc(r.ops, func(op *history.Op) bool {
		return op.Is(history.Wanted) && op.Due >= fault.At && op.Due < fault.Healed
	})
}

// measureFailback times a lost record's return to its owner, if it did return.
func (r *record) measureFailback(owner int, healed history.Time) {
	for _, later := range r.leases[owner+1:] {
		if later.grant.Controller == r.leases[owner].grant.Controller && later.firstWrite != nil && later.firstWrite.End > healed {
			r.summary.Failback.Add(since(healed, later.firstWrite))
			return
		}
	}
}

// leftByItself reports whether a handoff or delete ended the lease, so that the fault had nothing
// to move. An owner that can send but not hear never learns that its delete applied.
func (r *record) leftByItself(owner int) bool {
	yield := r.leases[owner].yield
	return yield != nil && (yield.Outcome == history.OK || mayDelete(yield) && r.seenGone(owner))
}

// leftInTime reports whether the owner gave the lease up before a failover was overdue.
func (r *record) leftInTime(owner int, fault history.Time) bool {
	return r.leftByItself(owner) && r.leases[owner].yield.Start <= fault.Add(Deadline+r.run.ClockError)
}

// seenGone reports whether the next owner got an empty record or, if there was none, a later read
// found no record. That nobody was granted it is no evidence: a failed failover looks the same.
func (r *record) seenGone(owner int) bool {
	if owner+1 < len(r.leases) {
		return r.leases[owner+1].grant.Value == 0
	}
	return slices.ContainsFunc(r.ops, func(op *history.Op) bool {
		return op.Kind == history.Read && op.Outcome == history.OK && op.Fence == 0 && op.Start > r.leases[owner].yield.Start
	})
}

// ownerAt is the index of the newest lease that had been delivered by then, or -1.
func (r *record) ownerAt(t history.Time) int {
	owner := len(r.leases) - 1
	for owner >= 0 && r.leases[owner].grant.End > t {
		owner--
	}
	return owner
}

func since(t history.Time, op *history.Op) time.Duration {
	if op == nil {
		return tally.Never
	}
	return op.End.Sub(t)
}

// measureHandoffs measures planned moves, from the release to the next owner's first write.
func (r *record) measureHandoffs() {
	for i, held := range r.leases {
		if held.yield == nil || held.yield.Kind != history.Release || held.yield.Outcome != history.OK {
			continue
		}
		var write *history.Op
		for _, later := range r.leases[i+1:] {
			write = firstEnded(write, later.firstWrite)
		}
		r.summary.HandoffGap.Add(since(held.yield.Start, write))
	}
}

// measureTraffic measures the steady traffic of controllers that no fault silenced.
func (r *record) measureTraffic() {
	var (
		stall    time.Duration
		waiting  history.Time // When the oldest write that has failed since the last success was due.
		calmEnds = r.run.CalmUntil()
	)
	for _, op := range r.ops {
		if op.Is(history.Probe) {
			r.summary.Probes[op.Outcome.String()]++
		}
		if op.Kind == history.Doubt && op.End >= r.run.Start && !r.silenced(op) {
			r.summary.Doubts++
		}
		if op.Kind == history.Doubt && op.End < r.run.Start {
			r.summary.EarlyDoubts++
		}
		if op.Is(history.Storm) {
			r.measureStorm(op)
		}
		if !op.Is(history.Steady) {
			continue
		}
		r.measureCalm(op)
		if op.Kind != history.Write || r.silenced(op) {
			continue
		}
		r.checkBystander(op)
		if waiting == 0 {
			waiting = op.Due
		}
		if op.End >= calmEnds && op.Fence == r.fenceAt(calmEnds) {
			stall = max(stall, op.End.Sub(waiting))
		}
		if op.Outcome == history.OK {
			waiting = 0
			r.summary.slice(op.Due).Writes.Add(op.End.Sub(op.Due).Round(time.Millisecond))
		} else {
			r.summary.WritesFailed++
		}
	}
	if stall > 0 && len(r.faults) > 0 {
		r.summary.Stall.Add(stall)
	}
}

// measureStorm times a create until its first write. One that failed takes for ever.
func (r *record) measureStorm(create *history.Op) {
	var write *history.Op
	if held := r.lease(create.Fence); held != nil {
		write = held.firstWrite
	}
	r.summary.Storm.Add(since(create.Due, write))
}

// calmMargin keeps the operations that the first fault caught in flight out of the calm's latency.
const calmMargin = 500 * time.Millisecond

func (r *record) measureCalm(op *history.Op) {
	s, calmEnds := r.summary, r.run.CalmUntil()
	if op.Outcome != history.OK {
		return
	}
	if op.Kind == history.Write && op.End >= r.run.Start && op.End < calmEnds {
		s.CalmAcknowledged++
	}
	if op.Due < r.run.Start || op.Due.Add(calmMargin) >= calmEnds {
		return
	}
	latency := op.End.Sub(op.Due)
	if op.Kind != history.Write {
		latencies := s.Others[op.Kind.String()]
		latencies.Add(latency)
		s.Others[op.Kind.String()] = latencies
		return
	}
	s.CalmWrites.Add(latency)
	if int(r.run.siteOf(op)) < len(r.run.QuorumRoundTrips) {
		s.OverQuorum.Add(latency - r.run.QuorumRoundTrips[r.run.siteOf(op)])
	}
}

// fenceAt is the fence of the lease at t, or zero if there was none or a fault silences its owner.
func (r *record) fenceAt(t history.Time) uint64 {
	owner := r.ownerAt(t)
	if owner < 0 {
		return 0
	}
	grant := r.leases[owner].grant
	for _, fault := range r.faults {
		if fault.silenced[r.run.siteOf(grant)] {
			return 0
		}
	}
	return grant.Fence
}

// silenced reports whether a fault silenced the operation's controller before the operation ended.
func (r *record) silenced(op *history.Op) bool {
	for _, fault := range r.faults {
		if fault.silenced[r.run.siteOf(op)] && !r.before(op.End, fault.At) {
			return true
		}
	}
	return false
}
