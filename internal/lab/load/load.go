// Package load runs a drill's controllers and records all that they ask and are told. It uses
// only the public client library.
//
// Each site has as many controllers as any other, in the same pools. A controller acquires its records,
// writes each record that it is granted at once, and from then on writes it on the record's own
// schedule, whether or not earlier writes have been answered.
package load

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/demand"
	"example.com/kestrel/internal/lab/history"
	"example.com/kestrel/internal/shared/sleep"
)

const (
	// triesAtOnce is how many old fences a process tries at once, for each of its cores.
	triesAtOnce = 1024
	// A process starts so many sites' worth of controllers at once, each with so many requests in flight for every two
	// of its cores. A start costs a node dozens of handshakes, and nodes that share a machine cannot all afford them at once.
	startingAtOnce, startingWidth = 3, 256
	retryPause                    = 100 * time.Millisecond
	pollPeriod                    = 20 * time.Millisecond
)

// Config describes one process's part of the load.
type Config struct {
	Workload Workload `json:"workload"`
	Fleet    []Site   `json:"fleet"`
	// Neighbours names, for each region, the others over which its records may be scattered.
	Neighbours map[string][]string `json:"neighbours"`
	// Sites are those of this process, as indexes into Fleet.
	Sites []int32 `json:"sites"`
	// Cores is how many the process and its sites' nodes have to themselves, or zero on a shared machine.
	Cores int `json:"cores"`
}

// Load is the controllers of one process.
type Load struct {
	Config
	keys        *keyspace
	history     *history.Writer
	controllers []*controller
	// owners numbers the controllers by the name that the cluster gives them.
	owners   map[string]int32
	schedule schedule

	// busy counts operations that have begun and are not yet in the history.
	busy                                                atomic.Int64
	written, doubted, inherited, returned, acked, fails atomic.Int64
	// lost counts the initial records whose leases were taken from here.
	lost atomic.Int64
	// news is signalled when a record is inherited.
	news chan struct{}

	trafficBegan time.Time
	// trafficContext is nil until the traffic starts, and ends with it.
	trafficContext atomic.Pointer[context.Context]
	stopTraffic    context.CancelFunc
	traffic        sync.WaitGroup
	// trouble is the first thing that the history cannot express.
	trouble atomic.Pointer[error]
	// unfinished is nil unless the load is doomed.
	unfinished atomic.Pointer[unfinished]
}

// Status is a glimpse of a running load.
type Status struct {
	// Written counts the initial records that are held here and have been written under that lease.
	Written int64 `json:"written"`
	Doubted int64 `json:"doubted"`
	// The rest are totals since the start.
	Inherited int64 `json:"inherited"`
	// Returned counts the inherited records that came to the controller which had them at the start.
	Returned     int64 `json:"returned"`
	Writes       int64 `json:"writes"`
	WritesFailed int64 `json:"writes_failed"`
}

// New prepares a load that writes its history to out.
func New(config Config, out io.Writer, options ...client.Option) (*Load, error) {
	if err := config.Workload.Validate(); err != nil {
		return nil, err
	}
	l := &Load{
		Config: config, keys: newKeyspace(config.Workload, config.Fleet), history: history.NewWriter(out),
		owners: map[string]int32{"": history.Nobody}, news: make(chan struct{}, 1), stopTraffic: func() {},
	}
	for id := range l.keys.count() {
		l.owners[l.keys.owner(id)] = id
	}
	byID := map[int32]*controller{}
	for rank := range l.keys.perSite {
		for _, site := range config.Sites {
			addrs := []string{config.Fleet[site].Addr}
			if config.Workload.SpareNode {
				addrs = append(addrs, config.Fleet[l.neighbour(site)].Addr)
			}
			connection, err := client.Dial(addrs, options...)
			if err != nil {
				return nil, err
			}
			c := &controller{load: l, id: l.keys.at(site, rank), client: connection, leases: map[*client.Lease]*lease{}}
			l.controllers = append(l.controllers, c)
			byID[c.id] = c
		}
	}
	newScatter(l.keys, config.Workload.Scattered, config.Neighbours).deal(byID)
	return l, nil
}

// neighbour is the next site of the same region.
func (l *Load) neighbour(site int32) int32 {
	next := site
	for {
		next = (next + 1) % int32(len(l.Fleet))
		if l.Fleet[next].Region == l.Fleet[site].Region {
			return next
		}
	}
}

// Status may be called at any time.
func (l *Load) Status() Status {
	return Status{l.written.Load(), l.doubted.Load(), l.inherited.Load(), l.returned.Load(), l.acked.Load(), l.fails.Load()}
}

