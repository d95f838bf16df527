package permit

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/wire"
)

func TestOnlyARegionThatAloneIsSilentLosesItsPatience(t *testing.T) {
	const lastRenewal = 5 * time.Second
	for name, c := range map[string]struct {
		renew, stop, answers string
		gone                 bool
	}{
		"a region is dark":             {renew: "a1 b1 b2 b3 c1", stop: "b1 b2 b3", gone: true},
		"the third region has answers": {renew: "a1 b1 b2 b3", stop: "b1 b2 b3", answers: "c1", gone: true},
		"one of its nodes renews":      {renew: "a1 b1 b2 b3 b4 c1", stop: "b1 b2 b3"},
		"only its controllers stall":   {renew: "a1 b1 b2 b3 c1", stop: "b1 b2 b3", answers: "b1"},
		"two nodes are too few":        {renew: "a1 b1 b2 c1", stop: "b1 b2"},
		"the whole backbone stalls":    {renew: "a1 b1 b2 b3 c1", stop: "b1 b2 b3 c1"},
	} {
		sponsor := NewSponsor(nowhere{}, nil, initial, rand.New(rand.NewPCG(1, 2)))
		now := time.Duration(0)
		for ; sponsor.Withdrawals == 0; now += 10 * time.Millisecond {
			for i, node := range strings.Fields(c.renew) {
				if now%period == 0 && (now <= lastRenewal || !strings.Contains(c.stop, node)) {
					sponsor.Receive(now, node, &wire.SponsorMessage{
						Sessions: []uint64{uint64(i)}, Sequences: []uint64{uint64(now/period) + 1},
						TtlsMs: []uint32{1700}, PatienceMs: []uint32{6000}, Blocked: []bool{false},
					})
				}
			}
			if c.answers != "" && now%touchGap == 0 {
				sponsor.Hear(now, c.answers)
			}
			sponsor.Advance(now, Input{})
		}
		if c.gone {
			require.Less(t, now-lastRenewal, 2100*time.Millisecond, name)
		} else {
			require.Greater(t, now-lastRenewal, mostPatience-mostHold, name)
		}
	}
}

func TestAGapInItsOwnRegionHidesNoDarkOneFromASponsor(t *testing.T) {
	for site, gone := range map[string]bool{"a9": true, "c9": false} {
		sponsor := NewSponsor(nowhere{}, nil, initial, nil)
		sponsor.Site = site
		dark := hearing{region: "b", at: 5 * time.Second}
		sponsor.hearings = []hearing{{region: "a", since: 6 * time.Second, at: 7 * time.Second}, dark, {region: "c", at: 7 * time.Second}}
		require.Equal(t, gone, sponsor.outlasted(dark), site)
	}
}

// playDarkRegion has region b's three nodes fall silent at 5 s, and one of them come back at some time.
func playDarkRegion(patienceMs uint32, backAt time.Duration) (warnedAt, withdrawnAt time.Duration) {
	sponsor := NewSponsor(nowhere{}, nil, initial, rand.New(rand.NewPCG(1, 2)))
	for now := time.Duration(0); ; now += 10 * time.Millisecond {
		for i, node := range strings.Fields("a1 b1 b2 b3 c1") {
			if now%period == 0 && (now <= 5*time.Second || node[0] != 'b') {
				sponsor.Receive(now, node, &wire.SponsorMessage{
					Sessions: []uint64{uint64(i)}, Sequences: []uint64{uint64(now/period) + 1},
					TtlsMs: []uint32{1700}, PatienceMs: []uint32{patienceMs}, Blocked: []bool{false},
				})
			}
		}
		if now >= backAt {
			sponsor.Hear(now, "b1")
		}
		if sponsor.Advance(now, Input{}); sponsor.Warnings == 0 {
			warnedAt = now
		}
		if sponsor.Withdrawals > 0 {
			return warnedAt, now
		}
	}
}

func TestADarkRegionIsToldOfAsEarlyWhateverItsNodesHaveAskedFor(t *testing.T) {
	calmWarning, calmWithdrawal := playDarkRegion(0, Never)
	warning, withdrawal := playDarkRegion(6000, Never)
	require.Equal(t, calmWarning, warning)
	require.Equal(t, calmWithdrawal, withdrawal)
}

func TestARegionThatIsHeardJustInTimeHasItsPatienceBack(t *testing.T) {
	_, withdrawal := playDarkRegion(6000, 6420*time.Millisecond)
	require.Equal(t, 5*time.Second+mostPatience-mostHold, withdrawal)
}
