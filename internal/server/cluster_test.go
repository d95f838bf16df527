package server_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/config"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/disk/datadir"
	"example.com/kestrel/internal/disk/mapfile"
	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/launch/launchtest"
	"example.com/kestrel/internal/wire"
)

// fleet is a cluster of five sites, so that each has a replica of every group.
type fleet struct{ launchtest.Operator }

func startFleet(t *testing.T) *fleet {
	cluster := launchtest.Start(t, launch.Spec{Sites: []int{5}})
	return &fleet{launchtest.Operator{Cluster: cluster, T: t, At: cluster.Sites[0]}}
}

func (f *fleet) await(what string, reached func() bool) {
	f.T.Helper()
	require.Eventually(f.T, reached, launchtest.Patience, 50*time.Millisecond, "still waiting for %s", what)
}

func (f *fleet) put(key, value string) {
	session := f.Session(f.Dial(), client.Controller{Name: "writer"})
	lease, err := session.TryAcquire(f.T.Context(), key)
	require.NoError(f.T, err)
	_, err = lease.Put(f.T.Context(), []byte(value))
	require.NoError(f.T, errors.Join(err, session.Close(f.T.Context())))
}

func (f *fleet) clusterID() string {
	cfg, err := config.Load(f.Files.Config(f.At.Name))
	require.NoError(f.T, err)
	return cfg.ClusterID
}

// awaitIncarnation waits until every disk has the incarnation, and maps that are newer than the first.
func (f *fleet) awaitIncarnation() {
	for _, site := range f.Sites {
		f.await("the incarnation at "+site.Name, func() bool {
			stamp, _, _ := datadir.Inspect(site.DataDir, f.clusterID(), site.Name, "maps")
			return stamp.Incarnation != 0
		})
	}
}

// image stops a site and copies its disk.
func (f *fleet) image(site *launch.Site) string {
	site.Stop()
	image := f.T.TempDir()
	require.NoError(f.T, os.CopyFS(image, os.DirFS(site.DataDir)))
	return image
}

// unstamp leaves a disk as release 0.3.0 would have.
func (f *fleet) unstamp(dir string) {
	stamps, err := filepath.Glob(filepath.Join(dir, "replicas-v1", "*", "cluster.json"))
	require.NoError(f.T, err)
	for _, stamp := range append(stamps, filepath.Join(dir, "cluster.json")) {
		require.NoError(f.T, os.Remove(stamp))
	}
	maps, _, err := mapfile.Read(filepath.Join(dir, "maps"), f.clusterID())
	require.NoError(f.T, err)
	maps[0].Incarnation = 0
	require.NoError(f.T, mapfile.Write(filepath.Join(dir, "maps"), "", maps...))
}

func (f *fleet) startOn(site *launch.Site, image string) {
	require.NoError(f.T, site.Wipe())
	require.NoError(f.T, os.CopyFS(site.DataDir, os.DirFS(image)))
	require.NoError(f.T, site.Start())
}

func (f *fleet) refuses(site *launch.Site, image, why string) {
	f.T.Helper()
	f.startOn(site, image)
	f.await("the node to exit", func() bool { return !site.Running() })
	require.Contains(f.T, site.LogTail(), why)
}

// withLongerPast gives a cluster higher terms, indexes and versions than a new one has, and a home of its own.
func (f *fleet) withLongerPast() *fleet {
	f.Expect(0, "", "admin", "add-home", "past", "r0")
	for _, site := range f.Sites[1:3] {
		f.put("r0-s0/key", "foreign")
		require.NoError(f.T, errors.Join(site.Reboot(), site.Start()))
		launchtest.WaitReady(f.T, f.Cluster)
	}
	f.awaitIncarnation()
	return f
}

