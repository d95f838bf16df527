package store

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/replica"
)

func TestCheckpointsWaitForCompactions(t *testing.T) {
	config := newDisk(t).config
	config.Dir = t.TempDir()
	s := &Store{Config: config, options: stateOptions(config)}
	s.options.DisableAutomaticCompactions = true
	var err error
	s.db, err = openState(filepath.Join(config.Dir, "state"), s.options)
	require.NoError(t, err)
	defer s.db.Close()
	save := func(value string) {
		s.writeState([]replica.StateWrite{{Changes: []replica.Change{{Key: "key", Value: []byte(value)}}}})
	}
	for s.db.Metrics().Levels[0].Sublevels < compactionsBehind*checkpointsPerCompaction {
		save("old")
	}
	saved := make(chan struct{})
	go func() {
		defer close(saved)
		save("new")
	}()
	time.Sleep(10 * compactionPoll)
	value, _ := s.Get(0, "key")
	require.Equal(t, "old", string(value))

	require.NoError(t, s.db.Compact(t.Context(), generationKey(0), generationKey(1), false))
	<-saved
	value, _ = s.Get(0, "key")
	require.Equal(t, "new", string(value))
}
