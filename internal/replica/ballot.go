package replica

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/kestrel/internal/wire"
)

// A ballot waits this long for the last voter before it goes ahead without it.
const stragglerWait = time.Second

// ballot is an election for when too few replicas can prove their disks current. It differs from
// Raft's in three ways.
//
// It needs more votes: every voter, or all but one if they all have state. Then at least one
// intact copy of each committed entry is among them even if a minority is absent, empty or rolled
// back, and the winner's log is as good as that copy.
//
// A pledge binds more than a vote: until its log reaches the ballot's term, the replica votes in
// nothing but another ballot. A candidate that still holds a vote which a rolled-back disk has
// forgotten can therefore never complete its majority.
//
// Replicas take back their old identities only once the ballot is won, so no leader of an earlier
// term ever deals with a replica that has forgotten what it acknowledged.
type ballot struct {
	// neededSince is when a ballot became the only way to a leader, or zero.
	neededSince time.Duration
	// backoff parts two candidates that each think it is their turn.
	backoff time.Duration
	own     *wire.Ballot
	endsAt  time.Duration
	pledges map[string]*wire.Pledge
	// pledgedTo is the nonce of the last ballot that this run pledged to.
	pledgedTo uint64
}

// enough reports whether the sites that answered can hold a ballot.
func (m membership) enough(answer func(site string) (answered, hasState bool)) (enough, all bool) {
	all = true
	for _, half := range m.halves() {
		answered := m.count(half, func(_ uint64, site string) bool { yes, _ := answer(site); return yes })
		withState := m.count(half, func(_ uint64, site string) bool { yes, state := answer(site); return yes && state })
		n := len(half)
		// Below four voters, all but one are no more than a bare majority.
		allButOne := n >= 4 && withState >= n-1
		if !allButOne && (answered < n || withState <= n/2) {
			return false, false
		}
		all = all && answered == n
	}
	return true, all
}

// atRest reports whether the Raft node can be replaced.
func (r *Replica) atRest() bool {
	r.drain()
	return len(r.appends) == 0 && (r.snapshots.fetch == nil || !r.snapshots.fetch.staged)
}

// redeeming reports whether the replica is copying the state that will give it back the vote that it
// pledged. The ballot's winner may have no majority until then, and another ballot would not help.
func (r *Replica) redeeming() bool {
	term, _ := r.log.last()
	return term < r.identity.Floor && r.Fetching() && r.snapshots.fetch.term == r.identity.Term
}

func (r *Replica) tickBallot() {
	b := &r.ballot
	if r.heedsLeader() || r.redeeming() || r.membership.seat(r.Site) == 0 {
		b.neededSince, b.backoff, b.own = 0, 0, nil
		return
	}
	if b.own != nil && r.now < b.endsAt && b.own.Term == r.identity.Term {
		r.canvass()
		return
	}
	b.own = nil
	term := r.identity.Term
	for _, p := range r.peers {
		if r.hears(p) {
			term = max(term, p.pulse.Term)
			// A peer that counts the votes of an older membership may never be able to win.
			if p.pulse.Led || p.pulse.InTouch && p.pulse.MembersIndex >= r.membership.Index {
				b.neededSince = 0
				return
			}
		}
	}
	enough, all := r.membership.enough(func(site string) (bool, bool) {
		if p := r.peer(site); p != nil {
			// A peer with a better log would refuse, and the attempt would only spoil that peer's own.
			return r.hears(p) && p.pulse.HearsYou && r.compareLog(p) <= 0, p.pulse.HasState
		}
		return true, true
	})
	if !enough || r.inTouch() {
		b.neededSince = 0
		return
	}
	b.neededSince = cmp.Or(b.neededSince, r.now)
	attempt := r.attemptTime() + 2*TickPeriod
	wait := TickPeriod + b.backoff + attempt*time.Duration(r.ahead(func(p *peer) bool { return r.membership.seat(p.site) != 0 }))
	if !all {
		wait += stragglerWait
	}
	if r.now-b.neededSince < wait || !r.atRest() {
		return
	}
	lastTerm, lastIndex := r.log.last()
	b.own = &wire.Ballot{Nonce: r.randomID(), Term: term + 1, LastTerm: lastTerm, LastIndex: lastIndex}
	b.endsAt, b.pledges = r.now+attempt, map[string]*wire.Pledge{}
	b.backoff = time.Duration(r.Random.Int64N(int64(2 * attempt)))
	r.onBallot(r.Site, b.own)
	r.canvass()
}

