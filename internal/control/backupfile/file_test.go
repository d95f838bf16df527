package backupfile

import (
	"crypto/sha256"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
)

type frame = kestrelv1.BackupFrame

func page(home, after, next string, keys ...string) *frame {
	p := &kestrelv1.BackupPage{Home: home, After: after, Next: next}
	for _, key := range keys {
		p.Records = append(p.Records, &kestrelv1.BackupRecord{Key: key, Value: []byte("value of " + key), Version: 1, Fence: 7})
	}
	return &frame{Kind: &kestrelv1.BackupFrame_Page{Page: p}}
}

var (
	commit  = &frame{Kind: &kestrelv1.BackupFrame_Commit{}}
	rewind  = &frame{Kind: &kestrelv1.BackupFrame_Rewind{}}
	summary = &frame{Kind: &kestrelv1.BackupFrame_Summary{Summary: &kestrelv1.BackupSummary{
		Fence: 7, Homes: []*kestrelv1.BackupHome{{Name: "a", Records: 2}, {Name: "b", Records: 1}},
	}}}
	homeA = []*frame{page("a", "", "a/1", "a/1"), page("a", "a/1", "", "a/2"), commit}
	homeB = []*frame{page("b", "", "", "b/1"), commit}
)

func write(t testing.TB, frames ...*frame) (path string, err error) {
	path = filepath.Join(t.TempDir(), "backup")
	return path, Write(path, func() (next *frame, _ error) {
		if len(frames) == 0 {
			return nil, io.ErrUnexpectedEOF
		}
		next, frames = frames[0], frames[1:]
		return next, nil
	})
}

func contents(t testing.TB, frames ...*frame) []byte {
	path, err := write(t, frames...)
	require.NoError(t, err)
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	return data
}

func whole(t testing.TB) []byte {
	return contents(t, slices.Concat(homeA, homeB, []*frame{summary})...)
}

func open(t testing.TB, path string, data []byte) error {
	require.NoError(t, os.WriteFile(path, data, 0o600))
	file, err := Open(path)
	if err == nil {
		require.NoError(t, file.Close())
	}
	return err
}

func TestBundlesWithoutHoldersAreFlagged(t *testing.T) {
	for lot, warnings := range []int{1, 0} {
		bundled := page("a", "", "", "a/1", "a/2")
		for _, record := range bundled.GetPage().Records {
			record.Bundle, record.Lot = "chain", uint64(lot)
		}
		path, err := write(t, bundled, commit, homeB[0], commit, summary)
		require.NoError(t, err)
		file, err := Open(path)
		require.NoError(t, err)
		require.Len(t, file.Summary.Warnings, warnings)
		require.NoError(t, file.Close())
	}
}

func TestRewindLeavesNoTrace(t *testing.T) {
	void := []*frame{page("b", "", "b/9", "b/7", "b/8", "b/9"), rewind}
	require.Equal(t, whole(t), contents(t, slices.Concat(void, homeA, void, void, homeB, []*frame{summary})...))
}

func TestFailedBackupLeavesNoFile(t *testing.T) {
	for name, frames := range map[string][]*frame{
		"broken stream":  homeA,
		"home missing":   slices.Concat(homeA, []*frame{summary}),
		"home twice":     slices.Concat(homeA, homeB, homeB, []*frame{summary}),
		"page missing":   slices.Concat(homeA[1:], homeB, []*frame{summary}),
		"foreign record": slices.Concat(homeA, []*frame{page("b", "", "", "c/1"), summary}),
	} {
		path, err := write(t, frames...)
		require.Error(t, err, name)
		left, err := os.ReadDir(filepath.Dir(path))
		require.NoError(t, err)
		require.Empty(t, left, name)
	}
}

func TestASlowBackupReplacesNoOther(t *testing.T) {
	path, frames := filepath.Join(t.TempDir(), "backup"), slices.Concat(homeA, homeB, []*frame{summary})
	require.ErrorIs(t, Write(path, func() (next *frame, _ error) {
		next, frames = frames[0], frames[1:]
		return next, os.WriteFile(path, []byte("the quicker one"), 0o600)
	}), os.ErrExist)
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "the quicker one", string(data))
	left, err := os.ReadDir(filepath.Dir(path))
	require.NoError(t, err)
	require.Len(t, left, 1)
}

