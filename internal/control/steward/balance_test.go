package steward

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

// loadedRegion plays a region's cells to a balancer, and makes its moves at once.
type loadedRegion struct {
	balancer
	now   time.Time
	cells []group.ID
	homes map[string]*loadedHome
	// sites bounds the number of cells, and expected has the least sizes of homes.
	sites int
	// least is how many cells the settings give it, if not all that it has.
	least    int
	expected map[string]float64
}

type loadedHome struct {
	cell                            group.ID
	rate                            float64
	revision, epoch, records, bytes uint64
}

// newLoadedRegion takes each cell's homes by their events a second.
func newLoadedRegion(cells ...[]float64) *loadedRegion {
	r := &loadedRegion{now: time.Unix(0, 0), homes: map[string]*loadedHome{}}
	for c, rates := range cells {
		r.cells = append(r.cells, firstCell+group.ID(c))
		for h, rate := range rates {
			r.homes[fmt.Sprintf("%d-%d", c, h)] = &loadedHome{cell: r.cells[c], rate: rate}
		}
	}
	return r
}

// run returns the homes that move in so much time. Rates vary by up to the share noise.
func (r *loadedRegion) run(duration time.Duration, noise float64) (moved []string) {
	random := rand.New(rand.NewPCG(1, uint64(r.now.Unix())))
	for range duration / statsPeriod {
		r.now = r.now.Add(statsPeriod)
		stats := map[group.ID]*wire.Stats{}
		for _, cell := range r.cells {
			stats[cell] = &wire.Stats{}
		}
		for _, name := range slices.Sorted(maps.Keys(r.homes)) {
			h := r.homes[name]
			h.revision += uint64(h.rate * statsPeriod.Seconds() * (1 + noise*(2*random.Float64()-1)))
			stats[h.cell].Homes = append(stats[h.cell].Homes, &wire.HomeState{Name: name, Revision: h.revision, Epoch: h.epoch, Records: h.records, Bytes: h.bytes})
		}
		r.observe(r.now, stats)
		if wanted := r.cellsWanted(len(r.cells), r.sites); wanted > len(r.cells) {
			for len(r.cells) < wanted {
				r.cells = append(r.cells, firstCell+group.ID(len(r.cells)))
			}
			r.reset()
		}
		for _, move := range r.arrange(r.cells, cmp.Or(r.least, len(r.cells)), r.expected) {
			h := r.homes[move.home]
			h.cell, h.epoch, moved = move.to, h.epoch+1, append(moved, move.home)
		}
	}
	return moved
}

func (r *loadedRegion) loads() []float64 {
	loads := make([]float64, len(r.cells))
	for _, h := range r.homes {
		loads[h.cell-firstCell] += h.rate
	}
	return loads
}

func times(count int, rate float64) []float64 { return slices.Repeat([]float64{rate}, count) }

func TestBalancerMovesTheHomesThatEvenTheLoad(t *testing.T) {
	for name, test := range map[string]struct {
		cells [][]float64
		want  []float64
	}{
		"uneven":                        {[][]float64{{900, 500, 100}, {200}}, []float64{900, 800}},
		"even":                          {[][]float64{{900, 500}, {1000}}, []float64{1400, 1000}},
		"light":                         {[][]float64{{200, 200}, {0}}, []float64{400, 0}},
		"one hot home":                  {[][]float64{{5000, 10}, {100}}, []float64{5010, 100}},
		"many small homes":              {[][]float64{times(20, 50), nil}, []float64{500, 500}},
		"behind a cell of one hot home": {[][]float64{{9000}, {600, 600}, nil}, []float64{9000, 600, 600}},
	} {
		r := newLoadedRegion(test.cells...)
		require.Empty(t, r.run(time.Minute, 0), name)
		r.run(statsPeriod, 0)
		require.Equal(t, test.want, r.loads(), name)
		require.Empty(t, r.run(time.Hour, 0), name)
	}
}

