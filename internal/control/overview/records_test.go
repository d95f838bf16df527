package overview

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/control/probe"
	"example.com/kestrel/internal/wire"
)

func episode(session uint64, site string, beganMs int64, silentVoters uint32, heir string) *wire.Episode {
	return &wire.Episode{
		Session: session, Controller: fmt.Sprint("c", session, "@", site), BeganMs: beganMs, EndedMs: beganMs + 1800,
		Records: 10, Heirs: []*wire.Episode_Heir{{Name: heir, Records: 10}}, SilentVoters: silentVoters,
	}
}

func TestFailoversAreJoinedAcrossCellsAndADarkRegionIsOne(t *testing.T) {
	handoff := episode(1, "r0-s0", 30000, 0, "h@r1-s0")
	handoff.Cause = wire.Episode_HANDOFF
	cells := []census{
		{name: "a", Stats: &wire.Stats{Episodes: []*wire.Episode{
			episode(1, "r0-s0", 60000, 2, "h@r1-s0"), episode(2, "r0-s1", 60100, 2, "i@r1-s1"), episode(3, "r2-s0", 60150, 0, "i@r1-s1"),
			// These die together while their region lives.
			episode(4, "r0-s0", 1000, 0, "h@r1-s0"), episode(5, "r0-s1", 1010, 0, "h@r1-s0"), handoff,
		}}},
		{name: "b", Stats: &wire.Stats{Episodes: []*wire.Episode{episode(2, "r0-s1", 60300, 0, "i@r1-s1"), episode(4, "r0-s0", 1200, 0, "i@r1-s1")}}},
		{name: "silent"},
	}
	told := func(limit int, each bool) (lines []string) {
		for _, f := range failovers(cells, topologytest.Reference(3, 2), limit, each) {
			lines = append(lines, f.At[14:]+" "+Sentence(f))
		}
		return lines
	}
	require.Equal(t, []string{
		"01:00.150Z c3@r2-s0 fell silent: 10 records went to i@r1-s1 in 1.8s",
		"01:00.000Z region r0 went dark with 2 controllers: 30 records went to i@r1-s1, h@r1-s0 in 2.1s",
		"00:30.000Z c1@r0-s0 handed off: 10 records went to h@r1-s0 in 1.8s",
		"00:01.010Z c5@r0-s1 fell silent: 10 records went to h@r1-s0 in 1.8s",
		"00:01.000Z c4@r0-s0 fell silent: 20 records went to h@r1-s0, i@r1-s1 in 2s",
	}, told(10, false))
	require.Contains(t, told(10, true), "01:00.100Z c2@r0-s1 went dark with its region: 20 records went to i@r1-s1 in 2s")
	require.Len(t, told(1, false), 2, "the limit is for each kind")
}

// statusWith describes a fleet whose first cell has these controllers and waiting records.
func statusWith(waiting, lot uint32, attached ...*wire.Stats_Attached) *kestrelv1.StatusResponse {
	orphans := &wire.Stats_Holdings{Pool: "p", Lots: []*wire.Stats_Lots{alike(waiting/lot, lot, "r0-s0/a")}}
	return statusOf(&wire.Stats{Orphans: uint64(waiting), Holdings: []*wire.Stats_Holdings{orphans}, HoldingsComplete: true}, attached...)
}

// statusHolding describes one in which a controller at r0-s0 holds these lots.
func statusHolding(held []*wire.Stats_Lots, attached ...*wire.Stats_Attached) *kestrelv1.StatusResponse {
	return statusOf(&wire.Stats{Holdings: []*wire.Stats_Holdings{{Site: "r0-s0", Pool: "p", Lots: held}}, HoldingsComplete: true}, attached...)
}

func alike(count, size uint32, keys ...string) *wire.Stats_Lots {
	return &wire.Stats_Lots{Count: count, Size: size, Keys: keys}
}

func statusOf(stats *wire.Stats, attached ...*wire.Stats_Attached) *kestrelv1.StatusResponse {
	s := surveyOf(topologytest.Reference(5, 5))
	for i, a := range attached {
		a.Session = uint64(i + 1)
	}
	for _, g := range s.groups {
		if g.ID.IsCell() {
			g.stats.Controllers, g.stats.Orphans = attached, stats.Orphans
			g.stats.Holdings, g.stats.HoldingsComplete = stats.Holdings, stats.HoldingsComplete
			break
		}
	}
	return describe(s)
}

func heir(site string, capacity, inherited, room uint32, prefixes ...string) *wire.Stats_Attached {
	return &wire.Stats_Attached{Controller: &wire.Controller{Site: site, Pool: "p", Prefixes: prefixes}, TotalCapacity: capacity, Inherited: inherited, Room: room}
}

func TestWaitingRecordsAreNotHealthyAndHaveTheirTrueCause(t *testing.T) {
	for cause, status := range map[string]*kestrelv1.StatusResponse{
		"stands by":       statusWith(50, 1),
		"certificates":    statusWith(50, 1, heir("r1-s0", 1000, 0, 1000, "r1-s0/")),
		"add capacity":    statusWith(50, 1, heir("r1-s0", 1000, 0, 1000, "r1-s0/"), heir("r1-s1", 10, 10, 0, "r0-s0/")),
		"whole bundle":    statusWith(50, 50, heir("r1-s0", 40, 0, 40), heir("r1-s1", 40, 0, 40)),
		"being given out": statusWith(50, 1, heir("r1-s0", 1000, 0, 0, "*/a")),
	} {
		require.Equal(t, kestrelv1.StatusResponse_DEGRADED, status.Health, cause)
		require.Contains(t, status.Warnings[0], "50 records waiting for an owner. To list them: kestrel list --waiting")
		require.Contains(t, status.Warnings[1], "Of those, 50: ")
		require.Contains(t, status.Warnings[1], cause)
	}
}

