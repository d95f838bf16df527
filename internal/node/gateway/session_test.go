package gateway_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/net/auth"
	"example.com/kestrel/internal/shared/limits"
)

func TestHeirInheritsWhenARegionIsLost(t *testing.T) {
	c := newCluster(t)
	owner := c.open(c.nodes["r0-s1"].addr, client.Controller{Name: "owner", Pool: "pool", TTL: limits.DefaultTTL})
	heir := c.open(c.nodes["r1-s1"].addr, client.Controller{Name: "heir", Pool: "pool", Capacity: 100})
	require.NoError(t, heir.WaitStandby(c.ctx))
	held := map[string]*client.Lease{}
	for _, key := range []string{"east/a", "far/b", "west/c"} {
		held[key] = owner.hold(key, key)
	}
	c.nodes["r0-s0"].stop()
	c.nodes["r0-s1"].stop()
	owner.client.Close()
	for range held {
		lease := heir.awaitPush()
		value, _ := lease.Value()
		require.Equal(t, lease.Key(), string(value))
		require.Greater(t, lease.Fence(), held[lease.Key()].Fence())
		_, err := lease.Put(c.ctx, []byte("inherited"))
		require.NoError(t, err)
	}
}

func TestCapacityGoesWhereTheOrphansAre(t *testing.T) {
	c := newCluster(t)
	owner := c.open(c.nodes["r0-s1"].addr, client.Controller{Name: "owner", Pool: "pool"})
	keeper := c.open(c.nodes["r0-s1"].addr, client.Controller{Name: "keeper", Pool: "pool"})
	for i := range 6 {
		owner.hold(fmt.Sprint("east/", i), "value")
		keeper.hold(fmt.Sprint("west/", i), "value")
	}
	heir := c.open(c.nodes["r1-s1"].addr, client.Controller{Name: "heir", Pool: "pool", Capacity: 5})
	require.NoError(t, heir.WaitStandby(c.ctx))
	require.NoError(t, owner.Close(c.ctx))
	for range 5 {
		heir.awaitPush()
	}

	// The first heir is full, so all else goes to one that comes later.
	require.NoError(t, keeper.Close(c.ctx))
	late := c.open(c.nodes["r2-s1"].addr, client.Controller{Name: "late", Pool: "pool", Capacity: 100})
	for range 7 {
		late.awaitPush()
	}
	require.Len(t, heir.Leases(), 5)
}

func TestHandoffInvitesAControllerThatTheCellDoesNotKnow(t *testing.T) {
	c := newCluster(t)
	owner := c.open(c.nodes["r0-s1"].addr, client.Controller{Name: "owner"})
	for to, site := range map[string]string{"next@r2-s1": "r2-s1", "neighbour": "r0-s1"} {
		name, _, _ := strings.Cut(to, "@")
		next := c.open(c.nodes[site].addr, client.Controller{Name: name})
		require.NoError(t, owner.hold("east/"+name, "passed").Handoff(c.ctx, to))
		value, _ := next.awaitPush().Value()
		require.Equal(t, "passed", string(value))
	}
}

func TestPreparedHandoffNeedsNoInvitation(t *testing.T) {
	c := newCluster(t)
	lease := c.open(c.nodes["r0-s1"].addr, client.Controller{Name: "owner"}).hold("east/a", "value")
	require.ErrorIs(t, lease.PrepareHandoff(c.ctx, "nobody@r2-s1"), client.ErrRefused)
	require.ErrorIs(t, lease.PrepareHandoff(c.ctx, "next@"), client.ErrInvalid)

	next := c.open(c.nodes["r2-s1"].addr, client.Controller{Name: "next"})
	// No invitation finds a bare name at a third site, so only the cell's own knowledge can.
	require.ErrorIs(t, lease.Handoff(c.ctx, "next"), client.ErrRefused)
	writeThrough(t, lease, func() { assert.NoError(t, lease.PrepareHandoff(c.ctx, "next@r2-s1")) })
	require.NoError(t, lease.Handoff(c.ctx, "next"))
	require.Greater(t, next.awaitPush().Fence(), lease.Fence())
}

