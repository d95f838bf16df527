package lease

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/wire"
)

const denseRecords, denseOwners, denseHeirs = 130_000, 20, 60

// lostTable forgets what is saved, so that the heap holds only the state.
type lostTable struct{}

func (lostTable) Get(string) ([]byte, bool) { return nil, true }
func (lostTable) Set(string, []byte)        {}
func (lostTable) Delete(string)             {}

// A denseLayout gives the owner, the key and the bundle of the record that is created in some turn.
type denseLayout func(turn int) (owner uint64, key, bundle string)

func subscriber(number int) string { return fmt.Sprintf("h/imsi-%015d", number) }

var denseLayouts = []struct {
	name string
	of   denseLayout
}{
	{"runs", func(turn int) (uint64, string, string) {
		return uint64(1 + turn/6500%denseOwners), subscriber(turn), ""
	}},
	{"scattered", func(turn int) (uint64, string, string) {
		return uint64(1 + turn%denseOwners), subscriber(turn * 2_654_435_761 % (1 << 32)), ""
	}},
	{"bundles", func(turn int) (uint64, string, string) {
		return uint64(1 + turn/4%denseOwners), subscriber(turn), fmt.Sprint("line-", turn/4)
	}},
}

// denseCell has records that are held and written, with keys of 22 bytes. It keeps no events and no values.
func denseCell(t require.TestingT, records int, layout denseLayout) *testCell {
	c := newCell(t)
	c.table = lostTable{}
	var operations []*wire.Operation
	for turn := range records {
		owner, key, bundle := layout(turn)
		create := acquire(owner, key)
		create.GetAcquire().Controller.Failback = true
		create.GetAcquire().Bundle, create.GetAcquire().Create = bundle, []*wire.Mutation{{Key: key, Value: []byte("v")}}
		if operations = append(operations, create); len(operations) == 100 || turn == records-1 {
			c.all(operations...)
			operations = nil
		}
	}
	c.keepOnlyRecords()
	return c
}

// keepOnlyRecords drops what has a limit of its own, and does not grow with the records.
func (c *testCell) keepOnlyRecords() {
	c.Save()
	c.events, c.homes["h"].events = eventLog{}, fifo[event]{}
	c.receipts = receipts{places: map[uint64]uint64{}}
}

// failOver ends all the owners of a dense cell, and returns the entries that pass their records on.
func (c *testCell) failOver(records int) [][]byte {
	heirs, first := &wire.Deal{}, &wire.Command{}
	for heir := range uint64(denseHeirs) {
		offer := standBy(100+heir, uint32(records))
		offer.GetAttach().Controller.Site = "other"
		c.ok(offer)
		heirs.Heirs = append(heirs.Heirs, &wire.Deal_Heir{Session: 100 + heir})
	}
	for owner := range uint64(denseOwners) {
		first.Expire = append(first.Expire, c.expiry(1+owner)...)
	}
	entries := [][]byte{wire.Encode(first)}
	// Scattered records become orphans first, and are dealt a second time.
	for range 2 * (1 + records/DealRecords) {
		entries = append(entries, wire.Encode(&wire.Command{Deal: heirs}))
	}
	return entries
}

func liveBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestTheCountedMemoryIsTheRealOne(t *testing.T) {
	const records = 40_000
	for _, layout := range denseLayouts {
		before := liveBytes()
		c := denseCell(t, records, layout.of)
		check := func(state string, most int) {
			c.keepOnlyRecords()
			taken := liveBytes() - before
			t.Log(layout.name, state, taken/records, c.Use().Index/records)
			require.InEpsilon(t, taken, c.Use().Index, 0.2, "%s, %s", layout.name, state)
			if layout.name == "bundles" {
				most += 70
			}
			require.LessOrEqual(t, taken/records, most, "%s, %s", layout.name, state)
		}
		check("calm", 200)
		c.ok(moveStep(wire.MoveStep_FREEZE, 1, nil))
		check("frozen", 240)
		c.ok(moveStep(wire.MoveStep_THAW, 1, nil))
		c.applyAll(c.failOver(records))
		check("inherited", 210)
		for key := range c.allRecords() {
			c.expect(wire.Code_QUEUED, acquire(99, key))
		}
		check("awaited", 560)
	}
}

