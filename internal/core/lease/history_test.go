package lease

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/wire"
)

// story tells a cell's episodes, one on each line.
func (c *testCell) story() (lines []string) {
	answer, _ := c.ask(&wire.Query{Kind: &wire.Query_Stats{Stats: &wire.StatsQuery{Episodes: 1000}}})
	for _, e := range answer.Stats.Episodes {
		line := fmt.Sprintf("%d-%d %s %s: %d", e.BeganMs, e.EndedMs, e.Controller, strings.ToLower(e.Cause.String()), e.Records)
		for _, heir := range e.Heirs {
			line += fmt.Sprintf(", %d to %s", heir.Records, heir.Name)
		}
		lines = append(lines, fmt.Sprintf("%s, %d free, %d waiting", line, e.Freed, e.Waiting))
	}
	return lines
}

func TestAFailoverIsToldAlikeWheneverTheReplicaRestarts(t *testing.T) {
	for restartAt := range 4 {
		c := newCell(t)
		for i := range DealRecords + 10 {
			c.take(1, fmt.Sprint("h/", i))
		}
		c.all(standBy(2, DealRecords+4), standBy(3, 100))
		expiry := c.expiry(1)
		expiry[0].SilentMs = 2000
		for i, command := range []*wire.Command{{Expire: expiry, Deal: deal(2)}, {Deal: deal(2)}, {Deal: deal(3)}} {
			if i == restartAt {
				c.restart()
			}
			if i == 2 {
				require.Equal(t, []string{"8000-10100 b@site silent: 2058, 2052 to c@site, 0 free, 6 waiting"}, c.story())
				waiting, _ := c.listed(&wire.ListQuery{Waiting: true})
				require.Len(t, waiting, 6)
			}
			c.SetWallTime(10000 + 100*int64(i))
			c.command(command)
		}
		require.Equal(t, []string{"8000-10200 b@site silent: 2058, 2052 to c@site, 6 to d@site, 0 free, 0 waiting"}, c.story())
		require.Equal(t, []time.Duration{2200 * time.Millisecond}, c.TakeFailoverTimes())
	}
}

func TestPlannedMovesNameTheirCause(t *testing.T) {
	c := newCell(t)
	fences := map[string]uint64{}
	for _, key := range []string{"h/a", "h/b", "h/c", "h/d", "h/e", "h/plain", "h/left"} {
		fences[key] = c.take(1, key)
	}
	c.ok(standBy(2, 10))
	giveUp := func(at int64, key, to string) {
		c.SetWallTime(at)
		c.ok(release(1, &wire.Release{Key: key, Fence: fences[key], To: to}))
	}
	giveUp(1000, "h/plain", "")
	giveUp(1000, "h/a", "c")
	giveUp(2000, "h/b", "c")
	c.restart()
	giveUp(9000, "h/c", "c")
	c.ok(revoke("h/d", true))
	c.ok(&wire.Operation{Session: 1, Kind: &wire.Operation_Drain{Drain: &wire.Drain{}}})
	c.command(&wire.Command{Recalls: []*wire.Recall{{Key: "h/e", Fence: fences["h/e"]}}})
	giveUp(9500, "h/e", "")
	session, _ := c.Session(1)
	c.ok(&wire.Operation{Session: 1, Kind: &wire.Operation_Detach{Detach: &wire.Detach{Attachment: session.Attachment}}})
	c.restart()
	c.SetWallTime(9600)
	c.command(&wire.Command{Deal: deal(2)})
	require.Equal(t, []string{
		"9500-9600 b@site closed: 1, 1 to c@site, 0 free, 0 waiting",
		"9500-9600 b@site drain: 1, 1 to c@site, 0 free, 0 waiting",
		"9000-9600 b@site revoke: 1, 1 to c@site, 0 free, 0 waiting",
		"9000-9000 b@site handoff: 1, 1 to c@site, 0 free, 0 waiting",
		"1000-2000 b@site handoff: 2, 2 to c@site, 0 free, 0 waiting",
	}, c.story())
	require.Empty(t, c.TakeFailoverTimes())
}

func TestHistoryIsBoundedAndForgetsOnDiskToo(t *testing.T) {
	c := newCell(t)
	for i := range uint64(maxFailovers + 20) {
		c.take(i+1, fmt.Sprint("h/", i))
		c.command(&wire.Command{Expire: c.expiry(i + 1), Deal: deal()})
		if i%100 == 0 {
			c.restart()
		}
	}
	c.ok(standBy(9000, 1000))
	c.command(&wire.Command{Deal: deal(9000)})
	story := c.story()
	require.Len(t, story, maxFailovers)
	c.restart()
	require.Equal(t, story, c.story())
}

func TestEntriesOfTheOldFormatLeaveNoHistory(t *testing.T) {
	c := newCell(t)
	c.SetFormat(replica.Format030)
	c.take(1, "h/a")
	c.command(&wire.Command{Expire: c.expiry(1)})
	c.SetFormat(replica.CurrentFormat)
	c.ok(standBy(2, 1))
	c.command(&wire.Command{Deal: deal(2)})
	require.Equal(t, "c@site", c.read("h/a").Owner)
	require.Empty(t, c.story())
}
