package lease

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

func (c *testCell) listed(query *wire.ListQuery) (keys []string, pages int) {
	for more := true; more; pages++ {
		answer, _ := c.ask(&wire.Query{Kind: &wire.Query_List{List: query}})
		for _, r := range answer.Records {
			keys = append(keys, r.Key)
		}
		more, query.After = answer.More, answer.Next
	}
	return keys, pages
}

func TestList(t *testing.T) {
	c := newCell(t)
	c.ok(&wire.Operation{Kind: &wire.Operation_AddHome{AddHome: &wire.AddHome{Home: "h2"}}})
	for i, key := range []string{"h/b", "h2/a", "h/a", "h/ab"} {
		c.ok(write(&wire.Mutation{Key: key, Fence: c.take(1+uint64(i%2), key), Value: make([]byte, limits.ValueBytes)}))
	}
	for _, test := range []struct {
		query *wire.ListQuery
		keys  []string
		pages int
	}{
		{&wire.ListQuery{Prefix: "h"}, []string{"h/a", "h/ab", "h/b", "h2/a"}, 1},
		{&wire.ListQuery{Prefix: "h/", Limit: 2}, []string{"h/a", "h/ab", "h/b"}, 2},
		{&wire.ListQuery{Prefix: "h/a", Values: true}, []string{"h/a", "h/ab"}, 2},
		{&wire.ListQuery{Owner: "c"}, []string{"h/ab", "h2/a"}, 1},
		{&wire.ListQuery{Owner: "c@elsewhere"}, nil, 1},
	} {
		keys, pages := c.listed(test.query)
		require.Equal(t, test.keys, keys)
		require.Equal(t, test.pages, pages)
	}
	c.ok(moveStep(wire.MoveStep_FREEZE, 1, nil))
	answer, _ := c.ask(&wire.Query{Kind: &wire.Query_List{List: &wire.ListQuery{}}})
	require.Equal(t, []string{"h2"}, answer.Homes)
	require.Len(t, answer.Records, 1)
}

func TestNoQueryScansAWholeHome(t *testing.T) {
	c := newCell(t)
	const records = 3 * maxScanned
	for i := range records {
		c.take(1, fmt.Sprintf("h/%05d", i))
	}
	c.take(2, "h/few")
	bounded := func() { require.LessOrEqual(t, c.TakeEffort(), (maxScanned+10)*scannedEffort) }

	keys, pages := c.listed(&wire.ListQuery{Prefix: "h/", Owner: "c"})
	require.Equal(t, []string{"h/few"}, keys)
	require.Equal(t, 1, pages)
	bounded()

	for i := range records {
		c.take(2, fmt.Sprintf("h/more-%05d", i))
	}
	answer, _ := c.ask(&wire.Query{Kind: &wire.Query_List{List: &wire.ListQuery{Prefix: "h/", Owner: "c"}}})
	require.Empty(t, answer.Records)
	bounded()
	keys, _ = c.listed(&wire.ListQuery{Prefix: "h/", Owner: "c"})
	require.Len(t, keys, records+1)

	c.TakeEffort()
	answer, news := c.watched("h/none", 0)
	require.True(t, news && answer.More)
	bounded()
}

func TestAnswersKeepToTheirBound(t *testing.T) {
	c := newCell(t)
	for _, key := range []string{"h/a", "h/b"} {
		c.ok(write(&wire.Mutation{Key: key, Fence: c.take(1, key), Value: make([]byte, 5000)}))
	}
	for _, query := range []*wire.Query{
		{Kind: &wire.Query_Get{Get: "h/a"}},
		{Kind: &wire.Query_List{List: &wire.ListQuery{Prefix: "h/", Values: true}}},
		{Kind: &wire.Query_Watch{Watch: &wire.WatchQuery{Prefix: "h/", After: 1}}},
	} {
		query.MaxBytes = 1000
		answer, news := c.ask(query)
		require.True(t, news)
		require.Less(t, answer.SizeVT(), 100)
		query.MaxBytes = answer.NeedsBytes
		answer, _ = c.ask(query)
		require.Zero(t, answer.NeedsBytes)
		require.Equal(t, 1, len(answer.Records)+len(answer.Events))
	}
}

