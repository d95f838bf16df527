package replica

import (
	"slices"

	"go.etcd.io/raft/v3"

	"example.com/kestrel/internal/wire"
)

// A write is sent once, and never refused or dropped on its way, as long as all that is in flight fits in every voter that
// its commit needs. So each replica tells the others how much it has room for, and a leader gives its writers no more
// credit than the last voter of its roomiest majority has. After a region's loss that is the fullest survivor.

// A follower tells its leader at once when its room has changed by this part of its window.
const roomNewsParts = 4

// room is how many more bytes of log the replica could take at once. Its node would drop what exceeds its window
// if the replica were busy, and it sheds appends at twice this overdraft of its log.
func (r *Replica) room() int {
	return min(max(r.logSpace()+r.unsavedLimit()/4, 0), r.InflightBytes)
}

// shareRoom runs at the end of each cycle.
func (r *Replica) shareRoom() {
	room, leader := r.room(), r.peer(r.detector.LastLeader())
	if leader == nil || r.role == raft.StateLeader {
		return
	}
	if change := room - leader.toldRoom; max(change, -change) >= r.InflightBytes/roomNewsParts {
		leader.heartbeatDue = true
	}
}

// describeRoom fills in a heartbeat for a peer.
func (r *Replica) describeRoom(heartbeat *wire.Heartbeat, p *peer) {
	p.toldRoom = r.room()
	heartbeat.RoomKib = uint32(p.toldRoom>>10) + 1
}

// quorumRoom is the room that a majority of the voters has. It is the replica's own if they are not heard, or do not tell.
func (r *Replica) quorumRoom() int {
	rooms := make([]int, 0, 8)
	for _, p := range r.peers {
		switch {
		case !p.Heard() || p.Site == r.passing.held || !r.membership.Votes(p.Heartbeat.Replica):
		case p.Heartbeat.RoomKib == 0:
			rooms = append(rooms, r.InflightBytes)
		default:
			rooms = append(rooms, int(p.Heartbeat.RoomKib-1)<<10)
		}
	}
	needed := len(r.membership.VoterSites) / 2
	if needed == 0 || len(rooms) < needed {
		return r.InflightBytes
	}
	slices.Sort(rooms)
	return rooms[len(rooms)-needed]
}

// ownRoom is how much of commands a leader can take. Each stream may end a frame beyond its credit, so only half of any room is offered.
func (r *Replica) ownRoom() int {
	return max(min(r.WriteBytes, r.logSpace()+r.proposals.bytes), 0) / 2
}

// credit is how much ordinary work all streams together may have in flight.
func (r *Replica) credit() int {
	if r.tooBusyFor(largeCommandBytes + 1) {
		return 0
	}
	return min(r.streams.budget.At(r.now, r.steering.quorumRoundTrip), r.ownRoom(), max(r.quorumRoom(), largeCommandBytes), r.creditToKeepUp())
}

// firstCredit is how many bytes of first writes each of so many nodes may have in flight. It is never zero, which names none.
func (r *Replica) firstCredit(nodes int) uint64 {
	return uint64(max(r.streams.firsts.Within(min(r.ownRoom(), r.quorumRoom()))/nodes, 1))
}

// heirNodes is about how many nodes are being sent the grants of a burst. The voters of the heirs' region share that work.
func (r *Replica) heirNodes() int {
	near := 0
	for _, site := range r.survivors {
		if r.sameRegion(site, r.Site) && site != r.passing.held {
			near++
		}
	}
	return max(r.server.Receivers()*max(near, 1), 1)
}
