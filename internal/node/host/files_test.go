package host

import (
	"log/slog"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

func TestDamagedTombstoneIsLostAndNeverMisread(t *testing.T) {
	h := &Host{Config: Config{DataDir: t.TempDir(), MarkDir: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}}
	require.NoError(t, os.MkdirAll(h.replicaDir(group.Root), 0o700))
	written := &wire.Tombstone{Term: 7, Index: 123_456}
	require.NoError(t, h.discard(group.Root, written))
	path := h.replicaDir(group.Root) + tombstoneSuffix
	whole, err := os.ReadFile(path)
	require.NoError(t, err)
	read := func(encoded []byte) []uint64 {
		require.NoError(t, os.WriteFile(path, encoded, 0o600))
		tombstone, err := h.readTombstone(group.Root)
		require.NoError(t, err)
		return []uint64{tombstone.GetTerm(), tombstone.GetIndex()}
	}
	unchecked, err := written.MarshalVT()
	require.NoError(t, err)
	require.Equal(t, []uint64{7, 123_456}, read(whole))
	require.Equal(t, []uint64{7, 123_456}, read(unchecked), "as release 0.1.0 wrote it")
	for bit := range 8 * len(whole) {
		damaged := slices.Clone(whole)
		damaged[bit/8] ^= 1 << (bit % 8)
		require.Equal(t, []uint64{0, 0}, read(damaged), "bit %d", bit)
	}
}
