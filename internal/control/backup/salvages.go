package backup

import (
	"cmp"
	"slices"

	"example.com/kestrel/internal/wire"
)

// recoveries lists, oldest first, the entries of the root's map that each stand for the cells given up in one commit.
func recoveries(root *wire.Map) []*wire.RetiredCell {
	return slices.DeleteFunc(slices.Clone(root.GetRetired()), func(r *wire.RetiredCell) bool { return r.Target == 0 })
}

// newestRecovery needs a root that has one.
func newestRecovery(root *wire.Map) *wire.RetiredCell {
	all := recoveries(root)
	return all[len(all)-1]
}

// attemptsOf lists the targets and floors of a recovery, oldest first.
func attemptsOf(recovery *wire.RetiredCell) []*wire.RetiredCell {
	return append(slices.Clone(recovery.Abandoned), recovery)
}

// halfFilled reports whether some attempt of a recovery has begun to fill a home.
func halfFilled(recovery *wire.RetiredCell, state *wire.HomeState) bool {
	return state.GetRestoring() && slices.ContainsFunc(attemptsOf(recovery), func(r *wire.RetiredCell) bool { return filledBy(state, recovery.Source, r.Floor, 0) })
}

// halfRecovered reports whether a home waits for the rest of a salvage, whose file may be lost.
func halfRecovered(root *wire.Map, state *wire.HomeState) bool {
	return slices.ContainsFunc(recoveries(root), func(recovery *wire.RetiredCell) bool { return halfFilled(recovery, state) })
}

// closers gives the last recovery that found no copy of each home.
func closers(root *wire.Map) map[string]*wire.RetiredCell {
	last := map[string]*wire.RetiredCell{}
	for _, recovery := range recoveries(root) {
		for _, name := range recovery.LostHomes {
			last[name] = recovery
		}
	}
	return last
}

// savedCopy is what the root knows of a home in a salvage's file.
type savedCopy struct {
	recovery        *wire.RetiredCell
	epoch, revision uint64
}

// savedCopies gives each home's copy in the last salvage that has one. That is its newest, since no plan takes an older one.
func savedCopies(root *wire.Map) map[string]savedCopy {
	copies := map[string]savedCopy{}
	for _, recovery := range recoveries(root) {
		for i, name := range recovery.Homes {
			saved := savedCopy{recovery: recovery}
			if i < len(recovery.HomeEpochs) {
				saved.epoch = recovery.HomeEpochs[i]
			}
			if i < len(recovery.HomeRevisions) {
				saved.revision = recovery.HomeRevisions[i]
			}
			copies[name] = saved
		}
	}
	return copies
}

// newerThan reports whether the salvage may have writes that a cell's copy, which may be nil, lacks.
func (c savedCopy) newerThan(state *wire.HomeState) bool {
	switch {
	case c.recovery == nil:
		return false
	case state == nil:
		return true
	case c.epoch == state.Epoch && len(c.recovery.HomeRevisions) == 0:
		// An earlier release left no revision. A move's target serves under the epoch of the freeze.
		return state.Phase == wire.HomeState_FROZEN
	}
	return cmp.Or(cmp.Compare(c.epoch, state.Epoch), cmp.Compare(c.revision, state.Revision)) > 0
}
