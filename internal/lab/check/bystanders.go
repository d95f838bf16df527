package check

import "example.com/kestrel/internal/lab/history"

// checkBystander takes a steady write of a controller that no fault silenced.
func (r *record) checkBystander(write *history.Op) {
	if write.Outcome == history.OK && write.End.Sub(write.Due) <= Deadline {
		return
	}
	for _, fault := range r.faults {
		stopped := fault.StopsWrites || fault.NoMajority || fault.Stalled > 0 || fault.excused[r.run.siteOf(write)]
		during := !r.before(write.End, fault.At) && !r.before(fault.Healed.Add(excuseAfterHealing), write.Due)
		if stopped && during {
			return
		}
	}
	r.summary.UnservedWrites++
	r.summary.note(UnservedWrite, write.Record, write)
}
