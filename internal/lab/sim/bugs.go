package sim

import (
	"cmp"

	"example.com/kestrel/internal/wire"
)

// bug is a defect planted in what surrounds the cores, to show that the checks notice its effect.
type bug string

const (
	// skipsFenceCheck lets a write through under any fence.
	skipsFenceCheck bug = "no fence check"
	// acknowledgesBeforeSync has the disk report a write of the log at once.
	acknowledgesBeforeSync bug = "acknowledging before the sync"
	// trustsOldDisk has every disk pass for current.
	trustsOldDisk bug = "voting from an old disk"
	// trustsEarlierRun strips messages of their runs, so that a mark counts although its site has run elsewhere since.
	// votesHideRuns strips only votes of the runs that their senders know.
	trustsEarlierRun bug = "voting on a superseded mark"
	votesHideRuns    bug = "votes that name no runs"
	// keepsExposure has a replica keep to itself that its machine has gone back.
	keepsExposure bug = "voting on a disk that another group has exposed"
	// ignoresMaps has sites pledge to a log that is behind their maps, and ignoresMappedTerm to one that is merely long enough.
	ignoresMaps       bug = "pledging to a log behind the maps"
	ignoresMappedTerm bug = "pledging to a long tail of an old term"
	// heedsWarnings has a cell take a warning for a withdrawal, although the sponsor goes on answering.
	heedsWarnings bug = "a support that is withdrawn and still given"
	// dropsDrains has a home move without its owners' drains, and dropsGrants without the grants that it overtook.
	dropsDrains bug = "a move that forgets drains"
	dropsGrants bug = "a move that loses handoffs"
	// namesReceipts has a node give an acquire's operation the ID that its caller chose, and ignoresReturns
	// has a client believe every push once its cancel is answered. hidesDeclines keeps that term from the cells.
	namesReceipts  bug = "receipts under the caller's name"
	ignoresReturns bug = "a late failback that is believed"
	hidesDeclines  bug = "a cell that does not know who declines"
	// shortensPermits has a node believe in a permit for longer than it told the cell.
	shortensPermits bug = "a permit that the cell takes for shorter"
	// ignoresStrain has every node take itself to be well.
	ignoresStrain bug = "nodes that do not know that they are starved"
	// ignoresEmbargo has callers learn of an expiry as soon as it is applied.
	ignoresEmbargo bug = "heirs that do not wait"
)

func (b bug) altersCommands() bool {
	return b == skipsFenceCheck || b == dropsDrains || b == dropsGrants || b == shortensPermits || b == hidesDeclines
}

// tamper changes a message on its way into a replica, to the same effect as a planted bug in there.
func (w *world) tamper(envelope *wire.Envelope) {
	switch {
	case w.bug.altersCommands() && envelope.GetRequest().GetCommand() != nil && !w.directories:
		command := decode[wire.Command](envelope.Request.Command)
		for _, op := range command.Operations {
			w.tamperWith(op)
		}
		envelope.Request.Command = wire.Encode(command)
	case w.bug == trustsEarlierRun:
		envelope.Lineage = 0
	case w.bug == votesHideRuns && len(envelope.Raft) > 0:
		envelope.Runs = nil
	case w.bug == heedsWarnings && envelope.Withdrawal != nil:
		envelope.Withdrawal.Warning = false
	}
}

func (w *world) tamperWith(op *wire.Operation) {
	switch page, release := op.GetMove().GetPage(), op.GetRelease(); {
	case w.bug == skipsFenceCheck:
		for _, mutation := range op.GetWrite().GetMutations() {
			mutation.Fence = w.model.records[mutation.Key].fence
		}
	case w.bug == shortensPermits:
		for _, touched := range op.GetTouch().GetSessions() {
			touched.LastsMs /= 2
		}
	case w.bug == dropsDrains && page != nil:
		page.Sessions = nil
	case w.bug == hidesDeclines:
		if spec := cmp.Or(op.GetAcquire().GetController(), op.GetAttach().GetController()); spec != nil {
			spec.Declines = false
		}
	case w.bug == dropsGrants && release != nil:
		release.Unseen = false
	}
}
