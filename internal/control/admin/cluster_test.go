package admin_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/launch/launchtest"
)

func TestALostRegionIsRepairedAndRetired(t *testing.T) {
	o := start(t, "r3-s1", 2, 2, 2, 2)
	check := o.write("r0-s0")
	o.Site("r0-s0").Kill()
	o.Site("r0-s1").Kill()
	o.Expect(0, "Region r0 is dark", "status")
	status := o.await("five voters everywhere", healthy)
	if status.SurvivesSites != 2 || len(status.CriticalRegions) > 0 {
		t.Fatal(status.Verdict)
	}
	o.Expect(0, "region r0 is retired", "admin", "retire-region", "r0")
	o.Expect(0, "region r0 is retired", "admin", "retire-region", "r0")
	o.Expect(6, "there is no region", "admin", "retire-region", "r9")
	o.Expect(4, "too few sites would be left", "admin", "retire-region", "r1")
	o.Expect(2, "region r0 has been retired", "admin", "apply", o.Files.Topology())
	if cell := groupNamed(o.Status(), "cell-1-1"); cell.GetRegion() != "r1" {
		t.Fatalf("the cell of r0 is %v", cell)
	}
	check()
}

func TestTheHierarchyGrowsAndShrinksUnderLoad(t *testing.T) {
	o := start(t, "r1-s1", 2, 2, 1)
	check := o.write("r0-s0")
	added, err := o.Grow([]int{3, 2, 1, 2})
	if err != nil {
		t.Fatal(err)
	}
	o.Expect(0, "add region r3 with 2 sites", "admin", "apply", o.Files.Topology(), "--dry-run")
	o.Expect(0, "add site r0-s2 in region r0", "admin", "apply", o.Files.Topology())
	o.Expect(0, "nothing to change", "admin", "apply", o.Files.Topology())
	if err := o.Start(); err != nil {
		t.Fatal(err)
	}
	launchtest.WaitReady(t, o.Cluster, added...)
	checkNewSite, checkNewRegion := o.write("r0-s2"), o.write("r3-s0")

	o.Expect(0, "region r0 has 2 cells", "admin", "grow", "r0", "2")
	o.Expect(0, "home billing is in cell-1-2", "admin", "add-home", "billing", "r0")
	checkBilling := o.write("billing")
	o.Expect(0, "from cell-1-1 to cell-1-2", "admin", "move-home", "r0-s0", "cell-1-2")
	o.Expect(0, "from cell-1-2 to cell-4-1", "admin", "move-home", "r0-s0", "r3")
	o.Expect(0, "from cell-4-1 to cell-1-1", "admin", "move-home", "r0-s0", "cell-1-1")
	o.Expect(0, "already in cell-1-1", "admin", "move-home", "r0-s0", "r0")

	o.Expect(0, "site r0-s0 is retired", "admin", "retire-site", "r0-s0")
	o.Expect(0, "site r0-s0 is retired", "admin", "retire-site", "r0-s0")
	o.Expect(2, "site r0-s0 has been retired", "admin", "apply", o.Files.Topology())
	o.Expect(0, "add site r0-s0", "admin", "apply", o.Files.Topology(), "--revive", "r0-s0", "--dry-run")
	o.Site("r0-s0").Kill()
	if status := o.await("a healthy cluster", healthy); len(status.Regions[0].Sites) != 2 {
		t.Fatal(status.Regions[0])
	}
	check()
	checkBilling()
	checkNewSite()
	checkNewRegion()
}

// The writers are elsewhere, since a retired region's controllers must leave it.
func TestALiveRegionIsRetiredUnderLoad(t *testing.T) {
	o := start(t, "r3-s1", 2, 2, 2, 2)
	own, neighbours := o.write("r0-s0"), o.write("r1-s0")
	o.Expect(0, "region r0 is retired", "admin", "retire-region", "r0", "--to", "r2")
	o.Site("r0-s0").Kill()
	o.Site("r0-s1").Kill()
	status := o.await("a healthy cluster", healthy)
	if cell := groupNamed(status, "cell-1-1"); cell.GetRegion() != "r2" || len(status.Regions) != 3 {
		t.Fatalf("of %d regions, the cell of r0 is %v", len(status.Regions), cell)
	}
	o.Expect(0, "from cell-1-1 to cell-2-1", "admin", "move-home", "r0-s0", "r1")
	own()
	neighbours()
}

