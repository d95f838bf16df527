package lease

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/wire"
)

func (c *testCell) order(drain *wire.Drain) *wire.Result {
	return c.ok(&wire.Operation{Kind: &wire.Operation_Drain{Drain: drain}})
}

// awayStandby is a controller of "site" that had to open at "neighbour".
func awayStandby(session uint64) *wire.Operation {
	away := standBy(session, 1)
	described := away.GetAttach().Controller
	described.Site, described.OwnSite = "neighbour", described.Site
	return away
}

func TestASitesDrainIsForItsOwnControllersWhereverTheyOpened(t *testing.T) {
	for _, test := range []struct {
		drain   *wire.Drain
		drained bool
	}{
		{&wire.Drain{Site: "neighbour"}, false},
		{&wire.Drain{Site: "neighbour", OffDuty: true}, false},
		{&wire.Drain{Site: "neighbour", Sites: []string{"neighbour"}, OffDuty: true}, false},
		{&wire.Drain{Site: "site"}, true},
		{&wire.Drain{Site: "site", OffDuty: true}, true},
		{&wire.Drain{Site: "site", Sites: []string{"site"}, OffDuty: true}, true},
		{&wire.Drain{Site: "site", OffDuty: true, Retiring: true}, false},
		{&wire.Drain{Controller: "b@site"}, true},
		{&wire.Drain{Controller: "b@neighbour"}, true},
	} {
		c := newCell(t)
		c.ok(awayStandby(1))
		c.order(test.drain)
		c.ok(awayStandby(27))
		require.Equal(t, []bool{test.drained, test.drained}, []bool{c.sessions[1].Draining, c.sessions[27].Draining}, test.drain)
		test.drain.Undo = true
		c.order(test.drain)
		require.False(t, c.sessions[1].Draining || c.sessions[27].Draining, test.drain)
	}
}

func TestAStandbyThatANeighboursDrainBenchedBeforeTheUpgradeServesAgain(t *testing.T) {
	for offDuty, mend := range map[bool]func(*testCell){
		true:  func(c *testCell) { c.ok(awayStandby(1)) },
		false: func(c *testCell) { c.order(&wire.Drain{Site: "neighbour", Undo: true}) },
	} {
		c := newCell(t)
		c.SetFormat(replica.Format060)
		c.ok(awayStandby(1))
		c.order(&wire.Drain{Site: "neighbour", OffDuty: offDuty})
		require.True(t, c.sessions[1].Draining)
		c.SetFormat(replica.Format070)
		mend(c)
		require.False(t, c.sessions[1].Draining)
	}
}

func TestADrainedWaiterLetsOthersGoFirstAndKeepsItsPlace(t *testing.T) {
	for name, leave := range map[string]func(*testCell){
		"released": func(c *testCell) {
			for _, key := range chain {
				c.ok(release(1, &wire.Release{Key: key, Fence: c.read(key).Fence}))
			}
		},
		"expired": func(c *testCell) { c.expires(1) },
	} {
		t.Run(name, func(t *testing.T) {
			c := chainCell(t)
			for _, key := range chain {
				first := acquire(2, key)
				first.GetAcquire().Controller.Site = "drained"
				c.all(first, acquire(4, key))
			}
			c.order(&wire.Drain{Site: "drained", OffDuty: true})
			leave(c)
			c.chainIsAt("e@site")
			require.Equal(t, []string{"c@drained"}, c.read("h/1").Queue)
		})
	}
}

func TestAControllersOwnAcquireDoesNotStopItsFailback(t *testing.T) {
	for _, keys := range [][]string{{"h/single"}, chain} {
		for _, rival := range []bool{false, true} {
			c := chainCell(t)
			c.take(1, "h/single")
			c.ok(standBy(2, 4))
			c.command(&wire.Command{Expire: c.expiry(1), Deal: deal(2)})
			for _, key := range keys {
				if c.expect(wire.Code_QUEUED, acquire(27, key)); rival {
					c.expect(wire.Code_QUEUED, acquire(4, key))
				}
			}
			c.planAndRecall(10)
			require.Equal(t, !rival, c.records.find(keys[0]).recalled, keys)
			if !rival {
				c.letGo(keys...)
				require.Subset(t, []string{"b@site"}, c.owners(keys...))
			}
		}
	}
}

func TestASessionIsUndrainedByTheNameUnderWhichItIsListed(t *testing.T) {
	c := newCell(t)
	c.order(&wire.Drain{Controller: "b@site"})
	c.ok(awayStandby(1))
	c.order(&wire.Drain{Controller: "b@neighbour", Undo: true})
	require.False(t, c.sessions[1].Draining)
	require.True(t, c.takesBack(c.sessions[1]))
}

func TestARetirementFreesAwaySessionsWhetherADrainComesBeforeItOrAfter(t *testing.T) {
	for _, drainedAgain := range []bool{false, true} {
		c := newCell(t)
		c.ok(awayStandby(1))
		c.order(&wire.Drain{Site: "site", OffDuty: true})
		require.Equal(t, []string{"site"}, c.census(nil, &wire.Stats{}).OnlyDrained)
		c.order(&wire.Drain{Sites: []string{"site"}, OffDuty: true, Retiring: true, BeforeOrder: 2})
		if drainedAgain {
			c.order(&wire.Drain{Site: "site", OffDuty: true})
		}
		require.False(t, c.sessions[1].Draining, drainedAgain)
		require.True(t, c.takesBack(c.sessions[1]), drainedAgain)
	}
}
