package wal

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

type text []byte

func (r text) SizeVT() int { return len(r) }

func (r text) MarshalToSizedBufferVT(buffer []byte) (int, error) { return copy(buffer, r), nil }

func filled(with byte, size int) text { return bytes.Repeat([]byte{with}, size) }

func reopen(t testing.TB, dir string) (log *Log, records []text) {
	log, err := Open(dir, Once, func(_ Segment, record []byte) error {
		records = append(records, record)
		return nil
	})
	require.NoError(t, err)
	t.Cleanup(func() { log.Close() })
	return log, records
}

func add(t testing.TB, log *Log, records ...text) Segment {
	var batch []Record
	for _, record := range records {
		batch = append(batch, record)
	}
	segment, err := log.Append(batch)
	require.NoError(t, err)
	return segment
}

func requireRecords(t testing.TB, want, got []text, what ...any) {
	t.Helper()
	require.True(t, slices.EqualFunc(want, got, func(a, b text) bool { return bytes.Equal(a, b) }), "%d records, want %d: %v", len(got), len(want), what)
}

// The log is never closed, as in a crash.
func TestRecordsOfEverySizeSurviveRestarts(t *testing.T) {
	dir := t.TempDir()
	var want []text
	sizes := []int{blockBytes - headerBytes, 1, blockBytes - 2*headerBytes - 2, blockBytes, minGrowthBytes, 3, segmentBytes + 1, 5, maxGrowthBytes}
	for run := range 3 {
		log, got := reopen(t, dir)
		requireRecords(t, want, got, "run", run)
		for _, size := range sizes[run:] {
			batch := []text{filled(byte(len(want)), size), filled(0, 9)}[:1+run%2]
			add(t, log, batch...)
			want = append(want, batch...)
		}
	}
	_, got := reopen(t, dir)
	requireRecords(t, want, got)
}

func TestTornAppendLosesOnlyItself(t *testing.T) {
	const sector = 512
	log, _ := reopen(t, t.TempDir())
	synced, torn := []text{filled('a', 700), filled('b', 100)}, []text{filled('c', 900), filled('d', 1000)}
	path := log.path(add(t, log, synced...))
	before, err := os.ReadFile(path)
	require.NoError(t, err)
	add(t, log, torn...)
	after, err := os.ReadFile(path)
	require.NoError(t, err)

	check := func(image []byte, whole int, what ...any) {
		dir := t.TempDir()
		require.NoError(t, os.WriteFile((&Log{dir: dir}).path(1), image, 0o600))
		log, got := reopen(t, dir)
		want := slices.Concat(synced, torn[:whole])
		requireRecords(t, want, got, what...)
		// What follows the tear never comes back, and hides nothing that is appended later.
		add(t, log, text("next"))
		_, got = reopen(t, dir)
		requireRecords(t, append(want, text("next")), got, what...)
	}
	start := blockBytes
	ends := []int{start + headerBytes + 900, start + blockBytes}
	intact := func(image []byte) (whole int) {
		for whole < len(ends) && bytes.HasPrefix(image, after[:ends[whole]]) {
			whole++
		}
		return whole
	}
	// A disk may write any of the append's eight sectors and not the others.
	for written := range 1 << 8 {
		image := slices.Clone(before[:3*blockBytes])
		for i := range 8 {
			if at := (start/sector + i) * sector; written>>i&1 == 1 {
				copy(image[at:at+sector], after[at:])
			}
		}
		check(image, intact(image), "sectors", written)
	}
	for _, length := range []int{start, start + 1, start + headerBytes, ends[0] - 1, ends[0], ends[1] - 1, ends[1]} {
		check(after[:length], intact(after[:length]), "length", length)
	}
}

func TestRemoveKeepsLaterSegments(t *testing.T) {
	dir := t.TempDir()
	log, _ := reopen(t, dir)
	first := add(t, log, filled('a', segmentBytes))
	second := add(t, log, text("b"))
	require.Greater(t, second, first)
	require.NoError(t, log.Remove(first))
	require.FileExists(t, log.path(first))
	require.NoError(t, log.Remove(second))
	require.Equal(t, second, add(t, log, text("c")))
	log, got := reopen(t, dir)
	requireRecords(t, []text{text("b"), text("c")}, got)
	require.Greater(t, add(t, log, text("d")), second, "a segment is not written again after a restart")
}

