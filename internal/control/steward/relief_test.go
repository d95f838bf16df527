package steward

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

const (
	sitesPerHost, hostCores = 6, 2
	// The kernel works so many times as long as the nodes.
	kernelShare = 1.0
)

// hosts models the machines under a fleet. Neighbours by number share one.
type hosts struct {
	of    map[string]uint64
	sites map[uint64][]string
	// withheld is the share of a machine's time that its host takes just now.
	withheld func(host uint64) float64
	// dearness is how many times as long as usual a machine takes over any work, and heat the same for a cell's load.
	dearness func(host uint64) float64
	heat     map[group.ID]float64
	// siteCores is what a node without replicas uses. A follower adds as much again, and a leader three times that.
	siteCores float64
	// copyCores is what a copy takes of the site that gets it, and of the one that sends it.
	copyCores float64
	// keysLimit is a site's memory for keys, and cellKeys what a cell needs.
	keysLimit func(site string) int64
	cellKeys  int64

	meters    map[string]*wire.Meters
	surveys   map[group.ID]*surveys
	published map[group.ID]*wire.Survey
	readAt    map[group.ID]time.Time
}

// newHostedFleet has cells of five sites and 34,000 records, on machines that are about half busy.
func newHostedFleet(t testing.TB, sites ...int) *fleet {
	base := topologytest.Fleet(sites, func(int, int) time.Duration { return 80 * time.Millisecond })
	base.Settings.VoterSpread = topology.SixVoters
	return host(t, base)
}

func host(t testing.TB, base *topology.Topology) *fleet {
	base.Settings.SitesPerCell = 5
	f := newFleet(t, base)
	f.records = 34000
	f.hosts = &hosts{
		of: map[string]uint64{}, sites: map[uint64][]string{}, withheld: func(uint64) float64 { return 0 }, siteCores: 0.03,
		keysLimit: func(string) int64 { return 0 }, dearness: func(uint64) float64 { return 1 },
		meters: map[string]*wire.Meters{}, surveys: map[group.ID]*surveys{}, published: map[group.ID]*wire.Survey{}, readAt: map[group.ID]time.Time{},
	}
	for r, region := range base.Regions {
		for i, site := range region.Sites {
			host := uint64(1000*(r+1) + i/sitesPerHost)
			f.hosts.of[site.Name], f.hosts.sites[host] = host, append(f.hosts.sites[host], site.Name)
			f.hosts.meters[site.Name] = &wire.Meters{Machine: host, Cores: hostCores}
		}
	}
	return f
}

// inform does what a parent's surveys do in and between its passes.
func (h *hosts) inform(f *fleet, v *view, stats map[group.ID]*wire.Stats) {
	if h == nil {
		return
	}
	id := group.ID(v.own.Group)
	if h.surveys[id] == nil {
		h.surveys[id] = newSurveys()
	}
	if s := h.surveys[id]; f.now.Sub(h.readAt[id]) >= surveyPeriod {
		h.readAt[id] = f.now
		region, _ := f.base.Region(directory.Region(f.atlas.Root(), id).GetName())
		s.takeMeters(f.now, region.SiteNames(), h.read(f, region.SiteNames()))
		for _, quorum := range surveyedBy(id, f.atlas, f.base) {
			s.takeSurvey(f.now, group.ID(quorum.Group), h.published[group.ID(quorum.Group)])
		}
	}
	for cell, status := range v.leaders {
		if cell.IsCell() {
			status.KeyBytes, stats[cell].Homes[0].Bytes = h.cellKeys, 1300*f.records
			stats[cell].Homes[0].Revision = uint64(800 * cmp.Or(h.heat[cell], 1) * float64(f.now.Unix()))
		}
	}
	h.surveys[id].inform(v, stats)
}

func (h *hosts) publish(v *view) {
	if id := group.ID(v.own.Group); h != nil {
		h.published[id] = h.surveys[id].conclude(v)
	}
}

// costs has the cores that each site's replicas take.
func (h *hosts) costs(f *fleet) map[string]float64 {
	own := map[string]float64{}
	for id, g := range f.groups {
		cost := h.siteCores * cmp.Or(h.heat[id], 1)
		own[cmp.Or(f.status(id).Leader, g.desired[0])] += 2 * cost
		for _, site := range g.voters {
			if own[site] += cost; site == group.Witness(g.desired) {
				own[site] -= 0.9 * cost
			}
		}
		for _, site := range group.Full(g.desired) {
			if !slices.Contains(g.voters, site) {
				own[site], own[g.voters[0]] = own[site]+cost+h.copyCores, own[g.voters[0]]+h.copyCores
			}
		}
	}
	return own
}

