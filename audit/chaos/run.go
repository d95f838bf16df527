// Package chaos starts a cluster and its actors, and puts them through rounds of overlapping faults.
// It learns about the cluster only through the public API.
package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/audit/actor"
	"example.com/kestrel/audit/record"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/lab/confine"
	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/testnet"
)

// Options describe one run. The seed fixes the fleet and the schedule, but not the interleaving.
type Options struct {
	Seed        uint64
	Dir, Binary string
	// From, unless empty, is an earlier release. The cluster starts on it, and is upgraded before the first round.
	From string
	// Next, unless empty, is a release with a newer format, which is turned on halfway through the rounds.
	Next string
	// OldActor, unless empty, is the audit of an earlier release. All actors start as its, and half stay so.
	OldActor string
	// SavedNoHosts says that From is 0.4.0 or older, so that its disks flag their sites until an operator's word.
	SavedNoHosts bool
	// ExcuseSilentHosts says that From makes no promise about hosts that fall silent.
	ExcuseSilentHosts bool
	Rounds            int
	Pace              time.Duration
	// Overlap is the most faults in a round.
	Overlap int
	// Fleet, unless empty, has the sites of each region.
	Fleet []int
	// One write in Large has a large value.
	Large int
	// Bulk is how many more records each site has, all with large values.
	Bulk int
	// Bystanders is how many more sites the first region has, with a node and no actor.
	Bystanders int
	// Guests has records handed to short-lived controllers.
	Guests bool
	// Crowd gives bulk to the first region alone, whose homes start in one cell. The faults start once they move by themselves.
	Crowd bool
	// Whole adds the calls that create records with values, ask for bundles and drain to a successor.
	Whole bool
	// Quotas adds a tenant that presses against its quota, and puts the records that fail over above theirs.
	Quotas bool
	// Feeds adds a consumer that is often away, and others that take snapshots.
	Feeds bool
	// Backup runs "backup --follow", kills it between rounds, and in the end restores from it.
	Backup bool
	// Varied gives some actors every node's address, and some a long TTL.
	Varied bool
	// TTL, unless zero, is every actor's.
	TTL time.Duration
	// FleetTTL, unless zero, is the topology's. Regions are then near each other.
	FleetTTL time.Duration
	// Spread, unless empty, replaces the seed's.
	Spread string
	// Loss is the fraction of packets that are lost between regions throughout.
	Loss float64
	// Python, unless empty, is the folder of the Python client. Each region then has a controller that uses it.
	Python string
	// Java, unless empty, is the class path of Member.java. Each region then has a Python and a Java member of the pool.
	Java string
	// Holds has each site queue for one record with "kestrel hold".
	Holds bool
	// Limits are those of each node's machine.
	Limits confine.Limits
	// Lasting has every round's faults outlast the promised 15 s.
	Lasting bool
	// Faults, unless empty, names the only faults to draw from.
	Faults []string
	// Beside names faults that every round has, beside those that it draws.
	Beside []string
	// Small runs five sites on loopback, with brief faults only.
	Small bool
}

// longestTTL is the most that a controller may ask for.
const longestTTL = 10 * time.Second

// recoveryLimit is how long a cluster may take to be healthy once every fault is undone.
const recoveryLimit = 90 * time.Second

type run struct {
	Options
	ctx     context.Context
	random  *rand.Rand
	log     *record.Log
	network *testnet.Network
	cluster *launch.Cluster
	// names are those of the sites that have an actor.
	names      []string
	bystanders []*launch.Site
	actors     []*process
	pythons    []*process
	holds      []*hold
	backup     *process
	members    []member
	trips      testnet.Matrix
	// book is nil unless the sites are known by host names.
	book *addressBook
	// machines is empty unless the nodes are confined.
	machines map[string]*confine.Group
	// twin is another cluster with this one's topology, which has stopped.
	twin   *launch.Cluster
	reader actor.Reader
	admin  kestrelv1.AdminClient
	// upgraded says that every site runs the next release, and must go on doing so.
	upgraded bool
	// images are old copies of each site's disk.
	images map[*launch.Site][]string
	// earlierImages counts those of each site that From wrote, and wentBack has the sites that have started on one.
	earlierImages map[*launch.Site]int
	wentBack      []*launch.Site
	// errands are the operator's calls in progress.
	errands sync.WaitGroup
	err     error
}