func (c *testCell) watched(prefix string, after uint64) (*wire.Answer, bool) {
	return c.ask(&wire.Query{Kind: &wire.Query_Watch{Watch: &wire.WatchQuery{Prefix: prefix, After: after}}})
}

func TestWatch(t *testing.T) {
	c := newCell(t)
	fence := c.take(1, "h/1")
	c.take(1, "h/other")
	c.ok(write(&wire.Mutation{Key: "h/1", Fence: fence, Value: []byte("v")}))
	c.ok(write(&wire.Mutation{Key: "h/1", Fence: fence, Delete: true}))
	require.Contains(t, c.Changed(), c.Topic(wire.Encode(&wire.Query{Kind: &wire.Query_Watch{Watch: &wire.WatchQuery{Prefix: "h/1"}}})))

	answer, _ := c.watched("h/1", 0)
	var seen []string
	for _, e := range answer.Events {
		seen = append(seen, fmt.Sprintf("%d %v %s %s", e.Revision, e.Kind, e.Record.Owner, e.Record.Value))
	}
	require.Equal(t, []string{"1 OWNER b@site ", "3 PUT b@site v", "4 DELETE b@site "}, seen)
	for _, after := range []uint64{answer.Position, answer.Position + 5} {
		quiet, news := c.watched("h/", after)
		require.False(t, news)
		require.Equal(t, after, quiet.Position, "a replica that lags moved the watcher back")
	}
}

func TestWatcherIsToldOfAGap(t *testing.T) {
	c := newCell(t)
	fence := c.take(1, "h/1")
	for range maxEventBytes/limits.ValueBytes + 1 {
		c.ok(write(&wire.Mutation{Key: "h/1", Fence: fence, Value: make([]byte, limits.ValueBytes)}))
	}
	gap, _ := c.watched("h/", 1)
	require.Equal(t, wire.Code_COMPACTED, gap.Code)
	page, _ := c.watched("h/", gap.Position)
	require.Equal(t, gap.Position+1, page.Events[0].Revision)
	require.True(t, page.More)

	c.restart()
	gap, _ = c.watched("h/", page.Position)
	require.Equal(t, wire.Code_COMPACTED, gap.Code)
}

func (c *testCell) streamed(session, attachment, after uint64) (*wire.Answer, bool) {
	return c.ask(&wire.Query{Kind: &wire.Query_Stream{Stream: &wire.StreamQuery{Session: session, Attachment: attachment, After: after}}})
}

func TestStream(t *testing.T) {
	c := newCell(t)
	attachment := c.ok(acquire(2, "h/own")).Attachment
	_, news := c.streamed(2, attachment, 0)
	require.False(t, news, "a direct grant is not pushed")
	_, news = c.streamed(3, c.last+1, 0)
	require.False(t, news, "a replica that lags called an attachment ended")

	for _, key := range []string{"h/1", "h/2"} {
		c.ok(release(1, &wire.Release{Key: key, Fence: c.take(1, key), To: "c"}))
	}
	c.all(revoke("h/1", true), revoke("h/own", false))
	c.restart()
	answer, _ := c.streamed(2, attachment, 0)
	var seen []string
	for _, grant := range answer.Grants {
		seen = append(seen, fmt.Sprint(grant.Kind, " ", grant.Key, " ", grant.Recalled))
	}
	require.Equal(t, []string{"GRANTED h/2 false", "REVOKED h/1 false", "GRANTED h/own true"}, seen)

	for range maxNotices {
		c.take(2, "h/3")
		c.ok(revoke("h/3", true))
	}
	answer, _ = c.streamed(2, attachment, 0)
	require.Equal(t, wire.Code_COMPACTED, answer.Code)
	c.command(&wire.Command{Expire: c.expiry(2)})
	answer, _ = c.streamed(2, attachment, 0)
	require.Equal(t, wire.Code_NOT_FOUND, answer.Code)
}

