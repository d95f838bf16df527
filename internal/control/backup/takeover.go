package backup

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

// A recovery serves a home only once every cell that the root lists is retired, or has committed in its own log never
// to serve the home below the recovery's floor. models/retire.pml checks that.
// Regions' maps and survivors only say which homes to ask about.
//
// Say that a home moved from A to B, that A's only survivor missed it, and that no map has it. A's salvage then has
// the home. While B is silent the recovery waits. If B returns, it answers that it serves the home, which is left alone.
// If B is given up too, the copy with the highest epoch is served.

// roundsPerCall is enough to bar the homes, drop old frozen copies and serve the newest.
const roundsPerCall = 3

// takeover is one look at what a recovery has left to do.
type takeover struct {
	*survey
	recovery *wire.RetiredCell
	saved    map[string]savedCopy
	closers  map[string]*wire.RetiredCell
	// owed is the homes that the recovery is to serve or close. lagging is those that a cell serves below another's bar.
	owed    []*kestrelv1.BackupHome
	lagging []string
}

// order is what a call asks of a recovery.
type order struct {
	homes []*kestrelv1.BackupHome
	to    string
	// withoutFile says that an operator has given up every salvage of the homes.
	withoutFile bool
}

// takeOver readies a recovery's target for those of some homes that no other cell has.
func (k *Keeper) takeOver(ctx context.Context, recovery *wire.RetiredCell, asked order) (*kestrelv1.Intake, error) {
	lost, target := group.ID(recovery.Group), group.ID(recovery.Target)
	intake := &kestrelv1.Intake{ClusterId: k.ClusterID, Floor: recovery.Floor}
	// The sites are asked while the cells are, since a silent one takes a while.
	holdout := make(chan error, 1)
	go func() {
		var err error
		intake.SitesToWipe, err = k.checkLetGo(ctx, k.Maps.Atlas().Root(), recovery)
		holdout <- err
	}()
	s, err := k.surveyAll(ctx, group.Region(target.RegionNumber()))
	if err != nil {
		return nil, err
	}
	if err := <-holdout; err != nil {
		intake.Waiting = err.Error()
		return intake, ctx.Err()
	}
	for round := 0; ; round++ {
		if err := k.forwardFound(ctx, s, recovery); err != nil {
			return nil, err
		}
		intake.Closed, intake.Superseded = nil, nil
		t := newTakeover(s, recovery, asked, intake)
		if len(t.owed)+len(t.lagging) == 0 || len(intake.Held) > 0 {
			return intake, nil
		}
		if t.misaimed(asked.to) {
			intake.Waiting = fmt.Sprintf("the homes of %v go to another cell than before", lost)
			return intake, k.redirect(ctx, t, asked.to)
		}
		if t.outranked() {
			intake.Waiting = fmt.Sprintf("the homes of %v get fences above those of a later recovery", lost)
			return intake, k.redirect(ctx, t, "")
		}
		steps := t.steps()
		if len(steps) == 0 {
			return intake, k.readyTargets(ctx, t, intake)
		}
		if round == roundsPerCall {
			intake.Waiting = "asking every cell whether it serves the homes"
			return intake, nil
		}
		if err := each(steps, func(_ int, step cellStep) error {
			_, err := k.step(ctx, step.cell, step.MoveStep)
			return err
		}); err != nil {
			return nil, err
		}
		if s, err = k.surveyAll(ctx); err != nil {
			return nil, err
		}
	}
}

// misaimed reports whether a target that is owed homes is gone, or is not the operator's choice.
func (t *takeover) misaimed(to string) bool {
	realms := t.realmsOf(t.owed)
	return slices.ContainsFunc(realms, func(realm string) bool {
		return !t.suits(targetFor(t.recovery, realm), t.destination(to, realm, realms))
	})
}

func (t *takeover) targetOf(home string) group.ID { return targetFor(t.recovery, t.realm(home)) }

