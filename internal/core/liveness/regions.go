package liveness

import (
	"time"

	"example.com/kestrel/internal/shared/patience"
)

// region is what a voter has heard from the sites and relays of one region.
type region struct {
	// heardAt is the time of its last digest, on the voter's clock.
	heardAt time.Duration
	// named and unproven count its sessions, as of the last report.
	named, unproven int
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
		v.sender.learn(gap - t.usual)
		t.usual += (min(gap, t.TTL) - t.usual) / 8
	} else if t.sequence > 0 {
		t.usual = max(gap, period)
	}
}

// region returns a region by name. There are no more of them than the topology has had.
func (v *Voter) region(name string) *region {
	if v.regions[name] == nil {
		v.regions[name] = &region{heardAt: longAgo}
	}
	return v.regions[name]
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
	// The silence of a few sessions says nothing about their region, and no record waits for an idle one.
	if t.Idle || t.region == nil || t.region.named < leastCrowd {
		return max(v.patienceWith(t), v.lateness.allowance())
	}
	return max(min(t.region.whole.Extra(), mostSilence-t.TTL), v.lateness.allowance())
}

// countSessions notes how many sessions each region has named, and how many of those are unproven.
func (v *Voter) countSessions() {
	for _, r := range v.regions {
		r.named, r.unproven = 0, 0
	}
	for _, t := range v.order {
		if t.region == nil {
			continue
		}
		if t.region.named++; t.unproven && v.now-max(t.heardAt, t.distrustedAt) < forgetAfter {
			t.region.unproven++
		}
	}
}

// swamped reports whether the whole fleet seems too slow to prove anything: this voter is short of time, and
// most sessions outside a region are unproven too. Heirs would do no better, and each failover is more work.
func (v *Voter) swamped(besides *region) bool {
	named, unproven := 0, 0
	for _, r := range v.regions {
		if r != besides {
			named, unproven = named+r.named, unproven+r.unproven
		}
	}
	return v.lateness.allowance() > 0 && unproven >= leastCrowd && 2*unproven > named
}