// History is where a run in dir keeps its history.
func History(dir string) string { return filepath.Join(dir, "history") }

// Run records a history. An error means that the run could not be made, not that a promise broke.
func Run(ctx context.Context, options Options) (err error) {
	r := &run{Options: options, ctx: ctx, random: rand.New(rand.NewPCG(options.Seed, 0)), images: map[*launch.Site][]string{}}
	if err := os.MkdirAll(History(r.Dir), 0o755); err != nil {
		return err
	}
	if r.log, err = record.Create(History(r.Dir), "runner"); err != nil {
		return err
	}
	defer r.log.Close()
	spec, err := r.fleet()
	if err != nil {
		return err
	}
	if r.network != nil {
		defer r.network.Close()
	}
	if r.Loss > 0 {
		r.check(r.network.SetLoss(r.Loss))
	}
	defer r.freeMachines()
	if err := errors.Join(r.confineNodes(spec), r.runTwin(spec)); err != nil {
		return err
	}
	if r.cluster, err = r.create(spec); err != nil {
		return err
	}
	defer r.cluster.Close()
	var addrs []string
	for _, site := range r.cluster.Sites {
		// The first region's actors are spread evenly among its bystanders.
		if stride := spec.Sites[0] / (spec.Sites[0] - r.Bystanders); site.RegionIndex == 0 &&
			(site.Index%stride != 0 || len(r.names) == spec.Sites[0]-r.Bystanders) {
			r.bystanders = append(r.bystanders, site)
		} else {
			r.names, addrs = append(r.names, site.Name), append(addrs, site.Addr)
		}
		if r.From != "" {
			r.check(r.install(site))
		}
		r.copyDisk(site)
	}
	if err := errors.Join(r.err, r.cluster.Start()); err != nil {
		return err
	}
	observer, err := client.Dial(addrs, client.WithDialer(r.dial))
	if err != nil {
		return err
	}
	defer observer.Close()
	r.reader, r.admin = actor.Reader{Client: observer, Log: r.log}, kestrelv1.NewAdminClient(observer.Conn())
	if r.awaitHealth() != nil && r.addHomes() && r.awaitHealth() != nil {
		r.exercise()
	}
	return errors.Join(r.err, ctx.Err())
}

func (r *run) fleet() (spec launch.Spec, err error) {
	spec = launch.Spec{Dir: filepath.Join(r.Dir, "cluster"), Binary: r.Binary, Sites: []int{2, 2, 1}, Start: r.startNode,
		Dial: func(ctx context.Context, _, addr string) (net.Conn, error) { return r.dial(ctx, addr) }}
	if r.Small {
		return spec, nil
	}
	spec.Sites = choose(r, [][]int{{3, 3, 3}, {2, 2, 2}, {3, 3, 3, 3}, {5, 3, 2}, {2, 2, 2, 2, 2}, {6, 4, 4}})
	if r.Fleet != nil {
		spec.Sites = slices.Clone(r.Fleet)
	}
	spread := cmp.Or(r.Spread, choose(r, []string{"2-2-1", "2-2-1", "1-2-2"}))
	spec.Sites[0] += r.Bystanders
	perCell := 2
	if r.Crowd || r.Bystanders > 0 {
		perCell = 20
	}
	spec.Customize = func(t *topology.Topology) {
		t.Settings = topology.Settings{SitesPerCell: perCell, VoterSpread: spread, TTL: r.FleetTTL}
	}
	near := testnet.Uniform(len(spec.Sites), 20*time.Millisecond)
	trips := choose(r, []testnet.Matrix{testnet.Reference(len(spec.Sites)), near})
	if r.FleetTTL > 0 {
		trips = near
	}
	r.say("fleet %v, spread %s, round trips %v", spec.Sites, spread, trips[0])
	if r.network, err = testnet.NewSmall(trips); err != nil {
		return spec, err
	}
	spec.RoundTrips, r.trips = trips, trips
	spec.Host = func(region, site int) string { return testnet.SiteAddr(region, site).String() }
	spec.Port = func(int, int) int { return 7400 }
	if r.draws("renumber") {
		r.book, spec.Host = &addressBook{file: filepath.Join(r.Dir, "hosts"), addrs: map[string]netip.Addr{}}, hostName
	}
	return spec, nil
}

