package drill

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/placement"
	"example.com/kestrel/internal/lab/load"
)

// Dealt in turn, seven machines each got sites of one weight, and some got several successors.
func TestAPlanSpreadsRecordsAndVoters(t *testing.T) {
	const machines, cells = 7, 7
	o := Defaults()
	o.Settings.SitesPerCell = 20
	o.Sites, o.Uneven = []int{cells * o.Settings.SitesPerCell}, true
	written := Plan{Workload: o.Workload, Port: 7000, Machines: make([][]string, 3)}
	for i := range 3 * machines {
		written.Machines[i/machines] = append(written.Machines[i/machines], fmt.Sprint("m", i))
	}
	dir := t.TempDir()
	require.NoError(t, WritePlan(dir, o.Shape, written))
	plan, err := ReadPlan(dir)
	require.NoError(t, err)
	hostOfSite := func(name string) string { return hostOf(plan.fleet[plan.number[name]].Addr) }

	weights := map[string]int{}
	for _, site := range plan.fleet {
		weights[hostOf(site.Addr)] += site.Weight
	}
	require.Len(t, weights, 3*machines)
	shares := slices.Sorted(maps.Values(weights))
	require.Less(t, shares[len(shares)-1], 2*shares[0], weights)

	for region := range 3 {
		roles, busy := placement.RolesOf(plan.topology, plan.regionName(region)).All(), map[string]int{}
		for _, site := range roles {
			busy[hostOfSite(site)]++
		}
		require.LessOrEqual(t, slices.Max(slices.Collect(maps.Values(busy))), len(roles)/machines+2, busy)
	}

	successors := map[string]int{}
	for _, cell := range plan.cells {
		hosts := map[string]bool{}
		for _, voter := range cell.Voters {
			hosts[hostOfSite(voter)] = true
		}
		require.Len(t, hosts, len(cell.Voters), "voters of %v share a machine", cell.ID)
		successors[cell.Region+" on "+hostOfSite(cell.Voters[2])]++
	}
	require.Len(t, successors, len(plan.cells), successors)
}

func TestTimesAreAskedForInTurn(t *testing.T) {
	var out strings.Builder
	when := AskTimes(strings.NewReader("1700000000.5\nNaN\n"), &out)
	at, err := when(t.Context(), load.MomentStart)
	require.NoError(t, err)
	require.WithinDuration(t, time.UnixMilli(1700000000500), at, time.Millisecond)
	_, err = when(t.Context(), load.MomentStop)
	require.ErrorContains(t, err, `not "NaN"`)
	_, err = when(t.Context(), load.MomentReadBack)
	require.ErrorContains(t, err, `not ""`)
	require.Equal(t, "start\nstop\nread-back\n", out.String())
}
