package lease

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

func TestAClientsReceiptDoesNotStopAHomesFounding(t *testing.T) {
	const foreseen = 1 << 50
	c := newCell(t)
	c.ok(cancel(1, "h/a", foreseen))
	// A write leaves a receipt under any ID that its session chooses.
	c.command(&wire.Command{Operations: []*wire.Operation{{Id: foreseen, Since: c.index, Kind: write(&wire.Mutation{Key: "h/a", Fence: 1}).Kind}}})
	add := &wire.Operation{Id: foreseen, Since: c.index, Kind: &wire.Operation_AddHome{AddHome: &wire.AddHome{Home: "shop"}}}
	require.Equal(t, wire.Code_OK, c.command(&wire.Command{Operations: []*wire.Operation{add}})[0].Code)
	c.ok(acquire(1, "shop/door"))
}

func TestEveryIdentityFindsAPlaceInACell(t *testing.T) {
	c, session := newCell(t), uint64(0)
	fill := func(identity string) (taken int) {
		for ; ; taken++ {
			session++
			operation := standBy(session, 0)
			if operation.Identity = identity; c.do(operation).Code == wire.Code_FULL {
				return taken
			}
		}
	}
	require.Equal(t, limits.CellSessions, fill("greedy"))
	c.restart()
	require.Zero(t, fill("greedy"))
	require.Greater(t, fill("second"), limits.CellSessions/4)
	require.Positive(t, fill("third"))
	require.Less(t, len(c.sessions), limits.CellPlaces)
}

func TestACellTakesASessionForEachRecord(t *testing.T) {
	const records = 2 * limits.CellPlaces
	c, fences := newCell(t), map[string]uint64{}
	for i := range records {
		key := fmt.Sprint("h/", i)
		fences[key] = c.take(1, key)
	}
	for session := uint64(2); c.do(standBy(session, 0)).Code == wire.Code_OK; {
		session++
	}
	require.Len(t, c.sessions, records*2/3)

	for key, fence := range fences {
		c.ok(write(&wire.Mutation{Key: key, Fence: fence, Delete: true}))
	}
	c.restart()
	c.expect(wire.Code_FULL, standBy(1<<40, 0))
	newcomer := standBy(1<<40, 0)
	newcomer.Identity = "newcomer"
	c.ok(newcomer)
}
