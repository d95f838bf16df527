// Package bench times Kestrel on a small cluster of its own, with TLS on, and checks every answer:
// each operation through each interface, the cost of a write, and how recovery grows with the data.
package bench

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/demand"
	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/tally"
	"example.com/kestrel/internal/lab/testnet"
)

const (
	// home holds the records that are timed.
	home      = "r0-s0"
	recordKiB = 1 << 10
	// creators is how many records are created at once, and fillBatch how many get a value together.
	creators  = 2048
	fillBatch = 128
)

// Options are common to all benchmarks.
type Options struct {
	// Binary is the kestrel command; by default, the running program.
	Binary string
	// WAN puts the three regions on the test network, 80 to 100 ms apart.
	WAN bool
	// NodeCores is each node's GOMAXPROCS.
	NodeCores int
	// Keep, if set, is a folder for the cluster's logs and profiles, and is not removed.
	Keep string
	// Report takes each result as it is made.
	Report func(Result)
}

// Result is one line of a benchmark. Fields that do not apply are zero.
type Result struct {
	Name      string `json:"name"`
	Interface string `json:"interface,omitempty"`
	// Ms is the spread of the time that one operation took.
	Ms            tally.Spread `json:"ms"`
	PerSecond     int          `json:"per_s,omitempty"`
	PerCoreSecond int          `json:"per_core_second,omitempty"`
	// StallMs is the longest write to another home of the cell meanwhile.
	StallMs int64 `json:"stall_ms,omitempty"`
	// ResidentMB is the most that any node has had in memory.
	ResidentMB int `json:"resident_mb,omitempty"`
}

func (r Result) String() string {
	text := fmt.Sprintf("%-38s %-7s p50 %-9v p99 %-9v", r.Name, r.Interface, r.Ms.P50, r.Ms.P99)
	for _, extra := range []struct {
		number int
		unit   string
	}{{r.PerSecond, "a second"}, {r.PerCoreSecond, "a core-second"}, {int(r.StallMs), "ms stall"}, {r.ResidentMB, "MB"}} {
		if extra.number > 0 {
			text += fmt.Sprintf("  %d %s", extra.number, extra.unit)
		}
	}
	return text
}

func once(took time.Duration) tally.Spread {
	var durations tally.Durations
	durations.Add(took)
	return durations.Spread()
}

// rig is a running cluster.
type rig struct {
	Options
	*launch.Cluster
	dir     string
	network *testnet.Network
	clients []*client.Client
}

// withRig runs a benchmark on a new cluster with so many sites in each region.
func withRig(ctx context.Context, options Options, sites []int, run func(*rig) error) (err error) {
	r := &rig{Options: options, dir: options.Keep}
	if r.dir == "" {
		if r.dir, err = os.MkdirTemp("", "kestrel-bench-"); err != nil {
			return err
		}
		defer os.RemoveAll(r.dir)
	}
	spec := launch.Spec{
		Dir: r.dir, Binary: r.Binary, Sites: sites, ClientTLS: true, Dial: r.dial,
		Env:   []string{"GOMAXPROCS=" + strconv.Itoa(r.NodeCores)},
		Start: func(site *launch.Site, cmd *exec.Cmd) error { return r.startIn(site.RegionIndex, cmd) },
	}
	if r.WAN {
		spec.RoundTrips = testnet.Reference(len(sites))
		if r.network, err = testnet.New(spec.RoundTrips); err != nil {
			return err
		}
		defer r.network.Close()
		spec.Host = func(region, site int) string { return testnet.SiteAddr(region, site).String() }
	}
	if r.Cluster, err = launch.Create(spec); err != nil {
		return err
	}
	defer func() {
		for _, c := range r.clients {
			_ = c.Close()
		}
		for _, site := range r.Sites {
			site.Kill()
		}
		err = errors.Join(err, r.Close())
	}()
	if err := r.Start(); err != nil {
		return err
	}
	if err := r.WaitReady(ctx); err != nil {
		return err
	}
	return run(r)
}

func (r *rig) startIn(region int, cmd *exec.Cmd) error {
	if r.network == nil {
		return cmd.Start()
	}
	return r.network.Start(region, cmd)
}

