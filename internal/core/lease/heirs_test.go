package lease

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/standby"
	"example.com/kestrel/internal/wire"
)

// fleet is cells, and regions of standbys that are planned apart. Session 1 owns every record at first.
type fleet struct {
	cells   []*testCell
	regions [][]standby.Member
	lots    []fleetLot
	// unheard holds the sessions that a cell never deals to.
	unheard map[[2]uint64]bool
}

type fleetLot struct {
	cell int
	keys []string
}

var tenants = []string{"*/a/", "*/b/", "h/c/"}

func (c *testCell) takeLot(name string, size int) (keys []string) {
	for i := range size {
		keys = append(keys, fmt.Sprintf("h/%s/%d", name, i))
		operation := acquire(1, keys[i])
		if size > 1 {
			operation.GetAcquire().Bundle = fmt.Sprint(c.ids - uint64(i))
		}
		c.ok(operation)
	}
	return keys
}

func randomFleet(t *testing.T, random *rand.Rand) *fleet {
	f, session := &fleet{unheard: map[[2]uint64]bool{}}, uint64(100)
	for cell := range 1 + random.IntN(5) {
		f.cells = append(f.cells, newCell(t))
		for lot := range random.IntN(12) {
			name := fmt.Sprintf("%c/%d", 'a'+random.IntN(3), lot)
			f.lots = append(f.lots, fleetLot{cell, f.cells[cell].takeLot(name, max(1, random.IntN(30)-10))})
		}
	}
	for range 1 + random.IntN(3) {
		var members []standby.Member
		for range 1 + random.IntN(8) {
			session += 2
			m := standby.Member{Session: session, Capacity: 1 + random.IntN(1<<random.IntN(8)), Promises: standby.Promises{}}
			m.Prefixes = slices.DeleteFunc(slices.Clone(tenants), func(string) bool { return random.IntN(3) > 0 })
			members = append(members, m)
			f.unheard[[2]uint64{uint64(random.IntN(3 * len(f.cells))), session}] = true
		}
		f.regions = append(f.regions, members)
	}
	return f
}

func (f *fleet) inherited(session uint64) (byCell map[group.ID]int, total int) {
	byCell = map[group.ID]int{}
	for i, c := range f.cells {
		byCell[group.Cell(1, i+1)] = c.held(session)
		total += c.held(session)
	}
	return byCell, total
}

func (f *fleet) rivals(planner int, c *testCell) (rivals []standby.Offer) {
	for region, members := range f.regions {
		for _, m := range members {
			if offer, _ := c.Session(SessionID(m.Session)); region != planner && offer.Room > 0 {
				rivals = append(rivals, standby.Offer{Region: fmt.Sprint(region), Room: offer.Room, Capacity: m.Capacity})
			}
		}
	}
	return rivals
}

// second is one survey, the offers that follow from it, and what the cells do with them.
func (f *fleet) second(now int) {
	var demands []standby.Demand
	for i, c := range f.cells {
		answer, _ := c.ask(&wire.Query{Kind: &wire.Query_Stats{Stats: &wire.StatsQuery{Survey: true, Prefixes: tenants}}})
		d := standby.Demand{Cell: group.Cell(1, i+1), At: time.Duration(now) * time.Second}
		for _, pool := range answer.Stats.Pools {
			d.Records = int(pool.Records)
			for _, lots := range pool.Waiting {
				d.Waiting = append(d.Waiting, standby.Lots{
					Size: int(lots.Size), Count: int(lots.Count), Keys: lots.Keys, Held: lots.Held, Recalled: lots.Recalled, Expected: lots.Expected,
				})
			}
		}
		demands = append(demands, d)
	}
	// No region sees what another does in the same second.
	views := make([][]standby.Demand, len(f.regions))
	for region := range views {
		for i, d := range demands {
			d.Planner, d.Rivals = fmt.Sprint(region), f.rivals(region, f.cells[i])
			views[region] = append(views[region], d)
		}
	}
	for region, members := range f.regions {
		for i, m := range members {
			members[i].Inherited, _ = f.inherited(m.Session)
		}
		for i, plan := range standby.Plans(members, views[region]) {
			members[i].Current = plan
			for cell, c := range f.cells {
				offer := standBy(members[i].Session, uint32(plan[group.Cell(1, cell+1)]))
				offer.GetAttach().Controller.Prefixes = members[i].Prefixes
				c.ok(offer)
			}
		}
	}
	for cell, c := range f.cells {
		heard := func(id SessionID) bool { return !f.unheard[[2]uint64{uint64(cell), uint64(id)}] }
		var heirs []uint64
		for _, m := range slices.Concat(f.regions...) {
			if heard(SessionID(m.Session)) {
				heirs = append(heirs, m.Session)
			}
		}
		c.command(&wire.Command{Deal: deal(heirs...)})
		for c.releaseRecalled(heard) {
			c.command(&wire.Command{Deal: deal(heirs...)})
			require.Zero(c.t, c.Orphans("pool"), "a drain took records that no heir took")
		}
	}
}

