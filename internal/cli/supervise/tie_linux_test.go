package supervise

import (
	"encoding/gob"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// The ties are among its other files, and the holder's presence is the one that it keeps.
func TestAKilledGuardLetsGoOfWhatItKeepsAfterAllItsOtherFiles(t *testing.T) {
	pipe := func() (from, to *os.File) {
		from, to, err := os.Pipe()
		require.NoError(t, err)
		t.Cleanup(func() { _, _ = from.Close(), to.Close() })
		return from, to
	}
	theirOrders, orders := pipe()
	other, theirOther := pipe()
	kept, theirKept := pipe()
	guard := &exec.Cmd{Path: "/proc/self/exe", Args: []string{guardName, GuardCommand}}
	require.NoError(t, startGuard(guard, theirOrders, theirOther, theirKept))
	_, _ = theirOther.Close(), theirKept.Close()
	// An epoll lists files in the order in which they became ready.
	watch, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	require.NoError(t, err)
	defer unix.Close(watch)
	for _, file := range []*os.File{kept, other} {
		require.NoError(t, unix.EpollCtl(watch, unix.EPOLL_CTL_ADD, int(file.Fd()), &unix.EpollEvent{Fd: int32(file.Fd())}))
	}
	trail := filepath.Join(t.TempDir(), "trail")
	require.NoError(t, gob.NewEncoder(orders).Encode(order{Argv: []string{"sh", "-c", `: >"$0"; exec sleep 600`, trail}, Until: now() + time.Hour}))
	require.Eventually(t, exists(trail), time.Minute, time.Millisecond)

	require.NoError(t, guard.Process.Kill())
	require.Error(t, guard.Wait())
	closed := make([]unix.EpollEvent, 2)
	require.Eventually(t, func() bool {
		count, _ := unix.EpollWait(watch, closed, 0)
		return count == len(closed)
	}, time.Minute, time.Millisecond)
	require.EqualValues(t, kept.Fd(), closed[1].Fd)
}
