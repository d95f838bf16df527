package pipeline_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/shared/pipeline"
)

// slowCell saves 50 small writes a second, in order.
type slowCell struct {
	*session
	taken []attempt
}

type outcomes struct {
	saved, refused, shed int
	longest              time.Duration
}

func (c *slowCell) run(period time.Duration, perSecond int) (o outcomes) {
	const step, credit = 100 * time.Millisecond, 256 << 10
	for until := c.now.Add(period); c.now.Before(until); c.now = c.now.Add(step) {
		for range perSecond / 10 {
			if c.Overloaded("east", c.now) {
				o.refused++
			} else {
				c.write("east", 1, 1<<10)
			}
		}
		for _, shed := range c.Shed(c.now) {
			c.End(shed, pipeline.Unanswered)
			o.shed++
		}
		sent, _ := c.send()
		c.taken = append(c.taken, sent...)
		for _, a := range c.taken[:min(5, len(c.taken))] {
			c.answer(a, pipeline.Decided, credit)
			o.saved++
			o.longest = max(o.longest, limits.RequestTimeout-a.Deadline.Sub(c.now))
		}
		c.taken = c.taken[min(5, len(c.taken)):]
	}
	return o
}

func TestASlowCellSavesAllThatItCanAndMostOfTheRestIsRefusedAtOnce(t *testing.T) {
	c := &slowCell{session: newSession()}
	c.run(20*time.Second, 200)
	overload := c.run(20*time.Second, 200)
	require.Equal(t, 20*50, overload.saved)
	require.Greater(t, overload.refused, 4*overload.shed)
	require.Less(t, overload.longest, limits.RequestTimeout/2)

	c.run(10*time.Second, 20)
	after := c.run(10*time.Second, 40)
	require.Equal(t, outcomes{saved: 400}, after)
}

func TestABacklogThatCanBeServedInTimeIsNotRefused(t *testing.T) {
	c := &slowCell{session: newSession()}
	c.write("east", 450, 1<<10)
	o := c.run(time.Minute, 40)
	require.Zero(t, o.refused+o.shed)
}
