package load

import (
	"context"
	"math/rand/v2"
	"time"

	"example.com/kestrel/internal/lab/history"
	"example.com/kestrel/internal/shared/sleep"
)

// meanStay is how long a subscriber of the churn keeps its record.
const meanStay = 5 * time.Second

// churn is one subscriber, whose record is made, written and deleted for good. If it has failed over
// meanwhile, or the traffic has ended, it stays.
func (l *Load) churn(traffic context.Context, due history.Time) {
	held, err := l.anyController().create(due, 0)
	if err == nil && sleep.For(traffic, time.Duration(rand.ExpFloat64()*float64(meanStay))) {
		held.yield(history.Delete, history.Now(), func() error { return held.Delete(context.Background()) })
	}
}

// Storm makes each site create the workload's number of records at once, as when a lost region's
// subscribers attach elsewhere. It needs running traffic, and does not wait.
func (l *Load) Storm() {
	due := history.Now()
	for i := range l.Workload.Storm * len(l.Sites) {
		c := l.controllers[i%len(l.controllers)]
		l.traffic.Go(func() { _, _ = c.create(due, history.Storm) })
	}
}
