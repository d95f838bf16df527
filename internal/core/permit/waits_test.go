package permit

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestANeighbourTakesBackNoPatienceThatTheOwnNodeHasAskedFor(t *testing.T) {
	var asked patienceAsked
	require.Equal(t, 4*time.Second, asked.take(0, "own", 4*time.Second))
	require.Equal(t, 4*time.Second, asked.take(time.Second, "neighbour", 0))
	require.Equal(t, 2*time.Second, asked.take(2*time.Second, "own", 2*time.Second))
	require.Zero(t, asked.take(2*time.Second+touchEvery, "neighbour", 0), "the session has left the node that asked")
}

func TestASessionThatOpensAtAPressedNodeAsksForPatienceAtOnce(t *testing.T) {
	const ttl = 1700 * time.Millisecond
	h := NewHolder(nil, nil, rand.New(rand.NewPCG(1, 2)))
	h.ExpectWaits(time.Second, 100*time.Millisecond, 0)
	h.Open(time.Second, 7, ttl, "site")
	h.Renew(time.Second, 7, 1, Blockage{})
	require.Equal(t, 800*time.Millisecond, h.Grace(time.Second, 7))
	h.Renew(time.Second+touchEvery, 7, 2, Blockage{})
	require.Zero(t, h.Grace(time.Second+touchEvery, 7))
}

func TestALongTTLThatCoversAPressedNodesStallsGetsNoMoreTime(t *testing.T) {
	const ttl = 4 * time.Second
	h := NewHolder(nil, nil, rand.New(rand.NewPCG(1, 2)))
	h.ExpectWaits(time.Second, 250*time.Millisecond, 0)
	h.ShareLateness(time.Second)
	h.Open(time.Second, 7, ttl, "site")
	h.Renew(time.Second, 7, 1, Blockage{})
	require.Equal(t, 3700*time.Millisecond, h.session(7).patienceAt(time.Second))
	require.Equal(t, period, h.Grace(time.Second, 7))
}

func TestARenewalThatWaitedOnItsWayFromTheControllerCounts(t *testing.T) {
	var w waits
	first := newRenewal(time.Second, 1, time.Hour)
	w.noteRenewal(first, newRenewal(2*time.Second, 2, time.Hour+time.Second))
	require.Zero(t, w.recent(2*time.Second), "it was only sent later")
	w.noteRenewal(first, newRenewal(2*time.Second, 2, time.Hour+period))
	require.Equal(t, time.Second-period, w.recent(2*time.Second))
	require.Zero(t, w.recent(2*time.Second+2*waitSpan))
}

// An heir's new panel shares the heir's own sponsor, and one in the dark region. The third has yet to be asked.
func TestANewPanelHasNotWaitedForTheRenewalsBeforeIt(t *testing.T) {
	const now = 2 * time.Second
	s := &session{ttl: 1700 * time.Millisecond}
	for sequence := range uint64(10) {
		s.renewals = append(s.renewals, newRenewal(time.Duration(sequence+1)*period, sequence+1, 0))
	}
	own, dark, fresh := &backing{echoed: 10}, &backing{echoed: 1}, &backing{}
	for _, b := range []*backing{own, dark, fresh} {
		b.lane = &lane{lostAt: longAgo, share: 1}
	}
	s.panels = []*panel{{backings: [...]*backing{own, dark, fresh}, madeAt: now, echoedAt: now, askedAt: Never}}
	require.False(t, s.noteAnswers(now))
	fresh.echoed = 10
	require.False(t, s.noteAnswers(now+period), "its first answers count as late")
}

func TestAControllerThatLeavesItsNodeOnAFullMachineKeepsItsPatience(t *testing.T) {
	const ttl, moved, local = 1700 * time.Millisecond, 7, 8
	h := NewHolder(nil, nil, rand.New(rand.NewPCG(1, 2)))
	h.Open(time.Second, moved, ttl, "full")
	h.Open(time.Second, local, ttl, "own")
	require.Equal(t, []string{"full", "own"}, h.Origins())
	h.ExpectWaitsAt(time.Second, "full", 300*time.Millisecond)
	h.Renew(time.Second, moved, 1, Blockage{})
	h.Renew(time.Second, local, 1, Blockage{})
	require.Equal(t, 2400*time.Millisecond, h.Grace(time.Second, moved))
	require.Zero(t, h.Grace(time.Second, local))
	h.Renew(time.Second+permitTime, moved, 2, Blockage{})
	require.Zero(t, h.Grace(time.Second+permitTime, moved), "its site has not answered since")
}
