package client

import (
	"slices"
	"time"

	"example.com/kestrel/internal/shared/pipeline"
)

const (
	// A refusal that leaves less than this of a write's time says only that the time is up.
	refusalMargin = time.Second
	// An owner in doubt has given its write up, so that outcome earns no fresh start for the writes that follow within relapseWithin.
	relapseWithin = 3 * time.Second
	// A write that is dealt with this soon is in time, even in doubt.
	promptWithin = 3 * time.Second
)

// reviewUnsaved finds the cells in which the session has yet to show that it gets a write through. A node judges by
// all its sessions' writes, and only from when they came, so a session that can write nowhere would keep its leases
// by moving. The caller holds the lock.
func (s *Session) reviewUnsaved() {
	s.unsavedCells = nil
	for cell, a := range s.attachments {
		suspect := a.unsaved || time.Since(a.tooLateAt) < relapseWithin || s.blocked && slices.Contains(s.blockedCells, cell)
		if a.unsaved = suspect && !a.ended && a.awaitsWrite(); a.unsaved {
			s.unsavedCells = append(s.unsavedCells, cell)
		}
	}
}

func (line *lifeline) awaitsWrite() bool {
	for l := range line.leases {
		if l.writes.Len() > 0 {
			return true
		}
	}
	return false
}

// noteOutcome takes a node's last word on an operation. A cell that turns a write away would do so to any owner.
func noteOutcome(o *operation, verdict pipeline.Verdict, now time.Time) {
	w, isWrite := o.Request.(*write)
	if !isWrite || verdict != pipeline.Decided && o.Deadline.Sub(now) < refusalMargin {
		return
	}
	if line := w.mutations[0].Lease.line; line != nil {
		// To be called slow keeps the leases in doubt, so an owner that writes on needs another way to show that it is well.
		if line.alive || now.Sub(o.SubmittedAt()) < promptWithin {
			line.tooLateAt = time.Time{}
		} else if line.unsaved {
			line.tooLateAt = now
		}
		line.unsaved = false
	}
}
