package backup

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

// cells lists what each cell has.
type cells map[group.ID][]*wire.HomeState

func surveyOf(silent, live cells, mapped []*wire.HomeEntry, retired ...*wire.RetiredCell) *survey {
	s := &survey{accounts: map[group.ID]*account{}, atlas: directory.Atlas{
		{Group: uint64(group.Root), Retired: retired}, {Group: uint64(group.Region(1)), Homes: mapped},
	}}
	for silence, some := range map[error]cells{errors.New("no majority"): silent, nil: live} {
		for id, homes := range some {
			s.accounts[id] = &account{Placed: directory.Placed{ID: id, Quorum: &wire.Quorum{}}, silence: silence, stats: &wire.Stats{Homes: homes}}
		}
	}
	s.findHolders()
	return s
}

func mappedTo(cell group.ID, epoch uint64) []*wire.HomeEntry {
	return []*wire.HomeEntry{{Name: "home", Group: uint64(cell), Epoch: epoch}}
}

// copyOf has as many records as its revision.
func copyOf(phase wire.HomeState_Phase, epoch uint64, to group.ID, revision uint64) []*wire.HomeState {
	return []*wire.HomeState{{Name: "home", Phase: phase, Epoch: epoch, Target: uint64(to), Revision: revision, Records: revision}}
}

// fate says what a recovery does next with its only home.
func fate(s *survey, recovery *wire.RetiredCell, homes ...*kestrelv1.BackupHome) string {
	intake := &kestrelv1.Intake{}
	switch t := newTakeover(s, recovery, order{homes: homes}, intake); {
	case len(intake.Held) > 0:
		return "held"
	case len(intake.Superseded) > 0:
		return "superseded"
	case len(t.owed) == 0:
		return "left alone"
	case t.outranked():
		return "under a new floor"
	case len(t.steps()) > 0:
		return t.steps()[0].Step.String()
	}
	return "filled"
}

// The survivor of a missed the move to b, and no map has it. Nothing tells this from no move.
func TestAMoveThatEveryMapHasLostIsServedOnce(t *testing.T) {
	a, b, target := group.Cell(1, 1), group.Cell(1, 2), group.Cell(1, 3)
	unmoved, mapped := copyOf(wire.HomeState_SERVING, 1, 0, 1), mappedTo(a, 1)
	plan := &kestrelv1.RecoveryPlan{}
	require.ErrorContains(t, surveyOf(cells{a: unmoved, b: nil}, nil, mapped).planHomes([]group.ID{a}, plan), "admin recover-cell cell-1-1 cell-1-2")

	// The home may also reach b after the plan.
	s := surveyOf(cells{a: unmoved}, cells{b: nil, target: nil}, mapped)
	require.NoError(t, s.planHomes([]group.ID{a}, plan))
	recovery := s.retirements(plan, 9, target)[0]
	recovery.Floor = leap
	barred := []*wire.HomeState{{Name: "home", Phase: wire.HomeState_REFUSED, Bar: leap}}
	for want, s := range map[string]*survey{
		"held":       surveyOf(cells{b: nil}, cells{target: barred}, mapped, recovery),
		"BAR":        surveyOf(nil, cells{b: nil, target: barred}, mapped, recovery),
		"left alone": surveyOf(nil, cells{b: copyOf(wire.HomeState_SERVING, 2, 0, 2), target: barred}, mapped, recovery),
		"filled":     surveyOf(nil, cells{b: barred, target: barred}, mapped, recovery),
	} {
		assert.Equal(t, want, fate(s, recovery, plan.Homes...))
	}
}

func TestACellThatOnlyAHomeNamesMustAnswerToo(t *testing.T) {
	a, unknown := group.Cell(1, 1), group.Cell(1, 2)
	s := surveyOf(cells{a: copyOf(wire.HomeState_MOVED, 2, unknown, 0)}, nil, mappedTo(a, 1))
	require.ErrorContains(t, s.planHomes([]group.ID{a}, &kestrelv1.RecoveryPlan{}), "no majority answers for cell-1-2")
}

func TestCellsThatHaveEachOthersLastCopiesDropNoHome(t *testing.T) {
	a, b := group.Cell(1, 1), group.Cell(1, 2)
	s := surveyOf(cells{
		a: {{Name: "left", Phase: wire.HomeState_SERVING, Epoch: 1, Records: 3}}, b: {{Name: "came", Phase: wire.HomeState_SERVING, Epoch: 1, Records: 4}},
	}, nil, []*wire.HomeEntry{{Name: "left", Group: uint64(b), Epoch: 2}, {Name: "came", Group: uint64(a), Epoch: 2}})
	plan, records := &kestrelv1.RecoveryPlan{}, map[string]uint64{}
	require.NoError(t, s.planHomes([]group.ID{a, b}, plan))
	for _, home := range plan.Homes {
		records[home.Name] = home.Records
	}
	require.Equal(t, map[string]uint64{"left": 3, "came": 4}, records)
}

