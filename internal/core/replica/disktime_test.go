package replica

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/replica/raftlog"
	"example.com/kestrel/internal/wire"
)

const (
	fastDisk, slowDisk = time.Duration(0), 2500 * time.Millisecond
	unheardDisk        = -1
)

// bare is a replica with no Raft, whose disk finishes no write.
func bare(site string) *Replica {
	r := &Replica{Config: Config{Site: site, Disk: &loner{}}}
	r.assemble(&wire.Identity{}, time.Minute)
	return r
}

// withDisks is the first of some voters, each in the middle of a write that has taken so long.
func withDisks(own time.Duration, others ...time.Duration) *Replica {
	r, voters := bare("own"), []string{"own"}
	r.SetTime(r.now - own)
	r.writer.Append(raftlog.Write{}, nil)
	r.SetTime(r.now + own)
	for i, took := range others {
		p := r.addPeer(strconv.Itoa(i))
		voters = append(voters, p.Site)
		if took != unheardDisk {
			p.Take(&wire.Heartbeat{DiskMs: uint32(took.Milliseconds())})
		}
	}
	r.detector.SetVoters(voters)
	return r
}

func TestASlowVoterWithdrawsOnlyForAMajorityThatIsHeard(t *testing.T) {
	require.True(t, withDisks(slowDisk, fastDisk, fastDisk, fastDisk, unheardDisk).detector.Stalled())
	require.False(t, withDisks(slowDisk, fastDisk, fastDisk, unheardDisk, unheardDisk).detector.Stalled())
}

func TestDisksAreSlowOnlyIfEveryMajorityIs(t *testing.T) {
	require.Zero(t, withDisks(fastDisk, fastDisk, fastDisk, slowDisk, slowDisk).detector.DiskDelay())
	require.Positive(t, withDisks(fastDisk, fastDisk, slowDisk, slowDisk, slowDisk).detector.DiskDelay())
	require.Positive(t, withDisks(fastDisk, fastDisk, slowDisk, unheardDisk, unheardDisk).detector.DiskDelay())
}

func TestALeaderThatWaitsForSlowDisksIsNotStalled(t *testing.T) {
	for disk, stalled := range map[time.Duration]time.Duration{fastDisk: 2 * slowDisk, slowDisk: 0} {
		r := withDisks(disk, disk, disk)
		r.steering = steering{flowedAt: r.now, progressAt: r.now - 2*slowDisk, diskDelay: r.detector.DiskDelay()}
		require.Equal(t, stalled, r.stalledFor())
		r.steering.flowedAt -= time.Minute
		require.Equal(t, time.Minute, r.stalledFor(), "disks do not account for silent connections")
	}
}
