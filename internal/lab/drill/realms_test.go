package drill

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/lab/check"
	"example.com/kestrel/internal/lab/residence"
	"example.com/kestrel/internal/lab/virtual/virtualtest"
)

// tenant keeps a key space in the realm "eu", beside a drill's usual load. It has a controller in every region.
type tenant struct {
	*Drill
	t       *testing.T
	inside  []int
	clients []*client.Client
	leases  []*client.Lease

	mu sync.Mutex
	// strays has what the controllers outside were given.
	strays []string
}

const tenantRecords = 128

// playTenant has five regions. Those outside the realm are nearer to some inside than those are to each other.
func playTenant(t *testing.T, sites, inside []int, play func(*tenant)) {
	needsAllTwins(t)
	t.Parallel()
	virtualtest.Test(t, func(t *testing.T) {
		scenario := Scenario{Name: "realm", Play: func(d *Drill) {
			n := &tenant{Drill: d, t: t, inside: inside}
			defer n.leave()
			n.arrive()
			play(n)
			n.checkDisks("in the end")
			n.checkRecords()
		}}
		o := testOptions(t, scenario)
		o.Regions, o.Sites = 5, sites
		o.Workload.Records, o.Workload.Writes = 200, 20
		requirePassed(t, playVirtually(t, scenario, o))
	})
}

func (n *tenant) isInside(site string) bool {
	return slices.Contains(n.inside, n.cluster.Site(site).RegionIndex)
}

func (n *tenant) apply(inside []int) error {
	regions := slices.Clone(n.cluster.Topology.Regions)
	for _, i := range inside {
		regions[i].Realm = "eu"
	}
	fleet := topology.New(regions)
	fleet.Cluster, fleet.Settings = n.cluster.Topology.Cluster, n.cluster.Topology.Settings
	file, err := fleet.Marshal()
	n.must(err)
	return n.administer(func(ctx context.Context, admin kestrelv1.AdminClient) error {
		_, err := admin.ApplyTopology(ctx, &kestrelv1.ApplyTopologyRequest{Topology: file})
		return err
	})
}

// arrive opens the sessions before their regions are in a realm. The first region's controller then creates the records.
func (n *tenant) arrive() {
	var sessions []*client.Session
	for region := range n.Regions {
		site := n.fleet[n.region(region)[0]]
		c := n.clientAt(n.region(region)[0])
		n.clients = append(n.clients, c)
		session, err := c.Open(n.ctx, client.Controller{Name: "smf", Pool: "tenant", Capacity: 4 * tenantRecords, Work: func(_ context.Context, lease *client.Lease) {
			n.mu.Lock()
			defer n.mu.Unlock()
			if !n.isInside(site.Name) {
				n.strays = append(n.strays, lease.Key()+" at "+site.Name)
			}
		}})
		n.must(err)
		sessions = append(sessions, session)
	}
	n.must(n.apply(n.inside))
	n.follow(func(ctx context.Context, admin kestrelv1.AdminClient) (*kestrelv1.Progress, error) {
		return admin.AddHome(ctx, &kestrelv1.AddHomeRequest{Home: "eu", Space: true, Realm: "eu", Force: len(n.inside) < 3})
	})
	n.leases = make([]*client.Lease, tenantRecords)
	var creating sync.WaitGroup
	for i := range n.leases {
		creating.Go(func() {
			var err error
			n.leases[i], err = sessions[0].Create(n.ctx, client.Space("eu").Key(fmt.Sprint(residence.Mark, i)), []byte(residence.Mark))
			assert.NoError(n.t, err)
		})
	}
	creating.Wait()
	n.sleep(5 * time.Second)
	n.checkDisks("at first")
}

func (n *tenant) leave() {
	for _, c := range n.clients {
		c.Close()
	}
}

func (n *tenant) follow(call func(context.Context, kestrelv1.AdminClient) (*kestrelv1.Progress, error)) {
	n.insist(func(ctx context.Context, admin kestrelv1.AdminClient) (bool, any, error) {
		progress, err := call(ctx, admin)
		return progress.GetDone(), progress.GetDetail(), err
	})
}

