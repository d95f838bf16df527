package gossip

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/shared/table"
	"example.com/kestrel/internal/wire/searchwire"
)

func restarted(run uint64, saved *searchwire.Roll, changes ...*searchwire.Change) lone {
	n := lone{NewNode(topologytest.Reference(1, 1), "r0-s0", plenty, rand.New(rand.NewPCG(run, 2)), nil, 0)}
	n.Remember(saved, changes)
	return n
}

func (n lone) remindOf(roll *searchwire.Roll) {
	n.onReminder(roll)
}

// say makes one report, and returns what the node would note on disk.
func (n lone) say(t *testing.T, id string, last bool) *searchwire.Change {
	require.NoError(t, n.Report([]Report{{Row: table.Row{ID: id}, Last: last}}, n.epoch, n.now, n.now))
	return n.Changed()
}

func (n lone) awaits(t *testing.T, ids ...string) {
	t.Helper()
	var hashes []uint64
	for _, id := range ids {
		hashes = append(hashes, HashID(id))
	}
	n.run(time.Minute)
	require.ElementsMatch(t, hashes, n.Roll().Missing)
	require.Equal(t, len(ids), n.flagging(t))
}

func TestOnlyRetirementsExcuseTheHostsThatARestartedSiteLacks(t *testing.T) {
	before := newLone()
	before.tell(t, "h0", "h1")
	before.run(2 * time.Second)
	n := restarted(1, nil)
	n.say(t, "h0", true)
	n.say(t, "stranger", true)
	n.remindOf(before.site.last.roll)
	n.awaits(t, "h1")
	n.ForgetSilent(n.now)
	n.awaits(t)
}

func TestTheNewerOfTwoRollsWinsAndOtherwiseBothCount(t *testing.T) {
	first := newLone()
	first.tell(t, "stays", "retires")
	first.run(2 * time.Second)
	oldDisk, oldCopy := first.Roll(), first.site.last.roll
	first.say(t, "retires", true)
	first.say(t, "joins", false)
	first.run(2 * time.Second)
	newDisk, newCopy := first.Roll(), first.site.last.roll

	n := restarted(1, newDisk)
	n.remindOf(oldCopy)
	n.awaits(t, "stays", "joins")

	n = restarted(2, oldDisk)
	n.remindOf(newCopy)
	n.remindOf(oldCopy)
	n.awaits(t, "stays", "joins")

	n = restarted(3, nil)
	n.say(t, "other", false)
	n.run(2 * time.Second)
	n = restarted(4, n.Roll())
	n.remindOf(newCopy)
	n.awaits(t, "stays", "joins", "other")

	for run := range uint64(2 * maxRuns) {
		n = restarted(5+run, n.Roll())
		n.awaits(t, "stays", "joins", "other")
	}
	require.Len(t, n.Roll().Seen, maxRuns)
}

