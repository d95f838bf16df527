package lease

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/wire"
)

func (c *testCell) surveyFor(owedRegions ...string) *wire.Stats {
	answer, _ := c.ask(&wire.Query{Kind: &wire.Query_Stats{Stats: &wire.StatsQuery{Survey: true, OwedRegions: owedRegions}}})
	return answer.Stats
}

func TestASurveyDoesNotGrowWithTheHolders(t *testing.T) {
	c := newCell(t)
	c.RegionOf = func(site string) string { return "region of " + site }
	for session := range uint64(1000) {
		c.take(session+1, fmt.Sprint("h/", session))
	}
	c.take(1, "h/second")
	c.ok(standBy(2, 30))
	c.ok(standBy(4, 12))
	stats := c.surveyFor()
	require.Less(t, stats.SizeVT(), 200)
	require.EqualValues(t, 2, stats.Pools[0].Largest)
	require.Len(t, stats.Pools[0].Shares, 1)
	require.EqualExportedValues(t, &wire.Stats_Pool_Share{Region: "region of site", Held: 1001, Room: 42, Heirs: 2}, stats.Pools[0].Shares[0])

	c.command(&wire.Command{Expire: c.expiry(1), Deal: deal(2)})
	stats = c.surveyFor("region of site")
	require.Len(t, stats.Pools[0].Rooms, 1)
	require.EqualValues(t, 2, stats.Pools[0].Rooms[0].Inherited)
	require.Equal(t, []string{"b@site"}, stats.Owed)
	require.Empty(t, c.surveyFor("elsewhere").Owed)
}
