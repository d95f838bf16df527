package backup

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

func TestAMoveBetweenSilentCellsMayHaveEndedEitherWay(t *testing.T) {
	a, b := group.Cell(1, 1), group.Cell(1, 2)
	in := func(phase wire.HomeState_Phase, epoch uint64, to group.ID) []*wire.HomeState {
		return []*wire.HomeState{{Name: "home", Phase: phase, Epoch: epoch, Target: uint64(to), Records: 1}}
	}
	frozen, thawed, moved := in(wire.HomeState_FROZEN, 3, b), in(wire.HomeState_SERVING, 3, 0), in(wire.HomeState_MOVED, 3, b)
	unmoved, arrived := &wire.HomeEntry{Name: "home", Group: uint64(a), Epoch: 1}, &wire.HomeEntry{Name: "home", Group: uint64(b), Epoch: 3}
	announced := []*wire.HomeEntry{{Name: "home", Group: uint64(a), Epoch: 2}, arrived}
	// The plan sees survivor in a, and nothing in b. Once the cell is retired, the other is silent, live, or else retired too.
	for name, test := range map[string]struct {
		survivor     []*wire.HomeState
		mapped       *wire.HomeEntry
		recovered    group.ID
		silent, live cells
		want         string
	}{
		"it may have thawed":           {frozen, unmoved, b, cells{a: frozen}, nil, "held"},
		"and the survivor has gone":    {frozen, unmoved, b, cells{a: nil}, nil, "held"},
		"it may never have frozen":     {in(wire.HomeState_SERVING, 2, 0), unmoved, b, cells{a: nil}, nil, "held"},
		"it had thawed":                {frozen, unmoved, b, nil, cells{a: thawed}, "left alone"},
		"it had left":                  {frozen, unmoved, b, nil, cells{a: moved}, "served"},
		"both are retired":             {frozen, unmoved, b, nil, nil, "served"},
		"a map shows that it arrived":  {frozen, arrived, b, cells{a: frozen}, nil, "served"},
		"no copy, and no news":         {nil, unmoved, a, cells{b: nil}, nil, "left alone"},
		"no copy, and it had arrived":  {nil, unmoved, a, nil, cells{b: thawed}, "left alone"},
		"no copy, and it never left":   {nil, unmoved, a, nil, cells{b: nil}, "closed"},
		"no copy, and it had left":     {nil, unmoved, b, nil, cells{a: moved}, "closed"},
		"its old cell returns with it": {nil, unmoved, b, nil, cells{a: frozen}, "left alone"},
	} {
		look := func(silent, live cells, retired ...*wire.RetiredCell) *survey {
			s := surveyOf(silent, live, []*wire.HomeEntry{test.mapped}, retired...)
			s.atlas.Root().Whereabouts = announced
			s.findHolders()
			return s
		}
		s, plan := look(cells{a: test.survivor, b: nil}, nil), &kestrelv1.RecoveryPlan{}
		require.NoError(t, s.planHomes(s.accounts[test.recovered], plan), name)
		assert.NotEmpty(t, plan.Warnings, name)
		retired := []*wire.RetiredCell{s.retirement(test.recovered, plan)}
		retired[0].Target, retired[0].Floor = uint64(group.Cell(1, 3)), leap
		if test.silent == nil && test.live == nil {
			retired = append(retired, &wire.RetiredCell{Group: uint64(a), Floor: 2 * leap})
		}
		assert.Equal(t, test.want, fate(look(test.silent, test.live, retired...), retired[0], plan), name)
	}
}

