package lease

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"example.com/kestrel/internal/wire"
)

// Sessions 1 to 3 are at the sites that are drained, and 4 to 6 at others.
func TestAnEvacuationMovesEachRecordOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := newCell(t)
		pool := rapid.SampledFrom([]string{"", "pool"}).Draw(t, "pool")
		place := func(session uint64, described *wire.Controller) {
			described.Site, described.Pool = fmt.Sprint("s", session), pool
		}
		for session := uint64(1); session <= 6 && pool != ""; session++ {
			attach := standBy(session, 100)
			place(session, attach.GetAttach().Controller)
			c.ok(attach)
		}
		moves := map[string]int{}
		for lot := range rapid.IntRange(1, 8).Draw(t, "lots") {
			line := rapid.SliceOfNDistinct(rapid.Uint64Range(1, 6), 1, 4, rapid.ID).Draw(t, "owner and waiters")
			outside := slices.Max(line) > 3
			for i := range rapid.IntRange(1, 3).Draw(t, "size") {
				key := fmt.Sprint("h/", lot, "-", i)
				for _, session := range line {
					operation := acquire(session, key)
					operation.GetAcquire().Bundle = fmt.Sprint("b", lot)
					place(session, operation.GetAcquire().Controller)
					c.do(operation)
				}
				if moves[key] = 0; line[0] <= 3 && (outside || pool != "") {
					moves[key] = 1
				}
			}
		}
		c.ok(&wire.Operation{Kind: &wire.Operation_Drain{Drain: &wire.Drain{Sites: []string{"s1", "s2", "s3"}, OffDuty: true}}})
		step := func(command func()) {
			fences := map[string]Fence{}
			for key, r := range c.allRecords() {
				fences[key] = r.fence
			}
			command()
			for key, r := range c.allRecords() {
				if r.fence != fences[key] {
					moves[key]--
					require.Greater(t, r.owner.id, SessionID(3), key)
				}
			}
		}
		for range 30 {
			step(func() {
				c.command(&wire.Command{Recalls: c.PlanRecalls(2, anyone, anyone), Deal: deal(1, 2, 3, 4, 5, 6)})
			})
			if rapid.Bool().Draw(t, "restart") {
				c.restart()
			}
			for _, r := range c.recordsOf(c.homes["h"], maxRecords) {
				if r.recalled {
					step(func() {
						c.ok(release(uint64(r.owner.id), &wire.Release{Key: r.key, Fence: uint64(r.fence), ToPool: true}))
					})
				}
			}
		}
		for key, left := range moves {
			require.Zero(t, left, key)
		}
	})
}

func TestAnHeirGoesBeforeDrainedWaitersOnlyWhileItLivesAndHasRoom(t *testing.T) {
	const owner, waiter, heir = 1, 2, 3
	c := newCell(t)
	far := standBy(heir, 2)
	far.GetAttach().Controller.Site = "far"
	c.ok(far)
	fences := map[string]uint64{}
	for _, key := range []string{"h/1", "h/2", "h/3"} {
		fences[key] = c.take(owner, key)
		c.do(acquire(waiter, key))
	}
	c.ok(&wire.Operation{Kind: &wire.Operation_Drain{Drain: &wire.Drain{Sites: []string{"site"}, OffDuty: true}}})
	for range 3 {
		c.planAndRecall(10)
	}
	require.False(t, c.records.find("h/3").recalled, "the heir's room is spoken for")

	c.ok(release(owner, &wire.Release{Key: "h/1", Fence: fences["h/1"], ToPool: true}))
	require.EqualValues(t, heir, c.records.find("h/1").owner.id)
	require.Len(t, c.read("h/1").Queue, 1, "the waiter keeps its place")

	c.command(&wire.Command{Expire: c.expiry(heir)})
	c.ok(release(owner, &wire.Release{Key: "h/2", Fence: fences["h/2"], ToPool: true}))
	require.EqualValues(t, waiter, c.records.find("h/2").owner.id)
}

func retirePool(force bool) *wire.Operation {
	return &wire.Operation{Kind: &wire.Operation_RetirePool{RetirePool: &wire.RetirePool{Pool: "pool", Force: force}}}
}

func TestRetiringAPoolFreesItsOrphansAndChangesNothingElse(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := newCell(t)
		for range 10 {
			for range 15 {
				c.command(drawCommand(t, c))
			}
			if !c.homes["h"].serving() {
				continue
			}
			force := rapid.Bool().Draw(t, "force")
			refused := !force && slices.ContainsFunc(c.attached, func(s *session) bool { return s.Controller.Pool == "pool" })
			want := map[string]*wire.Record{}
			for key, r := range c.allRecords() {
				if want[key] = c.read(key); r.orphan && r.pool == "pool" && !refused && !slices.ContainsFunc(r.unownedLot(), awaited) {
					want[key].Pool = ""
				}
			}
			result := c.do(retirePool(force))
			require.Equal(t, refused, result.Code == wire.Code_HELD)
			c.restart()
			for key, record := range want {
				require.Equal(t, wire.Encode(record), wire.Encode(c.read(key)), key)
			}
			require.True(t, refused || result.Count > 0 || c.Orphans("pool") == 0)
		}
	})
}

// Otherwise a restore from a followed backup would bring the pool back.
func TestAFeedHearsThatARecordHasLeftItsRetiredPool(t *testing.T) {
	c := newCell(t)
	c.take(1, "h/1")
	c.command(&wire.Command{Expire: c.expiry(1)})
	c.command(&wire.Command{Deal: deal()})
	h := c.homes["h"]
	h.Followed = true
	before := h.events.len()
	c.all(retirePool(false), retirePool(false))
	require.Equal(t, before+1, h.events.len())
	require.Equal(t, event{kind: wire.Event_OWNER, key: "h/1", fence: c.records.find("h/1").fence, heritage: &heritage{}}, *h.events.at(before))
}

func TestALargePoolIsRetiredInStepsThatWaitForAMovingHome(t *testing.T) {
	c := newCell(t)
	for i := range DealRecords + 5 {
		c.take(1, fmt.Sprint("h/", i))
	}
	c.command(&wire.Command{Expire: c.expiry(1)})
	require.EqualValues(t, DealRecords+5, c.ok(retirePool(false)).Count, "no deal has settled them")
	c.command(&wire.Command{Deal: deal()})
	c.command(&wire.Command{Deal: deal()})
	require.EqualValues(t, 5, c.ok(retirePool(false)).Count)
	c.ok(moveStep(wire.MoveStep_FREEZE, 1, nil))
	require.EqualValues(t, 5, c.ok(retirePool(false)).Count)
	c.ok(moveStep(wire.MoveStep_THAW, 1, nil))
	require.Zero(t, c.ok(retirePool(false)).Count)
	require.Zero(t, c.waiting())

	c.ok(standBy(1, 10))
	c.command(&wire.Command{Recalls: c.PlanRecalls(10, anyone, anyone), Deal: deal(1)})
	require.Zero(t, c.sessions[1].held, "nothing is inherited, or fails back")
}
