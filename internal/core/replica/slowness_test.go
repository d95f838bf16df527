package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/replica/detector"
	"example.com/kestrel/internal/wire"
)

func TestAFollowerOffersOnlyAMajorityWithoutTheSlowLeader(t *testing.T) {
	r := bare("b")
	r.detector.SetVoters([]string{"a", "b", "c", "d", "e"})
	r.strainedAt = longAgo
	hear := func(site string, roundTrip time.Duration) {
		r.addPeer(site).Take(&wire.Heartbeat{EchoMs: uint64((r.now - roundTrip).Milliseconds()), Leading: site == "a", Applied: 1})
	}
	offer := func() time.Duration {
		heartbeat := &wire.Heartbeat{}
		r.describeSlowness(heartbeat, r.peer("a"))
		return detector.FromMilliseconds(heartbeat.CommitMs)
	}
	hear("a", 2*time.Millisecond)
	hear("c", 80*time.Millisecond)
	r.addPeer("d")
	r.addPeer("e")
	r.detector.NoteLag(1, true)
	require.Zero(t, offer(), "to another follower")
	r.detector.HeardLeader("a")
	require.Equal(t, time.Hour, offer(), "with a bare majority")
	hear("d", 120*time.Millisecond)
	require.Equal(t, 120*time.Millisecond, offer())
	r.peer("a").Take(&wire.Heartbeat{Applied: 2})
	r.detector.NoteLag(1, false)
	require.Zero(t, offer(), "from a follower that lags")
	r.detector.NoteLag(2, false)
	r.strainedAt = r.now - time.Second
	require.Zero(t, offer(), "from a node that is short of processor time itself")
}

func TestLoadThatStarvesEveryLeaderIsPassedOnOnlyOnce(t *testing.T) {
	r := bare("b")
	r.Starved = true
	last := r.addPeer("a")
	last.Take(&wire.Heartbeat{CommitMs: 80})
	require.False(t, r.sharesShortage())
	last.Heartbeat.LedSlowlyMs = 300
	require.True(t, r.sharesShortage())
	r.Starved = false
	require.False(t, r.sharesShortage(), "a leader with a bad link")
}

func TestBoutsOfQueuingAddUpOnlyIfTheyKeepComing(t *testing.T) {
	var b bouts
	now := time.Minute
	after := func(wait time.Duration, queues bool) time.Duration {
		now += wait
		return b.note(now, queues)
	}
	require.Zero(t, after(0, true))
	require.Zero(t, after(time.Second, false))
	require.Equal(t, 2*time.Second, after(time.Second, true))
	require.Equal(t, 5*time.Second, after(3*time.Second, true))
	require.Zero(t, after(4*time.Second, false))
	require.Zero(t, after(0, true), "a hiccup now and then")
}