func TestAnEarlierReleaseMayHaveMovedAnyHomeToASilentCell(t *testing.T) {
	a, b := group.Cell(1, 1), group.Cell(1, 2)
	under := func(epoch uint64) []*wire.HomeState {
		return []*wire.HomeState{{Name: "home", Phase: wire.HomeState_SERVING, Epoch: epoch, Records: 1}}
	}
	// The plan sees survivor in a, and nothing in b. Once a is retired, b is silent, live, or retired with the salvage's homes.
	for name, test := range map[string]struct {
		survivor     []*wire.HomeState
		traced       bool
		silent, live cells
		salvage      []string
		want         string
	}{
		"its region has seen its homes": {under(1), true, cells{b: nil}, nil, nil, "served"},
		"it may return":                 {under(1), false, cells{b: nil}, nil, nil, "held"},
		"and there is no survivor":      {nil, false, cells{b: nil}, nil, nil, "held"},
		"it returns with the home":      {under(1), false, nil, cells{b: under(2)}, nil, "left alone"},
		"with the only copy":            {nil, false, nil, cells{b: under(2)}, nil, "left alone"},
		"it returns without":            {under(1), false, nil, cells{b: nil}, nil, "served"},
		"and no copy is left":           {nil, false, nil, cells{b: nil}, nil, "closed"},
		"it is recovered with the home": {under(1), false, nil, nil, []string{"home"}, "left alone"},
		"it is recovered without":       {under(1), false, nil, nil, nil, "served"},
	} {
		mapped := []*wire.HomeEntry{{Name: "home", Group: uint64(a), Epoch: 1}}
		s, plan := surveyOf(cells{a: test.survivor, b: nil}, nil, mapped), &kestrelv1.RecoveryPlan{}
		s.atlas.Root().Regions = []*wire.RegionEntry{{Name: "r0", Group: uint64(group.Region(1))}}
		s.atlas.Map(group.Region(1)).Quorums = []*wire.Quorum{{Group: uint64(a)}, {Group: uint64(b), Traced: test.traced}}
		require.NoError(t, s.planHomes(s.accounts[a], plan), name)
		retired := []*wire.RetiredCell{s.retirement(a, plan)}
		retired[0].Target, retired[0].Floor = uint64(group.Cell(1, 3)), leap
		if test.silent == nil && test.live == nil {
			retired = append(retired, &wire.RetiredCell{Group: uint64(b), Floor: 2 * leap, Homes: test.salvage})
		}
		assert.Equal(t, test.want, fate(surveyOf(test.silent, test.live, mapped, retired...), retired[0], plan), name)
	}
}

// The cell's survivor missed the move, and its only note was lost with a region's quorum. Nothing tells this from no move.
func TestAMoveThatEveryMapHasLostIsStillServedTwice(t *testing.T) {
	a, b := group.Cell(1, 1), group.Cell(1, 2)
	mapped := []*wire.HomeEntry{{Name: "home", Group: uint64(a), Epoch: 1}}
	s := surveyOf(cells{a: {{Name: "home", Phase: wire.HomeState_SERVING, Epoch: 1, Records: 1}}, b: nil}, nil, mapped)
	s.atlas.Map(group.Region(1)).Quorums = []*wire.Quorum{{Group: uint64(a), Traced: true}, {Group: uint64(b), Traced: true}}
	plan := &kestrelv1.RecoveryPlan{}
	require.NoError(t, s.planHomes(s.accounts[a], plan))
	retired := s.retirement(a, plan)
	retired.Target, retired.Floor = uint64(group.Cell(1, 3)), leap
	require.Equal(t, "served", fate(surveyOf(cells{b: nil}, nil, mapped, retired), retired, plan))
}

// fate says what a recovery does with its only home.
func fate(s *survey, retired *wire.RetiredCell, plan *kestrelv1.RecoveryPlan) string {
	intake := &kestrelv1.Intake{}
	switch left := s.owed(retired, plan.Homes, intake); {
	case len(left) > 0:
		return map[bool]string{true: "closed", false: "served"}[left[0].Lost]
	case len(intake.Held) > 0:
		return "held"
	}
	return "left alone"
}

