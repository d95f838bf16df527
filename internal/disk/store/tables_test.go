package store

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/shared/durable"
	"example.com/kestrel/internal/wire"
)

func TestCheckpointsWaitForCompactions(t *testing.T) {
	config := newDisk(t).config
	config.Dir = t.TempDir()
	s := &Store{Config: config, ctx: t.Context()}
	s.options = s.stateOptions()
	s.options.DisableAutomaticCompactions = true
	var err error
	s.db, err = openState(filepath.Join(config.Dir, "state"), s.options)
	require.NoError(t, err)
	defer s.db.Close()
	save := func(value string) {
		s.writeState([]replica.StateWrite{{Changes: []replica.Change{{Key: "key", Value: []byte(value)}}}})
	}
	for s.db.Metrics().Levels[0].Sublevels < compactionsBehind*maxCheckpointsPerCompaction {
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

// The log is cut as soon as a checkpoint returns, so it must not wait behind anything in Pebble's memory.
func TestACheckpointOverUnflushedDeletionsSurvivesAPowerCut(t *testing.T) {
	config, disk := newDisk(t).config, vfs.NewCrashableMem()
	config.Dir = "/"
	open := func(fs vfs.FS) *Store {
		s := &Store{Config: config, ctx: t.Context()}
		s.options = s.stateOptions()
		s.options.FS = fs
		var err error
		s.db, err = openState("/state", s.options)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, s.db.Close()) })
		return s
	}
	s := open(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.HasPrefix(op.Path, "/state/") && strings.HasSuffix(op.Path, ".sst") {
			time.Sleep(50 * time.Millisecond)
		}
		return nil
	})))
	require.NoError(t, s.db.DeleteRange(generationKey(0), generationKey(3), pebble.NoSync))
	s.obsolete.Store(2)
	s.writeState([]replica.StateWrite{{Generation: 2, Changes: []replica.Change{{Key: "key", Value: []byte("saved")}}}})

	value, _ := open(disk.CrashClone(vfs.CrashCloneCfg{})).Get(2, "key")
	require.Equal(t, "saved", string(value))
}

// A voter whose disk spends all its time on compactions takes no entries, and its cell may need it.
func TestASmallNodeDoesNotRewriteItsStateForEveryFewCheckpoints(t *testing.T) {
	const records, perCheckpoint, checkpoints, memory = 200, 2, 30, 12 << 20
	d := newDisk(t)
	d.config.Shared = NewShared(t.TempDir(), memory, d.config.Logger)
	t.Cleanup(d.config.Shared.Stop)
	d.reopen()
	source, value := rand.NewChaCha8([32]byte{}), make([]byte, 1<<20)
	_, _ = source.Read(value)
	random := rand.New(source)
	save := func(numbers []int) {
		var write replica.StateWrite
		for _, number := range numbers {
			write.Changes = append(write.Changes, replica.Change{Key: fmt.Sprint(number), Value: value})
		}
		d.writeState([]replica.StateWrite{write})
		d.Shared.turn <- struct{}{}
		<-d.Shared.turn
	}
	save(random.Perm(records))
	for range checkpoints {
		save(random.Perm(records)[:perCheckpoint])
	}
	rewritten := int(d.db.Metrics().Total().TableBytesCompacted) / len(value)
	t.Logf("compactions wrote %d values", rewritten)
	require.Less(t, rewritten, 3*records)
}

func TestACheckpointDoesNotWaitForItsLogToBeRemoved(t *testing.T) {
	d := newDisk(t)
	d.append(1, 1, 1)
	d.reopen()
	d.append(1, 2, 2)
	slowSync := make(chan struct{})
	durable.Observer.Store(new(func(path string) {
		if path == d.config.Dir {
			<-slowSync
		}
	}))
	defer durable.Observer.Store(nil)
	saved := make(chan struct{})
	d.Save(replica.StateWrite{Live: true, Checkpoint: &wire.Checkpoint{Index: 1, Term: 1, Membership: &wire.Membership{Index: 1}}}, func() { close(saved) })
	select {
	case <-saved:
	case <-time.After(time.Minute):
		t.Error("the checkpoint waits")
	}
	close(slowSync)
	d.close()
	require.Len(t, d.segments(), 1)
}
