package admin_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/config/provision"
	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/core/placement"
	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/launch/launchtest"
)

// fileOf writes the topology of a region of so many sites, which begins with one that exists.
func fileOf(t *testing.T, path string, first topology.Site, sites int) {
	fleet, err := launch.Spec{Sites: []int{sites}}.Topology()
	require.NoError(t, err)
	fleet.Regions[0].Sites[0] = first
	text, err := fleet.Marshal()
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, text, 0o600))
}

func TestAClusterOfOneVoterTakesNoFurtherSite(t *testing.T) {
	// Earlier releases founded clusters of two sites too.
	for _, sites := range []int{1, 2} {
		t.Run("", func(t *testing.T) {
			o := start(t, "r0-s0", sites)
			_, err := o.Files.Update(o.Topology, provision.Options{})
			require.NoError(t, err)
			_, err = o.Grow([]int{3})
			require.ErrorIs(t, err, placement.ErrOneVoter)
			require.NoDirExists(t, o.Files.Site("r0-s2"))
			file := filepath.Join(t.TempDir(), "topology.yaml")
			fileOf(t, file, o.At.Site, 3)
			o.Expect(2, "Changing the number of voters", "admin", "apply", file)
			require.Len(t, o.Status().Regions[0].Sites, sites)
		})
	}
}

func TestAnOnlyVoterStaysAtItsSite(t *testing.T) {
	o := start(t, "r0-s0", 2)
	voter := groupNamed(o.Status(), "cell-1-1").Voters[0]
	o.Expect(4, "Changing the number of voters", "admin", "retire-site", voter, "--force")
	o.Expect(0, "keeps", "admin", "drain", voter)
	require.Equal(t, []string{voter}, groupNamed(o.await("a healthy cluster", healthy), "cell-1-1").Voters)
}

func TestOnlyForceGivesARegionMostOfTheVoters(t *testing.T) {
	o := start(t, "r0-s0", 4, 2, 1)
	o.Expect(4, "with 2 regions left, records would not survive", "admin", "retire-region", "r2")
	o.Expect(4, "one region would have most of the 5 voters", "admin", "retire-site", "r1-s1")
	o.Expect(0, "site r1-s1 is retired", "admin", "retire-site", "r1-s1", "--force")
	status := o.await("a healthy cluster", healthy)
	require.Equal(t, []string{"r0"}, status.CriticalRegions)
	for _, g := range status.Groups {
		require.Len(t, g.Voters, 5, g.Name)
	}
}

func TestANewRegionMakesUpItsQuorumWhenTooFewSitesAnswer(t *testing.T) {
	o := start(t, "r0-s0", 2, 2, 1)
	o.Site("r2-s0").Kill()
	added, err := o.Grow([]int{2, 2, 1, 2})
	require.NoError(t, err)
	o.Expect(0, "add region r3", "admin", "apply", o.Files.Topology())
	for _, site := range added {
		require.NoError(t, site.Start())
	}
	launchtest.WaitReady(t, o.Cluster, added...)
	require.Len(t, groupNamed(o.await("a healthy cluster", healthy), "region-4").Voters, 5)
}

func TestAThirdRegionMustLeaveNoneAMajority(t *testing.T) {
	o := start(t, "r0-s0", 5)
	_, err := o.Grow([]int{5, 1, 1})
	require.NoError(t, err)
	o.Expect(2, "list one more site", "admin", "apply", o.Files.Topology())
	_, err = o.Grow([]int{5, 2, 1})
	require.NoError(t, err)
	o.Expect(0, "add region r2", "admin", "apply", o.Files.Topology())
}

func TestThreeVotersStayThreeAndSpreadOverNewRegions(t *testing.T) {
	o := start(t, "r0-s0", 3)
	check := o.write("r0-s0")
	added, err := o.Grow([]int{3, 2, 2})
	require.NoError(t, err)
	o.Expect(0, "add region r2", "admin", "apply", o.Files.Topology())
	require.NoError(t, o.Start())
	launchtest.WaitReady(t, o.Cluster, added...)
	status := o.await("a cluster that outlives any region", func(status *kestrelv1.StatusResponse) bool {
		return healthy(status) && len(status.CriticalRegions) == 0
	})
	for _, g := range status.Groups {
		require.Len(t, g.Voters, 3, g.Name)
	}
	check()
}

// The disk is like one from before an earlier release grew the cluster, and nothing but the site's files can tell.
func TestADiskWithFewerVotersThanItsClusterNeverLeads(t *testing.T) {
	o := start(t, "r0-s0", 1)
	groups := o.Status().Groups
	barredWith := func(setUp func()) {
		t.Helper()
		require.NoError(t, errors.Join(o.At.Reboot(), os.Remove(o.At.LogFile)))
		setUp()
		require.NoError(t, o.At.Start())
		require.Eventually(t, func() bool {
			log, _ := os.ReadFile(o.At.LogFile)
			return strings.Count(string(log), "fewer voters than the cluster") == len(groups)
		}, launchtest.Patience, 100*time.Millisecond)
		o.Expect(4, "", "get", "r0-s0/key", "--timeout", "2s")
	}
	config, err := os.ReadFile(o.Files.Config("r0-s0"))
	require.NoError(t, err)
	setVoters := func(line string) {
		require.NoError(t, os.WriteFile(o.Files.Config("r0-s0"), append(config, line...), 0o600))
	}
	barredWith(func() { setVoters("voters: 5\n") })

	barredWith(func() {
		setVoters("")
		file := filepath.Join(o.Files.Site("r0-s0"), "topology.yaml")
		require.NoError(t, os.Remove(file))
		fileOf(t, file, o.At.Site, 3)
	})

	setVoters("voters: 1\n")
	require.NoError(t, o.At.Restart())
	launchtest.WaitReady(t, o.Cluster)

	// On its mark it leads whatever the files say, which shows that they are wrong.
	setVoters("")
	require.NoError(t, o.At.Restart())
	o.await("a leader in each group", func(status *kestrelv1.StatusResponse) bool {
		return !slices.ContainsFunc(status.Groups, func(g *kestrelv1.GroupStatus) bool { return g.Leader == "" })
	})
	o.At.Stop()
	require.NoError(t, errors.Join(o.At.Reboot(), o.At.Start()))
	launchtest.WaitReady(t, o.Cluster)
}
