package drill

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"example.com/kestrel/internal/lab/check"
	"example.com/kestrel/internal/lab/virtual/virtualtest"
)

// lateCosts is what each node did in the calm, and in as long a time in which every answer was late.
type lateCosts struct{ calm, late map[int32]cost }

// playLateness then freezes a controller, while the answers are still late. Its records must move within 15 s, and no others.
func playLateness(t *testing.T, by time.Duration) (c lateCosts) {
	const spell = 10 * time.Second
	scenario := Scenario{Name: "lateness", Tune: withEveryRole, Victims: lastSite, Demand: someFailover, Play: func(d *Drill) {
		d.sleep(spell)
		c.calm = d.costOf(d.all(), func() { d.sleep(spell) })
		lateness := d.begin(check.Fault{Name: "every answer is late"})
		d.delayAnswers(by)
		c.late = d.costOf(d.all(), func() { d.sleep(spell) })
		victim := lastSite(d.layout)
		death := d.begin(check.Fault{Name: "a controller freezes", Silenced: victim})
		d.pauseControllers(victim)
		death.awaitFailover()
		d.resumeControllers(victim)
		death.end()
		d.delayAnswers(0)
		lateness.end()
	}}
	requirePassed(t, playVirtually(t, scenario, testOptions(t, scenario)))
	return c
}

// growth is by what factor lateness has raised a figure in the whole fleet, and at the node where it has done so most.
func (c lateCosts) growth(t *testing.T, name string, figure func(cost) float64) (fleet, node float64) {
	var calm, late float64
	for site := range c.calm {
		calm, late = calm+figure(c.calm[site]), late+figure(c.late[site])
		node = max(node, figure(c.late[site])/figure(c.calm[site]))
	}
	t.Logf("%s: %.2f times the calm's, and %.2f at one node", name, late/calm, node)
	return late / calm, node
}

func workDone(c cost) float64     { return c.Work.Seconds() }
func messagesSent(c cost) float64 { return c.Sent[""].Messages }
func renewalsSent(c cost) float64 { return c.Sent["renewal"].Messages }

func TestVirtualLatenessStartsLittleWorkAndHidesNoDeath(t *testing.T) {
	needsAllTwins(t)
	t.Parallel()
	for _, late := range []time.Duration{lateBy, 2 * lateBy, 4 * lateBy} {
		t.Run(fmt.Sprint(late), func(t *testing.T) {
			t.Parallel()
			virtualtest.Test(t, func(t *testing.T) {
				costs := playLateness(t, late)
				renewals, oneNodesRenewals := costs.growth(t, "renewals", renewalsSent)
				work, _ := costs.growth(t, "work", workDone)
				messages, _ := costs.growth(t, "messages", messagesSent)
				assert.Less(t, renewals, mostMessages)
				// Beyond these, the known issue below takes the fleet past the target.
				if late <= 2*lateBy {
					assert.Less(t, work, mostMessages)
					assert.Less(t, messages, mostMessages)
				}
				if late <= lateBy {
					assert.Less(t, oneNodesRenewals, mostMessages)
				}
			})
		})
	}
}

// This is a known issue: see journal/bugs/lateness-adds-heartbeats-and-hedges.md.
func TestVirtualLatenessStillMakesSomeNodesSendMore(t *testing.T) {
	needsAllTwins(t)
	t.Parallel()
	virtualtest.Test(t, func(t *testing.T) {
		_, node := playLateness(t, 2*lateBy).growth(t, "messages", messagesSent)
		assert.Greater(t, node, mostMessages)
	})
}
