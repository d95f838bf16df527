package backup_test

import (
	"bytes"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/control/backupfile"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/shared/limits"
)

// craft writes a backup with one page for each home, as a release with no bound on a page's records would.
func craft(t *testing.T, pages ...*kestrelv1.BackupPage) string {
	summary := &kestrelv1.BackupSummary{Fence: 9}
	for _, page := range pages {
		summary.Homes = append(summary.Homes, &kestrelv1.BackupHome{Name: page.Home, Region: "r0", Records: uint64(len(page.Records)), Revision: 1})
	}
	return save(t, summary, pages...)
}

func save(t *testing.T, summary *kestrelv1.BackupSummary, pages ...*kestrelv1.BackupPage) string {
	var frames []*kestrelv1.BackupFrame
	for _, page := range pages {
		frames = append(frames, &kestrelv1.BackupFrame{Kind: &kestrelv1.BackupFrame_Page{Page: page}})
	}
	frames = append(frames, &kestrelv1.BackupFrame{Kind: &kestrelv1.BackupFrame_Summary{Summary: summary}})
	path := filepath.Join(t.TempDir(), "backup")
	require.NoError(t, backupfile.Write(path, func() (next *kestrelv1.BackupFrame, _ error) {
		next, frames = frames[0], frames[1:]
		return next, nil
	}))
	return path
}

// recordsIn describes every record of a backup.
func recordsIn(t *testing.T, path string) map[string]string {
	file, err := backupfile.Open(path)
	require.NoError(t, err)
	defer file.Close()
	records := map[string]string{}
	require.NoError(t, file.Pages(func(page *kestrelv1.BackupPage) error {
		for _, record := range page.Records {
			encoded, err := record.MarshalVT()
			require.NoError(t, err)
			records[record.Key] = string(encoded)
		}
		return nil
	}))
	return records
}

func TestRecordsAtEveryLimitAreRestored(t *testing.T) {
	t.Parallel()
	small, large := &kestrelv1.BackupPage{Home: "r0-s0"}, &kestrelv1.BackupPage{Home: strings.Repeat("h", topology.MaxNameLength)}
	for i := range 60_000 {
		small.Records = append(small.Records, &kestrelv1.BackupRecord{Key: fmt.Sprintf("r0-s0/%05d", i), Value: []byte{1}, Version: 1, Fence: 9, Pool: "p"})
	}
	name := strings.Repeat("n", limits.NameBytes)
	for i := range limits.BundleRecords {
		record := &kestrelv1.BackupRecord{
			Key: fmt.Sprintf("%s/%0*d", large.Home, limits.KeyBytes-len(large.Home)-1, i), Fence: 9, Bundle: name, Pool: name, Origin: name + "@" + large.Home, Lot: 1,
		}
		if i >= limits.BundleRecords-2 {
			record.Value, record.Version = bytes.Repeat([]byte{byte(i)}, limits.ValueBytes), 1<<63
		}
		large.Records = append(large.Records, record)
	}
	o, file, again := start(t, 1), craft(t, large, small), filepath.Join(t.TempDir(), "again")
	o.Expect(0, "restored 61024 records", "restore", file, "--generation", "1", "--wait", "90s")
	o.Expect(0, "saved", "backup", again)
	require.True(t, fmt.Sprint(recordsIn(t, file)) == fmt.Sprint(recordsIn(t, again)), "the records have changed")
}

func TestAsManyHomesAsAFleetMayHaveAreRestored(t *testing.T) {
	t.Parallel()
	pages := make([]*kestrelv1.BackupPage, directory.MaxHomes)
	for i := range pages {
		pages[i] = &kestrelv1.BackupPage{Home: fmt.Sprintf("%0*d", topology.MaxNameLength, i)}
		pages[i].Records = []*kestrelv1.BackupRecord{{Key: pages[i].Home + "/key", Fence: 9}}
	}
	o := start(t, 1)
	o.Expect(2, "has room for 49999", "restore", craft(t, pages...), "--generation", "1")
	o.Expect(0, "can be restored", "restore", craft(t, pages[1:]...), "--generation", "1", "--dry-run")
	// More than one call's worth stands for the rest, which would take minutes.
	o.Expect(0, "restored 2100 records", "restore", craft(t, pages[:2100]...), "--generation", "1")
	o.Expect(0, "saved 2100 records of 2101 homes", "backup", filepath.Join(t.TempDir(), "again"))
}

func TestACellWithMoreHomesThanOneCallTakesIsRecovered(t *testing.T) {
	t.Parallel()
	pages := make([]*kestrelv1.BackupPage, 2100)
	for i := range pages {
		pages[i] = &kestrelv1.BackupPage{Home: fmt.Sprintf("h%04d", i)}
		pages[i].Records = []*kestrelv1.BackupRecord{{Key: pages[i].Home + "/key", Value: []byte{byte(i)}, Version: 1, Fence: 9}}
	}
	o := start(t, 1, 1, 1)
	o.Expect(0, "restored 2100 records", "restore", craft(t, pages...), "--generation", "1", "--wait", "90s")
	want := o.contents("")
	o.settle("cell-1-1", "r0-s0", "r1-s0", "r2-s0")
	o.loseReplicas(group.Cell(1, 1), o.Sites[1:]...)
	require.Contains(t, o.confirm(o.plan("cell-1-1"), "cell-1-1"), "recovered 2100 records of 2101 homes")
	require.Equal(t, want, o.contents(""))
}
