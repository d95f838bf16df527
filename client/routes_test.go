package client

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARouterKeepsTheLatestOfWhatItsFeedAndItsReadsSay(t *testing.T) {
	var r routes
	record := func(owner string, fence Fence) Record {
		return Record{Key: "home/a", Owner: owner, OwnerAddress: owner + ":80", Fence: fence}
	}
	feed := func(kind FeedKind, change ChangeKind, owner string, fence Fence) {
		r.apply(FeedBatch{Kind: kind, Home: "home", Changes: []Change{{Kind: change, Record: record(owner, fence)}}})
	}
	names := func(owner, why string) {
		t.Helper()
		require.Equal(t, owner, r.home("home").find("home/a").Owner, why)
	}
	feed(FeedSnapshot, OwnerChanged, "a", 1)
	names("", "a snapshot that is not whole may lack corrections")
	feed(FeedSynced, OwnerChanged, "b", 2)
	require.Equal(t, Route{Owner: "b", Address: "b:80", Fence: 2}, r.home("home").find("home/a"))

	r.home("home").correct(record("d", 4))
	feed(FeedChanges, OwnerChanged, "c", 3)
	feed(FeedChanges, Deleted, "c", 3)
	names("d", "the feed is behind the read")
	changed := r.home("home").changed()
	feed(FeedChanges, OwnerChanged, "", 4)
	<-changed
	r.home("home").correct(record("d", 4))
	names("", "the read is behind the feed")
	feed(FeedChanges, OwnerChanged, "e", 5)
	feed(FeedChanges, Deleted, "e", 5)
	r.home("home").correct(record("e", 5))
	names("", "the record was deleted after the read")

	feed(FeedChanges, OwnerChanged, "f", 6)
	r.apply(FeedBatch{Kind: FeedSnapshot, Home: "home"})
	names("f", "old routes serve while a new snapshot loads")
	r.apply(FeedBatch{Kind: FeedSynced, Home: "home"})
	names("", "the new snapshot lacks the record")
}
