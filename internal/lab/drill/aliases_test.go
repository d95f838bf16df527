package drill

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/check"
	"example.com/kestrel/internal/lab/virtual/virtualtest"
	"example.com/kestrel/internal/shared/sleep"
)

// aliasCall is a write or a lookup, as its client saw it.
type aliasCall struct {
	began, ended time.Time
	err          error
	// For a write. Its value is its place in the history, and a creation has no fence.
	key     string
	fence   client.Fence
	change  client.Aliases
	deletes bool
	// For a lookup.
	alias string
	found client.Record
}

// aliasHistory is rivals' dealings with a few records, aliases and numbers, and what a feed says has become of the records.
type aliasHistory struct {
	keys, aliases []string
	pool          client.Numbers

	mu      sync.Mutex
	calls   []*aliasCall
	changes []client.Change
	seenAt  []time.Time
}

func (h *aliasHistory) record(call *aliasCall, do func(value []byte) error) {
	h.mu.Lock()
	value := fmt.Append(nil, len(h.calls))
	call.began, h.calls = time.Now(), append(h.calls, call)
	h.mu.Unlock()
	call.err = do(value)
	call.ended = time.Now()
}

func (h *aliasHistory) follow(ctx context.Context, c *client.Client, begun func()) {
	for batch, err := range c.Feed(ctx, "*/named/", nil) {
		if err != nil {
			return
		}
		if batch.CaughtUp {
			begun()
		}
		h.mu.Lock()
		for _, change := range batch.Changes {
			h.changes, h.seenAt = append(h.changes, change), append(h.seenAt, time.Now())
		}
		h.mu.Unlock()
	}
}

// act takes records from the others by force, and goes on using the fences of those that they have taken from it.
func (h *aliasHistory) act(until, ctx context.Context, c *client.Client, session *client.Session, random *rand.Rand) {
	one := func(of []string) string { return of[random.IntN(len(of))] }
	leases := map[string]*client.Lease{}
	for sleep.For(until, time.Duration(random.IntN(200))*time.Millisecond) {
		call := &aliasCall{key: one(h.keys)}
		call.change = []client.Aliases{
			{Add: []string{one(h.aliases)}}, {Add: []string{one(h.aliases), one(h.aliases)}}, {Take: []client.Numbers{h.pool}},
			{Remove: h.aliases}, {Remove: h.aliases[:3], Take: []client.Numbers{h.pool}},
		}[random.IntN(5)]
		// It mostly goes on with a record that it holds.
		if held := session.Leases(); len(held) > 0 && random.IntN(4) > 0 {
			call.key = held[0].Key()
			leases[call.key] = held[0]
		}
		lease, choice := leases[call.key], random.IntN(10)
		if lease != nil {
			call.fence = lease.Fence()
		}
		switch {
		case choice < 2:
			call = &aliasCall{alias: one(h.aliases)}
			h.record(call, func([]byte) (err error) {
				call.found, err = c.Resolve(ctx, call.alias)
				return err
			})
		case lease == nil:
			h.record(call, func(value []byte) (err error) {
				leases[call.key], err = session.Create(ctx, call.key, value, client.Aliased(call.change))
				return err
			})
			if errors.Is(call.err, client.ErrExists) && choice < 4 && c.Revoke(ctx, call.key, true) == nil {
				leases[call.key], _ = session.TryAcquire(ctx, call.key, client.IfExists())
			}
		case choice < 3:
			call.change, call.deletes, leases[call.key] = client.Aliases{}, true, nil
			h.record(call, func([]byte) error { return lease.Delete(ctx) })
		default:
			h.record(call, func(value []byte) (err error) {
				if lease.Err() == nil {
					_, err = lease.Put(ctx, value, client.Aliasing(call.change))
				} else {
					_, err = c.Put(ctx, call.key, value, call.fence, client.Aliasing(call.change))
					leases[call.key] = nil
				}
				return err
			})
		}
	}
}

// tenure is a time for which a record had an alias. It began between the first two moments, and ended between the last two.
type tenure struct {
	key                                    string
	mayBegin, surelyBegun, mayEnd, isEnded time.Time
}

