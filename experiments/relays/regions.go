package relays

import (
	"iter"
	"time"

	"example.com/kestrel/internal/shared/patience"
)

// region is what a voter has heard from the sites and relays of one region.
type region struct {
	// heardAt is the time of its last digest, on the voter's clock.
	heardAt time.Duration
	// witnessedAt is that of the last heartbeat from one of the cell's voters there, if it has any.
	witnessedAt time.Duration
	hasWitness  bool
	// census is as of the last report.
	census
	// One patience is for single sessions, and the other for all falling silent at once.
	sessions, whole patience.Patience
}

// learn takes a session's silence that has ended, and was so much longer than is usual for it. One is
// enough to be patient with the next session. It takes many to be so with a region, whose failover matters most.
func (r *region) learn(excess time.Duration) {
	if excess < mostSilence {
		r.sessions.Raise(min(sessionFactor*(excess-sessionSlack), mostSilence))
		r.whole.Add(excess-regionSlack, mostRegionPatience)
	}
}

// timeGap learns from the time between a session's last two renewals. Some controllers are always slow.
func (v *Voter) timeGap(t *timer) {
	gap := min(v.now-t.heardAt, v.clock-(t.deadline-t.TTL))
	if t.distrustedAt > t.heardAt {
		// The gap was this voter's own doing.
		return
	}
	if t.usual > 0 {
		if v.sender.learn(gap - t.usual); gap-t.usual > sessionSlack {
			t.lateAt = v.now
		}
		t.usual += (min(gap, t.TTL) - t.usual) / 8
	} else if t.sequence > 0 {
		t.usual = max(gap, period)
	}
}

// region returns a region by name. There are no more of them than the topology has had.
func (v *Voter) region(name string) *region {
	if v.regions[name] == nil {
		v.regions[name] = &region{heardAt: longAgo, witnessedAt: longAgo}
	}
	return v.regions[name]
}

// Witnesses tells the voter the region of each of the cell's voters, and how long ago it heard that one. A late relay
// silences a region's renewals as well as a disaster does, but not these.
func (v *Voter) Witnesses(voters iter.Seq2[string, time.Duration]) {
	for _, r := range v.regions {
		r.hasWitness, r.witnessedAt = false, longAgo
	}
	for name, ago := range voters {
		r := v.region(name)
		r.hasWitness, r.witnessedAt = true, max(r.witnessedAt, v.clock-ago)
	}
}

// patienceWith is how much longer than its TTL a session may be silent, because others' silences have
// ended. A region whose renewals are unproven may just have bad links, so it is no excuse for itself.
func (v *Voter) patienceWith(t *timer) (extra time.Duration) {
	for _, r := range v.regions {
		if r != t.region || !t.unproven {
			extra = max(extra, r.sessions.Extra())
		}
	}
	return max(min(extra, mostSilence-t.TTL), 0)
}

// patienceWithRegion is how much longer than its TTL a session may be silent even if its whole region is.
func (v *Voter) patienceWithRegion(t *timer) time.Duration {
	// The silence of a few sessions says nothing about their region, nor does that of a relay which nothing
	// bears out. No record waits for an idle one.
	if t.Idle || t.region == nil || t.region.named < leastCrowd || !t.region.hasWitness {
		return max(v.patienceWith(t), v.lateness.allowance())
	}
	return max(min(t.region.whole.Extra(), mostSilence-t.TTL), v.lateness.allowance())
}
