package route_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/net/transport/transporttest"
)

const door = "r0-s3"

func TestAnIntroducedCallerGoesThroughItsDoorUntilItIsConnected(t *testing.T) {
	withFleet(t, func(f *fleet) {
		f.hub.Drop(func(m transporttest.Message) bool { return m.From == self && m.To != door })
		f.Introduce(cell, route.Sighting{Leader: oldLeader, Term: 1, Applied: 100})
		started := time.Now()
		require.NoError(t, f.write(1).err)
		require.Zero(t, time.Since(started))
		require.Equal(t, []any{door, oldLeader, uint64(100)}, []any{f.seen[0].from, f.seen[0].site, f.seen[0].Since})
	})
	withFleet(t, func(f *fleet) {
		f.Introduce(cell, route.Sighting{Leader: oldLeader, Term: 1, Applied: 100})
		require.NoError(t, f.write(1).err)
		time.Sleep(time.Millisecond)
		f.Introduce(cell, route.Sighting{Leader: newLeader, Term: 1, Applied: 1})
		require.NoError(t, f.write(2).err)
		require.Equal(t, []string{self, oldLeader}, []string{f.seen[1].from, f.seen[1].site})
	})
}

func TestADeadDoorCostsOnlyTime(t *testing.T) {
	withFleet(t, func(f *fleet) {
		f.hub.Leave(door)
		f.Introduce(cell, route.Sighting{Leader: oldLeader, Term: 1, Applied: 100})
		started := time.Now()
		require.NoError(t, f.write(1).err)
		require.Less(t, time.Since(started), 2*time.Second)
		require.Equal(t, self, f.seen[0].from)
	})
}
