package load

import (
	"context"
	"fmt"
	"iter"
	"math/rand/v2"
	"sync"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/demand"
	"example.com/kestrel/internal/lab/history"
	"example.com/kestrel/internal/shared/sleep"
)

// FloodKind is what a greedy program asks for.
type FloodKind string

// The kinds. Lists and watches are not recorded, and the rest are.
const (
	Writes  FloodKind = "writes"
	Reads   FloodKind = "reads"
	Lists   FloodKind = "lists"
	Scans   FloodKind = "lists by owner"
	Watches FloodKind = "watches"
	Creates FloodKind = "creates"
	// Deletes ends when every record is gone.
	Deletes FloodKind = "deletes"
)

// Flood is traffic beyond the workload's.
type Flood struct {
	Kind FloodKind     `json:"kind"`
	For  time.Duration `json:"for"`
	// Callers each wait for one answer before they ask again. With none, writes are made at Rate
	// a second whatever becomes of them.
	Callers int     `json:"callers,omitempty"`
	Rate    float64 `json:"rate,omitempty"`
}

// flood leaves the writes that it made at a rate to end in their own time.
func (l *Load) flood(ctx context.Context, f Flood) error {
	ctx, stop := context.WithTimeout(ctx, f.For)
	defer stop()
	var held []*lease
	for _, c := range l.controllers {
		held = append(held, c.held()...)
	}
	if len(held) == 0 {
		return fmt.Errorf("no record is held for a flood of %s", f.Kind)
	}
	anyLease := func() *lease { return held[rand.IntN(len(held))] }
	switch {
	case f.Kind == Deletes:
		return demand.Each(ctx, len(held), f.Callers, func(i int) error { return held[i].deleteForGood(ctx) })
	case f.Callers == 0:
		for began, made := time.Now(), 0; sleep.For(ctx, shortestNap); {
			for ; float64(made) < f.Rate*time.Since(began).Seconds() && ctx.Err() == nil; made++ {
				anyLease().put(0, func(error) {})
			}
		}
		return nil
	}
	var callers sync.WaitGroup
	for range f.Callers {
		callers.Go(func() {
			for ctx.Err() == nil {
				if anyLease().ask(ctx, f.Kind) != nil {
					sleep.For(ctx, retryPause)
				}
			}
		})
	}
	callers.Wait()
	return nil
}

func (c *controller) held() (held []*lease) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, l := range c.leases {
		if l.state.Load() != ended {
			held = append(held, l)
		}
	}
	return held
}

// ask makes one call about the lease's record or its home. Only lists and watches end with ctx.
func (l *lease) ask(ctx context.Context, kind FloodKind) error {
	c := l.controller
	prefix := c.load.keys.prefix(c.id)
	switch kind {
	case Writes:
		done := make(chan error, 1)
		if !l.put(0, func(err error) { done <- err }) {
			return client.ErrFenced
		}
		return <-done
	case Reads:
		return c.read(context.Background(), l.record, 0)
	case Creates:
		created, err := c.create(0, 0)
		if err != nil {
			return err
		}
		return created.awaitFirstWrite(ctx)
	case Lists:
		return consume(c.client.List(ctx, client.Filter{Prefix: prefix, Values: true}))
	case Scans:
		return consume(c.client.List(ctx, client.Filter{Prefix: prefix, Owner: "nobody"}))
	case Watches:
		return consume(c.client.Watch(ctx, c.load.keys.home(c.id)+"/", client.Now))
	default:
		return fmt.Errorf("no such flood: %q", kind)
	}
}

func consume[T any](stream iter.Seq2[T, error]) error {
	for _, err := range stream {
		if err != nil {
			return err
		}
	}
	return nil
}

// deleteForGood also deletes a record whose first write was never saved.
func (l *lease) deleteForGood(ctx context.Context) error {
	return await(ctx, "a delete", func() bool {
		return l.state.Load() == ended || l.giveUp(history.Delete, 0, func() error { return l.Delete(context.Background()) })
	})
}
