package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/disk/wal"
	"example.com/kestrel/internal/wire"
)

// disk drives a store as a replica would, and waits for each write.
type disk struct {
	*Store
	t        testing.TB
	config   Config
	identity *wire.Identity
}

func newDisk(t testing.TB) *disk {
	d := &disk{t: t, identity: &wire.Identity{Replica: 1, Lineage: 7}, config: Config{
		Dir: filepath.Join(t.TempDir(), "replica"), MarkFile: filepath.Join(t.TempDir(), "mark"), Logger: slog.New(slog.DiscardHandler),
		Failed:   func(err error) { panic(err) },
		Finished: callAll,
	}}
	d.config.Shared = NewShared(t.TempDir(), 64<<20, d.config.Logger)
	t.Cleanup(d.config.Shared.Stop)
	t.Cleanup(d.close)
	require.Equal(t, replica.Saved{}, d.reopen())
	return d
}

// close writes nothing that a crash would not have left: the store saves nothing on its way out.
func (d *disk) close() {
	if d.Store != nil {
		require.NoError(d.t, d.Close())
		d.Store = nil
	}
}

func (d *disk) open() (err error) {
	d.close()
	d.Store, err = Open(d.config)
	return err
}

func (d *disk) reopen() replica.Saved {
	d.t.Helper()
	require.NoError(d.t, d.open())
	return d.Open()
}

func (d *disk) write(write replica.LogWrite) {
	d.identity.Writes++
	write.Identity = proto.CloneOf(d.identity)
	done := make(chan struct{})
	d.Append(write, func() { close(done) })
	<-done
}

func entryData(term, index uint64) []byte {
	return fmt.Appendf(nil, "<entry %d of term %d>", index, term)
}

func (d *disk) append(term, first, last uint64) {
	var entries []*raftpb.Entry
	for index := first; index <= last; index++ {
		entries = append(entries, &raftpb.Entry{Term: &term, Index: &index, Data: entryData(term, index)})
	}
	d.write(replica.LogWrite{Entries: entries})
}

// save sets keys to their own names and, unless the index is zero, ends with a checkpoint. It also waits for the log to be cut.
func (d *disk) save(write replica.StateWrite, index uint64, keys ...string) {
	for _, key := range keys {
		write.Changes = append(write.Changes, replica.Change{Key: key, Value: []byte(key)})
	}
	if index > 0 {
		write.Checkpoint = &wire.Checkpoint{Index: index, Term: 1, Membership: &wire.Membership{Index: 1}}
	}
	done := make(chan struct{})
	d.Save(write, func() { d.removals.push(0, func() { close(done) }) })
	<-done
}

func (d *disk) segments() []string {
	paths, err := filepath.Glob(filepath.Join(d.config.Dir, "*.log"))
	require.NoError(d.t, err)
	return paths
}

// damage flips a bit of an entry in the log.
func (d *disk) damage(term, index uint64) {
	d.close()
	for _, path := range d.segments() {
		data, err := os.ReadFile(path)
		require.NoError(d.t, err)
		if at := bytes.Index(data, entryData(term, index)); at >= 0 {
			data[at] ^= 1
			require.NoError(d.t, os.WriteFile(path, data, 0o600))
			return
		}
	}
	d.t.Fatal("the entry is in no segment")
}

func keysOf(view replica.View) (keys []string) {
	defer view.Close()
	view.Scan("", func(key string, _ []byte) bool { keys = append(keys, key); return true })
	return keys
}

// logOf lists entries as term.index.
func logOf(t testing.TB, saved replica.Saved) (log []string) {
	for _, entry := range saved.Entries {
		require.Equal(t, entryData(entry.GetTerm(), entry.GetIndex()), entry.Data)
		log = append(log, fmt.Sprintf("%d.%d", entry.GetTerm(), entry.GetIndex()))
	}
	return log
}

func TestLaterEntriesReplaceTheSuffix(t *testing.T) {
	d := newDisk(t)
	d.append(1, 1, 5)
	d.append(2, 4, 4)
	require.Equal(t, []string{"1.1", "1.2", "1.3", "2.4"}, logOf(t, d.reopen()))
	d.identity.Term, d.identity.Vote = 3, 9
	d.append(3, 2, 3)
	saved := d.reopen()
	require.Equal(t, []string{"1.1", "3.2", "3.3"}, logOf(t, saved))
	require.True(t, proto.Equal(d.identity, saved.Identity))

	// The replaced entries do not return when the checkpoint passes the ones that replaced them.
	d.write(replica.LogWrite{})
	d.save(replica.StateWrite{Live: true}, 3)
	require.Empty(t, logOf(t, d.reopen()))
}

