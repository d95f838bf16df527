package backup_test

import (
	"bytes"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/launch/launchtest"
	"example.com/kestrel/internal/shared/limits"
)

var tokenInPlan = regexp.MustCompile(`--confirm (\w+)`)

// doom picks a cell and a majority of its voters whose loss leaves the root, and some other region's
// quorum and cell, their own majorities.
func (o *operator) doom() (cell *kestrelv1.GroupStatus, sites []string) {
	groups := o.groups()
	survives := func(name string) bool {
		left := slices.DeleteFunc(slices.Clone(groups[name].Voters), func(site string) bool { return slices.Contains(sites, site) })
		return len(left) > len(groups[name].Voters)/2
	}
	for _, name := range []string{"cell-1-1", "cell-2-1", "cell-3-1"} {
		cell = groups[name]
		for subset := range 1 << len(cell.Voters) {
			sites = nil
			for i, site := range cell.Voters {
				if subset>>i&1 == 1 {
					sites = append(sites, site)
				}
			}
			if len(sites) == len(cell.Voters)/2+1 && survives("root") &&
				slices.ContainsFunc([]string{"1", "2", "3"}, func(r string) bool { return survives("region-"+r) && survives("cell-"+r+"-1") }) {
				return cell, sites
			}
		}
	}
	o.T.Fatal("every majority of a cell takes the root or all other cells with it")
	return nil, nil
}

func (o *operator) applied(cell, site string) int {
	_, line, _ := strings.Cut(o.metrics(site), `kestrel_replica_applied_index{group="`+cell+`"} `)
	line, _, _ = strings.Cut(line, "\n")
	index, err := strconv.Atoi(line)
	require.NoError(o.T, err, "%s has no replica of %s", site, cell)
	return index
}

// settle waits until the sites have applied the same entries of a cell.
func (o *operator) settle(cell string, sites ...string) {
	// Metrics are up to two ticks old, so at first they may all agree on the time before the last write.
	began := time.Now()
	o.await("the replicas of "+cell+" to agree", func() bool {
		return time.Since(began) > 3*replica.TickPeriod &&
			!slices.ContainsFunc(sites, func(site string) bool { return o.applied(cell, site) != o.applied(cell, sites[0]) })
	})
}

// plan asks for the recovery of a cell that has just lost its majority.
func (o *operator) plan(cell string) (plan string) {
	began := time.Now()
	plan = o.Expect(0, "has no majority", "admin", "recover-cell", cell)
	require.Greater(o.T, time.Since(began), limits.MaximumTTL, "a lease may still be believed in")
	return plan
}

func TestRecoverCell(t *testing.T) {
	t.Parallel()
	o, ctx, salvage := start(t, 3, 3, 3), t.Context(), filepath.Join(t.TempDir(), "salvage")
	cell, doomed := o.doom()
	survivors := slices.DeleteFunc(slices.Clone(cell.Voters), func(site string) bool { return slices.Contains(doomed, site) })
	o.At = o.Site(survivors[0])
	home, recovery := cell.Homes[0], []string{"admin", "recover-cell", cell.Name}
	o.Expect(2, "no cell", "admin", "recover-cell", "root")
	o.Expect(4, "has a majority", recovery...)

	// One survivor misses a write that the other has, and both miss the last grant.
	owner := o.session(client.Controller{Name: "owner"})
	lease := o.put(owner, home+"/key", []byte("early"))
	o.fillLarge(cell.Homes[1])
	o.Site(survivors[1]).Kill()
	_, err := lease.Put(ctx, []byte("salvaged"))
	require.NoError(t, err)
	want := o.contents(home + "/")
	wantLarge := o.contents(cell.Homes[1] + "/")
	o.settle(cell.Name, append(slices.Clone(doomed), survivors[0])...)
	// The crash makes it forget that its last entries are committed.
	o.At.Kill()
	o.At = o.Site(doomed[0])
	unseen := o.nextFence(home + "/unseen")
	for _, site := range doomed {
		o.Site(site).Kill()
	}
	for _, site := range survivors {
		require.NoError(t, o.Site(site).Start())
	}
	o.At = o.Site(survivors[1])

	var plan string
	o.await("a plan", func() bool {
		var exit int
		plan, exit = o.Run(recovery...)
		require.Contains(t, []int{0, 4}, exit, plan)
		return exit == 0
	})
	require.Contains(t, plan, "is read from "+survivors[0])
	require.Contains(t, plan, "Silent sites: "+strings.Join(slices.Sorted(slices.Values(doomed)), " "))
	o.Expect(4, "is not that of plan", append(recovery, "--confirm", "0123456789", "--save", salvage)...)
	confirm := slices.Concat(recovery, []string{"--confirm", tokenInPlan.FindStringSubmatch(plan)[1], "--save", salvage})
	done := o.Expect(0, "recovered 8 records of 3 homes", confirm...)
	require.Contains(t, done, "they may serve a retired cell: "+strings.Join(slices.Sorted(slices.Values(doomed)), " "))

	require.Equal(t, want, o.contents(home+"/"))
	require.Equal(t, wantLarge, o.contents(cell.Homes[1]+"/"))
	require.Greater(t, o.nextFence(home+"/unseen"), unseen)
	o.await("the old owner to hear", func() bool { return len(owner.Leases()) == 0 })
	require.ErrorIs(t, lease.Err(), client.ErrLost)
	o.put(o.session(client.Controller{Name: "next"}), home+"/key", []byte("after"))
	o.Expect(0, "is retired", recovery...)

	// The old majority returns with its disks and their proofs, and deletes its replicas.
	for _, site := range doomed {
		require.NoError(t, o.Site(site).Start())
	}
	launchtest.WaitReady(t, o.Cluster)
	for _, site := range cell.Voters {
		o.At = o.Site(site)
		require.NotContains(t, o.metrics(site), `kestrel_replica_applied_index{group="`+cell.Name+`"}`)
		o.Expect(0, "after", "get", home+"/key")
		o.Expect(3, "", "put", home+"/key", "stale", "--fence", strconv.FormatUint(uint64(lease.Fence()), 10))
	}
	require.NotContains(t, o.Expect(0, "recovered", confirm...), "Still to do")
	o.Expect(0, "after", "get", home+"/key")
	o.await("a new cell in its place", func() bool {
		groups := o.groups()
		return groups[cell.Name] == nil && groups[strings.TrimSuffix(cell.Name, "1")+"2"].GetLeader() != ""
	})
}