func (h *hosts) read(f *fleet, sites []string) []*wire.Echo {
	own, cells := h.costs(f), map[string]int64{}
	for id, g := range f.groups {
		for _, site := range g.voters {
			if id.IsCell() && site != group.Witness(g.desired) {
				cells[site]++
			}
		}
	}
	echoes, withheld, period := make([]*wire.Echo, len(sites)), map[uint64]float64{}, surveyPeriod.Seconds()
	for i, site := range sites {
		host, wanted := h.of[site], 0.0
		if _, drawn := withheld[host]; !drawn {
			withheld[host] = h.withheld(host) * hostCores
		}
		for _, neighbour := range h.sites[host] {
			wanted += (h.siteCores + own[neighbour]) * (1 + kernelShare) * h.dearness(host)
		}
		worked, last := min(wanted, hostCores-withheld[host]), h.meters[site]
		h.meters[site] = &wire.Meters{
			Machine: host, Cores: hostCores, At: last.At + period, Worked: last.Worked + period*worked, Withheld: last.Withheld + period*withheld[host],
			Own: last.Own + period*(h.siteCores+own[site])*h.dearness(host)*worked/wanted,
		}
		if f.up(site) {
			echoes[i] = &wire.Echo{Meters: h.meters[site], Room: &wire.Echo_Room{Free: 1 << 40, Keys: cells[site] * h.cellKeys, KeysLimit: h.keysLimit(site)}}
		}
	}
	return echoes
}

// needed counts, for each machine, the voters that the loss of the first region would need.
func (f *fleet) needed() map[uint64]int {
	counts := map[uint64]int{}
	for id, g := range f.groups {
		for _, site := range g.voters {
			if id.IsCell() && id.RegionNumber() == 1 && f.base.RegionOf(site) != "r0" && site != group.Witness(g.desired) {
				counts[f.hosts.of[site]]++
			}
		}
	}
	return counts
}

// slowestVoter is how long the loss of the first region would keep the last of its cells' voters at work, by the model's own
// figures and not the planner's: each has a core-second to do, in its machine's idle time and a fifth of the rest.
func (f *fleet) slowestVoter(withheld func(host uint64) float64) (seconds float64) {
	h, own := f.hosts, f.hosts.costs(f)
	for host, count := range f.needed() {
		available, wanted := hostCores*(1-withheld(host))/h.dearness(host), 0.0
		for _, site := range h.sites[host] {
			wanted += (h.siteCores + own[site]) * (1 + kernelShare)
		}
		seconds = max(seconds, float64(count)/(max(available-wanted, 0)+available/5))
	}
	return seconds
}

// seats lists every group's desired voters, but for its witness, which takes no copy.
func (f *fleet) seats() map[seat]bool {
	all := map[seat]bool{}
	for id, g := range f.groups {
		for _, site := range group.Full(g.desired) {
			all[seat{id, site}] = true
		}
	}
	return all
}

// copiesIn runs the fleet, and counts the replicas that it makes.
func (f *fleet) copiesIn(duration time.Duration) (copies int) {
	for end := f.now.Add(duration); f.now.Before(end); {
		before := f.seats()
		f.run(passPeriod)
		for s := range f.seats() {
			if !before[s] {
				copies++
			}
		}
	}
	return copies
}

func everyFifth(host uint64) bool { return host%5 == 2 }

// meanWithheld is half of every fifth machine's time, and a tenth of the others'.
func meanWithheld(host uint64) float64 {
	if everyFifth(host) {
		return 0.5
	}
	return 0.1
}

// wandering is meanWithheld, give or take up to a fifth of the time.
func wandering() func(uint64) float64 {
	random := rand.New(rand.NewPCG(1, 2))
	return func(host uint64) float64 {
		return meanWithheld(host) + min(meanWithheld(host), 0.2)*(2*random.Float64()-1)
	}
}

