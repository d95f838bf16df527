package relays_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/kestrel/experiments/relays"
	"example.com/kestrel/experiments/relays/roles"
	"example.com/kestrel/experiments/relays/wire"
	"example.com/kestrel/experiments/renewalsim"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/lease"
	"example.com/kestrel/internal/net/transport"
	"example.com/kestrel/internal/shared/limits"
)

// settled is how long a new fleet takes to find its beat.
const settled = 6 * time.Second

type pair struct{ session, cell uint64 }

func TestScatteredFleetSendsAtMostTwiceWhatATidyOneDoes(t *testing.T) {
	var counts []renewalsim.Counts
	for _, scattered := range []bool{false, true} {
		fleet := renewalsim.New(renewalsim.Shape{Sites: 200, Cells: 20, Scattered: scattered, Age: 1_000_000})
		fleet.Run(settled)
		confirmed := map[pair]bool{}
		fleet.Confirmed = func(c *wire.Confirmation) { confirmed[pair{c.Session, c.Cell}] = true }
		fleet.Run(3 * limits.RenewalPeriod)
		require.Equal(t, fleet.Attachments(), len(confirmed))
		counts = append(counts, fleet.Counts)
	}
	require.LessOrEqual(t, counts[1].Bytes, 2*counts[0].Bytes)
	require.LessOrEqual(t, counts[1].Datagrams, 2*counts[0].Datagrams)
}

// A confirmation must be one that a majority of voters really heard, and must carry every barrier
// that stood when the first of them did.
func TestAbbreviationsConfirmOnlyWhatWasHeard(t *testing.T) {
	for seed := range uint64(9) {
		shape := renewalsim.Shape{
			Seed: seed, Sites: 30, Cells: 2, Scattered: true, Pushes: 4, Loss: 0.2, Duplication: 0.1, Late: 0.05, Age: seed % 2 << 63,
		}
		// The last fleets have collectors.
		if seed >= 6 {
			shape.Sites, shape.Cells, shape.NearLoss, shape.OffBeat = 101, 1, 0.05, seed == 8
		}
		fleet, sites := renewalsim.New(shape), shape.Sites
		heard, barriers := map[pair]map[*renewalsim.Site]uint64{}, map[pair]map[uint64]uint64{}
		fleet.Heard = func(site *renewalsim.Site, cell group.ID, voter *relays.Voter) {
			fleet.Cell(cell).Sessions(func(session lease.Session) bool {
				key, sequence := pair{uint64(session.ID), uint64(cell)}, voter.Heard(session.ID)
				if heard[key] == nil {
					heard[key], barriers[key] = map[*renewalsim.Site]uint64{}, map[uint64]uint64{}
				}
				heard[key][site] = max(heard[key][site], sequence)
				if _, found := barriers[key][sequence]; !found {
					barriers[key][sequence] = session.Barrier
				}
				return true
			})
		}
		confirmed := map[pair]bool{}
		fleet.Confirmed = func(c *wire.Confirmation) {
			key, voters := pair{c.Session, c.Cell}, 0
			for _, sequence := range heard[key] {
				if sequence >= c.Sequence {
					voters++
				}
			}
			if c.Sequence > 0 && (voters < 3 || c.Barrier < barriers[key][c.Sequence]) {
				t.Fatalf("seed %d: %v, heard by %d voters behind barrier %d", seed, c, voters, barriers[key][c.Sequence])
			}
			confirmed[key] = true
		}
		random := rand.New(rand.NewPCG(seed, 1))
		for range 20 {
			// The first ten sites of a region are its voters, and the last two its relays.
			fleet.Site(random.IntN(3), (random.IntN(12)+sites-2)%sites).Restart()
			if busy := fleet.Layout(0).Busy(); seed >= 6 {
				fleet.Named(busy[random.IntN(len(busy))]).Restart()
			}
			fleet.Run(time.Duration(random.IntN(1000)) * time.Millisecond)
			require.LessOrEqual(t, fleet.Largest, transport.MaxDatagram)
		}
		clear(confirmed)
		fleet.Run(2 * time.Second)
		require.Equal(t, fleet.Attachments(), len(confirmed), "seed %d", seed)
	}
}

func TestFirstDigestAfterABlipIsUnderstood(t *testing.T) {
	fleet := renewalsim.New(renewalsim.Shape{Sites: 30, Cells: 2, Scattered: true})
	fleet.Run(3 * time.Second)
	for _, cut := range []bool{true, false} {
		for site := range 10 {
			for region := range 3 {
				fleet.Site(region, site).Cut = cut
				fleet.Site(region, site).Restart()
			}
		}
		if cut {
			fleet.Run(time.Second)
		}
	}
	heard := map[pair]bool{}
	fleet.Heard = func(_ *renewalsim.Site, cell group.ID, voter *relays.Voter) {
		fleet.Cell(cell).Sessions(func(session lease.Session) bool {
			if voter.Heard(session.ID) > 0 {
				heard[pair{uint64(session.ID), uint64(cell)}] = true
			}
			return true
		})
	}
	fleet.Run(limits.RenewalPeriod + 50*time.Millisecond)
	// The voters' own controllers were cut off too, and may need another period.
	require.GreaterOrEqual(t, len(heard), fleet.Attachments()*2/3)
}

