package acceptance

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/shared/limits"
)

var libraryTests = map[string]func(user){
	"pipeline":    pipelinedWritesApplyInOrder,
	"batch":       batchesAreAtomic,
	"queue":       theQueueIsFirstComeFirstServed,
	"handoff":     handoffKeepsTheValue,
	"inheritance": heirsGetValuesAndWholeBundles,
	"drain":       aDrainFailsNoWrite,
	"pages":       aListSpansPages,
}

func (u user) open(c *client.Client, controller client.Controller) *client.Session {
	u.Helper()
	controller.TTL = cmp.Or(controller.TTL, longTTL)
	session, err := c.Open(u.Context(), controller)
	require.NoError(u, err)
	require.NoError(u, session.WaitStandby(u.Context()))
	return session
}

func (u user) acquire(session *client.Session, key string, options ...client.AcquireOption) *client.Lease {
	u.Helper()
	lease, err := session.TryAcquire(u.Context(), key, options...)
	require.NoError(u, err)
	return lease
}

func (u user) put(lease *client.Lease, value string) {
	u.Helper()
	_, err := lease.Put(u.Context(), []byte(value))
	require.NoError(u, err)
}

// grants returns a function for Controller.Notify, and the leases that it is granted.
func grants() (func(client.Event), chan *client.Lease) {
	granted := make(chan *client.Lease, 1024)
	return func(event client.Event) {
		if event.Kind == client.Granted {
			granted <- event.Lease
		}
	}, granted
}

func valueOf(lease *client.Lease) string {
	value, _ := lease.Value()
	return string(value)
}

// pipeline makes count writes without waiting, calling between halfway, and checks that each
// applied once and in order.
func (u user) pipeline(lease *client.Lease, count int, between func()) {
	u.Helper()
	_, start := lease.Value()
	var writes sync.WaitGroup
	for i := 1; i <= count; i++ {
		writes.Add(1)
		lease.PutAsync([]byte(strconv.Itoa(i)), func(version uint64, err error) {
			defer writes.Done()
			if assert.NoError(u, err, "write %d", i) {
				assert.Equal(u, start+uint64(i), version)
			}
		})
		if i == count/2 {
			between()
		}
	}
	writes.Wait()
	require.Equal(u, strconv.Itoa(count), valueOf(lease))
}

func pipelinedWritesApplyInOrder(u user) {
	c := u.dial(3)
	lease := u.acquire(u.open(c, client.Controller{Name: "pipeliner"}), u.key)
	mismatch := make(chan error, 1)
	u.pipeline(lease, 1000, func() {
		lease.PutAsync(nil, func(_ uint64, err error) { mismatch <- err }, client.IfVersion(1<<40))
	})
	require.ErrorIs(u, receive(u, mismatch), client.ErrVersionMismatch)
	require.Equal(u, "1000", string(u.record(c, u.key).Value))
}

func batchesAreAtomic(u user) {
	c := u.dial(1)
	session := u.open(c, client.Controller{Name: "batcher"})
	a, b := u.acquire(session, u.key+"/a"), u.acquire(session, u.key+"/b")
	require.Same(u, a, u.acquire(session, a.Key()))
	_, err := session.Write(u.Context(), client.Mutation{Lease: a, Value: []byte("no")}, client.Mutation{Lease: b, Delete: true, IfVersion: new(uint64(99))})
	require.ErrorIs(u, err, client.ErrVersionMismatch)
	require.Empty(u, u.record(c, a.Key()).Value)

	_, err = session.Write(u.Context(), client.Mutation{Lease: a, Value: []byte("yes")}, client.Mutation{Lease: b, Delete: true})
	require.NoError(u, err)
	require.Equal(u, "yes", string(u.record(c, a.Key()).Value))
	require.Zero(u, u.record(c, b.Key()))
	require.ErrorIs(u, b.Err(), client.ErrReleased)

	elsewhere := u.acquire(session, u.Sites[2].Name+"/batch")
	_, err = session.Write(u.Context(), client.Mutation{Lease: a}, client.Mutation{Lease: elsewhere})
	require.ErrorIs(u, err, client.ErrInvalid)

	var largest []client.Mutation
	for i := range limits.BatchBytes / limits.ValueBytes {
		lease := u.acquire(session, fmt.Sprint(u.key, "/", i))
		largest = append(largest, client.Mutation{Lease: lease, Value: bytes.Repeat([]byte{byte(i)}, limits.ValueBytes-len(lease.Key()))})
	}
	_, err = session.Write(u.Context(), largest...)
	require.NoError(u, err)
	_, err = session.Write(u.Context(), append(largest, client.Mutation{Lease: a})...)
	require.ErrorIs(u, err, client.ErrInvalid)
}