// draws reports whether the run names a fault, which may need something to be set up.
func (r *run) draws(fault string) bool {
	return slices.Contains(r.Faults, fault) || slices.Contains(r.Beside, fault)
}

// addHomes makes the homes that belong to no site.
func (r *run) addHomes() bool {
	var requests []*kestrelv1.AddHomeRequest
	if r.Whole {
		requests = append(requests, &kestrelv1.AddHomeRequest{Home: string(actor.Space), Space: true})
	}
	for _, region := range r.cluster.Topology.Regions {
		if r.draws("greedy") {
			requests = append(requests, &kestrelv1.AddHomeRequest{Home: greedyHome(region.Name), Region: region.Name})
		}
	}
	if r.draws("retire-pool") {
		requests = append(requests, &kestrelv1.AddHomeRequest{Home: stopped, Region: r.cluster.Sites[0].Region})
	}
	for _, request := range requests {
		ctx, cancel := context.WithTimeout(r.ctx, recoveryLimit)
		_, err := r.admin.AddHome(ctx, request)
		cancel()
		r.check(err)
	}
	return r.err == nil
}

func (r *run) exercise() {
	watching, stop := context.WithCancel(r.ctx)
	var watches sync.WaitGroup
	defer watches.Wait()
	defer stop()
	for i, name := range r.names {
		site := r.cluster.Site(name)
		watches.Go(func() { r.reader.Watch(watching, site.Name, 0) })
		p := &process{site: site, config: actor.Config{Dir: History(r.Dir), Seed: r.Seed, Incarnation: -1,
			Sites: r.names, Index: i, Addrs: []string{site.Addr}, Source: "127.0.0.1", Pace: r.Pace, Large: r.Large, Bulk: r.Bulk, Inns: r.inns(site), Whole: r.Whole, TTL: r.TTL}}
		if r.OldActor != "" {
			p.argv = []string{r.OldActor}
		}
		if r.Crowd && site.RegionIndex != 0 {
			p.config.Bulk = 0
		}
		if r.network != nil {
			p.config.Source = testnet.SiteAddr(site.RegionIndex, site.Index).String()
		}
		for range 2 * r.random.IntN(2) {
			p.config.Addrs = append(p.config.Addrs, choose(r, r.cluster.Sites).Addr)
		}
		if r.Varied {
			r.vary(p)
		}
		r.actors = append(r.actors, p)
		r.startActor(p)
	}
	defer r.startOutsiders()()
	r.startMembers()
	defer r.endControllers()
	calm := 6 * time.Second
	if r.Small {
		calm = 2 * time.Second
	}
	if r.From != "" {
		r.upgrade()
	}
	if r.Backup {
		r.startBackup()
		defer r.backup.end(syscall.SIGKILL)
	}
	r.sleep(calm)
	r.awaitMembers()
	if r.Feeds {
		watches.Go(func() { r.consume(watching) })
		watches.Go(func() { r.takeSnapshots(watching) })
	}
	if r.Quotas {
		r.setQuotas()
		for i, home := range r.names {
			watches.Go(func() { r.pressQuota(watching, home, uint64(i)) })
		}
	}
	if r.Crowd {
		r.awaitBalancing()
	}
	for round := 0; ; round++ {
		if r.Next != "" && round == r.Rounds/2 {
			r.rollOut()
		}
		status := r.awaitHealth()
		if status == nil {
			return
		}
		if round == r.Rounds {
			break
		}
		for _, home := range r.names {
			r.errands.Go(func() { r.reader.List(r.ctx, home, record.Bundled, record.Census) })
		}
		if round == r.Rounds/2 && !r.Small {
			r.errands.Go(r.replaceAuthority)
		}
		if r.Backup && round%2 == 1 {
			r.killBackup()
			r.startActor(r.backup)
		}
		r.round(round, status)
		r.sleep(calm / 2)
	}
	if r.Backup {
		owed := r.loseBackup()
		defer func() { r.check(r.restoreBackup(owed)) }()
	}
	stopped := r.stopInSight()
	for _, p := range r.actors {
		p.signal(syscall.SIGUSR1)
	}
	r.check(os.WriteFile(actor.Quiet(History(r.Dir)), nil, 0o644))
	quiet := time.Now()
	if r.sleep(calm); r.Varied || r.TTL > 0 {
		r.sleep(longestTTL - calm)
	}
	r.readBack()
	for _, name := range r.names {
		r.errands.Go(func() { r.keepLease(r.cluster.Site(name)) })
	}
	r.sleep(calm / 2)
	r.errands.Wait()
	if !r.Small {
		r.awaitWholeSearch(quiet, stopped)
	}
}

