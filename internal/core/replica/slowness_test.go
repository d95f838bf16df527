package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/wire"
)

func TestAFollowerOffersOnlyAMajorityWithoutTheSlowLeader(t *testing.T) {
	r := &Replica{Config: Config{Site: "b"}, now: time.Minute}
	r.membership.voterSites, r.pacing.strainedAt = []string{"a", "b", "c", "d", "e"}, longAgo
	r.lag.keepsUp = true
	hear := func(site string, roundTrip time.Duration) {
		r.addPeer(site).echo = echo{sentAt: r.now - roundTrip, roundTrip: roundTrip}
	}
	offer := func() time.Duration {
		heartbeat := &wire.Heartbeat{}
		r.describeSlowness(heartbeat, r.peer("a"))
		return fromMilliseconds(heartbeat.CommitMs)
	}
	hear("a", 2*time.Millisecond)
	hear("c", 80*time.Millisecond)
	r.addPeer("d")
	r.addPeer("e")
	require.Zero(t, offer(), "to another follower")
	r.election.leaderSite = "a"
	require.Equal(t, time.Hour, offer(), "with a bare majority")
	hear("d", 120*time.Millisecond)
	require.Equal(t, 120*time.Millisecond, offer())
	r.lag.keepsUp = false
	require.Zero(t, offer(), "from a follower that lags")
	r.lag.keepsUp = true
	r.pacing.strainedAt = r.now - time.Second
	require.Zero(t, offer(), "from a node that is short of processor time itself")
}

func TestLoadThatStarvesEveryLeaderIsPassedOnOnlyOnce(t *testing.T) {
	r := &Replica{Config: Config{Site: "b"}, now: time.Minute}
	r.Starved = true
	last := r.addPeer("a")
	last.heardAt, last.heartbeat.CommitMs = r.now, 80
	require.False(t, r.sharesShortage())
	last.heartbeat.LedSlowlyMs = 300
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