func (n *tenant) status() (status *kestrelv1.StatusResponse) {
	n.must(n.administer(func(ctx context.Context, admin kestrelv1.AdminClient) (err error) {
		status, err = admin.Status(ctx, &kestrelv1.StatusRequest{})
		return err
	}))
	return status
}

// cells lists those of the realm, or the others.
func (n *tenant) cells(realm string) []*kestrelv1.GroupStatus {
	return slices.DeleteFunc(n.status().Groups, func(g *kestrelv1.GroupStatus) bool { return g.Kind != kestrelv1.GroupStatus_CELL || g.Realm != realm })
}

// checkDisks also wants the mark inside, or the search would prove nothing.
func (n *tenant) checkDisks(when string) {
	holders, err := residence.Holders(n.cluster.Sites)
	n.must(err)
	assert.GreaterOrEqual(n.t, len(holders), len(n.inside), when)
	for _, site := range holders {
		assert.True(n.t, n.isInside(site.Name), "%s, the disk of %s has the tenant's records", when, site.Name)
	}
	for _, cell := range n.cells("eu") {
		for _, site := range slices.Concat(cell.Voters, cell.Joining) {
			assert.True(n.t, n.isInside(site), "%s, %s has a seat at %s", when, cell.Name, site)
		}
	}
}

// owners counts the records by their owners' sites.
func (n *tenant) owners() map[string]int {
	owners := map[string]int{}
	for record, err := range n.clients[n.Regions-1].List(n.ctx, client.Filter{Prefix: "eu.", Values: true}) {
		if n.must(err); record.IsAlias {
			continue
		}
		assert.Equal(n.t, residence.Mark, string(record.Value))
		owners[strings.TrimPrefix(record.Owner, "smf@")]++
	}
	return owners
}

func (n *tenant) checkRecords() {
	records := 0
	for site, count := range n.owners() {
		records += count
		assert.True(n.t, site == "" || n.isInside(site), "%d records are held at %s", count, site)
	}
	assert.Equal(n.t, tenantRecords, records)
	n.mu.Lock()
	defer n.mu.Unlock()
	assert.Empty(n.t, n.strays)
}

func (n *tenant) awaitCells(what string, reached func(*kestrelv1.GroupStatus) bool) {
	all := func() bool {
		return !slices.ContainsFunc(n.cells("eu"), func(g *kestrelv1.GroupStatus) bool { return !reached(g) })
	}
	assert.True(n.t, n.await(3*time.Minute, func() bool { return all() || !n.sleep(2*time.Second) }), "never: %s: %v", what, n.cells("eu"))
}

func TestVirtualRealmKeepsItsRecordsThroughALostRegion(t *testing.T) {
	playTenant(t, []int{2, 2, 2, 2, 2}, []int{0, 2, 3}, func(n *tenant) {
		assert.Equal(n.t, kestrelv1.StatusResponse_HEALTHY, n.status().Health)
		assert.True(n.t, n.status().Realms[0].SurvivesRegion)
		fault := n.begin(check.Fault{Name: "region r0 goes dark", Silenced: n.region(0)})
		restore := n.darken(0)
		n.clients[0].Close()
		fault.awaitFailover()
		n.sleep(15*time.Second - fault.age())
		owners := n.owners()
		assert.Equal(n.t, tenantRecords, owners["r2-s0"]+owners["r3-s0"], "%v", owners)

		// Every other cell has long since replaced its lost voters.
		n.sleep(90 * time.Second)
		for _, cell := range n.cells("") {
			assert.Empty(n.t, cell.Absent, cell.Name)
		}
		status := n.status()
		assert.Equal(n.t, status.Realms[0].Cells, status.Realms[0].ShortCells)
		assert.Contains(n.t, strings.Join(status.Warnings, " "), "Realm eu is short of a voter")
		n.checkDisks("while r0 is dark")

		// With no heir left inside, the records wait.
		n.clients[2].Close()
		n.clients[3].Close()
		n.sleep(20 * time.Second)
		assert.Equal(n.t, map[string]int{"": tenantRecords}, n.owners())
		assert.Contains(n.t, strings.Join(n.status().Warnings, " "), "outside the realm")
		restore()
		fault.end()
		n.awaitCells("all voters", func(g *kestrelv1.GroupStatus) bool { return len(g.Voters) == 6 && len(g.Absent) == 0 })
	})
}

