package gossip

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/shared/table"
	"example.com/kestrel/internal/wire/hostwire"
	"example.com/kestrel/internal/wire/searchwire"
)

func restarted(saved *searchwire.Outbox) lone {
	n := lone{NewNode(topologytest.Reference(1, 1), "r0-s0", plenty, rand.New(rand.NewPCG(2, 2)), nil, 0)}
	n.Remember(saved)
	return n
}

func (n lone) say(t *testing.T, id string, last bool, order Order) {
	require.NoError(t, n.Report([]Report{{Row: table.Row{ID: id}, Last: last, Call: Call{Order: order}}}, n.epoch, n.now, n.now))
}

// errand waits for the node's next call about its own list.
func (n lone) errand(t *testing.T) *Errand {
	t.Helper()
	for range 100 {
		for _, errand := range n.Errands() {
			if len(errand.Query.GetFind()) == 0 {
				return errand
			}
		}
		n.run(100 * time.Millisecond)
	}
	require.FailNow(t, "the node makes no call")
	return nil
}

// commit answers the next amendment.
func (n lone) commit(t *testing.T) *hostwire.AmendHosts {
	errand := n.errand(t)
	n.Done(errand, &hostwire.HostList{Revision: errand.Amend.Revision + 1}, n.now)
	return errand.Amend
}

// read gives the node a list.
func (n lone) read(t *testing.T, revision uint64, listings ...*hostwire.Listing) {
	n.site.inventory.own.busy, n.site.inventory.errands = false, nil
	n.readList(n.site.inventory.own)
	n.Done(n.errand(t), &hostwire.HostList{Revision: revision, Listings: listings}, n.now)
}

func listed(id string, revision uint64, order Order) *hostwire.Listing {
	return &hostwire.Listing{Host: HashID(id), Id: id, Revision: revision, Sender: order.Sender, Serial: order.Serial}
}

func struck(id string, order Order) *hostwire.Listing {
	return &hostwire.Listing{Host: HashID(id), Struck: true, Sender: order.Sender, Serial: order.Serial}
}

func (n lone) awaits(t *testing.T, ids ...string) {
	t.Helper()
	var hashes []uint64
	for _, id := range ids {
		hashes = append(hashes, HashID(id))
	}
	n.run(time.Minute)
	require.ElementsMatch(t, hashes, slices.Collect(maps.Keys(n.site.absent)))
	require.Equal(t, len(ids), n.flagging(t))
}

func TestOnlyRetirementsExcuseTheHostsThatARestartedSiteLacks(t *testing.T) {
	n := restarted(nil)
	n.say(t, "h0", true, Order{})
	n.say(t, "stranger", true, Order{})
	n.read(t, 1, listed("h0", 1, Order{}), listed("h1", 1, Order{}))
	n.awaits(t, "h1")
	require.NoError(t, n.ForgetSilent(n.now))
	n.awaits(t)
}

func TestWhatHasYetToCommitOutlastsACrash(t *testing.T) {
	first := newLone()
	first.tell(t, "retires", "returns", "gone")
	first.commit(t)
	first.run(time.Minute)
	first.tell(t, "retires", "returns", "visits")
	require.NoError(t, first.ForgetSilent(first.now))
	for _, id := range []string{"retires", "returns", "visits"} {
		first.say(t, id, true, Order{})
	}
	first.tell(t, "returns", "joins")
	version := first.OutboxVersion()
	first.tell(t, "joins")
	require.Equal(t, version, first.OutboxVersion(), "an ordinary report touches no file")
	n := restarted(restarted(first.Outbox()).Outbox())
	n.read(t, 1, listed("retires", 1, Order{}), listed("returns", 1, Order{}), listed("gone", 1, Order{}))
	n.awaits(t, "returns", "joins")
}

func TestAnOldDisksRemovalUndoesNoLaterArrival(t *testing.T) {
	first := newLone()
	first.tell(t, "h")
	first.commit(t)
	first.say(t, "h", true, Order{})
	for revision, awaited := range map[uint64][]string{1: nil, 3: {"h"}} {
		n := restarted(first.Outbox())
		n.read(t, revision, listed("h", revision, Order{}))
		n.awaits(t, awaited...)
	}
}

func TestARetirementThatWasHeldUpOverARestartUndoesNoLaterArrival(t *testing.T) {
	n := restarted(nil)
	n.say(t, "h", true, Order{7, 1})
	n.read(t, 1, listed("h", 1, Order{7, 2}))
	n.awaits(t, "h")
}

func TestOnlyAStrikeEndsTheWaitForAHost(t *testing.T) {
	n := newLone()
	n.tell(t, "moved", "lost in a restore")
	n.commit(t)
	n.run(3 * time.Second)
	n.read(t, 2, struck("moved", Order{}))
	require.Equal(t, "lost in a restore", n.commit(t).Enrol[0].Id)
	n.awaits(t, "lost in a restore")
}

func TestOnlyANodeThatKnewItsListBeforeARestoreCanMendIt(t *testing.T) {
	first := newLone()
	first.tell(t, "since the backup")
	first.commit(t)
	n := restarted(first.Outbox())
	for revision := range uint64(2) {
		n.read(t, 2+revision, listed("", 2, Order{}))
		n.awaits(t, "")
	}
	require.NoError(t, n.ForgetSilent(n.now))
	n.awaits(t)

	first.read(t, 2, listed("", 2, Order{}))
	mend := first.commit(t)
	require.Equal(t, []uint64{Nameless}, mend.Remove)
	require.Equal(t, "since the backup", mend.Enrol[0].Id)
	first.awaits(t, "since the backup")
}

