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
	require.False(t, withDisks(fastDisk, fastDisk, fastDisk, slowDisk, slowDisk).DisksSlow())
	require.True(t, withDisks(fastDisk, fastDisk, slowDisk, slowDisk, slowDisk).DisksSlow())
	require.True(t, withDisks(fastDisk, fastDisk, slowDisk, unheardDisk, unheardDisk).DisksSlow())
}
