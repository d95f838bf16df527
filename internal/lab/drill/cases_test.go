package drill

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/check"
	"example.com/kestrel/internal/lab/virtual/virtualtest"
)

const (
	casesFolder = "../../../cases/"
	radio       = "r0-s0/radio"
	ms, second  = time.Millisecond, time.Second
	// A case looks on for so long, to tell a late failover from none.
	lookOn = 45 * second
)

// caseTwin is the case of its name in cases/failover, whose first lines say what must hold. It follows that step by step.
type caseTwin struct {
	name string
	// By default there are three regions of three sites, in a row.
	sizes []int
	trip  trip
	play  func(*caseFleet)
}

func TestTwinsOfCases(t *testing.T) {
	needsAllTwins(t)
	t.Parallel()
	silent, err := os.ReadFile(casesFolder + "silent-deaths.txt")
	require.NoError(t, err)
	for _, twin := range slices.Concat(cutHeirTwins, cutOwnerTwins, healthyOwnerTwins) {
		t.Run(twin.name, func(t *testing.T) {
			t.Parallel()
			require.FileExists(t, casesFolder+"failover/"+twin.name)
			virtualtest.Test(t, func(t *testing.T) {
				if twin.sizes == nil {
					twin.sizes = []int{3, 3, 3}
				}
				if twin.trip == nil {
					twin.trip = inARow
				}
				f := newCaseFleet(t, twin.sizes, twin.trip)
				f.silentDeaths = slices.Contains(strings.Fields(string(silent)), "failover/"+twin.name)
				twin.play(f)
			})
		})
	}
}

// inTime is the verdict of most cases: the 15 s of promise 3.
func (f *caseFleet) inTime(took time.Duration) {
	require.NotEqual(f, never, took, "nobody took over")
	f.Logf("it took %.1f s", took.Seconds())
	require.LessOrEqual(f, took, check.Deadline, "too late")
}

func (f *caseFleet) noneLost(owners []*caseController) {
	for _, owner := range owners {
		require.False(f, owner.saw("lost"), "%s lost a lease", owner.name)
	}
}

func one(name string) []string { return []string{name} }

func numbered(format string, count int) (names []string) {
	for i := range count {
		names = append(names, fmt.Sprintf(format, i))
	}
	return names
}

var large = longerThan(1000)

