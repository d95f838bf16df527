package search

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/search/gossip"
	"example.com/kestrel/internal/net/auth"
	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/wire/searchwire"
)

func TestTheRollAndItsChangesOutlastARunThatSavedNone(t *testing.T) {
	dir := t.TempDir()
	stopped, stop := context.WithCancel(t.Context())
	stop()
	run := func(roll *searchwire.Roll, changes ...*searchwire.Change) (awaited []uint64) {
		s := newService(t)
		file := s.OpenRoll(dir, slog.New(slog.DiscardHandler))
		for _, change := range changes {
			require.NoError(t, s.changes.note(change))
		}
		s.roll.Store(roll)
		require.NoError(t, file.Run(stopped))
		s.node.Tick(clock.Now().Add(2 * gossip.Interval))
		return s.node.Roll().Missing
	}
	stamp := func(number uint64) *searchwire.Stamp { return &searchwire.Stamp{Run: 2, Number: number} }
	require.Empty(t, run(&searchwire.Roll{Heard: []uint64{2}, Missing: []uint64{1}, Seen: []*searchwire.Stamp{stamp(2)}},
		&searchwire.Change{Stamp: stamp(2), Arrived: []uint64{2}}, &searchwire.Change{Stamp: stamp(3), Arrived: []uint64{3}}))
	require.Equal(t, []uint64{1, 2, 3}, run(nil, &searchwire.Change{Stamp: stamp(4), Retired: []uint64{1}}))
	require.Equal(t, []uint64{2, 3}, run(nil))
	require.Equal(t, []uint64{2, 3}, run(&searchwire.Roll{Seen: []*searchwire.Stamp{stamp(9)}}))
	require.Empty(t, run(nil))
}

func TestAHostsFirstWordIsAnsweredOnlyOnceItWouldOutlastAPowerCut(t *testing.T) {
	s, ctx, dir := newService(t), auth.With(t.Context(), auth.Anyone), t.TempDir()
	log, changes := slog.New(slog.DiscardHandler), filepath.Join(dir, "search-changes")
	require.NoError(t, os.WriteFile(changes, []byte{10, 99, 1}, 0o600), "a torn end")
	s.OpenRoll(dir, log)
	// survivor has what a power cut would leave.
	survivor := t.TempDir()
	var disk sync.Mutex
	s.changes.flush = func(path string) error {
		if path != changes {
			return nil
		}
		content, _ := os.ReadFile(path)
		disk.Lock()
		defer disk.Unlock()
		return os.WriteFile(filepath.Join(survivor, "search-changes"), content, 0o600)
	}
	go func() { _ = s.Run(t.Context()) }()
	announce := func(host int, limit time.Duration) error {
		ctx, cancel := context.WithTimeout(ctx, limit)
		defer cancel()
		_, err := s.Report(ctx, &kestrelv1.ReportRequest{Hosts: reports(host, 1)})
		return err
	}
	require.NoError(t, announce(0, time.Minute))
	disk.Lock()
	for range 2 {
		require.ErrorIs(t, announce(1, 50*time.Millisecond), context.DeadlineExceeded)
	}
	require.NoError(t, announce(0, time.Minute), "a host that has joined does not wait for the disk")
	disk.Unlock()
	require.NoError(t, announce(1, time.Minute))

	disk.Lock()
	defer disk.Unlock()
	restarted := newService(t)
	restarted.OpenRoll(survivor, log)
	restarted.node.Tick(clock.Now().Add(2 * gossip.Interval))
	require.ElementsMatch(t, []uint64{gossip.HashID("h0"), gossip.HashID("h1")}, restarted.node.Roll().Missing)
}

func TestAHostsReturnIsAnsweredOnlyOnceItOrAWarningWouldOutlastAPowerCut(t *testing.T) {
	s, dir, log := newService(t), t.TempDir(), slog.New(slog.DiscardHandler)
	file := s.OpenRoll(dir, log)
	var disk sync.Mutex
	s.changes.flush = func(string) error {
		disk.Lock()
		defer disk.Unlock()
		return nil
	}
	go func() { _ = s.Run(t.Context()) }()
	var serial uint64
	comeBack := func(host int, limit time.Duration) error {
		ctx, cancel := context.WithTimeout(auth.With(t.Context(), auth.Anyone), limit)
		defer cancel()
		serial += 2
		_, err := s.Report(ctx, &kestrelv1.ReportRequest{Hosts: reports(host, 1), Sender: 1, Serial: serial, SerialElsewhere: serial - 1})
		return err
	}
	require.NoError(t, comeBack(0, time.Minute))
	disk.Lock()
	require.ErrorIs(t, comeBack(0, 2*slowSync), context.DeadlineExceeded)
	disk.Unlock()
	require.Eventually(t, func() bool { return file.warn(clock.Now()) == nil && s.changes.hasty.Load() }, time.Minute, time.Millisecond)

	disk.Lock()
	require.NoError(t, comeBack(0, time.Minute), "a slow disk keeps no host late")
	for range 2 {
		require.ErrorIs(t, comeBack(1, 50*time.Millisecond), context.DeadlineExceeded, "a new host waits all the same")
	}
	restarted := newService(t)
	restartedFile := restarted.OpenRoll(dir, log)
	disk.Unlock()
	require.NoError(t, comeBack(1, time.Minute))

	restarted.node.Tick(clock.Now().Add(2 * gossip.Interval))
	roll := restarted.node.Roll()
	require.EqualValues(t, restarted.epoch, roll.Arrivals[0].Run, "no copy of the last run can have seen the arrival")
	require.NoError(t, restartedFile.warn(clock.Now()))
	require.FileExists(t, file.warning)
	require.NoError(t, restartedFile.save(roll))
	require.NoError(t, restartedFile.warn(clock.Now()))
	require.NoFileExists(t, file.warning)
}

func TestHostsThatJoinedOnAFullDiskAreAwaitedAfterARestart(t *testing.T) {
	for _, c := range []struct {
		hosts      int
		savedSince bool
	}{{1, false}, {1, true}, {maxMarks + 1, false}} {
		s, dir, log := newService(t), t.TempDir(), slog.New(slog.DiscardHandler)
		file := s.OpenRoll(dir, log)
		// A folder in the file's place fails every write.
		require.NoError(t, os.Mkdir(s.changes.path, 0o700))
		go func() { _ = s.Run(t.Context()) }()
		_, err := s.Report(auth.With(t.Context(), auth.Anyone), &kestrelv1.ReportRequest{Hosts: reports(0, c.hosts)})
		require.NoError(t, err)
		require.NoError(t, os.Remove(s.changes.path))
		if c.savedSince {
			require.Eventually(t, func() bool { return len(s.roll.Load().GetArrivals()) > 0 }, time.Minute, time.Millisecond)
			require.NoError(t, file.save(s.roll.Load()))
			require.Empty(t, markFiles(t, dir))
		}
		restarted := newService(t)
		restarted.OpenRoll(dir, log)
		restarted.node.Tick(clock.Now().Add(2 * gossip.Interval))
		awaited := hashes(0, min(c.hosts, maxMarks))
		if c.hosts > maxMarks {
			awaited = append(awaited, gossip.Nameless)
		}
		require.ElementsMatch(t, awaited, restarted.node.Roll().Missing)
	}
}