// cause finds the write that made a change. Of several deletes under one fence it takes the one that was acknowledged, or else the first that may have applied.
func (h *aliasHistory) cause(change client.Change) *aliasCall {
	if change.Kind == client.Deleted {
		for _, outcome := range []error{nil, client.ErrUnknown, client.ErrRefused, client.ErrFenced} {
			for _, call := range h.calls {
				if call.deletes && call.key == change.Record.Key && call.fence == change.Record.Fence && errors.Is(call.err, outcome) {
					return call
				}
			}
		}
		return &aliasCall{err: errors.New("nobody has deleted the record")}
	}
	var place int
	_, _ = fmt.Sscan(string(change.Record.Value), &place)
	return h.calls[place]
}

// tenures checks each change against the write that made it.
func (h *aliasHistory) tenures(t *testing.T) map[string][]*tenure {
	all, lists, applied := map[string][]*tenure{}, map[string][]string{}, map[*aliasCall]bool{}
	never := time.Now().Add(time.Hour)
	for i, change := range h.changes {
		if change.Kind == client.OwnerChanged {
			continue
		}
		call, key, by := h.cause(change), change.Record.Key, h.seenAt[i]
		require.False(t, applied[call], "a write has applied twice")
		require.True(t, call.err == nil || errors.Is(call.err, client.ErrUnknown), "a write has applied after: %v", call.err)
		require.Contains(t, []client.Fence{0, change.Record.Fence}, call.fence, "a deposed owner has written")
		if applied[call] = true; call.err == nil && call.ended.Before(by) {
			by = call.ended
		}
		before, after := lists[key], change.Record.Aliases
		if call.deletes {
			after = nil
		} else {
			wanted := append(slices.DeleteFunc(slices.Clone(before), func(alias string) bool { return slices.Contains(call.change.Remove, alias) }), call.change.Add...)
			if _, had := h.pool.Among(wanted); len(call.change.Take) > 0 && !had {
				number, _ := h.pool.Among(after)
				wanted = append(wanted, h.pool.Alias(number))
			}
			require.ElementsMatch(t, slices.Compact(slices.Sorted(slices.Values(wanted))), after)
		}
		for _, alias := range h.aliases {
			switch had, has := slices.Contains(before, alias), slices.Contains(after, alias); {
			case has && !had:
				all[alias] = append(all[alias], &tenure{key, call.began, by, never, never})
			case had && !has:
				open := all[alias][slices.IndexFunc(all[alias], func(e *tenure) bool { return e.key == key && e.isEnded.Equal(never) })]
				open.mayEnd, open.isEnded = call.began, by
			}
		}
		lists[key] = after
	}
	for _, call := range h.calls {
		require.True(t, call.alias != "" || call.err != nil || applied[call], "an acknowledged write is lost")
	}
	return all
}

func (h *aliasHistory) check(t *testing.T) {
	tenures, counts := h.tenures(t), map[string]int{}
	for alias, all := range tenures {
		counts["tenures"] += len(all)
		for i, a := range all {
			for _, b := range all[:i] {
				require.False(t, a.surelyBegun.Before(b.mayEnd) && b.surelyBegun.Before(a.mayEnd), "%s and %s have had %s at once", a.key, b.key, alias)
			}
		}
	}
	for _, call := range h.calls {
		switch {
		case call.alias == "":
			for _, kind := range []error{client.ErrAliasTaken, client.ErrNoNumber, client.ErrFenced, client.ErrUnknown} {
				if errors.Is(call.err, kind) {
					counts[kind.Error()]++
				}
			}
		case call.err == nil:
			counts["found"]++
			require.True(t, slices.ContainsFunc(tenures[call.alias], func(e *tenure) bool {
				return e.key == call.found.Key && !call.ended.Before(e.mayBegin) && !call.began.After(e.isEnded)
			}), "%s has led to %s, which did not have it", call.alias, call.found.Key)
		case errors.Is(call.err, client.ErrNotFound):
			counts["not found"]++
			require.False(t, slices.ContainsFunc(tenures[call.alias], func(e *tenure) bool {
				return e.surelyBegun.Before(call.began) && call.ended.Before(e.mayEnd)
			}), "%s was not found while a record had it", call.alias)
		}
	}
	t.Logf("%d calls: %v", len(h.calls), counts)
	for _, seen := range []string{"tenures", "found", "not found", client.ErrAliasTaken.Error(), client.ErrFenced.Error()} {
		assert.Greater(t, counts[seen], 5, seen)
	}
}

