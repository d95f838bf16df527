package stream

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

// acquainted returns a caller that has once dealt with so many cells.
func acquainted(cells int) *Caller {
	c := New(Config{Random: rand.New(rand.NewPCG(1, 1)), Map: unchanged{}})
	c.SetTime(time.Unix(100, 0))
	for id := range group.ID(cells) {
		g := c.group(id + 1)
		g.leader, g.voters = "far", []*voter{{site: "far", slowness: &c.slowness, starvedAt: &g.starvedAt}}
	}
	c.SetTime(c.now.Add(2 * KeptFor))
	c.sweep()
	return c
}

func TestSweepsLeaveOutTheCellsThatHaveLongHadNothingToDo(t *testing.T) {
	c := acquainted(600)
	require.Empty(t, c.groups)
	require.Equal(t, "far", c.Sighting(7).Leader)

	c.Receive("far", &wire.Reply{Group: 7, Id: NoticeID, HoldUs: 1000, Leader: "near", Term: 2})
	require.Len(t, c.groups, 1, "only a sweep ends the hold")
	c.group(8)
	c.group(8)
	c.sweep()
	require.Len(t, c.groups, 2)
}

func BenchmarkSweepOfANodeThatHasReadInEveryCell(b *testing.B) {
	c := acquainted(600)
	for b.Loop() {
		c.sweep()
	}
}