func TestAStreamOutlastsTheEndOfAllItsSessionsWaits(t *testing.T) {
	c, deletes := newCell(t), []*wire.Operation(nil)
	attachment := c.ok(acquire(2, "h/own")).Attachment
	for i := range 3 * maxNotices {
		key := fmt.Sprint("h/", i)
		deletes = append(deletes, write(&wire.Mutation{Key: key, Fence: c.take(1, key), Delete: true}))
		wait := acquire(2, key)
		wait.GetAcquire().Existing = true
		c.expect(wire.Code_QUEUED, wait)
	}
	c.all(deletes[:2*maxNotices]...)
	c.restart()
	c.all(deletes[2*maxNotices:]...)
	answer, _ := c.streamed(2, attachment, 0)
	require.Equal(t, wire.Code_OK, answer.Code)
	require.Len(t, answer.Grants, len(deletes))
}

func TestStreamWaitsForAnAttachmentThatItDoesNotName(t *testing.T) {
	c := newCell(t)
	_, news := c.streamed(2, 0, 0)
	require.False(t, news)
	attachment := c.ok(standBy(2, 0)).Attachment
	_, news = c.streamed(2, 0, 0)
	require.False(t, news)
	c.ok(release(1, &wire.Release{Key: "h/1", Fence: c.take(1, "h/1"), To: "c"}))
	answer, news := c.streamed(2, 0, 0)
	require.True(t, news)
	require.Equal(t, attachment, answer.Index)
}

// An event's value is part of its log entry, and keeps all of that in memory.
func TestEventsDoNotPinRefusedWrites(t *testing.T) {
	c := newCell(t)
	fence := c.take(1, "h/1")
	refused := &wire.Mutation{Key: "h/1", Fence: fence + 1, Value: make([]byte, limits.ValueBytes)}
	for range 2 * maxPinnedBytes / limits.ValueBytes {
		c.all(write(refused), write(&wire.Mutation{Key: "h/1", Fence: fence, Value: []byte("v")}))
	}
	require.LessOrEqual(t, c.homes["h"].events.len(), maxPinnedBytes/limits.ValueBytes)
	require.NotZero(t, c.homes["h"].events.len())
}

func TestAListGoesOnThroughLaterHomes(t *testing.T) {
	c := newCell(t)
	for _, home := range []string{"i", "j", "k"} {
		c.ok(&wire.Operation{Kind: &wire.Operation_AddHome{AddHome: &wire.AddHome{Home: home}}})
	}
	for _, key := range []string{"h/a", "j/unasked", "k/a", "k/b"} {
		c.take(1, key)
	}
	ask := func(query *wire.ListQuery) *wire.Answer {
		answer, _ := c.ask(&wire.Query{Kind: &wire.Query_List{List: query}})
		return answer
	}
	answer := ask(&wire.ListQuery{Prefix: "h/", LaterHomes: []string{"i", "ii", "k"}, Limit: 2})
	require.Equal(t, []string{"h/a", "k/a"}, []string{answer.Records[0].Key, answer.Records[1].Key})
	require.Equal(t, []uint32{1}, answer.Unserved)
	require.Equal(t, "k/a", answer.Next)

	answer = ask(&wire.ListQuery{Prefix: "h/", LaterHomes: []string{"i", "k"}, Limit: 1})
	require.Equal(t, "k/", answer.Next, "the empty home need not be asked for again")

	c.TakeEffort()
	answer = ask(&wire.ListQuery{Prefix: "h/", LaterHomes: slices.Repeat([]string{"i"}, 3*maxScanned)})
	require.True(t, answer.More)
	require.LessOrEqual(t, c.TakeEffort(), (maxScanned+10)*scannedEffort)
}
