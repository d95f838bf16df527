package actor

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/kestrel/audit/record"
	"example.com/kestrel/client"
)

func (a *actor) contend() {
	key := pick(a, a.Sites) + pick(a, []string{"/hot-0", "/hot-1", "/wild-0"})
	if a.draw(2) == 0 {
		_ = a.acquire(key, false, a.patience())
	} else {
		_ = a.acquire(key, true, time.Duration(1+a.draw(1500))*time.Millisecond)
	}
}

func (a *actor) acquire(key string, queue bool, limit time.Duration) error {
	var options []client.AcquireOption
	switch _, class := record.Split(key); class {
	case record.Bundled:
		options = append(options, client.InBundle("pair"))
	case record.Made:
		options = append(options, client.IfExists())
	}
	call, entry := a.session.TryAcquire, record.Entry{Kind: record.Acquire, Key: key}
	if queue {
		call = a.session.Acquire
		if limit == 0 {
			entry.Detail = record.Waiting
		}
	}
	return a.ask(entry, limit, func(ctx context.Context) (*client.Lease, error) { return call(ctx, key, options...) })
}

// ask records a call for a lease, unless the session has that already.
func (a *actor) ask(entry record.Entry, limit time.Duration, call func(context.Context) (*client.Lease, error)) (err error) {
	if slices.ContainsFunc(a.session.Leases(), func(l *client.Lease) bool { return l.Key() == entry.Key }) {
		return nil
	}
	within(limit, func(ctx context.Context) {
		e := a.Log.Begin(entry)
		var lease *client.Lease
		if lease, err = call(ctx); err == nil {
			e.Fence, e.Pushed = uint64(lease.Fence()), lease.Pushed()
		}
		a.Log.End(e, err)
	})
	return err
}

// drive uses a lease until it ends, in doubt too, and then tries its fence once more.
func (a *actor) drive(lease *client.Lease) {
	_, class := record.Split(lease.Key())
	ending := map[string]int{record.Hot: 25, record.Wild: 15, record.Queued: 1, record.Once: 100, record.Made: 25}[class]
	if strings.HasSuffix(lease.Key(), record.ChainHandle) {
		ending = 2
	} else if class == record.Left && lease.Pushed() {
		ending = 100
	}
	for !errors.Is(lease.Err(), client.ErrLost) && !errors.Is(lease.Err(), client.ErrReleased) && a.traffic.Err() == nil {
		within(a.patience(), func(ctx context.Context) {
			if a.draw(100) < ending {
				a.end(ctx, lease, class)
			} else {
				a.write(ctx, lease)
			}
		})
		if a.draw(100) == 0 {
			go a.prepare(context.Background(), lease, pick(a, a.Sites))
		}
		a.rest(2)
	}
	a.mu.Lock()
	a.driven[lease] = false
	a.mu.Unlock()
	if a.traffic.Err() == nil {
		a.putBare(context.Background(), lease.Key(), lease.Fence(), record.Bare, nil)
	}
}

// value is mostly small, and now and then large enough to fill logs and socket buffers.
func (a *actor) value(e *record.Entry) (value []byte) {
	defer func() { e.Size = len(value) }()
	e.Value = a.Log.Unique()
	// A chain must fit in one page of a list.
	if _, class := record.Split(e.Key); a.draw(a.Large) == 0 && class != record.Chain {
		return encode(e.Value, a.draw(20_000))
	}
	if strings.Contains(e.Key, bulky) {
		return encode(e.Value, a.draw(16_000/len(e.Value)))
	}
	return encode(e.Value, a.draw(60))
}

func under(kind record.Kind, lease *client.Lease) record.Entry {
	return record.Entry{Kind: kind, Key: lease.Key(), Fence: uint64(lease.Fence())}
}

func (a *actor) write(ctx context.Context, lease *client.Lease) {
	switch a.draw(6) {
	case 0:
		var pending sync.WaitGroup
		for range 2 + a.draw(6) {
			e, value, options := a.beginPut(lease)
			pending.Add(1)
			lease.PutAsync(value, func(version uint64, err error) {
				e.Version = version
				a.Log.End(e, err)
				pending.Done()
			}, options...)
		}
		if a.draw(2) == 0 {
			pending.Wait()
		}
	case 1:
		a.batch(ctx, lease)
	default:
		e, value, options := a.beginPut(lease)
		var err error
		e.Version, err = lease.Put(ctx, value, options...)
		a.Log.End(e, err)
	}
}

func (a *actor) beginPut(lease *client.Lease) (e *record.Entry, value []byte, options []client.WriteOption) {
	entry := under(record.Put, lease)
	value, entry.Sequence = a.value(&entry), uint64(record.Now())
	if entry.Expected = a.expectation(lease); entry.Expected != nil {
		options = append(options, client.IfVersion(*entry.Expected))
	}
	return a.Log.Begin(entry), value, options
}

// expectation is none, the version that the lease last saw, or the next.
func (a *actor) expectation(lease *client.Lease) *uint64 {
	if a.draw(5) != 0 {
		return nil
	}
	_, version := lease.Value()
	version += uint64(a.draw(3) / 2)
	return &version
}

