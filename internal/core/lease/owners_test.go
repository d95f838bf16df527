package lease

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/wire"
)

func TestAFeedOfOwnersHasAddressesAndNoWritesEvenInAFailover(t *testing.T) {
	c := &keepingCell{testCell: newCell(t)}
	c.SetFormat(replica.Format080)
	c.ok(&wire.Operation{Kind: &wire.Operation_Follow{Follow: "h"}})
	owners := &wire.WatchQuery{Prefix: "h/", After: c.homes["h"].Revision, Whole: true, OwnersOnly: true}
	query := &wire.Query{Kind: &wire.Query_Feed{Feed: &wire.FeedQuery{Homes: []*wire.WatchQuery{owners}}}}
	told := func(answer *wire.Answer) (text string) {
		for _, e := range answer.Events {
			text += fmt.Sprintf("%v %s %s%s; ", e.Kind, e.Record.Owner, e.Record.OwnerAddress, e.Record.Value)
		}
		return text
	}
	take, heir := acquire(1, "h/a"), standBy(2, 1)
	take.GetAcquire().Controller.Address, heir.GetAttach().Controller.Address = "first:80", "heir:80"
	fence := c.ok(take).Grant.Fence
	require.Contains(t, c.Changed(), c.Topic(wire.Encode(query)))
	c.ok(write(&wire.Mutation{Key: "h/a", Fence: fence, Value: []byte("value")}))
	require.NotContains(t, c.Changed(), c.Topic(wire.Encode(query)))
	require.Equal(t, "first:80", c.read("h/a").OwnerAddress)

	c.ok(heir)
	c.command(&wire.Command{Expire: c.expiry(1), Deal: deal(2)})
	c.FeedsWait = true
	answer, news := c.ask(query)
	const want = "OWNER b@site first:80; OWNER c@site heir:80; "
	require.True(t, news)
	require.Equal(t, want, told(answer.Parts[0]))
	c.beginCheckpoint()
	c.finishCheckpoint()
	c.restart()
	require.Equal(t, want, told(c.past(owners, 0)))

	moved := emptyCell(t)
	c.moveTo(moved, 1)
	require.Equal(t, "heir:80", moved.read("h/a").OwnerAddress)
	moved.command(&wire.Command{Expire: moved.expiry(2)})
	require.Empty(t, moved.read("h/a").OwnerAddress)
}

func TestARunOfGrantsToOneOwnerNamesItOnce(t *testing.T) {
	c := newCell(t)
	c.SetFormat(replica.Format080)
	query := &wire.WatchQuery{Prefix: "h/", After: c.homes["h"].Revision, Whole: true}
	for i := range uint64(200) {
		take := acquire(1+i/50, fmt.Sprint("h/00101", 1_000_000_000+i))
		take.GetAcquire().Controller.Address = fmt.Sprintf("10.20.30.%d:8000", i/50)
		c.ok(take)
	}
	whole, _ := c.ask(&wire.Query{Kind: &wire.Query_Watch{Watch: query}})
	query.OwnersOnly = true
	short, _ := c.ask(&wire.Query{Kind: &wire.Query_Watch{Watch: query}})
	t.Logf("%d bytes for each, in place of %d", short.SizeVT()/200, whole.SizeVT()/200)
	require.Less(t, short.SizeVT(), whole.SizeVT()*2/3)
	wire.RestoreSameOwners(short.Events)
	for i, e := range whole.Events {
		require.Equal(t, wire.Encode(e.Record), wire.Encode(short.Events[i].Record))
	}
}
