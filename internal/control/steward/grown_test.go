// These models run on one thread, so the race detector would only slow them.

//go:build !race

package steward

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/core/group"
)

// newGrownFleet has 600 cells on 500 machines in eight regions. The machines are about 70% busy, and their speeds differ by up
// to twice. Hosts withhold 8% of the time on average: 30 to 60% from one machine in 50, and 40% from any other for spells of 24 s.
func newGrownFleet(t testing.TB) (f *fleet, meanWithheld func(host uint64) float64) {
	base := topologytest.Grown()
	base.Settings.VoterSpread = topology.SixVoters
	f = host(t, base)
	f.together, f.hosts.siteCores, f.hosts.copyCores = true, 0.042, 0.14
	random, dearness, withheld := rand.New(rand.NewPCG(1, 1)), map[uint64]float64{}, map[uint64]float64{}
	for _, host := range slices.Sorted(maps.Keys(f.hosts.sites)) {
		dearness[host], withheld[host] = math.Pow(2, (random.Float64()+random.Float64()-1)/2), 0.1*random.Float64()
		if random.IntN(50) == 0 {
			withheld[host] = 0.3 + 0.3*random.Float64()
		}
	}
	f.hosts.dearness = func(host uint64) float64 { return dearness[host] }
	f.hosts.withheld = func(host uint64) float64 {
		if spell := rand.New(rand.NewPCG(host, (uint64(f.now.Unix())+7*host)/24)); spell.IntN(20) == 0 {
			return max(withheld[host], 0.4)
		}
		return withheld[host] + min(withheld[host], 0.2)*(2*random.Float64()-1)
	}
	return f, func(host uint64) float64 { return withheld[host] }
}

// fill loads the cells' records evenly over some time, and counts the replicas that are made meanwhile.
func (f *fleet) fill(duration time.Duration) (copies int) {
	records, steps := f.records, uint64(duration/passPeriod)
	for step := range steps {
		f.records = records * (step + 1) / steps
		copies += f.copiesIn(passPeriod)
	}
	return copies
}

// dealSites puts sites on machines so that founders are in each other's way as little as can be, as a fleet's drill does.
func (f *fleet) dealSites() {
	h, own, losses := f.hosts, f.hosts.costs(f), map[string][]int{}
	for _, placed := range f.atlas.Cells() {
		for _, site := range placed.Voters[2:5] {
			losses[site] = append(losses[site], placed.ID.RegionNumber())
		}
	}
	for _, region := range f.base.Regions {
		var hosts []uint64
		for _, site := range region.Sites {
			hosts, h.sites[h.of[site.Name]] = append(hosts, h.of[site.Name]), nil
		}
		hosts = slices.Compact(hosts)
		for _, site := range slices.SortedStableFunc(slices.Values(region.SiteNames()), func(a, b string) int { return cmp.Compare(own[b], own[a]) }) {
			crowding := func(host uint64) (sum float64) {
				for _, other := range h.sites[host] {
					if sum += h.siteCores + own[other]; slices.ContainsFunc(losses[other], func(lost int) bool { return slices.Contains(losses[site], lost) }) {
						sum += 2 * h.siteCores
					}
				}
				return sum
			}
			host := slices.MinFunc(hosts, func(a, b uint64) int { return cmp.Compare(crowding(a), crowding(b)) })
			h.of[site], h.sites[host], h.meters[site].Machine = host, append(h.sites[host], site), host
		}
	}
}

// busy is the share of each machine's time that is used or withheld, which is over one if it cannot keep up.
func (f *fleet) busy(withheld func(host uint64) float64) map[uint64]float64 {
	h, own, busy := f.hosts, f.hosts.costs(f), map[uint64]float64{}
	for host, sites := range h.sites {
		busy[host] = withheld(host)
		for _, site := range sites {
			busy[host] += (h.siteCores + own[site]) * (1 + kernelShare) * h.dearness(host) / hostCores
		}
	}
	return busy
}

// busyByRegion is the mean of each region's machines.
func (f *fleet) busyByRegion(withheld func(host uint64) float64) (means []float64) {
	busy := f.busy(withheld)
	for _, region := range f.base.Regions {
		sum := 0.0
		for _, site := range region.Sites {
			sum += busy[f.hosts.of[site.Name]]
		}
		means = append(means, sum/float64(len(region.Sites)))
	}
	return means
}

// cellWaits has, in order, how long each cell's slowest survivor would work after the loss of the cell's region. It goes by the
// model's own figures, as slowestVoter does, and adds the heirs' work and five round trips between the survivors.
func (f *fleet) cellWaits(withheld func(host uint64) float64) (seconds []float64) {
	type occasion struct {
		lost int
		host uint64
	}
	h, busy, work := f.hosts, f.busy(withheld), map[occasion]float64{}
	burst := 1.7 * float64(f.records) / 34000
	survivors := func(id group.ID) []string { return f.groups[id].desired[2:5] }
	for _, placed := range f.atlas.Cells() {
		for _, site := range survivors(placed.ID) {
			work[occasion{placed.ID.RegionNumber(), h.of[site]}] += burst * h.dearness(h.of[site])
		}
		heirs, _ := f.base.Region(f.base.RegionOf(survivors(placed.ID)[0]))
		for _, site := range heirs.Sites {
			work[occasion{placed.ID.RegionNumber(), h.of[site.Name]}] += 3.5 * burst * h.dearness(h.of[site.Name]) / float64(len(heirs.Sites))
		}
	}
	for _, placed := range f.atlas.Cells() {
		sites, longest := survivors(placed.ID), 0.0
		for _, site := range sites {
			host := h.of[site]
			longest = max(longest, work[occasion{placed.ID.RegionNumber(), host}]/hostCores/(max(1-busy[host], 0)+(1-withheld(host))/5))
		}
		seconds = append(seconds, longest+5*f.base.RoundTrip(f.base.RegionOf(sites[0]), f.base.RegionOf(sites[2])).Seconds())
	}
	slices.Sort(seconds)
	return seconds
}

