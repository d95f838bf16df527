package lease

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/wire"
)

func TestLeasesThatAreKeptOutsideACertificateAreReclaimed(t *testing.T) {
	c := chainCell(t)
	c.all(standBy(2, 4), standBy(4, 3))
	c.command(&wire.Command{Expire: c.expiry(1), Deal: deal(2)})
	inside := c.take(2, "h/kept")
	narrowed := func() *wire.Operation { return within(standBy(2, 4), "h/1", "h/kept") }
	require.True(t, c.ok(narrowed()).Overreaching)
	c.restart()

	reclaim := narrowed()
	reclaim.GetAttach().Reclaim = true
	result := c.ok(reclaim)
	require.False(t, result.Overreaching)
	require.Len(t, result.Withdrawn, len(chain), "the bundle leaves whole")
	c.restart()
	c.command(&wire.Command{Deal: deal(4)})
	c.chainIsAt("c@site")

	end := func(key string, fence uint64) {
		c.ok(&wire.Operation{Session: 2, Kind: &wire.Operation_Cancel{Cancel: &wire.Cancel{Key: key, Fence: fence}}})
	}
	end("h/kept", inside)
	for _, grant := range result.Withdrawn {
		end(grant.Key, grant.Fence)
	}
	c.command(&wire.Command{Deal: deal(2, 4)})
	c.chainIsAt("e@site")
	require.Equal(t, "c@site", c.read("h/kept").Owner)
}

func TestAReclaimedRecordStaysInItsPoolThoughItWasNeverWritten(t *testing.T) {
	c := newCell(t)
	c.all(acquire(1, "h/lock"), standBy(4, 1), within(standBy(1, 0), "other/"))
	reclaim := within(standBy(1, 0), "other/")
	reclaim.GetAttach().Reclaim = true
	withdrawn := c.ok(reclaim).Withdrawn
	require.Len(t, withdrawn, 1)
	end := cancel(1, withdrawn[0].Key, withdrawn[0].Acquire)
	end.GetCancel().Fence = withdrawn[0].Fence
	c.ok(end)
	c.command(&wire.Command{Deal: deal(4)})
	require.Equal(t, "e@site", c.read("h/lock").Owner)
}

func TestAHomeThatArrivesHeedsCertificatesThatNarrowedOnItsWay(t *testing.T) {
	old, next := newCell(t), emptyCell(t)
	old.all(acquire(1, "h/held"), acquire(3, "h/awaited"), acquire(1, "h/awaited"))
	next.ok(within(standBy(1, 0), "other/"))
	old.moveTo(next, 1)
	require.Empty(t, next.read("h/awaited").Queue)
	require.True(t, next.records.find("h/held").recalled)
	require.True(t, next.sessions[1].Overreaching)
}
