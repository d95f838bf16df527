package acceptance

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/launch/launchtest"
	"example.com/kestrel/internal/shared/limits"
)

var contentionRounds = flag.Int("contention-rounds", 1, "how often TestContention repeats its faults")

// counter is a record that its owners count up, and what the test knows of it.
type counter struct {
	key string

	mu                    sync.Mutex
	owner                 *client.Lease
	acknowledged, unknown int
}

// use checks a new grant against every earlier one, and counts the record up a few times.
func (c *counter) use(u user, lease *client.Lease) {
	n, _ := strconv.Atoi(valueOf(lease))
	c.mu.Lock()
	if old := c.owner; lease.Err() == nil {
		if old != nil && old != lease {
			assert.Error(u, old.Err(), "%s has two owners", c.key)
			assert.Greater(u, lease.Fence(), old.Fence())
		}
		c.owner = lease
		assert.GreaterOrEqual(u, n, c.acknowledged, "%s lost a write", c.key)
	}
	c.mu.Unlock()
	for range rand.IntN(4) {
		_, err := lease.Put(u.Context(), []byte(strconv.Itoa(n+1)))
		c.mu.Lock()
		if err == nil {
			n++
			c.acknowledged++
		} else if errors.Is(err, client.ErrUnknown) {
			c.unknown++
		}
		c.mu.Unlock()
	}
}

// TestContention has controllers queue, give up, hand off and release, while their home moves and
// nodes fail. No two may believe in one record, no write may be lost, and no lease be left behind.
func TestContention(t *testing.T) {
	t.Parallel()
	u := user{T: t, Cluster: launchtest.Start(t, launch.Spec{Sites: []int{2, 2, 1}})}
	home := u.Sites[0].Name
	counters := map[string]*counter{}
	for i := range 6 {
		key := fmt.Sprint(home, "/counter-", i)
		counters[key] = &counter{key: key}
	}
	running, stop := context.WithCancel(t.Context())
	var turns atomic.Int64
	var sessions []*client.Session
	var controllers sync.WaitGroup
	defer controllers.Wait()
	defer stop()
	for site := range u.Sites {
		work := func(ctx context.Context, lease *client.Lease) {
			counters[lease.Key()].use(u, lease)
			turns.Add(1)
			to := rand.IntN(len(u.Sites))
			if running.Err() != nil || rand.IntN(4) > 0 || lease.Handoff(ctx, fmt.Sprint("rival", to, "@", u.Sites[to].Name)) != nil {
				_ = lease.Release(t.Context())
			}
		}
		session := u.open(u.dial(site), client.Controller{Name: fmt.Sprint("rival", site), TTL: limits.DefaultTTL, Work: work})
		sessions = append(sessions, session)
		for key := range counters {
			controllers.Go(func() {
				for running.Err() == nil {
					ctx, cancel := context.WithTimeout(running, rand.N(2*time.Second)>>rand.IntN(10))
					_, err := session.Acquire(ctx, key)
					assert.NotErrorIs(t, err, client.ErrInvalid)
					cancel()
					time.Sleep(rand.N(50 * time.Millisecond))
				}
			})
		}
	}

	operator := u.dial(4)
	progress := func() {
		before := turns.Load()
		defer func() {
			if t.Failed() {
				t.Logf("%d turns in this step", turns.Load()-before)
				u.describe(operator, home, sessions)
			}
		}()
		u.eventually("the records change hands", func() bool { return turns.Load() > before+50 })
	}
	for round := range *contentionRounds {
		progress()
		u.eventually("the home moves", func() bool {
			_, err := kestrelv1.NewAdminClient(operator.Conn()).MoveHome(t.Context(), &kestrelv1.MoveHomeRequest{Home: home, To: launch.RegionName((round + 1) % 3)})
			return err == nil
		})
		progress()
		location, err := operator.Locate(t.Context(), home+"/any")
		require.NoError(t, err)
		require.NoError(t, u.Site(location.Leader).Restart())
		progress()
		paused := u.Sites[round%4]
		paused.Pause()
		time.Sleep(3 * limits.DefaultTTL / 2)
		paused.Resume()
	}
	progress()
	stop()
	controllers.Wait()

	for key, c := range counters {
		var record client.Record
		u.eventually(key+" is free", func() bool {
			record = u.record(operator, key)
			return record.Owner == "" && len(record.Queue) == 0
		})
		n, _ := strconv.Atoi(string(record.Value))
		c.mu.Lock()
		assert.True(t, c.acknowledged <= n && n <= c.acknowledged+c.unknown, "%s is at %d after %d writes and %d unknown", key, n, c.acknowledged, c.unknown)
		c.mu.Unlock()
	}
	t.Logf("%d turns", turns.Load())
}

// describe logs who holds a home's records according to the cell, and according to the sessions.
func (u user) describe(c *client.Client, home string, sessions []*client.Session) {
	for record, err := range c.List(u.Context(), client.Filter{Prefix: home + "/"}) {
		u.Logf("cell: %+v %v", record, err)
	}
	for _, session := range sessions {
		for _, lease := range session.Leases() {
			u.Logf("%s: %s under %d: %v", session.Site(), lease.Key(), lease.Fence(), lease.Err())
		}
	}
}
