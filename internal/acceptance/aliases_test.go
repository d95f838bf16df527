package acceptance

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/control/backupfile"
	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/launch/launchtest"
)

func adding(aliases ...string) client.Aliases { return client.Aliases{Add: aliases} }

func requireResolves(t *testing.T, c *client.Client, alias, key string) {
	t.Helper()
	record, err := c.Resolve(t.Context(), alias)
	require.NoError(t, err)
	require.Equal(t, key, record.Key)
}

// awaitFreed waits until nothing is left at an alias's key.
func awaitFreed(t *testing.T, c *client.Client, alias string) {
	t.Helper()
	require.Eventually(t, func() bool {
		_, err := c.Get(t.Context(), alias)
		return errors.Is(err, client.ErrNotFound)
	}, launchtest.Patience, 50*time.Millisecond)
}

func TestAliasesAndNumbersAreSetByCommandsAndGoWithTheirRecord(t *testing.T) {
	t.Parallel()
	o := startOperator(t, 2)
	c := o.Dial()
	session := o.Session(c, client.Controller{Name: "owner"})
	put := func(key string) func(exit int, text string, flags ...string) {
		lease, err := session.TryAcquire(t.Context(), key)
		require.NoError(t, err)
		return func(exit int, text string, flags ...string) {
			t.Helper()
			o.Expect(exit, text, append([]string{"put", key, "value", "--fence", fmt.Sprint(lease.Fence())}, flags...)...)
		}
	}
	first, second := put("r0-s0/first"), put("r0-s0/second")
	first(0, "version=1 aliases=r0-s1/guti,r0-s1/ip/7", "--alias", "r0-s1/guti", "--take", "r0-s1/ip/7-7")
	first(0, "version=2 aliases=r0-s1/guti,r0-s1/ip/7", "--alias", "r0-s1/guti", "--take", "r0-s1/ip/7-7")
	o.Expect(0, `"key":"r0-s0/first"`, "resolve", "r0-s1/ip/7", "--json")
	o.Expect(0, `is-alias value="r0-s0/first"`, "get", "r0-s1/guti")
	o.Expect(2, "is an alias", "hold", "r0-s1/guti")
	o.Expect(6, "not an alias", "resolve", "r0-s0/first")

	second(4, `"r0-s1/guti" is an alias of "r0-s0/first"`, "--alias", "r0-s1/imei", "--alias", "r0-s1/guti")
	o.Expect(6, "no record has the alias", "resolve", "r0-s1/imei")
	awaitFreed(t, c, "r0-s1/imei")
	second(4, "no number from 7 to 7 is free", "--take", "r0-s1/ip/7-7")
	second(4, "is a record", "--alias", "r0-s0/first")
	second(2, "same write", "--alias", "r0-s0/second")
	second(2, "nowhere", "--alias", "nowhere/guti")
	o.Expect(2, "nowhere", "hold", "nowhere/record", "--create", "value", "--alias", "r0-s1/imei")
	o.Expect(6, "", "get", "r0-s1/imei")
	second(2, "home/name", "--alias", "guti")
	second(2, "reservations", "--alias", "r0-s1/reserved/a")
	second(2, "PREFIX/FIRST-LAST", "--take", "r0-s1/ip")
	second(2, "are none", "--take", "r0-s1/ip/9-1")
	var many []string
	for i := range 15 {
		many = append(many, "--alias", fmt.Sprint("r0-s1/many/", i))
	}
	first(2, "limit of 16", many...)
	o.Expect(0, "version=0", "get", "r0-s0/second")

	first(0, "aliases=r0-s1/ip/7", "--unalias", "r0-s1/guti")
	second(0, "aliases=r0-s1/guti", "--alias", "r0-s1/guti")
	o.Expect(0, "", "revoke", "r0-s0/second", "--force")
	second(3, "fence", "--unalias", "r0-s1/guti")
	second(3, "fence", "--alias", "r0-s1/imei")
	requireResolves(t, c, "r0-s1/guti", "r0-s0/second")

	first(0, "version=4", "--expire-unwritten", "1s")
	awaitFreed(t, c, "r0-s1/ip/7")
	o.Expect(2, "add --create", "hold", "r0-s0/third", "--take", "r0-s1/ip/7-7")
	o.Expect(3, "aliases=r0-s1/ip/7", "hold", "r0-s0/third", "--create", "value", "--take", "r0-s1/ip/7-7", "--expire-unwritten", "3s")
}

