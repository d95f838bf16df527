package backupfile

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
)

var backupTime = time.Date(2027, 1, 4, 12, 0, 0, 0, time.UTC)

func startChanges(t require.TestingT, path string, base *File, cursor map[string]string) {
	beginning, err := BeginChanges(path)
	require.NoError(t, err)
	require.NoError(t, beginning.Start(base.Source, cursor, backupTime))
	require.NoError(t, beginning.Close())
}

// followedBackup has one record of a bundle, and a file with no change yet.
func followedBackup(t *testing.T) (base *File, path string) {
	dir := t.TempDir()
	home := &modelHome{name: "h", revision: 1, records: map[string]modelRecord{"h/a": {fence: 1, bundle: "chain", lot: 1}}}
	base, path = home.backUp(t, filepath.Join(dir, "base")), filepath.Join(dir, "changes")
	t.Cleanup(func() { base.Close() })
	startChanges(t, path, base, map[string]string{"h": "1"})
	return base, path
}

func grantOf(key string, revision uint64) *kestrelv1.FeedBatch {
	record := &kestrelv1.Record{Key: key, Fence: revision, Bundle: "chain", Owner: "owner@site"}
	return &kestrelv1.FeedBatch{Home: "h", Changes: []*kestrelv1.Change{{Kind: kestrelv1.Change_OWNER, Revision: revision, Record: record}}}
}

func resumed(t *testing.T, path string, base *File, use func(*Changes)) {
	changes, _, err := ResumeChanges(path, base.Source)
	require.NoError(t, err)
	use(changes)
	require.NoError(t, changes.Sync())
	require.NoError(t, changes.Close())
}

func mergeError(base *File, changes string) error {
	_, err := base.Merge(changes, false)
	return err
}

func merged(t *testing.T, base *File, changes string, mayLack bool) *File {
	file, err := base.Merge(changes, mayLack)
	require.NoError(t, err)
	t.Cleanup(func() { file.Close() })
	require.NoFileExists(t, file.file.Name())
	return file
}

func TestARestoreNamesTheMomentOfItsDataAndNotOfTheLastAppend(t *testing.T) {
	base, path := followedBackup(t)
	resumed(t, path, base, func(c *Changes) { c.Date(backupTime.Add(time.Minute)) })
	resumed(t, path, base, func(c *Changes) { require.NoError(t, c.Append(grantOf("h/b", 2))) })
	require.Equal(t, "2027-01-04T12:01:00Z", merged(t, base, path, false).Summary.TakenAt)
}

func TestACopyThatIsCutShortIsRefusedUnlessPartIsAskedFor(t *testing.T) {
	base, path := followedBackup(t)
	for i, key := range []string{"h/b", "h/c"} {
		resumed(t, path, base, func(c *Changes) { require.NoError(t, c.Append(grantOf(key, uint64(2+i)))) })
	}
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	for length := headBytes - 2*markBytes; length < len(data)-markBytes; length++ {
		require.NoError(t, os.WriteFile(path, data[:length], 0o600))
		require.ErrorIs(t, mergeError(base, path), ErrDamaged, "cut at %d of %d", length, len(data))
	}
	part := merged(t, base, path, true)
	require.Len(t, recordsIn(t, part), 2)
	require.Contains(t, part.Summary.Warnings[0], "cut short")

	// A power cut can take the block that was being written.
	clear(data[:4096])
	require.NoError(t, os.WriteFile(path, data, 0o600))
	require.ErrorIs(t, mergeError(base, path), ErrPartial)
	require.Len(t, recordsIn(t, merged(t, base, path, true)), 3)
	resumed(t, path, base, func(*Changes) {})
	require.Len(t, recordsIn(t, merged(t, base, path, false)), 3)
}

func TestChangesOfRelease060ResumeAndSplitNoBundle(t *testing.T) {
	base, path := followedBackup(t)
	require.NoError(t, os.WriteFile(path, appendMark([]byte(changesHeader), base.Source, uint64(backupTime.Unix())), 0o600))
	resumed(t, path, base, func(c *Changes) { require.NoError(t, c.Append(grantOf("h/b", 2))) })
	records := recordsIn(t, merged(t, base, path, false))
	require.Len(t, records, 2)
	require.Equal(t, records["h/a"].lot, records["h/b"].lot)
}

func TestABackupThatNeverAppearedBeginsAgainButReplacesNoChanges(t *testing.T) {
	base, path := followedBackup(t)
	startChanges(t, path, base, nil)
	resumed(t, path, base, func(c *Changes) { require.NoError(t, c.Append(grantOf("h/b", 2))) })
	_, err := BeginChanges(path)
	require.ErrorIs(t, err, os.ErrExist)

	summary := func() (*kestrelv1.BackupFrame, error) {
		return &kestrelv1.BackupFrame{Kind: &kestrelv1.BackupFrame_Summary{Summary: &kestrelv1.BackupSummary{}}}, nil
	}
	require.ErrorIs(t, WriteAfter(path+".base", summary, func(uint64) error { return os.ErrClosed }), os.ErrClosed)
	require.NoFileExists(t, path+".base")
}

func TestAHomeThatTheChangesHaveSavedLosesItsWarning(t *testing.T) {
	dir := t.TempDir()
	warnings := []string{"home a is not saved: it is closed until it is restored", "home ab is not saved: it is closed until it is restored"}
	path, err := write(t, page("a", "", ""), commit, page("ab", "", ""), commit, &frame{Kind: &kestrelv1.BackupFrame_Summary{Summary: &kestrelv1.BackupSummary{
		Homes: []*kestrelv1.BackupHome{{Name: "a", Lost: true}, {Name: "ab", Lost: true}}, Warnings: warnings,
	}}})
	require.NoError(t, err)
	base, err := Open(path)
	require.NoError(t, err)
	defer base.Close()
	changes := filepath.Join(dir, "changes")
	startChanges(t, changes, base, nil)
	resumed(t, changes, base, func(c *Changes) {
		require.NoError(t, c.Append(&kestrelv1.FeedBatch{Home: "a", Kind: kestrelv1.FeedBatch_SYNCED}))
	})
	require.Equal(t, warnings[1:], merged(t, base, changes, false).Summary.Warnings)
}