// dial connects to a node from its own region.
func (r *rig) dial(ctx context.Context, network, addr string) (net.Conn, error) {
	if r.network == nil {
		return new(net.Dialer).DialContext(ctx, network, addr)
	}
	return r.network.DialContext(ctx, network, addr)
}

// connect makes a client that lasts as long as the rig.
func (r *rig) connect(site *launch.Site) (*client.Client, error) {
	c, err := client.Dial([]string{site.Addr}, client.WithTLS(r.TLS),
		client.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) { return r.dial(ctx, "tcp", addr) }))
	if err == nil {
		r.clients = append(r.clients, c)
	}
	return c, err
}

// open starts a session on a client of its own.
func (r *rig) open(ctx context.Context, site *launch.Site, controller client.Controller) (*client.Client, *client.Session, error) {
	c, err := r.connect(site)
	if err != nil {
		return nil, nil, err
	}
	session, err := c.Open(ctx, controller)
	return c, session, err
}

func (r *rig) locate(ctx context.Context, home string) (client.Location, error) {
	c, err := r.connect(r.Sites[len(r.Sites)-1])
	if err != nil {
		return client.Location{}, err
	}
	return c.Locate(ctx, home+"/x")
}

// usage is the processor time of all running nodes, and the highest peak of memory among them.
func (r *rig) usage() (cpu time.Duration, residentMB int, err error) {
	for _, site := range r.Sites {
		if !site.Running() {
			continue
		}
		process, err := procfs.NewProc(site.PID())
		if err != nil {
			return 0, 0, err
		}
		stat, statErr := process.Stat()
		status, statusErr := process.NewStatus()
		if err := errors.Join(statErr, statusErr); err != nil {
			return 0, 0, err
		}
		cpu, residentMB = cpu+time.Duration(stat.CPUTime()*float64(time.Second)), max(residentMB, int(status.VmHWM>>20))
	}
	return cpu, residentMB, nil
}

// profile saves each node's profile of the given kind, if the cluster's folder is kept.
func (r *rig) profile(ctx context.Context, name, kind string) error {
	if r.Keep == "" {
		return nil
	}
	var group errgroup.Group
	for _, site := range r.Sites {
		group.Go(func() error {
			request, err := http.NewRequestWithContext(ctx, http.MethodGet, site.HTTP+"/debug/pprof/"+kind, nil)
			if err != nil {
				return err
			}
			response, err := r.HTTP.Do(request)
			if err != nil {
				return err
			}
			defer response.Body.Close()
			data, err := io.ReadAll(response.Body)
			return errors.Join(err, os.WriteFile(filepath.Join(r.dir, name+"-"+site.Name+".pprof"), data, 0o600))
		})
	}
	return group.Wait()
}

func randomBytes(size int) []byte {
	value := make([]byte, size)
	_, _ = rand.Read(value) // It never fails.
	return value
}

func numbered(prefix string, i int) string { return fmt.Sprintf("%s%07d", prefix, i) }

// create has each session acquire so many records under a prefix, and give each a random value.
func create(ctx context.Context, sessions []*client.Session, prefix string, share, size int) ([][]*client.Lease, error) {
	leases := make([][]*client.Lease, len(sessions))
	for i := range leases {
		leases[i] = make([]*client.Lease, share)
	}
	err := demand.Each(ctx, len(sessions)*share, creators, func(i int) (err error) {
		leases[i/share][i%share], err = sessions[i/share].TryAcquire(ctx, numbered(prefix, i))
		return err
	})
	if err != nil {
		return nil, err
	}
	batches := (share + fillBatch - 1) / fillBatch
	return leases, demand.Each(ctx, len(sessions)*batches, 2*creators/fillBatch, func(i int) error {
		first := i % batches * fillBatch
		var batch []client.Mutation
		for _, lease := range leases[i/batches][first:min(first+fillBatch, share)] {
			batch = append(batch, client.Mutation{Lease: lease, Value: randomBytes(size)})
		}
		_, err := sessions[i/batches].Write(ctx, batch...)
		return err
	})
}

// expect is the check of one answer.
func expect[T comparable](what string, got, want T) error {
	if got != want {
		return fmt.Errorf("wrong answer: %s is %v, not %v", what, got, want)
	}
	return nil
}
