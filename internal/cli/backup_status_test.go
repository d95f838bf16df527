package cli

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/client"
)

func TestAFollowedBackupIsCurrentOnlyWhileItsSyncsAre(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		printed := make(chan int, 10)
		s := newSavedStatus(func(status client.FeedBatch) { printed <- status.Behind })
		defer s.stop()
		current := func() { s.received(client.FeedBatch{Kind: client.FeedStatus, AsOf: time.Now()}, 4) }
		current()
		require.Empty(t, printed, "nothing has been synced")
		require.NoError(t, s.after(func() error { return nil }))
		require.Equal(t, 0, <-printed)

		require.NoError(t, s.after(func() error {
			for range 4 {
				time.Sleep(time.Second)
				current()
			}
			require.Len(t, printed, 1, "the disk hangs")
			return nil
		}))
		require.Equal(t, 4, <-printed)
		require.Empty(t, printed, "that sync saved only old changes")
		require.NoError(t, s.after(func() error { return nil }))
		require.Equal(t, 0, <-printed)
	})
}

func TestAFollowedBackupNeverStartsWithinASnapshot(t *testing.T) {
	feed := func(yield func(client.FeedBatch, error) bool) {
		yield(client.FeedBatch{Kind: client.FeedSnapshot, Home: "added", Position: "half"}, nil)
		yield(client.FeedBatch{Kind: client.FeedSynced, Home: "old", Position: "now"}, nil)
	}
	cursor, err := startingCursor(feed, time.Now())
	require.NoError(t, err)
	require.Equal(t, client.Cursor{"old": "now"}, cursor)
}
