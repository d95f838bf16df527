package lease

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/wire"
)

func TestADrainByNameOutlastsItsSessions(t *testing.T) {
	c := chainCell(t)
	c.all(standBy(2, 3), drainByName("c", false))
	c.command(&wire.Command{Expire: c.expiry(2)})
	c.restart()
	c.all(standBy(2, 3), offDuty(false), offDuty(true))
	c.command(&wire.Command{Expire: c.expiry(1), Deal: deal(2)})
	c.chainIsAt("")
	c.ok(drainByName("c", true))
	c.command(&wire.Command{Deal: deal(2)})
	c.chainIsAt("c@site")
	require.Empty(t, c.saved.Drains)
}

func TestSavedDrainsSayOfANewSessionWhatBecameOfAnOldOne(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := newCell(t)
		for session := range uint64(4) {
			attach := standBy(session+1, 1)
			described := attach.GetAttach().Controller
			described.Name, described.Site = fmt.Sprint("n", session%2), fmt.Sprint("s", session/2)
			c.ok(attach)
		}
		scopes := [][2]string{{"n0"}, {"n1"}, {"n0@s0"}, {"n1@s0"}, {"n1@s1"}, {"", "s0"}, {"", "s1"}}
		want := map[*session]bool{}
		for range 20 {
			named := rapid.SampledFrom(scopes).Draw(t, "scope")
			drain := &wire.Drain{Controller: named[0], Site: named[1], Undo: rapid.Bool().Draw(t, "undo")}
			c.ok(&wire.Operation{Kind: &wire.Operation_Drain{Drain: drain}})
			for _, attached := range c.attached {
				if New().drained(drain)(attached.Controller) {
					want[attached] = !drain.Undo
				}
				require.Equal(t, want[attached], c.keptDrained(attached.Controller), attached.name)
				require.Equal(t, want[attached], attached.Draining, attached.name)
			}
			require.LessOrEqual(t, len(c.saved.Drains), len(scopes))
		}
	})
}

func TestANewCellTakesOverDrainsUnlessItHasHadALaterWord(t *testing.T) {
	old := newCell(t)
	old.all(drainByName("c", false), drainByName("d", false), drainByName("d@site", true))
	answer, _ := old.ask(&wire.Query{Kind: &wire.Query_Stats{Stats: &wire.StatsQuery{Drains: true}}})
	copied := func() *wire.Operation {
		return &wire.Operation{Kind: &wire.Operation_CopyDrains{CopyDrains: &wire.CopyDrains{Drains: answer.Stats.Drains}}}
	}
	founded := emptyCell(t)
	founded.ok(copied())
	founded.all(standBy(2, 3), standBy(3, 3))
	require.Equal(t, []bool{true, false}, []bool{founded.sessions[2].Draining, founded.sessions[3].Draining})

	founded.ok(drainByName("c", true))
	founded.restart()
	founded.ok(copied())
	require.False(t, founded.sessions[2].Draining, "a late copy")
}

func TestASiteStaysOffDutyForLaterAttachments(t *testing.T) {
	c := chainCell(t)
	c.command(&wire.Command{Expire: c.expiry(1), Deal: deal()})
	c.ok(offDuty(false))
	c.restart()
	for _, step := range []*wire.Operation{standBy(1, 3), drainByName("b", true)} {
		c.ok(step)
		c.command(&wire.Command{Recalls: c.PlanRecalls(10, anyone, anyone), Deal: deal(1)})
		c.chainIsAt("")
	}
	c.ok(offDuty(true))
	c.command(&wire.Command{Deal: deal(1)})
	c.chainIsAt("b@site")
	require.Empty(t, c.saved.OffDuty)
}

func TestAMapFromBeforeAnOrderDoesNotReverseIt(t *testing.T) {
	c := chainCell(t)
	byMap := func(undo bool) *wire.Operation {
		answer, _ := c.ask(&wire.Query{Kind: &wire.Query_Stats{Stats: &wire.StatsQuery{}}})
		operation := offDuty(undo)
		operation.GetDrain().BeforeOrder = answer.Stats.DutyOrders + 1
		return operation
	}
	for _, undo := range []bool{false, true} {
		stale := byMap(!undo)
		c.ok(offDuty(undo))
		c.restart()
		c.command(&wire.Command{Operations: []*wire.Operation{stale}})
		require.Equal(t, !undo, c.sessions[1].Draining)
	}
	c.ok(byMap(false))
	require.True(t, c.sessions[1].Draining, "a drain that the cell has missed")
}

func TestALateAttemptOfADrainDoesNotReverseItsUndoing(t *testing.T) {
	attempt := func(number uint32) *wire.Operation {
		operation := drainByName("c", false)
		operation.GetDrain().Call, operation.GetDrain().Attempt = 7, number
		return operation
	}
	c := newCell(t)
	c.ok(attempt(1))
	c.ok(attempt(1))
	c.ok(drainByName("c", true))
	c.restart()
	c.expect(wire.Code_CANCELLED, attempt(0))
	c.ok(standBy(2, 1))
	require.False(t, c.sessions[2].Draining)
}

func TestAnInheritedRecordJoinsThePoolOfAChosenSuccessor(t *testing.T) {
	for format, want := range map[replica.Format]string{replica.Format040: "pool", replica.CurrentFormat: "next"} {
		c := newCell(t)
		c.SetFormat(format)
		c.take(2, "h/1")
		c.ok(standBy(1, 10))
		c.command(&wire.Command{Expire: c.expiry(2), Deal: deal(1)})
		successor := standBy(3, 0)
		successor.GetAttach().Controller.Pool = "next"
		c.all(successor, drainTo(1, 3, true))
		c.planAndRecall(10)
		c.letGo("h/1")
		require.Equal(t, []string{"d@site", want}, []string{c.read("h/1").Owner, c.read("h/1").Pool})
	}
}

func TestNothingFailsBackToASessionWhoseOwnSiteIsOffDuty(t *testing.T) {
	c := newCell(t)
	c.take(1, "h/a")
	c.command(&wire.Command{Expire: c.expiry(1), Deal: deal()})
	away := standBy(27, 0)
	described := away.GetAttach().Controller
	described.Site, described.OwnSite = "neighbour", described.Site
	c.ok(away)
	for undo, recalls := range []int{0, 1} {
		c.ok(&wire.Operation{Kind: &wire.Operation_Drain{Drain: &wire.Drain{Site: "site", OffDuty: true, Undo: undo == 1}}})
		require.Len(t, c.PlanRecalls(10, anyone, anyone), recalls)
	}
}

func TestNothingFailsBackToADrainedControllerThatOpensElsewhere(t *testing.T) {
	for _, drain := range []*wire.Drain{{Site: "site"}, {Controller: "b@site"}} {
		c := newCell(t)
		c.take(1, "h/a")
		c.command(&wire.Command{Expire: c.expiry(1), Deal: deal()})
		away := standBy(27, 0)
		described := away.GetAttach().Controller
		described.Site, described.OwnSite = "neighbour", described.Site
		c.ok(away)
		for undo, recalls := range []int{0, 1} {
			drain.Undo = undo == 1
			c.ok(&wire.Operation{Kind: &wire.Operation_Drain{Drain: drain}})
			require.Len(t, c.PlanRecalls(10, anyone, anyone), recalls, drain)
		}
	}
}
