package replica

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"example.com/kestrel/internal/core/replica/replication"
	"example.com/kestrel/internal/core/replica/serving"
	"example.com/kestrel/internal/core/stream"
	"example.com/kestrel/internal/wire"
)

const (
	defaultWriteBytes = 48 << 20
	// Past maxAskers, a site learns of a new leader only by asking again.
	maxAskers = 1024
)

// streams is the replica's end of the nodes' streams.
type streams struct {
	stream.Intake
	budget  stream.Budget
	firsts  stream.FirstBudget
	density stream.Density
	// askers are told when the leader is no longer the one last named.
	askers []asker
	leader string
	term   uint64
	seated bool
	// known is the leader of whom the subscribers know.
	known string
}

type asker struct {
	site, origin string
	until        time.Duration
}

// tooBusyFor reports whether a command of some size must be refused. Streams that keep to their
// credit get here only if many start at once. A quarter more is kept for small commands.
func (r *Replica) tooBusyFor(size int) bool {
	limit := r.WriteBytes
	if size <= largeCommandBytes {
		limit += limit / 4
	}
	return r.proposals.bytes > limit || !r.hasSpaceFor(size)
}

func (r *Replica) onFrame(c serving.Caller, frame *wire.Request) {
	var inlet *stream.Inlet
	if r.role == raft.StateLeader {
		inlet = r.streams.Take(frame, r.identity.Term, r.now)
	}
	if inlet == nil {
		r.reply(c, wire.Reply_UNAVAILABLE, nil)
		return
	}
	r.countWriter(cmp.Or(c.Origin, c.Site), frame.Command)
	if frame.Patient {
		r.streams.density.Count(frame.Command)
	}
	r.awaitBeat()
	hungry, bytes, arrivedAt := frame.Hungry, len(frame.Command), r.now
	hasFirsts, firstBytes := frame.FirstBytes > 0, min(int(frame.FirstBytes), bytes)
	ahead := r.streams.firsts.Take(firstBytes)
	p := r.submit(&wire.Proposal{Command: frame.Command}, func(outcome wire.Reply_Outcome, answer []byte) {
		r.streams.Finish(inlet, c.Sequence, hungry, outcome == wire.Reply_OK)
		if outcome == wire.Reply_OK {
			r.streams.budget.Observe(bytes, hungry, arrivedAt, r.now, r.steering.quorumRoundTrip)
			r.streams.firsts.Observe(r.now-arrivedAt, r.now)
		}
		if hasFirsts {
			r.streams.FinishFirsts(inlet, r.now)
			r.streams.firsts.Finish(firstBytes, ahead, r.now-arrivedAt, r.steering.quorumRoundTrip)
			c.FirstCredit = r.firstCredit(r.streams.FirstSenders(r.now))
		}
		r.reply(c, outcome, answer)
	})
	p.inlet, p.patient, p.unhurried = inlet, frame.Patient, frame.Unhurried
	p.copied = replication.CopiesOf(c.Site, frame)
}

// strayFrame reports whether a proposal is a frame that can no longer follow those before it. A
// follower could pass it on, but might lose it or its order on the way.
func (r *Replica) strayFrame(p *proposal) bool {
	return p.inlet != nil && (r.role != raft.StateLeader || !p.inlet.Open(r.identity.Term))
}

// noteAsker remembers a site that is in doubt about the leader.
func (r *Replica) noteAsker(c serving.Caller) {
	if c.ID != stream.NoticeID && c.Sequence == 0 && c.Progress == 0 {
		return
	}
	s := &r.streams
	i := slices.IndexFunc(s.askers, func(a asker) bool { return a.site == c.Site && a.origin == c.Origin })
	if i >= 0 {
		s.askers[i].until = r.now + stream.NoticeFor
	} else if len(s.askers) < maxAskers {
		s.askers = append(s.askers, asker{c.Site, c.Origin, r.now + stream.NoticeFor})
	}
}

// announceLeader spares the sites that wait for an election the time until their next ping. The winner of a
// recovery election turns their frames down until it is seated, a round trip or two later, and so tells them again.
//
// Subscribers are told of a new leader too. One that first wrote at 1.8 s would otherwise send that to a leader which went dark
// at 0 s and was replaced at 1.2 s, and find the winner only at 2.8 s.
func (r *Replica) announceLeader() {
	s, leader := &r.streams, r.named()
	if leader == s.leader && r.identity.Term == s.term && r.seated() == s.seated {
		return
	}
	s.leader, s.term, s.seated = leader, r.identity.Term, r.seated()
	if leader == "" {
		return
	}
	told := slices.Clone(s.askers)
	if s.known != "" && leader != s.known && !r.Starved {
		for u := range r.server.Subscribers {
			told = append(told, asker{site: u.Site, origin: u.Origin})
		}
	}
	s.known = leader
	slices.SortFunc(told, compareAskers)
	for _, a := range slices.CompactFunc(told, func(a, b asker) bool { return compareAskers(a, b) == 0 }) {
		r.reply(serving.Caller{Site: a.site, Origin: a.origin, ID: stream.NoticeID, MembersIndex: r.membership.Index}, wire.Reply_OK, nil)
	}
}

func compareAskers(a, b asker) int {
	return cmp.Or(cmp.Compare(a.site, b.site), cmp.Compare(a.origin, b.origin))
}

func (r *Replica) tickStreams() {
	r.streams.Tidy(r.now)
	r.streams.density.Tick(r.now)
	// A slow cell's burst has lulls of seconds.
	if r.now > r.burst.overAt+survivorsLast {
		r.streams.firsts.Rest()
	}
	r.streams.askers = slices.DeleteFunc(r.streams.askers, func(a asker) bool { return r.now > a.until })
}