// vary may give an actor every node's address, its own region's first, and may give it a long TTL.
func (r *run) vary(p *process) {
	if r.random.IntN(2) == 0 {
		p.config.Addrs = p.config.Addrs[:1]
		for _, near := range []bool{true, false} {
			for _, other := range r.cluster.Sites {
				if other != p.site && (other.RegionIndex == p.site.RegionIndex) == near {
					p.config.Addrs = append(p.config.Addrs, other.Addr)
				}
			}
		}
	}
	p.config.TTL = cmp.Or(r.TTL, choose(r, []time.Duration{0, 0, 4 * time.Second, longestTTL}))
	r.say("controller %s knows %d nodes, and has a TTL of %v", p.site.Name, len(p.config.Addrs), p.config.TTL)
}

// inns are the nodes at which a site's actor starts guests: its own, and its region's bystanders.
func (r *run) inns(site *launch.Site) (inns []actor.Inn) {
	for _, other := range append([]*launch.Site{site}, r.bystanders...) {
		if r.Guests && other.RegionIndex == site.RegionIndex {
			inns = append(inns, actor.Inn{Site: other.Name, Addr: other.Addr})
		}
	}
	return inns
}

// readBack reads every record that the history names.
func (r *run) readBack() {
	history, err := record.Load(History(r.Dir))
	r.check(err)
	keys, atOnce := map[string]bool{}, 500
	// A small node refuses a client's reads beyond their share of its memory.
	if r.Limits.MemoryBytes > 0 {
		atOnce = 50
	}
	for _, e := range history {
		if e.Kind == record.Acquire && !keys[e.Key] {
			keys[e.Key] = true
			r.errands.Go(func() { _, _ = r.reader.Get(r.ctx, e.Key, record.Final) })
			if len(keys)%atOnce == 0 {
				r.errands.Wait()
			}
		}
	}
	r.errands.Wait()
}

// awaitHealth returns once every group has all its voters, or nil if that takes too long.
func (r *run) awaitHealth() *kestrelv1.StatusResponse {
	var last string
	for start := time.Now(); r.ctx.Err() == nil && r.err == nil; r.sleep(200 * time.Millisecond) {
		for _, site := range r.cluster.Sites {
			if !site.Running() {
				r.fail("no-crash", "node %s exited: %s", site.Name, site.LogTail())
				return nil
			}
		}
		for _, p := range slices.Concat(r.actors, r.pythons, r.memberProcesses()) {
			if !p.running() {
				r.fail("no-crash", "controller %s exited: %v", p.name(), p.cmd.ProcessState)
				return nil
			}
		}
		ctx, cancel := context.WithTimeout(r.ctx, 10*time.Second)
		status, err := r.admin.Status(ctx, &kestrelv1.StatusRequest{})
		cancel()
		if err == nil && status.Health == kestrelv1.StatusResponse_HEALTHY &&
			!slices.ContainsFunc(status.Groups, func(g *kestrelv1.GroupStatus) bool { return len(g.MovingHomes) > 0 }) {
			sizes := map[int]int{}
			for _, group := range status.Groups {
				sizes[len(group.Voters)]++
			}
			r.say("healthy after %v, with groups by number of voters %v", time.Since(start).Round(time.Millisecond), sizes)
			return status
		}
		if last = fmt.Sprint(status, err); time.Since(start) > recoveryLimit {
			r.fail("recovers", "not healthy %v after the last fault: %s", recoveryLimit, last)
			break
		}
	}
	return nil
}

func (r *run) say(format string, args ...any) {
	r.log.Note(record.Entry{Kind: record.Fault, Detail: fmt.Sprintf(format, args...)})
}

func (r *run) fail(rule, format string, args ...any) {
	r.log.Note(record.Entry{Kind: record.Failure, Detail: rule, Error: fmt.Sprintf(format, args...)})
}

func (r *run) check(err error) { r.err = errors.Join(r.err, err) }

func (r *run) sleep(d time.Duration) {
	select {
	case <-r.ctx.Done():
	case <-time.After(d):
	}
}

func choose[T any](r *run, from []T) T { return from[r.random.IntN(len(from))] }
