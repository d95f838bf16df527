package hugepages

import (
	"bytes"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestOnlyWholePrivateWritableBlocksAreListed(t *testing.T) {
	const mappings = `00400000-01468000 r-xp 00000000 fe:00 7    /usr/bin/kestrel
025ba000-02652000 rw-p 021ba000 fe:00 7    /usr/bin/kestrel
10100000-10700000 rw-p 00000000 00:00 0
10800000-20000000 ---p 00000000 00:00 0
30000000-30400000 rw-s 00000000 00:19 9    /dev/shm/mark
70000000-70200000 rw-p 00000000 00:00 0
`
	require.Equal(t, []uintptr{0x70000000, 0x10200000, 0x10400000}, blocksOf(mappings))
}

func TestADenseBlockIsAskedForOnceAndASparseOneNever(t *testing.T) {
	if !available() {
		t.Skip("the kernel joins no pages")
	}
	memory, err := unix.Mmap(-1, 0, 3*blockBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(memory)) }()
	blocks := memory[-uintptr(unsafe.Pointer(&memory[0]))%blockBytes:]
	dense := uintptr(unsafe.Pointer(&blocks[0]))
	sparse := dense + blockBytes
	content := bytes.Repeat([]byte{7}, densePages*pageBytes)
	// Some machines would give huge pages unasked.
	require.NoError(t, unix.Madvise(memory, unix.MADV_NOHUGEPAGE))
	copy(blocks, content)
	copy(blocks[blockBytes:], content[pageBytes:])
	require.Equal(t, densePages-1, residentPages(sparse))

	j, began := joiner{askedAt: map[uintptr]time.Time{}, allowance: mostAllowance}, time.Now()
	for _, at := range []time.Time{began, began.Add(period)} {
		j.join([]uintptr{sparse, dense}, at)
		require.Equal(t, map[uintptr]time.Time{dense: began}, j.askedAt)
	}

	require.NoError(t, unix.Madvise(blocks[:blockBytes], unix.MADV_HUGEPAGE))
	later := began.Add(askAgainAfter)
	j.join([]uintptr{sparse, dense}, later)
	require.Equal(t, map[uintptr]time.Time{dense: later}, j.askedAt)
	require.True(t, bytes.Equal(content, blocks[:len(content)]))
}