func TestAliasesNeedTheirOwnRightsAndQuota(t *testing.T) {
	t.Parallel()
	u := user{T: t, Cluster: launchtest.Start(t, launch.Spec{Sites: []int{1}, ClientTLS: true})}
	o := &launchtest.Operator{Cluster: u.Cluster, T: t, At: u.Sites[0]}
	dial := func(name string, flags ...string) *client.Client {
		folder := filepath.Join(t.TempDir(), "identity")
		u.start(launchtest.Binary(t), append([]string{"cert", "issue", name, "--dir", string(u.Files), "--out", folder}, flags...)...).exits(0)
		config, err := client.LoadIdentity(folder)
		require.NoError(t, err)
		return u.dial(0, client.WithTLS(config))
	}
	session := o.Session(dial("controller/smf", "--prefix", "r0-s0/ue/", "--prefix", "r0-s0/id/", "--read-prefix", "r0-s0/other/"), client.Controller{Name: "smf"})
	lease, err := session.Create(t.Context(), "r0-s0/ue/1", nil, client.Aliased(adding("r0-s0/id/guti")))
	require.NoError(t, err)
	for _, change := range []client.Aliases{adding("r0-s0/other/guti"), {Take: []client.Numbers{{Prefix: "r0-s0/other/", Last: 9}}}} {
		_, err = lease.Put(t.Context(), nil, client.Aliasing(change))
		require.ErrorIs(t, err, client.ErrDenied)
	}
	requireResolves(t, dial("controller/front", "--read-prefix", "r0-s0/ue/", "--read-prefix", "r0-s0/id/"), "r0-s0/id/guti", lease.Key())
	for _, half := range []string{"ue", "id"} {
		_, err = dial("controller/"+half, "--read-prefix", "r0-s0/"+half+"/").Resolve(t.Context(), "r0-s0/id/guti")
		require.ErrorIs(t, err, client.ErrDenied)
	}

	o.Expect(0, "", "admin", "quota", "r0-s0/id/", "--records", "1", "--identity", u.Files.Operator())
	next := 0
	u.eventually("the quota holds", func() bool {
		next++
		_, err = session.Create(t.Context(), fmt.Sprint("r0-s0/ue/n", next), nil, client.Aliased(adding(fmt.Sprint("r0-s0/id/", next))))
		return errors.Is(err, client.ErrOverQuota)
	})
	_, err = lease.Put(t.Context(), nil, client.Aliasing(client.Aliases{Take: []client.Numbers{{Prefix: "r0-s0/id/ip/", Last: 9}}}))
	require.ErrorIs(t, err, client.ErrOverQuota)
}

// unowned makes a record and releases it.
func unowned(t *testing.T, session *client.Session, key string, change client.Aliases) {
	lease, err := session.TryAcquire(t.Context(), key)
	require.NoError(t, err)
	_, err = lease.Put(t.Context(), []byte(strings.Join(change.Add, " ")), client.Aliasing(change))
	require.NoError(t, errors.Join(err, lease.Release(t.Context())))
}

