package load

import (
	"container/heap"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/demand"
	"example.com/kestrel/internal/lab/history"
)

const (
	// The traffic loop wakes at most and at least this often.
	shortestNap, longestNap = time.Millisecond, 5 * time.Millisecond
	// One read in this many is of any record in the fleet, and the rest of one just written here.
	remoteReads = 10
)

// schedule holds each lease under the time of its next write.
type schedule struct {
	mutex sync.Mutex
	queue queue
	// latest is the lease written last, and so a sample that is as skewed as the writes.
	latest atomic.Pointer[lease]
}

type appointment struct {
	due   history.Time
	lease *lease
}

type queue []appointment

func (q queue) Len() int           { return len(q) }
func (q queue) Less(i, j int) bool { return q[i].due < q[j].due }
func (q queue) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (q *queue) Push(x any)        { *q = append(*q, x.(appointment)) }
func (q *queue) Pop() any          { *q = (*q)[:len(*q)-1]; return nil }

func (s *schedule) add(l *lease, due history.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	heap.Push(&s.queue, appointment{due, l})
}

// takeDue appends the writes that are due, and says how long it is until the next.
func (s *schedule) takeDue(keys *keyspace, start history.Time, due []appointment) ([]appointment, time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := history.Now()
	for len(s.queue) > 0 {
		first := s.queue[0]
		if first.due > now {
			return due, first.due.Sub(now)
		}
		if first.lease.state.Load() == ended {
			heap.Pop(&s.queue)
			continue
		}
		after := max(first.due, start)
		if first.due >= start {
			due = append(due, first)
			// A controller that was frozen until its lease ran out makes one late write, not all.
			if now.Sub(first.due) > time.Second && first.lease.Err() != nil {
				after = now
			}
		}
		s.queue[0].due = keys.nextDue(first.lease.record, after)
		heap.Fix(&s.queue, 0)
	}
	return due, longestNap
}

// any picks a lease evenly, or is nil.
func (s *schedule) any() *lease {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.queue) == 0 {
		return nil
	}
	return s.queue[rand.IntN(len(s.queue))].lease
}

// StartTraffic starts the open-loop traffic, which runs until StopTraffic.
func (l *Load) StartTraffic() {
	l.trafficBegan = time.Now()
	var ctx context.Context
	ctx, l.stopTraffic = context.WithCancel(context.Background())
	l.trafficContext.Store(&ctx)
	l.traffic.Go(func() { l.writeOnSchedule(ctx) })
	l.repeat(ctx, l.Workload.Reads, l.read)
	l.repeat(ctx, l.Workload.Creates, func(due history.Time) { _, _ = l.anyController().create(due, 0) })
	l.repeat(ctx, l.Workload.Deletes, func(due history.Time) { l.deleteAndCreate(ctx, due) })
	l.repeat(ctx, l.Workload.Churn, func(due history.Time) { l.churn(ctx, due) })
	l.repeat(ctx, l.Workload.Handoffs, l.handOff)
}

// StopTraffic returns once every operation has ended.
func (l *Load) StopTraffic(ctx context.Context) error {
	l.stopTraffic()
	l.traffic.Wait()
	return await(ctx, "operations to end", func() bool { return l.busy.Load() == 0 })
}

func (l *Load) writeOnSchedule(ctx context.Context) {
	start := history.Now()
	var due []appointment
	for ctx.Err() == nil {
		var idle time.Duration
		due, idle = l.schedule.takeDue(l.keys, start, due[:0])
		for _, write := range due {
			write.lease.write(write.due)
			l.schedule.latest.Store(write.lease)
		}
		time.Sleep(min(max(idle, shortestNap), longestNap))
	}
}

// repeat starts operations at random times, at this process's share of a fleet-wide rate.
func (l *Load) repeat(ctx context.Context, rate float64, operate func(due history.Time)) {
	rate *= float64(len(l.Sites)) / float64(len(l.Fleet))
	if rate == 0 {
		return
	}
	l.traffic.Go(func() {
		for next := range demand.Arrivals(ctx, rate) {
			due := history.At(next)
			l.traffic.Go(func() { operate(due) })
		}
	})
}

func (l *Load) anyController() *controller { return l.controllers[rand.IntN(len(l.controllers))] }

func (l *Load) read(due history.Time) {
	record := rand.Uint32N(uint32(l.Workload.Records))
	if latest := l.schedule.latest.Load(); latest != nil && rand.IntN(remoteReads) != 0 {
		record = latest.record
	}
	_ = l.anyController().read(context.Background(), record, due) // The history has the outcome.
}

// create tries once to acquire a new record. The history has the outcome.
func (c *controller) create(due history.Time, flags history.Flags) (*lease, error) {
	return c.acquire(context.Background(), c.load.keys.created(c.id, int(c.creates.Add(1)-1)), due, flags)
}

// deleteAndCreate brings the record back, so that its fences are checked across the delete.
func (l *Load) deleteAndCreate(traffic context.Context, due history.Time) {
	ctx := context.Background()
	held := l.schedule.any()
	if held == nil || !held.yield(history.Delete, due, func() error { return held.Delete(ctx) }) {
		return
	}
	_ = retry(traffic, func() error {
		if _, err := held.controller.acquire(ctx, held.record, 0, 0); !errors.Is(err, client.ErrHeld) {
			return err
		}
		return nil // The delete did not apply, and the record has an owner.
	})
}

// handOff gives a record to a colleague at the next site or, as often, at any site of the fleet.
func (l *Load) handOff(due history.Time) {
	held := l.schedule.any()
	if held == nil {
		return
	}
	from := held.controller.id
	site := l.neighbour(l.keys.siteOf(from))
	if rand.IntN(2) == 0 {
		site = rand.Int32N(int32(len(l.Fleet)))
	}
	if to := l.keys.colleague(from, site); to != from {
		if l.Workload.Prepared {
			// If this fails, the handoff does the same work again.
			_ = held.PrepareHandoff(context.Background(), l.keys.owner(to))
		}
		held.yield(history.Release, due, func() error { return held.Handoff(context.Background(), l.keys.owner(to)) })
	}
}
