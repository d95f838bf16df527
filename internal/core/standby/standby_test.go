package standby

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/group"
)

// reference is a region of the reference fleet that leads 20 cells, succeeds two regions' 40, and
// backs 20 more.
func reference(members, capacity int) ([]Member, []Demand) {
	var demands []Demand
	for r, region := range []Demand{{Region: "own", Role: Leads}, {Region: "a", Role: Succeeds}, {Region: "b", Role: Succeeds}, {Region: "c", SuccessorRoom: 9000}} {
		for serial := range 20 {
			region.Cell, region.Records, region.Largest = group.Cell(r+1, serial+1), 6500, 650
			demands = append(demands, region)
		}
	}
	random := rand.New(rand.NewPCG(1, 2))
	pool := make([]Member, members)
	for i := range pool {
		pool[i] = Member{Session: random.Uint64(), Capacity: capacity, Home: group.Cell(1, i%20+1)}
	}
	return pool, demands
}

// follow plans, has the members take up their plans, and returns how many attachments changed.
func follow(t testing.TB, members []Member, demands []Demand) (changes int) {
	for i, plan := range Plans(members, demands) {
		total := 0
		for cell, capacity := range plan {
			if old, had := members[i].Current[cell]; !had || old != capacity {
				changes++
			}
			total += capacity
		}
		require.LessOrEqual(t, total, members[i].Capacity)
		members[i].Current = plan
	}
	return changes
}

func room(members []Member, cell group.ID) (heirs, total int) {
	for _, m := range members {
		if free := m.Current[cell] - m.Inherited[cell]; free > 0 {
			heirs, total = heirs+1, total+free
		}
	}
	return heirs, total
}

// requireEvenTakeover deals region a's records equally among each cell's heirs.
func requireEvenTakeover(t *testing.T, members []Member, demands []Demand, within float64) {
	intake := make([]int, len(members))
	for _, d := range demands {
		if d.Region != "a" {
			continue
		}
		heirs, total := room(members, d.Cell)
		require.GreaterOrEqual(t, total, d.Records, "%s lacks room", d.Cell)
		for i, m := range members {
			if m.Current[d.Cell] > 0 {
				intake[i] += d.Records / heirs
			}
		}
	}
	t.Logf("records for each heir: %d to %d", slices.Min(intake), slices.Max(intake))
	require.InEpsilon(t, 650, slices.Min(intake), within)
	require.InEpsilon(t, 650, slices.Max(intake), within)
}

func TestLostRegionSpreadsEvenlyOverItsSuccessor(t *testing.T) {
	members, demands := reference(200, 1950)
	follow(t, members, demands)
	requireEvenTakeover(t, members, demands, 0.05)
	for _, m := range members {
		require.LessOrEqual(t, len(m.Current), 8)
		require.Contains(t, m.Current, m.Home)
	}
	require.Zero(t, follow(t, members, demands), "a settled plan stays")
}

func TestPlansSettleAsMembersAndRecordsArrive(t *testing.T) {
	members, demands := reference(200, 1950)
	random, changes := rand.New(rand.NewPCG(3, 4)), 0
	for step := 1; step <= 20; step++ {
		growing := slices.Clone(demands)
		for i := range growing {
			growing[i].Records = min(6500, random.IntN(1000)+step*325)
		}
		changes += follow(t, members[:step*10], growing)
	}
	changes += follow(t, members, demands)
	t.Logf("%d changes for each member", changes/len(members))
	requireEvenTakeover(t, members, demands, 0.35)
	require.Zero(t, follow(t, members, demands))
}

func TestOneMemberLeavingMovesFewOthers(t *testing.T) {
	members, demands := reference(200, 1950)
	follow(t, members, demands)
	require.Less(t, follow(t, members[1:], demands), 40)
}

func TestSmallPoolCoversOnlyCellsWithRecords(t *testing.T) {
	members, demands := reference(2, 100)
	for i := range demands {
		if demands[i].Records = 0; i%10 == 5 {
			demands[i].Records = 1
		}
	}
	follow(t, members, demands)
	for _, d := range demands {
		if heirs, _ := room(members, d.Cell); !slices.Contains([]group.ID{members[0].Home, members[1].Home}, d.Cell) {
			require.Equal(t, 2*d.Records, heirs, "%s", d.Cell)
		}
	}
}

