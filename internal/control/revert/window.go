package revert

import (
	"context"
	"sync"
	"time"

	"example.com/kestrel/internal/shared/sleep"
)

// A revert must not make other writers wait. Its steps stand in the same queues as their writes, so it has only as many pages
// under way as keep its own steps quick. One that is slow takes a page from the window, and eight quick ones add one.
// The window so settles where about one step in nine is slow.
//
// Say that a cell's steps have taken as little as 80 ms. One of 110 ms is then quick, and one of 130 ms slow.
const (
	leastPages, firstPages, mostPages = 2, 8, 128
	quickStepsPerPage                 = 8
	// A step is slow if it takes half as long again as the quickest, and at least this much longer.
	leastDelay = 8 * time.Millisecond
	// The quickest time rises by this part with each step, since a cell's leader may have moved further off.
	forgottenPart = 64
)

// window bounds the pages that are under way. It is safe for concurrent use.
type window struct {
	mu    sync.Mutex
	size  float64
	open  int
	freed sleep.Signal
}

func newWindow() *window { return &window{size: firstPages, freed: sleep.NewSignal()} }

// enter waits for room for a page, and reports false if the context ends first.
func (w *window) enter(ctx context.Context) bool {
	for ctx.Err() == nil {
		w.mu.Lock()
		room := int(w.size) - w.open
		if room > 0 {
			w.open++
		}
		w.mu.Unlock()
		if room > 1 {
			w.freed.Notify()
		}
		if room > 0 {
			return true
		}
		select {
		case <-w.freed:
		case <-ctx.Done():
		}
	}
	return false
}

func (w *window) leave() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.open--
	w.freed.Notify()
}

// observe takes the time of a step, and its cell's quickest so far, which it updates.
func (w *window) observe(took time.Duration, quickest *time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if *quickest += *quickest / forgottenPart; *quickest == 0 || took < *quickest {
		*quickest = took
	}
	if took > *quickest+max(*quickest/2, leastDelay) {
		w.size = max(w.size-1, leastPages)
	} else if 2*w.open >= int(w.size) {
		w.size = min(w.size+1.0/quickStepsPerPage, mostPages)
		w.freed.Notify()
	}
}
