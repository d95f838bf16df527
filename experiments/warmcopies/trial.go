//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/tally"
	"example.com/kestrel/internal/lab/testnet"
)

// warmUp lets the cells warm their links, and outlasts the grace of their first election.
const warmUp = 6 * time.Second

var errRecovered = errors.New("every record has been written by its heir")

// trial is one failover of region 0, whose sites' heirs are those of the same number in region 1.
type trial struct {
	shape
	copies bool
	dir    string

	cluster                       *launch.Cluster
	network                       *testnet.Network
	end                           context.CancelCauseFunc
	copiedBytes, stale, recovered atomic.Int64

	mu                 sync.Mutex
	faultAt            time.Time
	grantGap, writeGap tally.Durations
}

// note adds the time since the fault to a gap.
func (t *trial) note(gap *tally.Durations) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.faultAt.IsZero() {
		t.end(errors.New("a false failover"))
	}
	gap.Add(time.Since(t.faultAt))
}

func (t *trial) run(ctx context.Context, binary string) (err error) {
	roundTrips := testnet.Reference(3)
	if t.network, err = testnet.New(roundTrips); err != nil {
		return err
	}
	defer t.network.Close()
	if t.cluster, err = launch.Create(launch.Spec{
		Dir: t.dir, Binary: binary, Sites: []int{t.sites, t.sites, max(3, t.sites/5)}, RoundTrips: roundTrips, Dial: t.network.DialContext,
		Host:  func(region, site int) string { return testnet.SiteAddr(region, site).String() },
		Start: func(site *launch.Site, cmd *exec.Cmd) error { return t.network.Start(site.RegionIndex, cmd) },
	}); err != nil {
		return err
	}
	defer func() {
		for _, site := range t.cluster.Sites {
			site.Kill()
		}
		err = errors.Join(err, t.cluster.Close())
	}()
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute+t.steady)
	defer cancel()
	ctx, t.end = context.WithCancelCause(ctx)
	if err := errors.Join(t.cluster.Start(), t.cluster.WaitReady(ctx)); err != nil {
		return err
	}
	var sites errgroup.Group
	sites.SetLimit(10)
	for site := range t.sites {
		sites.Go(func() error { return t.startSite(ctx, site) })
	}
	if err := sites.Wait(); err != nil {
		return err
	}
	return t.measure(ctx)
}

func (t *trial) measure(ctx context.Context) error {
	time.Sleep(warmUp)
	nodesBefore, ownBefore := t.cpuSeconds()
	t.copiedBytes.Store(0)
	time.Sleep(t.steady)
	nodes, own := t.cpuSeconds()
	copied, seconds := float64(t.copiedBytes.Load()), t.steady.Seconds()

	t.mu.Lock()
	t.faultAt = time.Now()
	t.mu.Unlock()
	if err := t.network.Darken(0); err != nil {
		return err
	}
	for site := range t.sites {
		t.cluster.Site(launch.SiteName(0, site)).Pause()
	}
	if <-ctx.Done(); !errors.Is(context.Cause(ctx), errRecovered) {
		return context.Cause(ctx)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	fmt.Printf("copies=%-5v grant gap %v; write gap %v; %d stale; steady: nodes %.2f cores, controllers %.2f, %.0f kB/s copied\n",
		t.copies, t.grantGap.Spread(), t.writeGap.Spread(), t.stale.Load(), (nodes-nodesBefore)/seconds, (own-ownBefore)/seconds, copied/seconds/1000)
	return nil
}

// cpuSeconds is the processor time of all nodes, and of this program with the test network's router.
func (t *trial) cpuSeconds() (nodes, own float64) {
	of := func(pid int) float64 {
		process, err := procfs.NewProc(pid)
		stat, statErr := process.Stat()
		if err := errors.Join(err, statErr); err != nil {
			t.end(err)
		}
		return stat.CPUTime()
	}
	for _, site := range t.cluster.Sites {
		nodes += of(site.PID())
	}
	return nodes, of(os.Getpid())
}

func (t *trial) dial(ctx context.Context, region, site int) (*client.Client, error) {
	c, err := client.Dial([]string{t.cluster.Site(launch.SiteName(region, site)).Addr},
		client.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
			return t.network.DialContext(ctx, "tcp", addr)
		}))
	if err == nil {
		context.AfterFunc(ctx, func() { _ = c.Close() })
	}
	return c, err
}

// startSite starts a site's owner, with its records and its traffic, and its heir.
func (t *trial) startSite(ctx context.Context, site int) (err error) {
	home, h := launch.SiteName(0, site), &heir{trial: t, kept: map[string]client.Record{}}
	if h.client, err = t.dial(ctx, 1, site); err != nil {
		return err
	}
	if started := make(chan struct{}); t.copies {
		go h.follow(ctx, home, started)
		select {
		case <-started:
		case <-ctx.Done():
		}
	}
	c, err := t.dial(ctx, 0, site)
	if err != nil {
		return err
	}
	owner, err := c.Open(ctx, client.Controller{Name: "owner", Pool: home})
	if err != nil {
		return err
	}
	leases := make([]*client.Lease, t.recordsPerSite)
	var creating errgroup.Group
	creating.SetLimit(256)
	for i := range leases {
		creating.Go(func() (err error) {
			if leases[i], err = owner.TryAcquire(ctx, fmt.Sprintf("%s/%d", home, i)); err == nil {
				_, err = leases[i].Put(ctx, t.value(1))
			}
			return err
		})
	}
	if err := creating.Wait(); err != nil {
		return err
	}
	go t.write(ctx, leases)
	standby, err := h.client.Open(ctx, client.Controller{Name: "heir", Pool: home, Capacity: 10 * t.recordsPerSite, Notify: func(event client.Event) {
		if event.Kind == client.Granted {
			h.inherit(ctx, event.Lease)
		}
	}})
	if err != nil {
		return err
	}
	return standby.WaitStandby(ctx)
}

// write writes to random records, open loop, until the fault.
func (t *trial) write(ctx context.Context, leases []*client.Lease) {
	writes := make([]uint64, len(leases))
	for ticks := time.Tick(time.Second / time.Duration(t.writesPerSite)); ctx.Err() == nil; <-ticks {
		t.mu.Lock()
		dark := !t.faultAt.IsZero()
		t.mu.Unlock()
		if dark {
			return
		}
		i := rand.N(len(leases))
		writes[i]++
		leases[i].PutAsync(t.value(1+writes[i]), func(uint64, error) {})
	}
}
