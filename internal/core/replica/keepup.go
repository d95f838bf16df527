package replica

import (
	"cmp"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/kestrel/internal/core/replica/detector"
)

// A leader commits without its farthest voter, which could so fall minutes behind. The loss of the leader's region
// would then stop the cell until it had caught up. So writers get only the credit that leaves such a voter close behind.
//
// Say that its link carries 20 MB/s, and writers offer 50. Once it lacks 20 MB, which is a second's worth, their credit
// is what it saves, and they are slowed to its pace. A voter that is silent, that is short of processor time, whose disk
// is slow or that takes under leastHeededRate needs repair and not patience. It holds nobody back.

const (
	// A voter may lack what it saves in lagAllowed and a round trip, or leastLagBytes if that is more.
	leastLagBytes = 8 << 20
	// leastHeededRate is in bytes a second.
	leastHeededRate = 2 << 20
	// One that lacks this many times as much is catching up, at the pace that its leader sets.
	farBehind = 4
	// A leader knows the size of so much of its log, in so many steps.
	milestoneBytes, maxMilestones = 128 << 10, 1024
)

// milestone is the replica's volume once it had applied an entry.
type milestone struct {
	index  uint64
	volume int
	at     time.Duration
}

// following is how a leader sees one voter keep up.
type following struct {
	// saved is the last entry that it has answered for, at savedAt.
	saved   uint64
	savedAt time.Duration
	// reached is its volume at the last tick, and rate how fast that has lately grown.
	reached, rate int
	// mayLag is in bytes, and zero unless it holds writers back.
	mayLag int
}

func (f *following) answered(answer *raftpb.Message, now time.Duration) {
	if !answer.GetReject() && answer.GetIndex() > f.saved {
		f.saved, f.savedAt = answer.GetIndex(), now
	}
}

// noteMilestone follows each entry that a leader applies.
func (r *Replica) noteMilestone() {
	s := &r.steering
	if n := len(s.milestones); n > 0 && r.volume-s.milestones[n-1].volume < milestoneBytes {
		return
	}
	if s.milestones = append(s.milestones, milestone{r.applied, r.volume, r.now}); len(s.milestones) > maxMilestones {
		s.milestones = slices.Delete(s.milestones, 0, maxMilestones/4)
	}
}

// appliedAfter is about how many bytes a leader has applied after an index. Known is false if that is more than its milestones cover.
func (r *Replica) appliedAfter(index uint64) (bytes int, known bool) {
	all, i := r.steering.milestones, r.milestoneFrom(index)
	if i == len(all) {
		return 0, true
	}
	return r.volume - all[i].volume, i > 0
}

// lackedFor is about how long ago a leader applied the entry after an index, or less if it has applied little since.
func (r *Replica) lackedFor(index uint64) time.Duration {
	all, i := r.steering.milestones, r.milestoneFrom(index+1)
	if i == len(all) {
		return 0
	}
	return r.now - all[i].at
}

func (r *Replica) milestoneFrom(index uint64) int {
	i, _ := slices.BinarySearchFunc(r.steering.milestones, index, func(m milestone, index uint64) int { return cmp.Compare(m.index, index) })
	return i
}

// reviewFollowers runs at each of a leader's ticks, and takes the time since the last.
func (r *Replica) reviewFollowers(elapsed time.Duration) {
	for _, p := range r.peers {
		f := &p.following
		if p.passedOver && p.Site != r.passing.held && r.lackedFor(f.saved) < passedOverAfter {
			p.passedOver = false
		}
		lag, known := r.appliedAfter(f.saved)
		before := f.reached
		if f.reached = r.volume - lag; !known {
			f.reached = 0
		}
		if before == 0 || !known {
			f.rate, f.mayLag = 0, 0
			continue
		}
		f.rate = (3*f.rate + int(float64(max(f.reached-before, 0))/elapsed.Seconds())) / 4
		f.mayLag = max(int(float64(f.rate)*(lagAllowed+r.distance(p.Site)).Seconds()), leastLagBytes)
		catchesUp := lag > farBehind*f.mayLag && p.appends.Paced() || p.passedOver
		if f.rate < leastHeededRate || catchesUp || !r.worksWell(p) || !r.neededAfterALoss(p) {
			f.mayLag = 0
		}
	}
}

func (r *Replica) worksWell(p *peer) bool {
	said := p.Heartbeat
	return r.sound(said.Replica, p.Site) && !said.Starved && !said.Exhausted && detector.FromMilliseconds(said.DiskMs) < lagAllowed
}

// neededAfterALoss reports whether the group would outlive the loss of some region with a voter, and not without it.
func (r *Replica) neededAfterALoss(p *peer) bool {
	return slices.ContainsFunc(r.membership.VoterSites, func(lost string) bool {
		survives := func(replica uint64, site string) bool { return !r.sameRegion(site, lost) && r.sound(replica, site) }
		survivesElsewhere := func(replica uint64, site string) bool {
			return site != p.Site && survives(replica, site) && (site == r.Site || r.caughtUp(replica))
		}
		return survives(p.Heartbeat.Replica, p.Site) && r.membership.Majority(survives) && !r.membership.Majority(survivesElsewhere)
	})
}

// creditToKeepUp is the most that lets the needed voters keep up. One that lacks too much gains by a quarter of its rate.
func (r *Replica) creditToKeepUp() int {
	credit := math.MaxInt
	for _, p := range r.peers {
		f := &p.following
		if f.mayLag == 0 || r.now-f.savedAt > r.distance(p.Site)+TickPeriod {
			continue
		}
		lag, _ := r.appliedAfter(f.saved)
		steady := float64(f.rate) * 3 / 4 * r.steering.quorumRoundTrip.Seconds()
		credit = min(credit, max(f.mayLag-lag, int(steady), largeCommandBytes))
	}
	return credit
}