func TestCheckpointFreesOnlyWhatItCovers(t *testing.T) {
	d := newDisk(t)
	for first := uint64(1); first < 7; first += 2 {
		d.append(1, first, first+1)
		d.reopen()
	}
	require.Len(t, d.segments(), 3)
	d.save(replica.StateWrite{Live: true}, 3, "kept", "deleted")
	require.Len(t, d.segments(), 2)
	require.Equal(t, []string{"1.4", "1.5", "1.6"}, logOf(t, d.reopen()))

	view := d.View(0)
	d.save(replica.StateWrite{Live: true, Changes: []replica.Change{{Key: "deleted"}, {Key: "empty", Value: []byte{}}}}, 6)
	require.Equal(t, []string{"deleted", "kept"}, keysOf(view), "a view does not change")
	require.Len(t, d.segments(), 1)
	saved := d.reopen()
	require.Empty(t, saved.Entries)
	require.True(t, saved.Proven, "the last segment stays for the identity")
	require.Equal(t, []string{"empty", "kept"}, keysOf(d.View(0)))
}

func TestSnapshotCountsOnlyOnceTheLogSwitches(t *testing.T) {
	d := newDisk(t)
	d.append(1, 1, 3)
	d.save(replica.StateWrite{Live: true}, 2, "old")
	d.save(replica.StateWrite{Generation: 1, Clear: true}, 50, "abandoned")
	saved := d.reopen()
	require.Equal(t, []string{"1.3"}, logOf(t, saved))
	require.Equal(t, []string{"old"}, keysOf(d.View(saved.Identity.Generation)))

	d.save(replica.StateWrite{Generation: 1, Clear: true}, 0, "first chunk")
	d.save(replica.StateWrite{Generation: 1}, 2, "last chunk")
	d.identity.Generation = 1
	d.write(replica.LogWrite{Clear: true})
	saved = d.reopen()
	require.Empty(t, saved.Entries, "entry 3 belonged to the old log")
	require.Equal(t, []string{"first chunk", "last chunk"}, keysOf(d.View(saved.Identity.Generation)))
	require.Empty(t, keysOf(d.View(0)))
}

func TestOnlyTheCurrentDiskIsProven(t *testing.T) {
	for name, test := range map[string]struct {
		proven bool
		event  func(d *disk, image string, oldMark []byte)
	}{
		"restart": {true, func(*disk, string, []byte) {}},
		"crash between the sync and the mark": {true, func(d *disk, _ string, oldMark []byte) {
			require.NoError(t, os.WriteFile(d.config.MarkFile, oldMark, 0o600))
		}},
		"old image":       {false, func(d *disk, image string, _ []byte) { d.config.Dir = image }},
		"empty disk":      {false, func(d *disk, _ string, _ []byte) { d.config.Dir = t.TempDir() }},
		"reboot":          {false, func(d *disk, _ string, _ []byte) { require.NoError(t, os.Remove(d.config.MarkFile)) }},
		"last write lost": {false, func(d *disk, _ string, _ []byte) { d.damage(1, 3) }},
		"mark of an earlier boot": {false, func(d *disk, _ string, _ []byte) {
			d.reopen()
			d.mark.boot++
			require.NoError(t, d.mark.set(d.identity))
		}},
		"longer history from before an old image ran": {false, func(d *disk, image string, _ []byte) {
			d.append(1, 4, 4)
			current := d.config.Dir
			d.config.Dir = image
			d.identity = d.reopen().Identity
			d.identity.Lineage++
			d.write(replica.LogWrite{})
			d.config.Dir = current
		}},
		"image of before a write that only a restart vouched for": {false, func(d *disk, image string, oldMark []byte) {
			require.NoError(t, os.WriteFile(d.config.MarkFile, oldMark, 0o600))
			d.reopen()
			d.config.Dir = image
		}},
	} {
		d, image := newDisk(t), t.TempDir()
		d.append(1, 1, 2)
		d.close()
		require.NoError(t, os.CopyFS(image, os.DirFS(d.config.Dir)))
		oldMark, err := os.ReadFile(d.config.MarkFile)
		require.NoError(t, err)
		d.reopen()
		d.append(1, 3, 3)
		test.event(d, image, oldMark)
		saved := d.reopen()
		require.Equal(t, test.proven, saved.Proven, name)
		unknown := slices.Contains([]string{"empty disk", "reboot", "mark of an earlier boot", "longer history from before an old image ran"}, name)
		require.Equal(t, !test.proven && !unknown, saved.Disproved, name)
		require.Equal(t, test.proven, d.reopen().Proven, "%s, and another restart", name)
	}
}