func TestForeignDisks(t *testing.T) {
	t.Parallel()
	other := startFleet(t).withLongerPast()
	foreign, unstamped := other.image(other.Sites[4]), other.image(other.Sites[4])
	other.unstamp(unstamped)
	for _, site := range other.Sites {
		site.Kill()
	}

	f := startFleet(t)
	f.put("r0-s0/key", "saved")
	site := f.Sites[4]
	f.refuses(site, foreign, "holds the data of site r0-s4 in cluster "+other.clusterID())
	f.refuses(site, unstamped, "names no cluster")
	neighbours := f.image(f.Sites[3])
	require.NoError(t, f.Sites[3].Start())
	f.refuses(site, neighbours, "holds the data of site r0-s3")
	launchtest.WaitReady(t, f.Cluster, f.Sites[:4]...)

	// A site that was set up by 0.3.0 cannot refuse such a disk. It must use none of it.
	require.NoError(t, site.Backdate())
	for _, powerCut := range []bool{false, true} {
		if powerCut {
			for _, other := range f.Sites {
				require.NoError(t, other.Reboot())
			}
		}
		f.startOn(site, unstamped)
		for _, other := range f.Sites[:4] {
			if powerCut {
				require.NoError(t, other.Start())
			}
		}
		launchtest.WaitReady(t, f.Cluster)
		f.await("three replicas to be set aside", func() bool {
			aside, _ := filepath.Glob(filepath.Join(site.DataDir, "*.unconfirmed", "state"))
			return len(aside) == 3
		})
		for _, f.At = range f.Sites {
			f.Expect(0, "saved", "get", "r0-s0/key")
			output, _ := f.Run("locate", "past/key")
			require.Contains(t, output, "home")
			require.NotContains(t, output, "cell-")
		}
	}
}

func cellsSetAside(site *launch.Site) []string {
	aside, _ := filepath.Glob(filepath.Join(site.DataDir, "cell-*.unconfirmed"))
	return aside
}

func doubtsItsCell(site *launch.Site) bool {
	return len(cellsSetAside(site)) > 0 || strings.Contains(site.LogTail(), "run admin vouch for this site\" site="+site.Name+" group=cell-")
}

func TestForeignDisksAmongUnstampedOnesWinNothing(t *testing.T) {
	for _, count := range []int{1, 2} {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			t.Parallel()
			other := startFleet(t).withLongerPast()
			f := startFleet(t)
			f.put("r0-s0/key", "saved")
			f.awaitIncarnation()
			for _, site := range slices.Concat(f.Sites, other.Sites) {
				site.Pause()
			}
			for _, site := range slices.Concat(f.Sites, other.Sites) {
				require.NoError(t, errors.Join(site.Reboot(), site.Backdate()))
			}
			for i, site := range f.Sites {
				f.unstamp(site.DataDir)
				if other.unstamp(other.Sites[i].DataDir); i < count {
					f.startOn(site, other.Sites[i].DataDir)
				} else {
					require.NoError(t, site.Start())
				}
			}
			// If checkpoints have replaced the entries that would tell, an operator decides.
			for _, site := range f.Sites[:count] {
				f.await(site.Name+" to doubt its files", func() bool { return doubtsItsCell(site) })
			}
			for _, site := range f.Sites[:count] {
				require.NoError(t, site.Wipe())
			}
			require.NoError(t, f.Start())
			launchtest.WaitReady(t, f.Cluster)
			for _, f.At = range f.Sites {
				f.Expect(0, "saved", "get", "r0-s0/key")
			}
		})
	}
}

func TestACellStartsWhileItsRegionsQuorumLacksAFounder(t *testing.T) {
	t.Parallel()
	cluster, err := launch.Create(launch.Spec{Dir: t.TempDir(), Binary: launchtest.Binary(t), Sites: []int{16}})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Close()) })
	f := &fleet{launchtest.Operator{Cluster: cluster, T: t, At: cluster.Sites[0]}}
	cfg, err := config.Load(f.Files.Config(f.At.Name))
	require.NoError(t, err)
	founding, _, err := mapfile.Read(cfg.Founding, cfg.ClusterID)
	require.NoError(t, err)
	root, region, cell := founding[0].Quorums[0].Voters, founding[0].Quorums[1].Voters, founding[1].Quorums[0].Voters
	late := region[slices.IndexFunc(region, func(site string) bool { return !slices.Contains(root, site) && !slices.Contains(cell, site) })]
	last := cell[slices.IndexFunc(cell, func(site string) bool { return !slices.Contains(root, site) })]
	for _, site := range f.Sites {
		if site.Name != late && site.Name != last {
			require.NoError(t, site.Start())
		}
	}
	f.await("the root", func() bool {
		stamp, _, _ := datadir.Inspect(f.Site(root[0]).DataDir, cfg.ClusterID, root[0], "replicas-v*")
		return stamp.Incarnation != 0
	})
	require.NoError(t, f.Site(last).Start())
	f.At = f.Site(root[0])
	f.await("the cell", func() bool {
		_, exit := f.Run("get", founding[1].Homes[0].Name+"/key", "--timeout", "2s")
		return exit == 6
	})
}