// readyTargets closes the homes in their targets, until their pages come.
func (k *Keeper) readyTargets(ctx context.Context, t *takeover, intake *kestrelv1.Intake) error {
	// A target may be the only cell left, and the root has listed it with the recovery.
	publishing, cancel := context.WithTimeout(ctx, mapPatience)
	defer cancel()
	realms := t.realmsOf(t.owed)
	_ = each(realms, func(_ int, realm string) error { return k.Maps.Publish(publishing, targetFor(t.recovery, realm)) })
	// The floor serves as the epoch too, since a lost cell may have used epochs that nobody saw.
	err := k.closeHomes(ctx, t.survey, intake, t.recovery.Source, t.owed, func(home string) (group.ID, uint64) { return t.targetOf(home), t.recovery.Floor })
	if err != nil {
		return err
	}
	return each(realms, func(_ int, realm string) error { return k.recordHomes(ctx, t, targetFor(t.recovery, realm)) })
}

// newTakeover sorts the homes, and tells the intake of those that are not served and that it leaves so.
func newTakeover(s *survey, recovery *wire.RetiredCell, asked order, intake *kestrelv1.Intake) *takeover {
	t := &takeover{survey: s, recovery: recovery, saved: savedCopies(s.atlas.Root()), closers: closers(s.atlas.Root())}
	mapped := s.atlas.Homes()
	for _, home := range slices.Concat(asked.homes, t.unplanned(asked.homes)) {
		h := s.holders[home.Name]
		unserved := s.unserved(home.Name)
		closed := !unserved && awaited(h.state)
		switch {
		case !unserved && !closed && !halfFilled(recovery, h.state):
			if h.state.GetPhase() == wire.HomeState_SERVING && t.highestBar(home.Name) > h.epoch {
				t.lagging = append(t.lagging, home.Name)
			}
		case closed && home.Lost && mapped[home.Name].GetGroup() == uint64(h.cell):
			intake.Closed = append(intake.Closed, home.Name)
		case !asked.withoutFile && t.yields(home):
			intake.Superseded = append(intake.Superseded, home.Name)
		default:
			t.owed = append(t.owed, home)
		}
	}
	if unheard := s.unheard(); len(unheard) > 0 && len(t.owed) > 0 {
		for _, home := range t.owed {
			intake.Held = append(intake.Held, home.Name)
		}
		for _, cell := range unheard {
			intake.HeldFor = append(intake.HeldFor, cell.String())
		}
	}
	return t
}

// unplanned lists the other stranded homes that no file is needed for: those in no plan, and those that were frozen for a lost cell after its plan.
func (t *takeover) unplanned(given []*kestrelv1.BackupHome) (homes []*kestrelv1.BackupHome) {
	listed := namesOf(given)
	for _, name := range t.homes(func(name string, _ holder) bool { return !listed[name] && t.stranded(name) }) {
		planned := t.saved[name].recovery != nil || t.closers[name] != nil
		if !planned || t.holders[name].saved().state.GetEpoch() > t.saved[name].epoch {
			homes = append(homes, &kestrelv1.BackupHome{Name: name, Lost: true})
		}
	}
	return homes
}

// yields reports whether a home is another recovery's. Two that both went on would bar each other for ever, and use up the generation.
// The newest copy comes first. Without one, the last recovery to have lost the home closes it, unless one with a copy has begun since.
func (t *takeover) yields(home *kestrelv1.BackupHome) bool {
	switch {
	case t.later(t.saved[home.Name].recovery):
		return true
	case !home.Lost:
		return false
	case t.later(t.closers[home.Name]):
		return true
	case t.saved[home.Name].recovery == nil && t.closers[home.Name] != nil:
		return false
	}
	return t.highestBar(home.Name) > t.recovery.Floor
}

// later reports whether another recovery, which may be nil, began after this one.
func (t *takeover) later(other *wire.RetiredCell) bool {
	return other != nil && attemptsOf(other)[0].Floor > attemptsOf(t.recovery)[0].Floor
}

func (t *takeover) highestBar(name string) (bar uint64) {
	for id, a := range t.accounts {
		if t.answers(id) {
			bar = max(bar, a.home(name).GetBar())
		}
	}
	return bar
}

// outranked reports whether the recovery needs a new floor: one above every retired cell's fences, and above every epoch and bar of its homes.
func (t *takeover) outranked() bool {
	floor := t.recovery.Floor
	// A recovery's first floor is above all its cells' fences. By their latest, two could outrank each other for ever.
	if len(t.owed) > 0 && attemptsOf(newestRecovery(t.atlas.Root()))[0].Floor > floor {
		return true
	}
	for _, home := range t.owed {
		if t.holders[home.Name].epoch > floor || t.highestBar(home.Name) > floor {
			return true
		}
		for id, a := range t.accounts {
			if state := a.home(home.Name); state.GetEpoch() >= floor && !t.begun(id, home, state) {
				return true
			}
		}
	}
	return false
}

