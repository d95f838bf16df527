package store

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/wire"
)

func TestADurableMarkProvesOnlyTheCurrentDiskInAnyBoot(t *testing.T) {
	d, image := newDisk(t), t.TempDir()
	d.append(1, 1, 1)
	d.config.DurableMark = true
	require.False(t, d.reopen().Proven, "a mark in memory is not a durable one")
	d.append(1, 2, 2)
	d.close()
	require.NoError(t, os.CopyFS(image, os.DirFS(d.config.Dir)))
	require.True(t, d.reopen().Proven)
	require.EqualValues(t, everyBoot, d.mark.boot)
	d.append(1, 3, 3)
	mark, err := os.ReadFile(d.config.MarkFile)
	require.NoError(t, err)

	d.config.Dir = image
	saved := d.reopen()
	require.False(t, saved.Proven)
	require.True(t, saved.Disproved)

	// Damage must not lower the count to that of the image.
	for bit := range 8 * len(mark) {
		damaged := append([]byte(nil), mark...)
		damaged[bit/8] ^= 1 << (bit % 8)
		require.NoError(t, os.WriteFile(d.config.MarkFile, damaged, 0o600))
		m, err := openDurableMark(d.config.MarkFile)
		require.NoError(t, err)
		require.False(t, m.proves(saved.Identity) || m.disproves(saved.Identity), "bit %d", bit)
		require.NoError(t, m.close())
	}
}

func BenchmarkAppendAndMark(b *testing.B) {
	for name, durable := range map[string]bool{"in memory": false, "durable": true} {
		b.Run(name, func(b *testing.B) {
			dir, synced := b.TempDir(), make(chan struct{})
			shared := NewShared(dir, 64<<20, slog.Default())
			defer shared.Close()
			s, err := Open(Config{
				Dir: dir, MarkFile: filepath.Join(b.TempDir(), "mark"), DurableMark: durable, Logger: slog.Default(), Shared: shared,
				Finished: func(...func()) { synced <- struct{}{} }, Failed: func(err error) { panic(err) },
			})
			require.NoError(b, err)
			defer s.Close()
			for writes := uint64(1); b.Loop(); writes++ {
				s.Append(replica.LogWrite{Identity: &wire.Identity{Lineage: 7, Writes: writes}}, func() {})
				<-synced
			}
		})
	}
}