func TestARegionsProspectsCountOnlyHeirsElsewhere(t *testing.T) {
	for _, test := range []struct {
		heir  *wire.Stats_Attached
		heirs kestrelv1.RegionStatus_Heirs
		says  string
	}{
		{heir("r1-s0", 100, 0, 100), kestrelv1.RegionStatus_READY, "heirs stand by for 100 records"},
		{heir("r1-s0", 100, 0, 30), kestrelv1.RegionStatus_DELAYED, "70 would move some seconds later"},
		{heir("r1-s0", 60, 0, 60), kestrelv1.RegionStatus_LACKING, "40 of 100 records would find no heir"},
		{heir("r1-s0", 100, 0, 100, "r1-s0/"), kestrelv1.RegionStatus_LACKING, "certificates"},
		{heir("r0-s1", 100, 0, 100), kestrelv1.RegionStatus_LACKING, "outside it no controller"},
	} {
		status := statusHolding([]*wire.Stats_Lots{alike(100, 1, "r0-s0/a")}, test.heir)
		require.Equal(t, kestrelv1.StatusResponse_HEALTHY, status.Health)
		require.Equal(t, test.heirs, status.Regions[0].Heirs, test.says)
		require.Contains(t, status.Regions[0].HeirsDetail, test.says)
	}
}

func TestStatusPromisesHeirsOnlyIfEveryLotIsSureOfOne(t *testing.T) {
	type held = []*wire.Stats_Lots
	type heirs = []*wire.Stats_Attached
	room := func(room uint32, prefixes ...string) *wire.Stats_Attached {
		return heir("r1-s0", room, 0, room, prefixes...)
	}
	for name, test := range map[string]struct {
		held  held
		heirs heirs
		want  kestrelv1.RegionStatus_Heirs
	}{
		"a bundle among single records":  {held{alike(2, 1, "h/a"), alike(1, 20, "h/b")}, heirs{room(10), room(10), room(10)}, kestrelv1.RegionStatus_LACKING},
		"room only in sum":               {held{alike(3, 8, "h/a")}, heirs{room(12), room(12)}, kestrelv1.RegionStatus_LACKING},
		"a bundle of two tenants":        {held{alike(1, 2, "h/a", "h/b")}, heirs{room(9, "h/a"), room(9, "h/b")}, kestrelv1.RegionStatus_LACKING},
		"equal bundles, no room to lose": {held{alike(2, 8, "h/a")}, heirs{room(8), room(8)}, kestrelv1.RegionStatus_READY},
		"one heir, no room to lose":      {held{alike(2, 1, "h/a"), alike(1, 20, "h/b")}, heirs{room(22)}, kestrelv1.RegionStatus_READY},
		"singles may take the room":      {held{alike(2, 1, "h/a"), alike(1, 20, "h/b")}, heirs{room(20), room(2)}, kestrelv1.RegionStatus_UNSPECIFIED},
		"tenants that share no heir":     {held{alike(5, 1, "h/a"), alike(5, 1, "h/b")}, heirs{room(5, "h/a"), room(5, "h/b")}, kestrelv1.RegionStatus_READY},
	} {
		region := statusHolding(test.held, test.heirs...).Regions[0]
		require.Equal(t, test.want, region.Heirs, "%s: %s", name, region.HeirsDetail)
	}
	holder := heir("r0-s0", 0, 0, 0)
	holder.Held = 5
	require.Contains(t, statusOf(&wire.Stats{}, holder, room(100)).Regions[0].HeirsDetail, "unknown", "the cell has not listed its records")
}

func TestAPathThatFailsForOneProtocolIsNamed(t *testing.T) {
	for says, paths := range map[string]probe.Paths{
		"TCP passes but UDP does not": {Echo: &wire.Echo{}},
		"full ones do not":            {Echo: &wire.Echo{}, Datagrams: true},
		"UDP passes but TCP does not": {Datagrams: true, LargeDatagrams: true},
	} {
		s := surveyOf(topologytest.Reference(3, 5))
		s.site, s.paths["r1-s3"] = "r0-s0", paths
		status := describe(s)
		require.Equal(t, kestrelv1.StatusResponse_DEGRADED, status.Health)
		require.Contains(t, strings.Join(status.Warnings, " "), says+" between r0-s0 and r1-s3")
	}
}

func TestALargeCellsHoldingsAreReadToTheEndOrMarkedIncomplete(t *testing.T) {
	one := []*wire.Stats_Holdings{{Site: "r0-s0"}}
	first, last := &wire.Stats{Holdings: one, HoldingsNext: "m"}, &wire.Stats{Holdings: one, HoldingsFrom: "m"}
	released := &wire.Stats{Holdings: one}
	for name, c := range map[string]struct {
		pages map[string]*wire.Stats
		read  int
	}{
		"all":                 {map[string]*wire.Stats{"": first, "m": last}, 2},
		"a page is lost":      {map[string]*wire.Stats{"": first}, 1},
		"0.7.0 answers first": {map[string]*wire.Stats{"": released}, 1},
		"0.7.0 answers next":  {map[string]*wire.Stats{"": first, "m": released}, 1},
	} {
		stats := &wire.Stats{}
		readHoldings(stats, func(from string) *wire.Stats { return c.pages[from] })
		require.Len(t, stats.Holdings, c.read, name)
		require.Equal(t, c.read == 2, stats.HoldingsComplete, name)
	}
}
