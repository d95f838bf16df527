package store

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

const testBlockBytes = 8 << 10

// coldFile counts the reads that would wait for the disk.
type coldFile struct {
	vfs.File
	prefetched map[int64]bool
	waits      int
}

func (f *coldFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if !f.prefetched[offset/testBlockBytes] {
		f.waits++
	}
	return len(buffer), nil
}

func (f *coldFile) Prefetch(offset, length int64) error {
	for at := offset; at < offset+length; at += testBlockBytes {
		f.prefetched[at/testBlockBytes] = true
	}
	return nil
}

func readBlocks(t *testing.T, blocks []int) *coldFile {
	cold := &coldFile{prefetched: map[int64]bool{}}
	file, buffer := &prefetchingFile{File: cold}, make([]byte, testBlockBytes)
	for _, block := range blocks {
		_, err := file.ReadAt(buffer, int64(block)*testBlockBytes)
		require.NoError(t, err)
	}
	return cold
}

func TestATableThatIsReadInShortRunsWithGapsIsPrefetched(t *testing.T) {
	const index = tableBytes / testBlockBytes
	var blocks []int
	scans := 0
	for first := 0; first < index-200; first += 12 {
		blocks, scans = append(blocks, index, first, first+1, first+2, first+3), scans+1
	}
	require.LessOrEqual(t, readBlocks(t, blocks).waits-scans, leastAdvances+1, "only the index and the first blocks are waited for")
}

func TestScatteredReadsPrefetchLittle(t *testing.T) {
	blocks := rand.New(rand.NewPCG(1, 2)).Perm(tableBytes / testBlockBytes)[:500]
	require.Less(t, len(readBlocks(t, blocks).prefetched), len(blocks))
}

func TestOnlyTablesThatPebbleReadsAtRandomAreFollowed(t *testing.T) {
	dir := t.TempDir()
	name := filepath.Join(dir, "000001.sst")
	require.NoError(t, os.WriteFile(name, nil, 0o600))
	files := tableFS{vfs.Default, &Store{Config: Config{Shared: &Shared{}}}}
	for option, want := range map[vfs.OpenOption]bool{vfs.RandomReadsOption: true, vfs.SequentialReadsOption: false} {
		file, err := files.Open(name, option)
		require.NoError(t, err)
		_, followed := file.(*prefetchingFile)
		require.Equal(t, want, followed)
		require.NoError(t, file.Close())
	}
}