// In these an owner dies, and the way to its heir is broken in part.
var cutHeirTwins = []caseTwin{
	{name: "cut-heir-with-long-ttl", sizes: []int{2, 2, 2}, play: func(f *caseFleet) {
		f.queueBehindCutBox(4*second, 5500*ms, "first")
	}},
	{name: "cut-waiters-fail-one-by-one", sizes: []int{2, 2, 2}, play: func(f *caseFleet) {
		f.queueBehindCutBox(0, 0, "one", "two", "three")
	}},
	{name: "cut-standbys-take-turns", sizes: []int{2, 2, 2}, play: func(f *caseFleet) {
		box := f.machine("box", 0)
		owner := f.controller("owner", flags{write: 4096, pool: "p"}, "r0-s0").take(radio)
		heirs := []*caseController{
			f.controller("one", flags{on: box, write: 4096, pool: "p", capacity: 10}, "r0-s1"),
			f.controller("two", flags{on: box, write: 4096, pool: "p", capacity: 10}, "r0-s1"),
			f.controller("healthy", flags{write: 4096, pool: "p", capacity: 10}, "r2-s0"),
		}
		f.cutOff(one(box), large)
		time.Sleep(3 * second)
		require.NotEqual(f, never, firstOf(heirs, "working", owner.kill(), lookOn), "nobody took over")
	}},
	{name: "cut-sites-fail-one-by-one", sizes: []int{4, 4, 3}, play: func(f *caseFleet) {
		voters := f.voters(radio)
		sites := except(f.but(voters...), f.region(2))
		sites = sites[max(len(sites)-3, 0):]
		owner := f.controller("owner", flags{write: 4096, pool: "p"}, voters[0]).take(radio)
		var heirs []*caseController
		for _, site := range slices.Concat(sites, one("r2-s0")) {
			heirs = append(heirs, f.controller("at-"+site, flags{write: 4096, pool: "p", capacity: 30}, site))
		}
		time.Sleep(3 * second)
		for _, site := range sites {
			f.cutOff(one(site), large)
		}
		f.inTime(firstOf(heirs, "working", owner.kill(), lookOn))
	}},
	{name: "cut-standby-starts-anew-at-neighbour", play: func(f *caseFleet) {
		near := except(f.region(1), f.but(f.voters(radio)...))
		require.NotEmpty(f, near, "the cell has no voter in r1")
		site := near[len(near)-1]
		owner := f.controller("owner", flags{write: 4096, pool: "p", ttl: 5 * second}, "r0-s0").take(radio)
		standby := flags{write: 4096, pool: "p", capacity: 30}
		heirs := []*caseController{f.controller("near", standby, site), f.controller("healthy", standby, "r2-s1")}
		time.Sleep(3 * second)
		died := owner.kill()
		time.Sleep(2500 * ms)
		f.cutOff(one(site), longerThan(500))
		require.True(f, until(10*second, 200*ms, func() bool {
			heir := f.get(radio, "r0-s0").Owner
			return strings.HasPrefix(heir, "near") || strings.HasPrefix(heir, "healthy")
		}), "no standby inherited")
		f.inTime(firstOf(heirs, "written", died, lookOn))
	}},
	{name: "grant-never-reaches-heirs-site", play: func(f *caseFleet) {
		site := except(f.but(f.voters(radio)...), f.region(0))[0]
		owner := f.controller("owner", flags{write: 4096}, "r0-s0").take(radio)
		heirs := []*caseController{f.controller("first", flags{write: 4096}, site), f.controller("healthy", flags{write: 4096}, "r0-s1")}
		for _, heir := range heirs {
			f.queue(heir, radio)
		}
		f.cutOff(one(site), large)
		time.Sleep(3 * second)
		owner.kill()
		require.True(f, until(15*second, 200*ms, func() bool {
			record := f.get(radio, "r0-s0")
			return record.Key != "" && !strings.HasPrefix(record.Owner, "owner")
		}), "the dead owner kept the record")
		f.inTime(firstOf(heirs, "working", time.Now(), lookOn))
	}},
	{name: "grant-never-confirmed", play: func(f *caseFleet) {
		far := f.region(f.regionsWith(1, f.voters(radio))[0])
		owner := f.controller("owner", flags{}, "r0-s1").take(radio)
		f.cut(f.region(0), far)
		time.Sleep(5 * second)
		waiter := f.controller("waiter", flags{}, far[1])
		f.queueAt("r0-s1", waiter, radio)
		f.inTime(waiter.works(owner.kill(), lookOn, radio))
	}},
	{name: "grant-stuck-at-stale-replicas", play: func(f *caseFleet) {
		near := f.region(f.regionsWith(2, f.voters(radio))[0])
		owner := f.controller("owner", flags{}, "r0-s1").take(radio)
		waiter := f.controller("waiter", flags{}, near[2])
		f.queue(waiter, radio)
		time.Sleep(3 * second)
		f.cut(f.region(0), near, tcp)
		time.Sleep(5 * second)
		f.inTime(waiter.works(owner.kill(), lookOn, radio))
	}},
	{name: "heir-unheard-by-leader", play: func(f *caseFleet) {
		far := f.region(f.regionsWith(1, f.voters(radio))[0])
		owner := f.controller("owner", flags{pool: "p"}, "r0-s1").take(radio)
		standby := f.controller("standby", flags{pool: "p", capacity: 100}, far[1])
		time.Sleep(3 * second)
		f.cut(f.region(0), far)
		time.Sleep(5 * second)
		f.inTime(standby.works(owner.kill(), lookOn, radio))
	}},
	{name: "standby-stays-at-cut-node", play: func(f *caseFleet) {
		owner := f.controller("owner", flags{pool: "p"}, "r0-s1").take(radio)
		standby := f.controller("standby", flags{on: f.machine("box", 2), pool: "p", capacity: 100}, "r2-s1", "r2-s0")
		time.Sleep(3 * second)
		f.cutOff(one("r2-s1"))
		time.Sleep(10 * second)
		f.inTime(standby.works(owner.kill(), lookOn, radio))
	}},
}