func (f *fleet) describe(withheld func(host uint64) float64) string {
	waits, full := f.cellWaits(withheld), 0
	for _, busy := range f.busy(withheld) {
		if busy > 0.9 {
			full++
		}
	}
	return fmt.Sprintf("cells wait %.1f / %.1f / %.1f s (half, 90%%, 99%%); %d machines over 90%% busy; regions %.2f",
		waits[len(waits)/2], waits[len(waits)*9/10], waits[len(waits)*99/100], full, f.busyByRegion(withheld))
}

// layoutByRegion has the regions of every cell's voters.
func (f *fleet) layoutByRegion() map[group.ID][]string {
	layout := map[group.ID][]string{}
	for _, placed := range f.atlas.Cells() {
		layout[placed.ID] = f.regions(placed.ID)
	}
	return layout
}

func TestABusyGrownFleetWaitsForItsLoadMakesFewCopiesAndComesToRest(t *testing.T) {
	t.Parallel()
	f, withheld := newGrownFleet(t)
	f.dealSites()
	before, founded, seats := f.cellWaits(withheld), f.layoutByRegion(), len(f.seats())
	t.Log("founded:", f.describe(withheld))
	loading, early, next, late := f.fill(80*time.Second), f.copiesIn(40*time.Second), f.copiesIn(20*time.Second), f.copiesIn(time.Minute)
	t.Logf("copies of %d seats: %d in the bulk load, %d in 40 s, %d in the next 20, %d in the next 60", seats, loading, early, next, late)
	t.Log("then:", f.describe(withheld))
	require.Less(t, loading, seats/100)
	require.Less(t, early, seats/10)
	require.Less(t, late, seats/200)
	after := f.cellWaits(withheld)
	require.Less(t, after[len(after)*99/100], before[len(before)*99/100]/2)
	for id, regions := range f.layoutByRegion() {
		calmWrite := func(regions []string) time.Duration {
			return min(f.base.RoundTrip(regions[0], regions[2]), f.base.RoundTrip(regions[0], regions[4]))
		}
		require.Equal(t, founded[id][:4], regions[:4], id)
		require.LessOrEqual(t, calmWrite(regions), calmWrite(founded[id]), id)
	}
}

func TestALightGrownFleetKeepsItsNearestRegions(t *testing.T) {
	t.Parallel()
	f, withheld := newGrownFleet(t)
	f.records, f.hosts.siteCores, f.hosts.copyCores = 3400, 0.022, 0.014
	founded := f.layoutByRegion()
	t.Log(f.copiesIn(time.Minute), "copies:", f.describe(withheld))
	require.Equal(t, founded, f.layoutByRegion())
}

// newLopsidedFleet has three near regions whose machines are nearly full, and a farther one that no cell needs.
func newLopsidedFleet(t *testing.T) (f *fleet, detours func() int) {
	base := topologytest.Fleet([]int{60, 60, 60, 120}, func(_, b int) time.Duration { return time.Duration(80+60*(b/3)) * time.Millisecond })
	base.Settings.VoterSpread = topology.SixVoters
	f = host(t, base)
	f.hosts.siteCores = 0.046
	return f, func() (cells int) {
		for id, regions := range f.layoutByRegion() {
			if id.RegionNumber() != 4 && regions[4] == "r3" {
				cells++
			}
		}
		return cells
	}
}

func TestFarVotersGoToAnIdleRegionAndReturnOnceTheLoadIsGone(t *testing.T) {
	t.Parallel()
	f, detours := newLopsidedFleet(t)
	require.Zero(t, detours())
	before := f.busyByRegion(f.hosts.withheld)
	f.run(4 * time.Minute)
	after := f.busyByRegion(f.hosts.withheld)
	t.Logf("%d detours; busy %.2f, then %.2f", detours(), before, after)
	require.Less(t, slices.Max(after)-slices.Min(after), (slices.Max(before)-slices.Min(before))*3/4)
	f.requireRest()

	f.records, f.hosts.siteCores = 1000, 0.02
	f.run(5 * time.Minute)
	require.Zero(t, detours())
	f.requireRest()
}

func TestRepairKeepsAFarVoterThatIsOnADetour(t *testing.T) {
	t.Parallel()
	f, detours := newLopsidedFleet(t)
	f.run(4 * time.Minute)
	require.Positive(t, detours())
	layout := f.layoutByRegion()
	maps.DeleteFunc(layout, func(_ group.ID, regions []string) bool { return regions[0] != "r0" || regions[4] != "r3" })
	require.NotEmpty(t, layout)
	f.stopRegion("r0")
	for range 20 {
		f.run(passPeriod)
		for id := range layout {
			require.Contains(t, group.Full(f.regions(id)), "r3", id)
		}
	}
}

func TestSlowSpellsThatPassMoveNoVoter(t *testing.T) {
	t.Parallel()
	f := newHostedFleet(t, 60, 60, 60)
	f.hosts.siteCores = 0.04
	f.hosts.withheld = func(host uint64) float64 {
		if (uint64(f.now.Unix())/24+host)%10 == 0 {
			return 0.4
		}
		return 0.02
	}
	f.run(5 * time.Minute)
	require.Zero(t, f.copiesIn(5*time.Minute))
}