func TestASurvivorMayShowAnArrivalThatNeverCommitted(t *testing.T) {
	a, b := group.Cell(1, 1), group.Cell(1, 2)
	in := func(phase wire.HomeState_Phase, epoch uint64, to group.ID, records uint64) []*wire.HomeState {
		return []*wire.HomeState{{Name: "home", Phase: phase, Epoch: epoch, Target: uint64(to), Records: records}}
	}
	at := func(cell group.ID, epoch uint64) *wire.HomeEntry {
		return &wire.HomeEntry{Name: "home", Group: uint64(cell), Epoch: epoch}
	}
	arrival, unfrozen := in(wire.HomeState_SERVING, 3, 0, 2), in(wire.HomeState_SERVING, 2, 0, 1)
	frozen, thawed, moved := in(wire.HomeState_FROZEN, 3, b, 1), in(wire.HomeState_SERVING, 3, 0, 1), in(wire.HomeState_MOVED, 3, b, 0)
	notes := []*wire.HomeEntry{at(a, 2), at(b, 3)}
	// The survivor of b has the arrival. Each outcome is that of a plan for one of the cells.
	for name, test := range map[string]struct {
		old        []*wire.HomeState
		live       bool
		mapped     *wire.HomeEntry
		notes      []*wire.HomeEntry
		ofA, ofB   string
		backupFrom group.ID
	}{
		"its old cell serves it":           {thawed, true, at(a, 1), notes, "", "left out", a},
		"and no map has a note":            {thawed, true, at(a, 1), nil, "", "left out", a},
		"its old cell has it frozen":       {frozen, true, at(a, 1), notes, "", "2 records", b},
		"a survivor has thawed it":         {thawed, false, at(a, 1), notes, "1 records", "left out", a},
		"a map shows the thaw":             {nil, false, at(a, 3), notes, "2 records", "waits", a},
		"nothing is left of its old cell":  {nil, false, at(a, 1), notes, "left out, in doubt", "2 records, in doubt", b},
		"a survivor has it frozen":         {frozen, false, at(a, 1), notes, "waits", "2 records, in doubt", b},
		"and that move was not noted":      {frozen, false, at(a, 1), nil, "waits", "2 records, in doubt", b},
		"a survivor has missed the freeze": {unfrozen, false, at(a, 1), notes, "waits", "2 records, in doubt", b},
		"a survivor has let it go":         {moved, false, at(a, 1), notes, "left out", "2 records", b},
		"a map shows that it arrived":      {frozen, false, at(b, 3), notes, "left out", "2 records", b},
	} {
		look := func() *survey {
			silent, live := cells{b: arrival}, cells{}
			map[bool]cells{false: silent, true: live}[test.live][a] = test.old
			s := surveyOf(silent, live, []*wire.HomeEntry{test.mapped})
			s.atlas.Root().Whereabouts = test.notes
			s.findHolders()
			return s
		}
		outcome := func(cell group.ID) string {
			s, plan, got := look(), &kestrelv1.RecoveryPlan{}, "left out"
			if s.planHomes(s.accounts[cell], plan) != nil {
				return "waits"
			}
			if len(plan.Homes) > 0 {
				got = fmt.Sprint(plan.Homes[0].Records, " records")
			}
			if len(s.retirement(cell, plan).Doubts) > 0 {
				got += ", in doubt"
			}
			return got
		}
		// The cells are visited in no fixed order.
		for range 20 {
			require.Equal(t, test.backupFrom, look().holders["home"].cell, name)
		}
		assert.Equal(t, test.ofB, outcome(b), name)
		if !test.live {
			assert.Equal(t, test.ofA, outcome(a), name)
		}
	}
}

func TestAHeldHomeIsNotServedWhileItsOwnCellMovesIt(t *testing.T) {
	a, b, c := group.Cell(1, 1), group.Cell(1, 2), group.Cell(1, 3)
	retired := &wire.RetiredCell{
		Group: uint64(b), Target: uint64(a), Floor: leap, Homes: []string{"home"}, HomeEpochs: []uint64{3}, Doubts: []*wire.HomeEntry{{Name: "home", Group: uint64(a)}},
	}
	// The one cell was asked before the move, and the other after it.
	s := surveyOf(nil, cells{a: {{Name: "home", Phase: wire.HomeState_MOVED, Epoch: 4, Target: uint64(c)}}, c: nil}, nil, retired)
	intake := &kestrelv1.Intake{}
	require.Empty(t, s.owed(retired, []*kestrelv1.BackupHome{{Name: "home", Records: 1}}, intake))
	require.Equal(t, []string{"home"}, intake.Held)
}

