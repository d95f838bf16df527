package acceptance

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/launch/launchtest"
)

func startOperator(t *testing.T, sites ...int) *launchtest.Operator {
	cluster := launchtest.Start(t, launch.Spec{Sites: sites})
	return &launchtest.Operator{Cluster: cluster, T: t, At: cluster.Sites[0]}
}

// idleRecord is what the controller of one record has done.
type idleRecord struct {
	lease *client.Lease
	// sentAt has when each version was sent, and leftAt when the release was.
	sentAt map[uint64]time.Time
	leftAt time.Time
}

// useUntilIdle writes a record at random times, some of them about when it is due, and then leaves it alone or releases it.
func useUntilIdle(ctx context.Context, session *client.Session, key string, expiry client.Expiry, random *rand.Rand) *idleRecord {
	r := &idleRecord{sentAt: map[uint64]time.Time{1: time.Now()}}
	var err error
	if r.lease, err = session.Create(ctx, key, nil, client.Expiring(expiry)); err != nil {
		return nil
	}
	for version := uint64(2); version < 2+random.Uint64N(6); version++ {
		time.Sleep(time.Duration(random.Int64N(int64(expiry.Unwritten+expiry.Unowned) * 11 / 10)))
		r.sentAt[version] = time.Now()
		if _, err := r.lease.Put(ctx, nil); err != nil {
			break
		}
	}
	if expiry.Unowned > 0 {
		r.leftAt = time.Now()
		_ = r.lease.Release(ctx) // The library goes on with it.
	}
	return r
}

func TestRecordsExpireNeverEarlyWhileLeadersDieAndHomesMove(t *testing.T) {
	t.Parallel()
	const records, idle = 600, 2 * time.Second
	o := startOperator(t, 1, 1, 1)
	c := o.Dial()
	session := o.Session(c, client.Controller{Name: "owner"})
	lasting, err := session.Create(t.Context(), "r1-s0/lasting", nil)
	require.NoError(t, err)
	type deletion struct {
		client.Change
		at time.Time
	}
	ctx, cancel := context.WithTimeout(t.Context(), launchtest.Patience)
	defer cancel()
	deletions, begun := make(chan deletion, records), make(chan struct{})
	go func() {
		defer close(deletions)
		begin := sync.OnceFunc(func() { close(begun) })
		for batch, err := range c.Feed(ctx, "r1-s0/", nil) {
			if begin(); err != nil {
				return
			}
			for _, change := range batch.Changes {
				if change.Kind == client.Deleted {
					deletions <- deletion{change, time.Now()}
				}
			}
		}
	}()
	<-begun

	var mu sync.Mutex
	var controllers sync.WaitGroup
	used := map[string]*idleRecord{}
	for i := range uint64(records) {
		controllers.Go(func() {
			key, expiry := fmt.Sprint("r1-s0/", i), []client.Expiry{{Unwritten: idle}, {Unowned: idle}}[i%2]
			time.Sleep(time.Duration(i) * 10 * time.Millisecond)
			if r := useUntilIdle(ctx, session, key, expiry, rand.New(rand.NewPCG(i, 0))); r != nil {
				mu.Lock()
				defer mu.Unlock()
				used[key] = r
			}
		})
	}
	time.Sleep(idle)
	o.Site("r1-s0").Kill()
	time.Sleep(idle)
	require.NoError(t, o.Site("r1-s0").Start())
	launchtest.WaitReady(t, o.Cluster)
	o.Expect(0, "", "admin", "move-home", "r1-s0", "r2")
	o.Site("r2-s0").Pause()
	time.Sleep(idle)
	o.Site("r2-s0").Resume()
	controllers.Wait()

	require.Greater(t, len(used), records/2)
	for len(used) > 0 {
		deleted, open := <-deletions
		require.True(t, open, "%d records have not expired", len(used))
		key := deleted.Record.Key
		r := used[key]
		if delete(used, key); r == nil {
			continue
		}
		since, cause := r.sentAt[deleted.Record.Version-1], client.Unwritten
		if !r.leftAt.IsZero() {
			since, cause = r.leftAt, client.Unowned
		}
		require.Equal(t, cause, deleted.Expired, key)
		require.False(t, since.IsZero(), key)
		require.GreaterOrEqual(t, deleted.at.Sub(since), idle, key)
		if cause == client.Unwritten {
			require.Eventually(t, func() bool { return errors.Is(r.lease.Err(), client.ErrLost) }, launchtest.Patience, time.Millisecond, key)
		}
		if len(used)%100 == 0 {
			again, err := session.Create(ctx, key, nil)
			require.NoError(t, err)
			assert.Greater(t, again.Fence(), r.lease.Fence())
		}
	}
	_, err = lasting.Put(ctx, nil)
	require.NoError(t, err)
}

func TestAnExpiryIsSetByACommandAndSurvivesARestore(t *testing.T) {
	t.Parallel()
	old, file := startOperator(t, 1), filepath.Join(t.TempDir(), "backup")
	lease, err := old.Session(old.Dial(), client.Controller{Name: "owner"}).TryAcquire(t.Context(), "r0-s0/left")
	require.NoError(t, err)
	put := []string{"put", lease.Key(), "value", "--fence", fmt.Sprint(lease.Fence())}
	old.Expect(2, "is not between 0 and", append(put, "--expire-unowned", "-1s")...)
	old.Expect(0, "version=1", append(put, "--expire-unowned", "1500ms")...)
	old.Expect(0, "version=2", put...)
	old.Expect(0, `"expiry":{"unowned_seconds":2,"unwritten_seconds":0}`, "get", lease.Key(), "--json")
	old.Expect(2, "add --create", "hold", "r0-s0/held", "--expire-unwritten", "1s")
	old.Expect(3, "is lost", "hold", "r0-s0/held", "--create", "value", "--expire-unwritten", "2s")
	old.Expect(6, "", "get", "r0-s0/held")
	old.Expect(0, "saved 1 record", "backup", file)

	next := startOperator(t, 1)
	next.Expect(0, "restored 1 record", "restore", file, "--generation", "1")
	require.Eventually(t, func() bool {
		_, exit := next.Run("get", lease.Key())
		return exit == 6
	}, launchtest.Patience, 100*time.Millisecond)
	old.Expect(0, "expire-unowned=2s", "get", lease.Key())
}