func (a *actor) batch(ctx context.Context, first *client.Lease) {
	home, _ := record.Split(first.Key())
	name := a.Log.Unique()
	var entries []*record.Entry
	var mutations []client.Mutation
	for _, lease := range a.session.Leases() {
		a.mu.Lock()
		_, granted := a.driven[lease]
		a.mu.Unlock()
		other, class := record.Split(lease.Key())
		if other != home || !granted {
			continue
		}
		entry := under(record.Put, lease)
		entry.Batch, entry.Expected = name, a.expectation(lease)
		mutation := client.Mutation{Lease: lease, IfVersion: entry.Expected}
		if class == record.Hot && a.draw(8) == 0 {
			entry.Kind, mutation.Delete = record.Delete, true
		} else {
			mutation.Value = a.value(&entry)
		}
		entries, mutations = append(entries, a.Log.Begin(entry)), append(mutations, mutation)
	}
	if len(entries) == 0 {
		return
	}
	versions, err := a.session.Write(ctx, mutations...)
	for i, e := range entries {
		if err == nil {
			e.Version = versions[i]
		}
		a.Log.End(e, err)
	}
}

func (a *actor) end(ctx context.Context, lease *client.Lease, class string) {
	switch choice := a.draw(3); {
	case choice == 0 && (class == record.Hot || class == record.Wild || class == record.Made), class == record.Left:
		e := a.Log.Begin(under(record.Delete, lease))
		a.Log.End(e, lease.Delete(ctx))
	case choice == 1 && (class == record.Hot || class == record.Wild) && len(a.Inns) > 0 && a.draw(2) == 0:
		a.handToGuest(ctx, lease)
	case choice == 1 && class != record.Once, class == record.Chain:
		entry := under(record.Handoff, lease)
		if entry.Owner = pick(a, a.Sites); a.draw(2) == 0 {
			wait := a.prepareWhileWriting(ctx, lease, entry.Owner)
			defer wait()
		}
		e := a.Log.Begin(entry)
		a.Log.End(e, lease.Handoff(ctx, e.Owner+"@"+e.Owner))
	default:
		e := a.Log.Begin(under(record.Release, lease))
		a.Log.End(e, lease.Release(ctx))
	}
}

func (a *actor) prepare(ctx context.Context, lease *client.Lease, to string) {
	e := a.Log.Begin(under(record.Prepare, lease))
	a.Log.End(e, lease.PrepareHandoff(ctx, to+"@"+to))
}

// prepareWhileWriting keeps the record written, since the verdict holds an owner's silence against the cluster,
// and a successor that is cut off is awaited for seconds. The handoff need not wait for the last of these
// writes, but the lease's next write must, or they would have no order.
func (a *actor) prepareWhileWriting(ctx context.Context, lease *client.Lease, to string) (wait func()) {
	preparing, prepared := context.WithCancel(a.traffic)
	defer prepared()
	var writer sync.WaitGroup
	writer.Go(func() {
		for sleep(preparing, a.pause(2)) {
			within(a.patience(), func(ctx context.Context) { a.write(ctx, lease) })
		}
	})
	a.prepare(ctx, lease, to)
	return writer.Wait
}

func (a *actor) putBare(ctx context.Context, key string, fence client.Fence, detail string, expected *uint64) {
	entry := record.Entry{Kind: record.Put, Key: key, Fence: uint64(fence), Detail: detail, Expected: expected}
	var options []client.WriteOption
	if expected != nil {
		options = append(options, client.IfVersion(*expected))
	}
	value := a.value(&entry)
	e := a.Log.Begin(entry)
	var err error
	e.Version, err = a.Client.Put(ctx, key, value, fence, options...)
	a.Log.End(e, err)
}

// meddle reads a record, and may then use the fence that it saw. It runs beside the actor's other
// meddling, so that a cell without a majority does not end the reads of the others.
func (a *actor) meddle() {
	home := pick(a, a.Sites)
	key, choice := pick(a, Keys(home)), a.draw(20)
	_, class := record.Split(key)
	go within(a.patience(), func(ctx context.Context) {
		if choice == 0 {
			a.List(ctx, home, class, "")
			return
		}
		found, err := a.Get(ctx, key, "")
		if err != nil {
			return
		}
		entry := record.Entry{Key: key, Fence: uint64(found.Fence), Detail: record.Bare}
		switch {
		case choice == 1:
			a.putBare(ctx, key, found.Fence, record.Bare, nil)
		case choice == 2:
			a.putBare(ctx, key, found.Fence, record.Bare, &found.Version)
		case choice == 3:
			a.putBare(ctx, key, found.Fence+1<<30, record.Forged, nil)
		case choice == 4 && (class == record.Wild || class == record.Hot):
			entry.Kind = record.Revoke
			e := a.Log.Begin(entry)
			a.Log.End(e, a.Client.Revoke(ctx, key, class == record.Wild))
		case choice == 5 && class == record.Wild:
			entry.Kind = record.Delete
			e := a.Log.Begin(entry)
			a.Log.End(e, a.Client.Delete(ctx, key, found.Fence))
		case choice == 6 && class == record.Wild:
			entry.Kind, entry.Owner = record.Handoff, pick(a, a.Sites)
			e := a.Log.Begin(entry)
			a.Log.End(e, a.Client.Handoff(ctx, key, found.Fence, e.Owner+"@"+e.Owner))
		}
	})
}
