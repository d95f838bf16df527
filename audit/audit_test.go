package main

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/audit/actor"
	"example.com/kestrel/audit/chaos"
	"example.com/kestrel/audit/record"
	"example.com/kestrel/audit/verdict"
	"example.com/kestrel/internal/lab/launch/launchtest"
)

func TestMain(m *testing.M) {
	actor.Main()
	os.Exit(m.Run())
}

// TestShortAudit leaves the rules about time to the command, since tests share their machine.
func TestShortAudit(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	require.NoError(t, chaos.Run(t.Context(), chaos.Options{Seed: 1, Dir: dir, Binary: launchtest.Binary(t), Rounds: 2, Overlap: 6, Pace: 100 * time.Millisecond, Large: 200, Small: true}))
	history, err := record.Load(chaos.History(dir))
	require.NoError(t, err)
	result := verdict.Check(history)
	for _, v := range result.Violations {
		if !v.Timed() {
			t.Errorf("%s: %s: %+v", v.Rule, v.Text, *v.Evidence[0])
		}
	}
	for _, covered := range []string{"put ok", "get ok", "beliefs judged", "changes owed to watches", "search ok"} {
		require.Positive(t, result.Counts[covered], covered)
	}
}
