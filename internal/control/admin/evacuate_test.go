package admin

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/wire"
)

func TestARegionsUndoingEndsOnlyItsOwnDrainAndWatchingChangesNothing(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &wire.Map{Group: 1, Version: 1, Sites: []*wire.SiteEntry{{Name: "a"}, {Name: "b"}, {Name: "c"}}}
		drainedBy := map[string]string{}
		for range 30 {
			name := rapid.SampledFrom([]string{"region", "region", "a", "b", "c"}).Draw(t, "whom")
			verb := rapid.SampledFrom([]string{"drain", "undo", "watch"}).Draw(t, "verb")
			change, err := planDrain(m, &kestrelv1.DrainSiteRequest{Site: name, Undo: verb == "undo", Watch: verb == "watch"})
			if name == "region" {
				change, _, err = planEvacuation(m, &kestrelv1.DrainRegionRequest{Undo: verb == "undo", Watch: verb == "watch"})
			}
			reversed := false
			for _, site := range m.Sites {
				switch by := drainedBy[site.Name]; {
				case name != "region" && name != site.Name:
				case verb == "watch":
					reversed = reversed || by == ""
				case verb == "drain" && (by == "" || name != "region"):
					drainedBy[site.Name] = name
				case verb == "undo" && (by == "region" || name != "region"):
					drainedBy[site.Name] = ""
				}
			}
			if reversed {
				require.ErrorIs(t, err, errReversed)
				continue
			}
			require.NoError(t, err)
			if !directory.Empty(change) {
				require.NotEqual(t, "watch", verb)
				m, err = directory.Changed(m, change)
				require.NoError(t, err)
			}
			for _, site := range m.Sites {
				require.Equal(t, drainedBy[site.Name] != "", site.State == wire.SiteEntry_DRAINED, site.Name)
			}
		}
	})
}

func TestASiteThatJoinsADrainedRegionIsDrainedWithIt(t *testing.T) {
	atlas := foundedAtlas()
	change := func(id group.ID, change *wire.Change) {
		next, err := directory.Changed(atlas.Map(id), change)
		require.NoError(t, err)
		atlas, _ = atlas.With(next)
	}
	region := group.ID(atlas.Region("r0").Group)
	drain := func(undo bool) {
		planned, _, err := planEvacuation(atlas.Map(region), &kestrelv1.DrainRegionRequest{Undo: undo})
		require.NoError(t, err)
		change(region, planned)
	}
	stateOf := func(name string) wire.SiteEntry_State { site, _ := atlas.Site(name); return site.State }
	drain(false)
	plan, err := planApply(atlas, fleetOf(0, 4, 4, 3), allAnswer)
	require.NoError(t, err)
	for _, id := range plan.order {
		change(id, plan.changes[id])
	}
	require.Equal(t, wire.SiteEntry_DRAINED, stateOf("r0-s3"))
	require.Equal(t, wire.SiteEntry_ACTIVE, stateOf("r1-s3"))
	drain(true)
	require.Equal(t, wire.SiteEntry_ACTIVE, stateOf("r0-s3"))
}

func TestARegionIsDrainedThoughAllItsSitesWereByName(t *testing.T) {
	for _, format := range []replica.Format{replica.Format060, replica.Format070} {
		m := &wire.Map{Group: 1, Version: 1, Sites: []*wire.SiteEntry{{Name: "a", State: wire.SiteEntry_DRAINED}, {Name: "b", State: wire.SiteEntry_RETIRING}}}
		for _, undo := range []bool{false, true} {
			change, _, err := planEvacuation(m, &kestrelv1.DrainRegionRequest{Undo: undo})
			require.NoError(t, err)
			markRegionToo(m, change, !undo, format)
			m, err = directory.Changed(m, change)
			require.NoError(t, err)
			require.Equal(t, !undo && format == replica.Format070, regionDrained(m))
			require.Equal(t, wire.SiteEntry_DRAINED, m.Sites[0].State)
		}
	}
}
