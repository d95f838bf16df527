package admin

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/wire"
)

func fleetOf(roundTrip time.Duration, sizes ...int) *topology.Topology {
	return topologytest.Fleet(sizes, func(a, b int) time.Duration { return roundTrip + time.Duration(a+b) })
}

func foundedAtlas() directory.Atlas {
	atlas, _ := directory.Atlas{}.With(directory.Founding(fleetOf(0, 3, 3, 3))...)
	return atlas
}

func allAnswer() *topology.Topology { return fleetOf(0, 3, 3, 3) }

func TestApplyingAFileMakesTheMapsDescribeIt(t *testing.T) {
	file := fleetOf(time.Millisecond, 4, 3, 3, 2, 1)
	file.Regions[1].Sites[0].PeerAddr = "elsewhere.test:1"
	file.Settings.VoterSpread = "1-2-2-1"
	atlas := foundedAtlas()
	plan, err := planApply(atlas, file, allAnswer)
	if err != nil {
		t.Fatal(err)
	}
	for _, id := range plan.order {
		next, err := directory.Changed(atlas.Map(id), plan.changes[id])
		if err != nil {
			t.Fatal(err)
		}
		atlas, _ = atlas.With(next)
	}
	got := atlas.Topology(file).Edited(func(site *topology.Site) bool {
		if _, founded := allAnswer().Site(site.Name); site.Awaited == founded {
			t.Errorf("site %s: awaited is %v", site.Name, site.Awaited)
		}
		site.Awaited = false
		return true
	})
	if !reflect.DeepEqual(got.Regions, file.Regions) || got.Settings != file.Settings {
		t.Fatalf("the maps describe %+v", got.Regions)
	}
	for site := range file.Sites() {
		if home := directory.Home(atlas.Root(), site.Name); home.GetGroup() != atlas.Region(site.Region).Group {
			t.Errorf("the home of %s is %v", site.Name, home)
		}
	}
	if again, err := planApply(atlas, file, allAnswer); err != nil || len(again.order) > 0 {
		t.Fatalf("applying it again would %v (%v)", again.response.Changes, err)
	}
}

func TestApplyRemovesNothing(t *testing.T) {
	plan, err := planApply(foundedAtlas(), fleetOf(0, 3, 2), allAnswer)
	if got := fmt.Sprint(plan.response.Kept); err != nil || len(plan.order) > 0 || got != "[site r1-s2 region r2]" {
		t.Fatal(got, plan.response.Changes, err)
	}
}

func TestApplyRefusesAFileThatDoesNotFit(t *testing.T) {
	for reason, edit := range map[string]func([]topology.Region){
		"retire it before it joins": func(r []topology.Region) { r[0].Sites[0].Name = "r2-s0" },
		"already used by site":      func(r []topology.Region) { r[0].Sites[0].Addr = "r2-s0.test:7400" },
		"round_trips lacks region": func(r []topology.Region) {
			r[1].Name, r[1].Sites = "new", []topology.Site{{Name: "n", Region: "new", Addr: "n:1", PeerAddr: "n:2", HTTPAddr: "n:3"}}
		},
	} {
		regions := fleetOf(0, 3, 3).Regions
		edit(regions)
		if _, err := planApply(foundedAtlas(), topology.New(regions), allAnswer); err == nil || !strings.Contains(err.Error(), reason) {
			t.Errorf("%s: got %v", reason, err)
		}
	}
}

func TestANewRegionIsFoundedOnSitesThatAnswer(t *testing.T) {
	answering := func() *topology.Topology {
		return allAnswer().Edited(func(site *topology.Site) bool { return site.Region != "r2" })
	}
	plan, err := planApply(foundedAtlas(), fleetOf(0, 3, 3, 3, 3), answering)
	require.NoError(t, err)
	voters := plan.changes[group.Root].Quorums[0].Voters
	require.Len(t, voters, 6)
	for _, site := range voters {
		require.NotEmpty(t, answering().RegionOf(site), site)
	}
}

