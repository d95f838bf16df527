package bench

import (
	"cmp"
	"context"
	"errors"
	"hash/crc32"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/demand"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/shared/sleep"
)

func (t *trial) expectOwned(ctx context.Context, key string, fence uint64, owned bool) error {
	record, err := t.witness.client.Get(ctx, key)
	return errors.Join(err, expect("the fence", uint64(record.Fence), fence), expect("being owned", record.Owner != "", owned))
}

func acquire(ctx context.Context, t *trial) error {
	return t.repeat(func(i int) error {
		key := numbered(t.prefix, i)
		fence, err := timed(t, func() (uint64, error) { return t.acquire(ctx, key) })
		if err != nil {
			return err
		}
		return errors.Join(t.expectOwned(ctx, key, fence, true), t.release(ctx, key))
	})
}

func release(ctx context.Context, t *trial) error {
	return t.repeat(func(int) error {
		fence, err := t.acquire(ctx, t.prefix+"x")
		if err != nil {
			return err
		}
		_, err = timed(t, func() (any, error) { return nil, t.release(ctx, t.prefix+"x") })
		return errors.Join(err, t.expectOwned(ctx, t.prefix+"x", fence, false))
	})
}

// handoff is timed until the next owner has the grant.
func handoff(ctx context.Context, t *trial) error {
	return t.repeat(func(i int) error {
		key := numbered(t.prefix, i)
		fence, err := t.acquire(ctx, key)
		if err != nil {
			return err
		}
		lease, err := timed(t, func() (*client.Lease, error) {
			if err := t.handoff(ctx, key, "witness@"+t.site.Name); err != nil {
				return nil, err
			}
			return receive(ctx, t.inherited)
		})
		if err != nil {
			return err
		}
		return errors.Join(expect("the key", lease.Key(), key), expect("a higher fence", uint64(lease.Fence()) > fence, true))
	})
}

func receive[T any](ctx context.Context, from <-chan T) (item T, err error) {
	select {
	case item = <-from:
		return item, nil
	case <-ctx.Done():
		return item, context.Cause(ctx)
	case <-time.After(limits.RequestTimeout):
		return item, errors.New("nothing arrived")
	}
}

func expectSaved(ctx context.Context, through driver, key string, version int, value []byte) error {
	record, err := through.get(ctx, key)
	return errors.Join(err, expect("the record", record, seen{key, uint64(version), crc32.ChecksumIEEE(value)}))
}

func put(ctx context.Context, t *trial, size int) error {
	key := t.prefix + "x"
	if _, err := t.acquire(ctx, key); err != nil {
		return err
	}
	err := t.repeat(func(i int) error {
		value := randomBytes(size)
		version, err := timed(t, func() (uint64, error) { return t.put(ctx, key, value) })
		return errors.Join(err, expect("the version", int(version), i+1), expectSaved(ctx, t.witness, key, i+1, value))
	})
	return errors.Join(err, t.release(ctx, key))
}

func get(ctx context.Context, t *trial, size int) error {
	key, value := t.prefix+"x", randomBytes(size)
	if _, err := t.witness.acquire(ctx, key); err != nil {
		return err
	}
	if _, err := t.witness.put(ctx, key, value); err != nil {
		return err
	}
	return t.repeat(func(int) error {
		_, err := timed(t, func() (any, error) { return nil, expectSaved(ctx, t.driver, key, 1, value) })
		return err
	})
}

func (o *operations) revision(ctx context.Context) (uint64, error) {
	for change, err := range o.witness.client.Watch(ctx, home+"/", client.Now) {
		return change.Revision, err
	}
	return 0, ctx.Err()
}

// watch is timed from the start of a put until the watcher has its value. The first put, which
// waits for the watcher to start, is left out.
func watch(ctx context.Context, t *trial, size int) error {
	key, puts := t.prefix+"x", make(chan seen, 1)
	_, acquireErr := t.witness.acquire(ctx, key)
	after, err := t.revision(ctx)
	if err := errors.Join(acquireErr, err); err != nil {
		return err
	}
	ctx, fail := context.WithCancelCause(ctx)
	go func() { fail(t.watch(ctx, t.prefix, after, puts)) }()
	step := func() (time.Duration, error) {
		value, began, saved := randomBytes(size), time.Now(), make(chan error, 1)
		_, version := t.witness.leases[key].Value()
		t.witness.leases[key].PutAsync(value, func(_ uint64, err error) { saved <- err })
		got, err := receive(ctx, puts)
		return time.Since(began), errors.Join(err, <-saved, expect("the change", got, seen{key, version + 1, crc32.ChecksumIEEE(value)}))
	}
	if _, err := step(); err != nil {
		return err
	}
	return t.repeat(func(int) error {
		took, err := step()
		t.durations.Add(took)
		return err
	})
}

