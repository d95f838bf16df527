package lease

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/wire"
)

// checkCounts compares what deals go by with a session's records.
func (c *testCell) checkCounts(s *session) {
	unwritten, wanted := 0, 0
	s.records.Ascend(func(r *record) bool {
		if r.unwritten() {
			unwritten++
		}
		if awaited(r) {
			require.True(c.t, s.wanted.Has(r), r.key)
			wanted++
		}
		return true
	})
	require.Equal(c.t, unwritten, s.unwritten)
	if s.wanted != nil {
		require.Equal(c.t, wanted, s.wanted.Len())
	}
}

func standByAt(session uint64, site string, capacity uint32) *wire.Operation {
	operation := standBy(session, capacity)
	operation.GetAttach().Controller.Site = site
	return operation
}

func paced(window uint32, sessions ...uint64) *wire.Deal {
	named := deal(sessions...)
	named.Window = window
	return named
}

// takeUp has a session write up to so many of its unwritten records.
func (c *testCell) takeUp(session uint64, most int) {
	var writes []*wire.Operation
	c.sessions[SessionID(session)].records.Ascend(func(r *record) bool {
		if r.unwritten() {
			writes = append(writes, write(&wire.Mutation{Key: r.key, Fence: uint64(r.fence), Sequence: 1}))
		}
		return len(writes) < most
	})
	c.all(writes...)
}

func TestAPacedBurstGoesToThoseWhoTakeItUp(t *testing.T) {
	const records, window = 6000, 600
	for name, sites := range map[string][]string{"a slow site": {"a", "b", "c"}, "a slow controller at a quick site": {"a", "a", "b"}} {
		t.Run(name, func(t *testing.T) {
			c := newCell(t)
			c.fill(records, 0)
			c.all(standByAt(2, sites[0], records), standByAt(3, sites[1], records), standByAt(4, sites[2], records))
			c.command(&wire.Command{Expire: c.expiry(1), Deal: paced(window, 2, 3, 4)})
			for rounds := 0; c.ofEndedSessions() > 0; rounds++ {
				require.Less(t, rounds, 20)
				require.Equal(t, window, c.Unwritten())
				c.takeUp(2, 20)
				c.takeUp(3, records)
				c.takeUp(4, records)
				c.restart()
				c.command(&wire.Command{Deal: paced(window, 2, 3, 4)})
			}
			require.Equal(t, records, c.held(2)+c.held(3)+c.held(4))
			require.Less(t, c.held(2), records/10)
		})
	}
}

func TestWantedRecordsPassAFullWindow(t *testing.T) {
	c := newCell(t)
	c.fill(1000, 0)
	c.ok(standBy(2, 1000))
	c.expect(wire.Code_QUEUED, acquire(3, "h/00999"))
	c.command(&wire.Command{Expire: c.expiry(1), Deal: paced(200, 2)})
	require.Equal(t, []int{200, 1}, []int{c.held(2), c.held(3)})
	require.Less(t, c.read("h/00999").Fence, c.read("h/00000").Fence, "a waiter is served first")

	require.NotZero(t, c.take(3, "h/00998"), "an acquire waits for no deal")

	require.Empty(t, c.TakeAsked())
	c.read("h/00997")
	next := paced(200, 2)
	next.First = c.TakeAsked()
	c.command(&wire.Command{Deal: next})
	require.Equal(t, "c@site", c.read("h/00997").Owner)
	require.Equal(t, 201, c.held(2))
}

func TestAWantedRecordBringsItsBundle(t *testing.T) {
	c := newCell(t)
	c.fill(1000, 4)
	c.ok(standBy(2, 1000))
	c.command(&wire.Command{Expire: c.expiry(1), Deal: paced(200, 2)})
	next := paced(200, 2)
	next.First = []string{"h/00997", "h/00998", "h/00000", "h/none", ""}
	c.command(&wire.Command{Deal: next})
	require.Equal(t, 204, c.held(2))
	require.Equal(t, "c@site", c.read("h/00999").Owner)
}

func TestRecordsStayNearTheirLastOwnerWhileThereIsRoom(t *testing.T) {
	for _, bundle := range []int{0, 4} {
		t.Run(fmt.Sprint("bundles of ", bundle), func(t *testing.T) {
			c := newCell(t)
			c.fill(100, bundle)
			c.all(standByAt(2, "beside the leader", 100), standByAt(3, "neighbour", 40), standByAt(4, "site", 20))
			c.command(&wire.Command{Expire: c.expiry(1)})
			c.restart()
			named := deal(2, 3, 4)
			named.Heirs[1].Tier, named.Heirs[2].Tier = 16, 17
			named.Vicinities = []*wire.Deal_Vicinity{{Owners: []uint64{1}, Sites: []string{"site"}, Heirs: []uint64{3, 4}}}
			c.command(&wire.Command{Deal: named})
			require.Equal(t, []int{40, 40, 20}, []int{c.held(2), c.held(3), c.held(4)})
		})
	}
}

func TestTheOwnersSiteComesFirstExceptInAPacedBurst(t *testing.T) {
	for window, atSite := range map[uint32]int{0: 400, 400: 200} {
		c := newCell(t)
		c.fill(400, 0)
		c.all(standByAt(3, "neighbour", 400), standByAt(4, "site", 400))
		named := paced(window, 3, 4)
		named.Vicinities = []*wire.Deal_Vicinity{{Owners: []uint64{1}, Sites: []string{"site"}, Heirs: []uint64{3, 4}}}
		c.command(&wire.Command{Expire: c.expiry(1), Deal: named})
		require.InDelta(t, atSite, c.held(4), 8)
	}
}

