package lease

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/wire"
)

func TestHoldingsNameEveryKindOfLot(t *testing.T) {
	c := newCell(t)
	for key, bundle := range map[string]string{"h/a": "", "h/m/1": "call", "h/m/2": "call", "h/n/3": "call", "h/n/4": "", "h/z": ""} {
		taking := acquire(1, key)
		taking.GetAcquire().Bundle = bundle
		c.ok(taking)
	}
	c.ok(release(2, &wire.Release{Key: "h/orphan", Fence: c.take(2, "h/orphan"), ToPool: true}))
	c.ok(release(2, &wire.Release{Key: "h/free", Fence: c.take(2, "h/free")}))
	answer, _ := c.ask(&wire.Query{Kind: &wire.Query_Stats{Stats: &wire.StatsQuery{Holdings: true, Prefixes: []string{"*/m/"}}}})
	var listed []string
	for _, holdings := range answer.Stats.Holdings {
		for _, lots := range holdings.Lots {
			listed = append(listed, fmt.Sprintf("%s@%s %dx%d %v", holdings.Pool, holdings.Site, lots.Count, lots.Size, lots.Keys))
		}
	}
	require.Equal(t, []string{"pool@site 1x1 [h/a]", "pool@site 1x3 [h/m/1 h/n/3]", "pool@site 2x1 [h/n/4]", "pool@ 1x1 [h/orphan]"}, listed)
	require.True(t, answer.Stats.HoldingsComplete)
}

func TestHoldingsAreSummedByRegion(t *testing.T) {
	c := newCell(t)
	c.RegionOf = func(site string) string { return site[:1] }
	for i, site := range []string{"a1", "b1", "a2", "a3"} {
		taking := acquire(uint64(i+1), fmt.Sprint("h/", i))
		taking.GetAcquire().Controller.Site = site
		c.ok(taking)
	}
	answer, _ := c.ask(&wire.Query{Kind: &wire.Query_Stats{Stats: &wire.StatsQuery{Holdings: true}}})
	held := map[string]uint32{}
	for _, holdings := range answer.Stats.Holdings {
		held[holdings.Site] = holdings.Lots[0].Count
	}
	require.Equal(t, map[string]uint32{"a1": 3, "b1": 1}, held)
}

func TestPagesOfHoldingsCountEachLotOnce(t *testing.T) {
	c := newCell(t)
	for i := range 20 {
		taking := acquire(1, fmt.Sprintf("h/%02d", i))
		taking.GetAcquire().Bundle = []string{"", "odd", "", "other"}[i%4]
		c.ok(taking)
	}
	for most := 1; most <= 21; most++ {
		bySize := map[uint32]uint32{}
		for page, first := (&wire.Stats{}), true; first || page.HoldingsNext != ""; first = false {
			from := page.HoldingsNext
			page = &wire.Stats{}
			c.listHoldings(nil, from, most, page)
			require.Equal(t, most >= 20, page.HoldingsComplete)
			for _, holdings := range page.Holdings {
				for _, lots := range holdings.Lots {
					bySize[lots.Size] += lots.Count
				}
			}
		}
		require.Equal(t, map[uint32]uint32{1: 10, 5: 2}, bySize, "pages of %d", most)
	}
}