// releaseRecalled has session 1 give up what the leader recalls next, and reports whether that was anything.
func (c *testCell) releaseRecalled(ready func(SessionID) bool) bool {
	recalls := c.PlanRecalls(128, ready, ready)
	c.command(&wire.Command{Recalls: recalls})
	for _, recall := range recalls {
		c.ok(release(1, &wire.Release{Key: recall.Key, Fence: recall.Fence}))
	}
	return len(recalls) > 0
}

func TestEveryLotThatFitsAWorkingMemberFindsAnHeir(t *testing.T) {
	// The rest of the 15 s is for the owner to expire.
	const seconds = 10
	for seed := range uint64(300) {
		f := randomFleet(t, rand.New(rand.NewPCG(seed, 0)))
		f.second(1)
		for _, c := range f.cells {
			if seed%2 == 0 {
				c.command(&wire.Command{Expire: c.expiry(1), Deal: deal()})
			} else {
				c.ok(&wire.Operation{Session: 1, Kind: &wire.Operation_Drain{Drain: &wire.Drain{}}})
			}
		}
		for now := range seconds {
			f.second(2 + now)
		}
		for _, m := range slices.Concat(f.regions...) {
			_, inherited := f.inherited(m.Session)
			require.LessOrEqual(t, inherited, m.Capacity, "seed %d", seed)
			for _, lot := range f.lots {
				c := f.cells[lot.cell]
				r := c.records.find(lot.keys[0])
				waits := !r.held() || r.owner.id == 1
				fits := len(lot.keys) <= m.Capacity-inherited && c.allows(&wire.Controller{Prefixes: m.Prefixes}, r.key)
				require.False(t, waits && fits && !f.unheard[[2]uint64{uint64(lot.cell), m.Session}],
					"seed %d: the %d records of %s in cell %d fit %+v", seed, len(lot.keys), r.key, lot.cell, m)
			}
		}
	}
}

func TestRegionsWithNoRoomToSpareAreReadyWhenASilentOwnerExpires(t *testing.T) {
	const heirs, each, size = 8, 5, 3
	for seed := range uint64(100) {
		f, random := &fleet{regions: make([][]standby.Member, 2+seed%5)}, rand.New(rand.NewPCG(seed, 0))
		for range 18 {
			f.cells = append(f.cells, newCell(t))
			f.cells[len(f.cells)-1].ok(standBy(1, 0))
		}
		for lot := range heirs * each {
			f.cells[random.IntN(len(f.cells))].takeLot(fmt.Sprint(lot), size)
		}
		var named []uint64
		for i := range heirs {
			named = append(named, random.Uint64())
			members := &f.regions[i%len(f.regions)]
			*members = append(*members, standby.Member{Session: named[i], Capacity: each * size, Promises: standby.Promises{}})
		}
		for silence := range 10 {
			for _, c := range f.cells {
				c.Unheard = func(id SessionID) time.Duration {
					return map[SessionID]time.Duration{1: time.Duration(silence) * time.Second}[id]
				}
			}
			f.second(1 + silence)
		}
		for _, c := range f.cells {
			c.command(&wire.Command{Expire: c.expiry(1), Deal: deal(named...)})
			require.Zero(t, c.Orphans("pool"), "seed %d", seed)
		}
	}
}

func TestADrainLeavesTheLargeHeirToTheLargeBundle(t *testing.T) {
	for _, heirs := range [][2]uint64{{2, 4}, {4, 2}} {
		c := newCell(t)
		c.takeLot("a", 30)
		c.takeLot("b", 50)
		c.all(standBy(heirs[0], 60), standBy(heirs[1], 40), &wire.Operation{Session: 1, Kind: &wire.Operation_Drain{Drain: &wire.Drain{}}})
		named := deal(heirs[:]...)
		named.Heirs[1].Tier = 1
		for c.releaseRecalled(anyone) {
			c.command(&wire.Command{Deal: named})
		}
		require.Equal(t, []int{50, 30}, []int{c.held(heirs[0]), c.held(heirs[1])})
	}
}