func TestSalvageNeedsNoQuorum(t *testing.T) {
	t.Parallel()
	o, file := start(t, 1, 1, 1), filepath.Join(t.TempDir(), "salvage")
	session := o.session(client.Controller{Name: "writer"})
	var highest client.Fence
	for _, site := range o.Sites {
		highest = max(highest, o.put(session, site.Name+"/key", []byte(site.Name)).Fence())
	}
	want := o.contents("")
	for _, cell := range []string{"cell-1-1", "cell-2-1", "cell-3-1"} {
		o.settle(cell, "r0-s0", "r1-s0", "r2-s0")
	}
	require.NoError(t, o.Sites[1].Wipe())
	require.NoError(t, o.Sites[2].Wipe())

	require.NoError(t, o.At.Reboot())
	require.NoError(t, o.At.Start())
	o.await("the last node", func() bool { _, exit := o.Run("status"); return exit == 0 })

	o.Expect(4, "without the root", "admin", "recover-cell", "cell-1-1")
	o.Expect(4, "salvage reads what is left", "backup", file)
	require.NoFileExists(t, file)
	o.Expect(0, "cell-2-1 is read from r0-s0", "backup", file, "--salvage")

	fresh := start(t, 1)
	fresh.Expect(0, "restored 3 records", "restore", file, "--generation", "1", "--region", "r0")
	require.Equal(t, want, fresh.contents(""))
	require.Greater(t, fresh.nextFence("r2-s0/key"), highest)
}

// loseReplicas crashes every node, and brings the sites back without their replicas of one cell.
func (o *operator) loseReplicas(cell group.ID, sites ...*launch.Site) {
	for _, site := range o.Sites {
		site.Pause()
	}
	for _, site := range o.Sites {
		site.Kill()
	}
	for _, site := range sites {
		require.NoError(o.T, os.RemoveAll(filepath.Join(site.DataDir, "replicas-v1", strconv.Itoa(int(cell)))))
	}
	require.NoError(o.T, o.Start())
	o.await("the other groups", func() bool {
		for name, g := range o.groups() {
			if g.Leader == "" && name != cell.String() {
				return false
			}
		}
		_, exit := o.Run("list", "r2-s0/")
		return exit == 0
	})
}

// The crash comes when the first pages have arrived. Wherever the move is by then, no record may be
// lost; but a move that got away has not shown what the test is for, so another follows it.
func TestRecoveryInMidMove(t *testing.T) {
	t.Parallel()
	for _, lost := range []group.ID{group.Cell(1, 1), group.Cell(2, 1)} {
		for moves := 1; !recoverInMove(t, lost); moves++ {
			require.Less(t, moves, 5, "every move ended before the crash")
		}
	}
}