func TestAMarkThatOthersCanChangeIsNotUsed(t *testing.T) {
	for name, expose := range map[string]func(dir string) error{
		"open to all":        func(dir string) error { return os.Chmod(dir, 0o777) },
		"in one open to all": func(dir string) error { return os.Chmod(filepath.Dir(dir), 0o777) },
		"another user's":     func(dir string) error { return os.Chown(dir, 4002, 4002) },
	} {
		t.Run(name, func(t *testing.T) {
			d := newDisk(t)
			d.append(1, 1, 1)
			if err := expose(filepath.Dir(d.config.MarkFile)); err != nil {
				t.Skip(err)
			}
			require.False(t, d.reopen().Proven)
			// Had it been mapped, the next write would fault.
			require.NoError(t, os.Truncate(d.config.MarkFile, 0))
			d.append(1, 2, 2)
		})
	}
}

func TestHolesAreCorruption(t *testing.T) {
	for name, harm := range map[string]func(*disk){
		"flipped bit in the middle": func(d *disk) { d.damage(1, 4) },
		"flipped bit at the start":  func(d *disk) { d.damage(1, 2) },
		"segment lost":              func(d *disk) { require.NoError(t, os.Remove(d.segments()[2])) },
		"state lost":                func(d *disk) { require.NoError(t, os.RemoveAll(filepath.Join(d.config.Dir, "state"))) },
		"commit past the end":       func(d *disk) { d.reopen(); d.identity.Commit = 99; d.write(replica.LogWrite{}) },
	} {
		d := newDisk(t)
		d.save(replica.StateWrite{Generation: 1, Clear: true}, 1, "key")
		d.identity.Generation = 1
		d.write(replica.LogWrite{Clear: true})
		for first := uint64(2); first < 8; first += 2 {
			d.reopen()
			d.append(1, first, first)
			d.append(1, first+1, first+1)
		}
		require.Len(t, d.reopen().Entries, 6)
		d.close()
		harm(d)
		require.ErrorIs(t, d.open(), ErrCorrupt, name)
	}
}

// Whatever file of the state is harmed, the store either reports corruption or still has the data.
func TestDamagedStateIsNeverMistaken(t *testing.T) {
	d := newDisk(t)
	d.save(replica.StateWrite{Generation: 1, Clear: true}, 1, "first")
	d.identity.Generation = 1
	d.write(replica.LogWrite{Clear: true})
	d.append(1, 2, 3)
	d.reopen()
	d.append(1, 4, 4)
	d.save(replica.StateWrite{Generation: 1, Live: true}, 3, "second")
	d.close()
	whole := d.config.Dir
	files, err := os.ReadDir(filepath.Join(whole, "state"))
	require.NoError(t, err)
	for _, file := range files {
		for harm, apply := range map[string]func(path string, data []byte) error{
			"removed":       func(path string, _ []byte) error { return os.Remove(path) },
			"cut":           func(path string, data []byte) error { return os.Truncate(path, int64(len(data)/2)) },
			"flipped early": func(path string, data []byte) error { return flip(path, data, 12) },
			"reworded": func(path string, data []byte) error {
				return flip(path, data, bytes.Index(data, []byte("BytewiseComparator")))
			},
			"flipped in the middle": func(path string, data []byte) error { return flip(path, data, len(data)/2) },
			"flipped late":          func(path string, data []byte) error { return flip(path, data, len(data)-12) },
		} {
			copied := t.TempDir()
			require.NoError(t, os.CopyFS(copied, os.DirFS(whole)))
			path := filepath.Join(copied, "state", file.Name())
			data, err := os.ReadFile(path)
			require.NoError(t, err)
			require.NoError(t, apply(path, data))
			tables, _ := filepath.Glob(filepath.Join(copied, "state", "*.sst"))
			if keys, err := readAll(d.config, copied); err != nil {
				for _, table := range tables {
					assert.FileExists(t, table, "%s %s", file.Name(), harm)
				}
				assert.ErrorIs(t, err, ErrCorrupt, "%s %s", file.Name(), harm)
			} else {
				assert.Equal(t, []string{"first", "second"}, keys, "%s %s", file.Name(), harm)
			}
		}
	}
}

