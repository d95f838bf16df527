package lease

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

func TestAShortCellRefusesOnlyGrowth(t *testing.T) {
	const large, ok, full = 2 * smallValueBytes, wire.Code_OK, wire.Code_FULL
	for name, test := range map[string]struct {
		shortage                   *wire.Shortage
		create, growSmall, growBig wire.Code
	}{
		"nothing":   {&wire.Shortage{}, ok, ok, ok},
		"low disk":  {&wire.Shortage{Disk: wire.Shortage_LOW}, ok, ok, full},
		"full disk": {&wire.Shortage{Disk: wire.Shortage_FULL}, full, full, full},
		"memory":    {&wire.Shortage{Memory: true}, full, ok, ok},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCell(t)
			fences := map[string]uint64{"h/big": c.take(1, "h/big"), "h/small": c.take(1, "h/small")}
			put := func(key string, bytes int) *wire.Mutation {
				return &wire.Mutation{Key: key, Fence: fences[key], Value: make([]byte, bytes)}
			}
			c.ok(write(put("h/big", large), put("h/small", 1)))
			c.command(&wire.Command{Shortage: test.shortage})
			c.restart()

			c.expect(test.create, acquire(1, "h/new"))
			c.expect(test.growSmall, write(put("h/small", 2)))
			c.expect(test.growBig, write(put("h/big", large+1)))
			c.ok(write(put("h/big", large)))
			c.ok(write(put("h/big", 1), put("h/small", large-1)))
			c.ok(release(1, &wire.Release{Key: "h/big", Fence: fences["h/big"]}))
			c.ok(write(&wire.Mutation{Key: "h/big", Fence: c.take(2, "h/big"), Delete: true}))

			c.command(&wire.Command{Shortage: &wire.Shortage{}})
			c.ok(write(put("h/small", 2*large)))
			c.ok(acquire(1, "h/later"))
		})
	}
}

func TestSizesSurviveRestartsAndTheRecordsOfOldReleases(t *testing.T) {
	c := newCell(t)
	kept, deleted := c.take(1, "h/kept"), c.take(1, "h/deleted")
	c.ok(write(&wire.Mutation{Key: "h/kept", Fence: kept, Value: make([]byte, 700)}, &wire.Mutation{Key: "h/deleted", Fence: deleted, Value: make([]byte, 50)}))
	c.ok(write(&wire.Mutation{Key: "h/deleted", Fence: deleted, Delete: true}))
	want := sizes{keys: len("h/kept"), values: 700, notices: 1, noticeBytes: c.sessions[1].notices[0].SizeVT()}
	require.Equal(t, want, c.sizes)
	c.restart()
	require.Equal(t, want, c.sizes)

	for key, encoded := range c.memory {
		if saved := (&wire.SavedRecord{}); strings.HasPrefix(key, recordPrefix) {
			require.NoError(t, saved.UnmarshalVT(encoded))
			saved.ValueBytes = nil
			c.memory[key] = wire.Encode(saved)
		}
	}
	c.restart()
	require.Equal(t, want, c.sizes)
}

func TestEventsYieldToTheNode(t *testing.T) {
	c := newCell(t)
	fence := c.take(1, "h/1")
	for range 100 {
		c.ok(write(&wire.Mutation{Key: "h/1", Fence: fence, Value: make([]byte, 10_000)}))
	}
	room := replica.Ample(c.Use())
	c.Confine(room)
	require.Greater(t, c.Use().Events, 1_000_000)
	room.Events = 100_000
	c.Confine(room)
	require.InDelta(t, 95_000, c.Use().Events, 5_000)
}

func TestReleasedRecordsDoNotCountAgainstTheirLabel(t *testing.T) {
	c := newCell(t)
	for i := range limits.BundleRecords {
		take := acquire(1, fmt.Sprint("h/old", i))
		take.GetAcquire().Bundle = "label"
		c.ok(release(1, &wire.Release{Key: take.GetAcquire().Key, Fence: c.ok(take).Grant.Fence}))
	}
	c.restart()
	c.ok(createBundle(2, "label", "h/new"))
}

// Lots of one label merge when one session comes to hold them, and no failover may be refused for that.
func TestALabelsLimitCoversAllThatOneHeirMayGet(t *testing.T) {
	c := newCell(t)
	labelled := func(i int) *wire.Operation {
		take := acquire(uint64(1+i%2), fmt.Sprint("h/", i))
		take.GetAcquire().Bundle = "label"
		return take
	}
	for i := range limits.BundleRecords {
		c.ok(labelled(i))
	}
	c.expect(wire.Code_FULL, labelled(limits.BundleRecords))
	c.ok(standBy(4, 2*limits.BundleRecords))
	c.command(&wire.Command{Expire: append(c.expiry(1), c.expiry(2)...), Deal: deal(4)})
	require.Len(t, c.heldLot(c.records.find("h/0")), limits.BundleRecords)
}
