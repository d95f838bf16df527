package tether

import (
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// Other processes change the shared pipe's mode, and a profiler interrupts every thread.
func TestOnlyTheParentsEndEndsTheChild(t *testing.T) {
	line, err := New()
	require.NoError(t, err)
	fd, err := unix.Dup(int(line.child.Fd()))
	require.NoError(t, err)
	defer unix.Close(fd)
	t.Setenv(variable, strconv.Itoa(fd))
	ctx, cancel := Follow(t.Context())
	defer cancel()
	for round := range 20 {
		require.NoError(t, unix.SetNonblock(fd, round%2 == 1))
		threads, err := os.ReadDir("/proc/self/task")
		require.NoError(t, err)
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			_ = unix.Tgkill(os.Getpid(), id, unix.SIGURG)
		}
		time.Sleep(time.Millisecond)
		require.NoError(t, ctx.Err())
	}
	line.Close()
	<-ctx.Done()
}
