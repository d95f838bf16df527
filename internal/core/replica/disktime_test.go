package replica

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/wire"
)

const (
	fastDisk, slowDisk = time.Duration(0), 2500 * time.Millisecond
	unheardDisk        = -1
)

// withDisks is the first of some voters, each in the middle of a write that has taken so long.
func withDisks(own time.Duration, others ...time.Duration) *Replica {
	r := &Replica{now: time.Minute}
	r.Site, r.membership.voterSites = "own", []string{"own"}
	r.appends = []*pendingAppend{{since: r.now - own}}
	for i, took := range others {
		site := strconv.Itoa(i)
		r.addPeer(site)
		if r.membership.voterSites = append(r.membership.voterSites, site); took != unheardDisk {
			p := r.peer(site)
			p.heardAt, p.heartbeat = r.now, &wire.Heartbeat{DiskMs: uint32(took.Milliseconds())}
		}
	}
	return r
}

func TestASlowVoterWithdrawsOnlyForAMajorityThatIsHeard(t *testing.T) {
	require.True(t, withDisks(slowDisk, fastDisk, fastDisk, fastDisk, unheardDisk).stalled())
	require.False(t, withDisks(slowDisk, fastDisk, fastDisk, unheardDisk, unheardDisk).stalled())
}

func TestDisksAreSlowOnlyIfEveryMajorityIs(t *testing.T) {
	require.Zero(t, withDisks(fastDisk, fastDisk, fastDisk, slowDisk, slowDisk).diskDelay())
	require.Positive(t, withDisks(fastDisk, fastDisk, slowDisk, slowDisk, slowDisk).diskDelay())
	require.Positive(t, withDisks(fastDisk, fastDisk, slowDisk, unheardDisk, unheardDisk).diskDelay())
}

func TestALeaderThatWaitsForSlowDisksIsNotStalled(t *testing.T) {
	for disk, stalled := range map[time.Duration]time.Duration{fastDisk: 2 * slowDisk, slowDisk: 0} {
		r := withDisks(disk, disk, disk)
		r.steering = steering{flowedAt: r.now, progressAt: r.now - 2*slowDisk, diskDelay: r.diskDelay()}
		require.Equal(t, stalled, r.stalledFor())
		r.steering.flowedAt -= time.Minute
		require.Equal(t, time.Minute, r.stalledFor(), "disks do not account for silent connections")
	}
}
