package backup_test

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/launch/launchtest"
	"example.com/kestrel/internal/lab/residence"
)

// startWithRealm has one site in each region, and some regions in the realm "eu". The operator is at the last of those.
func startWithRealm(t *testing.T, regions int, inside ...int) *operator {
	spec := launch.Spec{Sites: slices.Repeat([]int{1}, regions), Realms: make([]string, regions)}
	for _, i := range inside {
		spec.Realms[i] = "eu"
	}
	cluster := launchtest.Start(t, spec)
	return &operator{launchtest.Operator{Cluster: cluster, T: t, At: cluster.Sites[inside[len(inside)-1]]}}
}

func (o *operator) requireOnlyInside() {
	o.T.Helper()
	holders, err := residence.Holders(o.Sites)
	require.NoError(o.T, err)
	require.NotEmpty(o.T, holders)
	for _, site := range holders {
		require.Equal(o.T, "eu", o.Topology.Regions[site.RegionIndex].Realm, "the disk of %s has the realm's records", site.Name)
	}
}

func (o *operator) fillRealm() {
	o.Expect(0, "64 homes in realm eu", "admin", "add-space", "people", "--realm", "eu")
	session := o.session(client.Controller{Name: "tenant"})
	for id := range strings.SplitSeq("a b c d e f g h i j k l", " ") {
		o.put(session, client.Space("people").Key(id), []byte(residence.Mark))
	}
	for _, site := range o.Sites {
		o.put(session, site.Name+"/plain", []byte("anywhere"))
	}
	require.NoError(o.T, session.Close(o.T.Context()))
}

func hasMark(t *testing.T, path string) bool {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	return strings.Contains(string(data), residence.Mark)
}

func TestBackupsAndRestoresKeepHomesInTheirRealm(t *testing.T) {
	t.Parallel()
	old, dir := startWithRealm(t, 4, 0, 1, 2), t.TempDir()
	inside, outside := filepath.Join(dir, "inside"), filepath.Join(dir, "outside")
	old.Expect(6, `no realm "us"`, "admin", "add-space", "people", "--realm", "us")
	old.Expect(2, "needs a name", "admin", "add-space", "people", "--realm", "")
	old.Expect(2, "r3 is not in realm eu", "admin", "add-home", "billing", "r3", "--realm", "eu")
	old.fillRealm()
	old.Expect(4, "realm never changes", "admin", "add-space", "people")
	old.Expect(4, "too few sites", "admin", "retire-region", "r0", "--force")
	old.Expect(0, "realm=eu", "locate", "people.00/a")
	old.Expect(2, `no realm "us"`, "backup", inside, "--realm", "us")
	abroad := &operator{launchtest.Operator{Cluster: old.Cluster, T: t, At: old.Sites[3]}}
	abroad.Expect(2, "outside realm eu", "backup", inside, "--realm", "eu")
	old.Expect(0, "saved 4 records of 4 homes", "backup", outside, "--without-realms")
	require.False(t, hasMark(t, outside))

	// A home that is added later reaches the backup by its feed.
	follower := old.Command("backup", inside, "--realm", "eu", "--follow")
	require.NoError(t, follower.Start())
	old.await("the backup", func() bool { _, err := os.Stat(inside); return err == nil })
	old.Expect(0, "is in", "admin", "add-home", "billing", "r0", "--realm", "eu")
	session := old.session(client.Controller{Name: "late"})
	old.put(session, "r0-s0/plain", []byte("anywhere at all"))
	old.put(session, "billing/late", []byte(residence.Mark+" came last"))
	old.await("the last change", func() bool {
		changes, _ := os.ReadFile(inside + ".changes")
		_, rest, saved := strings.Cut(string(changes), "came last")
		require.NotContains(t, string(changes), "anywhere")
		return saved && len(rest) > 400
	})
	require.NoError(t, follower.Process.Signal(os.Interrupt))
	_ = follower.Wait()
	old.Expect(2, "resume it as it was begun", "backup", inside, "--follow")
	people, billing := old.contents("people."), old.contents("billing/")
	require.NoError(t, old.Close())

	// The realm has other regions now.
	next := startWithRealm(t, 5, 2, 3, 4)
	next.Expect(0, "restored 13 records of 65 homes", "restore", inside, "--generation", "1")
	next.Expect(0, "restored 4 records of 4 homes", "restore", outside, "--generation", "2")
	require.Equal(t, people, next.contents("people."))
	require.Equal(t, billing, next.contents("billing/"))
	require.Len(t, next.contents("r0-s0/"), 1)
	next.Expect(0, "realm=eu", "locate", "billing/late")
	next.requireOnlyInside()

	start(t, 1).Expect(2, "which no region of this cluster is in", "restore", inside, "--generation", "3")
}

// All the realm's cells are lost, and with them some of no realm.
func TestARecoveryKeepsHomesInTheirRealm(t *testing.T) {
	t.Parallel()
	o := startWithRealm(t, 7, 0, 1, 2)
	o.fillRealm()
	want := o.contents("")
	o.await("every voter to have the records", func() bool { return o.Status().Health == kestrelv1.StatusResponse_HEALTHY })
	doomed := []string{"r0-s0", "r1-s0", "r5-s0"}
	var lost, realms []string
	for _, g := range o.groups() {
		left := slices.DeleteFunc(slices.Clone(g.Voters), func(site string) bool { return slices.Contains(doomed, site) })
		if g.Kind == kestrelv1.GroupStatus_CELL && 2*len(left) < len(g.Voters) {
			lost, realms = append(lost, g.Name), append(realms, g.Realm)
			o.settle(g.Name, g.Voters...)
		}
	}
	require.Subset(t, realms, []string{"", "eu"})
	for _, site := range doomed {
		o.Site(site).Pause()
	}
	for _, site := range doomed {
		o.Site(site).Kill()
	}

	recovery := append([]string{"admin", "recover-cell"}, lost...)
	var token string
	planned := func() bool {
		plan, _ := o.Run(recovery...)
		if found := tokenInPlan.FindStringSubmatch(plan); found != nil {
			token = found[1]
			return true
		}
		return false
	}
	o.await("a plan", planned)
	o.Expect(5, "realm eu has no cell left", append(recovery, "--confirm", token, "--save", filepath.Join(t.TempDir(), "first"), "--wait", "5s")...)
	for _, site := range doomed[:2] {
		require.NoError(t, o.Site(site).Wipe())
		require.NoError(t, o.Site(site).Start())
	}
	o.await("a new cell", func() bool {
		return slices.ContainsFunc(slices.Collect(maps.Values(o.groups())), func(g *kestrelv1.GroupStatus) bool {
			return g.Realm == "eu" && !g.Creating && !slices.Contains(lost, g.Name)
		})
	})
	o.await("another plan", planned)
	o.Expect(0, "recovered", append(recovery, "--confirm", token, "--save", filepath.Join(t.TempDir(), "second"))...)
	require.Equal(t, want, o.contents(""))
	o.requireOnlyInside()
	o.Expect(0, "realm=eu", "locate", "people.00/a")
	require.NotContains(t, o.Expect(0, "cell=", "locate", "r5-s0/plain"), "realm")
}