func TestChangesOutlastACrashThatTheRollDidNot(t *testing.T) {
	first := newLone()
	changes := []*searchwire.Change{first.say(t, "retires", false), first.say(t, "returns", false)}
	first.run(2 * time.Second)
	saved := first.Roll()
	changes = append(changes, first.say(t, "visits", false))
	first.run(2 * time.Second)
	copied := first.site.last.roll
	for _, id := range []string{"retires", "returns", "visits"} {
		changes = append(changes, first.say(t, id, true))
	}
	changes = append(changes, first.say(t, "returns", false), first.say(t, "joins", false))
	require.Nil(t, first.say(t, "joins", false), "an ordinary report touches no file")

	backwards := slices.Clone(changes)
	slices.Reverse(backwards)
	for _, noted := range [][]*searchwire.Change{changes, backwards} {
		n := restarted(1, saved, noted...)
		n.remindOf(copied)
		n.awaits(t, "returns", "joins")

		n.say(t, "retires", false)
		n.say(t, "joins", true)
		n.run(2 * time.Second)
		restarted(2, n.Roll(), noted...).awaits(t, "returns", "retires")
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
}

// struckCopy is the site's last roll as members keep it once another site has heard a host.
func (n lone) struckCopy(id string) *searchwire.Roll {
	kept := keptRoll{Roll: n.site.last.roll}
	kept.strike([]uint64{HashID(id)})
	return kept.Roll
}

func TestAHostsReturnOutlastsACrash(t *testing.T) {
	first := newLone()
	first.tell(t, "h")
	first.run(7 * time.Second)
	saved, copied := first.Roll(), first.struckCopy("h")
	change := first.say(t, "h", false)
	require.NotNil(t, change)
	n := restarted(1, saved, change)
	n.remindOf(copied)
	n.awaits(t, "h")
}

func TestAnOperatorsWordOutlastsACrash(t *testing.T) {
	first := newLone()
	first.tell(t, "gone")
	first.run(time.Minute)
	first.say(t, "sound", false)
	first.run(2 * time.Second)
	saved, copied := first.Roll(), first.site.last.roll
	first.ForgetSilent(first.now)
	n := restarted(1, saved, first.Changed())
	n.remindOf(copied)
	n.awaits(t, "sound")
}

func TestAReportThatWaitedOutAPauseIsNoReturn(t *testing.T) {
	for madeAfter, awaited := range map[time.Duration]bool{time.Second: false, 10 * time.Second: true, 20 * time.Second: true} {
		n := newLone()
		n.tell(t, "h")
		told := n.now
		n.run(time.Second)
		copied := n.struckCopy("h")
		_ = n.Report([]Report{{Row: table.Row{ID: "h"}}}, n.epoch, told.Add(madeAfter), told.Add(20*time.Second))
		n.remindOf(copied)
		n.run(time.Minute)
		require.Equal(t, awaited, n.flagged(t), madeAfter)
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

func TestAFarewellOutlastsACrashThatTheRollDidNot(t *testing.T) {
	first := newLone()
	call := Call{Order: Order{7, 2}, OtherSites: []string{"home"}}
	require.NoError(t, first.Report([]Report{{Row: table.Row{ID: "h"}, Last: true, Call: call}}, first.epoch, first.now, first.now))
	require.Equal(t, map[addressee]Order{{"home", HashID("h")}: {7, 2}}, restarted(1, nil, first.Changed()).site.farewells.unheeded)
}

func TestNothingThatWasSaidElsewhereRemovesAHostWhoseReturnMayBeUnsaved(t *testing.T) {
	first := newLone()
	require.NoError(t, first.Report([]Report{{Row: table.Row{ID: "h"}, Call: Call{Order: Order{7, 1}}}}, first.epoch, first.now, first.now))
	first.run(2 * time.Second)
	n := restarted(1, first.Roll())
	n.DoubtArrivals()
	n.remindOf(first.struckCopy("h"))
	n.run(time.Minute)
	n.onFarewells(n.layout.Self, []*searchwire.Farewell{{Host: HashID("h"), Order: Order{7, 2}.encode()}})
	n.awaits(t, "h")
}

func TestChangesThatWereNotedOutOfOrderKeepTheLaterArrival(t *testing.T) {
	first := newLone()
	joined := first.say(t, "h", false)
	first.run(7 * time.Second)
	copied := first.struckCopy("h")
	n := restarted(1, nil, first.say(t, "h", false), joined)
	n.remindOf(copied)
	n.awaits(t, "h")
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

func TestAFarewellForAnUnknownHostOvertakesOnlyItsSendersEarlierCalls(t *testing.T) {
	other := restarted(9, nil)
	other.say(t, "listed elsewhere", false)
	other.run(2 * time.Second)
	n := newLone()
	n.run(time.Minute)
	for id, order := range map[string]Order{"held up": {7, 1}, "later": {7, 3}, "another sender": {8, 1}, "listed elsewhere": {7, 1}} {
		n.onFarewells(n.layout.Self, []*searchwire.Farewell{{Host: HashID(id), Order: Order{7, 2}.encode()}})
		_ = n.Report([]Report{{Row: table.Row{ID: id}, Call: Call{Order: order}}}, 0, 0, n.now)
	}
	n.run(time.Minute)
	n.remindOf(other.site.last.roll)
	n.awaits(t, "later", "another sender", "listed elsewhere")
}
