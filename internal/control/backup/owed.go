package backup

import (
	"slices"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

// owed lists the homes of a salvage that are to be served now, and tells the intake of the others that are not served yet.
func (s *survey) owed(retired *wire.RetiredCell, homes []*kestrelv1.BackupHome, intake *kestrelv1.Intake) (left []*kestrelv1.BackupHome) {
	attempts, salvagedSince := attemptsOf(retired), map[string]bool{}
	all := s.atlas.Root().GetRetired()
	for _, later := range all[slices.IndexFunc(all, func(r *wire.RetiredCell) bool { return r.Group == retired.Group })+1:] {
		for _, name := range later.Homes {
			salvagedSince[name] = true
		}
	}
	mapped := s.atlas.Homes()
	for _, home := range s.withLostSince(retired, homes) {
		h := s.holders[home.Name]
		since := h.epoch >= attempts[0].Floor
		halfFilled := h.state.GetRestoring() && slices.ContainsFunc(attempts, func(r *wire.RetiredCell) bool { return filledBy(h.state, retired.Source, r.Floor) })
		switch {
		// A plan takes no copy that is older than an earlier salvage's.
		case salvagedSince[home.Name]:
			intake.Superseded = append(intake.Superseded, home.Name)
		case home.Lost && awaited(h.state) && since && mapped[home.Name].GetEpoch() >= attempts[0].Floor:
			intake.Closed = append(intake.Closed, home.Name)
		// That cell may return and serve the home.
		case !since && (!s.answers(h.cell) || s.justSent(home.Name)) && !s.atlas.Retired(h.cell) && !s.leadsNowhere(home.Name) && h.laterThan(retired, home.Name):
			intake.Held, intake.HeldFor = append(intake.Held, home.Name), append(intake.HeldFor, h.cell.String())
		case !since && s.rival(retired, home.Name) != 0:
			intake.Held, intake.HeldFor = append(intake.Held, home.Name), append(intake.HeldFor, s.rival(retired, home.Name).String())
		case halfFilled || awaited(h.state) || h.state.GetTarget() == retired.Group || s.calledOff(home.Name):
			left = append(left, home)
		// It has been served since, or a move ended after all, just before the cell was retired, with the better copy.
		case h.state != nil && (since || s.answers(h.cell)):
		case since && s.stranded(home.Name) == nil && !slices.ContainsFunc(attempts, func(r *wire.RetiredCell) bool { return r.Floor == h.epoch }):
		default:
			left = append(left, home)
		}
	}
	return left
}

// laterThan reports whether a holder may have writes that a salvage's copy of its home lacks.
func (h holder) laterThan(retired *wire.RetiredCell, home string) bool {
	saved, has := savedEpoch(retired, home)
	return has && (h.epoch > saved || h.epoch == saved && h.state.GetPhase() != wire.HomeState_FROZEN)
}

// justSent reports whether a live cell has let a home go to its holder, which was asked before it came.
func (s *survey) justSent(home string) bool {
	h := s.holders[home]
	for id, a := range s.accounts {
		if left := a.home(home); h.state == nil && s.answers(id) && left.GetPhase() == wire.HomeState_MOVED && left.Epoch == h.epoch {
			return true
		}
	}
	return false
}

// calledOff reports whether a home was closed until a recovery, on its way to filling it, had the cell give it up.
func (s *survey) calledOff(home string) bool {
	h := s.holders[home]
	state := s.accounts[h.cell].home(home)
	return h.state == nil && s.answers(h.cell) && state.GetPhase() == wire.HomeState_REFUSED && state.Epoch == h.epoch && state.Source == lostRecords
}

// outranked reports whether a recovery needs a new floor to serve a home: its target has been told not to take the home under
// this one, or the home has since been in a cell whose fences only a later floor is above.
func (s *survey) outranked(retired *wire.RetiredCell, home *kestrelv1.BackupHome) bool {
	if state := s.accounts[group.ID(retired.Target)].home(home.Name); state.GetPhase() == wire.HomeState_REFUSED && state.Epoch >= retired.Floor {
		return true
	}
	if home.Lost {
		return false
	}
	h := s.holders[home.Name]
	if (awaited(h.state) || s.calledOff(home.Name)) && h.epoch > retired.Floor {
		return true
	}
	// A retirement's first floor is above all its cell's fences. By their latest, two recoveries could outrank each other for ever.
	return slices.ContainsFunc(s.atlas.Root().GetRetired(), func(later *wire.RetiredCell) bool {
		return attemptsOf(later)[0].Floor > retired.Floor && (group.ID(later.Group) == h.cell || slices.Contains(later.LostHomes, home.Name))
	})
}

// attemptsOf lists the targets and floors of a recovery, oldest first.
func attemptsOf(retired *wire.RetiredCell) []*wire.RetiredCell {
	return append(slices.Clone(retired.Abandoned), retired)
}
