package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"

	"example.com/kestrel/internal/core/replica/detector"
	"example.com/kestrel/internal/wire"
)

// addressees notes the replicas to which Raft's messages are sent.
type addressees struct {
	Network
	replicas []uint64
}

func (a *addressees) Send(_ string, _ Path, envelope *wire.Envelope) {
	for _, message := range envelope.Raft {
		a.replicas = append(a.replicas, message.To)
	}
}

// Raft follows b, which has restarted as a follower in its own term. The site that was last heard leading is another.
func TestARestartedLeaderIsSentNoTailInItsOwnName(t *testing.T) {
	const leader, survivor = 2, 3
	l := newLoner(t)
	r, sent := l.core, &addressees{Network: l}
	l.ask(&wire.Request{Command: []byte("x")})
	l.run(3, TickPeriod)
	term, last := r.log.Last()

	r.Network = sent
	r.setRole(raft.StateFollower, leader)
	r.detector.HeardLeader("d")
	r.SetTime(r.now + detector.TwoMissedAfter)
	r.membership.Voters = append(r.membership.Voters, leader, survivor)
	for site, replica := range map[string]uint64{"b": leader, "c": survivor} {
		p := r.addPeer(site)
		p.HeardAt = r.now
		p.Heartbeat = &wire.Heartbeat{Replica: replica, Term: term, LastTerm: term, LastIndex: last - 1, HearsYou: true, Standing: true}
	}
	r.shareTail()
	require.Equal(t, []uint64{survivor}, sent.replicas)
}