func theQueueIsFirstComeFirstServed(u user) {
	c := u.dial(0)
	lease := u.acquire(u.open(c, client.Controller{Name: "owner"}), u.key)
	impatient, giveUp := context.WithCancel(u.Context())
	defer giveUp()
	turns := make([]chan *client.Lease, 3)
	for i, ctx := range []context.Context{u.Context(), impatient, u.Context()} {
		session := u.open(u.dial(i+1), client.Controller{Name: fmt.Sprint("waiter", i)})
		turns[i] = make(chan *client.Lease, 1)
		go func() {
			lease, _ := session.Acquire(ctx, u.key)
			turns[i] <- lease
		}()
		u.eventually("the waiter queues", func() bool { return len(u.record(c, u.key).Queue) == i+1 })
	}
	giveUp()
	require.Nil(u, receive(u, turns[1]))
	for _, i := range []int{0, 2} {
		u.put(lease, fmt.Sprint("for ", i))
		require.NoError(u, lease.Release(u.Context()))
		next := receive(u, turns[i])
		require.Equal(u, fmt.Sprint("for ", i), valueOf(next))
		require.Greater(u, next.Fence(), lease.Fence())
		lease = next
	}
}

func handoffKeepsTheValue(u user) {
	notify, granted := grants()
	taker := u.open(u.dial(4), client.Controller{Name: "taker", Notify: notify})
	lease := u.acquire(u.open(u.dial(0), client.Controller{Name: "giver"}), u.key)
	require.ErrorIs(u, lease.Handoff(u.Context(), "nobody"), client.ErrRefused)

	written := make(chan error, 1)
	lease.PutAsync([]byte("in flight"), func(_ uint64, err error) { written <- err })
	require.NoError(u, lease.Handoff(u.Context(), "taker@"+taker.Site()))
	require.NoError(u, receive(u, written))
	taken := receive(u, granted)
	require.Equal(u, "in flight", valueOf(taken))
	require.True(u, taken.Pushed())
	u.put(taken, "mine")
}

func heirsGetValuesAndWholeBundles(u user) {
	notify, granted := grants()
	for i := range 2 {
		u.open(u.dial(i+1), client.Controller{Name: fmt.Sprint("heir", i), Pool: "inherited", Capacity: 1000, Notify: notify})
	}
	doomed := u.dial(0)
	session := u.open(doomed, client.Controller{Name: "doomed", Pool: "inherited", TTL: limits.DefaultTTL})
	old := map[string]*client.Lease{}
	for i := range 12 {
		key := fmt.Sprint(u.key, "/", i)
		old[key] = u.acquire(session, key, client.InBundle(fmt.Sprint("bundle", i%3)))
		u.put(old[key], key)
	}
	doomed.Close()

	c, owners := u.dial(3), map[string]string{}
	for range old {
		lease := receive(u, granted)
		require.Error(u, old[lease.Key()].Err())
		require.Greater(u, lease.Fence(), old[lease.Key()].Fence())
		require.Equal(u, lease.Key(), valueOf(lease))
		u.put(lease, "inherited")
		owner := u.record(c, lease.Key()).Owner
		require.Equal(u, cmp.Or(owners[lease.Bundle()], owner), owner)
		owners[lease.Bundle()] = owner
	}
	require.Len(u, owners, 3)
}

func aDrainFailsNoWrite(u user) {
	var acknowledged atomic.Int64
	count := func(ctx context.Context, lease *client.Lease) {
		for n, _ := strconv.Atoi(valueOf(lease)); ctx.Err() == nil; {
			n++
			if _, err := lease.Put(ctx, []byte(strconv.Itoa(n))); assert.NoError(u, err) {
				acknowledged.Add(1)
			}
		}
	}
	controller := client.Controller{Name: "leaving", Pool: "counters", Capacity: 1000, Work: count}
	leaving := u.open(u.dial(0), controller)
	controller.Name = "staying"
	staying := u.open(u.dial(1), controller)
	const records = 4
	for i := range records {
		u.acquire(leaving, fmt.Sprint(u.key, "/", i))
	}
	require.NoError(u, leaving.Drain(u.Context()))
	require.Empty(u, leaving.Leases())
	u.eventually("the other controller has every record", func() bool { return len(staying.Leases()) == records })
	require.NoError(u, staying.Close(u.Context()))

	total := 0
	for record, err := range u.dial(2).List(u.Context(), client.Filter{Prefix: u.key + "/", Values: true}) {
		require.NoError(u, err)
		n, _ := strconv.Atoi(string(record.Value))
		total += n
	}
	require.EqualValues(u, acknowledged.Load(), total)
}

func aListSpansPages(u user) {
	c := u.dial(2)
	session := u.open(c, client.Controller{Name: "many"})
	var want, got []string
	var acquires sync.WaitGroup
	for i := range limits.ListRecords + 5 {
		key := fmt.Sprintf("%s/%04d", u.key, i)
		want = append(want, key)
		acquires.Go(func() {
			_, err := session.TryAcquire(u.Context(), key)
			assert.NoError(u, err)
		})
	}
	acquires.Wait()
	for record, err := range c.List(u.Context(), client.Filter{Owner: "many"}) {
		require.NoError(u, err)
		got = append(got, record.Key)
	}
	require.Equal(u, want, got)
}