func TestOrphansFailBackOutsideTheCapacity(t *testing.T) {
	c := newCell(t)
	c.takeLot("a", 5)
	c.takeLot("b", 1)
	c.command(&wire.Command{Expire: c.expiry(1), Deal: deal()})
	c.restart()
	owed := func() []string {
		answer, _ := c.ask(&wire.Query{Kind: &wire.Query_Stats{Stats: &wire.StatsQuery{Survey: true, OwedRegions: []string{""}}}})
		return answer.Stats.Owed
	}
	require.Equal(t, []string{"b@site"}, owed())
	// Session 27 has session 1's name.
	c.ok(standBy(27, 0))
	require.Empty(t, c.PlanRecalls(10, anyone, func(SessionID) bool { return false }), "it is not steady")
	c.command(&wire.Command{Recalls: c.PlanRecalls(10, anyone, anyone)})
	require.Equal(t, 6, c.held(27))
	require.Empty(t, owed())
}

func TestADealPlacesTheLargestLotsFirst(t *testing.T) {
	for _, first := range []*wire.Deal{deal(2, 4), deal()} {
		c := newCell(t)
		for i := range 5 {
			c.takeLot(fmt.Sprint("a", i), 1)
		}
		c.takeLot("b", 8)
		c.all(standBy(2, 8), standBy(4, 5))
		c.command(&wire.Command{Expire: c.expiry(1), Deal: first})
		c.command(&wire.Command{Deal: deal(2, 4)})
		require.Equal(t, []int{8, 5}, []int{c.held(2), c.held(4)})
	}
}

func TestAHandoffThatADeadSessionGotGoesOnToItsNamesake(t *testing.T) {
	c := newCell(t)
	c.all(standBy(2, 0), createBundle(1, "label", "h/a", "h/b"), acquire(1, "h/written"), acquire(2, "h/own"))
	c.ok(release(1, &wire.Release{Key: "h/a", Fence: c.read("h/a").Fence, To: "c@site", BundleFences: []uint64{c.read("h/b").Fence}}))
	c.ok(release(1, &wire.Release{Key: "h/written", Fence: c.read("h/written").Fence, To: "c@site"}))
	put := write(&wire.Mutation{Key: "h/written", Fence: c.read("h/written").Fence, Sequence: 1})
	put.Session = 2
	// Session 28 has session 2's name.
	c.all(put, standBy(28, 0))
	c.restart()
	c.expireHearing(2, anyone)
	c.restart()
	c.command(&wire.Command{Deal: deal()})
	require.Equal(t, []int{2, 2}, []int{c.held(28), c.Orphans("pool")})
	require.Equal(t, "c@site", c.read("h/b").Owner)
}

// expireHearing expires a session as a leader would that hears some others.
func (c *testCell) expireHearing(session uint64, heard func(SessionID) bool) {
	expiry := c.expiry(session)
	expiry[0].Namesake = uint64(c.Namesake(SessionID(session), heard))
	expiry[0].OtherNamesakes = c.OtherNamesakes(SessionID(session), heard)
	c.command(&wire.Command{Expire: expiry})
}

func TestNamesakesDoNotKeepAHandedRecordFromOthers(t *testing.T) {
	for name, lose := range map[string]func(*testCell){
		"a queue":         func(c *testCell) { c.do(acquire(4, "h/a")); c.expireHearing(2, anyone) },
		"a dead namesake": func(c *testCell) { c.expireHearing(2, func(id SessionID) bool { return id == 4 }) },
		"a second death": func(c *testCell) {
			c.expireHearing(2, anyone)
			c.command(&wire.Command{Deal: deal()})
			c.ok(standBy(54, 0))
			c.expireHearing(28, anyone)
		},
	} {
		c := newCell(t)
		c.all(standBy(2, 0), standBy(4, 1))
		c.ok(release(1, &wire.Release{Key: "h/a", Fence: c.take(1, "h/a"), To: "c@site"}))
		c.ok(standBy(28, 0))
		lose(c)
		c.command(&wire.Command{Deal: deal(4)})
		require.Equal(t, "e@site", c.read("h/a").Owner, name)
	}
}

func TestASurveyCountsASilentOwnersPlainRecordsWithoutVisitingThem(t *testing.T) {
	const records = 4 * fewRecords
	c := newCell(t)
	for i := range records {
		c.ok(acquire(1, fmt.Sprint("h/", i)))
	}
	c.Unheard = func(SessionID) time.Duration { return expectAfter }
	stats := c.stats()
	c.TakeEffort()
	c.survey(nil, stats)
	require.Less(t, c.TakeEffort(), fewRecords*scannedEffort)
	waiting := stats.Pools[0].Waiting
	require.Len(t, waiting, 1)
	require.True(t, waiting[0].Expected)
	require.EqualValues(t, records, waiting[0].Count*waiting[0].Size)
}
