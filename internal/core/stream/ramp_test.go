package stream

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyALeaderThatStaysStarvedHasWritesRefusedWithTimeLeft(t *testing.T) {
	at := func(second int) time.Time { return time.Unix(int64(1000+second), 0) }
	for name, test := range map[string]struct {
		// answers has when each frame was sent and answered. The write has waited from second 0 to the last.
		answers          [][2]int
		starved, refused bool
	}{
		"one stall":                  {answers: [][2]int{{0, 4}}, starved: true},
		"one stall of two frames":    {answers: [][2]int{{0, 5}, {1, 5}}, starved: true},
		"slow disks":                 {answers: [][2]int{{0, 4}, {4, 8}}},
		"quick again":                {answers: [][2]int{{0, 4}, {4, 8}, {8, 8}}, starved: true},
		"slow and starved":           {answers: [][2]int{{0, 4}, {4, 8}}, starved: true, refused: true},
		"a quarter of its time left": {answers: [][2]int{{11, 11}}, refused: true},
	} {
		c, g := &Caller{}, &groupState{}
		g.stream.ramp.begin()
		g.stream.window, g.queue.weight = firstWindow, 2*leastRamp
		for _, answer := range test.answers {
			c.now = at(answer[1])
			g.stream.ramp.measure(at(answer[0]), c.now)
		}
		if test.starved {
			g.starvedAt = c.now
		}
		write := &Operation{Body: aWrite(2, 100), Deadline: at(14), submittedAt: at(0), class: ordinary}
		require.Equal(t, test.refused, c.tooLate(g, write), name)
	}
}
