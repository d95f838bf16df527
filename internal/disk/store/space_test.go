package store

import (
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/wire"
)

func TestTheReserveHoldsASecondCopyAndAMargin(t *testing.T) {
	const mib, total, largest = 1 << 20, 1600 << 20, 300 << 20
	for free, want := range map[int64]wire.Shortage_Disk{
		400: wire.Shortage_ENOUGH, 399: wire.Shortage_LOW, 349: wire.Shortage_FULL, 13: wire.Shortage_FULL, 12: wire.Shortage_EXHAUSTED,
	} {
		space := spaceOf(total, free*mib, largest)
		require.Equal(t, want, space.Shortage, "%d MiB free", free)
		require.EqualValues(t, 400*mib, space.Reserve)
	}
}

func TestDeletedValuesLeaveTheDisk(t *testing.T) {
	const values, size = 48, 1 << 20
	d := newDisk(t)
	var filled, emptied []replica.Change
	for i := range values {
		value := make([]byte, size)
		_, _ = rand.Read(value)
		filled, emptied = append(filled, replica.Change{Key: fmt.Sprint(i), Value: value}), append(emptied, replica.Change{Key: fmt.Sprint(i)})
	}
	d.save(replica.StateWrite{Changes: filled, LiveBytes: values * size}, 1)
	require.Greater(t, d.usage.tables.Load(), int64(values*size))
	view := d.View(0)
	d.save(replica.StateWrite{Changes: emptied[1:], LiveBytes: size}, 2)
	require.Eventually(t, func() bool { return d.usage.tables.Load() < 2*size }, 2*time.Minute, 20*time.Millisecond)
	require.Len(t, keysOf(view), values, "an open view keeps what it saw")
	require.Equal(t, []string{"0"}, keysOf(d.View(0)))
}