func TestOrphansComeFirst(t *testing.T) {
	members, demands := reference(200, 2)
	follow(t, members, demands)
	starved := &demands[70]
	starved.Waiting = []Lots{{Size: 1, Count: 300}}
	follow(t, members, demands)
	_, total := room(members, starved.Cell)
	require.GreaterOrEqual(t, total, 300)
}

func TestInheritedRecordsUseUpCapacity(t *testing.T) {
	members, demands := reference(3, 10)
	members[0].Inherited = map[group.ID]int{demands[30].Cell: 10}
	demands[31].Waiting = []Lots{{Size: 1, Count: 5}}
	follow(t, members, demands)
	require.Equal(t, Plan{members[0].Home: 0, demands[30].Cell: 10}, members[0].Current)
}

func TestBackupRegionMakesUpForItsSuccessor(t *testing.T) {
	members, demands := reference(200, 1950)
	for i := range demands {
		demands[i].SuccessorRoom = 3000
	}
	follow(t, members, demands)
	_, total := room(members, demands[70].Cell)
	require.GreaterOrEqual(t, total, 3500)
}

func TestBackupRegionLeavesACellToASuccessorWithRoom(t *testing.T) {
	members, demands := reference(200, 1950)
	demands[70].SuccessorHeirs = 10
	follow(t, members, demands)
	heirs, _ := room(members, demands[70].Cell)
	require.Zero(t, heirs)
	heirs, _ = room(members, demands[71].Cell)
	require.Equal(t, fewHeirs, heirs)
}

func TestHeirsKeepOffTheSitesThatCarryTheBurst(t *testing.T) {
	for capacity, wantBusyHeirs := range map[int]bool{6500: false, 650: true} {
		members, demands := reference(200, capacity)
		for i := range members {
			members[i].Site = strconv.Itoa(i)
		}
		lost := demands[20:40]
		for i := range lost {
			lost[i].Voters = []string{members[2*i].Site, members[2*i+1].Site}
		}
		follow(t, members, demands)
		for i, m := range members {
			cells := len(slices.DeleteFunc(slices.Clone(lost), func(d Demand) bool { return m.Current[d.Cell] == 0 }))
			if i < 40 && !wantBusyHeirs {
				require.Zero(t, cells, "member %d", i)
			} else {
				require.Equal(t, 1, cells, "member %d", i)
			}
		}
	}
}

func TestHeirsKeepOffTheMachinesThatCarryTheBurst(t *testing.T) {
	for machines, wantBusyHeirs := range map[int]bool{50: false, 25: true} {
		members, demands := reference(200, 6500)
		for i := range members {
			members[i].Site, members[i].Machine = strconv.Itoa(i), strconv.Itoa(i%machines)
		}
		lost := demands[20:40]
		for i := range lost {
			lost[i].Voters, lost[i].Machines = []string{members[i].Site}, []string{members[i].Machine}
		}
		follow(t, members, demands)
		for i, m := range members {
			inherits := slices.ContainsFunc(lost, func(d Demand) bool { return m.Current[d.Cell] > 0 })
			require.Equal(t, i%machines >= 20 || wantBusyHeirs && i >= 20, inherits, "member %d of %d machines", i, machines)
		}
	}
}

func TestASitesMembersStandByAtTheSameCellsInEveryPool(t *testing.T) {
	const sites, pools = 100, 5
	random, links := rand.New(rand.NewPCG(5, 6)), map[[2]uint64]bool{}
	for range pools {
		members, demands := reference(2*sites, 1950)
		for i, order := range random.Perm(len(members)) {
			members[i].Session, members[i].Place = random.Uint64(), order%sites
			members[i].Places = sites
		}
		for arrived := 10; arrived <= len(members); arrived += 10 {
			follow(t, members[:arrived], demands)
		}
		requireEvenTakeover(t, members, demands, 0.05)
		for _, m := range members {
			for _, d := range demands[20:40] {
				if m.Current[d.Cell] > 0 {
					links[[2]uint64{uint64(m.Place), uint64(d.Cell)}] = true
				}
			}
		}
	}
	require.Len(t, links, sites)
}