func TestEveryCellThatAMoveWasNotedForIsInDoubt(t *testing.T) {
	a, b, c := group.Cell(1, 1), group.Cell(1, 2), group.Cell(1, 3)
	s := surveyOf(cells{a: nil, b: nil, c: nil}, nil, []*wire.HomeEntry{{Name: "home", Group: uint64(a), Epoch: 1}})
	// The first move was refused before its freeze, so the second has its epoch.
	s.atlas.Root().Whereabouts = []*wire.HomeEntry{
		{Name: "home", Group: uint64(a), Epoch: 1}, {Name: "home", Group: uint64(b), Epoch: 2}, {Name: "home", Group: uint64(c), Epoch: 2},
	}
	s.findHolders()
	for _, cell := range []group.ID{a, b, c} {
		assert.Len(t, s.doubts(cell), 2, cell)
	}
}

func TestAnUnprovenArrivalDoesNotSupersedeTheSalvageOfAThaw(t *testing.T) {
	a, b := group.Cell(1, 1), group.Cell(1, 2)
	serving := []*wire.HomeState{{Name: "home", Phase: wire.HomeState_SERVING, Epoch: 3, Records: 1}}
	planned := func(cell group.ID, silent cells, retired ...*wire.RetiredCell) *wire.RetiredCell {
		s, plan := surveyOf(silent, nil, []*wire.HomeEntry{{Name: "home", Group: uint64(a), Epoch: 1}}, retired...), &kestrelv1.RecoveryPlan{}
		s.atlas.Root().Whereabouts = []*wire.HomeEntry{{Name: "home", Group: uint64(a), Epoch: 2}, {Name: "home", Group: uint64(b), Epoch: 3}}
		s.findHolders()
		require.NoError(t, s.planHomes(s.accounts[cell], plan))
		return s.retirement(cell, plan)
	}
	thaw := planned(a, cells{a: serving, b: serving})
	require.Equal(t, []string{"home"}, thaw.Homes)
	require.Empty(t, planned(b, cells{b: serving}, thaw).Homes)

	arrival := planned(b, cells{a: nil, b: serving})
	require.Equal(t, []string{"home"}, arrival.Homes)
	require.Equal(t, []string{"home"}, planned(a, cells{a: serving}, arrival).Homes)
}

func TestARecoveryForwardsNoUnprovenArrival(t *testing.T) {
	a, b, lost := group.Cell(1, 1), group.Cell(1, 2), group.Cell(1, 3)
	in := func(phase wire.HomeState_Phase, to group.ID) []*wire.HomeState {
		return []*wire.HomeState{{Name: "home", Phase: phase, Epoch: 3, Target: uint64(to)}}
	}
	for name, test := range map[string]struct {
		old          wire.HomeState_Phase
		mapped, want group.ID
		epoch        uint64
	}{
		"the move may be called off":   {wire.HomeState_FROZEN, a, a, 1},
		"a map missed the move before": {wire.HomeState_FROZEN, lost, a, 2},
		"its old cell has let go":      {wire.HomeState_MOVED, a, b, 3},
	} {
		mapped := []*wire.HomeEntry{{Name: "home", Group: uint64(test.mapped), Epoch: 1}}
		s := surveyOf(cells{b: in(wire.HomeState_SERVING, 0), lost: nil}, cells{a: in(test.old, b)}, mapped)
		placed := surveyOf(nil, nil, mapped, s.retirement(lost, &kestrelv1.RecoveryPlan{})).atlas.Homes()["home"]
		assert.Equal(t, test.want, group.ID(placed.Group), name)
		assert.Equal(t, test.epoch, placed.Epoch, name)
	}
}
