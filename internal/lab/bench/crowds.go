package bench

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"strings"
	"sync/atomic"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/demand"
	"example.com/kestrel/internal/lab/tally"
	"example.com/kestrel/internal/shared/limits"
)

// watchersPerClient stays below a connection's limit of streams.
const watchersPerClient = 100

// crowd is one key and many callers of the Go library.
type crowd struct {
	*operations
	size  int
	lease *client.Lease

	durations tally.Collector
	began     time.Time
}

func (o *operations) crowds(ctx context.Context) error {
	size := o.Records / 100
	for _, kind := range []struct {
		format string
		size   int
		run    func(*crowd, context.Context) error
	}{
		{"one key, %d writers", size, (*crowd).write},
		{"one key, %d readers", size, (*crowd).read},
		{"one key, %d watchers", size, (*crowd).watch},
		{"one key, queue of %d", min(size, limits.QueueLength), (*crowd).queue},
	} {
		name := fmt.Sprintf(kind.format, kind.size)
		if !o.only.MatchString(name + " go") {
			continue
		}
		o.keys++
		lease, err := o.witness.session.TryAcquire(ctx, numbered(home+"/", o.keys))
		if err != nil {
			return err
		}
		c := &crowd{operations: o, size: kind.size, lease: lease, began: time.Now()}
		go func() { _ = o.profile(ctx, strings.ReplaceAll(name, " ", "-"), "profile?seconds=2") }()
		if err := kind.run(c, ctx); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		spread := c.durations.Take()
		perSecond := float64(spread.Count) / time.Since(c.began).Seconds()
		o.Report(Result{Name: name, Interface: "go", Ms: spread, PerSecond: int(perSecond)})
	}
	return nil
}

// press has every caller repeat a call for four periods, and make it at least once.
func (c *crowd) press(ctx context.Context, call func() error) error {
	return demand.Each(ctx, c.size, c.size, func(int) error {
		for again := true; again; again = time.Since(c.began) < 4*c.Period {
			began := time.Now()
			if err := call(); err != nil {
				return err
			}
			c.durations.Add(time.Since(began), 1)
		}
		return nil
	})
}

func (c *crowd) write(ctx context.Context) error {
	value := randomBytes(recordKiB)
	var sum, puts atomic.Uint64
	err := c.press(ctx, func() error {
		version, err := c.lease.Put(ctx, value)
		sum.Add(version)
		puts.Add(1)
		return err
	})
	n := puts.Load()
	return errors.Join(err, expect("the sum of versions", sum.Load(), n*(n+1)/2), expectSaved(ctx, c.witness, c.lease.Key(), int(n), value))
}

func (c *crowd) read(ctx context.Context) error {
	value := randomBytes(recordKiB)
	if _, err := c.lease.Put(ctx, value); err != nil {
		return err
	}
	c.began = time.Now()
	return c.press(ctx, func() error { return expectSaved(ctx, c.witness, c.lease.Key(), 1, value) })
}

// watch times each watcher from the start of a put until it has the value.
func (c *crowd) watch(ctx context.Context) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	after, err := c.revision(ctx)
	if err != nil {
		return err
	}
	puts := make(chan seen, c.size)
	for first := 0; first < c.size; first += watchersPerClient {
		connection, err := c.connect(c.site)
		if err != nil {
			return err
		}
		for range min(watchersPerClient, c.size-first) {
			go func() { fail((&library{client: connection}).watch(ctx, c.lease.Key(), after, puts)) }()
		}
	}
	for version := uint64(1); version <= 2 || time.Since(c.began) < 4*c.Period; version++ {
		value, began := randomBytes(recordKiB), time.Now()
		if _, err := c.lease.Put(ctx, value); err != nil {
			return err
		}
		for range c.size {
			got, err := receive(ctx, puts)
			if err := errors.Join(err, expect("the change", got, seen{c.lease.Key(), version, crc32.ChecksumIEEE(value)})); err != nil {
				return err
			}
			c.durations.Add(time.Since(began), 1)
		}
		// The first put waited for the watchers to start.
		if version == 1 {
			c.durations.Take()
			c.began = time.Now()
		}
	}
	return nil
}

// queue times each step from one owner's release until the next has the grant.
func (c *crowd) queue(ctx context.Context) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	type grant struct {
		name  string
		lease *client.Lease
	}
	grants := make(chan grant, c.size)
	for i := range c.size {
		name := numbered("waiter", i)
		_, session, err := c.open(ctx, c.site, client.Controller{Name: name})
		if err != nil {
			return err
		}
		go func() {
			lease, err := session.Acquire(ctx, c.lease.Key())
			if err != nil {
				fail(err)
				return
			}
			grants <- grant{name + "@" + c.site.Name, lease}
		}()
	}
	var record client.Record
	for len(record.Queue) < c.size {
		var err error
		if record, err = c.witness.client.Get(ctx, c.lease.Key()); err != nil {
			return errors.Join(err, context.Cause(ctx))
		}
	}
	c.began = time.Now()
	for _, name := range record.Queue {
		began := time.Now()
		if err := c.lease.Release(ctx); err != nil {
			return err
		}
		next, err := receive(ctx, grants)
		if err != nil {
			return err
		}
		c.durations.Add(time.Since(began), 1)
		if err := errors.Join(expect("the next owner", next.name, name), expect("a higher fence", next.lease.Fence() > c.lease.Fence(), true)); err != nil {
			return err
		}
		c.lease = next.lease
	}
	return nil
}
