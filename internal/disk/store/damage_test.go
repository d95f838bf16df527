package store

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/wire"
)

// appendTogether makes a write of each entry, and has them share one sync.
func (d *disk) appendTogether(term, first, last uint64) {
	var writes []replica.LogWrite
	for index := first; index <= last; index++ {
		d.identity.Writes++
		entry := &raftpb.Entry{Term: &term, Index: &index, Data: entryData(term, index)}
		writes = append(writes, replica.LogWrite{Identity: proto.CloneOf(d.identity), Entries: []*raftpb.Entry{entry}})
	}
	d.writeLog(writes)
}

// lastSegment closes the store as a power cut would, and reads its newest file.
func (d *disk) lastSegment() (path string, data []byte) {
	d.close()
	require.NoError(d.t, os.Remove(d.config.MarkFile))
	path = slices.Max(d.segments())
	data, err := os.ReadFile(path)
	require.NoError(d.t, err)
	return path, data
}

func TestDamageBeforeTheLastAppendIsNoTornEnd(t *testing.T) {
	for name, begin := range map[string]func(*disk){
		"the only segment":    func(*disk) {},
		"the first of a run":  func(d *disk) { d.write(replica.LogWrite{}); d.reopen() },
		"before an empty one": func(*disk) {},
	} {
		d := newDisk(t)
		begin(d)
		d.append(1, 1, 1)
		d.appendTogether(1, 2, 3)
		before, err := os.ReadFile(slices.Max(d.segments()))
		require.NoError(t, err)
		synced := len(bytes.TrimRight(before, "\x00"))
		d.append(1, 4, 4)
		path, whole := d.lastSegment()
		if name == "before an empty one" {
			require.NoError(t, os.WriteFile(path[:len(path)-len("1.log")]+"2.log", nil, 0o600))
		}
		for at := 0; at < synced; at += 7 {
			if inPadding := slices.Max(whole[at:at+32]) == 0; inPadding && at%100 != 0 {
				continue
			}
			flipped, blank := slices.Clone(whole[:4*block]), slices.Clone(whole[:4*block])
			flipped[at] ^= 4
			clear(blank[at:synced])
			for _, damaged := range [][]byte{flipped, blank} {
				require.NoError(t, os.WriteFile(path, damaged, 0o600))
				require.ErrorIs(t, d.open(), ErrCorrupt, "%s, byte %d", name, at)
			}
		}
	}
}

func TestDamageToTheLastAppendOfALogAtRestIsNoTornEnd(t *testing.T) {
	for _, closes := range []bool{false, true} {
		d := newDisk(t)
		d.config.PostscriptAfter = time.Nanosecond
		d.reopen()
		d.append(1, 1, 1)
		require.NoError(t, d.writePostscript())
		d.appendTogether(1, 2, 3)
		rested := func() bool { d.end.Lock(); defer d.end.Unlock(); return d.end.unattested == 0 }
		if !closes {
			require.Eventually(t, rested, time.Minute, time.Millisecond)
		}
		path, whole := d.lastSegment()
		require.Equal(t, []string{"1.1", "1.2", "1.3"}, logOf(t, d.reopen()))
		d.close()
		flipped, blank := slices.Clone(whole), slices.Clone(whole)
		flipped[len(bytes.TrimRight(whole[:4096], "\x00"))-1] ^= 4
		clear(blank[:4096])
		for _, damaged := range [][]byte{flipped, blank} {
			require.NoError(t, os.WriteFile(path, damaged, 0o600))
			require.ErrorIs(t, d.open(), ErrCorrupt)
		}
	}
}

// A power cut may leave any part of an append, so its later records say nothing against the disk.
func TestAHoleInTheLastAppendIsATornEnd(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		d := newDisk(t)
		if d.append(1, 1, 1); restarts {
			d.reopen()
		}
		d.appendTogether(1, 2, 5)
		d.damage(1, 2)
		saved := d.reopen()
		require.Equal(t, []string{"1.1"}, logOf(t, saved))
		d.identity = saved.Identity
		d.append(2, 2, 2)
		require.Equal(t, []string{"1.1", "2.2"}, logOf(t, d.reopen()))
	}
}

// A reused file has users' values behind the log's end.
func TestAValueCannotPassForALaterAppend(t *testing.T) {
	for _, seal := range []uint64{0, 1, newSeal(0)} {
		d := newDisk(t)
		d.append(1, 1, 2)
		path, data := d.lastSegment()
		forged := segmentOf(t, &wire.LogRecord{Identity: &wire.Identity{Writes: 9}, Seal: seal, Synced: 8})
		copy(data[block+1000:], forged)
		require.NoError(t, os.WriteFile(path, data, 0o600))
		require.NoError(t, os.WriteFile(path[:len(path)-len("1.log")]+"2.log", append(make([]byte, 4096), forged...), 0o600))
		require.Equal(t, []string{"1.1", "1.2"}, logOf(t, d.reopen()))
	}
}

// Release 0.6.0 let two clusters write the same marks.
func TestAnotherClustersMarkSaysNothingOfTheDisk(t *testing.T) {
	for _, owner := range []string{"", "another"} {
		d, other := newDisk(t), newDisk(t)
		d.append(1, 1, 1)
		other.config.MarkFile, other.config.MarkOwner, other.identity.Lineage = d.config.MarkFile, owner, 8
		other.reopen()
		other.append(1, 1, 1)
		other.append(1, 2, 2)
		saved := d.reopen()
		require.False(t, saved.Proven)
		require.Equal(t, owner == d.config.MarkOwner, saved.Disproved)
	}
}

func TestThePaddingOfALogCountsUntilItsSegmentsGo(t *testing.T) {
	d := newDisk(t)
	d.append(1, 1, 1)
	d.append(1, 2, 2)
	d.reopen()
	d.append(1, 3, 3)
	require.Equal(t, 3*block, d.PaddedBytes())
	d.save(replica.StateWrite{Live: true}, 2)
	require.Equal(t, block, d.PaddedBytes())
}

func TestAPostscriptWaitsForADescriptor(t *testing.T) {
	d := newDisk(t)
	d.config.PostscriptAfter = time.Hour
	d.reopen()
	d.append(1, 1, 1)
	d.append(1, 2, 2)
	var usual syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: usual.Max}))
	err := d.writePostscript()
	require.NoError(t, errors.Join(syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual), err))
	require.NotZero(t, d.end.unattested)
}

// This is a known issue: the disk is byte for byte one that the write never reached.
func TestALastWriteThatTurnsIntoZerosStillPassesForAPowerCut(t *testing.T) {
	d := newDisk(t)
	d.append(1, 1, 1)
	d.append(1, 2, 2)
	path, data := d.lastSegment()
	at := bytes.Index(data, entryData(1, 2))
	clear(data[at-at%4096:])
	require.NoError(t, os.WriteFile(path, data, 0o600))
	saved := d.reopen()
	require.Equal(t, []string{"1.1"}, logOf(t, saved))
	require.False(t, saved.BrokenEnd || saved.Disproved)
}
