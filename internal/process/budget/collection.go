package budget

import (
	"context"
	"runtime/debug"
	"sync/atomic"
	"time"
)

// For putOffFor the heap may grow putOffFactor times as much as usual between collections. The limit of LimitHeap still holds.
const (
	putOffFor    = 3 * time.Second
	putOffFactor = 4
	// A burst that goes on adds a step at a time, up to the time that a failover may take.
	putOffStep    = time.Second
	longestPutOff = 15 * time.Second
)

var (
	failoverNear = make(chan struct{})
	burstGoesOn  atomic.Bool
)

// BurstGoesOn prolongs the effect of PutOffCollection.
func BurstGoesOn() { burstGoesOn.Store(true) }

// PutOffCollection says that a failover is near. Nearly all that its burst allocates stays in use, so a collection
// during it would take a sixth of a voter's time and free little. It never blocks.
func PutOffCollection() {
	select {
	case failoverNear <- struct{}{}:
	default:
	}
}

// GovernCollection heeds PutOffCollection until ctx ends, for at most half of the time. A node calls it once.
func GovernCollection(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-failoverNear:
		}
		usual := debug.SetGCPercent(-1)
		debug.SetGCPercent(usual * putOffFactor)
		began := time.Now()
		awaitEndOfBurst(began)
		debug.SetGCPercent(usual)
		time.Sleep(time.Since(began))
	}
}

func awaitEndOfBurst(began time.Time) {
	for time.Since(began) < putOffFor || burstGoesOn.Load() && time.Since(began) < longestPutOff {
		burstGoesOn.Store(false)
		time.Sleep(putOffStep)
	}
}