// flip empties the file for a moment, so no store may have it open: Pebble reads tables in the background.
func flip(path string, data []byte, at int) error {
	if at >= 0 && at < len(data) {
		data[at] ^= 1
	}
	return os.WriteFile(path, data, 0o600)
}

// readAll returns the keys, or the first failure.
func readAll(config Config, dir string) ([]string, error) {
	config.Dir = dir
	var read []string
	if err := tryStore(config, func(s *Store) { read = keysOf(s.View(1)) }); err != nil {
		return nil, err
	}
	return read, nil
}

// tryStore opens a store, uses it and returns its first failure. One that fails is abandoned, as its process would be.
func tryStore(config Config, use func(*Store)) error {
	outcome := make(chan error, 1)
	config.Failed = func(err error) { outcome <- err; select {} }
	go func() {
		s, err := Open(config)
		if err == nil {
			use(s)
			err = s.Close()
		}
		outcome <- err
	}()
	return <-outcome
}

type rawRecord []byte

func (r rawRecord) SizeVT() int { return len(r) }

func (r rawRecord) MarshalToSizedBufferVT(buffer []byte) (int, error) { return copy(buffer, r), nil }

// FuzzLog replays records whose checksums are right and whose contents are anything.
func FuzzLog(f *testing.F) {
	record := func(writes, first uint64) []byte {
		encoded, err := (&wire.LogRecord{Identity: &wire.Identity{Writes: writes, Commit: 1}, Entries: []*wire.Entry{{Index: first}, {Index: first + 1}}}).MarshalVT()
		require.NoError(f, err)
		return encoded
	}
	f.Add(record(1, 1), record(2, 2))
	f.Add(record(1, 1), record(2, 4))
	d := newDisk(f)
	f.Fuzz(func(t *testing.T, first, second []byte) {
		s := &Store{Config: d.config, db: d.db}
		s.Dir = t.TempDir()
		log, err := wal.Open(s.Dir, wal.Once, nil)
		require.NoError(t, err)
		_, err = log.Append([]wal.Record{rawRecord(first), rawRecord(second)})
		require.NoError(t, errors.Join(err, log.Close()))
		if err := s.openLog(); err != nil {
			require.Regexp(t, "corrupt|cannot read", err.Error())
			return
		}
		for i, entry := range s.saved.Entries {
			require.EqualValues(t, i+1, entry.GetIndex())
		}
		require.LessOrEqual(t, s.saved.Identity.GetCommit(), uint64(len(s.saved.Entries)))
	})
}

// The replica answers stale queries from its old state until it has heard that the log switched.
func TestOldStateOutlivesTheSwitchUntilTheReplicaKnows(t *testing.T) {
	d := newDisk(t)
	d.save(replica.StateWrite{Live: true}, 2, "old")
	d.save(replica.StateWrite{Generation: 1, Clear: true}, 50, "new")
	readable := make(chan bool)
	d.Append(replica.LogWrite{Clear: true, Identity: &wire.Identity{Generation: 1, Writes: 1}}, func() {
		_, found := d.Get(0, "old")
		readable <- found
	})
	require.True(t, <-readable)
	d.write(replica.LogWrite{})
	d.save(replica.StateWrite{Generation: 1, Live: true}, 51)
	require.Empty(t, keysOf(d.View(0)))
	require.Equal(t, []string{"new"}, keysOf(d.View(1)))
}

func TestCheckpointOfSeveralTables(t *testing.T) {
	d := newDisk(t)
	d.append(1, 1, 3)
	d.save(replica.StateWrite{Live: true}, 1, "deleted", "kept")
	write := replica.StateWrite{Live: true, Changes: []replica.Change{{Key: "deleted"}, {Key: "empty", Value: []byte{}}}}
	for _, key := range []string{"z", "a", "m", "b", "y"} {
		write.Changes = append(write.Changes, replica.Change{Key: key, Value: bytes.Repeat([]byte(key), tableBytes/2)})
	}
	d.save(write, 2)
	require.Equal(t, "z", write.Changes[2].Key, "the replica goes on reading its list by position")
	require.Equal(t, []string{"1.3"}, logOf(t, d.reopen()))
	require.Equal(t, []string{"a", "b", "empty", "kept", "m", "y", "z"}, keysOf(d.View(0)))
	value, _ := d.Get(0, "y")
	require.Equal(t, write.Changes[6].Value, value)
}

