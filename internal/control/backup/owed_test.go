package backup

import (
	"errors"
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
			s.accounts[id] = &account{Placed: directory.Placed{ID: id}, silence: silence, stats: &wire.Stats{Homes: homes}}
		}
	}
	s.findHolders()
	return s
}

func TestCellsThatWaitForEachOtherDropNoHome(t *testing.T) {
	a, b := group.Cell(1, 1), group.Cell(1, 2)
	s := surveyOf(cells{
		a: {{Name: "left", Phase: wire.HomeState_SERVING, Epoch: 1, Records: 3}}, b: {{Name: "came", Phase: wire.HomeState_SERVING, Epoch: 1, Records: 4}},
	}, nil, []*wire.HomeEntry{{Name: "left", Group: uint64(b), Epoch: 2}, {Name: "came", Group: uint64(a), Epoch: 2}})
	plan, records := &kestrelv1.RecoveryPlan{}, map[string]uint64{}
	require.NoError(t, s.planHomes(s.accounts[a], plan))
	for _, home := range plan.Homes {
		records[home.Name] = home.Records
	}
	require.Equal(t, map[string]uint64{"left": 3, "came": 4}, records)
}

func TestWhenASalvageServesItsCopy(t *testing.T) {
	a, b, target, other := group.Cell(1, 1), group.Cell(1, 2), group.Cell(1, 3), group.Cell(1, 4)
	in := func(phase wire.HomeState_Phase, epoch uint64, to group.ID) []*wire.HomeState {
		return []*wire.HomeState{{Name: "home", Phase: phase, Epoch: epoch, Target: uint64(to)}}
	}
	closed := func(phase wire.HomeState_Phase) []*wire.HomeState {
		return []*wire.HomeState{{Name: "home", Phase: phase, Epoch: 2 * leap, Restoring: phase == wire.HomeState_INSTALLING, Source: lostRecords}}
	}
	const serving, frozen, refused = wire.HomeState_SERVING, wire.HomeState_FROZEN, wire.HomeState_REFUSED
	lostThere := &wire.RetiredCell{Group: uint64(b), Floor: 2 * leap, LostHomes: []string{"home"}}
	savedThere := &wire.RetiredCell{Group: uint64(b), Floor: 2 * leap, Homes: []string{"home"}, HomeEpochs: []uint64{3}}
	redirected := &wire.RetiredCell{Group: uint64(b), Floor: 2 * leap, Abandoned: []*wire.RetiredCell{{Floor: leap / 2}}}
	// The salvage of a has the copy of epoch 2.
	for name, test := range map[string]struct {
		silent, live cells
		cell         group.ID
		epoch        uint64
		later        *wire.RetiredCell
		want         string
	}{
		"its own":                       {nil, nil, a, 2, nil, "now"},
		"a stale map names its old one": {cells{b: nil}, nil, b, 1, nil, "now"},
		"from a silent cell's freeze":   {cells{b: in(frozen, 2, a)}, nil, b, 1, nil, "now"},
		"its new cell may return":       {cells{b: nil}, nil, b, 3, nil, "held"},
		"a later survivor has appeared": {cells{b: in(serving, 3, 0)}, nil, a, 2, nil, "held"},
		"its new cell has returned":     {nil, cells{b: in(serving, 3, 0)}, b, 3, nil, "served"},
		"its new cell is retired":       {nil, nil, b, 3, lostThere, "under a new floor"},
		"an earlier one was redirected": {nil, nil, b, 1, redirected, "now"},
		"closed since":                  {nil, cells{other: closed(wire.HomeState_INSTALLING)}, other, 2 * leap, lostThere, "under a new floor"},
		"closed, and called off":        {nil, cells{other: closed(refused)}, other, 2 * leap, lostThere, "under a new floor"},
		"its target was barred":         {nil, cells{target: in(refused, leap, 0)}, a, 2, nil, "under a new floor"},
		"a later salvage has it":        {nil, nil, b, 3, savedThere, "superseded"},
	} {
		retired := []*wire.RetiredCell{{Group: uint64(a), Target: uint64(target), Floor: leap, Homes: []string{"home"}, HomeEpochs: []uint64{2}}}
		if test.later != nil {
			retired = append(retired, test.later)
		}
		s := surveyOf(test.silent, test.live, []*wire.HomeEntry{{Name: "home", Group: uint64(test.cell), Epoch: test.epoch}}, retired...)
		intake, got := &kestrelv1.Intake{}, "served"
		switch left := s.owed(retired[0], []*kestrelv1.BackupHome{{Name: "home"}}, intake); {
		case len(left) > 0 && s.outranked(retired[0], left[0]):
			got = "under a new floor"
		case len(left) > 0:
			got = "now"
		case len(intake.Held) > 0:
			got = "held"
		case len(intake.Superseded) > 0:
			got = "superseded"
		}
		assert.Equal(t, test.want, got, name)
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

func TestARecoveryServesNoHomeThatASilentCellMayServe(t *testing.T) {
	a, b := group.Cell(1, 1), group.Cell(1, 2)
	serving := []*wire.HomeState{{Name: "home", Phase: wire.HomeState_SERVING, Epoch: 1, Records: 1}}
	frozen := []*wire.HomeState{{Name: "home", Phase: wire.HomeState_FROZEN, Epoch: 2, Target: uint64(b), Records: 1}}
	announced := []*wire.HomeEntry{{Name: "home", Group: uint64(a), Epoch: 1}, {Name: "home", Group: uint64(b), Epoch: 2}}
	for name, test := range map[string]struct {
		silent, live cells
		whereabouts  []*wire.HomeEntry
		recovered    group.ID
		want         string
	}{
		"no move":                     {cells{a: serving, b: nil}, nil, nil, a, "saved"},
		"the survivor missed it":      {cells{a: serving, b: nil}, nil, announced, a, "refused"},
		"the survivor saw the freeze": {cells{a: frozen, b: nil}, nil, nil, a, "refused"},
		"its target goes first":       {cells{a: serving, b: nil}, nil, announced, b, "saved"},
		"it never reached its target": {cells{a: serving}, cells{b: nil}, announced, a, "saved"},
		"it never left":               {cells{b: nil}, cells{a: serving}, announced, b, "left out"},
		"its old cell may return":     {cells{a: nil, b: nil}, nil, announced, b, "left out"},
		"its target may return":       {cells{a: nil, b: nil}, nil, announced, a, "left out"},
	} {
		s := surveyOf(test.silent, test.live, []*wire.HomeEntry{{Name: "home", Group: uint64(a), Epoch: 1}})
		s.atlas.Root().Whereabouts = test.whereabouts
		s.findHolders()
		plan, got := &kestrelv1.RecoveryPlan{}, "left out"
		if err := s.planHomes(s.accounts[test.recovered], plan); err != nil {
			got = "refused"
		} else if len(plan.Homes) > 0 {
			got = map[bool]string{true: "closed", false: "saved"}[plan.Homes[0].Lost]
		}
		assert.Equal(t, test.want, got, name)
	}
}

func TestARetiredCellLeavesWordOfTheHomesThatLeftIt(t *testing.T) {
	a, b := group.Cell(1, 1), group.Cell(1, 2)
	mapped := []*wire.HomeEntry{{Name: "moved", Group: uint64(a)}, {Name: "own", Group: uint64(a)}}
	s := surveyOf(cells{a: {{Name: "own", Phase: wire.HomeState_SERVING}}}, cells{b: {{Name: "moved", Phase: wire.HomeState_SERVING, Epoch: 1}}}, mapped)
	homes := surveyOf(nil, nil, mapped, &wire.RetiredCell{Group: uint64(a), Forwards: s.forwards(a)}).atlas.Homes()
	require.Equal(t, uint64(b), homes["moved"].Group)
	require.Equal(t, uint64(a), homes["own"].Group)
}
