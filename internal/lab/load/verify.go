package load

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/demand"
	"example.com/kestrel/internal/lab/history"
)

// madeUp is added to a fence to get one that no drill lasts long enough to grant.
const madeUp = 1 << 30

// TryOldFences writes under the fence of every lease that has ended, and under a made-up one. It
// goes round the lease, since the library would refuse such a write without asking the cluster.
func (l *Load) TryOldFences(ctx context.Context) error {
	var tries []fenced
	for _, c := range l.controllers {
		tries = append(tries, c.oldFences()...)
	}
	// In order, they would all be at one node at a time.
	rand.Shuffle(len(tries), func(i, j int) { tries[i], tries[j] = tries[j], tries[i] })
	return demand.Each(ctx, len(tries), triesAtOnce*max(1, l.Cores), func(i int) error {
		return retry(ctx, func() error { return tries[i].by.try(ctx, tries[i]) })
	})
}

type fenced struct {
	by     *controller
	record uint32
	fence  client.Fence
}

func (c *controller) oldFences() (tries []fenced) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, held := range c.leases {
		if len(tries) == 0 {
			tries = append(tries, fenced{c, held.record, held.Fence() + madeUp})
		}
		if held.state.Load() == ended && !held.tried {
			held.tried = true
			tries = append(tries, fenced{c, held.record, held.Fence()})
		}
	}
	return tries
}

// try fails only if the cluster gave no verdict on the fence.
func (c *controller) try(ctx context.Context, old fenced) error {
	value := randomBytes(nil, smallestValue)
	op := c.load.begin(history.Op{
		Kind: history.Write, Record: old.record, Controller: c.id, Fence: uint64(old.fence),
		Sequence: math.MaxUint32, Value: hash(value), Flags: history.Probe,
	})
	var err error
	op.Version, err = c.client.Put(ctx, c.load.keys.key(old.record), value, old.fence)
	c.load.end(op, err)
	if errors.Is(err, client.ErrFenced) || errors.Is(err, client.ErrNotFound) {
		return nil
	}
	return err
}

// ReadBack reads every record that was ever made in the homes of this process's sites.
func (l *Load) ReadBack(ctx context.Context) error {
	const homesAtOnce = 16
	turns := make(chan struct{}, homesAtOnce*max(1, l.Cores/2))
	return l.each(ctx, func(ctx context.Context, c *controller) error {
		turns <- struct{}{}
		defer func() { <-turns }()
		return retry(ctx, func() error { return c.readHome(ctx) })
	})
}

func (c *controller) readHome(ctx context.Context) error {
	keys := c.load.keys
	start := history.Now()
	reads := map[uint32]history.Op{}
	note := func(record uint32, found client.Record) {
		reads[record] = c.load.sighting(history.Op{Kind: history.Read, Record: record, Due: start, Start: start, Flags: history.Final}, found)
	}
	for record := keys.firsts[c.id]; record < keys.firsts[c.id+1]; record++ {
		note(record, client.Record{})
	}
	for n := range int(c.creates.Load()) {
		note(keys.created(c.id, n), client.Record{})
	}
	for found, err := range c.client.List(ctx, client.Filter{Prefix: keys.prefix(c.id), Values: true}) {
		if err != nil {
			return err
		}
		record, err := recordOf(found.Key)
		if err != nil {
			return err
		}
		note(record, found)
	}
	end := history.Now()
	for _, op := range reads {
		op.End = end
		c.load.history.Add(op)
	}
	return nil
}
