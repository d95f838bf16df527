package backup

import (
	"errors"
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

func TestHolderOfAMovingHome(t *testing.T) {
	a, b, c := group.Cell(1, 1), group.Cell(1, 2), group.Cell(1, 3)
	in := func(phase wire.HomeState_Phase, epoch uint64, target group.ID) *wire.HomeState {
		return &wire.HomeState{Name: "home", Phase: phase, Epoch: epoch, Target: uint64(target)}
	}
	const serving, frozen, moved, installing = wire.HomeState_SERVING, wire.HomeState_FROZEN, wire.HomeState_MOVED, wire.HomeState_INSTALLING
	type states = map[group.ID]*wire.HomeState
	for name, test := range map[string]struct {
		states  states
		cell    group.ID
		hasCopy bool
	}{
		"on its way":                       {states{a: in(frozen, 1, b), b: in(installing, 1, 0)}, a, true},
		"arrived, not yet dropped":         {states{a: in(frozen, 1, b), b: in(serving, 1, 0)}, b, true},
		"called off":                       {states{a: in(serving, 1, 0), b: in(wire.HomeState_REFUSED, 1, 0)}, a, true},
		"arrived after its cell was asked": {states{a: in(moved, 1, b), b: in(installing, 1, 0)}, b, false},
		"a survivor missed its departure":  {states{a: in(serving, 0, 0), c: in(serving, 2, 0)}, c, true},
		"served and left since the freeze": {states{a: in(frozen, 1, b), b: in(installing, 3, 0)}, b, false},
		"called off, and tried again":      {states{a: in(frozen, 1, b), b: in(wire.HomeState_REFUSED, 2, 0)}, a, true},
		"left for a cell that is lost":     {states{a: in(moved, 1, c)}, c, false},
	} {
		s := &survey{accounts: map[group.ID]*account{}}
		for id, state := range test.states {
			s.accounts[id] = &account{stats: &wire.Stats{Homes: []*wire.HomeState{state}}}
		}
		s.findHolders()
		require.Equal(t, test.cell, s.holders["home"].cell, name)
		require.Equal(t, test.hasCopy, s.holders["home"].state != nil, name)
	}
}

func TestRecoveryInMidChangeOfVoters(t *testing.T) {
	a := &account{Placed: directory.Placed{Quorum: &wire.Quorum{}}, echoes: map[string]*wire.Echo{}}
	status := &wire.ReplicaStatus{Applied: 9, Standing: true}
	for site, hasDisk := range map[string]bool{"leaving": true, "a": true, "b": true, "c": false, "d": false, "joining": false} {
		status.Peers = append(status.Peers, &wire.ReplicaStatus_Peer{Site: site, Voter: true, Joining: site == "joining"})
		if a.echoes[site] = (&wire.Echo{}); hasDisk {
			a.echoes[site].Status = status
		}
	}
	_, err := checkGone(a)
	require.NoError(t, err)
}

func TestRecoveryRefusesWhileAMajorityIsPossible(t *testing.T) {
	// Each voter is standing, rebooted, empty, behind its mark (o), long gone, or was heard a moment ago (?).
	for voters, refusal := range map[string]string{
		"sssgg": "can elect", "srrrg": "can elect", "rrree": "can elect", "ssgg?": "could still answer", "s??": "could still answer",
		"ssggg": "", "ssrgg": "", "sseee": "", "ssooo": "", "rrreg": "", "ggggg": "", "sgg": "", "rrg": "",
	} {
		a := &account{Placed: directory.Placed{Quorum: &wire.Quorum{}}, echoes: map[string]*wire.Echo{}}
		var peers []*wire.ReplicaStatus_Peer
		for i, kind := range voters {
			peer := &wire.ReplicaStatus_Peer{Site: string(rune('a' + i)), Voter: true}
			if kind == 'g' {
				peer.SilentMs = uint64(goneAfter.Milliseconds())
			}
			a.Voters, peers = append(a.Voters, peer.Site), append(peers, peer)
		}
		for i, kind := range voters {
			switch kind {
			case 's', 'r':
				a.echoes[a.Voters[i]] = &wire.Echo{Status: &wire.ReplicaStatus{Applied: 9, Standing: kind == 's', Peers: peers}}
			case 'o':
				a.echoes[a.Voters[i]] = &wire.Echo{Status: &wire.ReplicaStatus{Applied: 5, Forgetful: true, Peers: peers}}
			case 'e':
				a.echoes[a.Voters[i]] = &wire.Echo{}
			}
		}
		if _, err := checkGone(a); refusal == "" {
			require.NoError(t, err, voters)
		} else {
			require.ErrorContains(t, err, refusal, voters)
		}
	}
}

func TestARecoveryTakesTheNewestCopyThatSurvives(t *testing.T) {
	a, b, c := group.Cell(1, 1), group.Cell(1, 2), group.Cell(1, 3)
	// A copy has one record more than its epoch.
	in := func(phase wire.HomeState_Phase, epoch uint64, target group.ID) *wire.HomeState {
		return &wire.HomeState{Name: "home", Phase: phase, Epoch: epoch, Target: uint64(target), Records: epoch + 1}
	}
	at := func(cell group.ID, epoch uint64) *wire.HomeEntry {
		return &wire.HomeEntry{Name: "home", Group: uint64(cell), Epoch: epoch}
	}
	const serving, frozen, moved, refused = wire.HomeState_SERVING, wire.HomeState_FROZEN, wire.HomeState_MOVED, wire.HomeState_REFUSED
	const leftOut, lost = -1, 0
	closed := &wire.HomeState{Name: "home", Phase: wire.HomeState_INSTALLING, Epoch: leap, Restoring: true, Source: lostRecords}
	salvaged := []*wire.RetiredCell{{Group: uint64(b), Target: uint64(c), Floor: leap, Homes: []string{"home"}, HomeEpochs: []uint64{2}}}
	redirected := []*wire.RetiredCell{{Group: uint64(c), Target: uint64(b), Floor: leap, Homes: []string{"home"}, HomeEpochs: []uint64{2}}}
	notSalvaged := []*wire.RetiredCell{{Group: uint64(b), Target: uint64(c), Floor: leap, LostHomes: []string{"home"}}}
	type states = map[group.ID]*wire.HomeState
	// The silent cells are recovered.
	for name, test := range map[string]struct {
		silent, live states
		mapped       *wire.HomeEntry
		retired      []*wire.RetiredCell
		records      int
	}{
		"away and back":                 {states{a: in(serving, 1, 0)}, states{b: in(moved, 3, a)}, at(a, 3), nil, 2},
		"a move that was called off":    {states{a: in(serving, 1, 0)}, states{b: in(refused, 2, 0)}, at(a, 2), nil, 2},
		"called off three times":        {states{a: in(frozen, 2, b)}, states{b: in(refused, 4, 0)}, at(a, 1), nil, 3},
		"on its way back":               {states{a: in(serving, 1, 0)}, states{b: in(frozen, 3, a)}, at(b, 2), nil, 4},
		"served elsewhere":              {states{a: in(serving, 1, 0)}, states{b: in(serving, 2, 0)}, at(b, 2), nil, leftOut},
		"between two live cells":        {states{a: in(serving, 1, 0)}, states{b: in(moved, 3, c), c: nil}, at(b, 2), nil, leftOut},
		"no copy":                       {states{a: nil}, states{b: in(moved, 2, a)}, at(a, 2), nil, lost},
		"only its old cell has it":      {states{a: nil, b: in(serving, 1, 0)}, nil, at(a, 2), nil, 2},
		"its new cell has no copy":      {states{a: in(frozen, 2, b), b: nil}, nil, at(b, 2), nil, 3},
		"a salvage has it":              {states{a: in(frozen, 2, b)}, nil, at(b, 2), salvaged, leftOut},
		"a salvage has it, unmapped":    {states{a: in(frozen, 2, b)}, nil, at(a, 1), salvaged, leftOut},
		"frozen before it was salvaged": {states{a: in(frozen, 2, b), b: nil}, nil, at(a, 1), redirected, leftOut},
		"only a salvage knows it left":  {states{a: in(serving, 1, 0)}, nil, at(a, 1), salvaged, leftOut},
		"arrived from a salvaged cell":  {states{a: in(serving, 2, 0)}, nil, at(a, 2), salvaged, 3},
		"later than a salvage":          {states{a: in(serving, 3, 0)}, states{b: in(moved, 5, a)}, at(a, 5), redirected, 4},
		"its new cell's salvage lacked": {states{a: in(serving, 1, 0)}, nil, at(b, 2), notSalvaged, 2},
		"closed for want of this copy":  {states{a: in(serving, 1, 0)}, states{c: closed}, at(c, leap), notSalvaged, 2},
	} {
		s := &survey{accounts: map[group.ID]*account{}, atlas: directory.Atlas{
			{Group: uint64(group.Root), Retired: test.retired}, {Group: uint64(group.Region(1)), Homes: []*wire.HomeEntry{test.mapped}},
		}}
		for silence, cells := range map[error]states{errors.New("no majority"): test.silent, nil: test.live} {
			for id, state := range cells {
				s.accounts[id] = &account{Placed: directory.Placed{ID: id}, silence: silence}
				if state != nil {
					s.accounts[id].stats = &wire.Stats{Homes: []*wire.HomeState{state}}
				}
			}
		}
		s.findHolders()
		plan, records := &kestrelv1.RecoveryPlan{}, leftOut
		require.NoError(t, s.planHomes(slices.Sorted(maps.Keys(test.silent)), plan), name)
		if len(plan.Homes) > 0 {
			records = int(plan.Homes[0].Records)
		}
		assert.Equal(t, test.records, records, name)
	}
}