func TestVirtualRealmIsRepairedAndDrainedWithin(t *testing.T) {
	playTenant(t, []int{3, 2, 2, 2, 2}, []int{0, 2, 3, 4}, func(n *tenant) {
		fault := n.begin(check.Fault{Name: "region r2 goes dark", Silenced: n.region(2)})
		restore := n.darken(2)
		fault.awaitFailover()
		n.awaitCells("a repair", func(g *kestrelv1.GroupStatus) bool { return len(g.Voters) == 6 && len(g.Absent) == 0 })
		n.checkDisks("after the repair")
		restore()
		fault.end()
		n.settle()

		n.must(n.administer(func(ctx context.Context, admin kestrelv1.AdminClient) error {
			progress, err := admin.Rebalance(ctx, &kestrelv1.RebalanceRequest{Pool: "tenant", AcrossRegions: true})
			for last := new(kestrelv1.RebalanceProgress); err == nil && !last.Done; {
				last, err = progress.Recv()
			}
			return err
		}))
		assert.Greater(n.t, len(n.owners()), 2)
		n.checkRecords()

		assert.ErrorContains(n.t, n.apply([]int{0, 2, 3}), "leaves it only by admin retire-region")
		for _, region := range []string{"r0", "r2"} {
			n.follow(func(ctx context.Context, admin kestrelv1.AdminClient) (*kestrelv1.Progress, error) {
				return admin.DrainRegion(ctx, &kestrelv1.DrainRegionRequest{Region: region})
			})
			n.checkDisks("after the drain of " + region)
		}
		owners := n.owners()
		assert.Equal(n.t, tenantRecords, owners["r3-s0"]+owners["r4-s0"], "%v", owners)
		for _, region := range []string{"r0", "r2"} {
			n.follow(func(ctx context.Context, admin kestrelv1.AdminClient) (*kestrelv1.Progress, error) {
				return admin.DrainRegion(ctx, &kestrelv1.DrainRegionRequest{Region: region, Undo: true})
			})
		}
	})
}

func TestVirtualRealmSplitsAndMovesWithin(t *testing.T) {
	playTenant(t, []int{2, 2, 2, 2, 2}, []int{0, 2, 3}, func(n *tenant) {
		first := n.cells("eu")[0]
		require.ErrorContains(n.t, n.moveHome(first.Homes[0], "r1"), "belongs to realm eu")
		require.ErrorContains(n.t, n.moveHome(first.Homes[0], n.cells("")[0].Name), "belongs to realm eu")
		require.ErrorContains(n.t, n.moveHome("r0-s0", first.Name), "belongs to no realm")
		require.NoError(n.t, n.moveHome(first.Homes[0], "r2"))
		require.ErrorContains(n.t, n.leases[0].Handoff(n.ctx, "smf@r1-s0"), "in realm eu")
		for _, abroad := range []client.Aliases{{Add: []string{"r1-s0/alias"}}, {Take: []client.Numbers{{Prefix: "r1-s0/ip/", First: 1, Last: 9}}}} {
			_, err := n.leases[1].Put(n.ctx, []byte(residence.Mark), client.Aliasing(abroad))
			require.ErrorContains(n.t, err, "must lie in a home of that realm")
		}
		_, err := n.leases[1].Put(n.ctx, []byte(residence.Mark), client.Aliasing(client.Aliases{Add: []string{"eu.07/alias"}}))
		require.NoError(n.t, err)
		outsider, err := n.clients[1].Open(n.ctx, client.Controller{Name: "outsider"})
		n.must(err)
		abroad, err := outsider.Acquire(n.ctx, "r1-s0/abroad")
		n.must(err)
		_, err = abroad.Put(n.ctx, nil, client.Aliasing(client.Aliases{Add: []string{"eu.07/taken-abroad"}}))
		require.ErrorContains(n.t, err, "belongs to realm eu")

		n.follow(func(ctx context.Context, admin kestrelv1.AdminClient) (*kestrelv1.Progress, error) {
			return admin.GrowRegion(ctx, &kestrelv1.GrowRegionRequest{Region: "r0", Cells: 2, OfRealm: true})
		})
		// The first cell gets busy, and the region's cell of no realm is as idle as the new one.
		busy, stop := context.WithCancel(n.ctx)
		var writers sync.WaitGroup
		for _, lease := range n.leases {
			if home, _, _ := strings.Cut(lease.Key(), "/"); slices.Contains(first.Homes[1:], home) {
				for range 3 {
					writers.Go(func() {
						for busy.Err() == nil && n.sleep(50*time.Millisecond) {
							_, _ = lease.Put(busy, []byte(residence.Mark))
						}
					})
				}
			}
		}
		n.awaitCells("a split", func(g *kestrelv1.GroupStatus) bool { return len(g.Homes) > 3 })
		stop()
		writers.Wait()
		for _, cell := range n.cells("") {
			assert.NotContains(n.t, strings.Join(cell.Homes, " "), "eu.", cell.Name)
		}
	})
}

