package budget

import (
	"context"
	"runtime/debug"
	"sync/atomic"
	"time"

	"example.com/kestrel/internal/shared/sleep"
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

// GovernCollection sets the heap's room until ctx ends. It heeds PutOffCollection for at most half of the time. A node calls it once.
func GovernCollection(ctx context.Context) {
	usual := debug.SetGCPercent(-1)
	debug.SetGCPercent(usual)
	var room headroom
	var freedAt time.Time
	for percent := 100; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(sleep.ToBeat(headroomPeriod)):
			before := percent
			live := heapBytes("/gc/heap/live:bytes")
			percent = room.percent(live, heapBytes("/gc/heap/allocs:bytes"))
			kept := room.reserve(reserveAsked.Swap(0), Memory())
			percent = max(percent, percentFor(kept, live))
			reserved.Store(kept > mostPrefaulted)
			if percent == before || usual <= 0 {
				continue
			}
			debug.SetGCPercent(usual * percent / 100)
			// The runtime would take minutes to give the pages back.
			if percent < min(before, 100) && time.Since(freedAt) > freeRest {
				freedAt = time.Now()
				go debug.FreeOSMemory()
			}
		case <-failoverNear:
			debug.SetGCPercent(usual * max(putOffFactor, percent/100))
			began := time.Now()
			awaitEndOfBurst(began)
			percent = 100
			debug.SetGCPercent(usual)
			time.Sleep(time.Since(began))
		}
	}
}

func awaitEndOfBurst(began time.Time) {
	for time.Since(began) < putOffFor || burstGoesOn.Load() && time.Since(began) < longestPutOff {
		burstGoesOn.Store(false)
		time.Sleep(putOffStep)
	}
}
