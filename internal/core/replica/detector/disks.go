package detector

import (
	"slices"
	"time"
)

// A slow disk is judged against the other voters' disks: giving way helps only if a majority of them is faster.

// Writes tells how the replica's own log is being synced.
type Writes interface {
	// Age is how long the oldest unfinished write has waited, or zero.
	Age() time.Duration
	// Last says when the last write finished, and how long it took.
	Last() (at, took time.Duration)
}

// DiskTime is how long this replica's writes take, or zero unless that is slow.
func (d *Detector) DiskTime() time.Duration {
	took := d.writes.Age()
	if lastAt, lastTook := d.writes.Last(); d.now-lastAt < slowWriteCounts {
		took = max(took, lastTook)
	}
	if took < SlowWrite {
		return 0
	}
	return min(took, slowestWrite)
}

// othersDiskTimes lists those of the other voters that are heard. The rest save nothing, however fast their disks.
func (d *Detector) othersDiskTimes() (times []time.Duration) {
	for _, site := range d.voters {
		if p := d.peer(site); p != nil && p.Heard() {
			times = append(times, min(FromMilliseconds(p.Heartbeat.DiskMs), slowestWrite))
		}
	}
	return times
}

// majorityTime is how long the fastest majority of some disks takes over a write. If they are too few, none can be spared.
func (d *Detector) majorityTime(times []time.Duration) time.Duration {
	if last := len(d.voters) / 2; last < len(times) {
		slices.Sort(times)
		return times[last]
	}
	return d.SlowestDiskTime()
}

// QuorumDiskTime is how long the fastest majority without this replica takes over a write.
func (d *Detector) QuorumDiskTime() time.Duration { return d.majorityTime(d.othersDiskTimes()) }

// DiskDelay is how long slow disks may keep a working leader's log still. It is zero unless every majority
// of the voters takes so long over a write that no writer is answered in good time.
func (d *Detector) DiskDelay() time.Duration {
	if took := d.majorityTime(append(d.othersDiskTimes(), d.DiskTime())); took > StallAfter/2 {
		return SlowerBy * took
	}
	return 0
}

// SlowCommitTime is how long slow disks may take over a new entry: the write that is under way, and then its own.
func (d *Detector) SlowCommitTime() time.Duration {
	return 2 * d.majorityTime(append(d.othersDiskTimes(), d.DiskTime()))
}

// SlowestDiskTime is the longest that any voter which is heard takes over a write.
func (d *Detector) SlowestDiskTime() time.Duration {
	return slices.Max(append(d.othersDiskTimes(), d.DiskTime()))
}

// Overdue reports whether a wait for disks has passed its limit and the OwnDelay, and others would have been much quicker.
func (d *Detector) Overdue(waited, limit time.Duration) bool {
	return waited > limit+d.OwnDelay() && waited > SlowerBy*d.QuorumDiskTime()
}

// Stalled reports whether the replica's own disk is overdue.
func (d *Detector) Stalled() bool { return d.Overdue(d.writes.Age(), StallAfter) }

// SyncingSince reports whether a write of some time, or an earlier one, is unfinished.
func (d *Detector) SyncingSince(at time.Duration) bool {
	age := d.writes.Age()
	return age > 0 && d.now-age <= at
}