func TestLotsThatAMemberMayNotHoldTakeNoneOfItsRoom(t *testing.T) {
	members := []Member{{Session: 1, Capacity: 100, Prefixes: []string{"*/radios/"}}}
	demands := []Demand{
		{Cell: group.Cell(1, 1), Waiting: []Lots{{Size: 2, Count: 1500, Keys: []string{"a/chains/1"}}}},
		{Cell: group.Cell(1, 2), Waiting: []Lots{{Size: 1, Count: 50, Keys: []string{"b/radios/1"}}}},
	}
	follow(t, members, demands)
	require.GreaterOrEqual(t, members[0].Current[demands[1].Cell], 50)
}

func TestRoomForARecalledLotGoesToNoOtherDrain(t *testing.T) {
	members := []Member{{Session: 1, Capacity: 10, Promises: Promises{}}}
	demands := []Demand{
		{Cell: group.Cell(1, 1), Waiting: []Lots{{Size: 8, Count: 1, Recalled: true}}},
		{Cell: group.Cell(1, 2), Waiting: []Lots{{Size: 9, Count: 1, Held: true}}},
	}
	for now := time.Second; now < 10*patience; now += time.Second {
		demands[0].At, demands[1].At = now, now
		follow(t, members, demands)
		require.GreaterOrEqual(t, members[0].Current[demands[0].Cell], 8)
	}
}

func TestTwoRegionsServeDifferentLotsAtTheFirstTry(t *testing.T) {
	for _, sizes := range [][]int{{3}, {8, 1}} {
		const cells = 20
		var members []Member
		for session, pair := range [][2]string{{"a", "b"}, {"b", "a"}} {
			// Each has half of what is needed, and may be left with a piece that is too small.
			capacity, demands := slices.Max(sizes)-1, make([]Demand, cells)
			for i := range demands {
				size := sizes[i%len(sizes)]
				demands[i] = Demand{Cell: group.Cell(1, i+1), Planner: pair[0], Waiting: []Lots{{Size: size, Count: 2}}}
				capacity += size
			}
			demands[0].Rivals = []Offer{{Region: pair[1], Capacity: capacity}}
			members = append(members, Member{Session: uint64(session), Capacity: capacity})
			follow(t, members[session:], demands)
		}
		short := 0
		for i := range cells {
			if _, total := room(members, group.Cell(1, i+1)); total < 2*sizes[i%len(sizes)] {
				short++
			}
		}
		require.Zero(t, short, sizes)
	}
}

func TestAMemberAttachesWhereverItIsOwedRecords(t *testing.T) {
	members, demands := reference(200, 1950)
	follow(t, members, demands)
	for _, d := range demands {
		members[0].Owed = append(members[0].Owed, d.Cell)
	}
	members[1].Capacity, members[1].Owed = 0, members[0].Owed[70:71]
	follow(t, members, demands)
	require.Len(t, members[0].Current, len(demands))
	require.Equal(t, Plan{demands[70].Cell: 0}, members[1].Current)
}

func BenchmarkPlans(b *testing.B) {
	members, demands := reference(200, 1950)
	follow(b, members, demands)
	for b.Loop() {
		Plans(members, demands)
	}
}

func TestACellThatUsesNoRoomDrawsOnlySoManyMembers(t *testing.T) {
	for _, c := range []struct {
		slow        bool
		most, tried int
	}{{false, 2*mostCopies + 2*fewHeirs, 200}, {true, mostCopies + 2*(copiesPerFailure+1) + fewHeirs, 90}} {
		members, _ := reference(200, 6500)
		cell := Demand{Cell: group.Cell(9, 1), Region: "far", LeftToNearer: true, Slow: c.slow, Waiting: []Lots{{Size: 1, Count: 650}}}
		for i := range members {
			members[i].Promises = Promises{}
		}
		tried := map[uint64]bool{}
		for cell.At = time.Second; cell.At <= time.Minute; cell.At += time.Second {
			follow(t, members, []Demand{cell})
			heirs, total := room(members, cell.Cell)
			require.LessOrEqual(t, heirs, c.most)
			require.GreaterOrEqual(t, total, 650)
			for _, m := range members {
				if m.Current[cell.Cell] > 0 {
					tried[m.Session] = true
				}
			}
		}
		require.LessOrEqual(t, len(tried), c.tried)
		require.Greater(t, len(tried), c.tried/2, "the first may only be out of the cell's reach")
	}
}