func batch(ctx context.Context, t *trial, size int) error {
	if _, err := t.batch(ctx, nil, nil); errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	keys := make([]string, limits.BatchRecords)
	for i := range keys {
		keys[i] = numbered(t.prefix, i)
	}
	if err := demand.Each(ctx, len(keys), len(keys), func(i int) error {
		_, err := t.acquire(ctx, keys[i])
		return err
	}); err != nil {
		return err
	}
	return t.repeat(func(i int) error {
		value := randomBytes(size)
		versions, err := timed(t, func() ([]uint64, error) { return t.batch(ctx, keys, value) })
		right := slices.Equal(versions, slices.Repeat([]uint64{uint64(i + 1)}, len(keys)))
		return errors.Join(err, expect("each version being the next", right, true), expectSaved(ctx, t.witness, keys[i%len(keys)], i+1, value))
	})
}

func list(ctx context.Context, t *trial, prefix string, values bool) error {
	if t.fixture == nil {
		leases, err := create(ctx, []*client.Session{t.witness.session}, listed, t.Records, recordKiB)
		if err != nil {
			return err
		}
		for _, lease := range leases[0] {
			value, _ := lease.Value()
			t.fixture = append(t.fixture, seen{lease.Key(), 1, crc32.ChecksumIEEE(value)})
		}
	}
	want := slices.DeleteFunc(slices.Clone(t.fixture), func(record seen) bool { return !strings.HasPrefix(record.Key, prefix) })
	for i := 0; i < len(want) && !values; i++ {
		want[i].Sum = 0
	}
	once := func(int) error {
		got, err := timed(t, func() ([]seen, error) { return t.list(ctx, prefix, values) })
		return errors.Join(err, expect("the list being as it was saved", slices.Equal(got, want), true))
	}
	if prefix == listed {
		return once(0)
	}
	return t.repeat(once)
}

// report has the sites report a tenth as many hosts as there are records, and waits until a search
// finds them all.
func (o *operations) report(ctx context.Context) error {
	for s, site := range o.Sites {
		var hosts []client.HostReport
		for i := s; i < o.Records/10; i += len(o.Sites) {
			hosts = append(hosts, client.HostReport{ID: strconv.Itoa(i), Attrs: map[string]float64{"cpu": float64(i % cpuLevels), "ram_free": 1 << 33}})
		}
		c, err := o.connect(site)
		if err != nil {
			return err
		}
		go func() {
			// Reports that fail show as wrong answers. The rig's end closes the client.
			for !errors.Is(c.Report(context.WithoutCancel(ctx), hosts...), client.ErrClosed) {
				time.Sleep(client.ReportInterval)
			}
		}()
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for sleep.For(ctx, client.ReportInterval) {
		if hosts, _ := o.witness.search(ctx, "", 0); len(hosts) == o.Records/10 {
			return nil
		}
	}
	return ctx.Err()
}

func search(ctx context.Context, t *trial, limit int) error {
	if !t.reporting {
		if err := t.report(ctx); err != nil {
			return err
		}
		t.reporting = true
	}
	matching := map[string]bool{}
	for i := range t.Records / 10 {
		if i%cpuLevels < 50 {
			matching[strconv.Itoa(i)] = true
		}
	}
	return t.repeat(func(int) error {
		hosts, err := timed(t, func() ([]string, error) { return t.search(ctx, "cpu < 50", limit) })
		returned := len(hosts)
		slices.Sort(hosts)
		right := slices.DeleteFunc(slices.Compact(hosts), func(host string) bool { return !matching[host] })
		want := cmp.Or(limit, len(matching))
		return errors.Join(err, expect("the number of hosts", returned, want), expect("the number that match", len(right), want))
	})
}
