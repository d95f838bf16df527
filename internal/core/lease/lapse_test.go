package lease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/wire"
)

func TestALapseCountsOnlyInItsRound(t *testing.T) {
	const silence = 3 * time.Second
	note := func(c *testCell, named []*wire.SessionRound) {
		named[0].SilentMs = uint32(silence.Milliseconds())
		c.command(&wire.Command{Lapsing: named})
	}
	keep := func(c *testCell) { c.command(&wire.Command{Keep: c.expiry(1)}) }
	for name, test := range map[string]struct {
		act    func(*testCell)
		counts bool
	}{
		"noted":           {func(c *testCell) { note(c, c.expiry(1)) }, true},
		"not noted":       {func(*testCell) {}, false},
		"kept afterwards": {func(c *testCell) { note(c, c.expiry(1)); keep(c) }, false},
		"kept before":     {func(c *testCell) { named := c.expiry(1); keep(c); note(c, named) }, false},
		"all kept":        {func(c *testCell) { note(c, c.expiry(1)); c.command(&wire.Command{KeepAll: true}) }, false},
		"other voters":    {func(c *testCell) { note(c, c.expiry(1)); c.last++; c.VotersChanged(c.last) }, false},
	} {
		c := newCell(t)
		c.Unheard = func(SessionID) time.Duration { return time.Hour }
		c.take(1, "h/1")
		c.Now = time.Hour
		test.act(c)
		c.Now += 2 * time.Second
		c.ok(moveStep(wire.MoveStep_FREEZE, 1, nil))
		c.last++
		c.VotersChanged(c.last)
		session, _ := c.Session(1)
		carried := time.Duration(c.exportAfter("h", time.Second).Silent[0].SilentMs) * time.Millisecond
		if test.counts {
			require.Equal(t, Lapse{c.last, time.Hour - silence}, session.Lapse, name)
			require.Equal(t, silence+3*time.Second, carried, name)
		} else {
			require.NotEqual(t, c.last, session.Lapse.VotersIndex, name)
			require.Equal(t, time.Second, carried, name)
		}
	}
}