func TestTheLastGoodUnstampedDiskIsKept(t *testing.T) {
	t.Parallel()
	f := startFleet(t)
	f.put("r0-s0/key", "first")
	f.awaitIncarnation()
	var images []string
	for _, site := range f.Sites[1:] {
		images = append(images, f.image(site))
	}
	require.NoError(t, errors.Join(f.Sites[1].Start(), f.Sites[2].Start()))
	launchtest.WaitReady(t, f.Cluster, f.Sites[:3]...)
	for range 3 {
		f.put("r0-s0/key", "second")
	}
	for _, site := range f.Sites {
		require.NoError(t, errors.Join(site.Reboot(), site.Backdate()))
	}
	f.unstamp(f.At.DataDir)
	for i, image := range images {
		f.unstamp(image)
		f.startOn(f.Sites[i+1], image)
	}
	require.NoError(t, f.At.Start())
	require.Contains(t, f.firstAnswer("r0-s0/key", f.At), "second")
	require.Empty(t, cellsSetAside(f.At))
}

// firstAnswer reads a record as soon as its cell works, and meanwhile vouches for the current sites if any log asks for that.
func (f *fleet) firstAnswer(key string, current ...*launch.Site) (answer string) {
	f.await("the record", func() bool {
		if slices.ContainsFunc(f.Sites, func(site *launch.Site) bool { return strings.Contains(site.LogTail(), "run admin vouch for this site") }) {
			for _, site := range current {
				f.Run("admin", "vouch", site.Name)
			}
		}
		var exit int
		answer, exit = f.Run("get", key, "--timeout", "2s")
		return exit == 0 || exit == 6
	})
	return answer
}

func TestASalvagePassesOverNoDiskForOneThatMayBeForeign(t *testing.T) {
	t.Parallel()
	other := startFleet(t).withLongerPast()
	for _, site := range other.Sites {
		site.Kill()
	}
	f := startFleet(t)
	f.put("r0-s0/key", "saved")
	f.awaitIncarnation()
	for _, site := range f.Sites {
		site.Kill()
	}
	wrong := f.Sites[1]
	require.NoError(t, errors.Join(wrong.Reboot(), wrong.Backdate()))
	other.unstamp(other.Sites[1].DataDir)
	f.startOn(wrong, other.Sites[1].DataDir)
	require.NoError(t, f.At.Start())
	var output string
	f.await("a refusal or a salvage", func() bool {
		var exit int
		output, exit = f.Run("backup", filepath.Join(t.TempDir(), "backup"), "--salvage")
		return exit == 0 || strings.Contains(output, "nothing shows that its disk")
	})
	require.NotContains(t, output, "is read from "+wrong.Name)
}

// Raft would take the shorter foreign log for the start of the true one.
func TestAForeignDiskThatIsBehindFollowsNobody(t *testing.T) {
	t.Parallel()
	other := startFleet(t)
	other.put("r0-s0/key", "foreign")
	other.awaitIncarnation()
	for _, site := range other.Sites {
		site.Kill()
	}
	f := startFleet(t)
	f.awaitIncarnation()
	f.Sites[3].Kill()
	f.Sites[4].Kill()
	for range 5 {
		f.put("r0-s0/key", "saved")
	}
	for _, site := range f.Sites {
		require.NoError(t, errors.Join(site.Reboot(), site.Backdate()))
		f.unstamp(site.DataDir)
	}
	wrong := f.Sites[2]
	other.unstamp(other.Sites[2].DataDir)
	f.startOn(wrong, other.Sites[2].DataDir)
	require.NoError(t, f.Start())
	require.Contains(t, f.firstAnswer("r0-s0/key", f.Sites[0], f.Sites[1], f.Sites[3], f.Sites[4]), "saved")
	f.await("the foreign files to be set aside", func() bool { return len(cellsSetAside(wrong)) > 0 })
}

func TestVouchingRestartsUnstampedDisks(t *testing.T) {
	t.Parallel()
	f := startFleet(t)
	f.awaitIncarnation()
	// One of the three that return is behind, and so does not stand itself.
	f.Sites[2].Kill()
	f.put("r0-s0/key", "saved")
	for _, site := range f.Sites {
		require.NoError(t, errors.Join(site.Reboot(), site.Backdate()))
		f.unstamp(site.DataDir)
	}
	for _, site := range f.Sites[:3] {
		require.NoError(t, site.Start())
	}
	f.await("the record", func() bool {
		f.Run("admin", "vouch", "r0-s0", "r0-s1", "r0-s2")
		value, _ := f.Run("get", "r0-s0/key", "--timeout", "2s")
		return strings.Contains(value, "saved")
	})
}