func TestSlowMachinesShedTheVotersThatALossNeedsAndTheFleetComesToRest(t *testing.T) {
	t.Run("withheld time", func(t *testing.T) {
		f := newHostedFleet(t, 60, 114, 114, 114)
		f.hosts.withheld = wandering()
		requireShedding(t, f, meanWithheld)
	})
	t.Run("slow cores", func(t *testing.T) {
		f := newHostedFleet(t, 60, 114, 114, 114)
		f.hosts.dearness = func(host uint64) float64 {
			if everyFifth(host) {
				return 2.2
			}
			return 1
		}
		requireShedding(t, f, f.hosts.withheld)
	})
}

func requireShedding(t *testing.T, f *fleet, withheld func(host uint64) float64) {
	ledFromSlow := func() (cells int) {
		for id, g := range f.groups {
			if id.IsCell() && everyFifth(f.hosts.of[g.desired[0]]) {
				cells++
			}
		}
		return cells
	}
	before, leaders := f.slowestVoter(withheld), ledFromSlow()
	early := f.copiesIn(time.Minute)
	require.Less(t, f.slowestVoter(withheld), before/2)
	require.Less(t, ledFromSlow(), leaders/4)
	late := f.copiesIn(2 * time.Minute)
	f.requireVoters(6)
	afterwards := f.copiesIn(10 * time.Minute)
	t.Logf("the slowest voter took %.1f s, and takes %.1f", before, f.slowestVoter(withheld))
	t.Logf("%d seats; copies: %d in the first minute, %d in the next two, %d in the next ten", len(f.seats()), early, late, afterwards)
	require.Less(t, afterwards, len(f.seats())/50, "while the readings wander")
	f.hosts.withheld = withheld
	f.run(time.Minute)
	f.requireRest()
}

func TestTheVotersThatOneLossNeedsLeaveASharedMachine(t *testing.T) {
	f := newHostedFleet(t, 60, 114, 114, 114)
	most := func() (most int) {
		for _, count := range f.needed() {
			most = max(most, count)
		}
		return most
	}
	require.Greater(t, most(), 1)
	f.run(3 * time.Minute)
	require.Equal(t, 1, most())
	f.requireRest()
}

func TestNoVoterMovesWhileEveryMachineIsFull(t *testing.T) {
	f := newHostedFleet(t, 30, 30, 30)
	f.hosts.withheld, f.hosts.siteCores = wandering(), 0.15
	require.Zero(t, f.copiesIn(3*time.Minute))
}

func TestAMachineThatTurnsSlowLosesANeededVoterWithinHalfAMinute(t *testing.T) {
	f := newHostedFleet(t, 30, 60, 60)
	f.run(3 * time.Minute)
	site := f.groups[firstCell].desired[2]
	f.hosts.withheld = func(host uint64) float64 {
		if host == f.hosts.of[site] {
			return 0.5
		}
		return 0
	}
	f.run(30 * time.Second)
	require.NotContains(t, f.groups[firstCell].voters, site)
}

func TestALeaderThatFollowsNoNewOrderLeavesAFullMachine(t *testing.T) {
	f := newHostedFleet(t, 30, 30, 30)
	f.hosts.heat = map[group.ID]float64{firstCell: 3}
	f.run(3 * time.Minute)
	g := f.groups[firstCell]
	g.stays = g.desired[0]
	f.hosts.withheld = func(host uint64) float64 {
		if host == f.hosts.of[g.stays] {
			return 0.5
		}
		return 0
	}
	f.run(2 * time.Minute)
	require.NotContains(t, g.voters, g.stays)
}

func TestABusyCellDoesNotFleeFromItsOwnLoad(t *testing.T) {
	f := newHostedFleet(t, 30, 30, 30)
	f.hosts.heat = map[group.ID]float64{firstCell: 8}
	f.run(5 * time.Minute)
	require.Zero(t, f.copiesIn(10*time.Minute))
}

func TestAMachineThatIsSlowForAMomentKeepsItsVoters(t *testing.T) {
	f := newHostedFleet(t, 30, 30, 30)
	f.run(5 * time.Minute)
	f.hosts.withheld = func(host uint64) float64 { return 0.7 * float64(host%2) }
	copies := f.copiesIn(surveyPeriod)
	f.hosts.withheld = func(uint64) float64 { return 0 }
	require.Zero(t, copies+f.copiesIn(2*time.Minute))
}

func TestMachinesThatTakeTurnsAtBeingSlowSoonMoveVotersSeldom(t *testing.T) {
	f := newHostedFleet(t, 30, 30, 30)
	f.hosts.withheld = func(host uint64) float64 { return 0.6 * float64((host+uint64(f.now.Unix()/150))%2) }
	first := f.copiesIn(10 * time.Minute)
	f.run(10 * time.Minute)
	last := f.copiesIn(10 * time.Minute)
	t.Logf("%d seats; %d copies in the first ten minutes, %d in the third", len(f.seats()), first, last)
	require.Less(t, last, first/2)
}