// queueBehindCutBox queues a healthy controller behind some that no grant can reach.
func (f *caseFleet) queueBehindCutBox(ownersTTL, cutTTL time.Duration, cut ...string) {
	box := f.machine("box", 0)
	owner := f.controller("owner", flags{ttl: ownersTTL, write: 4096}, "r0-s0").take(radio)
	var heirs []*caseController
	for _, name := range cut {
		heirs = append(heirs, f.controller(name, flags{on: box, ttl: cutTTL, write: 4096}, "r0-s1"))
	}
	heirs = append(heirs, f.controller("healthy", flags{write: 4096}, "r2-s0"))
	for _, heir := range heirs {
		f.queue(heir, radio)
	}
	f.cutOff(one(box), large)
	time.Sleep(3 * second)
	f.inTime(firstOf(heirs, "working", owner.kill(), lookOn))
}

// In these an owner lives on, but can get no write through.
var cutOwnerTwins = []caseTwin{
	{name: "owner-cannot-write-to-its-node", play: func(f *caseFleet) {
		owner := f.controller("owner", flags{on: f.machine("box", 0), write: 4096}, "r0-s1").take(radio)
		waiter := f.controller("waiter", flags{write: 4096}, "r1-s1")
		f.queue(waiter, radio)
		time.Sleep(2 * second)
		began := f.drop(one("box"), f.sites, large)
		f.inTime(first(began, lookOn, func() []time.Time {
			return append(owner.seen("written", began.Add(second)), waiter.seen("written", began)...)
		}))
	}},
	{name: "blips-hide-stalled-owner", play: func(f *caseFleet) {
		box := f.machine("owner", 2)
		owner, waiter := f.controller("owner", flags{on: box, write: 4096}, f.region(2)...), f.controller("waiter", flags{}, "r0-s1")
		owner.take(radio)
		f.queue(waiter, radio)
		time.Sleep(3 * second)
		require.True(f, owner.saw("written"), "the owner does not write")
		cut := f.cutOff(one(box), large)
		f.cutOff(one(box), blips(1600*ms, 400*ms, 2*second))
		took := waiter.works(cut, time.Minute, radio)
		require.Empty(f, owner.seen("written", cut.Add(second)), "a write passed")
		f.inTime(took)
	}},
	{name: "blips-delay-failover", play: func(f *caseFleet) {
		f.voters(radio)
		f.controller("owner", flags{ttl: 10 * second}, "r0-s1").take(radio)
		waiter := f.controller("waiter", flags{ttl: 10 * second}, "r1-s2")
		f.queue(waiter, radio)
		time.Sleep(4 * second)
		dark := f.cutOff(f.region(0))
		f.cut(f.region(1), f.region(2), blips(0, 900*ms, 2*second))
		f.inTime(waiter.works(dark, lookOn, radio))
	}},
	{name: "deaf-region-beside-blips", sizes: []int{2, 2, 2}, play: func(f *caseFleet) {
		f.voters(radio)
		f.controller("owner", flags{pool: "radios", write: 100}, "r0-s1").take(radio)
		heir := f.controller("heir", flags{pool: "radios", capacity: 10}, "r1-s1")
		time.Sleep(5 * second)
		f.cut(f.region(2), f.sites, blips(0, 800*ms, 2500*ms))
		time.Sleep(3100 * ms)
		f.inTime(heir.works(f.drop(f.region(1, 2), f.region(0)), lookOn, radio))
	}},
	{name: "cut-owners-excuse-each-other", sizes: []int{2, 2, 2, 2, 2}, trip: twoFar, play: func(f *caseFleet) {
		far := f.regionsWith(0, f.voters(radio))
		require.Len(f, far, 2)
		bad, keys := f.region(far...), numbered(radio+"/%d", 12)
		var owners []*caseController
		for i := range keys {
			owners = append(owners, f.controller(fmt.Sprint("owner", i), flags{write: 100}, bad[i%4]))
		}
		waiter := f.controller("waiter", flags{}, "r0-s1")
		for i, key := range keys {
			owners[i].take(key)
			f.queue(waiter, key)
		}
		f.drop(bad, f.sites, blips(0, 600*ms, 4*second))
		time.Sleep(6 * second)
		require.False(f, waiter.saw("working"), "a record moved before TCP was lost")
		f.inTime(waiter.works(f.cutOff(bad, tcp), lookOn, keys...))
	}},
	{name: "tcp-loss-then-division", trip: evenly(250), play: func(f *caseFleet) { f.loseTCPWithLongTTL(0) }},
	{name: "standby-excuses-cut-owner", trip: evenly(250), play: func(f *caseFleet) { f.loseTCPWithLongTTL(10 * second) }},
	{name: "small-packets-keep-leases", play: func(f *caseFleet) {
		inside, rest := f.region(2), f.region(0, 1)
		f.impairOwners("outward", func() { f.drop(inside, rest, longerThan(300)) })
		f.heal()
		f.impairOwners("inward", func() { f.drop(rest, inside, longerThan(300)) })
	}},
	{name: "long-delay-keeps-leases", play: func(f *caseFleet) {
		f.impairOwners("outward", func() { f.delay(2, 0, 5*second); f.delay(2, 1, 5*second) })
		f.delay(2, 0, 60*ms)
		f.delay(2, 1, 40*ms)
		f.impairOwners("inward", func() { f.delay(0, 2, 5*second); f.delay(1, 2, 5*second) })
	}},
}