func TestADealOfFormat7HasNoWindow(t *testing.T) {
	c := newCell(t)
	c.SetFormat(replica.Format070)
	c.fill(400, 0)
	c.ok(standBy(2, 400))
	c.command(&wire.Command{Expire: c.expiry(1), Deal: paced(200, 2)})
	require.Equal(t, 400, c.held(2))
}

func TestBusyRecordsGoBeforeIdleOnes(t *testing.T) {
	c := newCell(t)
	c.fill(1000, 0)
	for key, writes := range map[string]uint64{"h/00900": 2, "h/00901": 30, "h/00902": 50, "h/00903": 40} {
		c.ok(write(&wire.Mutation{Key: key, Fence: c.read(key).Fence, Sequence: writes}))
	}
	c.ok(standBy(2, 1000))
	named := paced(200, 2)
	named.Busiest = 2
	c.command(&wire.Command{Expire: c.expiry(1), Deal: named})
	require.Equal(t, 200, c.held(2))
	for key, dealt := range map[string]bool{"h/00900": false, "h/00901": false, "h/00902": true, "h/00903": true} {
		require.Equal(t, dealt, c.records.find(key).held(), key)
	}
}

func TestGrantsLieOnceTheyAreDeliveredAndNotWritten(t *testing.T) {
	c := newCell(t)
	c.fill(1000, 0)
	heir := c.all(standByAt(2, "a", 1000), standByAt(3, "b", 1000), standByAt(4, "c", 1000))[0]
	c.BeginUptake()
	c.command(&wire.Command{Expire: c.expiry(1), Deal: paced(300, 2, 3, 4)})
	page, _ := c.streamed(2, heir.Attachment, 0)
	require.True(t, page.HoldsBack)
	c.takeUp(3, 50)
	for _, session := range []uint64{2, 3} {
		c.ok(&wire.Operation{Session: session, Kind: &wire.Operation_Attach{Attach: &wire.Attach{Controller: controller(session), Heard: 1}}})
	}
	unwritten := map[string]int{"a": c.held(2), "b": c.held(3) - 50, "c": c.held(4)}
	require.Equal(t, Uptake{Written: 50, WrittenAt: map[string]int{"b": 50}, Lying: c.held(2), UnwrittenAt: unwritten}, c.Uptake())

	c.command(&wire.Command{Deal: deal(2, 3, 4)})
	page, _ = c.streamed(2, heir.Attachment, 0)
	require.False(t, page.HoldsBack)
	c.BeginUptake()
	require.Equal(t, Uptake{WrittenAt: map[string]int{}, Earlier: 950, UnwrittenAt: map[string]int{}}, c.Uptake())
}

func TestHeirsAreFilledByTheirWeights(t *testing.T) {
	c := newCell(t)
	c.fill(400, 0)
	c.all(standBy(2, 400), standBy(3, 400))
	named := deal(2, 3)
	named.Heirs[0].Weight, named.Heirs[1].Weight = 30, 10
	c.command(&wire.Command{Expire: c.expiry(1), Deal: named})
	require.InDelta(t, 300, c.held(2), 8)
}

func TestAWindowGrowsByTheWritesThatOvertakeItsDeal(t *testing.T) {
	c := newCell(t)
	c.fill(1000, 0)
	c.ok(standBy(2, 1000))
	c.command(&wire.Command{Expire: c.expiry(1), Deal: paced(200, 2)})
	next := paced(200, 2)
	next.Outstanding = uint32(c.Outstanding())
	c.takeUp(2, 150)
	c.command(&wire.Command{Deal: next})
	c.command(&wire.Command{Deal: next})
	require.Equal(t, 350, c.Unwritten())
}

func TestAWaitersGrantIsPushedFirstAndApartFromItsInheritance(t *testing.T) {
	c := newCell(t)
	c.fill(1000, 0)
	waiter := c.all(standBy(2, 1000), standBy(3, 1000), acquire(3, "h/00999"))[1]
	c.Changed()
	c.command(&wire.Command{Expire: c.expiry(1), Deal: paced(200, 2, 3)})
	require.Equal(t, sessionTopic(3), c.Changed()[0])
	page, _ := c.streamed(3, waiter.Attachment, 0)
	require.Len(t, page.Grants, 1)
	require.True(t, page.More)
	page, _ = c.streamed(3, waiter.Attachment, page.Position)
	require.Len(t, page.Grants, c.held(3)-1)
}

// An ended session that has lost its last record stays listed until the next deal, but not across a restart.
func TestARestartDoesNotChangeWhichRecordsAreScanned(t *testing.T) {
	c := newCell(t)
	c.fill(10, 0)
	c.take(2, "h/other")
	c.command(&wire.Command{Expire: append(c.expiry(1), c.expiry(2)...)})
	c.take(3, "h/other")
	scanned := func() (count int) {
		c.scanEnded(8, func(*record) { count++ })
		return count
	}
	before := scanned()
	c.restart()
	require.Equal(t, before, scanned())
}
