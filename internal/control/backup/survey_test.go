package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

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
