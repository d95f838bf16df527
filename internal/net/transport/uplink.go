package transport

import (
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Smaller writes neither start a measurement nor wait for the uplink.
	bulkBytes = 16 << 10
	// Within nearRoundTrip of the site, little but its own link can lose packets.
	nearRoundTrip = 10 * time.Millisecond
	// Busy connections are read every samplePeriod, and steadySamples in a row make a measurement.
	samplePeriod  = 20 * time.Millisecond
	steadySamples = 3
	// An uplink that has overflowed is held to shapedShare of its rate for shapedFor, about one burst.
	shapedShare = 0.95
	shapedFor   = time.Second
	// A writer that wakes late may make up for this much.
	shapingSlack = 2 * time.Millisecond
)

// uplink keeps a burst from overflowing a narrow link that all of a site's connections share. Those
// to near sites repair a loss at once, and so keep its queue full. A distant one pays a round trip or a
// timeout for each loss, and heartbeats and renewals are lost with it.
//
// Nothing is assumed or remembered. When several near connections lose packets while together they
// deliver at a steady rate, that is the link's, and for a moment all bulk is sent just below it.
type uplink struct {
	// shaping spares the writes of a wide link the lock.
	shaping atomic.Bool

	mu sync.Mutex
	// busy has the last reading of each near connection that has bulk to send.
	busy     map[*stream]progress
	watching bool
	// While shaping, the link takes rate bytes a second, and is done at freeAt with what it has been given.
	rate   float64
	freeAt time.Time
}

// progress is the kernel's account of a connection, in bytes.
type progress struct {
	delivered, resent, backlog int64
	roundTrip                  time.Duration
	// acknowledged has arrived whole. With hasGap, so has something beyond what must come next.
	acknowledged int64
	hasGap       bool
}

// sample is what the busy connections did in one period, and had left at its end.
type sample struct {
	took               time.Duration
	delivered, backlog int64
	// losers are the sites to which something was sent again.
	losers []string
}

func (s sample) rate() float64 { return float64(s.delivered) / s.took.Seconds() }

// bottleneck returns the uplink's rate, or zero unless the samples show it full and overflowing. One
// site's losses may be its own, and an unsteady rate is that of the sender or of a timeout.
func bottleneck(samples []sample) float64 {
	var all sample
	for _, s := range samples {
		all.took, all.delivered, all.losers = all.took+s.took, all.delivered+s.delivered, append(all.losers, s.losers...)
	}
	slices.Sort(all.losers)
	unsteady := func(s sample) bool { return s.backlog < corkBytes || s.rate() <= all.rate()*2/3 }
	if len(samples) < steadySamples || len(slices.Compact(all.losers)) < 2 || slices.ContainsFunc(samples, unsteady) {
		return 0
	}
	return all.rate()
}

// noteBulk is called before a large write.
func (u *uplink) noteBulk(s *stream) {
	if u.shaping.Load() {
		return
	}
	now, known := readProgress(s.socket.TCPConn)
	if !known || now.roundTrip > nearRoundTrip {
		return
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.busy == nil {
		u.busy = map[*stream]progress{}
	}
	if _, listed := u.busy[s]; !listed {
		u.busy[s] = now
	}
	if len(u.busy) > 1 && !u.watching {
		u.watching = s.link.transport.spawn(func() { u.watch(s.link.transport.ctx.Done()) })
	}
}

// watch measures for as long as several connections are busy, or until it has found the link full.
func (u *uplink) watch(closing <-chan struct{}) {
	wait := func(period time.Duration) bool {
		select {
		case <-closing:
			return false
		case <-time.After(period):
			return true
		}
	}
	// The first sample has the burst that an idle link lets through.
	wait(samplePeriod / 2)
	u.sample(0)
	var samples []sample
	for sampledAt, goesOn := time.Now(), true; goesOn && wait(samplePeriod); {
		var latest sample
		now := time.Now()
		latest, goesOn = u.sample(now.Sub(sampledAt))
		samples, sampledAt = append(samples[max(len(samples)-steadySamples+1, 0):], latest), now
		if rate := bottleneck(samples); rate > 0 {
			u.shape(rate*shapedShare, latest.backlog)
			wait(shapedFor)
			break
		}
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.busy, u.watching = nil, false
	u.shaping.Store(false)
}

// sample reads the busy connections, forgets those that have nothing left, and reports whether several have.
func (u *uplink) sample(took time.Duration) (sum sample, several bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	sum.took = took
	for s, before := range u.busy {
		now, known := readProgress(s.socket.TCPConn)
		// The kernel's count of packets wraps round.
		sum.delivered, sum.backlog = sum.delivered+max(now.delivered-before.delivered, 0), sum.backlog+now.backlog
		if now.resent > before.resent {
			sum.losers = append(sum.losers, s.link.peer.name)
		}
		if u.busy[s] = now; !known || now.backlog == 0 {
			delete(u.busy, s)
		}
	}
	return sum, len(u.busy) > 1
}

// shape starts to hold writes to a rate, behind what the kernel has already.
func (u *uplink) shape(rate float64, backlog int64) {
	u.mu.Lock()
	u.rate, u.freeAt = rate, time.Now()
	u.mu.Unlock()
	u.reserve(backlog)
	u.shaping.Store(true)
}

// reserve returns when the link will have room for so many bytes.
func (u *uplink) reserve(bytes int64) time.Time {
	u.mu.Lock()
	defer u.mu.Unlock()
	at := u.freeAt
	if earliest := time.Now().Add(-shapingSlack); at.Before(earliest) {
		at = earliest
	}
	u.freeAt = at.Add(time.Duration(float64(bytes) / u.rate * float64(time.Second)))
	return at
}

// shapedWriter is a socket behind the uplink.
type shapedWriter struct {
	io.Writer
	uplink *uplink
}

func (w *shapedWriter) Write(data []byte) (int, error) {
	if w.uplink.shaping.Load() {
		if at := w.uplink.reserve(int64(len(data))); len(data) >= bulkBytes {
			time.Sleep(min(time.Until(at), shapedFor))
		}
	}
	return w.Writer.Write(data)
}
