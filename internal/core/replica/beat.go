package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/kestrel/internal/core/strain"
	"example.com/kestrel/internal/core/stream"
	"example.com/kestrel/internal/shared/beat"
	"example.com/kestrel/internal/wire"
)

// On a crowded machine a leader does its routine work on a beat, and asks for routine writes to come just before
// each. The cell then pays for one round, and each site for one message, where each paid for several.

// mostCrowding keeps the beat in proportion to what a write takes anyway. A quorum 80 ms away allows
// 200 ms, one 20 ms away 50 ms, and a nearer one no beat.
func (r *Replica) mostCrowding() int {
	most := strain.MostCrowding
	for stream.BeatPeriod(most) > roundTripsPerBeat*r.steering.quorumRoundTrip {
		most--
	}
	return most
}

func (r *Replica) crowding() int { return r.CrowdingFor(r.streams.density.Dense()) }

// beatPeriod is zero unless the replica leads on a crowded machine.
func (r *Replica) beatPeriod() time.Duration {
	if r.crowding() == 0 || r.role != raft.StateLeader {
		return 0
	}
	return stream.BeatPeriod(min(r.crowding(), r.mostCrowding()))
}

// nextBeat is the first beat of some period that is not before a time. The phase is random, so cells take turns.
func (r *Replica) nextBeat(from, period time.Duration) time.Duration {
	return from + beat.Until(from-time.Duration(r.origin)%beat.Widest, period)
}

// describeBeat gives the phase even if this machine has time to spare, since the sender's may not.
func (r *Replica) describeBeat(reply *wire.Reply) {
	arrival := r.now + beatLead
	reply.BeatInUs = Microseconds(r.nextBeat(arrival, beat.Widest) - arrival)
	reply.Crowding, reply.MostCrowding = uint32(r.crowding()), uint32(r.mostCrowding())
	reply.Dense = r.streams.density.Dense()
}

// awaitBeat has the first frame that comes just before a beat wait for the others. A cell whose frames
// have not lately overlapped has a lone writer, whom that would only delay.
func (r *Replica) awaitBeat() {
	s := &r.proposals
	if len(s.queued)+len(s.pending) > 0 {
		s.sharedUntil = r.now + beat.SharedFor
	}
	next := r.nextBeat(r.now, r.beatPeriod())
	if len(s.queued) == 0 && r.now < s.sharedUntil && next-r.now <= batchWindow {
		s.beatAt = next
	}
}

// nextSlot is when unhurried work that was last done at some time may be done again: at the next beat, or halfway to it.
// So however late such frames come, they cost a dense cell two rounds in a beat. It confirms reads as often.
// With beats at 0 and 200 ms, frames that come at 15, 40 and 70 ms share a round at 100.
func (r *Replica) nextSlot(last time.Duration) time.Duration {
	period := r.beatPeriod()
	if period == 0 || !r.streams.density.Dense() || r.Bursting() {
		return last
	}
	return r.nextBeat(last+1, period/slotsPerBeat)
}

// withLastBeat brings forward what has been held from one time and is due at another, to the last beat
// between them. Little would join it after that. Rounds begin a little after their beat.
func (r *Replica) withLastBeat(since, due time.Duration) time.Duration {
	period := r.beatPeriod()
	if last := r.nextBeat(due-period, period); last >= since-beatLead {
		return last
	}
	return due
}

// sparesRead reports whether a message asks a peer to confirm reads that the nearest quorum will. On a beat few reads can ride on a round,
// and each would cost two datagrams for every follower. If an answer is lost, the heartbeats of the next tick ask them all.
func (r *Replica) sparesRead(p *peer, message *raftpb.Message) bool {
	if !p.spare || message.GetType() != raftpb.MsgHeartbeat || len(message.Context) == 0 || r.now == r.lastTick {
		return false
	}
	return r.beatPeriod() > 0 || r.isWitness(p) && !r.witnessIsNeeded()
}
