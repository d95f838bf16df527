package host

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/disk/datadir"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/net/transport/transporttest"
	"example.com/kestrel/internal/wire"
)

func TestDamagedTombstoneIsLostAndNeverMisread(t *testing.T) {
	h := &Host{Config: Config{DataDir: t.TempDir(), MarkDir: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}}
	require.NoError(t, os.MkdirAll(h.replicaDir(group.Root), 0o700))
	written := &wire.Tombstone{Term: 7, Index: 123_456}
	require.NoError(t, errors.Join(h.writeTombstone(group.Root, &wire.Tombstone{Term: 1, Index: 5}), h.writeTombstone(group.Root, written)))
	named, err := h.tombstoneFiles(group.Root)
	require.NoError(t, err)
	require.Len(t, named, 1)
	found, err := h.readTombstone(group.Root)
	require.NoError(t, errors.Join(err, os.Remove(named[0])))
	require.Equal(t, []uint64{7, 123_456}, []uint64{found.Term, found.Index})
	path, whole := h.replicaDir(group.Root)+tombstoneSuffix, wire.Encode(found)
	read := func(encoded []byte) []uint64 {
		require.NoError(t, os.WriteFile(path, encoded, 0o600))
		tombstone, err := h.readTombstone(group.Root)
		require.NoError(t, err)
		return []uint64{tombstone.GetTerm(), tombstone.GetIndex()}
	}
	unchecked, err := written.MarshalVT()
	require.NoError(t, err)
	require.Equal(t, []uint64{7, 123_456}, read(whole))
	require.Equal(t, []uint64{7, 123_456}, read(unchecked), "as release 0.1.0 wrote it")
	for bit := range 8 * len(whole) {
		damaged := slices.Clone(whole)
		damaged[bit/8] ^= 1 << (bit % 8)
		require.Equal(t, []uint64{0, 0}, read(damaged), "bit %d", bit)
	}
}

func TestDamagedCopiesOutliveLaterDamage(t *testing.T) {
	h := &Host{Config: Config{DataDir: t.TempDir(), MarkDir: t.TempDir()}}
	for _, name := range []string{"first", "second", "third"} {
		require.NoError(t, os.MkdirAll(filepath.Join(h.replicaDir(group.Root), name), 0o700))
		require.NoError(t, h.setAside(group.Root))
	}
	for i, name := range []string{"first", "second", "third"} {
		require.DirExists(t, filepath.Join(h.damagedCopy(group.Root, i), name))
	}
	saved, err := h.savedGroups()
	require.NoError(t, err)
	require.Empty(t, saved)
	require.NoError(t, h.pruneDamaged(group.Root))
	require.Equal(t, 1, h.damagedCopies(group.Root))
}

func TestFilesFromAStartThatWasCutShortAreNotInDoubt(t *testing.T) {
	hub, fleet := transporttest.NewHub(), topologytest.Fleet([]int{1}, func(int, int) time.Duration { return 0 })
	t.Cleanup(hub.Close)
	config := Config{
		Site: "r0-s0", DataDir: t.TempDir(), MarkDir: t.TempDir(), Network: hub.Join("r0-s0"), Roster: route.NewTable(),
		Topology: func() *topology.Topology { return fleet }, Retired: func(group.ID) bool { return false },
		Directory: func(group.ID) replica.Machine { return &picky{} }, Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
	}
	dir := (&Host{Config: config}).replicaDir(group.Root)
	require.NoError(t, os.MkdirAll(filepath.Join(dir, "state"), 0o700))
	h, err := New(config)
	require.NoError(t, err)
	h.Close()
	stamp, found, err := datadir.Inspect(dir, "", "r0-s0", "*")
	require.NoError(t, err)
	require.Equal(t, datadir.Stamped, found)
	require.False(t, stamp.Unconfirmed)
}

// picky is a state machine of a release that may not understand what it finds.
type picky struct {
	table   replica.Table
	refusal error
	loaded  chan string
}

func (p *picky) Load(table replica.Table, scan replica.Scanner) error {
	p.table = table
	return scan("", func(key string, _ []byte) error { p.loaded <- key; return p.refusal })
}
func (p *picky) Apply(uint64, []byte, bool) []byte { p.table.Set("saved", nil); return nil }
func (p *picky) Query([]byte) ([]byte, bool)       { return nil, true }
func (p *picky) Save()                             {}

func TestAStateThatCannotBeLoadedStopsTheNodeAndStays(t *testing.T) {
	data, marks := t.TempDir(), t.TempDir()
	fleet := topologytest.Fleet([]int{1}, func(int, int) time.Duration { return 0 })
	failed := make(chan error, 1)
	start := func(refusal error) (*Host, chan string) {
		hub, machine := transporttest.NewHub(), &picky{refusal: refusal, loaded: make(chan string, 1)}
		t.Cleanup(hub.Close)
		h, err := New(Config{
			Site: "r0-s0", DataDir: data, MarkDir: marks, Network: hub.Join("r0-s0"), Roster: route.NewTable(),
			Topology: func() *topology.Topology { return fleet }, Retired: func(group.ID) bool { return false },
			Directory: func(group.ID) replica.Machine { return machine }, Failed: func(err error) { failed <- err },
			Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
		})
		require.NoError(t, err)
		return h, machine.loaded
	}
	h, _ := start(nil)
	require.NoError(t, h.Found(group.Root, []string{"r0-s0"}, [][]byte{{1}}))
	h.Close()

	refusal := errors.New("an unknown key")
	for range 2 {
		h, _ = start(refusal)
		require.ErrorIs(t, <-failed, refusal)
		h.Close()
	}
	require.Zero(t, h.damagedCopies(group.Root))
	h, loaded := start(nil)
	defer h.Close()
	require.Equal(t, "saved", <-loaded)
}
