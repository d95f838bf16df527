package detector

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/strain"
	"example.com/kestrel/internal/wire"
)

// rig is the detector of site a, among the voters a, b and c. Its oldest write has waited for writeAge.
type rig struct {
	*Detector
	b, c     *Peer
	writeAge time.Duration
}

func (r *rig) Age() time.Duration           { return r.writeAge }
func (*rig) Last() (at, took time.Duration) { return 0, 0 }

func newRig() *rig {
	r := &rig{}
	r.Detector = New("a", r)
	r.SetTime(time.Minute)
	r.b, r.c = r.Add("b"), r.Add("c")
	r.SetVoters([]string{"a", "b", "c"})
	return r
}

func (r *rig) run(length time.Duration) {
	for ; length > 0; length -= Period {
		r.pause(min(length, Period))
	}
}

func (r *rig) pause(length time.Duration) {
	r.SetTime(r.now + length)
	r.Tick(length)
}

func TestHowLongASilentPeerIsHeard(t *testing.T) {
	for name, test := range map[string]struct {
		said       *wire.Heartbeat
		leads, led bool
		heardFor   time.Duration
	}{
		"as a rule":                 {said: &wire.Heartbeat{}, led: true, heardFor: HeardFor},
		"resting under a leader":    {said: &wire.Heartbeat{Content: true}, led: true, heardFor: RestPeriod + HeardFor},
		"resting, with no leader":   {said: &wire.Heartbeat{Content: true}, heardFor: HeardFor},
		"starved, by its leader":    {said: &wire.Heartbeat{Starved: true}, leads: true, heardFor: SuspectAfter + starvedPatience},
		"starved, by another voter": {said: &wire.Heartbeat{Starved: true}, led: true, heardFor: HeardFor},
	} {
		r := newRig()
		r.SetLeads(test.leads)
		require.False(t, r.b.Heard(), name)
		r.b.Take(test.said)
		r.run(test.heardFor - 1)
		if test.led {
			r.HeardLeader("c")
		}
		require.True(t, r.b.Heard(), name)
		r.run(1)
		require.False(t, r.b.Heard(), name)
	}
}

func TestEachSilenceAndRestartIsReportedOnce(t *testing.T) {
	r := newRig()
	r.b.Take(&wire.Heartbeat{Number: 100})
	require.Equal(t, []string{"a"}, r.TakeLost())
	r.pause(time.Minute)
	require.Empty(t, r.TakeLost(), "its own pause is nobody's silence")

	r.run(SuspectAfter)
	require.False(t, r.b.Take(&wire.Heartbeat{Number: 99}), "heartbeats may change places")
	require.Equal(t, []string{"c"}, r.TakeLost())
	require.Empty(t, r.TakeLost())
	require.True(t, r.b.Take(&wire.Heartbeat{Number: 1}))
	require.Equal(t, []string{"b"}, r.TakeLost())
	require.Empty(t, r.TakeLost())
}

func TestOnlyALeaderThatLosesNoHeartbeatsEarnsPatience(t *testing.T) {
	for next, want := range map[uint64]time.Duration{2: patienceFactor * Period, 4: 0} {
		r := newRig()
		r.b.Take(&wire.Heartbeat{Number: 1})
		r.HeardLeader("b")
		r.run(TwoMissedAfter + Period)
		r.b.Take(&wire.Heartbeat{Number: next})
		r.LearnPatience(r.b)
		require.Equal(t, want, r.Patience())
	}
}

func TestALeaderIsGoneUntilItIsHeardAgain(t *testing.T) {
	r := newRig()
	r.HeardLeader("b")
	require.False(t, r.LeaderGone("c"))
	require.True(t, r.LedWithin(HeardFor))
	require.True(t, r.LeaderGone("b"))
	require.False(t, r.LedWithin(HeardFor) || r.Content())
	r.HeardLeader("b")
	require.True(t, r.LedWithin(HeardFor) && r.Content())
}

func TestOnlyAProbeEndsAClog(t *testing.T) {
	r := newRig()
	r.SetLeads(true)
	r.WatchFlows()
	r.run(firstProbeTime)
	r.c.AppendAnswered()
	r.run(Period)
	r.b.AppendAnswered()
	require.True(t, r.b.Clogged())
	require.False(t, r.c.Clogged())
	r.b.ProbeReturned(r.now - Period)
	require.False(t, r.b.Clogged())
}

func TestADiskIsStalledOnlyBesideFasterOnes(t *testing.T) {
	for othersMs, stalled := range map[uint32]bool{0: true, 1000: false} {
		r := newRig()
		r.b.Take(&wire.Heartbeat{})
		r.c.Take(&wire.Heartbeat{DiskMs: othersMs})
		r.writeAge = StallAfter
		require.False(t, r.Stalled())
		r.writeAge++
		require.Equal(t, stalled, r.Stalled())
		r.SetStrain(strain.Reading{Starved: true})
		require.False(t, r.Stalled(), "the node may have been too busy to see the write finish")
	}
}

func TestARoundTripLeavesOutThePeersWait(t *testing.T) {
	r, sent := newRig(), &wire.Heartbeat{}
	r.b.Describe(sent)
	r.run(230 * time.Millisecond)
	r.b.Take(&wire.Heartbeat{Number: 1, EchoMs: sent.SentMs, HeldMs: 150})
	require.Equal(t, 80*time.Millisecond, r.b.RoundTrip())
	require.Equal(t, 80*time.Millisecond, r.CommitTime(nil))
	require.Greater(t, r.CommitTime(r.b), time.Hour, "c has never answered")
}