// BenchmarkDenseCollection times one collection, and reports what a record takes in the calm and after a failover.
func BenchmarkDenseCollection(b *testing.B) {
	for _, layout := range denseLayouts {
		for _, records := range []int{denseRecords, 8 * denseRecords} {
			b.Run(fmt.Sprint(layout.name, "/", records), func(b *testing.B) {
				before := liveBytes()
				c := denseCell(b, records, layout.of)
				calm := liveBytes() - before
				for b.Loop() {
					runtime.GC()
				}
				c.applyAll(c.failOver(records))
				c.keepOnlyRecords()
				b.ReportMetric(float64(calm)/float64(records), "B/record")
				b.ReportMetric(float64(liveBytes()-before)/float64(records), "B/inherited")
				b.ReportMetric(float64(c.Use().Index)/float64(records), "B/counted")
			})
		}
	}
}

// BenchmarkDenseDeals times the entries that pass on all of a cell's records, and the checkpoint after them.
func BenchmarkDenseDeals(b *testing.B) {
	for _, layout := range denseLayouts {
		b.Run(layout.name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				b.StopTimer()
				c := denseCell(b, denseRecords, layout.of)
				deals := c.failOver(denseRecords)
				runtime.GC()
				b.StartTimer()
				c.applyAll(deals)
				c.Save()
				unsettled, orphans := c.Backlog()
				require.Zero(b, unsettled+orphans)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*denseRecords), "ns/record")
		})
	}
}

// listedTable gathers the changes of one checkpoint.
type listedTable struct {
	lostTable
	changes []replica.Change
}

func (t *listedTable) Set(key string, value []byte) {
	t.changes = append(t.changes, replica.Change{Key: key, Value: value})
}

// BenchmarkDenseWrites times writes of 1 KiB to random records, from the entry to a sorted checkpoint. Five replicas
// take turns, so that each finds the caches as cold as on a node.
func BenchmarkDenseWrites(b *testing.B) {
	const replicas, perEntry, perCheckpoint = 5, 50, 20_000
	var cells []*testCell
	for range replicas {
		cells = append(cells, denseCell(b, denseRecords, denseLayouts[1].of))
	}
	first, random, value := cells[0], rand.New(rand.NewPCG(1, 2)), make([]byte, 1<<10)
	records := first.recordsOf(first.homes["h"], denseRecords)
	var applying, saving, sorting time.Duration
	timed := func(total *time.Duration, work func()) {
		began := time.Now()
		work()
		*total += time.Since(began)
	}
	for b.Loop() {
		entries := make([][]byte, perCheckpoint/perEntry)
		for i := range entries {
			command := &wire.Command{}
			for range perEntry {
				r := records[random.IntN(len(records))]
				operation := write(&wire.Mutation{Key: r.key, Fence: uint64(r.fence), Value: value})
				operation.Id, operation.Since = random.Uint64(), first.last+uint64(i)
				command.Operations = append(command.Operations, operation)
			}
			entries[i] = wire.Encode(command)
		}
		for i := range entries {
			for _, c := range cells {
				timed(&applying, func() { c.applyAll(entries[i : i+1]) })
			}
		}
		for _, c := range cells {
			table := &listedTable{changes: make([]replica.Change, 0, 3*perCheckpoint)}
			c.table = table
			timed(&saving, func() {
				for c.SaveSome() {
				}
				c.Save()
			})
			timed(&sorting, func() { require.Greater(b, len(replica.Sorted(table.changes)), perCheckpoint) })
			table.changes = nil
		}
	}
	writes := float64(b.N * replicas * perCheckpoint)
	b.ReportMetric(float64(applying)/writes, "ns/apply")
	b.ReportMetric(float64(saving)/writes, "ns/save")
	b.ReportMetric(float64(sorting)/writes, "ns/sort")
}