// The busiest node's work grows with its region until a relay has a full block of cells, and then no further.
func TestBusiestNodeOfALargerRegionHandlesLittleMore(t *testing.T) {
	busiest := func(sites, cells int) (datagrams int) {
		fleet := renewalsim.New(renewalsim.Shape{Sites: sites, Cells: cells})
		fleet.Run(settled)
		fleet.Run(time.Second)
		for _, site := range fleet.All() {
			datagrams = max(datagrams, site.Sent+site.Received)
		}
		return datagrams
	}
	require.Less(t, busiest(400, 56), busiest(100, roles.BlockCells)*5/4)
}

// longestWait returns the longest time for which a cell confirms nothing to a site that is not cut off.
func longestWait(fleet *renewalsim.Fleet, period time.Duration) (longest time.Duration) {
	last := map[pair]time.Duration{}
	fleet.Confirmed = func(c *wire.Confirmation) { last[pair{c.Session, c.Cell}] = fleet.Now }
	fleet.Run(3 * limits.RenewalPeriod)
	cut := map[uint64]bool{}
	for end := fleet.Now + period; fleet.Now < end; fleet.Run(limits.RenewalPeriod / 4) {
		for _, site := range fleet.All() {
			cut[site.Session] = site.Cut
		}
		for key, at := range last {
			if !cut[key.session] {
				longest = max(longest, fleet.Now-at)
			}
		}
	}
	return longest
}

func TestRenewalsOutliveAnyRelayOrCollector(t *testing.T) {
	for _, sites := range []int{10, 101} {
		fleet := renewalsim.New(renewalsim.Shape{Sites: sites, Cells: 1})
		fleet.Run(2 * time.Second)
		// A pair of relays, and the pair that one site sends to, die one after another.
		for _, victim := range slices.Concat(fleet.Layout(0).Ring[:2], fleet.Layout(0).ForSite("r0-s0")[:2]) {
			fleet.Named(victim).Cut = true
			require.Less(t, longestWait(fleet, 4*time.Second), 4*limits.RenewalPeriod, "%s of %d sites", victim, sites)
		}
	}
}

func TestAPairThatStaysDownInterruptsNothingAgain(t *testing.T) {
	fleet := renewalsim.New(renewalsim.Shape{Sites: 10, Cells: 1})
	for _, relay := range fleet.Layout(0).Relays() {
		fleet.Named(relay).Cut = true
	}
	fleet.Run(4 * time.Second)
	require.Less(t, longestWait(fleet, time.Minute), 3*limits.RenewalPeriod)
}

func TestRenewalsGoRoundRelaysThatHaveLostTheirUplink(t *testing.T) {
	for _, sites := range []int{10, 101} {
		for phase := range 4 {
			fleet := renewalsim.New(renewalsim.Shape{Sites: sites, Cells: 1})
			fleet.Run(settled + time.Duration(phase)*limits.RenewalPeriod/4)
			for _, relay := range fleet.Layout(0).Ring[:2] {
				fleet.Named(relay).Stranded = true
			}
			require.Less(t, longestWait(fleet, 8*time.Second), limits.DefaultTTL-limits.MostEmbargo, "%d sites", sites)
		}
	}
}

// The relays and collectors fall behind bit by bit, until no answer is in time, and stay so for a minute. The voters are punctual.
func TestAFleetThatIsShortOfTimeEvictsNobody(t *testing.T) {
	for _, sites := range []int{12, 70} {
		fleet := renewalsim.New(renewalsim.Shape{Sites: sites, Cells: 1})
		fleet.Run(settled)
		for step := range 300 {
			for region := range 3 {
				for _, name := range fleet.Layout(region).Ring {
					fleet.Named(name).Lag = min(time.Duration(step)*30*time.Millisecond, 1200*time.Millisecond)
				}
			}
			fleet.Run(limits.RenewalPeriod)
			for _, site := range fleet.All() {
				require.Zero(t, site.Reported(), "%d sites, at %v", sites, fleet.Now)
			}
		}
	}
}