func TestAReusedFileShowsNoneOfItsOldRecords(t *testing.T) {
	dir := t.TempDir()
	log, _ := reopen(t, dir)
	// Every block of the old segment starts with a whole record.
	block := filled('a', blockBytes-headerBytes)
	old, err := os.Stat(log.path(add(t, log, slices.Repeat([]text{block}, segmentBytes/blockBytes)...)))
	require.NoError(t, err)
	full := filled('b', segmentBytes)
	require.NoError(t, log.Remove(add(t, log, full)))

	afterCrash := func() []text {
		image := t.TempDir()
		require.NoError(t, os.CopyFS(image, os.DirFS(dir)))
		_, got := reopen(t, image)
		leftovers, err := (&Log{dir: image}).numbered(retiredSuffix)
		require.NoError(t, err)
		require.Empty(t, leftovers)
		return got
	}
	requireRecords(t, []text{full}, afterCrash(), "retired")
	require.NoError(t, log.startSegment())
	requireRecords(t, []text{full}, afterCrash(), "before the first append")
	fresh := filled('c', blockBytes-headerBytes)
	reused, err := os.Stat(log.path(add(t, log, fresh)))
	require.NoError(t, err)
	require.True(t, os.SameFile(old, reused))
	require.Equal(t, old.Size(), reused.Size())
	requireRecords(t, []text{full, fresh}, afterCrash(), "after an append that ends with its block")
}

func FuzzSegment(f *testing.F) {
	log, _ := reopen(f, f.TempDir())
	seed, err := os.ReadFile(log.path(add(f, log, text("one"), text("two"))))
	require.NoError(f, err)
	f.Add(seed[:40])
	f.Fuzz(func(t *testing.T, segment []byte) {
		// Whatever is accepted is exactly what appending those records would have written.
		var again []byte
		for record, rest := next(segment); record != nil; record, rest = next(rest) {
			again = binary.LittleEndian.AppendUint32(again, uint32(len(record)))
			again = append(binary.LittleEndian.AppendUint32(again, crc32.Checksum(record, castagnoli)), record...)
		}
		require.True(t, bytes.HasPrefix(segment, again))
	})
}

func TestAStartWritesAgainWhatARefusedSyncMayHaveLost(t *testing.T) {
	dir := t.TempDir()
	log, _ := reopen(t, dir)
	path := log.path(add(t, log, filled('a', 100)))
	refusedOnce := func(write func() error) error {
		require.NoError(t, write())
		require.NoError(t, os.WriteFile(path, make([]byte, blockBytes), 0o600))
		return write()
	}
	visited := 0
	_, err := Open(dir, refusedOnce, func(Segment, []byte) error { visited++; return nil })
	require.NoError(t, err)
	require.Equal(t, 1, visited)
	_, records := reopen(t, dir)
	require.Equal(t, []text{filled('a', 100)}, records)
}

// A disk may lose every block that it is writing when the power fails.
func TestNothingThatIsSyncedIsWrittenOver(t *testing.T) {
	dir := t.TempDir()
	log, _ := reopen(t, dir)
	var want []text
	for size := blockBytes - 3*headerBytes; size <= blockBytes; size++ {
		want = append(want, filled('a', size))
		path := log.path(add(t, log, want[len(want)-1]))
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		clear(data[log.offset:])
		image := t.TempDir()
		require.NoError(t, os.WriteFile((&Log{dir: image}).path(1), data, 0o600))
		_, got := reopen(t, image)
		requireRecords(t, want, got, "size", size)
	}
	before, err := os.Open(log.path(1))
	require.NoError(t, err)
	defer before.Close()
	reopen(t, dir)
	old, err := before.Stat()
	require.NoError(t, err)
	present, err := os.Stat(log.path(1))
	require.NoError(t, err)
	require.False(t, os.SameFile(old, present), "a start saves the last segment again in another file")
}
