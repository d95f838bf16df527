package lease

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/wire"
)

const burstRecords, burstOwners, burstHeirs = 13_000, 20, 60

// darkCell returns a cell of the reference's size, and the entries that pass its records on.
func darkCell(b *testing.B) (*testCell, [][]byte) {
	c, heirs, first := largeCell(b, burstRecords), &wire.Deal{}, &wire.Command{}
	for heir := range uint64(burstHeirs) {
		c.ok(standBy(100+heir, 1000))
		heirs.Heirs = append(heirs.Heirs, &wire.Deal_Heir{Session: 100 + heir})
	}
	for owner := range uint64(burstOwners) {
		first.Expire = append(first.Expire, c.expiry(1+owner)...)
	}
	first.Deal = heirs
	entries := [][]byte{wire.Encode(first)}
	for range burstRecords / DealRecords {
		entries = append(entries, wire.Encode(&wire.Command{Deal: heirs}))
	}
	return c, entries
}

func (c *testCell) applyAll(entries [][]byte) {
	for _, entry := range entries {
		c.last++
		c.Apply(c.last, entry, false)
	}
}

func BenchmarkBurstDeals(b *testing.B) {
	for b.Loop() {
		b.StopTimer()
		c, deals := darkCell(b)
		runtime.GC()
		b.StartTimer()
		c.applyAll(deals)
		require.Equal(b, burstRecords/burstHeirs+1, c.held(100))
	}
}

func BenchmarkBurstWrites(b *testing.B) {
	for b.Loop() {
		b.StopTimer()
		c, deals := darkCell(b)
		c.applyAll(deals)
		var entries [][]byte
		command := &wire.Command{}
		for i := range burstRecords {
			key := fmt.Sprintf("h/%07d", i*7919%burstRecords)
			operation := write(&wire.Mutation{Key: key, Fence: c.read(key).Fence, Sequence: 1, Value: make([]byte, 1024)})
			operation.Id, operation.Since = uint64(1<<40+i), c.last
			if command.Operations = append(command.Operations, operation); len(command.Operations) == 50 {
				entries, command = append(entries, wire.Encode(command)), &wire.Command{}
			}
		}
		runtime.GC()
		b.StartTimer()
		c.applyAll(entries)
		require.EqualValues(b, 1, c.read("h/0000000").Version)
	}
}

// BenchmarkBurstPushes times the pages that carry a burst's grants, from values that were read ahead.
func BenchmarkBurstPushes(b *testing.B) {
	c, deals := darkCell(b)
	for _, r := range c.recordsOf(c.homes["h"], burstRecords) {
		c.ok(write(&wire.Mutation{Key: r.key, Fence: uint64(r.fence), Value: make([]byte, 1024)}))
	}
	c.Save()
	for owner := range SessionID(burstOwners) {
		c.Preload(1+owner, burstRecords)
	}
	c.applyAll(deals)
	for b.Loop() {
		bytes := 0
		for heir := range uint64(burstHeirs) {
			page, _, _ := c.Follow(wire.Encode(&wire.Query{Kind: &wire.Query_Stream{Stream: &wire.StreamQuery{Session: 100 + heir}}}))
			bytes += len(page)
		}
		require.Greater(b, bytes, burstRecords<<10)
	}
}