func TestBalancerFillsNewCellsAndComesToRest(t *testing.T) {
	random, cells := rand.New(rand.NewPCG(1, 2)), make([][]float64, 15)
	for home := range 200 {
		cells[home%10] = append(cells[home%10], 100*random.ExpFloat64())
	}
	r := newLoadedRegion(cells...)
	moved := r.run(2*time.Minute, 0.5)
	require.Less(t, len(moved), 50)
	require.Less(t, slices.Max(r.loads()), skew*slices.Min(r.loads()))
	require.Empty(t, r.run(6*time.Hour, 0.25))
	// Wilder loads now and then look skewed for a whole minute by chance.
	require.LessOrEqual(t, len(r.run(24*time.Hour, 0.5)), 24)
}

func TestBalancerIgnoresBursts(t *testing.T) {
	r := newLoadedRegion(times(4, 200), times(4, 200))
	for range 10 {
		r.homes["0-0"].rate = 5000
		require.Empty(t, r.run(50*time.Second, 0))
		r.homes["0-0"].rate = 0
		require.Empty(t, r.run(statsPeriod, 0))
	}
}

func TestBalancerLeavesLargeAndLatelyMovedHomes(t *testing.T) {
	r := newLoadedRegion([]float64{600}, []float64{600})
	r.homes["0-0"].bytes = largestMove + 1
	r.run(statsPeriod, 0)
	r.homes["1-0"].cell, r.homes["1-0"].epoch = firstCell, 1
	require.Empty(t, r.run(restAfterMove, 0))
	require.Equal(t, []string{"1-0"}, r.run(time.Hour, 0))
}

// homesPerCell counts the homes of each cell, fewest first.
func (r *loadedRegion) homesPerCell() []int {
	counts := make([]int, len(r.cells))
	for _, h := range r.homes {
		counts[h.cell-firstCell]++
	}
	return slices.Sorted(slices.Values(counts))
}

func TestCellsStaySmallAsTheyGrow(t *testing.T) {
	for name, test := range map[string]struct {
		records, bytes uint64
		rate           float64
		want           []int
	}{
		"small":               {100, 100 << 10, 30, []int{20}},
		"by bytes":            {10, 6400 << 10, 30, []int{5, 5, 5, 5}},
		"by records":          {6400, 0, 0, []int{5, 5, 5, 5}},
		"by rate":             {10, 0, 400, []int{5, 5, 5, 5}},
		"more than is of use": {13000, 24 << 20, 30, slices.Repeat([]int{2}, 10)},
		"with thin rounds":    {6667, 8500 << 10, 167, []int{5, 5, 5, 5}},
		"with full rounds":    {6667, 8500 << 10, 260, []int{4, 4, 4, 4, 4}},
	} {
		r := newLoadedRegion(times(20, test.rate))
		r.sites = 20
		for _, h := range r.homes {
			h.records, h.bytes = test.records, test.bytes
		}
		moved := r.run(5*time.Minute, 0)
		require.Equal(t, test.want, r.homesPerCell(), name)
		require.Len(t, moved, 20-test.want[0], name)
		require.Empty(t, r.run(time.Hour, 0.25), name)
	}
}

func TestSmallHomesLeaveAHugeOneItsCell(t *testing.T) {
	r := newLoadedRegion(times(5, 1), times(5, 1), times(5, 1), times(5, 1))
	r.sites = 20
	for _, h := range r.homes {
		h.records = 5200
	}
	r.homes["0-0"].records = 650_000
	r.run(time.Hour, 0)
	require.Equal(t, []int{1, 6, 6, 7}, r.homesPerCell())
	require.Equal(t, firstCell, r.homes["0-0"].cell)
}

func TestEmptyHomesSpreadOverNewCells(t *testing.T) {
	r := newLoadedRegion(times(20, 0), nil, nil, nil)
	r.expected = map[string]float64{}
	for name := range r.homes {
		r.expected[name] = 0.2
	}
	r.run(time.Hour, 0)
	require.Equal(t, []int{5, 5, 5, 5}, r.homesPerCell())
}