func TestASurvivorMayShowAnArrivalThatNeverCommitted(t *testing.T) {
	const serving = wire.HomeState_SERVING
	// The order of the cells must not matter.
	for _, pair := range [][2]group.ID{{group.Cell(1, 1), group.Cell(1, 2)}, {group.Cell(1, 2), group.Cell(1, 1)}} {
		a, b := pair[0], pair[1]
		arrival, unfrozen := copyOf(serving, 3, 0, 2), copyOf(serving, 2, 0, 1)
		frozen, thawed, moved := copyOf(wire.HomeState_FROZEN, 3, b, 2), copyOf(serving, 3, 0, 3), copyOf(wire.HomeState_MOVED, 3, b, 0)
		// The survivor of b has the arrival.
		for name, test := range map[string]struct {
			old    []*wire.HomeState
			live   bool
			mapped []*wire.HomeEntry
			saved  string
			from   group.ID
		}{
			"its old cell serves it":           {thawed, true, mappedTo(a, 1), "", a},
			"and has taken no write since":     {copyOf(serving, 3, 0, 1), true, mappedTo(a, 1), "", a},
			"its old cell has it frozen":       {frozen, true, mappedTo(a, 1), "2", b},
			"a survivor has thawed it":         {thawed, false, mappedTo(a, 1), "3", a},
			"a map shows the thaw":             {nil, false, mappedTo(a, 3), "2", b},
			"nothing is left of its old cell":  {nil, false, mappedTo(a, 1), "2", b},
			"a survivor has it frozen":         {frozen, false, mappedTo(a, 1), "2", b},
			"a survivor has missed the freeze": {unfrozen, false, mappedTo(a, 1), "2", b},
			"a survivor has let it go":         {moved, false, mappedTo(a, 1), "2", b},
			"a map shows that it arrived":      {frozen, false, mappedTo(b, 3), "2", b},
		} {
			silent, live := cells{b: arrival}, cells{}
			map[bool]cells{false: silent, true: live}[test.live][a] = test.old
			s, plan, saved := surveyOf(silent, live, test.mapped), &kestrelv1.RecoveryPlan{}, ""
			assert.Equal(t, test.from, s.holders["home"].saved().cell, name)
			require.NoError(t, s.planHomes(slices.Sorted(maps.Keys(silent)), plan), name)
			for _, home := range plan.Homes {
				saved = fmt.Sprint(home.Records)
			}
			assert.Equal(t, test.saved, saved, name)
		}
	}
}

func TestWhenASalvageServesItsCopy(t *testing.T) {
	a, b, target, other := group.Cell(1, 1), group.Cell(1, 2), group.Cell(1, 3), group.Cell(1, 4)
	const serving, frozen, refused = wire.HomeState_SERVING, wire.HomeState_FROZEN, wire.HomeState_REFUSED
	barred := func(homes []*wire.HomeState) []*wire.HomeState {
		homes[0].Bar = leap
		return homes
	}
	closed := func(phase wire.HomeState_Phase) []*wire.HomeState {
		return []*wire.HomeState{{Name: "home", Phase: phase, Epoch: 2 * leap, Restoring: phase == wire.HomeState_INSTALLING, Source: lostRecords}}
	}
	lostThere := &wire.RetiredCell{Group: uint64(b), Target: uint64(other), Floor: 2 * leap, LostHomes: []string{"home"}}
	savedThere := &wire.RetiredCell{Group: uint64(b), Target: uint64(other), Floor: 2 * leap, Homes: []string{"home"}, HomeEpochs: []uint64{3}}
	redirected := &wire.RetiredCell{Group: uint64(b), Target: uint64(other), Floor: 2 * leap, Abandoned: []*wire.RetiredCell{{Floor: leap / 2}}}
	// The salvage of a has the copy of epoch 2 and revision 5.
	for name, test := range map[string]struct {
		silent, live cells
		mapped       []*wire.HomeEntry
		other        *wire.RetiredCell
		want         string
	}{
		"its own":                        {nil, nil, mappedTo(a, 2), nil, "filled"},
		"an unrelated cell is silent":    {cells{b: nil}, nil, mappedTo(a, 2), nil, "held"},
		"a stale map names a silent one": {cells{b: nil}, nil, mappedTo(b, 1), nil, "held"},
		"its new cell may return":        {cells{b: nil}, nil, mappedTo(b, 3), nil, "held"},
		"a later survivor has appeared":  {cells{b: copyOf(serving, 3, 0, 6)}, nil, mappedTo(a, 2), nil, "held"},
		"its new cell has returned":      {nil, cells{b: copyOf(serving, 3, 0, 6)}, mappedTo(b, 3), nil, "left alone"},
		"it moves between live cells":    {nil, cells{b: copyOf(wire.HomeState_MOVED, 4, other, 0), other: nil}, mappedTo(a, 2), nil, "left alone"},
		"an older copy is frozen":        {nil, cells{b: barred(copyOf(frozen, 2, a, 4))}, mappedTo(a, 2), nil, "FINISH"},
		"as good a copy is frozen":       {nil, cells{b: barred(copyOf(frozen, 2, a, 5))}, mappedTo(a, 2), nil, "RESTORE"},
		"a later copy is frozen":         {nil, cells{b: barred(copyOf(frozen, 4, a, 6))}, mappedTo(a, 2), nil, "RESTORE"},
		"its new cell is retired":        {nil, nil, mappedTo(b, 3), lostThere, "under a new floor"},
		"an earlier one was redirected":  {nil, nil, mappedTo(b, 1), redirected, "filled"},
		"closed since":                   {nil, cells{other: closed(wire.HomeState_INSTALLING)}, mappedTo(other, 2*leap), lostThere, "under a new floor"},
		"closed, and called off":         {nil, cells{other: closed(refused)}, mappedTo(other, 2*leap), lostThere, "under a new floor"},
		"its target has refused it":      {nil, cells{target: copyOf(refused, leap, 0, 0)}, mappedTo(a, 2), nil, "under a new floor"},
		"a later salvage has it":         {nil, nil, mappedTo(b, 3), savedThere, "superseded"},
	} {
		recovery := &wire.RetiredCell{Group: uint64(a), Target: uint64(target), Floor: leap, Homes: []string{"home"}, HomeEpochs: []uint64{2}, HomeRevisions: []uint64{5}}
		retired, live := []*wire.RetiredCell{recovery}, cells{target: barred(copyOf(refused, 0, 0, 0))}
		if test.other == redirected {
			retired = []*wire.RetiredCell{redirected, recovery}
		} else if test.other != nil {
			retired = append(retired, test.other)
		}
		maps.Copy(live, test.live)
		assert.Equal(t, test.want, fate(surveyOf(test.silent, live, test.mapped, retired...), recovery, &kestrelv1.BackupHome{Name: "home"}), name)
	}
}

