package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/wire"
)

// The cell is led in region A, and its record's owner is at C2. Each case has standbys at some sites.
func TestARecordStaysNearItsOwnerUnlessThatWouldDelayIt(t *testing.T) {
	for name, test := range map[string]struct {
		standbys   []string
		longTTL    string
		regionDark bool
		heir       string
	}{
		"at its site":                           {standbys: []string{"A3", "C3", "C2"}, heir: "C2"},
		"in its region":                         {standbys: []string{"A3", "B3", "C3"}, heir: "C3"},
		"beside the leader":                     {standbys: []string{"A3", "B3"}, heir: "A3"},
		"not in a dark region":                  {standbys: []string{"A3", "C3", "C2"}, regionDark: true, heir: "A3"},
		"not where the dark has yet to be seen": {standbys: []string{"A3", "C3"}, longTTL: "C3", regionDark: true, heir: "A3"},
	} {
		t.Run(name, func(t *testing.T) {
			fleet := threeRegions()
			fleet.sitesPerRegion = 3
			for seed := range uint64(4) {
				scriptIn(t, fleet, seed, func(s scene) {
					s.operator.desire(0, []string{"A1", "A2", "B1", "B2", "C1"})
					owner := s.addController(s.byName["C2"], &wire.Controller{Name: "owner", Pool: "pool"}, 0)
					s.take(owner)
					var standbys []*controller
					for _, site := range test.standbys {
						spec := &wire.Controller{Name: "standby", Pool: "pool"}
						if site == test.longTTL {
							spec.TtlMs = 8000
						}
						standbys = append(standbys, s.addController(s.byName[site], spec, 10))
					}
					s.runFor(12 * time.Second)
					if owner.die(); test.regionDark {
						s.network.split(s.region(2), s.sites)
					}
					holds := func(c *controller) bool { return c.holds(key) }
					s.await(2200*time.Millisecond, "an heir", func() bool { return slices.ContainsFunc(standbys, holds) })
					require.Equal(t, test.heir, test.standbys[slices.IndexFunc(standbys, holds)], "seed %d", seed)
				})
			}
		})
	}
}

func TestManyRecordsAreSpreadBeyondTheirOwnersSite(t *testing.T) {
	fleet := threeRegions()
	fleet.sitesPerRegion = 3
	scriptIn(t, fleet, 1, func(s scene) {
		owner := s.addController(s.byName["C2"], &wire.Controller{Name: "owner", Pool: "pool"}, 0)
		s.take(owner)
		s.hoard(owner, 1100)
		for _, site := range s.at("A3", "C2", "C3") {
			s.addController(site, &wire.Controller{Name: "standby", Pool: "pool"}, 2000)
		}
		s.runFor(12 * time.Second)
		owner.die()
		s.runFor(3 * time.Second)
		held := map[string]int{}
		for i := range 1100 {
			held[s.cell.query(&wire.Query{Kind: &wire.Query_Get{Get: fmt.Sprintf("a/z%d", i)}}).Records[0].Owner]++
		}
		require.InDeltaMapValues(t, map[string]int{"standby@C2": 550, "standby@C3": 550}, held, 50)
	})
}