func recoverInMove(t *testing.T, lost group.ID) (unfinished bool) {
	o := start(t, 1, 1, 1)
	session := o.session(client.Controller{Name: "writer"})
	var highest client.Fence
	for i := range 24 {
		highest = o.put(session, "r0-s0/"+strconv.Itoa(i), bytes.Repeat([]byte{byte(i)}, limits.ValueBytes)).Fence()
	}
	want := o.contents("")
	o.settle("cell-1-1", "r0-s0", "r1-s0", "r2-s0")
	move := o.Command("admin", "move-home", "--at-once", "r0-s0", "cell-2-1", "--timeout", "1m")
	before, deadline := o.applied("cell-2-1", "r0-s0"), time.Now().Add(launchtest.Patience)
	require.NoError(t, move.Start())
	// Each page is one entry of the target's log, and there are a dozen.
	for o.applied("cell-2-1", "r0-s0") < before+2 {
		require.True(t, time.Now().Before(deadline), "the move does not begin")
	}
	o.loseReplicas(lost, o.Sites[1:]...)
	_ = move.Wait() // Its node has crashed.

	plan := o.plan(lost.String())
	require.NotContains(t, plan, "loses ALL")
	// Until the move has ended, the old cell has the home: frozen if it stands, and in the plan if not.
	unfinished = lost == group.Cell(1, 1) && strings.Contains(plan, "24 records") ||
		len(o.groups()["cell-1-1"].GetMovingHomes()) > 0
	o.Expect(0, "recovered", "admin", "recover-cell", lost.String(),
		"--confirm", tokenInPlan.FindStringSubmatch(plan)[1], "--save", filepath.Join(t.TempDir(), "salvage"))
	require.Equal(t, want, o.contents(""))
	require.Greater(t, o.nextFence("r0-s0/0"), highest)
	for _, g := range o.groups() {
		require.Empty(t, g.MovingHomes, g.Name)
	}
	o.Expect(0, "moved", "admin", "move-home", "r0-s0", o.otherCell("r0-s0/0"))
	o.Expect(0, "saved 24 records of 3 homes", "backup", filepath.Join(t.TempDir(), "backup"))
	return unfinished
}

// otherCell names a cell that stands and does not have the key.
func (o *operator) otherCell(key string) (name string) {
	location, err := o.Dial().Locate(o.T.Context(), key)
	require.NoError(o.T, err)
	o.await("another cell", func() bool {
		for _, g := range o.groups() {
			if g.Kind == kestrelv1.GroupStatus_CELL && g.Name != location.Cell && !g.Creating && g.Slack > 0 {
				name = g.Name
			}
		}
		return name != ""
	})
	return name
}

func TestCellWithNoSurvivorIsRefilledFromBackup(t *testing.T) {
	t.Parallel()
	o, dir := start(t, 1, 1, 1), t.TempDir()
	backup, session := filepath.Join(dir, "backup"), o.session(client.Controller{Name: "writer"})
	o.Expect(0, "is in cell-2-1", "admin", "add-home", "spare", "r1")
	o.put(session, "r1-s0/key", []byte("backed up"))
	o.Expect(0, "saved", "backup", backup)
	o.put(session, "r0-s0/key", []byte("untouched"))
	want, highest := o.contents(""), o.nextFence("r1-s0/later")
	o.loseReplicas(group.Cell(2, 1), o.Sites...)

	plan := o.plan("cell-2-1")
	require.Contains(t, plan, "home r1-s0 loses ALL its records")
	o.Expect(0, "gives up their records: r1-s0 spare", "admin", "recover-cell", "cell-2-1", "--to", "r2",
		"--confirm", tokenInPlan.FindStringSubmatch(plan)[1], "--save", filepath.Join(dir, "salvage"))
	o.requireClosed("r1-s0/key")
	o.Expect(0, "home r1-s0 is not saved", "backup", filepath.Join(dir, "meanwhile"))
	o.Expect(0, "restored 1 record of 1 home", "restore", backup, "--generation", "1", "--home", "r1-s0")
	o.Expect(0, "cell-3-1", "locate", "r1-s0/key")
	o.requireClosed("spare/key")
	o.Expect(0, "home spare is open", "admin", "open-home", "spare")
	o.Expect(0, "home r1-s0 is open", "admin", "open-home", "r1-s0")
	o.Expect(2, "there is no home", "admin", "open-home", "unknown")
	require.Equal(t, want, o.contents(""))
	require.Greater(t, o.nextFence("r1-s0/later"), highest)
	require.Greater(t, o.nextFence("spare/key"), highest)
}
