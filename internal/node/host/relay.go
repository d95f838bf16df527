package host

import (
	"runtime"
	"time"

	"example.com/kestrel/internal/core/liveness"
	"example.com/kestrel/internal/node/threads"
	"example.com/kestrel/internal/shared/limits"
)

// rouseRelay has the relay or collector do what it owes. The caller holds the lock.
func (r *Renewals) rouseRelay() {
	if r.relaying == nil {
		r.relaying = make(chan struct{}, 1)
		go r.relay(r.relaying)
	}
	select {
	case r.relaying <- struct{}{}:
	default:
	}
}

// relay sends what the node passes on for other sites, for as long as any uses it.
func (r *Renewals) relay(wake <-chan struct{}) {
	timer, armed := time.NewTimer(liveness.Never), liveness.Never
	defer timer.Stop()
	for {
		select {
		case <-wake:
		case <-timer.C:
		}
		threads.Serve()
		r.awaitBacklog()
		r.mu.Lock()
		now := r.host.now()
		next := r.node.Serve(now)
		if next == liveness.Never {
			r.relaying = nil
			r.mu.Unlock()
			return
		}
		r.mu.Unlock()
		if next != armed {
			armed = next
			timer.Reset(next - now)
		}
	}
}

// awaitBacklog lets the datagrams that have already arrived be read first. Sending costs far more
// than reading, so a relay that is short of processor time then sends less often, and what it sends
// is fresh. One that answered each datagram in turn would fall ever further behind.
func (r *Renewals) awaitBacklog() {
	for until := r.host.now() + limits.RenewalPeriod; r.host.now() < until; {
		before := r.received.Load()
		if runtime.Gosched(); r.received.Load() == before {
			return
		}
	}
}