func TestARetiringRegionBlocksNoNewOne(t *testing.T) {
	atlas := foundedAtlas()
	retiring := proto.CloneOf(atlas.Region("r2"))
	retiring.State, retiring.Successor = wire.RegionEntry_RETIRING, atlas.Region("r1").Group
	root, err := directory.Changed(atlas.Root(), &wire.Change{Version: 1, Regions: []*wire.RegionEntry{retiring}})
	require.NoError(t, err)
	atlas, _ = atlas.With(root)

	_, err = planApply(atlas, fleetOf(0, 3, 3, 3, 2), allAnswer)
	require.NoError(t, err, "with it in the file")
	without := fleetOf(0, 3, 3, 3, 2).Edited(func(site *topology.Site) bool { return site.Region != "r2" })
	for _, region := range without.Regions {
		delete(region.RoundTrips, "r2")
	}
	_, err = planApply(atlas, without, allAnswer)
	require.NoError(t, err, "without it")
	_, err = planApply(atlas, fleetOf(0, 3, 3, 4), allAnswer)
	require.ErrorContains(t, err, "its sites cannot change")
}

func TestApplyAddsNoHomeThatARestoreMayBring(t *testing.T) {
	atlas := foundedAtlas()
	atlas.Root().AwaitsRestore, atlas.Root().Restored = true, 9
	_, err := planApply(atlas, fleetOf(0, 4, 3, 3), allAnswer)
	require.ErrorIs(t, err, route.ErrInvalid)
	_, err = planApply(atlas, fleetOf(time.Millisecond, 3, 3, 3), allAnswer)
	require.NoError(t, err)
}

func TestARevivalThatWouldDoNothingIsRefused(t *testing.T) {
	atlas := foundedAtlas()
	site, _ := atlas.Site("r0-s2")
	site.State, atlas.Region("r2").State = wire.SiteEntry_RETIRING, wire.RegionEntry_RETIRING
	for name, reason := range map[string]string{
		"r0-s2": "admin drain r0-s2 --undo", "r2": "region r2 is being retired", "r2-s0": "region r2 is being retired", "nosuch": "the file has no",
	} {
		_, err := planApply(atlas, allAnswer(), allAnswer, name)
		require.ErrorContains(t, err, reason, name)
	}
	_, err := planApply(atlas, allAnswer(), allAnswer, "r0", "r1-s0")
	require.NoError(t, err, "a revival may be repeated")
}

func TestARevivedRegionBringsBackNoSiteThatWasRetiredByItself(t *testing.T) {
	atlas := foundedAtlas()
	id := group.ID(atlas.Region("r2").Group)
	root, region := proto.CloneOf(atlas.Root()), proto.CloneOf(atlas.Map(id))
	root.Version++
	directory.Region(root, id).State = wire.RegionEntry_RETIRED
	region.Version++
	region.Sites, region.RetiredSites = region.Sites[:2], []string{region.Sites[2].Name}
	atlas, _ = atlas.With(root, region)
	require.ErrorContains(t, checkRetired(atlas, allAnswer(), []string{"r2"}), "site r2-s2 has been retired")
	require.NoError(t, checkRetired(atlas, allAnswer(), []string{"r2", "r2-s2"}))
	require.NoError(t, checkRetired(atlas, fleetOf(0, 3, 3, 2), []string{"r2"}))
}

func TestNoFileChangesTheNumberOfVoters(t *testing.T) {
	five, six := fleetOf(0, 3, 3, 3), fleetOf(0, 3, 3, 3)
	five.Settings.VoterSpread, six.Settings.VoterSpread = topology.FiveVoters, topology.SixVoters
	for _, founded := range []*topology.Topology{five, six} {
		unchanged, _ := directory.Atlas{}.With(directory.Founding(founded)...)
		plan, err := planApply(unchanged, fleetOf(0, 3, 3, 3), allAnswer)
		require.NoError(t, err)
		require.Empty(t, plan.changes, "a file that names no spread suits either")
		for _, file := range []*topology.Topology{five, six} {
			atlas, _ := directory.Atlas{}.With(directory.Founding(founded)...)
			if _, err := planApply(atlas, file, allAnswer); (err == nil) != (file == founded) {
				t.Errorf("from %s to %s: %v", founded.Settings.VoterSpread, file.Settings.VoterSpread, err)
			}
		}
	}
}
