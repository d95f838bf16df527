package backupfile

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
)

func secondsIn(seconds float64) time.Time {
	return backupTime.Add(time.Duration(seconds * float64(time.Second)))
}

// datedBackup is finished one second after it began.
func datedBackup(t *testing.T) (base *File, path string) {
	base, path = followedBackup(t)
	base.Summary.FinishedMs = secondsIn(1).UnixMilli()
	return base, path
}

// putAt writes the record h/a at a version, with the times that its leader and the follower gave it. A leader's zero is none.
func putAt(version uint64, leader, follower float64) *kestrelv1.FeedBatch {
	change := &kestrelv1.Change{Revision: 1 + version, Record: &kestrelv1.Record{Key: "h/a", Version: version, Fence: 10 * version}}
	batch := &kestrelv1.FeedBatch{Home: "h", Changes: []*kestrelv1.Change{change}, ReceivedMs: secondsIn(follower).UnixMilli()}
	if leader != 0 {
		batch.AtMs = secondsIn(leader).UnixMilli()
	}
	return batch
}

// appendUntil appends batches, and then says that the file has everything from before a time.
func appendUntil(t *testing.T, path string, base *File, seconds float64, batches ...*kestrelv1.FeedBatch) {
	resumed(t, path, base, func(c *Changes) {
		for _, batch := range batches {
			require.NoError(t, c.Append(batch))
		}
		c.Date(secondsIn(seconds))
	})
}

func mergedUntil(t *testing.T, base *File, path string, seconds float64) (summary *kestrelv1.BackupSummary, version uint64) {
	file, err := base.MergeUntil(path, Moment{At: secondsIn(seconds)})
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, file.Pages(func(page *kestrelv1.BackupPage) error {
		if page.Home == "h" {
			version = page.Records[0].Version
		}
		return nil
	}))
	return file.Summary, version
}

func TestTheFollowersClockBoundsALeadersDate(t *testing.T) {
	base, path := datedBackup(t)
	appendUntil(t, path, base, 10, putAt(1, 2.5, 9), putAt(2, 3.5, 9))
	appendUntil(t, path, base, 20, putAt(3, 3600, 11))
	appendUntil(t, path, base, 30, putAt(4, -3600, 21))
	// A later change that has an earlier date must not be taken without this one.
	appendUntil(t, path, base, 40, putAt(5, 35, 36), putAt(6, 32, 36))
	for seconds, want := range map[float64]uint64{2.499: 0, 2.5: 1, 3.5: 2, 10.9: 2, 11: 3, 20: 3, 21: 4, 33: 4, 35: 6} {
		summary, version := mergedUntil(t, base, path, seconds)
		require.Equal(t, want, version, "at %v s", seconds)
		require.Equal(t, FormatTime(secondsIn(seconds)), summary.TakenAt)
		require.EqualValues(t, 60, summary.Fence, "a restore must rise above later fences too")
	}
}

func TestAMomentThatTheFilesCannotShowIsRefused(t *testing.T) {
	base, path := datedBackup(t)
	appendUntil(t, path, base, 10, putAt(1, 0, 5))
	appendUntil(t, path, base, 20, putAt(2, 15, 15))
	for seconds, why := range map[float64]string{0.5: "it goes from", 20.001: "it goes from", 4: "have no dates"} {
		_, err := base.MergeUntil(path, Moment{At: secondsIn(seconds)})
		require.ErrorIs(t, err, ErrNotCovered)
		require.ErrorContains(t, err, why)
	}
	_, version := mergedUntil(t, base, path, 6)
	require.EqualValues(t, 1, version)

	info, err := os.Stat(path)
	require.NoError(t, err)
	require.NoError(t, os.Truncate(path, info.Size()-markBytes-1))
	summary, _ := mergedUntil(t, base, path, 6)
	require.Len(t, summary.Warnings, 1, "what is lost is later")
	_, err = base.MergeUntil(path, Moment{At: secondsIn(16)})
	require.ErrorIs(t, err, ErrPartial)

	base.Summary.FinishedMs = 0
	_, err = base.MergeUntil(path, Moment{At: secondsIn(6)})
	require.ErrorContains(t, err, "a release before 0.8.0")
}

func TestAHomeThatWasAddedAboutThenIsNotSavedAndALaterOneIsLeftOut(t *testing.T) {
	base, path := datedBackup(t)
	appendUntil(t, path, base, 10)
	appendUntil(t, path, base, 20, &kestrelv1.FeedBatch{Kind: kestrelv1.FeedBatch_SYNCED, Home: "added", Region: "east", ReceivedMs: secondsIn(12).UnixMilli()})
	summary, _ := mergedUntil(t, base, path, 10)
	require.Len(t, summary.Homes, 1)
	for seconds, lost := range map[float64]bool{11: true, 12: false} {
		summary, _ = mergedUntil(t, base, path, seconds)
		require.Equal(t, []any{"east", lost}, []any{summary.Homes[1].Region, summary.Homes[1].Lost})
	}
}