// Either the relays and collectors read everything late, or every answer is. The first seconds count too.
func TestLatenessAddsNoDatagrams(t *testing.T) {
	const late = 400 * time.Millisecond
	for _, shape := range []renewalsim.Shape{{Sites: 30, Cells: 2}, {Sites: 200, Cells: 10}, {Sites: 200, Cells: 10, Scattered: true}} {
		for _, everywhere := range []bool{false, true} {
			shape.Holds = true
			fleet := renewalsim.New(shape)
			fleet.Run(settled)
			fleet.Run(3 * time.Second)
			calm := fleet.Datagrams
			for region := range 3 {
				for index := range shape.Sites {
					if site := fleet.Site(region, index); everywhere {
						site.Lag = late / 2
					} else if slices.Contains(fleet.Layout(region).Ring, site.Name) {
						site.Lag = late
					}
				}
			}
			for range 3 {
				sent := 0
				for range 3 * time.Second / limits.RenewalPeriod {
					fleet.Run(limits.RenewalPeriod)
					sent += fleet.Datagrams
					for _, site := range fleet.All() {
						require.Zero(t, site.Reported())
					}
				}
				t.Logf("%d sites, everywhere %v: %.2f times the calm's", shape.Sites, everywhere, float64(sent)/float64(calm))
				assert.LessOrEqual(t, sent, calm*6/5)
			}
		}
	}
}

func TestOneSlowRelayOrCollectorPutsNoOtherSiteInDoubt(t *testing.T) {
	for _, lag := range []time.Duration{300 * time.Millisecond, 600 * time.Millisecond, time.Second, 2 * time.Second} {
		for role := range 3 {
			fleet := renewalsim.New(renewalsim.Shape{Sites: 70, Cells: 1})
			slow := fleet.Named(fleet.Layout(0).Ring[role])
			oldest := watchAges(fleet, slow)
			fleet.Run(settled)
			slow.Lag = lag
			fleet.Run(20 * time.Second)
			require.Less(t, *oldest, limits.DefaultTTL*31/32, "role %d, %v late", role, lag)
		}
	}
}

// watchAges keeps the greatest age of a controller's newest confirmed renewal as it gets a newer one.
func watchAges(fleet *renewalsim.Fleet, besides *renewalsim.Site) (oldest *time.Duration) {
	oldest = new(time.Duration)
	sentAt, confirmedAt := map[pair]time.Duration{}, map[pair]time.Duration{}
	fleet.Renewed = func(session, sequence uint64) { sentAt[pair{session, sequence}] = fleet.Now }
	fleet.Confirmed = func(c *wire.Confirmation) {
		key := pair{c.Session, c.Cell}
		if fleet.Now > settled && (besides == nil || c.Session != besides.Session) {
			*oldest = max(*oldest, fleet.Now-confirmedAt[key])
		}
		confirmedAt[key] = sentAt[pair{c.Session, c.Sequence}]
	}
	return oldest
}

func oldestInBlips(fleet *renewalsim.Fleet, phases int) time.Duration {
	oldest := watchAges(fleet, nil)
	fleet.Run(settled)
	for phase := range phases {
		for _, cut := range []*bool{&fleet.Split, &fleet.Site(phase%3, 7).Cut} {
			*cut = true
			fleet.Run(time.Second)
			*cut = false
			fleet.Run(4*time.Second + limits.RenewalPeriod/40)
		}
	}
	return *oldest
}

func TestABlipAtAnyMomentCausesNoDoubt(t *testing.T) {
	for _, sites := range []int{10, 70} {
		oldest := oldestInBlips(renewalsim.New(renewalsim.Shape{Sites: sites, Cells: 1, Holds: true}), 20)
		require.Greater(t, oldest, time.Second)
		require.Less(t, oldest, limits.DefaultTTL*31/32, "%d sites", sites)
	}
}

// These are the blips drill's links, in the region whose nearest neighbour is farthest.
func TestBlipsOnLongLossyLinksCauseNoDoubt(t *testing.T) {
	shape := renewalsim.Shape{Sites: 10, Cells: 1, Holds: true, RoundTrip: 110 * time.Millisecond, Jitter: 20 * time.Millisecond, Loss: 0.01}
	oldest := oldestInBlips(renewalsim.New(shape), 80)
	t.Log(oldest)
	require.Less(t, oldest, limits.DefaultTTL*31/32)
}

// BenchmarkScatteredFleet is one second of a fleet's renewals.
func BenchmarkScatteredFleet(b *testing.B) {
	fleet := renewalsim.New(renewalsim.Shape{Sites: 200, Cells: 10, Scattered: true})
	fleet.Run(3 * time.Second)
	for b.Loop() {
		fleet.Run(time.Second)
	}
}

// Most cells answer the relay, so it is not stranded. Only its own site has no other way to those voters.
func TestARelayThatIsCutFromOneCellHasOnlyItsOwnSiteReported(t *testing.T) {
	for _, sites := range []int{12, 101} {
		fleet := renewalsim.New(renewalsim.Shape{Sites: sites, Cells: 1, Scattered: true, Holds: true})
		fleet.Run(settled)
		relay := fleet.Named(fleet.Layout(0).Ring[0])
		voters, _ := fleet.Voters(group.Cell(2, 1))
		beyond := voters[:3]
		fleet.Severed = func(from, to *renewalsim.Site) bool {
			return from == relay && slices.Contains(beyond, to.Name) || to == relay && slices.Contains(beyond, from.Name)
		}
		fleet.Run(10 * time.Second)
		for _, voter := range beyond {
			require.Equal(t, 1, fleet.Named(voter).Reported(), voter)
		}
	}
}
