// Package load runs a drill's controllers and records all that they ask and are told. It uses
// only the public client library.
//
// Each site has one controller, and all are in one pool. A controller acquires its site's records,
// writes each record that it is granted at once, and from then on writes it on the record's own
// schedule, whether or not earlier writes have been answered.
package load

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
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
	// inFlight bounds a process's requests outside the steady traffic.
	inFlight = 512
	// A process starts so many controllers at once, each with so many requests in flight. A start
	// costs a node dozens of handshakes, and nodes that share a machine cannot all afford them at once.
	startingAtOnce, startingWidth = 3, 256
	retryPause                    = 100 * time.Millisecond
	pollPeriod                    = 20 * time.Millisecond
)

// Config describes one process's part of the load.
type Config struct {
	Workload Workload `json:"workload"`
	Fleet    []Site   `json:"fleet"`
	// Controllers are the sites of this process, as indexes into Fleet.
	Controllers []int32 `json:"controllers"`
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
	busy                                      atomic.Int64
	written, doubted, inherited, acked, fails atomic.Int64
	// news is signalled when a record is inherited.
	news chan struct{}

	stopTraffic context.CancelFunc
	traffic     sync.WaitGroup
	// trouble is the first thing that the history cannot express.
	trouble atomic.Pointer[error]
}

// Status is a glimpse of a running load.
type Status struct {
	// Written counts the initial records that are held here and have been written under that lease.
	Written int64 `json:"written"`
	Doubted int64 `json:"doubted"`
	// The rest are totals since the start.
	Inherited    int64 `json:"inherited"`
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
	for id, site := range config.Fleet {
		l.owners[ownerName(site)] = int32(id)
	}
	for _, id := range config.Controllers {
		addrs := []string{config.Fleet[id].Addr}
		if config.Workload.SpareNode {
			addrs = append(addrs, l.neighbour(id).Addr)
		}
		connection, err := client.Dial(addrs, options...)
		if err != nil {
			return nil, err
		}
		l.controllers = append(l.controllers, &controller{load: l, id: id, client: connection, leases: map[*client.Lease]*lease{}})
	}
	return l, nil
}

// neighbour is the next site of the same region.
func (l *Load) neighbour(id int32) Site {
	others := slices.Concat(l.Fleet[id+1:], l.Fleet[:id+1])
	return others[slices.IndexFunc(others, func(site Site) bool { return site.Region == l.Fleet[id].Region })]
}

// Status may be called at any time.
func (l *Load) Status() Status {
	return Status{l.written.Load(), l.doubted.Load(), l.inherited.Load(), l.acked.Load(), l.fails.Load()}
}

// SetUp returns once each controller holds its site's records, has written them and stands by. A
// record that went to another owner meanwhile, as after a false failover, fails it only at the end.
func (l *Load) SetUp(ctx context.Context) error {
	turns := make(chan struct{}, startingAtOnce)
	var taken atomic.Int64
	err := l.each(ctx, func(ctx context.Context, c *controller) error {
		turns <- struct{}{}
		defer func() { <-turns }()
		if err := retry(ctx, func() error { return c.open(ctx) }); err != nil {
			return err
		}
		first := l.keys.firsts[c.id]
		return demand.Each(ctx, int(l.keys.firsts[c.id+1]-first), startingWidth, func(i int) error {
			return retry(ctx, func() error {
				held, err := c.acquire(ctx, first+uint32(i), 0)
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

// Settle returns once no lease is in doubt.
func (l *Load) Settle(ctx context.Context) error {
	return await(ctx, "leases in doubt", func() bool {
		sure := l.doubted.Load() == 0
		// Asking makes a library that has just been woken look at the clock.
		for _, c := range l.controllers {
			if c.session == nil {
				continue // Its set-up failed.
			}
			sure = sure && !slices.ContainsFunc(c.session.Leases(), func(held *client.Lease) bool { return errors.Is(held.Err(), client.ErrDoubt) })
		}
		return sure
	})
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
				return fmt.Errorf("site %s: %w", l.Fleet[c.id].Name, err)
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