func twoFar(a, b int) int {
	if max(a, b) < 3 {
		return 80
	}
	return 150
}

// loseTCPWithLongTTL leaves a cell's own region only UDP, while most of the standby's room is offered to another cell.
func (f *caseFleet) loseTCPWithLongTTL(standbysTTL time.Duration) {
	keys := numbered(radio+"/%d", 50)
	f.controller("other", flags{pool: "p"}, "r1-s0").take(numbered("r1-s0/radio/%d", 200)...)
	f.controller("owner", flags{pool: "p", ttl: 10 * second, write: 10, pause: second}, "r0-s0").take(keys...)
	standby := f.controller("standby", flags{pool: "p", capacity: 60, ttl: standbysTTL}, "r2-s1")
	time.Sleep(6 * second)
	f.inTime(standby.works(f.cutOff(f.region(0), tcp), lookOn, keys...))
}

// impairOwners is longest_gap of lib/impaired.py, with its verdict: no owner in r2 may keep its record for long without a saved write.
func (f *caseFleet) impairOwners(name string, impair func()) {
	require.True(f, until(time.Minute, second, f.isHealthy), "the fleet did not recover")
	var owners, waiters []*caseController
	for i := range 9 {
		key, ttl := fmt.Sprintf("r%d-s0/%s%d", i%3, name, i), []time.Duration{1700 * ms, 7 * second, 10 * second}[i/3]
		owners = append(owners, f.controller(fmt.Sprint("owner", i), flags{ttl: ttl, write: 1000}, f.region(2)[i/3]))
		waiters = append(waiters, f.controller(fmt.Sprint("waiter", i), flags{}, f.region(0, 1)[i%6]))
		owners[i].take(key)
		f.queue(waiters[i], key)
	}
	time.Sleep(3 * second)
	began := time.Now()
	impair()
	until(30*second, glance, func() bool {
		return !slices.ContainsFunc(waiters, func(waiter *caseController) bool { return !waiter.saw("working") })
	})
	over := time.Now()
	var longest time.Duration
	for i, owner := range owners {
		granted, last := append(waiters[i].seen("working", time.Time{}), over)[0], began
		for _, written := range owner.seen("written", began) {
			if written.Before(granted) {
				longest, last = max(longest, written.Sub(last)), written
			}
		}
		longest = max(longest, granted.Sub(last))
		owner.kill()
		waiters[i].kill()
	}
	f.inTime(longest)
}

