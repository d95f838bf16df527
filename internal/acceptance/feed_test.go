package acceptance

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/launch/launchtest"
)

const chainPrefix = "*/chain/"

// mirror is a consumer of pairs of records, which are only ever created and written together.
type mirror struct {
	user
	client   *client.Client
	random   *rand.Rand
	cursor   client.Cursor
	versions map[string]uint64
	kinds    map[client.FeedKind]int
}

// catchUp reads until no home is behind. It often starts again from its cursor.
func (m *mirror) catchUp() error {
	ctx, cancel := context.WithTimeout(m.Context(), launchtest.Patience)
	defer cancel()
	for restarts := 0; ctx.Err() == nil; restarts++ {
		for batch, err := range m.client.Feed(ctx, chainPrefix, m.cursor) {
			if err != nil || batch.Kind == client.FeedStatus && batch.Behind == 0 {
				return err
			}
			m.apply(batch)
			if len(batch.Changes) > 0 && restarts < 12 && m.random.IntN(3) == 0 {
				break
			}
		}
	}
	return ctx.Err()
}

func (m *mirror) apply(batch client.FeedBatch) {
	m.kinds[batch.Kind]++
	for _, change := range batch.Changes {
		before, known := m.versions[change.Record.Key]
		if change.Kind == client.Written && (known || batch.Kind == client.FeedChanges) {
			require.Equal(m, before+1, change.Record.Version, "%s in %s", change.Record.Key, batch.Kind)
		}
		m.versions[change.Record.Key] = change.Record.Version
	}
	m.cursor.Advance(batch)
	for key, version := range m.versions {
		if batch.Kind != client.FeedSnapshot && strings.HasPrefix(key, batch.Home+"/chain/a") {
			require.Equal(m, version, m.versions[strings.Replace(key, "/a", "/z", 1)], "half a batch of %s", key)
		}
	}
}

func (m *mirror) matchesTheCluster() {
	m.Helper()
	require.NoError(m, m.catchUp())
	versions := map[string]uint64{}
	for record, err := range m.client.List(m.Context(), client.Filter{}) {
		require.NoError(m, err)
		if strings.Contains(record.Key, "/chain/") {
			versions[record.Key] = record.Version
		}
	}
	require.Equal(m, versions, m.versions)
}

func TestAFeedMissesNothingThroughRestartsMovesAndNewVoters(t *testing.T) {
	t.Parallel()
	const seed = 1
	u := user{T: t, Cluster: launchtest.Start(t, launch.Spec{Sites: []int{2, 2, 2}, Customize: launchtest.FiveVoters})}
	o := &launchtest.Operator{Cluster: u.Cluster, T: t, At: u.Sites[5]}
	c, random := o.Dial(), rand.New(rand.NewPCG(seed, 0))
	session := o.Session(c, client.Controller{Name: "writer"})
	var pairs [][]*client.Lease
	create := func(home string, count int) {
		for i := range count {
			leases, err := session.CreateBundle(t.Context(), fmt.Sprint(i), map[string][]byte{
				fmt.Sprint(home, "/chain/a", i): make([]byte, 300_000), fmt.Sprint(home, "/chain/z", i): make([]byte, 300_000), fmt.Sprint(home, "/other", i): nil,
			})
			require.NoError(t, err)
			pairs = append(pairs, leases)
		}
	}
	write := func(count int) {
		for range count {
			pair, value := pairs[random.IntN(len(pairs))], make([]byte, 100_000+random.IntN(200_000))
			var batch []client.Mutation
			for _, lease := range pair {
				batch = append(batch, client.Mutation{Lease: lease, Value: value})
			}
			if _, err := session.Write(t.Context(), batch...); err != nil {
				t.Error(err)
				return
			}
		}
	}
	restart := func(between func(*launch.Site)) {
		for _, site := range u.Sites {
			site.Stop()
			between(site)
			require.NoError(t, site.Start())
			launchtest.WaitReady(t, u.Cluster)
		}
	}
	create("r0-s0", 6)
	create("r1-s0", 2)

	m := &mirror{u, c, rand.New(rand.NewPCG(seed, 1)), client.Cursor{}, map[string]uint64{}, map[client.FeedKind]int{}}
	var writing sync.WaitGroup
	writing.Go(func() { write(40) })
	require.NoError(t, m.catchUp())
	writing.Wait()
	m.matchesTheCluster()
	require.NotZero(t, m.kinds[client.FeedSnapshot])

	// The consumer is away from here on. In the end only a site that no longer votes has the first writes.
	at, err := c.Locate(t.Context(), "r0-s0/x")
	require.NoError(t, err)
	former := at.Voters[slices.IndexFunc(at.Voters, func(site string) bool {
		return !slices.Contains(at.Voters, site[:4]+"0") || !slices.Contains(at.Voters, site[:4]+"1")
	})]
	pairs = pairs[:6]
	write(20)
	require.NoError(t, session.Close(t.Context()))
	o.Expect(0, "moved", "admin", "move-home", "r0-s0", "r2")
	o.Expect(0, "", "admin", "drain", former)
	o.Expect(0, "", "admin", "add-home", "late", "r1")
	restart(func(site *launch.Site) {
		if site.Name != former {
			require.NoError(t, os.RemoveAll(filepath.Join(site.DataDir, "history")))
		}
	})
	session, pairs = o.Session(c, client.Controller{Name: "second"}), nil
	create("late", 1)
	write(3)
	old, err := json.Marshal(m.cursor)
	require.NoError(t, err)
	m.matchesTheCluster()

	require.NoError(t, os.RemoveAll(filepath.Join(u.Site(former).DataDir, "history")))
	o.Expect(4, "no longer kept", "feed", chainPrefix, "--cursor", u.file("old", old), "--json")
	o.Expect(2, "another home or prefix", "feed", "*/", "--cursor", u.file("misused", old))
	o.Expect(2, "unknown home", "feed", "nowhere/")
	cursor := filepath.Join(t.TempDir(), "cursor")
	require.NotContains(t, o.Expect(0, "synced late", "feed", "late/other", "--cursor", cursor, "--from-now", "--once"), "late/other")
	write(1)
	require.Equal(t, 1, strings.Count(o.Expect(0, `"version":5`, "feed", "late/other", "--cursor", cursor, "--once", "--json"), "late/other"))
	require.NotContains(t, o.Expect(0, "behind=0", "feed", "late/other", "--cursor", cursor, "--once"), "late/other")
}
