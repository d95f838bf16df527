package overview

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/wire"
)

// forecastOf is that of the loss of r0, whose one cell has so many records of 1 kB. Each site has two cores, of which it uses half of one.
func forecastOf(records uint32, change func(site *wire.Survey_Site, rank int)) (*kestrelv1.Forecast, []string) {
	fleet := topologytest.Reference(4, 3)
	s := surveyOf(fleet)
	cell := s.groups[slices.IndexFunc(s.groups, func(g surveyed) bool { return g.ID.IsCell() })]
	cell.stats.Controllers = []*wire.Stats_Attached{{Controller: &wire.Controller{Site: "r0-s0", Pool: "p"}, Held: records}}
	survey := &wire.Survey{Measured: true, Cells: []*wire.Survey_Cell{{Group: cell.Group, Records: uint64(records), Bytes: 1000 * uint64(records), Keys: 200 * int64(records)}}}
	for site := range fleet.Sites() {
		report := &wire.Survey_Site{
			Name: site.Name, Machine: uint64(1 + len(survey.Sites)), Cores: 2, Worked: 0.5, Own: 0.5, Shares: 1,
			Room: &wire.Echo_Room{Free: 1 << 40, KeysLimit: 1 << 30},
		}
		for _, g := range s.groups {
			if slices.Contains(g.Voters, site.Name) {
				report.Shares += 0.6
			}
		}
		change(report, slices.Index(cell.Desired, site.Name))
		survey.Sites = append(survey.Sites, report)
	}
	s.groups[1].survey = survey
	return describe(s).Regions[0].Forecast, cell.Desired
}

func TestTheForecastNamesWhatIsShort(t *testing.T) {
	same := func(*wire.Survey_Site, int) {}
	small, _ := forecastOf(100, same)
	require.True(t, small.Bearable)
	require.InDelta(t, 1800, small.FailoverMs, 100)
	require.Equal(t, "the TTL sets the time", Why(small))

	large, _ := forecastOf(30000, same)
	require.True(t, large.Bearable)
	require.Greater(t, large.FailoverMs, small.FailoverMs+500)

	slow, voters := forecastOf(30000, func(site *wire.Survey_Site, rank int) {
		if rank == 2 {
			site.Withheld = 1.4
		}
	})
	require.False(t, slow.Bearable)
	require.Equal(t, "it would take over 15s; the processor of "+voters[2]+" sets the time", Why(slow))

	narrow, _ := forecastOf(30000, func(site *wire.Survey_Site, _ int) { site.Link, site.Sent = 5e6, 2e6 })
	require.InDelta(t, small.FailoverMs+10000, narrow.FailoverMs, 100)
	require.Contains(t, Why(narrow), "the link of r")

	full, _ := forecastOf(100, func(site *wire.Survey_Site, _ int) { site.Worked, site.Own = 1.8, 1.8 })
	require.False(t, full.Bearable)
	require.Contains(t, Why(full), "cores for its load")

	cramped, _ := forecastOf(30000, func(site *wire.Survey_Site, _ int) { site.Room = &wire.Echo_Room{Free: 1e6, KeysLimit: 1e6} })
	require.Contains(t, Why(cramped), "of memory for keys")
	require.Contains(t, Why(cramped), "of disk")
}

func TestTheForecastCountsTheCalmAndSaysWhenItCannotKnow(t *testing.T) {
	withheld := func(cores float32, from int) (*kestrelv1.Forecast, []string) {
		return forecastOf(5000, func(site *wire.Survey_Site, rank int) {
			if rank == from {
				site.Withheld = cores
			}
		})
	}
	idle, _ := withheld(0, 4)
	crowded, voters := withheld(1.2, 4)
	require.Greater(t, crowded.FailoverMs, idle.FailoverMs+500)
	require.False(t, crowded.Bearable)
	require.Contains(t, About(crowded), "or more")
	require.Contains(t, Why(crowded), "no time to spare at 1 of the voters that it needs, such as "+voters[4])

	witness, _ := withheld(1.2, 5)
	require.True(t, witness.Bearable)
	require.InDelta(t, idle.FailoverMs, witness.FailoverMs, 100)
}

func TestThereIsNoForecastWithoutMeasurements(t *testing.T) {
	forecast, _ := forecastOf(30000, func(site *wire.Survey_Site, rank int) {
		if rank == 2 {
			site.Cores = 0
		}
	})
	require.Nil(t, forecast)
}
