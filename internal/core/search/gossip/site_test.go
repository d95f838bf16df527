package gossip

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/core/search/query"
	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/handover"
	"example.com/kestrel/internal/shared/table"
	"example.com/kestrel/internal/wire/searchwire"
)

type unbounded struct{}

func (unbounded) Take(string, int64) bool { return true }
func (unbounded) Give(string, int64)      {}

var plenty = Memory{Jobs: unbounded{}, BatchBytes: 1 << 30}

// lone is the only node of a fleet, and so sends nothing.
type lone struct{ *Node }

func newLone() lone {
	n := lone{NewNode(topologytest.Reference(1, 1), "r0-s0", plenty, rand.New(rand.NewPCG(1, 1)), nil, 0)}
	n.FirstRun()
	n.run(5 * time.Second)
	return n
}

func (n lone) run(duration time.Duration) {
	end := n.now.Add(duration)
	for n.Due() < end {
		n.Tick(n.Due())
	}
	n.Tick(end)
}

func (n lone) verdict(t *testing.T) (verdict handover.Verdict) {
	q, err := query.Compile(&kestrelv1.SearchRequest{})
	require.NoError(t, err)
	answered := false
	n.Search("", q, n.now, func(result Result) {
		verdict, answered = handover.NewCut(q.Request).Judge(result.Covers, result.Truncated, n.now), true
	})
	require.True(t, answered)
	return verdict
}

// flagging counts the silent hosts that flag an answer.
func (n lone) flagging(t *testing.T) (hosts int) {
	for _, cover := range n.verdict(t).Missing {
		require.Positive(t, cover.Silent.Hosts)
		hosts += int(cover.Silent.Hosts)
	}
	return hosts
}

func (n lone) flagged(t *testing.T) bool {
	missing := n.verdict(t).Missing
	for _, cover := range missing {
		require.Equal(t, handover.Silent{Host: "h", Hosts: 1}, cover.Silent)
	}
	return len(missing) > 0
}

func TestASiteIsFlaggedWhileAnExpectedHostIsSilent(t *testing.T) {
	for name, c := range map[string]struct {
		epoch         func(lone) clock.Epoch
		last, flagged bool
	}{
		"after a report":          {epoch: lone.Epoch, flagged: true},
		"after an announcement":   {epoch: func(lone) clock.Epoch { return 0 }, flagged: true},
		"after a refused report":  {epoch: func(n lone) clock.Epoch { return n.Epoch() + 2 }, flagged: true},
		"not after a last report": {epoch: lone.Epoch, last: true},
	} {
		t.Run(name, func(t *testing.T) {
			n := newLone()
			_ = n.Report([]Report{{Row: table.Row{ID: "h"}, Last: c.last}}, c.epoch(n), n.now, n.now)
			n.run(handover.Window)
			for range 600 {
				require.Equal(t, c.flagged, n.flagged(t))
				n.run(time.Second)
			}
			require.Zero(t, n.Hosts())
		})
	}
}

func (n lone) tell(t *testing.T, ids ...string) {
	var reports []Report
	for _, id := range ids {
		reports = append(reports, Report{Row: table.Row{ID: id}})
	}
	require.NoError(t, n.Report(reports, n.epoch, n.now, n.now))
}

func TestACallThatWasHeldUpUndoesNoLaterOne(t *testing.T) {
	for _, last := range []bool{true, false} {
		for _, dated := range []bool{true, false} {
			n := newLone()
			say := func(serial uint64, last bool, epoch clock.Epoch) {
				_ = n.Report([]Report{{Row: table.Row{ID: "h"}, Last: last, Call: Call{Order: Order{7, serial}}}}, epoch, n.now, n.now)
				n.run(time.Minute)
			}
			say(2, last, 0)
			say(1, !last, map[bool]clock.Epoch{true: n.epoch}[dated])
			require.Equal(t, !last, n.flagged(t))
			say(3, !last, 0)
			require.Equal(t, last, n.flagged(t))
		}
	}
}

func TestEachReportOfACallHasItsOwnAge(t *testing.T) {
	n := newLone()
	n.run(time.Minute)
	n.tell(t, "quick", "leaving")
	n.run(time.Second)
	reports := []Report{
		{Row: table.Row{ID: "ancient"}},
		{Row: table.Row{ID: "quick"}, Later: 6 * time.Second},
		{Row: table.Row{ID: "leaving"}, Later: 3 * time.Second, Last: true},
	}
	require.ErrorIs(t, n.Report(reports, n.epoch, n.now.Add(-6*time.Second), n.now), ErrStaleClock)
	require.Empty(t, n.site.byID["ancient"].row.Site)
	require.Equal(t, n.now, n.site.byID["quick"].row.Born)
	require.Equal(t, clock.Never, n.site.byID["leaving"].expectedUntil)
}

func TestAnExpiredReportDoesNotTakeBackALaterLastOne(t *testing.T) {
	n := newLone()
	n.run(time.Minute)
	require.NoError(t, n.Report([]Report{{Row: table.Row{ID: "h"}, Last: true}}, n.epoch, n.now, n.now))
	require.ErrorIs(t, n.Report([]Report{{Row: table.Row{ID: "h"}}}, n.epoch, n.now.Add(-6*time.Second), n.now), ErrStaleClock)
	n.run(10 * time.Second)
	require.Zero(t, n.Hosts())
}

func TestWorseHostsNeverTakeThePlacesOfTheBest(t *testing.T) {
	for name, c := range map[string]struct {
		age   time.Duration
		sites []string
		want  []string
	}{
		"when the best expire on the way": {age: handover.Window, sites: []string{"s"}, want: []string{"3", "4"}},
		"when the best have moved":        {sites: []string{"s", "t", "u"}, want: []string{"0", "1", "2", "3", "4"}},
	} {
		t.Run(name, func(t *testing.T) {
			n := newLone()
			q, err := query.Compile(&kestrelv1.SearchRequest{OrderBy: "cpu", Limit: 3})
			require.NoError(t, err)
			j := &job{query: q, horizon: math.Inf(1)}
			for _, lowest := range []int{0, 80} {
				best := shortlist{query: q}
				for cpu := lowest; cpu < lowest+20; cpu++ {
					for _, site := range c.sites {
						row := new(table.Builder).Row(fmt.Sprint(cpu), map[string]float64{"cpu": float64(cpu)}, nil)
						if row.Site, row.Born = site, n.now; cpu < 3 {
							row.Born = n.now.Add(-c.age)
						}
						best.add(row, q.Rank(&row))
					}
				}
				rows := table.Encode(best.appendRows(nil), n.now)
				require.True(t, n.absorb(&call{job: j}, n.now, &searchwire.Answer{Rows: rows, Truncated: best.truncated}))
			}
			n.arrange(j)
			var ids []string
			for _, row := range j.Rows {
				ids = append(ids, row.ID)
			}
			require.Equal(t, c.want, ids)
			require.True(t, j.Truncated)
		})
	}
}

func TestALeapOfTheFleetsTimeIsNoSilence(t *testing.T) {
	for _, leap := range []time.Duration{pauseThreshold / 2, time.Hour} {
		n := newLone()
		n.tell(t, "h")
		n.catchUp(n.now.Add(leap), n.epoch)
		require.Equal(t, SilenceLimit, n.site.byID["h"].expectedUntil.Sub(n.now))
	}
}
