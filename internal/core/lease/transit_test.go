package lease

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/wire"
)

func drainByName(name string, undo bool) *wire.Operation {
	return &wire.Operation{Kind: &wire.Operation_Drain{Drain: &wire.Drain{Controller: name, Undo: undo}}}
}

// inheritedChain has session 2 inherit the chain, which fills it.
func inheritedChain(t *testing.T) *testCell {
	c := chainCell(t)
	c.ok(standBy(2, 3))
	c.command(&wire.Command{Expire: c.expiry(1), Deal: deal(2)})
	return c
}

func TestAMoveCarriesADrainAndItsSuccessor(t *testing.T) {
	for _, recalled := range []bool{false, true} {
		old, next := chainCell(t), emptyCell(t)
		attachment := old.ok(standBy(4, 0)).Attachment
		if old.ok(drainTo(1, 4, true)); recalled {
			old.planAndRecall(10)
		}
		old.moveTo(next, 1)
		told, _ := old.streamed(4, attachment, 0)
		require.Len(t, told.Grants, 1, "the successor does not follow the home")
		next.planAndRecall(10)
		require.True(t, next.records.find(chain[0]).recalled)
		next.letGo(chain...)
		next.chainIsAt("e@site")
	}
}

func TestAMoveRevivesNoDrainThatWasUndone(t *testing.T) {
	old, next := chainCell(t), emptyCell(t)
	old.ok(drainByName("b", false))
	next.all(standBy(1, 0), drainByName("b", true))
	old.moveTo(next, 1)
	require.False(t, next.sessions[1].Draining)
}

func TestCapacityMovesWithTheRecordsThatFillIt(t *testing.T) {
	old, next := inheritedChain(t), emptyCell(t)
	next.ok(standBy(2, 5))
	old.moveTo(next, 1)
	require.Zero(t, old.sessions[2].room())
	require.Equal(t, 5, next.sessions[2].room())
}

func TestASessionIsNotIdleUntilItHasHeardOfAMove(t *testing.T) {
	c := chainCell(t)
	leave := func() *wire.Detach {
		return &wire.Detach{Attachment: c.sessions[1].Attachment, IfIdle: true, Delivered: c.sessions[1].Newest}
	}
	before := leave()
	c.ok(moveStep(wire.MoveStep_FREEZE, 1, nil))
	c.expect(wire.Code_HELD, &wire.Operation{Session: 1, Kind: &wire.Operation_Detach{Detach: before}})
	c.ok(&wire.Operation{Session: 1, Kind: &wire.Operation_Detach{Detach: leave()}})
}

func TestOnlyAnArrivingOwnerGetsANewTimer(t *testing.T) {
	old, next := newCell(t), emptyCell(t)
	old.all(acquire(1, "h/a"), acquire(2, "h/a"))
	next.ok(&wire.Operation{Kind: &wire.Operation_AddHome{AddHome: &wire.AddHome{Home: "g"}}})
	next.all(acquire(1, "g/1"), acquire(2, "g/2"))
	owner, waiter := next.expiry(1), next.expiry(2)
	old.moveTo(next, 1)
	require.NotEqual(t, owner[0].Round, next.expiry(1)[0].Round)
	require.Equal(t, waiter[0].Round, next.expiry(2)[0].Round)
}

func TestGrantsThatAMoveOvertookAreMadeAgain(t *testing.T) {
	for _, used := range []bool{false, true} {
		old, next := inheritedChain(t), emptyCell(t)
		if used {
			old.ok(write(&wire.Mutation{Key: chain[1], Fence: old.read(chain[1]).Fence, Sequence: 1}))
		}
		old.moveTo(next, 1)
		told, _ := next.ask(&wire.Query{Kind: &wire.Query_Stream{Stream: &wire.StreamQuery{Session: 2, BriefRepeats: true}}})
		require.Equal(t, "chain", told.Grants[0].Bundle)
		require.EqualValues(t, 1, told.Grants[0].Epoch)
		first := told.Grants[0]
		next.ok(release(2, &wire.Release{
			Key: first.Key, Fence: first.Fence, BundleFences: []uint64{told.Grants[1].Fence, told.Grants[2].Fence}, ToPool: true, Unseen: true,
		}))
		if used {
			next.chainIsAt("")
			continue
		}
		again, _ := next.streamed(2, told.Index, told.Position)
		require.Len(t, again.Grants, len(chain))
		require.False(t, again.Grants[0].Repeated)
		require.Greater(t, again.Grants[0].Fence, told.Grants[2].Fence)
		require.Equal(t, len(chain), next.sessions[2].inherited)
	}
}

func offDuty(undo bool) *wire.Operation {
	return &wire.Operation{Kind: &wire.Operation_Drain{Drain: &wire.Drain{Site: "site", OffDuty: true, Undo: undo}}}
}