func TestBadRequestsChangeNothing(t *testing.T) {
	o := start(t, "r0-s0", 2, 2, 1)
	o.Expect(6, `no site "nowhere"`, "admin", "drain", "nowhere")
	o.Expect(6, `no region "nowhere"`, "status", "--region", "nowhere")
	o.Expect(6, `no cell or region "cell-9-9"`, "admin", "move-home", "r0-s0", "cell-9-9")
	o.Expect(2, `unknown home "nowhere"`, "admin", "move-home", "nowhere", "r1")
	o.Expect(2, "must start with a letter or digit", "admin", "add-home", "a/b", "r0")
	o.Expect(4, "exists already, in region r1", "admin", "add-home", "r1-s0", "r0")
	o.Expect(2, "at most 8 cells", "admin", "grow", "r0", "9")
	o.Expect(4, "too few sites would be left for the 5 voters", "admin", "retire-site", "r0-s1")
	o.Expect(4, "Changing the number of voters", "admin", "retire-site", "r0-s1", "--force")
	o.Expect(4, "last site of its region", "admin", "retire-site", "r2-s0")
	o.Expect(2, "topology", "admin", "apply", o.Files.Config("r0-s0"))
	o.Expect(0, "survives the loss of any one region or of any 2 sites", "status")
	if output, _ := o.Run("status"); strings.Contains(output, "DUTY") {
		t.Fatalf("a site is off duty:\n%s", output)
	}
	o.Expect(0, "no other site has room", "admin", "drain", "r0-s0")
	o.await("r0-s0 to lead nothing", func(s *kestrelv1.StatusResponse) bool { return healthy(s) && s.Regions[0].Sites[0].Leads == 0 })
}

