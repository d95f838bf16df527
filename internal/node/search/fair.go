package search

import (
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// fairRate is a rate that identities share. One that has had less than an equal part of the current
// second is served even when others have used the rate up, and they pay for it.
type fairRate struct {
	perSecond int
	total     *rate.Limiter

	mu     sync.Mutex
	second time.Time
	used   map[string]int
	// callers is how many identities called in the second before.
	callers int
}

func newFairRate(perSecond, burst int) *fairRate {
	return &fairRate{perSecond: perSecond, total: rate.NewLimiter(rate.Limit(perSecond), burst), used: map[string]int{}}
}

func (f *fairRate) allow(identity string, count int, now time.Time) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if now.Sub(f.second) >= time.Second {
		f.second, f.callers = now, len(f.used)
		clear(f.used)
	}
	used := f.used[identity]
	f.used[identity] = used
	callers := max(f.callers, len(f.used))
	modest := callers > 1 && used+count <= f.perSecond/callers
	if !f.total.AllowN(now, count) && (!modest || !f.total.ReserveN(now, count).OK()) {
		return false
	}
	f.used[identity] += count
	return true
}
