package overview

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/wire"
)

func TestAStopIsSafeJustWhenEveryGroupWouldGoOn(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		fleet := topologytest.Reference(rapid.IntRange(3, 5).Draw(t, "regions"), rapid.IntRange(1, 4).Draw(t, "sites"))
		some := rapid.SliceOfN(rapid.SampledFrom(sample(fleet, "")), 0, 2)
		down, unnoticed, stop := some.Draw(t, "down"), some.Draw(t, "not missed yet"), some.Draw(t, "stopping")
		s, stopping := surveyOf(fleet, down...), map[string]bool{}
		for _, site := range stop {
			stopping[site] = true
		}
		goesOn, leads := true, false
		for i, after := range surveyOf(fleet, slices.Concat(down, unnoticed, stop)...).groups {
			g := s.groups[i]
			maps.DeleteFunc(g.Echoes, func(site string, _ *wire.Echo) bool { return slices.Contains(unnoticed, site) })
			goesOn = goesOn && g.Status.Leading && (after.Status.Leading || !anyOf(g.Voters, stopping))
			leads = leads || g.Status.Leading && stopping[g.Status.Leader]
		}
		require.Equal(t, goesOn, len(quorumObstacles(s, stopping)) == 0)
		require.Equal(t, leads, len(workObstacles(s, stopping)) > 0)
	})
}

func TestAStopMindsTheNextVotersAndTheRecords(t *testing.T) {
	s := surveyOf(topologytest.Reference(3, 5))
	cell := &s.groups[slices.IndexFunc(s.groups, func(g surveyed) bool { return g.ID.IsCell() })]
	stopping := map[string]bool{"x": true, "y": true, "z": true}
	require.Empty(t, append(quorumObstacles(s, stopping), workObstacles(s, stopping)...))

	cell.Status.Desired = &wire.DesiredVoters{Sites: append([]string{"x", "y", "z"}, cell.Voters[:2]...)}
	require.Contains(t, quorumObstacles(s, stopping)[0], "Too few working voters")
	cell.stats.Controllers = []*wire.Stats_Attached{{Held: 2, Controller: &wire.Controller{Name: "smf", Site: "x"}}}
	require.Contains(t, workObstacles(s, stopping)[0], "2 records (smf@x)")
	cell.stats = nil
	require.Contains(t, workObstacles(s, stopping)[0], "No count")
}