func TestFormattedVotersFoundNoCellOfARunningCluster(t *testing.T) {
	t.Parallel()
	cluster := launchtest.Start(t, launch.Spec{Sites: []int{16}})
	f := &fleet{launchtest.Operator{Cluster: cluster, T: t, At: cluster.Sites[0]}}
	f.put("r0-s0/key", "saved")
	var cell *wire.Quorum
	f.await("the region to record that the cell is led", func() bool {
		maps, _, _ := mapfile.Read(filepath.Join(f.At.DataDir, "maps"), f.clusterID())
		for _, m := range maps {
			if len(m.Sites) > 0 {
				cell = directory.Quorum(m, group.ID(m.Homes[0].Group))
			}
		}
		return cell.GetMembersIndex() > 0
	})
	voters := slices.DeleteFunc(slices.Clone(f.Sites), func(site *launch.Site) bool { return !slices.Contains(cell.Voters, site.Name) })
	for _, site := range voters {
		require.NoError(t, errors.Join(site.Wipe(), datadir.Format(site.DataDir)))
	}
	for _, site := range voters {
		require.NoError(t, site.Start())
	}
	for _, site := range voters {
		f.await(site.Name+" to make up its mind", func() bool {
			_, err := os.Stat(filepath.Join(site.DataDir, datadir.Genesis))
			return err != nil
		})
		require.NoDirExists(t, filepath.Join(site.DataDir, "replicas-v1", fmt.Sprint(cell.Group)))
	}
}

func TestDiskOfAnEarlierFounding(t *testing.T) {
	t.Parallel()
	f := startFleet(t)
	f.put("r0-s0/key", "earlier")
	f.awaitIncarnation()
	earlier := f.image(f.Sites[4])
	for _, site := range f.Sites {
		require.NoError(t, errors.Join(site.Wipe(), datadir.Format(site.DataDir)))
	}
	require.NoError(t, f.Start())
	launchtest.WaitReady(t, f.Cluster)
	f.put("r0-s0/key", "saved")
	f.awaitIncarnation()
	f.refuses(f.Sites[4], earlier, "is from another founding")
	f.Expect(0, "saved", "get", "r0-s0/key")
}

func TestUnstampedDisksOpenWhole(t *testing.T) {
	t.Parallel()
	f := startFleet(t)
	f.Expect(0, "", "admin", "add-home", "added", "r0")
	f.put("added/key", "saved")
	f.awaitIncarnation()
	for _, reboot := range []bool{false, true} {
		for _, site := range f.Sites {
			site.Stop()
			f.unstamp(site.DataDir)
			require.NoError(t, site.Backdate())
			if reboot {
				require.NoError(t, site.Reboot())
			}
		}
		require.NoError(t, f.Start())
		launchtest.WaitReady(t, f.Cluster)
		f.Expect(0, "saved", "get", "added/key")
		f.awaitIncarnation()
	}
}

// Foreign disks are ahead of every true one. A laggard that gave up its files on their word would leave too few to outvote them, or to restart the group.
func TestALaggardKeepsItsFilesBesideForeignDisks(t *testing.T) {
	t.Parallel()
	other := startFleet(t).withLongerPast()
	images := []string{other.image(other.Sites[0]), other.image(other.Sites[1])}
	for _, site := range other.Sites {
		site.Kill()
	}
	f := startFleet(t)
	f.awaitIncarnation()
	laggard := f.Sites[4]
	laggard.Kill()
	for range 3 {
		f.put("r0-s0/key", "saved")
	}
	for _, site := range f.Sites {
		require.NoError(t, errors.Join(site.Reboot(), site.Backdate()))
		f.unstamp(site.DataDir)
	}
	for i, image := range images {
		other.unstamp(image)
		f.startOn(f.Sites[i], image)
	}
	require.NoError(t, f.Start())
	for _, site := range f.Sites[:2] {
		f.await(site.Name+" to doubt its files", func() bool { return doubtsItsCell(site) || len(cellsSetAside(laggard)) > 0 })
	}
	require.NoError(t, errors.Join(f.Sites[0].Wipe(), f.Sites[1].Wipe()))
	require.Empty(t, cellsSetAside(laggard))
	require.NoError(t, f.Start())
	launchtest.WaitReady(t, f.Cluster)
	f.Expect(0, "saved", "get", "r0-s0/key")
}
