package detector

import (
	"time"

	"example.com/kestrel/internal/core/strain"
	"example.com/kestrel/internal/shared/limits"
)

const (
	never = time.Duration(1<<63 - 1)
	// longAgo is a time before any other that differences with it cannot overflow.
	longAgo = -never / 2
)

// Detector is one replica's view of its peers, of its leader and of itself.
type Detector struct {
	site   string
	writes Writes

	now time.Duration
	// ran is how long the replica has been running, pauses aside.
	ran time.Duration
	// shortTTL is the fleet's TTL if that is below the default, or else zero.
	shortTTL time.Duration
	strain   strain.Reading
	// leads says that the replica is Raft's leader, with or without a majority.
	leads bool
	// witness says that it is one, and so is seldom sent heartbeats.
	witness bool
	voters  []string
	// unheard has a bit for each of the last ticks of its lead at which it lacked a majority.
	unheard uint32

	peers  []*Peer
	leader leader
	lag    lag
	// reportedStart says that TakeLost has told of this run's start.
	reportedStart bool
}

// New returns the detector of a site that has heard nobody.
func New(site string, writes Writes) *Detector {
	return &Detector{site: site, writes: writes, leader: leader{heardAt: longAgo}}
}

// SetTime gives the time of the calls that follow.
func (d *Detector) SetTime(now time.Duration) { d.now = now }

// SetStrain says how the node fares.
func (d *Detector) SetStrain(reading strain.Reading) { d.strain = reading }

// SetLeads says whether the replica is Raft's leader.
func (d *Detector) SetLeads(leads bool) {
	d.leads = leads
	if !leads {
		d.unheard = 0
	}
}

// SetWitness says whether the replica is one.
func (d *Detector) SetWitness(witness bool) { d.witness = witness }

// SetVoters gives the sites with a vote. Each but the detector's own must have been added.
func (d *Detector) SetVoters(sites []string) { d.voters = sites }

// SetTTL takes up the fleet's setting. Replicas need not do so together: the quickest still hears the slowest.
func (d *Detector) SetTTL(ttl time.Duration) {
	d.shortTTL = 0
	if ttl < limits.DefaultTTL {
		d.shortTTL = ttl
	}
}

// Scaled shortens a duration in proportion to the fleet's TTL, so that a dark region's leaders are replaced before its sessions
// expire. With a TTL of 0.8 s, heartbeats go every 94 ms and a leader is suspected after 518 ms. Supports are withdrawn after 640.
func (d *Detector) Scaled(usual time.Duration) time.Duration {
	if d.shortTTL == 0 {
		return usual
	}
	return usual * (d.shortTTL / time.Millisecond) / (limits.DefaultTTL / time.Millisecond)
}

// Tick takes the time since the last tick. A pause counts as two periods, so that a replica does not blame its peers for it.
func (d *Detector) Tick(elapsed time.Duration) {
	d.ran += min(elapsed, 2*d.Scaled(Period))
	d.noteSlowLeader()
}

// Ran is how long the replica has been running, pauses aside.
func (d *Detector) Ran() time.Duration { return d.ran }

// OwnDelay is how much of a wait may be this replica's own doing, or its leader's. One whose own node is held up
// for longer than it would give a leader cannot ask better of any: held up for 2.1 s, it waits 7 s in place of 4.
func (d *Detector) OwnDelay() time.Duration {
	switch {
	case d.strain.Starved:
		return starvedPatience + min(SlowerBy*max(d.strain.Longest-SuspectAfter, 0), 2*starvedPatience)
	case d.LeaderStarved():
		return starvedPatience
	}
	return 0
}

// Milliseconds puts a duration in a heartbeat.
func Milliseconds(d time.Duration) uint32 { return uint32(min(d, time.Hour).Milliseconds()) }

// FromMilliseconds reads a duration in a heartbeat.
func FromMilliseconds[T uint32 | uint64](ms T) time.Duration {
	return time.Duration(ms) * time.Millisecond
}
