package search

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/handover"
)

func TestACallersLeadCountsAsAFreezeUntilItHasOutlastedEveryReport(t *testing.T) {
	var d dates
	var now clock.Time
	expect := func(caller string, lead, lost, wait time.Duration) {
		t.Helper()
		own := time.Unix(1e9, 0).Add(now.Sub(0))
		gotLost, proven := d.observe(caller, own.Add(lead), own, now)
		require.Equal(t, [2]time.Duration{lost, wait}, [2]time.Duration{gotLost, proven.Sub(now)})
	}
	expect("a", 0, 0, 0)
	expect("a", -time.Hour, 0, 0)
	expect("a", 3*time.Second, 3*time.Second, handover.Window)
	now = now.Add(2 * time.Second)
	expect("a", 3*time.Second, 3*time.Second, 3*time.Second)
	now = now.Add(3 * time.Second)
	expect("a", 3*time.Second, 0, 0)
	expect("a", 2500*time.Millisecond, 0, 0)
	// The machine freezes: first briefly, and then for long.
	expect("b", 3*time.Second, 3*time.Second, handover.Window)
	expect("a", 3400*time.Millisecond, 400*time.Millisecond, handover.Window)
	expect("a", 17*time.Second, 17*time.Second, handover.Window)
	for i := range 2 * maxDates {
		expect("c", time.Duration(i+1)*time.Minute, time.Duration(i+1)*time.Minute, handover.Window)
	}
	require.LessOrEqual(t, len(d.known), maxDates)
}