// writeThrough pipelines writes to a lease while a disturbance runs, and requires each to apply once.
func writeThrough(t *testing.T, lease *client.Lease, disturb func()) {
	_, version := lease.Value()
	var disturbing, writing sync.WaitGroup
	over := make(chan struct{})
	disturbing.Go(func() {
		defer close(over)
		disturb()
	})
	for running := true; running; {
		version++
		want := version
		writing.Add(1)
		lease.PutAsync([]byte("value"), func(got uint64, err error) {
			defer writing.Done()
			assert.NoError(t, err)
			assert.Equal(t, want, got)
		})
		select {
		case <-over:
			running = false
		case <-time.After(2 * time.Millisecond):
		}
	}
	writing.Wait()
	disturbing.Wait()
}

func TestSessionMovesOffANodeThatStops(t *testing.T) {
	c := newCluster(t)
	owner := c.open(c.nodes["r0-s1"].addr, client.Controller{Name: "owner"})
	lease := owner.hold("east/a", "value")
	writeThrough(t, lease, func() {
		c.nodes["r0-s1"].Leave(c.ctx)
		c.nodes["r0-s1"].stop()
	})
	require.NoError(t, c.ctx.Err(), "the client never left")
	stopped := lease.Deadline()
	require.Eventually(t, func() bool { return lease.Deadline().After(stopped) }, patience, 10*time.Millisecond)

	// It is still found under its own site's name.
	other := c.open(c.nodes["r1-s1"].addr, client.Controller{Name: "other"})
	require.NoError(t, other.hold("west/a", "value").Handoff(c.ctx, "owner@r0-s1"))
	require.Equal(t, "west/a", owner.awaitPush().Key())
}

func TestAStoppingNodeRenewsASessionUntilItHasMoved(t *testing.T) {
	c := newCluster(t)
	api := c.api("r0-s1", auth.Anyone)
	opened, err := api.OpenSession(c.ctx, &kestrelv1.OpenSessionRequest{Name: "owner"})
	require.NoError(t, err)
	left, sequence := make(chan struct{}), uint64(0)
	renewedAt := time.Now()
	// waits renews, and reports whether the node has yet to leave.
	waits := func() bool {
		select {
		case <-left:
			return false
		default:
		}
		sequence++
		renewedAt = time.Now()
		_, err := api.Renew(c.ctx, &kestrelv1.RenewRequest{Session: opened.Session, Sequence: sequence})
		require.NoError(t, err)
		return true
	}
	go func() {
		defer close(left)
		c.nodes["r0-s1"].Leave(c.ctx)
	}()
	beat := time.Tick(20 * time.Millisecond)
	for range 10 {
		<-beat
		require.True(t, waits() || time.Since(renewedAt) > time.Second, "the node has left a session that renews")
	}
	_, err = api.OpenSession(c.ctx, &kestrelv1.OpenSessionRequest{Session: opened.Session, Name: "owner", Guest: true, Parting: true})
	require.NoError(t, err)
	for waits() {
		<-beat
	}
	require.NoError(t, c.ctx.Err())
}

func TestAStoppingNodeSendsNobodyAwayWhileAnotherMayYetRenew(t *testing.T) {
	c := newCluster(t)
	api := c.api("r0-s1", auth.Anyone)
	prompt, err := api.OpenSession(c.ctx, &kestrelv1.OpenSessionRequest{Name: "prompt"})
	require.NoError(t, err)
	late, err := api.OpenSession(c.ctx, &kestrelv1.OpenSessionRequest{Name: "late"})
	require.NoError(t, err)
	renewedAt := time.Now()
	_, err = api.Renew(c.ctx, &kestrelv1.RenewRequest{Session: late.Session, Sequence: 1})
	require.NoError(t, err)
	go c.nodes["r0-s1"].Leave(c.ctx)
	beat := time.Tick(20 * time.Millisecond)
	var response *kestrelv1.RenewResponse
	for sequence := uint64(1); len(response.GetMoveTo()) == 0; sequence++ {
		<-beat
		response, err = api.Renew(c.ctx, &kestrelv1.RenewRequest{Session: prompt.Session, Sequence: sequence})
		require.NoError(t, err)
	}
	require.GreaterOrEqual(t, time.Since(renewedAt), time.Second)
}

