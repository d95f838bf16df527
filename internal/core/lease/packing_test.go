package lease

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/wire"
)

func (c *testCell) createBundles(session uint64, sizes ...int) {
	for i, size := range sizes {
		label := fmt.Sprintf("%d.%d", session, i)
		var keys []string
		for j := range size {
			keys = append(keys, fmt.Sprintf("h/%s/%d", label, j))
		}
		c.expect(wire.Code_QUEUED, createBundle(session, label, keys...))
	}
}

func TestAPoolWithJustEnoughRoomTakesEveryBundle(t *testing.T) {
	for format, stranded := range map[replica.Format]int{replica.Format060: 2, replica.Format070: 0} {
		for _, first := range []*wire.Deal{deal(2, 4), deal()} {
			c := newCell(t)
			c.SetFormat(format)
			c.createBundles(1, 3, 3, 2, 2, 2)
			c.all(standBy(2, 6), standBy(4, 6))
			c.command(&wire.Command{Expire: c.expiry(1), Deal: first})
			c.command(&wire.Command{Deal: deal(2, 4)})
			require.Equal(t, stranded, c.Orphans("pool"))
		}
	}
}

// Each heir's room is the sum of a few of the bundles, so all of them fit.
func TestRandomBundlesFillTheirHeirsExactly(t *testing.T) {
	var stranding []uint64
	for seed := range uint64(300) {
		c, dice := newCell(t), rand.New(rand.NewPCG(seed, 0))
		var sizes []int
		var heirs []uint64
		for heir := range 2 + dice.Uint64N(5) {
			room := 0
			for range 1 + dice.IntN(5) {
				size := 2 + dice.IntN(7)
				sizes, room = append(sizes, size), room+size
			}
			heirs = append(heirs, 2+heir)
			c.ok(standBy(2+heir, uint32(room)))
		}
		c.createBundles(1, sizes...)
		c.command(&wire.Command{Expire: c.expiry(1), Deal: deal(heirs...)})
		if c.Orphans("pool") > 0 {
			stranding = append(stranding, seed)
		}
	}
	require.Empty(t, stranding, "%d seeds", len(stranding))
}

// A known issue. The first deal cannot know of the second, and no bundle is taken from an heir to make room.
func TestTwoFailoversStillLeaveABundleWithoutAnHeirInAPoolWithJustEnoughRoom(t *testing.T) {
	c := newCell(t)
	c.createBundles(1, 3, 3)
	c.createBundles(3, 2, 2, 2)
	c.all(standBy(2, 6), standBy(4, 6))
	c.command(&wire.Command{Expire: c.expiry(1), Deal: deal(2, 4)})
	c.command(&wire.Command{Expire: c.expiry(3), Deal: deal(2, 4)})
	require.Equal(t, 2, c.Orphans("pool"))
}
