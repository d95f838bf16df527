package search

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/search/gossip"
	"example.com/kestrel/internal/net/auth"
	"example.com/kestrel/internal/wire"
	"example.com/kestrel/internal/wire/searchwire"
)

func open(t *testing.T, dir string) *Service {
	s := newService(t)
	s.OpenOutbox(dir, slog.New(slog.DiscardHandler))
	return s
}

// serve runs a service until stop is called or the test ends.
func serve(t *testing.T, s *Service) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { _ = s.Run(ctx) })
	stop = func() {
		cancel()
		running.Wait()
	}
	t.Cleanup(stop)
	return stop
}

// awaited lists the hosts that a node would enrol if it started now.
func awaited(t *testing.T, dir string) (all []uint64) {
	for _, change := range open(t, dir).node.Outbox().Own {
		if !change.Struck {
			all = append(all, change.Host)
		}
	}
	return all
}

func hashes(first, count int) (all []uint64) {
	for i := range count {
		all = append(all, gossip.HashID(fmt.Sprint("h", first+i)))
	}
	return all
}

func call(t *testing.T, s *Service, limit time.Duration, request *kestrelv1.ReportRequest) error {
	ctx, cancel := context.WithTimeout(auth.With(t.Context(), auth.Anyone), limit)
	defer cancel()
	_, err := s.Report(ctx, request)
	return err
}

func TestAnArrivalIsAnsweredOnlyOnceItWouldOutlastAPowerCut(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir)
	var disk sync.Mutex
	s.outbox.replace = func(path string, content []byte) error {
		disk.Lock()
		defer disk.Unlock()
		return os.WriteFile(path, content, 0o600)
	}
	serve(t, s)
	var serial uint64
	announce := func(host int, back bool, limit time.Duration) error {
		serial += 2
		request := &kestrelv1.ReportRequest{Hosts: reports(host, 1), Sender: 1, Serial: serial}
		if back {
			request.SerialElsewhere = serial - 1
		}
		return call(t, s, limit, request)
	}
	require.NoError(t, announce(0, false, time.Minute))
	disk.Lock()
	require.NoError(t, announce(0, false, time.Minute), "a host that has joined does not wait for the disk")
	for range 2 {
		require.ErrorIs(t, announce(1, false, 50*time.Millisecond), context.DeadlineExceeded)
	}
	require.ErrorIs(t, announce(0, true, 50*time.Millisecond), context.DeadlineExceeded, "one that is back does")
	disk.Unlock()
	require.NoError(t, announce(1, false, time.Minute))
	disk.Lock()
	defer disk.Unlock()
	require.ElementsMatch(t, hashes(0, 2), awaited(t, dir))
}

func TestHostsThatAFullDiskCouldNotNameFlagTheSiteUnlessTheyHaveCommitted(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir)
	s.outbox.replace = func(string, []byte) error { return errors.New("the disk is full") }
	stop := serve(t, s)
	require.NoError(t, call(t, s, time.Minute, &kestrelv1.ReportRequest{Hosts: reports(0, 3)}))
	stop()
	require.Equal(t, []uint64{gossip.Nameless}, awaited(t, dir))
	require.Error(t, s.outbox.write(&searchwire.Outbox{}))
	require.Empty(t, awaited(t, dir))
}

func TestNoDamageLosesAHostWithoutAFlag(t *testing.T) {
	dir := t.TempDir()
	s, path := open(t, dir), filepath.Join(dir, changesFile)
	stop := serve(t, s)
	require.NoError(t, call(t, s, time.Minute, &kestrelv1.ReportRequest{Hosts: reports(0, 2)}))
	stop()
	whole, err := os.ReadFile(path)
	require.NoError(t, err)
	require.ElementsMatch(t, hashes(0, 2), awaited(t, dir))
	for i := range whole {
		flipped := slices.Clone(whole)
		flipped[i] ^= 1 << (i % 8)
		for _, damaged := range [][]byte{flipped, whole[:i]} {
			require.NoError(t, os.WriteFile(path, damaged, 0o600))
			require.Contains(t, awaited(t, dir), gossip.Nameless, i)
		}
	}
	second := open(t, dir)
	require.NoError(t, second.outbox.write(second.node.Outbox()))
	require.Contains(t, awaited(t, dir), gossip.Nameless, "the flag outlasts the damage")
}

func TestARollIsConvertedWithItsChangesAndMarks(t *testing.T) {
	dir, h := t.TempDir(), hashes(0, 6)
	write := func(name string, content []byte) {
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), content, 0o600))
	}
	stamp := func(run uint32, number uint64) *searchwire.Roll_Stamp {
		return &searchwire.Roll_Stamp{Run: run, Number: number}
	}
	order := &searchwire.Roll_Order{Sender: 7, Serial: 2}
	roll := seal(&searchwire.Roll{Heard: h[:2], Missing: h[2:3], Seen: []*searchwire.Roll_Stamp{stamp(2, 5), stamp(1, 3)}})
	write(rollFile, roll)
	changes := seal(&searchwire.SavedChanges{Changes: []*searchwire.RollChange{
		{Stamp: stamp(1, 9), Retired: h[:1]},
		{Stamp: stamp(2, 5), Arrived: h[5:]},
		{Stamp: stamp(2, 8), Arrived: h[3:4], Order: order},
		{Stamp: stamp(2, 7), Retired: h[3:4]},
		{Stamp: stamp(2, 9), Retired: h[1:2], Order: order, OtherSites: []string{"r1-s0"}},
	}})
	write(changesFile, slices.Concat(changes, changes[:12]))
	write(markPrefix+base64.RawURLEncoding.EncodeToString(wire.Encode(&searchwire.RollChange{Stamp: stamp(2, 10), Arrived: h[4:5]})), nil)
	want := []uint64{h[0], h[2], h[3], h[4]}
	require.ElementsMatch(t, want, awaited(t, dir))

	write(rollFile, roll[:len(roll)-1])
	require.Contains(t, awaited(t, dir), gossip.Nameless)
	write(rollFile, roll)

	s := open(t, dir)
	require.NoError(t, s.outbox.write(s.node.Outbox()))
	require.Empty(t, rollFiles(dir))
	write(rollFile, roll)
	require.ElementsMatch(t, want, awaited(t, dir), "a roll that a crash has left is not read again")
	strike := open(t, dir).node.Outbox().Others[0]
	require.Equal(t, []any{"r1-s0", h[1], uint64(2)}, []any{strike.Home, strike.Listings[0].Host, strike.Listings[0].Serial})
}
