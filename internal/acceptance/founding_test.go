package acceptance

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/placement"
	"example.com/kestrel/internal/disk/datadir"
	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/launch/launchtest"
)

func (u user) awaitLog(site, text string) {
	u.Helper()
	require.Eventually(u, func() bool {
		log, _ := os.ReadFile(u.Site(site).LogFile)
		return strings.Contains(string(log), text)
	}, launchtest.Patience, 100*time.Millisecond, text)
}

// The operator's word cannot make a second cell under the same root.
func TestACellIsFoundedOnlyOnTheDisksOfItsCharter(t *testing.T) {
	t.Parallel()
	u := user{T: t, Cluster: launchtest.Start(t, launch.Spec{Sites: []int{6, 6, 6}})}
	groups := placement.Genesis(u.Topology)
	cell := groups[slices.IndexFunc(groups, func(g placement.Group) bool { return g.ID == group.Cell(1, 1) })]
	key := cell.Homes[0] + "/kept"
	u.acquire(u.open(u.dial(0), client.Controller{Name: "steady"}), key)
	for _, name := range cell.Voters {
		u.Site(name).Kill()
	}
	for _, name := range cell.Voters {
		site := u.Site(name)
		require.NoError(t, errors.Join(site.Wipe(), datadir.Format(site.DataDir), site.Start()))
	}
	for _, name := range cell.Voters {
		u.awaitLog(name, `founded already; any replica here catches up from it" site=`+name+" group=cell-1-1")
	}
	_, err := u.dial(0, client.WithTimeout(5*time.Second)).Get(t.Context(), key)
	require.ErrorIs(t, err, client.ErrRefused, "a new cell would answer that there is no such record")
}

func TestNothingIsFoundedUntilEveryFounderOfTheRootIsFormatted(t *testing.T) {
	t.Parallel()
	u := user{T: t, Cluster: launchtest.Start(t, launch.Spec{Sites: []int{2, 2, 1}})}
	last := u.Sites[4]
	for _, site := range u.Sites {
		require.NoError(t, site.Wipe())
		require.True(t, site == last || datadir.Format(site.DataDir) == nil)
	}
	require.NoError(t, u.Start())
	u.awaitLog("r0-s0", "not_formatted=["+last.Name+"]")
	_, err := u.dial(0, client.WithTimeout(2*time.Second)).Get(t.Context(), "r0-s0/key")
	require.ErrorIs(t, err, client.ErrRefused)

	// The others have heard of disks meanwhile that are then replaced, and of one whose node restarts.
	require.NoError(t, errors.Join(u.Sites[1].Wipe(), datadir.Format(u.Sites[1].DataDir), u.Sites[2].Restart()))
	require.NoError(t, errors.Join(last.Wipe(), datadir.Format(last.DataDir), u.Start()))
	launchtest.WaitReady(t, u.Cluster)
}
