package admin_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/config/provision"
	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/lab/launch/launchtest"
)

// together runs one command through each of two sites at the same moment, and returns how they exited.
func (o *operator) together(first, second []string) (exits []int) {
	exits = make([]int, 2)
	var both sync.WaitGroup
	for i, args := range [][]string{first, second} {
		both.Go(func() {
			_, exits[i] = (&launchtest.Operator{Cluster: o.Cluster, T: o.T, At: o.Sites[2*i]}).Run(args...)
		})
	}
	both.Wait()
	slices.Sort(exits)
	return exits
}

func TestChangesOfTheFleetTakeTurns(t *testing.T) {
	o := startFive(t, "r0-s0", 2, 2, 2)
	for try := range 8 {
		apply := func(region int) []string {
			regions, port := slices.Clone(o.Topology.Regions), 3*(2*try+region)+1
			regions[region].Sites = append(slices.Clone(regions[region].Sites), topology.Site{
				Name: fmt.Sprint("new", try), Region: regions[region].Name,
				Addr: fmt.Sprint("127.0.0.9:", port), PeerAddr: fmt.Sprint("127.0.0.9:", port+1), HTTPAddr: fmt.Sprint("127.0.0.9:", port+2),
			})
			fleet := topology.New(regions)
			fleet.Cluster, fleet.Settings = o.Topology.Cluster, o.Topology.Settings
			data, err := fleet.Marshal()
			require.NoError(t, err)
			path := filepath.Join(t.TempDir(), "topology.yaml")
			require.NoError(t, os.WriteFile(path, data, 0o600))
			return []string{"admin", "apply", path}
		}
		require.Equal(t, []int{0, 2}, o.together(apply(0), apply(1)), "one name for two regions")
	}
	// The new sites have never run, and make no room.
	retire := func(site string) []string { return []string{"admin", "retire-site", site, "--wait", "1ms"} }
	require.Equal(t, []int{4, 5}, o.together(retire("r1-s1"), retire("r2-s1")))
}

func TestARetirementEndsOrIsRefused(t *testing.T) {
	o := startFive(t, "r1-s0", 2, 2, 1, 2)
	_, err := o.Grow([]int{2, 2, 1, 2, 2})
	require.NoError(t, err)
	o.Expect(0, "add region r4", "admin", "apply", o.Files.Topology())
	o.Expect(0, "region r4 is retired", "admin", "retire-region", "r4")
	o.Expect(0, "holds no replicas", "admin", "drain", "r0-s1")
	o.Expect(4, "these sites are drained: r0-s1", "admin", "retire-region", "r3", "--force")
}

func TestTheClusterCarriesOutADrainAndARetirement(t *testing.T) {
	o := start(t, "r0-s0", 2, 2, 3)
	at := func(site, name, pool string) *client.Session {
		there := launchtest.Operator{Cluster: o.Cluster, T: t, At: o.Site(site)}
		return there.Session(there.Dial(), client.Controller{Name: name, Pool: pool})
	}
	hold := func(session *client.Session, key string) *client.Lease {
		lease, err := session.TryAcquire(t.Context(), key)
		require.NoError(t, err)
		return lease
	}
	heir := o.Session(o.Dial(), client.Controller{Name: "heir", Pool: "pool", Capacity: 10})
	require.NoError(t, heir.WaitStandby(t.Context()))
	unpooled := hold(at("r2-s2", "alone", ""), "r0-s0/alone")
	o.Expect(5, "", "admin", "retire-site", "r2-s2", "--wait", "1ms")

	// A controller that comes later is drained too, and the site stays for as long as one holds a record.
	late := hold(at("r2-s2", "late", "pool"), "r0-s0/late")
	require.Eventually(t, func() bool {
		controllers, _ := o.Run("controllers")
		return strings.Count(controllers, "draining") == 2
	}, launchtest.Patience, 100*time.Millisecond)
	_ = late.Release(t.Context()) // It may have passed to the heir already.
	require.Eventually(t, func() bool {
		progress, _ := o.Run("admin", "retire-site", "r2-s2", "--wait", "1ms")
		return strings.Contains(progress, "controllers of site r2-s2 hold 1 record")
	}, launchtest.Patience, 250*time.Millisecond)
	require.NoError(t, unpooled.Release(t.Context()))
	o.await("the site to leave", func(status *kestrelv1.StatusResponse) bool { return len(status.Regions[2].Sites) == 2 })
}

func TestANodeWithoutMapsAnswersForNoFleet(t *testing.T) {
	o := start(t, "r0-s0", 3)
	added, err := o.Grow([]int{4})
	require.NoError(t, err)
	o.Expect(0, "add site r0-s3", "admin", "apply", o.Files.Topology())
	for _, founder := range o.Sites[:3] {
		founder.Kill()
	}
	o.At = added[0]
	require.NoError(t, o.At.Start())
	require.Eventually(t, func() bool { _, exit := o.Run("status"); return exit == 0 }, launchtest.Patience, 100*time.Millisecond)
	for _, command := range [][]string{{"list"}, {"controllers"}, {"failovers"}, {"admin", "drain", "r0-s0"}} {
		o.Expect(4, "", command...)
	}
	o.Expect(5, "no map of the cluster", "drain", "--site", "r0-s0")
}

func TestAFounderWithANewDiskFindsSitesThatHaveMoved(t *testing.T) {
	o := start(t, "r0-s0", 3)
	for _, site := range o.Sites[1:] {
		// Its peer port and its HTTP port change places.
		o.Topology = o.Topology.Edited(func(listed *topology.Site) bool {
			if listed.Name == site.Name {
				listed.PeerAddr, listed.HTTPAddr = listed.HTTPAddr, listed.PeerAddr
				site.HTTP = "http://" + listed.HTTPAddr
			}
			return true
		})
		_, err := o.Files.Update(o.Topology, provision.Options{})
		require.NoError(t, err)
		o.Expect(0, "change site "+site.Name, "admin", "apply", o.Files.Topology())
		require.NoError(t, site.Restart())
		launchtest.WaitReady(t, o.Cluster, site)
		o.await("a healthy cluster", healthy)
	}
	require.NoError(t, o.At.Wipe())
	require.NoError(t, o.At.Start())
	launchtest.WaitReady(t, o.Cluster, o.At)
}

func TestADrainEndsWithoutAnotherRegionsQuorum(t *testing.T) {
	o := startFive(t, "r0-s0", 3, 2, 2)
	o.Expect(0, "holds no replicas", "admin", "drain", "r0-s0")
	// The root is group 1, so this is group 4.
	far := groupNamed(o.await("a healthy cluster", healthy), "region-3")
	for _, site := range far.Voters[:3] {
		o.Site(site).Kill()
	}
	for _, site := range far.Voters[:3] {
		require.NoError(t, os.RemoveAll(filepath.Join(o.Site(site).DataDir, "replicas-v1", "4")))
		require.NoError(t, o.Site(site).Start())
	}
	o.Expect(0, "holds no replicas", "admin", "drain", "r0-s0", "--wait", "1m")
	require.Empty(t, groupNamed(o.Status(), "region-3").Leader)
}