// Whatever becomes of a move whose driver dies, exactly one cell must serve the home, whole.
func TestAMoveEndsAlthoughItsDriverAndItsCallerDie(t *testing.T) {
	o := start(t, "r2-s2", 2, 2, 3)
	c, session := o.session("loader")
	value := bytes.Repeat([]byte("0123456789abcdef"), 1<<15)
	const records = 40
	for i := range records {
		lease, err := session.TryAcquire(t.Context(), fmt.Sprintf("r0-s0/big-%d", i))
		if err == nil {
			_, err = lease.Put(t.Context(), value)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	check := o.write("r0-s0")
	driver := o.Site(groupNamed(o.awaitLeader("cell-1-1"), "cell-1-1").Leader)
	var moving sync.WaitGroup
	moving.Go(func() {
		(&operator{launchtest.Operator{Cluster: o.Cluster, T: t, At: driver}}).Run("admin", "move-home", "--at-once", "r0-s0", "r1")
	})
	admin := kestrelv1.NewAdminClient(c.Conn())
	for frozen := false; !frozen; {
		status, err := admin.Status(t.Context(), &kestrelv1.StatusRequest{})
		if err != nil {
			t.Fatal(err)
		}
		cell := groupNamed(status, "cell-1-1")
		frozen = len(cell.MovingHomes) > 0 || !slices.Contains(cell.Homes, "r0-s0")
	}
	driver.Kill()
	moving.Wait()

	o.await("one cell to serve the home", func(status *kestrelv1.StatusResponse) bool {
		from, to := groupNamed(status, "cell-1-1"), groupNamed(status, "cell-2-1")
		return from.HasCounts && to.HasCounts && from.Records+to.Records == records+4 && len(from.MovingHomes) == 0
	})
	for i := range records {
		if record, err := c.Get(t.Context(), fmt.Sprintf("r0-s0/big-%d", i)); err != nil || !bytes.Equal(record.Value, value) {
			t.Fatalf("record %d: %v", i, err)
		}
	}
	check()
}

func TestRecordsNeedNoParent(t *testing.T) {
	o := start(t, "r1-s6", 7, 7, 7)
	status := o.awaitLeader("cell-1-1")
	cell := groupNamed(status, "cell-1-1")
	o.Expect(2, "unknown home", "get", "nowhere/key")
	for _, parent := range []string{"root", "region-1"} {
		for _, site := range groupNamed(status, parent).Voters {
			if !slices.Contains(cell.Voters, site) {
				o.Site(site).Kill()
			}
		}
	}
	// The site that clients use loses its maps, and the cell its leader.
	o.Site(cell.Leader).Kill()
	if err := o.At.Wipe(); err != nil {
		t.Fatal(err)
	}
	if err := o.At.Start(); err != nil {
		t.Fatal(err)
	}
	o.await("the cell to elect a leader", func(s *kestrelv1.StatusResponse) bool { return groupNamed(s, "cell-1-1").GetLeader() != "" })
	o.Expect(0, "root quorum has no leader", "status")
	o.Expect(0, "No leader in the region quorum of r0", "status")
	o.write("r0-s0")()
	o.Expect(4, "cannot find home", "get", "nowhere/key")
	o.Expect(4, "root", "admin", "add-home", "late", "r0", "--timeout", "2s")
}

func TestNobodyMayVouchForADiskBehindItsMark(t *testing.T) {
	o := start(t, "r2-s0", 2, 2, 1)
	restored, image := o.Sites[2], t.TempDir()
	restored.Kill()
	require.NoError(t, os.CopyFS(image, os.DirFS(restored.DataDir)))
	// A reboot makes every replica write.
	require.NoError(t, errors.Join(restored.Reboot(), restored.Start()))
	launchtest.WaitReady(t, o.Cluster)
	for _, site := range o.Sites[:3] {
		site.Kill()
	}
	require.NoError(t, errors.Join(os.RemoveAll(restored.DataDir), os.CopyFS(restored.DataDir, os.DirFS(image)), restored.Start()))
	require.Eventually(t, func() bool {
		status, _ := o.Run("status")
		return strings.Contains(status, "disks of r1-s0 were replaced or rolled back") && !strings.Contains(status, "vouch")
	}, launchtest.Patience, 250*time.Millisecond)
	o.Expect(4, "replaced or rolled back", "admin", "vouch", "r1-s0")
}

func TestVouchingRestartsABareMajority(t *testing.T) {
	o := start(t, "r2-s0", 2, 2, 1)
	o.write("r0-s0")()
	saved := o.Expect(0, "", "get", "r0-s0/counter-0", "--raw")
	for _, site := range o.Sites {
		site.Pause()
	}
	for _, site := range o.Sites {
		require.NoError(t, site.Reboot())
	}
	for _, site := range o.Sites[2:] {
		require.NoError(t, site.Start())
	}
	require.Eventually(t, func() bool {
		status, _ := o.Run("status")
		return strings.Contains(status, "run: kestrel admin vouch r1-s0 r1-s1 r2-s0")
	}, launchtest.Patience, 250*time.Millisecond)
	o.Expect(4, "site r0-s0 does not answer", "admin", "vouch", "r0-s0")
	o.Expect(0, "replicas at r2-s0", "admin", "vouch", "r1-s0", "r1-s1", "r2-s0")
	o.await("every cell to serve", func(status *kestrelv1.StatusResponse) bool { return status.Health == kestrelv1.StatusResponse_DEGRADED })
	require.Equal(t, saved, o.Expect(0, "", "get", "r0-s0/counter-0", "--raw"))
}

func TestVouchingCoversAReplicaThatOldMapsLack(t *testing.T) {
	o := start(t, "r0-s0", 4)
	cell := func(site *launch.Site) string {
		return filepath.Join(site.DataDir, "replicas-v1", strconv.Itoa(int(group.Cell(1, 1))))
	}
	at := slices.IndexFunc(o.Sites, func(site *launch.Site) bool {
		_, err := os.Stat(cell(site))
		return err != nil
	})
	spare := o.Sites[at]
	o.Expect(0, "", "admin", "drain", o.Sites[(at+1)%4].Name, "--wait", "2m")
	for _, site := range o.Sites {
		site.Kill()
	}
	// A replica of a parent would have newer maps.
	folders, _ := filepath.Glob(filepath.Join(spare.DataDir, "replicas-v1", "*"))
	require.Contains(t, folders, cell(spare))
	for _, path := range append(folders, filepath.Join(spare.DataDir, "maps")) {
		if path != cell(spare) {
			require.NoError(t, os.RemoveAll(path))
		}
	}
	require.NoError(t, errors.Join(spare.Reboot(), spare.Start()))
	o.At = spare
	require.Eventually(t, func() bool {
		output, _ := o.Run("admin", "vouch", spare.Name)
		return strings.Contains(output, "vouched for 1 replica")
	}, launchtest.Patience, 250*time.Millisecond)
}