func TestHomesThatASalvageOf030SavedEmptyAreLost(t *testing.T) {
	path, err := write(t, page("a", "", ""), page("b", "", ""), page("c", "", ""), &frame{Kind: &kestrelv1.BackupFrame_Summary{Summary: &kestrelv1.BackupSummary{
		Homes:    []*kestrelv1.BackupHome{{Name: "a"}, {Name: "b"}, {Name: "c"}},
		Warnings: []string{"home a loses ALL its records: no surviving replica of cell-1-1 has it", "home c is saved empty: it was half restored"},
	}}})
	require.NoError(t, err)
	file, err := Open(path)
	require.NoError(t, err)
	defer file.Close()
	homes := file.Summary.Homes
	require.Equal(t, []bool{true, false, true}, []bool{homes[0].Lost, homes[1].Lost, homes[2].Lost})
}

func TestEveryCutAndFlipIsRefused(t *testing.T) {
	data, path := whole(t), filepath.Join(t.TempDir(), "backup")
	require.NoError(t, open(t, path, data))
	require.ErrorIs(t, open(t, path, append(slices.Clone(data), '\n')), ErrDamaged)
	for at := range data {
		require.ErrorIs(t, open(t, path, data[:at]), ErrDamaged, "cut at %d", at)
		flipped := slices.Clone(data)
		flipped[at] ^= 1 << (at % 8)
		require.ErrorIs(t, open(t, path, flipped), ErrDamaged, "flipped at %d", at)
	}
	data[len(magic)] = '2'
	require.ErrorContains(t, open(t, path, data), "reads only the format")
}

// FuzzOpen gives each input its right checksum, so that it reaches the decoder.
func FuzzOpen(f *testing.F) {
	seed := whole(f)
	f.Add(seed[len(header) : len(seed)-sha256.Size])
	f.Fuzz(func(t *testing.T, frames []byte) {
		data := append([]byte(header), frames...)
		sum := sha256.Sum256(data)
		if err := open(t, filepath.Join(t.TempDir(), "backup"), append(data, sum[:]...)); err != nil {
			require.ErrorIs(t, err, ErrDamaged)
		}
	})
}

func TestLedger(t *testing.T) {
	path := filepath.Join(t.TempDir(), LedgerName)
	require.NoError(t, Claim(path, Restore{5, "tried", 7}, false, true))
	require.NoError(t, Claim(path, Restore{2, "first", 7}, false, false))
	require.NoError(t, Claim(path, Restore{2, "first", 7}, false, false), "it never got there")
	require.ErrorIs(t, Claim(path, Restore{2, "first", 8}, false, false), ErrSpent, "founded again")
	require.NoError(t, Claim(path, Restore{2, "first", 7}, true, false), "entered")
	require.NoError(t, Claim(path, Restore{2, "first", 7}, true, false), "resumed")
	require.ErrorIs(t, Claim(path, Restore{2, "first", 7}, false, false), ErrSpent, "every disk went back")
	require.ErrorIs(t, Claim(path, Restore{2, "second", 7}, false, true), ErrSpent)
	require.ErrorIs(t, Claim(path, Restore{1, "first", 7}, false, false), ErrSpent)
	require.NoError(t, Claim(path, Restore{3, "second", 7}, false, false))
	require.ErrorIs(t, Claim(path, Restore{2, "first", 7}, false, false), ErrSpent)

	require.NoError(t, os.WriteFile(path, []byte("\ufeffversion: 1\r\n\r\nrestores:\r\n  - {generation: 9, cluster_id: edited}\r\n"), 0o600))
	require.ErrorIs(t, Claim(path, Restore{9, "third", 7}, false, false), ErrSpent)
	for _, unreadable := range []string{"", "version: 2\n", "restores: 3\n"} {
		require.NoError(t, os.WriteFile(path, []byte(unreadable), 0o600))
		require.Error(t, Claim(path, Restore{100, "third", 7}, false, false), "%q", unreadable)
	}
}