func TestARevertGivesAliasesBackUnlessAnotherRecordKeepsThem(t *testing.T) {
	t.Parallel()
	o, file := startOperator(t, 2), filepath.Join(t.TempDir(), "backup")
	c := o.Dial()
	session := o.Session(c, client.Controller{Name: "owner"})
	names := []string{"deleted", "passed", "left", "right", "lost"}
	for _, name := range names {
		unowned(t, session, "r0-s0/"+name, adding("r0-s1/id/"+name))
	}
	o.Expect(0, "saved", "backup", file)
	for _, name := range names {
		unowned(t, session, "r0-s0/"+name, client.Aliases{Remove: []string{"r0-s1/id/" + name}})
	}
	deleted, err := session.TryAcquire(t.Context(), "r0-s0/deleted")
	require.NoError(t, err)
	require.NoError(t, deleted.Delete(t.Context()))
	unowned(t, session, "r0-s0/made", adding("r0-s1/id/passed", "r0-s1/id/made", "r0-s0/id/made"))
	unowned(t, session, "r0-s0/left", adding("r0-s1/id/right"))
	unowned(t, session, "r0-s0/right", adding("r0-s1/id/left"))
	unowned(t, session, "r0-s1/outside", adding("r0-s1/id/lost", "r0-s0/id/outside"))

	o.Expect(3, `left r0-s0/lost: it lacks an alias, since "r0-s1/id/lost" is an alias of "r0-s1/outside"`, "revert", "r0-s0/", "--from", file)
	o.Expect(0, `value="r0-s1/id/lost"`, "get", "r0-s0/lost")
	for _, name := range names[:4] {
		requireResolves(t, c, "r0-s1/id/"+name, "r0-s0/"+name)
	}
	requireResolves(t, c, "r0-s1/id/lost", "r0-s1/outside")
	requireResolves(t, c, "r0-s0/id/outside", "r0-s1/outside")
	awaitFreed(t, c, "r0-s1/id/made")
	o.Expect(0, "1 deleted", "revert", "r0-s1/", "--from", file)
	o.Expect(0, "1 rewritten, 0 recreated, 0 deleted", "revert", "r0-s0/", "--from", file)
	requireResolves(t, c, "r0-s1/id/lost", "r0-s0/lost")
}

func TestARestoreKeepsAliasesAndMendsThoseOfDifferentMoments(t *testing.T) {
	t.Parallel()
	old, earlier, later := startOperator(t, 3), filepath.Join(t.TempDir(), "earlier"), filepath.Join(t.TempDir(), "later")
	session, pool := old.Session(old.Dial(), client.Controller{Name: "owner"}), client.Numbers{Prefix: "r0-s1/ip/", First: 1, Last: 1}
	unowned(t, session, "r0-s0/kept", client.Aliases{Add: []string{"r0-s1/kept", "r0-s1/dropped"}, Take: []client.Numbers{pool}})
	old.Expect(0, "", "admin", "add-home", "extra", "r0")
	unowned(t, session, "extra/record", adding("r0-s2/stray", "r0-s2/wanted"))
	old.Expect(0, "saved", "backup", earlier)
	unowned(t, session, "r0-s0/kept", client.Aliases{Add: []string{"r0-s1/added"}, Remove: []string{"r0-s1/dropped"}})
	old.Expect(0, "saved", "backup", later)

	next := startOperator(t, 3)
	next.Expect(0, "restored", "restore", later, "--generation", "1")
	c := next.Dial()
	requireResolves(t, c, pool.Alias(1), "r0-s0/kept")
	_, err := next.Session(c, client.Controller{Name: "owner"}).Create(t.Context(), "r0-s0/new", nil, client.Aliased(client.Aliases{Take: []client.Numbers{pool}}))
	require.ErrorIs(t, err, client.ErrNoNumber)

	part := startOperator(t, 3)
	part.Expect(0, "restored", "restore", earlier, "--generation", "1", "--home", "r0-s0,r0-s2")
	c = part.Dial()
	part.Expect(6, "no record has", "resolve", "r0-s2/stray")
	unowned(t, part.Session(c, client.Controller{Name: "owner"}), "r0-s0/new", adding("r0-s2/wanted"))
	awaitFreed(t, c, "r0-s2/stray")
	require.Eventually(t, func() bool {
		record, _ := c.Resolve(t.Context(), "r0-s1/dropped")
		return record.Key == "r0-s0/kept"
	}, launchtest.Patience, 50*time.Millisecond)
}