// requireNoOrphan compares the pointers with what the records list.
func requireNoOrphan(ctx context.Context, t *testing.T, c *client.Client) {
	pointers, listed := map[string]string{}, map[string]string{}
	for record, err := range c.List(ctx, client.Filter{Values: true}) {
		require.NoError(t, err)
		if record.IsAlias {
			pointers[record.Key] = string(record.Value)
		}
		for _, alias := range record.Aliases {
			require.NotContains(t, listed, alias)
			listed[alias] = record.Key
		}
	}
	require.Equal(t, listed, pointers)
}

func (d *Drill) aliasClient(t *testing.T, site int) (*client.Client, *client.Session) {
	c, err := d.dialSite(site)
	require.NoError(t, err)
	session, err := c.Open(d.ctx, client.Controller{Name: "namer"})
	require.NoError(t, err)
	return c, session
}

func TestVirtualAliasesAndNumbersNameOneRecordThroughFaults(t *testing.T) {
	t.Parallel()
	virtualtest.Test(t, func(t *testing.T) {
		scenario := Scenario{Name: "aliases", Demand: func(*check.Summary) error { return nil }, Play: func(d *Drill) {
			h := &aliasHistory{pool: client.Numbers{Prefix: d.fleet[0].Name + "/ip/", First: 1, Last: 3}}
			for i := range 8 {
				h.keys = append(h.keys, fmt.Sprint(d.fleet[i%len(d.fleet)].Name, "/named/", i))
			}
			h.aliases = []string{h.pool.Alias(1), h.pool.Alias(2), h.pool.Alias(3)}
			for region := range 3 {
				h.aliases = append(h.aliases, d.siteName(d.region(region))+"/guti")
			}
			reading, stopReading := context.WithCancel(d.ctx)
			acting, stopActing := context.WithCancel(d.ctx)
			var reader, actors sync.WaitGroup
			observer, _ := d.aliasClient(t, len(d.fleet)-1)
			defer observer.Close()
			begun := make(chan struct{})
			reader.Go(func() { h.follow(reading, observer, sync.OnceFunc(func() { close(begun) })) })
			<-begun
			for i := range 10 {
				c, session := d.aliasClient(t, i%len(d.fleet))
				defer c.Close()
				actors.Go(func() { h.act(acting, d.ctx, c, session, rand.New(rand.NewPCG(uint64(i), 0))) })
			}
			d.harmNamers()
			stopActing()
			actors.Wait()
			d.sleep(20 * time.Second)
			stopReading()
			reader.Wait()
			h.check(t)
			requireNoOrphan(d.ctx, t, observer)
		}}
		o := testOptions(t, scenario)
		o.Workload.Records, o.Workload.Writes = 60, 20
		requirePassed(t, playVirtually(t, scenario, o))
	})
}

// harmNamers stops nodes between their claims and their writes, for good or for longer than the sweep waits, and moves both kinds of home.
func (d *Drill) harmNamers() {
	for region := range 3 {
		d.sleep(5 * time.Second)
		site := d.region(region)[:1]
		fault := d.begin(check.Fault{Name: "a node dies, and later pauses"})
		d.killNodes(site)
		d.sleep(4 * time.Second)
		d.startNodes(site)
		d.must(d.awaitReady(site))
		d.sleep(5 * time.Second)
		d.pauseNodes(site)
		d.sleep(12 * time.Second)
		d.resumeNodes(site)
		d.sleep(5 * time.Second)
		fault.end()
		d.must(d.moveHome(d.siteName(site), fmt.Sprint("r", (region+1)%3)))
	}
}