// SetUp returns once each controller holds its records, has written them and stands by. A
// record that went to another owner meanwhile, as after a false failover, fails it only at the end.
func (l *Load) SetUp(ctx context.Context) error {
	atOnce := startingAtOnce * int(l.keys.perSite)
	if l.Workload.ColdStart {
		atOnce = len(l.controllers)
	}
	turns := make(chan struct{}, atOnce)
	width := startingWidth * max(1, l.Cores/2) / int(l.keys.perSite)
	var taken atomic.Int64
	err := l.each(ctx, func(ctx context.Context, c *controller) error {
		turns <- struct{}{}
		defer func() { <-turns }()
		if err := retry(ctx, func() error { return c.open(ctx) }); err != nil {
			return err
		}
		// A controller with more records has more in flight, so that all take about as long.
		share := float64(len(c.own)) * float64(l.keys.count()) / float64(max(l.Workload.Records, 1))
		return demand.Each(ctx, len(c.own), max(1, int(math.Round(share*float64(width)))), func(i int) error {
			return retry(ctx, func() error {
				held, err := c.acquire(ctx, c.own[i], 0, 0)
				if err == nil {
					err = held.awaitFirstWrite(ctx)
				} else if errors.Is(err, client.ErrHeld) {
					taken.Add(1)
					return nil
				}
				return err
			})
		})
	})
	if err != nil {
		return err
	}
	err = l.each(ctx, func(ctx context.Context, c *controller) error {
		return retry(ctx, func() error { return c.session.WaitStandby(ctx) })
	})
	if taken.Load() > 0 {
		err = errors.Join(err, fmt.Errorf("other owners had %d of the records", taken.Load()))
	}
	return err
}

// Drain makes every controller give up its records.
func (l *Load) Drain(ctx context.Context) error {
	return l.each(ctx, func(ctx context.Context, c *controller) error {
		return retry(ctx, func() error { return c.session.Drain(ctx) })
	})
}

// Finish completes the history. The sessions stay open, so that no record moves while other
// processes still record.
func (l *Load) Finish(ctx context.Context) error {
	err := l.StopTraffic(ctx)
	if trouble := l.trouble.Load(); trouble != nil {
		err = errors.Join(err, *trouble)
	}
	return errors.Join(err, l.history.Close())
}

// Close drops the connections, as if the process had died.
func (l *Load) Close() {
	l.stopTraffic()
	for _, c := range l.controllers {
		c.client.Close()
	}
}

func (l *Load) each(ctx context.Context, do func(context.Context, *controller) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, c := range l.controllers {
		group.Go(func() error {
			if err := do(ctx, c); err != nil {
				return fmt.Errorf("site %s, controller %s: %w", l.keys.site(c.id).Name, l.keys.name(c.id), err)
			}
			return nil
		})
	}
	return group.Wait()
}

// begin starts an operation, which end must record.
func (l *Load) begin(op history.Op) history.Op {
	l.busy.Add(1)
	op.Start = history.Now()
	if op.Due == 0 {
		op.Due = op.Start
	}
	if u := l.unfinished.Load(); u != nil {
		u.add(op)
	}
	return op
}

func (l *Load) end(op history.Op, err error) {
	op.End = history.Now()
	switch {
	case err == nil:
		op.Outcome = history.OK
	case errors.Is(err, client.ErrFenced):
		op.Outcome = history.Fenced
	case errors.Is(err, client.ErrRefused), errors.Is(err, client.ErrHeld), errors.Is(err, client.ErrInvalid), errors.Is(err, client.ErrNotFound):
		op.Outcome = history.Refused
	default:
		op.Outcome = history.Unknown
	}
	if u := l.unfinished.Load(); u != nil {
		// A crash must find the operation either unfinished or in the history.
		u.mutex.Lock()
		defer u.mutex.Unlock()
		delete(u.ops, identity(op))
	}
	l.history.Add(op)
	l.busy.Add(-1)
}

// retry returns the last error of attempt if ctx ends first.
func retry(ctx context.Context, attempt func() error) error {
	for {
		err := attempt()
		if err == nil || !sleep.For(ctx, retryPause) {
			return err
		}
	}
}

func await(ctx context.Context, what string, done func() bool) error {
	for !done() {
		if !sleep.For(ctx, pollPeriod) {
			return fmt.Errorf("waiting for %s: %w", what, context.Cause(ctx))
		}
	}
	return nil
}