// Its cells have three voters. The other cells of its regions keep six, and outlive the loss that stops those.
func TestVirtualSmallRealmStopsBeforeItBorrows(t *testing.T) {
	playTenant(t, []int{2, 2, 2, 2, 2}, []int{0, 2}, (*tenant).loseSmallRealm)
}

func (n *tenant) loseSmallRealm() {
	require.ErrorContains(n.t, n.administer(func(ctx context.Context, admin kestrelv1.AdminClient) error {
		_, err := admin.AddHome(ctx, &kestrelv1.AddHomeRequest{Home: "other", Space: true, Realm: "eu"})
		return err
	}), "force goes ahead")
	status := n.status()
	assert.Equal(n.t, kestrelv1.StatusResponse_HEALTHY, status.Health)
	assert.Contains(n.t, strings.Join(status.Warnings, " "), "Realm eu is too small")
	fault := n.begin(check.Fault{Name: "region r0 goes dark", Silenced: n.region(0)})
	restore := n.darken(0)
	fault.awaitFailover()
	n.sleep(time.Minute)
	n.checkDisks("while r0 is dark")
	restore()
	fault.end()
	n.awaitCells("all voters", func(g *kestrelv1.GroupStatus) bool {
		return g.Leader != "" && len(g.Voters) == 3 && len(g.Absent) == 0
	})
}

func TestVirtualRetiredRegionLeavesItsRealmsCellsInside(t *testing.T) {
	playTenant(t, []int{2, 2, 2, 2, 2}, []int{0, 2, 3, 4}, func(n *tenant) {
		retire := func(successor string) func(context.Context, kestrelv1.AdminClient) (*kestrelv1.Progress, error) {
			return func(ctx context.Context, admin kestrelv1.AdminClient) (*kestrelv1.Progress, error) {
				return admin.RetireRegion(ctx, &kestrelv1.RetireRegionRequest{Region: "r2", Successor: successor})
			}
		}
		require.ErrorContains(n.t, n.administer(func(ctx context.Context, admin kestrelv1.AdminClient) error {
			_, err := retire("r1")(ctx, admin)
			return err
		}), "another region of realm eu")
		change := n.begin(check.Fault{Name: "region r2 is retired", Silenced: n.region(2)})
		restore := n.darken(2)
		change.awaitFailover()
		n.follow(retire(""))
		n.awaitCells("all voters", func(g *kestrelv1.GroupStatus) bool { return len(g.Voters) == 6 && len(g.Absent) == 0 })
		assert.Len(n.t, n.cells("eu"), 4)
		restore()
		change.end()
	})
}
