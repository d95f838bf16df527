package confine

import (
	"errors"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func enclosed(t *testing.T, limits Limits, script string) (*Group, *exec.Cmd) {
	group, err := New(limits)
	if errors.Is(err, ErrUnavailable) {
		t.Skip(err)
	}
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, group.Close()) })
	cmd := exec.Command("sh", "-c", script)
	group.Enclose(cmd)
	return group, cmd
}

func TestABusyProcessGetsOnlyItsShare(t *testing.T) {
	_, cmd := enclosed(t, Limits{CPU: 0.1}, `i=0; while [ $i -lt 30000 ]; do i=$((i+1)); done`)
	began := time.Now()
	require.NoError(t, cmd.Run())
	require.Less(t, cmd.ProcessState.UserTime(), time.Since(began)/2)
}

func TestAProcessThatOutgrowsItsMemoryIsKilledAndCounted(t *testing.T) {
	group, cmd := enclosed(t, Limits{MemoryBytes: 16 << 20}, `s=x; while :; do s=$s$s; done`)
	require.ErrorContains(t, cmd.Run(), "killed")
	kills, err := group.Kills()
	require.NoError(t, err)
	require.Equal(t, 1, kills)
}
