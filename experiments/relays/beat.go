package relays

import "time"

// A beat jumps once this many readings in a row agree that it is far off. On a busy machine single
// readings are often wrong, and each jump costs an extra renewal of everyone who follows.
const steadyReadings = 3

// beat is the moment in each period at which a node sends.
type beat struct {
	// at is any one such moment.
	at time.Duration
	// off is how far off the last reading found it, and agreed how many in a row said so.
	off    time.Duration
	agreed int
}

// since is how long ago the last beat was.
func (b *beat) since(now time.Duration) time.Duration { return ((now-b.at)%period + period) % period }

// next is the first beat after now.
func (b *beat) next(now time.Duration) time.Duration { return now + period - b.since(now) }

// following is the beat after the one that is being served now, perhaps a little early.
func (b *beat) following(now time.Duration) time.Duration { return b.next(now + beatTolerance) }

// follow takes a moment at which the beat should have been.
func (b *beat) follow(ideal time.Duration) {
	off := b.since(ideal+period/2) - period/2
	if (off - b.off).Abs() > beatTolerance {
		b.agreed = 0
	}
	b.off, b.agreed = off, b.agreed+1
	if off.Abs() <= beatTolerance {
		b.at, b.agreed = b.at+min(max(off, -beatNudge), beatNudge), 0
	} else if b.agreed >= steadyReadings {
		b.at, b.agreed = ideal, 0
	}
}

// precede takes the answer to what was sent at a time: how long it waited for the next hop's beat.
func (b *beat) precede(sentAt time.Duration, waitUs uint32) {
	b.follow(sentAt + time.Duration(waitUs)*time.Microsecond - beatLead)
}

// waitUs is what an answer says of renewals that have just come. It is never zero.
func (b *beat) waitUs(now time.Duration) uint32 {
	return uint32((b.next(now)-now)/time.Microsecond) + 1
}
