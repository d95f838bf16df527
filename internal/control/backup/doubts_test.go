package backup

import (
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
		intake, got := &kestrelv1.Intake{}, "left alone"
		if left := look(test.silent, test.live, retired...).owed(retired[0], plan.Homes, intake); len(left) > 0 {
			got = map[bool]string{true: "closed", false: "served"}[left[0].Lost]
		} else if len(intake.Held) > 0 {
			got = "held"
		}
		assert.Equal(t, test.want, got, name)
	}
}
