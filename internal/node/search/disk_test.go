package search

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/search/gossip"
	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/table"
	"example.com/kestrel/internal/wire"
	"example.com/kestrel/internal/wire/searchwire"
)

// run is one run of a node, which the test drives in place of its goroutines.
type run struct {
	*RollFile
	t   *testing.T
	now clock.Time
}

func startRun(t *testing.T, dir string) *run {
	file := newService(t).OpenRoll(dir, slog.New(slog.DiscardHandler))
	file.service.changes.flush = func(string) error { return nil }
	return &run{file, t, clock.Now()}
}

func (r *run) say(first, count int, last bool) {
	var rows []gossip.Report
	for i := range count {
		rows = append(rows, gossip.Report{Row: table.Row{ID: fmt.Sprint("h", first+i)}, Last: last})
	}
	node := r.service.node
	require.NoError(r.t, node.Report(rows, node.Epoch(), node.Reading(r.now), r.now))
	require.NoError(r.t, r.service.changes.await(r.t.Context(), rows, r.service.changes.record(node.Changed(), node.Joined())))
}

// after returns the roll once some time has passed.
func (r *run) after(duration time.Duration) *searchwire.Roll {
	for end := r.now.Add(duration); r.now < end; r.now = r.now.Add(100 * time.Millisecond) {
		r.service.node.Tick(r.now)
	}
	return r.service.node.Roll()
}

func (r *run) roll() *searchwire.Roll { return r.after(2 * gossip.Interval) }

// fill fails every write to the file of changes, which must be empty, with a folder in its place.
func (r *run) fill() (makeRoom func()) {
	path := r.service.changes.path
	require.NoError(r.t, os.RemoveAll(path))
	require.NoError(r.t, os.Mkdir(path, 0o700))
	return func() { require.NoError(r.t, os.Remove(path)) }
}

// remind gives the run a member's copy of a roll.
func (r *run) remind(roll *searchwire.Roll) {
	copied := &searchwire.Roll{Heard: roll.Heard, Missing: roll.Missing, Seen: roll.Seen}
	node := r.service.node
	node.Receive("r0-s0", &searchwire.Message{Version: 4, Fleet: node.Layout().Roster, YourRoll: copied, Heartbeat: true}, r.now)
}

func hashes(first, count int) (all []uint64) {
	for i := range count {
		all = append(all, gossip.HashID(fmt.Sprint("h", first+i)))
	}
	return all
}

func markFiles(t *testing.T, dir string) []string {
	names, err := filepath.Glob(filepath.Join(dir, "search-unsaved-*"))
	require.NoError(t, err)
	return names
}

func TestLostHostsThatReturnOnAFullDiskNeedNoNames(t *testing.T) {
	dir := t.TempDir()
	first := startRun(t, dir)
	first.say(0, 50, false)
	require.NoError(t, first.save(first.roll()))
	makeRoom := first.fill()
	before := first.after(time.Minute)
	first.say(0, 50, false)
	makeRoom()

	second := startRun(t, dir)
	second.remind(&searchwire.Roll{Seen: before.Seen})
	require.ElementsMatch(t, hashes(0, 50), second.roll().Missing, "a copy from before their return excuses none")
	second.remind(&searchwire.Roll{Seen: first.roll().Seen})
	require.Empty(t, second.roll().Missing)
}

func TestRetirementsOnAFullDiskOutlastRestarts(t *testing.T) {
	dir := t.TempDir()
	first := startRun(t, dir)
	first.say(0, 3, false)
	require.NoError(t, first.save(first.roll()))
	makeRoom := first.fill()
	for i := range 2 * maxMarks {
		first.say(10+i, 1, false)
		first.say(10+i, 1, true)
	}
	first.say(3, 1, false)
	first.say(4, 1, false)
	first.say(4, 1, true)
	first.say(0, 1, true)
	makeRoom()

	second := startRun(t, dir)
	require.ElementsMatch(t, hashes(1, 3), second.roll().Missing)
	require.Empty(t, markFiles(t, dir))
	second.say(0, 1, false)
	require.ElementsMatch(t, hashes(0, 4), startRun(t, dir).roll().Missing, "an earlier run's mark undoes no arrival")
}

func TestOnlyACopyThatHasSeenThemNamesTheHostsThatAFullDiskCouldNot(t *testing.T) {
	dir := t.TempDir()
	first := startRun(t, dir)
	makeRoom := first.fill()
	first.say(0, 50, false)
	before := first.after(5 * time.Second)
	first.say(49, 1, false)
	makeRoom()

	second := startRun(t, dir)
	second.remind(before)
	require.Contains(t, second.roll().Missing, gossip.Nameless, "one has returned since")
	second.remind(first.roll())
	require.ElementsMatch(t, hashes(0, 50), second.roll().Missing)
}

func TestNoFlippedBitLosesAHostWithoutAFlag(t *testing.T) {
	dir := t.TempDir()
	first := startRun(t, dir)
	first.say(0, 2, false)
	require.NoError(t, first.save(first.roll()))
	first.say(2, 1, false)
	first.say(3, 1, false)
	files := map[string][]byte{}
	for _, path := range []string{first.path, first.service.changes.path} {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		files[path] = content
	}
	awaited := func(path string, content []byte) []uint64 {
		for path, whole := range files {
			require.NoError(t, os.WriteFile(path, whole, 0o600))
		}
		require.NoError(t, os.WriteFile(path, content, 0o600))
		// A run that saves no roll must leave the damage for the next.
		startRun(t, dir)
		return startRun(t, dir).roll().Missing
	}
	for path, whole := range files {
		require.ElementsMatch(t, hashes(0, 4), awaited(path, whole))
		for i := range whole {
			damaged := slices.Clone(whole)
			damaged[i] ^= 1 << (i % 8)
			require.Contains(t, awaited(path, damaged), gossip.Nameless, "byte %d of %s", i, path)
		}
	}
	roll, changes := files[first.path], files[first.service.changes.path]
	for _, length := range []int{0, 1, len(roll) - 1} {
		require.Contains(t, awaited(first.path, roll[:length]), gossip.Nameless)
	}
	require.ElementsMatch(t, hashes(0, 3), awaited(first.service.changes.path, changes[:len(changes)-1]), "a torn end is no damage")
	require.ElementsMatch(t, hashes(0, 4), awaited(first.service.changes.path, slices.Concat(changes, make([]byte, 40))))
	require.ElementsMatch(t, hashes(0, 4), awaited(first.path, wire.Encode(first.saved)), "nor is a roll from before the checksums")
}

func TestADamagedRollFlagsItsSiteUntilAnOperatorSpeaks(t *testing.T) {
	dir := t.TempDir()
	first := startRun(t, dir)
	first.say(0, 1, false)
	copied := first.roll()
	require.NoError(t, first.save(copied))
	require.NoError(t, os.Truncate(first.path, 12))

	second := startRun(t, dir)
	second.remind(copied)
	require.NoError(t, second.save(second.roll()))
	third := startRun(t, dir)
	require.ElementsMatch(t, append(hashes(0, 1), gossip.Nameless), third.roll().Missing, "the copy may be older than the disk was")
	third.service.node.ForgetSilent(third.now)
	require.NoError(t, third.save(third.roll()))
	require.Empty(t, startRun(t, dir).roll().Missing)
}