func TestAStoppingNodeSendsItsSessionsAwayAFewAtATime(t *testing.T) {
	const sessions, atATime = 50, 32
	c := newCluster(t)
	api := c.api("r0-s1", auth.Anyone)
	var tokens []string
	for i := range sessions {
		tokens = append(tokens, c.session(api, fmt.Sprint("owner", i)))
	}
	sequence := uint64(0)
	renewAll := func() (sentAway int) {
		sequence++
		for _, token := range tokens {
			response, err := api.Renew(c.ctx, &kestrelv1.RenewRequest{Session: token, Sequence: sequence})
			require.NoError(t, err)
			if len(response.MoveTo) > 0 {
				sentAway++
			}
		}
		return sentAway
	}
	began := time.Now()
	renewAll()
	go c.nodes["r0-s1"].SendAway(c.ctx)
	// None moves, so a turn passes on only after a second's silence, or when the node gives up.
	beat := time.Tick(20 * time.Millisecond)
	for renewAll() <= atATime {
		<-beat
	}
	require.GreaterOrEqual(t, time.Since(began), time.Second)
	for renewAll() < sessions {
		<-beat
	}
}

func TestWritesRideOutTheLeadersDeath(t *testing.T) {
	c := newCluster(t)
	lease := c.open(c.nodes["r1-s1"].addr, client.Controller{Name: "owner"}).hold("east/a", "value")
	writeThrough(t, lease, func() {
		c.nodes["r0-s0"].stop()
		time.Sleep(limits.RenewalPeriod)
	})
}

func TestLeasesAndQueuesFollowAMovingHome(t *testing.T) {
	c := newCluster(t)
	owner := c.open(c.nodes["r0-s1"].addr, client.Controller{Name: "owner"})
	waiter := c.open(c.nodes["r1-s1"].addr, client.Controller{Name: "waiter"})
	lease := owner.hold("east/a", "value")
	granted := make(chan *client.Lease, 1)
	go func() {
		next, err := waiter.Acquire(c.ctx, "east/a")
		assert.NoError(t, err)
		granted <- next
	}()
	require.Eventually(t, func() bool {
		record, err := owner.client.Get(c.ctx, "east/a")
		return err == nil && len(record.Queue) == 1
	}, patience, 10*time.Millisecond)

	writeThrough(t, lease, func() {
		c.move("east", east, west, 1, func() { time.Sleep(limits.RenewalPeriod) })
		time.Sleep(limits.RenewalPeriod)
	})
	moved := lease.Deadline()
	require.Eventually(t, func() bool { return lease.Deadline().After(moved) }, patience, 10*time.Millisecond)
	value, _ := lease.Value()
	require.Equal(t, "value", string(value))
	location, err := waiter.client.Locate(c.ctx, "east/a")
	require.NoError(t, err)
	require.Equal(t, west.String(), location.Cell)
	require.NoError(t, lease.Release(c.ctx))
	require.Greater(t, (<-granted).Fence(), lease.Fence())
}

func TestDrainPassesRecordsToThePool(t *testing.T) {
	c := newCluster(t)
	owner := c.open(c.nodes["r0-s1"].addr, client.Controller{Name: "owner", Pool: "pool", Capacity: 10})
	heir := c.open(c.nodes["r1-s1"].addr, client.Controller{Name: "heir", Pool: "pool", Capacity: 10})
	require.NoError(t, heir.WaitStandby(c.ctx))
	owner.hold("east/a", "value")
	owner.hold("west/a", "value")
	require.NoError(t, heir.client.Drain(c.ctx, client.Controllers{Site: "r0-s1"}))
	heir.awaitPush()
	heir.awaitPush()
	require.Empty(t, owner.Leases())
}

func TestASessionThatNamesNoTTLHasTheFleets(t *testing.T) {
	const fleets, own = 9 * time.Second, 4 * time.Second
	c := newClusterWith(t, topology.Settings{TTL: fleets})
	library, err := client.Dial([]string{c.nodes["r0-s1"].addr})
	require.NoError(t, err)
	defer library.Close()
	for named, ttl := range map[time.Duration]time.Duration{0: fleets, own: own} {
		session, err := library.Open(c.ctx, client.Controller{Name: "owner", TTL: named})
		require.NoError(t, err)
		lease, err := session.TryAcquire(c.ctx, fmt.Sprint("east/", ttl))
		require.NoError(t, err)
		require.Eventually(t, func() bool { return time.Until(lease.Deadline()) > ttl*3/4 }, patience, time.Millisecond)
		require.Less(t, time.Until(lease.Deadline()), ttl)
	}
}
