package load

import (
	"bytes"
	"context"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/lab/history"
	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/launch/launchtest"
)

func TestATroubledSetUpLeavesAWholeHistory(t *testing.T) {
	cluster := launchtest.Start(t, launch.Spec{Sites: []int{3}})
	config := Config{Workload: Workload{Records: 30, Writes: 10, ValueBytes: 32, TTL: 10 * time.Second}}
	for _, site := range cluster.Sites {
		config.Fleet = append(config.Fleet, Site{Name: site.Name, Region: site.Region, Addr: site.Addr, Weight: 1})
	}
	start := func(controller int32, out io.Writer) *Load {
		config.Sites = []int32{controller}
		l, err := New(config, out)
		require.NoError(t, err)
		t.Cleanup(l.Close)
		return l
	}
	// Every moment has passed.
	keep := func(controller int32, limit time.Duration) (readBack int, problems error) {
		var out bytes.Buffer
		problems = start(controller, &out).Keep(t.Context(), Timetable{
			When: func(context.Context, Moment) (time.Time, error) { return time.Now().Add(-time.Second), nil },
			Done: func(Step, error) {}, StepLimit: limit,
		})
		require.NoError(t, history.Scan(&out, func(op history.Op) {
			if op.Is(history.Final) {
				readBack++
			}
		}))
		return readBack, problems
	}

	other := start(1, io.Discard)
	require.NoError(t, other.SetUp(t.Context()))
	_, err := other.controllers[0].acquire(t.Context(), 0, 0, 0)
	require.NoError(t, err)
	readBack, problems := keep(0, 0)
	require.ErrorContains(t, problems, "other owners had 1 of the records")
	require.ErrorContains(t, problems, "late for its start")
	require.Equal(t, 10, readBack)

	// This controller never gets a session.
	cluster.Sites[2].Kill()
	_, problems = keep(2, 200*time.Millisecond)
	require.ErrorContains(t, problems, "set up: site r0-s2")
}
