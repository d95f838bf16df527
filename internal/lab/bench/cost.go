package bench

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/tally"
	"example.com/kestrel/internal/shared/sleep"
)

// CostShape is the load of Cost.
type CostShape struct {
	Controllers, Records int
	// Writers make single writes and BatchWriters batches, each waiting for its answer.
	Writers, BatchWriters, Batch int
	// Single writes are watched for Period, and batches for BatchPeriod.
	Settle, Period, BatchPeriod time.Duration
}

// EtcdShape is the load that bench/etcd puts on etcd. Batches are watched for longer than there, so
// as to include compactions.
var EtcdShape = CostShape{
	Controllers: 200, Records: 130_000, Writers: 4000, BatchWriters: 200, Batch: 128,
	Settle: 2 * time.Second, Period: 10 * time.Second, BatchPeriod: 30 * time.Second,
}

// Cost saturates one cell of a five-node cluster with fenced writes of 1 KiB. It counts the
// processor time of all five nodes, and not that of the clients or the router.
func Cost(ctx context.Context, options Options, shape CostShape) error {
	return withRig(ctx, options, []int{2, 2, 1}, func(r *rig) error {
		location, err := r.locate(ctx, home)
		if err != nil {
			return err
		}
		run := &costRun{rig: r, CostShape: shape, sessions: make([]*client.Session, shape.Controllers)}
		for i := range run.sessions {
			if run.reader, run.sessions[i], err = r.open(ctx, r.Site(location.Leader), client.Controller{Name: numbered("c", i)}); err != nil {
				return err
			}
		}
		if run.leases, err = create(ctx, run.sessions, home+"/", shape.Records/shape.Controllers, recordKiB); err != nil {
			return err
		}
		run.writes.Store(int64(shape.Records / shape.Controllers * shape.Controllers))
		if err := run.saturate(ctx, "single", shape.Writers, 1, shape.Period); err != nil {
			return err
		}
		if err := run.saturate(ctx, "batched", shape.BatchWriters, shape.Batch, shape.BatchPeriod); err != nil {
			return err
		}
		return run.verify(ctx)
	})
}

type costRun struct {
	*rig
	CostShape
	reader   *client.Client
	sessions []*client.Session
	leases   [][]*client.Lease
	writes   atomic.Int64
	latency  tally.Collector
}

func (c *costRun) saturate(ctx context.Context, name string, writers, batch int, period time.Duration) error {
	group, failed := errgroup.WithContext(ctx)
	var stop atomic.Bool
	noise := randomBytes(16 << 20)
	for writer := range writers {
		session, leases := c.sessions[writer%c.Controllers], c.leases[writer%c.Controllers]
		group.Go(func() error {
			mutations := make([]client.Mutation, batch)
			for !stop.Load() && failed.Err() == nil {
				first, began := rand.N(len(leases)-batch+1), time.Now()
				for i := range mutations {
					mutations[i] = client.Mutation{Lease: leases[first+i], Value: noise[rand.N(len(noise)-recordKiB):][:recordKiB]}
				}
				if _, err := session.Write(ctx, mutations...); err != nil {
					return err
				}
				c.writes.Add(int64(batch))
				c.latency.Add(time.Since(began), 1)
			}
			return nil
		})
	}
	result, err := c.observe(failed, name, period)
	stop.Store(true)
	if err := errors.Join(group.Wait(), err); err != nil {
		return fmt.Errorf("%s writes: %w", name, err)
	}
	c.Report(result)
	return nil
}

func (c *costRun) observe(ctx context.Context, name string, period time.Duration) (Result, error) {
	sleep.For(ctx, c.Settle)
	c.latency.Take()
	began, writesBefore := time.Now(), c.writes.Load()
	before, _, beforeErr := c.usage()
	sleep.For(ctx, period)
	after, resident, afterErr := c.usage()
	writes := float64(c.writes.Load() - writesBefore)
	result := Result{
		Name: name + " writes", Ms: c.latency.Take(), ResidentMB: resident,
		PerSecond: int(writes / time.Since(began).Seconds()), PerCoreSecond: int(writes / (after - before).Seconds()),
	}
	return result, errors.Join(beforeErr, ctx.Err(), afterErr, c.profile(ctx, name, "profile?seconds=4"))
}

// verify checks that every record has its last acknowledged value, and that each write counts once.
func (c *costRun) verify(ctx context.Context) error {
	i, versions, share := 0, uint64(0), len(c.leases[0])
	for record, err := range c.reader.List(ctx, client.Filter{Prefix: home + "/", Values: true}) {
		if err != nil {
			return err
		}
		lease := c.leases[i/share%c.Controllers][i%share]
		value, version := lease.Value()
		if err := expect("a record", see(record), seen{lease.Key(), version, crc32.ChecksumIEEE(value)}); err != nil {
			return err
		}
		i, versions = i+1, versions+record.Version
	}
	return errors.Join(expect("the number of records", i, share*c.Controllers), expect("the sum of versions", int64(versions), c.writes.Load()))
}
