package directory_test

import (
	"errors"
	"reflect"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/wire"
)

type table map[string][]byte

func (t table) Get(key string) ([]byte, bool) { value, found := t[key]; return value, found }
func (t table) Set(key string, value []byte)  { t[key] = value }
func (t table) Delete(key string)             { delete(t, key) }

func load(t testing.TB, saved table) replica.Machine {
	machine := directory.NewMachine(group.Root)
	err := machine.Load(saved, func(_ string, visit func(string, []byte) error) (err error) {
		for key, value := range saved {
			err = errors.Join(err, visit(key, value))
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return machine
}

func apply(t testing.TB, machine replica.Machine, command []byte) *wire.ChangeResult {
	result := &wire.ChangeResult{}
	if err := result.UnmarshalVT(machine.Apply(1, command, true)); err != nil {
		t.Fatal(err)
	}
	return result
}

func read(t testing.TB, machine replica.Machine) *wire.Map {
	answer, _ := machine.Query(nil)
	m := &wire.Map{}
	if err := m.UnmarshalVT(answer); err != nil {
		t.Fatal(err)
	}
	return m
}

func foundedRegion(t testing.TB, saved table) replica.Machine {
	machine := load(t, saved)
	first := directory.Founding(topologytest.Reference(3, 12))[1]
	apply(t, machine, directory.ParentSeed(nil, first).Commands[0])
	return machine
}

func TestAChangeAppliesOnceAndIsSaved(t *testing.T) {
	saved := table{}
	machine := foundedRegion(t, saved)
	move := wire.Encode(&wire.Change{Version: 1, Homes: []*wire.HomeEntry{{Name: "r0-s0", Group: uint64(group.Cell(1, 2)), Epoch: 1}}})
	if first, again := apply(t, machine, move), apply(t, machine, move); first.Code != wire.ChangeResult_APPLIED || again.Code != wire.ChangeResult_STALE {
		t.Fatal(first, again)
	}
	machine.Save()
	m := read(t, load(t, saved))
	if m.Version != 2 || directory.Home(m, "r0-s0").Epoch != 1 || !proto.Equal(m, read(t, machine)) {
		t.Fatal(m)
	}
	if answer, _ := machine.Query(wire.Encode(&wire.Map{Version: 2})); answer != nil {
		t.Fatal("a caller that is current was sent the map")
	}
}

func TestBadChangesChangeNothing(t *testing.T) {
	cell, other, sites := uint64(group.Cell(1, 1)), uint64(group.Cell(1, 2)), []string{"r0-s0"}
	for reason, change := range map[string]*wire.Change{
		"founded once":     {Found: &wire.Map{Version: 9}},
		"under epoch 0":    {Homes: []*wire.HomeEntry{{Name: "r0-s0", Group: other}}},
		"founded twice":    {Quorums: []*wire.Quorum{{Group: cell, Voters: sites, Desired: sites, Creating: true}}},
		"no voters":        {Quorums: []*wire.Quorum{{Group: cell}}},
		"the parent of":    {Quorums: []*wire.Quorum{{Group: uint64(group.Root), Voters: sites, Desired: sites}}},
		"a retired region": {RemoveQuorums: []uint64{cell}},
	} {
		machine := foundedRegion(t, table{})
		before := read(t, machine)
		change.Version = 1
		if result := apply(t, machine, wire.Encode(change)); !strings.Contains(result.Detail, reason) || !proto.Equal(before, read(t, machine)) {
			t.Errorf("%s: got %v", reason, result)
		}
	}
}

func FuzzApply(f *testing.F) {
	f.Add(wire.Encode(&wire.Change{Version: 1, Seal: true, RemoveSites: []string{"r0-s1"}, Homes: []*wire.HomeEntry{{Name: "r0-s0"}}}))
	f.Fuzz(func(t *testing.T, command []byte) {
		machine := foundedRegion(t, table{})
		before := read(t, machine)
		apply(t, machine, command)
		after := read(t, machine)
		if len(after.Homes) < len(before.Homes) || len(after.Quorums) < len(before.Quorums) {
			t.Fatal("a home or a cell was lost")
		}
	})
}

func TestFoundingMapsDescribeTheTopology(t *testing.T) {
	small := topologytest.Reference(5, 12)
	small.Settings.SitesPerCell = 10
	checkFounding(t, small)
	// The default size of a cell must give each of these regions two cells too.
	checkFounding(t, topologytest.Reference(5, 8))
}

func checkFounding(t *testing.T, fleet *topology.Topology) {
	t.Helper()
	fleet.Settings.VoterSpread = "1-2-2"
	maps := directory.Founding(fleet)
	atlas, _ := directory.Atlas{}.With(maps...)
	if got := atlas.Topology(topologytest.Reference(1, 1)); !reflect.DeepEqual(got.Regions, fleet.Regions) || got.Settings != fleet.Settings {
		t.Fatalf("got %+v", got)
	}
	if seeds := directory.Seeds(maps); len(seeds) != 16 || !reflect.DeepEqual(seeds, directory.Seeds(directory.Founding(fleet))) {
		t.Fatal("founders would disagree")
	}
}

func TestACharterIsWrittenOnce(t *testing.T) {
	root := directory.Founding(topologytest.Reference(3, 2))[0]
	write := func(id group.ID, disk uint64) (err error) {
		next, err := directory.Changed(root, &wire.Change{Version: root.Version, Charters: []*wire.Charter{{Group: uint64(id), Disks: []uint64{disk}}}})
		if err == nil {
			root = next
		}
		return err
	}
	if first, other := write(group.Cell(1, 1), 7), write(group.Region(1), 8); first != nil || other != nil {
		t.Fatal(first, other)
	}
	if write(group.Cell(1, 1), 9) == nil || write(group.Cell(1, 2), 9) == nil || directory.CharterOf(root, group.Cell(1, 1)).Disks[0] != 7 {
		t.Fatal("a charter was replaced or added:", root.Charters)
	}
}
