package replica

import (
	"slices"
	"time"
)

// lastWrite is the last write to the log that has finished. A slow disk is judged against the other
// voters' disks: giving way helps only if a majority of them is faster.
type lastWrite struct{ at, took time.Duration }

// writeAge is how long the oldest unfinished write to the log has waited.
func (r *Replica) writeAge() time.Duration {
	if len(r.appends) == 0 {
		return 0
	}
	return r.now - r.appends[0].since
}

// diskTime is how long this replica's writes take, or zero unless that is slow.
func (r *Replica) diskTime() time.Duration {
	took := r.writeAge()
	if r.now-r.lastWrite.at < slowWriteCounts {
		took = max(took, r.lastWrite.took)
	}
	if took < slowWrite {
		return 0
	}
	return min(took, slowestWrite)
}

// othersDiskTimes lists those of the other voters that are heard. The rest save nothing, however fast their disks.
func (r *Replica) othersDiskTimes() (times []time.Duration) {
	for _, site := range r.membership.voterSites {
		if p := r.peer(site); p != nil && r.hears(p) {
			times = append(times, min(time.Duration(p.heartbeat.DiskMs)*time.Millisecond, slowestWrite))
		}
	}
	return times
}

// majorityTime is how long the fastest majority of some disks takes over a write. If they are too few, none can be spared.
func (r *Replica) majorityTime(times []time.Duration) time.Duration {
	if last := len(r.membership.voterSites) / 2; last < len(times) {
		slices.Sort(times)
		return times[last]
	}
	return r.slowestDiskTime()
}

// quorumDiskTime is how long the fastest majority without this replica takes over a write.
func (r *Replica) quorumDiskTime() time.Duration { return r.majorityTime(r.othersDiskTimes()) }

// diskDelay is how long slow disks may keep a working leader's log still. It is zero unless every majority
// of the voters takes so long over a write that no writer is answered in good time.
func (r *Replica) diskDelay() time.Duration {
	if took := r.majorityTime(append(r.othersDiskTimes(), r.diskTime())); took > stallAfter/2 {
		return slowerBy * took
	}
	return 0
}

// SlowCommitTime is how long slow disks may take over a new entry: the write that is under way, and then its own.
func (r *Replica) SlowCommitTime() time.Duration {
	return 2 * r.majorityTime(append(r.othersDiskTimes(), r.diskTime()))
}

func (r *Replica) slowestDiskTime() time.Duration {
	return slices.Max(append(r.othersDiskTimes(), r.diskTime()))
}

// overdue reports whether a wait for disks has passed its limit, and others would have been much quicker.
func (r *Replica) overdue(waited, limit time.Duration) bool {
	return waited > limit && waited > slowerBy*r.quorumDiskTime()
}

func (r *Replica) stalled() bool { return r.overdue(r.writeAge(), stallAfter+r.ownDelay()) }
