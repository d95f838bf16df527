package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/kestrel/internal/wire"
)

func TestAReplicaThatLacksWhatItAcknowledgedStartsAgainEmpty(t *testing.T) {
	l := newLoner(t)
	r := l.core
	r.addPeer("b")
	dismissedBy := func(term, commit uint64) bool {
		r.onRaft("b", MessageFromWire(&wire.RaftMessage{Type: int32(raftpb.MsgHeartbeat), From: 99, To: r.identity.Replica, Term: term, Commit: commit}))
		_, dismissed := r.Dismissed()
		return dismissed
	}
	require.False(t, dismissedBy(100, r.LastIndex()))
	require.False(t, dismissedBy(99, r.LastIndex()+1))
	require.True(t, dismissedBy(100, r.LastIndex()+1))
}

func TestAnOnlyVoterIsOutgrownByAMembershipThatItsLogLacks(t *testing.T) {
	l := newLoner(t)
	r := l.core
	l.ask(&wire.Request{Command: []byte("x")})
	l.run(3, TickPeriod)
	require.False(t, r.Outgrown(r.membership.Index))
	require.True(t, r.Outgrown(r.Applied()))
	require.True(t, r.Outgrown(r.LastIndex()+1))

	r.applied--
	require.False(t, r.Outgrown(r.LastIndex()), "the entry may be that membership")
	r.barrier = r.LastIndex()
	require.False(t, r.Outgrown(r.LastIndex()+1), "the entry may add voters")
}

func TestALaterMembershipOfItsOwnHidesNoChangeFromAnOnlyVoter(t *testing.T) {
	l := newLoner(t)
	r := l.core
	l.ask(&wire.Request{Command: []byte("x")})
	l.run(3, TickPeriod)
	r.membership.Index = r.Applied()
	require.False(t, r.LacksVoters(r.membership.VotersIndex))
	require.True(t, r.LacksVoters(r.membership.VotersIndex+1))

	r.membership.VotersIndex = 0
	require.False(t, r.LacksVoters(r.membership.Index), "data of 0.3.0 does not say when its voters changed")
}

func TestNoLeaderIsFollowedThatWasAloneWhenTheVotersChanged(t *testing.T) {
	l := newLoner(t)
	r := l.core
	l.ask(&wire.Request{Command: []byte("x")})
	l.run(3, TickPeriod)
	changed := r.Applied()
	r.membership.VotersIndex = changed
	follows := func(term, aloneSince, aloneUntil uint64) bool {
		heartbeat := &wire.Heartbeat{Term: term, Leading: true, HasState: true, MembersIndex: changed + 9, AloneSince: aloneSince, AloneUntil: aloneUntil}
		r.Receive("b", &wire.Envelope{Heartbeat: heartbeat})
		r.Receive("b", &wire.Envelope{Raft: []*wire.RaftMessage{{Type: int32(raftpb.MsgHeartbeat), From: 99, To: r.identity.Replica, Term: term}}})
		return r.node.BasicStatus().GetTerm() == term
	}
	require.False(t, follows(100, 1, changed))
	require.False(t, follows(101, changed-1, changed+9))
	require.True(t, follows(102, changed, changed+9))
}