func TestReliefWaitsForAnotherRegionsFailover(t *testing.T) {
	f := newHostedFleet(t, 30, 30, 30)
	f.hosts.withheld = wandering()
	failOver := func(on bool) {
		for id, g := range f.groups {
			g.failingOver = on && id.IsCell() && id.RegionNumber() == 1
		}
	}
	failOver(true)
	require.Zero(t, f.copiesIn(time.Minute))
	failOver(false)
	require.Positive(t, f.copiesIn(time.Minute))
}

func TestRepairTakesNoSiteThatLacksTheMemory(t *testing.T) {
	for _, large := range []int{0, 1} {
		f := newHostedFleet(t, 5, 2, 2)
		g, home := f.groups[firstCell], f.base.Regions[0].SiteNames()
		small := slices.DeleteFunc(home, func(site string) bool { return slices.Contains(g.voters, site) })[large:]
		small = append(small, slices.DeleteFunc(f.base.Regions[2].SiteNames(), func(site string) bool { return slices.Contains(g.voters, site) })...)
		f.hosts.cellKeys, f.hosts.keysLimit = 100, func(site string) int64 {
			if slices.Contains(small, site) {
				return 90
			}
			return 1000
		}
		f.stop(g.voters[1])
		for range 60 {
			f.run(passPeriod)
			require.False(t, slices.ContainsFunc(g.desired, func(site string) bool { return slices.Contains(small, site) }), "%v", g.desired)
		}
		require.Len(t, f.able(firstCell), len(g.desired)-1+large)
	}
}

func TestACellThatNearlyFillsItsVotersCanStillBeDrained(t *testing.T) {
	f := newHostedFleet(t, 20, 20, 20)
	f.hosts.cellKeys, f.hosts.keysLimit = 90, func(string) int64 { return 100 }
	f.run(time.Minute)
	g := f.groups[firstCell]
	entry, region := f.atlas.Site(g.voters[1])
	drained := proto.CloneOf(entry)
	drained.State = wire.SiteEntry_DRAINED
	f.commit(group.ID(region.Group), &wire.Change{Sites: []*wire.SiteEntry{drained}})
	f.run(time.Minute)
	require.NotContains(t, g.voters, drained.Name)
}

func TestAReplicaLeavesASiteWhoseMemoryItOverdraws(t *testing.T) {
	f := newHostedFleet(t, 10, 10, 10)
	small := f.groups[firstCell].voters[3]
	f.hosts.cellKeys, f.hosts.keysLimit = 100, func(site string) int64 {
		if site == small {
			return 90
		}
		return 1000
	}
	f.run(2 * time.Minute)
	for id, g := range f.groups {
		require.False(t, id.IsCell() && slices.Contains(g.voters, small), id)
	}
	f.run(3 * time.Minute)
	f.requireRest()
}

// BenchmarkMeasuredPass is one pass of one steward among 3,000 sites whose machines are known.
func BenchmarkMeasuredPass(b *testing.B) {
	f := newHostedFleet(b, 200, 300, 350, 400, 450, 400, 450, 450)
	f.hosts.withheld = wandering()
	f.run(20 * time.Second)
	b.Run("calm", func(b *testing.B) {
		for b.Loop() {
			f.pass(group.Region(5))
		}
	})
	f.stopRegion("r0")
	f.run(awayAfter + 2*confirmAway)
	b.Run("repair", func(b *testing.B) {
		for b.Loop() {
			f.pass(group.Region(1))
		}
	})
}

// Half of all voters could find a much quicker machine here. It would not shorten a failover, which ends with the slowest.
func TestVotersOnOrdinaryMachinesStayAlthoughSomeAreQuicker(t *testing.T) {
	f := newHostedFleet(t, 60, 114, 114, 114)
	f.run(3 * time.Minute)
	f.hosts.dearness = func(host uint64) float64 {
		if everyFifth(host) {
			return 0.4
		}
		return 1.3
	}
	copies := f.copiesIn(3 * time.Minute)
	t.Logf("%d copies of %d seats", copies, len(f.seats()))
	require.Less(t, copies, len(f.seats())/40)
}
