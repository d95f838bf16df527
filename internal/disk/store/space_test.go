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

func TestACopyThatIsComingInDoesNotCountAsDead(t *testing.T) {
	d := newDisk(t)
	d.saveBulk(0, 1)
	d.reopen()
	d.saveBulk(1, 9)
	d.save(replica.StateWrite{LiveBytes: bulkBytes}, 2)
	require.Less(t, d.usage.dead.Load(), int64(bulkBytes/8))
}

func TestDeadValuesCannotHideBehindLiveOnesThatCompressWell(t *testing.T) {
	const live, dead = 12 << 20, slackBytes + 16<<20
	d, old := newDisk(t), make([]byte, dead)
	// The test decides when the store is at rest.
	d.Shared.leave(d.Store)
	_, _ = rand.Read(old)
	d.save(replica.StateWrite{Changes: []replica.Change{{Key: "kept", Value: make([]byte, live)}, {Key: "old", Value: old}}, LiveBytes: live + dead}, 1)
	require.False(t, d.worthReclaiming(true))
	d.save(replica.StateWrite{Changes: []replica.Change{{Key: "old", Value: []byte("new")}}, LiveBytes: live}, 2)
	require.True(t, d.worthReclaiming(true))
}

func TestACopyWaitsForNoCompactionThatHasFailed(t *testing.T) {
	d := newDisk(t)
	// Nobody measures the disk of this node, so it stays short.
	s := &Store{Config: Config{Shared: &Shared{}}, db: d.db, log: d.log, ctx: d.ctx}
	s.Shared.space.Store(&Space{Shortage: wire.Shortage_FULL})
	s.usage.dead.Store(2 * minReclaimBytes)
	s.usage.reclaimFailed.Store(true)
	s.awaitReclaim(replica.StateWrite{Generation: 1})
	require.Zero(t, s.usage.reclaimedAt)
	s.awaitReclaim(replica.StateWrite{Live: true})
	require.NotZero(t, s.usage.reclaimedAt)
}