func TestASalvageEndsAlthoughTheWordOnAHomeLeadsNowhere(t *testing.T) {
	b := group.Cell(1, 2)
	s := surveyOf(nil, cells{b: {{Name: "home", Phase: wire.HomeState_REFUSED, Epoch: 4}}}, []*wire.HomeEntry{{Name: "home", Group: uint64(b), Epoch: 2}})
	r := &reading{send: func(*kestrelv1.BackupFrame) error { return nil }, saved: map[string]bool{}, summary: &kestrelv1.BackupSummary{}}
	require.NoError(t, r.sweep(t.Context(), s, []string{"home"}, true))
	require.Empty(t, r.saved, "the home may only be on its way")
	s.disbelieveWord()
	require.NoError(t, r.sweep(t.Context(), s, []string{"home"}, true))
	require.True(t, r.summary.Homes[0].Lost)
	require.Contains(t, r.summary.Warnings[0], "loses ALL")
}

func TestARetiredCellLeavesWordOfTheHomesThatLeftIt(t *testing.T) {
	a, b := group.Cell(1, 1), group.Cell(1, 2)
	mapped := []*wire.HomeEntry{{Name: "moved", Group: uint64(a)}, {Name: "own", Group: uint64(a)}}
	s := surveyOf(cells{a: {{Name: "own", Phase: wire.HomeState_SERVING}}}, cells{b: {{Name: "moved", Phase: wire.HomeState_SERVING, Epoch: 1}}}, mapped)
	homes := surveyOf(nil, nil, mapped, &wire.RetiredCell{Group: uint64(a), Forwards: s.forwards()}).atlas.Homes()
	require.Equal(t, uint64(b), homes["moved"].Group)
	require.Equal(t, uint64(a), homes["own"].Group)
}

// A map cannot take back its word on an epoch, and the move may yet be called off.
func TestARecoveryForwardsNoSurvivorsArrival(t *testing.T) {
	a, b, lost := group.Cell(1, 1), group.Cell(1, 2), group.Cell(1, 3)
	for _, old := range []wire.HomeState_Phase{wire.HomeState_FROZEN, wire.HomeState_MOVED} {
		s := surveyOf(cells{b: copyOf(wire.HomeState_SERVING, 3, 0, 1), lost: nil}, cells{a: copyOf(old, 3, b, 1)}, mappedTo(lost, 1))
		assert.Empty(t, s.forwards(), old)
	}
	s := surveyOf(cells{lost: nil}, cells{a: copyOf(wire.HomeState_FROZEN, 3, b, 1), b: nil}, mappedTo(lost, 1))
	assert.Equal(t, mappedTo(a, 2), s.forwards())
}
