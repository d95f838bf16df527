package store

import (
	"math"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/replica"
)

const bulkBytes = 1 << 20

// saveBulk writes a generation that does not compress.
func (d *disk) saveBulk(generation, checkpoint uint64) {
	value := make([]byte, bulkBytes)
	_, _ = rand.NewChaCha8([32]byte{byte(generation)}).Read(value)
	d.save(replica.StateWrite{Generation: generation, Clear: true, Changes: []replica.Change{{Key: "bulk", Value: value}}}, checkpoint)
}

func (d *disk) copiesHeld() int64 { return int64(d.db.Metrics().Table.Local.LiveSize) / bulkBytes }

func TestAGenerationThatEndsIsFreedWithoutACompaction(t *testing.T) {
	d := newDisk(t)
	d.saveBulk(0, 1)
	d.saveBulk(1, 1)
	require.NoError(t, d.db.Compact(t.Context(), generationKey(0), generationKey(math.MaxUint64), false))
	d.identity.Generation = 1
	d.write(replica.LogWrite{Clear: true})
	d.save(replica.StateWrite{Generation: 1, Live: true}, 1)
	require.EqualValues(t, 1, d.copiesHeld(), "after a snapshot")

	d.saveBulk(2, 1)
	d.save(replica.StateWrite{Generation: 2, Clear: true}, 0)
	require.EqualValues(t, 1, d.copiesHeld(), "after a copy was given up")

	d.saveBulk(2, 0)
	d.reopen()
	require.EqualValues(t, 1, d.copiesHeld(), "after a restart cut one short")
	require.Equal(t, []string{"bulk"}, keysOf(d.View(1)))

	d.close()
	for _, segment := range d.segments() {
		require.NoError(t, os.Remove(segment))
	}
	d.reopen()
	require.EqualValues(t, 1, d.copiesHeld(), "a state whose log is lost may be the last copy")
}

func TestKeptEntriesCanBeReadUntilTheyAreLetGo(t *testing.T) {
	d := newDisk(t)
	read := func(index, term uint64) []string { return logOf(t, replica.Saved{Entries: d.ReadLog(index, term)}) }
	d.append(1, 1, 4)
	// Each start begins a segment.
	for first := uint64(3); first < 9; first += 2 {
		d.reopen()
		d.append(2, first, first+1)
	}
	d.save(replica.StateWrite{Live: true, KeptEntries: 7}, 8)
	require.Equal(t, []string{"2.3", "2.4"}, read(3, 2), "not those that they replaced")
	require.Equal(t, []string{"2.6"}, read(6, 2))
	require.Empty(t, d.reopen().Entries)
	d.save(replica.StateWrite{Live: true}, 8)
	require.Empty(t, read(3, 2))
}