func (r *Replica) canvass() {
	for _, site := range r.membership.voterSites {
		if site != r.Site && r.ballot.pledges[site] == nil {
			r.send(site, PathDatagram, &wire.Envelope{Ballot: r.ballot.own})
		}
	}
	r.countPledges()
}

func (r *Replica) onBallot(from string, candidate *wire.Ballot) {
	answer := func() {
		pledge := &wire.Pledge{Nonce: candidate.Nonce, Replica: r.identity.Replica, HasState: r.hasState()}
		if from == r.Site {
			r.onPledge(from, pledge)
		} else {
			r.send(from, PathDatagram, &wire.Envelope{Pledge: pledge})
		}
	}
	if r.heedsLeader() || !r.atRest() {
		return
	}
	if candidate.Nonce == r.ballot.pledgedTo && candidate.Term == r.identity.Term {
		answer()
		return
	}
	lastTerm, lastIndex := r.log.last()
	behind := func(term, index uint64) bool {
		return cmp.Or(cmp.Compare(candidate.LastTerm, term), cmp.Compare(candidate.LastIndex, index)) < 0
	}
	// Without its tombstone a dismissed site would pass for one more empty disk, and help a replica
	// that was rolled back to revive a membership that has ended.
	if candidate.Term <= r.identity.Term || behind(lastTerm, lastIndex) || behind(r.Tombstone.GetTerm(), r.Tombstone.GetIndex()) {
		return
	}
	r.ballot.pledgedTo, r.ballot.neededSince = candidate.Nonce, r.now
	r.identity.Term, r.identity.Floor, r.identity.Vote = candidate.Term, candidate.Term, 0
	r.startRaft(candidate.Term)
	r.append(LogWrite{}, answer)
}

func (r *Replica) onPledge(from string, pledge *wire.Pledge) {
	if b := &r.ballot; b.own != nil && pledge.Nonce == b.own.Nonce {
		b.pledges[from] = pledge
		r.countPledges()
	}
}

// countPledges makes the replica the leader of the ballot's term if it has enough of them.
func (r *Replica) countPledges() {
	b := &r.ballot
	enough, all := r.membership.enough(func(site string) (bool, bool) {
		return b.pledges[site] != nil, b.pledges[site].GetHasState()
	})
	// A pledge that comes after the count costs its replica the long way round, as a learner.
	patient := !all && r.now < b.endsAt-2*TickPeriod
	if !enough || patient || b.pledges[r.Site] == nil || !r.atRest() || b.own.Term != r.identity.Term || r.leader != 0 {
		return
	}
	term := b.own.Term
	b.own = nil
	r.Logger.Info("won a ballot among replicas without proof", "term", term)
	r.identity.Replica = r.membership.seat(r.Site)
	// Raft is walked through an election of that term, with the pledges for votes. The lower term
	// never reaches the disk, because nothing is saved before the campaign has raised it.
	r.startRaft(term - 1)
	r.step(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum()})
	for _, member := range r.membership.Members {
		if b.pledges[member.Site] != nil {
			r.step(&raftpb.Message{Type: raftpb.MsgVoteResp.Enum(), From: new(member.Replica), Term: &term})
		}
	}
	r.drain()
	for _, p := range r.peers {
		p.pledged = b.pledges[p.site].GetReplica()
	}
}

// takeSeat resumes the identity that the winner of the ballot knows this site by.
func (r *Replica) takeSeat(pulse *wire.Pulse) {
	if pulse.Seat == 0 || pulse.Term != r.identity.Floor || !r.atRest() || pulse.Term != r.identity.Term {
		return
	}
	r.identity.Replica = pulse.Seat
	r.startRaft(r.identity.Term)
	r.append(LogWrite{}, nil)
}