func TestSizeAndLoadDoNotUndoEachOther(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 20 {
		r := newLoadedRegion(times(12, 0), times(4, 0), times(4, 0), nil)
		for _, name := range slices.Sorted(maps.Keys(r.homes)) {
			r.homes[name].rate, r.homes[name].records = 200*random.ExpFloat64(), uint64(6000*random.ExpFloat64())
		}
		r.run(time.Hour, 0)
		require.Empty(t, r.run(time.Hour, 0))
	}
}

func TestARegionWithManySmallCellsEmptiesTheRestAndUsesThemAgainAsItGrows(t *testing.T) {
	// The load is enough for a cell to shed homes, if an empty one were on offer.
	r := newLoadedRegion(slices.Repeat([][]float64{times(5, 33)}, 8)...)
	r.sites, r.least = 40, 2
	fill := func(records uint64) {
		for _, h := range r.homes {
			h.records, h.bytes = records, records<<10
		}
	}
	fill(650)
	require.Len(t, r.run(5*time.Minute, 0.25), 30)
	require.Equal(t, []int{0, 0, 0, 0, 0, 0, 20, 20}, r.homesPerCell())
	require.Empty(t, r.run(6*time.Hour, 0.25))

	fill(1600)
	r.run(time.Hour, 0.25)
	require.Equal(t, []int{0, 0, 0, 0, 10, 10, 10, 10}, r.homesPerCell())
	require.Empty(t, r.run(6*time.Hour, 0.25))
}

func TestHomesThatOutgrowACellGetOneEachIfTheyCanBeStaged(t *testing.T) {
	for stages, want := range map[bool][]int{false: {0, 0, 0, 0, 5}, true: {1, 1, 1, 1, 1}} {
		r := newLoadedRegion(times(5, 80))
		r.sites, r.stages = 5, stages
		for _, h := range r.homes {
			h.records, h.bytes = 13_000, 13_000<<12
		}
		r.run(5*time.Minute, 0)
		require.Equal(t, want, r.homesPerCell())
		require.Empty(t, r.run(time.Hour, 0.25))
	}
}

func TestMovesAreForeseenAfterOnePeriod(t *testing.T) {
	for _, cells := range [][][]float64{{{900, 500, 100}, {200}}, {{900, 500}, {1000}}} {
		r := newLoadedRegion(cells...)
		require.Empty(t, r.run(2*statsPeriod, 0))
		var foreseen []string
		for _, move := range r.foreseen().arrange(r.cells, len(r.cells), nil) {
			foreseen = append(foreseen, move.home)
		}
		require.Equal(t, r.run(time.Hour, 0), foreseen)
	}
}

// The extremes are those of a new fleet of 20 million records, a few of which are far busier than the rest.
func TestChanceDifferencesAmongManyCellsMoveNoHome(t *testing.T) {
	for _, region := range []struct {
		cells           int
		idlest, busiest float64
	}{{23, 622, 1207}, {90, 537, 1183}} {
		cells := slices.Repeat([][]float64{times(5, 830.0/5)}, region.cells)
		cells[0], cells[1] = times(5, region.idlest/5), times(5, region.busiest/5)
		r := newLoadedRegion(cells...)
		require.Empty(t, r.run(time.Hour, 0.05))
		r.homes["1-0"].rate += 600
		require.NotEmpty(t, r.run(2*time.Minute, 0.05), "a cell with twice the mean sheds homes")
	}
}

func TestACellThatIsLateKeepsItsLoad(t *testing.T) {
	var (
		b     balancer
		stats *wire.Stats
	)
	for period, late := range []bool{false, false, true, true, false} {
		if !late {
			stats = &wire.Stats{Homes: []*wire.HomeState{{Name: "h", Revision: uint64(period) * 700 * uint64(statsPeriod.Seconds())}}}
		}
		b.observe(time.Unix(0, 0).Add(time.Duration(period)*statsPeriod), map[group.ID]*wire.Stats{firstCell: stats})
	}
	require.InDeltaSlice(t, times(4, 700), b.homes["h"].rates, 1e-6)
}