// A crash after Pebble has linked a table, and before it has unlinked the first name, leaves both.
func TestLeftoverOfACheckpointIsNotOverwritten(t *testing.T) {
	d := newDisk(t)
	d.append(1, 1, 3)
	d.save(replica.StateWrite{Live: true}, 1, "first")
	tables, err := filepath.Glob(filepath.Join(d.config.Dir, "state", "*.sst"))
	require.NoError(t, err)
	require.Len(t, tables, 1)
	require.NoError(t, os.Link(tables[0], filepath.Join(d.config.Dir, "incoming-0.sst")))
	d.reopen()
	d.save(replica.StateWrite{Live: true}, 2, "second")
	d.reopen()
	require.Equal(t, []string{"first", "second"}, keysOf(d.View(0)))
}

// A segment's file is used again, and a power cut may tear off the zeros that end an append.
func TestOldBytesBehindATornAppendAreIgnored(t *testing.T) {
	endOfRecords := func(data []byte) (end int) {
		for length := 1; length > 0; end += 8 + length {
			length = int(binary.LittleEndian.Uint32(data[end:]))
		}
		return end - 8
	}
	for name, forge := range map[string]func(*disk, *wire.LogRecord){
		"an earlier record":                     func(d *disk, record *wire.LogRecord) { record.Identity.Writes, record.Seal = 1, d.seal },
		"a value that imitates the next record": func(*disk, *wire.LogRecord) {},
		"the same with a guess at the seal":     func(_ *disk, record *wire.LogRecord) { record.Seal = newSeal(0) },
	} {
		d := newDisk(t)
		d.append(1, 1, 2)
		d.append(2, 2, 3)
		record := &wire.LogRecord{Identity: &wire.Identity{Writes: 3}, Entries: []*wire.Entry{{Term: 9, Index: 3, Data: entryData(9, 3)}}}
		forge(d, record)
		d.close()
		path := d.segments()[0]
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		copy(data[endOfRecords(data):], segmentOf(t, record))
		require.NoError(t, os.WriteFile(path, data, 0o600))

		require.Equal(t, []string{"1.1", "2.2", "2.3"}, logOf(t, d.reopen()), name)
		d.append(2, 4, 4)
		require.Equal(t, []string{"1.1", "2.2", "2.3", "2.4"}, logOf(t, d.reopen()), name)
	}
}

func segmentOf(t *testing.T, record wal.Record) []byte {
	dir := t.TempDir()
	log, err := wal.Open(dir, wal.Once, nil)
	require.NoError(t, err)
	segment, err := log.Append([]wal.Record{record})
	require.NoError(t, errors.Join(err, log.Close()))
	data, err := os.ReadFile(filepath.Join(dir, fmt.Sprintf("%016d.log", segment)))
	require.NoError(t, err)
	return data
}

func TestAnIntactLogThatCannotBeReadIsNotCorrupt(t *testing.T) {
	d := newDisk(t)
	d.append(1, 1, 2)
	d.close()
	require.NoError(t, os.WriteFile(d.segments()[0], segmentOf(t, rawRecord("of a later release")), 0o600))
	err := d.open()
	require.ErrorContains(t, err, "cannot read")
	require.NotErrorIs(t, err, ErrCorrupt)
}

func TestALongLogIsHandedOverInPieces(t *testing.T) {
	d := newDisk(t)
	d.append(1, 1, 4)
	d.reopen()
	d.append(2, 4, 6)
	d.identity.Commit = 5
	d.append(2, 7, 8)
	d.config.ReplayBytes = 2 * len(entryData(1, 1))
	saved := d.reopen()
	require.Equal(t, []string{"2.6", "2.7", "2.8"}, logOf(t, saved), "what may not be committed is all in memory")
	for _, want := range [][]string{{"1.1", "1.2"}, {"1.3", "2.4"}, {"2.5"}, nil} {
		piece, err := saved.Backlog.Next()
		require.NoError(t, err)
		require.Equal(t, want, logOf(t, replica.Saved{Entries: piece}))
	}
}