func TestASiteBackOnDutyEndsOnlyItsOwnDrains(t *testing.T) {
	c := newCell(t)
	sites := func() []string {
		answer, _ := c.ask(&wire.Query{Kind: &wire.Query_Stats{Stats: &wire.StatsQuery{}}})
		return answer.Stats.OffDuty
	}
	c.all(standBy(1, 1), standBy(2, 1), standBy(4, 1))
	c.all(drainByName("b", false), offDuty(false), drainTo(2, 0, false))
	c.restart()
	require.True(t, c.sessions[4].Draining)
	require.Equal(t, []string{"site"}, sites(), "what the next leader finds")
	c.ok(offDuty(true))
	require.True(t, c.sessions[1].Draining, "drained by name before")
	require.True(t, c.sessions[2].Draining, "by its own wish since")
	require.False(t, c.sessions[4].Draining)
	require.Empty(t, sites())
}

func TestAMoveTellsADrainByNameFromASiteOffDuty(t *testing.T) {
	for _, named := range []bool{false, true} {
		old, next := chainCell(t), emptyCell(t)
		if old.ok(offDuty(false)); named {
			old.ok(drainByName("b", false))
		}
		next.all(standBy(1, 0), offDuty(false))
		old.moveTo(next, 1)
		next.ok(offDuty(true))
		require.Equal(t, named, next.sessions[1].Draining)
	}
}

func TestAMoveCarriesTheSilenceOfOwners(t *testing.T) {
	old, next := newCell(t), emptyCell(t)
	old.all(acquire(1, "h/heard"), acquire(2, "h/silent"), acquire(3, "h/long silent"), acquire(4, "h/known"))
	most := 5 * time.Second
	old.heard.pack = func(s Session, _ bool) Permits { return Permits{Spent: min(time.Duration(s.ID-1)*3*time.Second, most)} }
	next.ok(standBy(4, 0))
	old.ok(moveStep(wire.MoveStep_FREEZE, 1, nil))
	next.ok(moveStep(wire.MoveStep_INSTALL, 1, old.firstPage("h")))
	require.Equal(t, []time.Duration{0, 3 * time.Second, 5 * time.Second, 5 * time.Second}, next.spent())
	require.Equal(t, []SessionID{1, 3, 2}, next.heard.byHomes)

	t.Log("the page was long on its way, and its end is repeated")
	most = 8 * time.Second
	next.ok(moveStep(wire.MoveStep_INSTALL, 1, &wire.ExportPage{After: "h/z", Silent: old.firstPage("h").Silent}))
	require.Equal(t, []time.Duration{0, 3 * time.Second, 6 * time.Second, 8 * time.Second}, next.spent())
}

// firstPage returns a home's first page.
func (c *testCell) firstPage(home string) *wire.ExportPage {
	answer, _ := c.ask(&wire.Query{Kind: &wire.Query_Export{Export: &wire.ExportQuery{Home: home}}})
	return answer.Page
}

// spent lists the silence that each session has brought with each home.
func (c *testCell) spent() (spent []time.Duration) {
	c.Sessions(func(session Session) bool {
		for _, arrival := range c.heard.arrivals[session.ID] {
			spent = append(spent, arrival.Spent)
		}
		return true
	})
	return spent
}

func TestEachHomeThatArrivesCarriesItsOwnSilence(t *testing.T) {
	old, next := newCell(t), emptyCell(t)
	var want []time.Duration
	for i := range 64 {
		home, frozen := fmt.Sprint("h", i), time.Duration(i)*100*time.Millisecond
		old.ok(&wire.Operation{Kind: &wire.Operation_AddHome{AddHome: &wire.AddHome{Home: home}}})
		old.take(1, home+"/1")
		freeze := moveStep(wire.MoveStep_FREEZE, 1, nil)
		freeze.GetMove().Home = home
		old.ok(freeze)
		old.heard.pack = func(Session, bool) Permits { return Permits{Spent: frozen} }
		install := moveStep(wire.MoveStep_INSTALL, 1, old.firstPage(home))
		install.GetMove().Home = home
		next.ok(install)
		want = append(want, frozen)
	}
	require.Equal(t, want, next.spent())
}

func TestAnOwnerThatExpiresInAMoveThatIsCalledOffGetsNoNewTTL(t *testing.T) {
	c, thaw := chainCell(t), moveStep(wire.MoveStep_THAW, 1, nil)
	c.heard.pack = func(_ Session, attached bool) Permits {
		return Permits{Spent: map[bool]time.Duration{false: 8 * time.Second}[attached]}
	}
	c.ok(moveStep(wire.MoveStep_FREEZE, 1, nil))
	c.command(&wire.Command{Expire: c.expiry(1)})
	c.ok(thaw)
	require.Equal(t, 8*time.Second, c.heard.arrivals[1][0].Spent)
}

func TestAMoveCarriesTheSilenceOfWaitersToo(t *testing.T) {
	old, next := newCell(t), emptyCell(t)
	old.all(acquire(1, "h/1"), acquire(2, "h/1"))
	old.heard.pack = func(s Session, _ bool) Permits { return Permits{Spent: time.Duration(s.ID-1) * 5 * time.Second} }
	old.ok(moveStep(wire.MoveStep_FREEZE, 1, nil))
	next.ok(moveStep(wire.MoveStep_INSTALL, 1, old.firstPage("h")))
	require.Equal(t, []time.Duration{0, 5 * time.Second}, next.spent())
}
