package liveness_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/group"
	"example.com/kestrel/internal/lease"
	"example.com/kestrel/internal/limits"
	"example.com/kestrel/internal/liveness"
	"example.com/kestrel/internal/liveness/livenesstest"
	"example.com/kestrel/internal/transport"
	"example.com/kestrel/internal/wire"
)

type pair struct{ session, cell uint64 }

func TestScatteredFleetSendsAtMostTwiceWhatATidyOneDoes(t *testing.T) {
	var counts []livenesstest.Counts
	for _, scattered := range []bool{false, true} {
		fleet := livenesstest.New(livenesstest.Shape{Sites: 200, Cells: 20, Scattered: scattered, Age: 1_000_000})
		fleet.Run(1500 * time.Millisecond)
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
	for seed := range uint64(6) {
		const sites = 30
		fleet := livenesstest.New(livenesstest.Shape{
			Seed: seed, Sites: sites, Cells: 2, Scattered: true, Pushes: 4, Loss: 0.2, Duplication: 0.1, Late: 0.05, Age: seed % 2 << 63,
		})
		heard, barriers := map[pair]map[*livenesstest.Site]uint64{}, map[pair]map[uint64]uint64{}
		fleet.Heard = func(site *livenesstest.Site, cell group.ID, voter *liveness.Voter) {
			fleet.Cell(cell).Sessions(func(session lease.Session) bool {
				key, sequence := pair{uint64(session.ID), uint64(cell)}, voter.Heard(session.ID)
				if heard[key] == nil {
					heard[key], barriers[key] = map[*livenesstest.Site]uint64{}, map[uint64]uint64{}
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
			fleet.Run(time.Duration(random.IntN(1000)) * time.Millisecond)
			require.LessOrEqual(t, fleet.Largest, transport.MaxDatagram)
		}
		clear(confirmed)
		fleet.Run(2 * time.Second)
		require.Equal(t, fleet.Attachments(), len(confirmed), "seed %d", seed)
	}
}

func TestFirstDigestAfterABlipIsUnderstood(t *testing.T) {
	fleet := livenesstest.New(livenesstest.Shape{Sites: 30, Cells: 2, Scattered: true})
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
	fleet.Heard = func(_ *livenesstest.Site, cell group.ID, voter *liveness.Voter) {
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