func TestAHostsReturnOutlastsACrashAndAStrikeOfItsEarlierStay(t *testing.T) {
	for _, order := range []Order{{}, {7, 2}} {
		first := newLone()
		first.say(t, "h", false, Order{order.Sender, 1})
		first.commit(t)
		first.run(7 * time.Second)
		first.say(t, "h", false, Order{order.Sender, 3})
		n := restarted(first.Outbox())
		n.read(t, 2, struck("h", order))
		n.awaits(t, "h")
	}
}

func TestASiteThatLosesMoreHostsThanItCanRememberStaysFlagged(t *testing.T) {
	n := newLone()
	var ids []string
	for i := range MaxSiteHosts {
		ids = append(ids, fmt.Sprint(i))
	}
	n.tell(t, ids...)
	n.run(SilenceLimit + 2*time.Second)
	n.tell(t, "h")
	n.run(SilenceLimit + 2*time.Second)
	require.Equal(t, MaxSiteHosts, n.flagging(t))
	require.Contains(t, n.site.absent, Nameless)
}

func TestAReportThatWaitedOutAPauseIsNoReturn(t *testing.T) {
	for madeAfter, awaited := range map[time.Duration]bool{time.Second: false, 10 * time.Second: true, 20 * time.Second: true} {
		n := newLone()
		n.tell(t, "h")
		told := n.now
		n.commit(t)
		_ = n.Report([]Report{{Row: table.Row{ID: "h"}}}, n.epoch, told.Add(madeAfter), told.Add(20*time.Second))
		n.read(t, 2, struck("h", Order{}))
		n.run(time.Minute)
		require.Equal(t, awaited, n.flagged(t), madeAfter)
	}
}

func TestLateHostsCostFewWritesAndDelayNoNewOne(t *testing.T) {
	n, writes := newLone(), 0
	serve := func() {
		n.run(2 * time.Second)
		for _, errand := range n.Errands() {
			if errand.Amend != nil {
				writes++
				n.Done(errand, &hostwire.HostList{Revision: errand.Amend.Revision + 1}, n.now)
			}
		}
	}
	for range 30 {
		n.tell(t, "late")
		serve()
	}
	require.InDelta(t, time.Minute/returnInterval, writes, 1)
	n.tell(t, "new")
	serve()
	require.True(t, n.Enrolled([]Report{{Row: table.Row{ID: "new"}}}))
}

func TestASlowDiskKeepsNoHostLate(t *testing.T) {
	n := newLone()
	n.tell(t, "h")
	needed := n.Needed()
	require.Positive(t, needed)
	n.run(3 * time.Second)
	n.Saved(needed, n.now)
	n.run(time.Second)
	n.tell(t, "h")
	require.Equal(t, needed, n.Needed())
}

func TestAFarewellOutlastsACrash(t *testing.T) {
	first := newLone()
	call := Call{Order: Order{7, 2}, OtherSites: []string{"home"}}
	require.NoError(t, first.Report([]Report{{Row: table.Row{ID: "h"}, Last: true, Call: call}}, first.epoch, first.now, first.now))
	require.Equal(t, first.OutboxVersion(), first.Needed())
	strikes := restarted(first.Outbox()).site.inventory.others["home"].pending
	require.Equal(t, Order{7, 2}, orderOf(strikes[HashID("h")]))
}

func TestAFarewellForAnUnknownHostOvertakesOnlyItsSendersEarlierCalls(t *testing.T) {
	for _, callsFirst := range []bool{false, true} {
		n, strikes := newLone(), []*hostwire.Listing{struck("held up", Order{7, 2}), struck("later", Order{7, 2}), struck("another sender", Order{7, 2})}
		if !callsFirst {
			n.read(t, 1, strikes...)
		}
		for id, order := range map[string]Order{"held up": {7, 1}, "later": {7, 3}, "another sender": {8, 1}} {
			_ = n.Report([]Report{{Row: table.Row{ID: id}, Call: Call{Order: order}}}, 0, 0, n.now)
		}
		n.read(t, 2, strikes...)
		n.awaits(t, "later", "another sender")
	}
}

func TestAFullSiteTakesTheRetirementOfALostHost(t *testing.T) {
	n := newLone()
	n.tell(t, "lost")
	n.run(time.Minute)
	for i := range MaxSiteHosts {
		n.tell(t, fmt.Sprint(i))
	}
	require.ErrorIs(t, n.Report([]Report{{Row: table.Row{ID: "lost"}, Last: true}}, 0, 0, n.now), ErrStaleClock)
	require.Empty(t, n.site.absent)
}

func TestAnUndatedWordOfAHostThatMayHaveBeenReportingLeavesItsSiteFlagged(t *testing.T) {
	bare := Report{Row: table.Row{ID: "h"}}
	for name, c := range map[string]struct {
		lost, flagged bool
		word          Report
	}{
		"a new host's announcement": {word: bare},
		"a lost host":               {word: bare, lost: true, flagged: true},
		"a host with values":        {word: Report{Row: new(table.Builder).Row("h", map[string]float64{"cpu": 1}, nil)}, flagged: true},
		"a host from elsewhere":     {word: Report{Row: bare.Row, Call: Call{Order: Order{7, 2}, SerialElsewhere: 1}}, flagged: true},
	} {
		n := newLone()
		if c.lost {
			n.tell(t, "h")
		}
		n.run(time.Minute)
		require.ErrorIs(t, n.Report([]Report{c.word}, 0, 0, n.now), ErrStaleClock)
		n.run(longestInterval + deliveryInterval)
		require.Equal(t, c.flagged, n.flagged(t), name)
	}
}
