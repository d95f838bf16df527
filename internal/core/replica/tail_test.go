package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"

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
	term, last := r.log.last()

	r.Network, r.role, r.leader = sent, raft.StateFollower, leader
	r.election.ledAt, r.election.leaderSite = r.now-missedAfter, "d"
	r.membership.Voters = append(r.membership.Voters, leader, survivor)
	for site, replica := range map[string]uint64{"b": leader, "c": survivor} {
		p := r.addPeer(site)
		p.heardAt = r.now
		p.heartbeat = &wire.Heartbeat{Replica: replica, Term: term, LastTerm: term, LastIndex: last - 1, HearsYou: true, Standing: true}
	}
	r.shareTail()
	require.Equal(t, []uint64{survivor}, sent.replicas)
}