func TestVirtualAliasesAndNumbersCostOneRoundTripHoweverFullThePool(t *testing.T) {
	t.Parallel()
	virtualtest.Test(t, func(t *testing.T) {
		scenario := Scenario{Name: "attach", Demand: func(*check.Summary) error { return nil }, Play: func(d *Drill) {
			c, session := d.aliasClient(t, 0)
			defer c.Close()
			pool := client.Numbers{Prefix: d.siteName(d.region(1)) + "/ip/", First: 1, Last: 40}
			create := func(key string, options ...client.AcquireOption) time.Duration {
				began := time.Now()
				_, err := session.Create(d.ctx, key, nil, options...)
				require.NoError(t, err)
				return time.Since(began)
			}
			// The slowest cell sets the pace of the claims.
			var plain [3]time.Duration
			for i := range 12 {
				if took := create(fmt.Sprint(d.siteName(d.region(i%3)), "/plain/", i)); i >= 6 {
					plain[i%3] = max(plain[i%3], took)
				}
			}
			var slowest time.Duration
			for i := range pool.Last {
				change := client.Aliases{Take: []client.Numbers{pool}}
				for region := range 3 {
					change.Add = append(change.Add, fmt.Sprint(d.siteName(d.region(region)), "/id/", i))
				}
				slowest = max(slowest, create(fmt.Sprint(d.siteName(d.region(0)), "/named/", i), client.Aliased(change)))
			}
			t.Logf("plain creations take %v, and the slowest with three aliases and a number %v", plain, slowest)
			assert.Less(t, slowest, (plain[0]+slices.Max(plain[:]))*5/4)

			requireAliasingKeepsOrder(d.ctx, t, session, d.siteName(d.region(0))+"/ordered", d.siteName(d.region(2))+"/id/")

			// Rivals for the same aliases, in either order, do not hold each other up for good.
			var rivals sync.WaitGroup
			outcomes := make([]error, 24)
			for i := range outcomes {
				rival, session := d.aliasClient(t, i%len(d.fleet))
				defer rival.Close()
				wanted := client.Aliases{Add: []string{d.siteName(d.region(0)) + "/prize", d.siteName(d.region(2)) + "/prize"}}
				rivals.Go(func() {
					d.sleep(time.Duration(len(outcomes)-i) * time.Millisecond)
					_, outcomes[i] = session.Create(d.ctx, fmt.Sprint(d.fleet[i%len(d.fleet)].Name, "/rival/", i), nil, client.Aliased(wanted))
				})
			}
			began := time.Now()
			rivals.Wait()
			t.Logf("the rivals took %v", time.Since(began))
			assert.Equal(t, []error{nil}, slices.DeleteFunc(outcomes, func(err error) bool { return errors.Is(err, client.ErrAliasTaken) }))
		}}
		requirePassed(t, playVirtually(t, scenario, testOptions(t, scenario)))
	})
}

// requireAliasingKeepsOrder sends writes behind some that must first claim their aliases. The one that ends in 0 is taken.
func requireAliasingKeepsOrder(ctx context.Context, t *testing.T, session *client.Session, key, prefix string) {
	lease, err := session.Create(ctx, key, nil)
	require.NoError(t, err)
	changes := []client.Aliases{{Add: []string{prefix + "a"}}, {Add: []string{prefix + "0"}}, {Remove: []string{prefix + "a"}}, {Add: []string{prefix + "b"}}}
	outcomes := make([]chan error, len(changes))
	for i, change := range changes {
		outcomes[i] = make(chan error, 1)
		lease.PutAsync(nil, func(_ uint64, err error) { outcomes[i] <- err }, client.Aliasing(change))
	}
	for i, wanted := range []error{nil, client.ErrAliasTaken, nil, nil} {
		require.ErrorIs(t, <-outcomes[i], wanted, i)
	}
	require.Equal(t, []string{prefix + "b"}, lease.Aliases())
}
