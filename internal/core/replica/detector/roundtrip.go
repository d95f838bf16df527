package detector

import (
	"slices"
	"time"

	"example.com/kestrel/internal/core/replica/members"
	"example.com/kestrel/internal/wire"
)

// echo times the heartbeats' round trip to a peer.
type echo struct {
	// sentAt is when the newest heartbeat left that the peer is known to have had.
	sentAt, roundTrip time.Duration
}

func (e *echo) take(now time.Duration, heartbeat *wire.Heartbeat) {
	sentAt := FromMilliseconds(heartbeat.EchoMs)
	// A reading from the future is that of an earlier run.
	if sentAt == 0 || sentAt > now || sentAt < e.sentAt {
		return
	}
	e.sentAt = sentAt
	e.roundTrip = max(now-sentAt-FromMilliseconds(heartbeat.HeldMs), 0)
}

// RoundTrip is what an exchange with the peer takes, with the repeats that loss calls for. It grows while no echo
// comes, so it is too long for a peer that rests, unless that has been measured since the leader became slow.
func (p *Peer) RoundTrip() time.Duration {
	repeats := time.Duration(p.loss.gaps()+min(p.Heartbeat.Gaps, lossWindow)) * gapCost
	usualAge := HeardFor
	if p.measured() {
		// Each of the two may rest once.
		usualAge += 2 * RestPeriod
	}
	return max(p.echo.roundTrip, p.detector.now-p.echo.sentAt-usualAge) + repeats
}

// CommitTime is how long the quickest majority would take to save an entry of this replica's, without a peer if one is given.
func (d *Detector) CommitTime(without *Peer) time.Duration {
	var buffer [2 * members.MaxVoters]time.Duration
	times := buffer[:0]
	for _, site := range d.voters {
		switch p := d.peer(site); p {
		case nil:
			times = append(times, d.DiskTime())
		case without:
			times = append(times, never)
		default:
			times = append(times, p.RoundTrip()+FromMilliseconds(p.Heartbeat.DiskMs))
		}
	}
	if len(times) == 0 {
		return 0
	}
	slices.Sort(times)
	return times[len(times)/2]
}