// begun reports whether a cell's state is that which this very attempt gives a home before its pages.
func (t *takeover) begun(cell group.ID, home *kestrelv1.BackupHome, state *wire.HomeState) bool {
	if cell != t.targetOf(home.Name) || !state.Restoring || state.Epoch != t.recovery.Floor {
		return false
	}
	if home.Lost {
		return awaited(state)
	}
	return filledBy(state, t.recovery.Source, t.recovery.Floor, 0)
}

// cellStep is a step for one cell to take.
type cellStep struct {
	cell group.ID
	*wire.MoveStep
}

// steps lists what cells must do next. There is nothing once the target may be given the homes.
func (t *takeover) steps() []cellStep {
	if steps := t.bars(); len(steps) > 0 {
		return steps
	}
	return t.endMoves()
}

// bars asks each cell about the homes for which it shows no answer yet. The next survey reads the answers.
func (t *takeover) bars() (steps []cellStep) {
	for _, id := range slices.Sorted(maps.Keys(t.accounts)) {
		var names []string
		for _, home := range t.owed {
			if t.accounts[id].home(home.Name).GetBar() < t.recovery.Floor {
				names = append(names, home.Name)
			}
		}
		if len(names) > 0 {
			steps = append(steps, cellStep{id, &wire.MoveStep{Step: wire.MoveStep_BAR, Home: names[0], OtherHomes: names[1:], Epoch: t.recovery.Floor}})
		}
	}
	for _, name := range t.lagging {
		steps = append(steps, cellStep{t.holders[name].cell, &wire.MoveStep{Step: wire.MoveStep_BAR, Home: name, Epoch: t.highestBar(name)}})
	}
	return steps
}

// endMoves leaves no cell with a frozen copy of the homes. It drops each that is older than another, or than a salvage's.
// One that is then left is served where it is. So under one floor a home is served there or by the target, and never by both.
func (t *takeover) endMoves() (steps []cellStep) {
	for _, home := range t.owed {
		var frozen []holder
		newest := claims{}
		for _, id := range slices.Sorted(maps.Keys(t.accounts)) {
			if state := t.accounts[id].home(home.Name); state.GetPhase() == wire.HomeState_FROZEN {
				frozen = append(frozen, holder{cell: id, epoch: state.Epoch, state: state})
				newest.add(home.Name, frozen[len(frozen)-1])
			}
		}
		for _, h := range frozen {
			switch {
			case h.cell != newest[home.Name].cell || t.saved[home.Name].newerThan(h.state):
				steps = append(steps, cellStep{h.cell, &wire.MoveStep{Step: wire.MoveStep_FINISH, Home: home.Name, Epoch: h.epoch}})
			case len(frozen) == 1:
				floor := t.recovery.Floor
				page := &wire.ExportPage{Source: t.recovery.Source, Restore: true, Fence: floor, Revision: max(floor, h.state.Revision+leap)}
				steps = append(steps, cellStep{h.cell, &wire.MoveStep{Step: wire.MoveStep_RESTORE, Home: home.Name, Epoch: floor, Target: h.state.Target, Page: page}})
			}
		}
	}
	return steps
}

// recordHomes enters a target's homes in their new region's map. A lost cell cannot redirect anyone.
func (k *Keeper) recordHomes(ctx context.Context, t *takeover, target group.ID) error {
	return k.Maps.Update(ctx, t.accounts[target].Parent, func(m *wire.Map) (*wire.Change, error) {
		change, epochs := &wire.Change{}, map[string]uint64{}
		for _, home := range m.Homes {
			epochs[home.Name] = home.Epoch
		}
		for _, home := range t.owed {
			if epochs[home.Name] < t.recovery.Floor && t.targetOf(home.Name) == target {
				change.Homes = append(change.Homes, &wire.HomeEntry{Name: home.Name, Group: uint64(target), Epoch: t.recovery.Floor})
			}
		}
		return change, nil
	})
}