// In these the fault is no owner's, and must cost none its lease.
var healthyOwnerTwins = []caseTwin{
	{name: "owner-stays-at-blocked-node", play: func(f *caseFleet) { f.breakFirstNode(tcp, 30*second) }},
	{name: "returns-to-broken-node", play: func(f *caseFleet) { f.breakFirstNode(udp, time.Minute) }},
	{name: "outage-within-ttl-evicts", trip: evenly(250), play: func(f *caseFleet) {
		for _, name := range numbered("local%d", 8) {
			f.controller(name, flags{write: 100, pause: 20 * ms}, "r0-s0").take("r0-s0/" + name)
		}
		var owners []*caseController
		for _, site := range f.region(2) {
			for _, ttl := range []time.Duration{7 * second, 10 * second} {
				name := fmt.Sprint(site, "-", ttl)
				owners = append(owners, f.controller(name, flags{ttl: ttl, write: 100, pause: 500 * ms}, site).take("r0-s0/"+name))
			}
		}
		time.Sleep(3 * second)
		f.cutOff(f.region(2))
		time.Sleep(4 * second)
		f.heal()
		time.Sleep(12 * second)
		f.noneLost(owners)
	}},
	{name: "healed-split-evicts-long-ttls", trip: evenly(250), play: func(f *caseFleet) {
		var owners []*caseController
		for _, site := range f.sites {
			for _, ttl := range []time.Duration{1700 * ms, 5500 * ms, 7 * second} {
				owner := f.controller(fmt.Sprintf("%s-%dms", site, ttl/ms), flags{ttl: ttl, write: 100, pause: 500 * ms, unready: true}, site)
				owner.create(numbered("r%d-s0/"+owner.name, 3)...)
				owners = append(owners, owner)
			}
		}
		require.True(f, until(20*second, glance, func() bool {
			return !slices.ContainsFunc(owners, func(owner *caseController) bool {
				return slices.ContainsFunc(numbered("r%d-s0/"+owner.name, 3), func(key string) bool { return !owner.saw("written", key) })
			})
		}), "not all records were written")
		for _, split := range []time.Duration{18 * second, 12 * second, 18 * second, 12 * second} {
			time.Sleep(3 * second)
			for r := range 3 {
				f.cutOff(f.region(r), tcp)
			}
			time.Sleep(split)
			f.heal()
			time.Sleep(12 * second)
			f.noneLost(owners)
		}
	}},
	{name: "first-read-after-tcp-loss", play: func(f *caseFleet) {
		near := f.region(f.regionsWith(2, f.voters(radio))[0])
		f.controller("owner", flags{}, "r0-s1").take(radio)
		time.Sleep(2 * second)
		f.cut(f.region(0), near, tcp)
		time.Sleep(4 * second)
		began, failures := time.Now(), make([]error, len(near))
		var reads sync.WaitGroup
		for i, site := range near {
			reads.Go(func() {
				failures[i] = f.ask(site, func(ctx context.Context, c *client.Client) error {
					_, err := c.Get(ctx, radio)
					return err
				})
			})
		}
		reads.Wait()
		require.NoError(f, errors.Join(failures...))
		f.Logf("it took %.1f s", time.Since(began).Seconds())
		require.LessOrEqual(f, time.Since(began), 7*second, "too late")
	}},
}

// breakFirstNode takes one protocol from the first of the two nodes that an owner lists.
func (f *caseFleet) breakFirstNode(protocol match, watch time.Duration) {
	voters := f.voters(radio)
	broken := except(f.region(0), voters)[0]
	f.controller("owner", flags{on: f.machine("box", 0), write: 100}, broken, voters[1]).take(radio)
	waiter := f.controller("waiter", flags{}, "r1-s1")
	f.queue(waiter, radio)
	time.Sleep(3 * second)
	f.cutOff(one(broken), protocol)
	require.False(f, until(watch+second, glance, func() bool { return waiter.saw("granted") }), "the healthy owner lost its lease")
}
