package actor

// The calls in this file create records with values, and move bundles as one.

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.com/kestrel/audit/record"
	"example.com/kestrel/client"
)

// Space is the key space that a run with Config.Whole has.
const Space client.Space = "space"

// create records each record's share of the call as an acquire and a put. Several are a bundle.
func (a *actor) create(limit time.Duration, keys ...string) (leases []*client.Lease, err error) {
	var acquires, puts []*record.Entry
	values, batch := map[string][]byte{}, a.Log.Unique()
	for _, key := range keys {
		put := record.Entry{Kind: record.Put, Key: key, Detail: record.Created, Batch: batch, Expected: new(uint64)}
		values[key] = a.value(&put)
		acquires, puts = append(acquires, a.Log.Begin(record.Entry{Kind: record.Acquire, Key: key})), append(puts, a.Log.Begin(put))
	}
	within(limit, func(ctx context.Context) {
		if len(keys) > 1 {
			leases, err = a.session.CreateBundle(ctx, record.Chain, values)
			return
		}
		leases = make([]*client.Lease, 1)
		leases[0], err = a.session.Create(ctx, keys[0], values[keys[0]])
	})
	for i := range keys {
		if err == nil {
			acquires[i].Fence, puts[i].Fence, puts[i].Version = uint64(leases[i].Fence()), uint64(leases[i].Fence()), 1
		}
		a.Log.End(acquires[i], err)
		a.Log.End(puts[i], err)
	}
	return leases, err
}

func (a *actor) request(key string) {
	_ = a.ask(record.Entry{Kind: record.Acquire, Key: key}, time.Duration(1+a.draw(3000))*time.Millisecond,
		func(ctx context.Context) (*client.Lease, error) { return a.session.Request(ctx, key) })
}

func (a *actor) contendMade() {
	key := pick(a, a.Sites) + "/" + record.Made + "-0"
	if a.draw(3) == 0 {
		key = Space.Key(fmt.Sprint(record.Made, "-", a.draw(4)))
	}
	switch a.draw(5) {
	case 0, 1:
		_, _ = a.create(a.patience(), key)
	case 2:
		_ = a.acquire(key, false, a.patience())
	case 3:
		_ = a.acquire(key, true, time.Duration(1+a.draw(1500))*time.Millisecond)
	default:
		a.request(key)
	}
}

func (a *actor) foundChain() {
	var keys []string
	for i := range record.ChainLength {
		keys = append(keys, fmt.Sprint(a.name, "/", record.Chain, "-", i))
	}
	for a.rest(1) {
		if _, err := a.create(0, keys...); err == nil || errors.Is(err, client.ErrExists) {
			return
		}
	}
}

func (a *actor) requestChain() {
	home := pick(a, a.Sites)
	go within(0, func(ctx context.Context) { a.List(ctx, home, record.Chain, "") })
	if a.draw(3) == 0 {
		a.request(home + "/" + record.ChainHandle)
	}
}

// leave has a guest create a record, and drain it to this actor.
func (a *actor) leave() {
	a.host(a.Addrs[0], time.Minute, func(guest *actor) {
		leases, err := guest.create(0, pick(a, a.Sites)+"/"+record.Left+"-"+a.Log.Unique())
		if err != nil || !guest.rest(20) || leases[0].Err() != nil {
			return
		}
		entry := under(record.DrainTo, leases[0])
		entry.Owner = a.name
		e := guest.Log.Begin(entry)
		within(10*time.Second, func(ctx context.Context) { guest.Log.End(e, guest.session.DrainTo(ctx, a.name)) })
	})
}