// This is a known issue: see docs/aliases.md.
func TestHomesThatAreRestoredFromDifferentMomentsStillListOneAliasTwice(t *testing.T) {
	t.Parallel()
	const alias = "r0-s1/guti"
	old, earlier, later := startOperator(t, 2), filepath.Join(t.TempDir(), "earlier"), filepath.Join(t.TempDir(), "later")
	session := old.Session(old.Dial(), client.Controller{Name: "owner"})
	unowned(t, session, "r0-s0/first", adding(alias))
	old.Expect(0, "saved", "backup", earlier)
	unowned(t, session, "r0-s0/first", client.Aliases{Remove: []string{alias}})
	unowned(t, session, "r0-s1/second", adding(alias))
	old.Expect(0, "saved", "backup", later)

	next := startOperator(t, 2)
	next.Expect(0, "restored", "restore", later, "--generation", "1", "--home", "r0-s1")
	next.Expect(0, "restored", "restore", earlier, "--generation", "2", "--home", "r0-s0")
	next.Expect(0, "aliases="+alias, "get", "r0-s0/first")
	c := next.Dial()
	requireResolves(t, c, alias, "r0-s1/second")
	lease, err := next.Session(c, client.Controller{Name: "owner"}).TryAcquire(t.Context(), "r0-s0/first")
	require.NoError(t, err)
	_, err = lease.Put(t.Context(), nil, client.Aliasing(adding(alias)))
	require.ErrorIs(t, err, client.ErrAliasTaken)
}

func TestAFollowedBackupHasAliasesAsOfAMoment(t *testing.T) {
	t.Parallel()
	old, file := startOperator(t, 1), filepath.Join(t.TempDir(), "backup")
	session := old.Session(old.Dial(), client.Controller{Name: "owner"})
	unowned(t, session, "r0-s0/a", adding("r0-s0/id/moves", "r0-s0/id/stays"))
	follower := old.Command("backup", file, "--follow")
	require.NoError(t, follower.Start())
	defer follower.Wait()         //nolint:errcheck // It is killed.
	defer follower.Process.Kill() //nolint:errcheck // The wait would hang.
	// coveredMoment is one after everything so far.
	coveredMoment := func() (moment string) {
		require.Eventually(t, func() bool {
			_, err := os.Stat(file + backupfile.ChangesSuffix)
			return err == nil
		}, launchtest.Patience, 50*time.Millisecond)
		moment = time.Now().Add(time.Second).UTC().Format(time.RFC3339Nano)
		require.Eventually(t, func() bool {
			_, exit := old.Run("revert", "r0-s0/", "--from", file, "--to", moment, "--dry-run")
			return exit == 0
		}, launchtest.Patience, 200*time.Millisecond)
		return moment
	}
	coveredMoment()
	unowned(t, session, "r0-s0/a", client.Aliases{Remove: []string{"r0-s0/id/moves"}})
	unowned(t, session, "r0-s0/b", adding("r0-s0/id/moves", "r0-s0/id/new"))
	moment := coveredMoment()
	unowned(t, session, "r0-s0/b", client.Aliases{Remove: []string{"r0-s0/id/new"}})
	coveredMoment()

	old.Expect(0, "1 rewritten, 0 recreated, 0 deleted", "revert", "r0-s0/", "--from", file, "--to", moment)
	next := startOperator(t, 1)
	next.Expect(0, "restored 5 records", "restore", file, "--generation", "1", "--until", moment)
	for _, c := range []*client.Client{old.Dial(), next.Dial()} {
		for alias, key := range map[string]string{"stays": "a", "moves": "b", "new": "b"} {
			requireResolves(t, c, "r0-s0/id/"+alias, "r0-s0/"+key)
		}
	}
}
