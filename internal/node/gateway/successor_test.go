package gateway_test

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/net/auth"
	"example.com/kestrel/internal/shared/limits"
)

// ownAtNeighbour has a session of r0-s1, which r0-s0 serves, hold a record.
func (c *cluster) ownAtNeighbour(key string) (neighbour kestrelv1.OwnershipClient, session string, fence uint64) {
	neighbour = c.api("r0-s0", auth.Anyone)
	opened, err := neighbour.OpenSession(c.ctx, &kestrelv1.OpenSessionRequest{
		Name: "meter", Site: "r0-s1", Pool: "pool", TtlMs: uint32(limits.MaximumTTL.Milliseconds()),
	})
	require.NoError(c.t, err)
	acquired, err := neighbour.Acquire(c.ctx, &kestrelv1.AcquireRequest{Session: opened.Session, Key: key})
	require.NoError(c.t, err)
	return neighbour, opened.Session, acquired.Grant.Fence
}

func TestASessionThatIsAtANeighbourFindsItsSuccessorAtItsOwnSite(t *testing.T) {
	for name, drain := range map[string]*kestrelv1.DrainRequest{"close": nil, "drain": {}, "drain to": {To: "meter"}} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			neighbour, session, fence := c.ownAtNeighbour("east/a")
			// Without a capacity, it can get the record only as a successor.
			upgraded := c.open(c.nodes["r0-s1"].addr, client.Controller{Name: "meter", Pool: "pool", Failback: true})
			if drain != nil {
				events, err := neighbour.Events(c.ctx, &kestrelv1.EventsRequest{Session: session})
				require.NoError(t, err)
				drain.Session = session
				_, err = neighbour.Drain(c.ctx, drain)
				require.NoError(t, err)
				for page := (*kestrelv1.EventsResponse)(nil); len(page.GetEvents()) == 0; {
					page, err = events.Recv()
					require.NoError(t, err)
				}
				_, err = neighbour.Release(c.ctx, &kestrelv1.ReleaseRequest{Session: session, Key: "east/a", Fence: fence, ToPool: true})
				require.NoError(t, err)
			} else {
				_, err := neighbour.CloseSession(c.ctx, &kestrelv1.CloseSessionRequest{Session: session})
				require.NoError(t, err)
			}
			require.Equal(t, "east/a", upgraded.awaitPush().Key())
		})
	}
}

func TestASessionClosesAtANeighbourThoughItsOwnNodeIsGone(t *testing.T) {
	c := newCluster(t)
	heir := c.open(c.nodes["r0-s0"].addr, client.Controller{Name: "heir", Pool: "pool", Capacity: 10})
	require.NoError(t, heir.WaitStandby(c.ctx))
	neighbour, session, _ := c.ownAtNeighbour("east/a")
	c.nodes["r0-s1"].stop()
	_, err := neighbour.CloseSession(c.ctx, &kestrelv1.CloseSessionRequest{Session: session})
	require.NoError(t, err)
	require.Equal(t, "east/a", heir.awaitPush().Key())
}

// openAway opens a session through a client whose first node, that of r0-s1, does not answer yet.
func (c *cluster) openAway(spec client.Controller) *client.Session {
	return c.openAwayFrom(c.nodes["r0-s1"].addr, spec)
}

func (c *cluster) openAwayFrom(first string, spec client.Controller) *client.Session {
	library, err := client.Dial([]string{first, c.nodes["r0-s0"].addr}, client.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		if addr == first {
			return nil, net.ErrClosed
		}
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}))
	require.NoError(c.t, err)
	c.t.Cleanup(func() { library.Close() })
	spec.TTL = limits.MaximumTTL
	session, err := library.Open(c.ctx, spec)
	require.NoError(c.t, err)
	require.Equal(c.t, "r0-s0", session.Site())
	return session
}

func TestASessionThatOpensAtANeighbourTakesItsPredecessorsPlace(t *testing.T) {
	c := newCluster(t)
	meter := client.Controller{Name: "meter", Pool: "pool", Failback: true}
	earlier := c.open(c.nodes["r0-s1"].addr, meter)
	earlier.hold("east/a", "value")
	require.NoError(t, earlier.Close(c.ctx))

	away := c.openAway(meter)
	require.Eventually(t, func() bool { return len(away.Leases()) == 1 }, patience, 10*time.Millisecond, "the record has not failed back")

	// Without a capacity or a failback of its own, it can get a further record only as a successor.
	plain := c.openAway(client.Controller{Name: "gauge", Pool: "pool"})
	_, err := plain.TryAcquire(c.ctx, "east/b")
	require.NoError(t, err)
	upgraded := c.open(c.nodes["r0-s1"].addr, client.Controller{Name: "gauge", Pool: "pool", Failback: true})
	require.NoError(t, plain.Close(c.ctx))
	require.Equal(t, "east/b", upgraded.awaitPush().Key())
}

func TestTheNeighboursNamesakeDoesNotTakeThePlaceOfASessionThatOpenedThere(t *testing.T) {
	keys := []string{"east/a", "east/b", "east/c"}
	for name, test := range map[string]struct {
		site  string
		next  client.Controller
		least int
	}{
		"an upgrade": {"r0-s1", client.Controller{Name: "meter", Pool: "pool", Capacity: 1}, len(keys)},
		// The namesake is then the site's only heir, and the pool gets what it has no room for.
		"no successor": {"r1-s0", client.Controller{Name: "spare", Pool: "pool", Capacity: 10}, len(keys) - 1},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			namesake := c.open(c.nodes["r0-s0"].addr, client.Controller{Name: "meter", Pool: "pool", Capacity: 1})
			require.NoError(t, namesake.WaitStandby(c.ctx))
			away := c.openAway(client.Controller{Name: "meter", Pool: "pool"})
			for _, key := range keys {
				_, err := away.TryAcquire(c.ctx, key)
				require.NoError(t, err)
			}
			next := c.open(c.nodes[test.site].addr, test.next)
			require.NoError(t, next.WaitStandby(c.ctx))
			require.NoError(t, away.Close(c.ctx))
			require.Eventually(t, func() bool { return len(next.Leases())+len(namesake.Leases()) == len(keys) }, patience, 10*time.Millisecond)
			require.GreaterOrEqual(t, len(next.Leases()), test.least)
		})
	}
}

// Both sessions open at r0-s0. The old one's site is in no topology any more, and the new one knows only its address.
func TestAnUpgradeFindsItsSuccessorAfterItsSiteHasBeenRetired(t *testing.T) {
	const retired = "retired.example:7401"
	c := newCluster(t)
	api, ttl := c.api("r0-s0", auth.Anyone), uint32(limits.MaximumTTL.Milliseconds())
	old := &kestrelv1.OpenSessionRequest{Session: "a token of sixteen bytes", Name: "meter", Pool: "pool", TtlMs: ttl, Site: "gone", OwnAddress: retired}
	_, err := api.OpenSession(c.ctx, old)
	require.NoError(t, err)
	keys := []string{"east/a", "east/b", "east/c"}
	for _, key := range keys {
		_, err = api.Acquire(c.ctx, &kestrelv1.AcquireRequest{Session: old.Session, Key: key})
		require.NoError(t, err)
	}
	meter := client.Controller{Name: "meter", Pool: "pool", Capacity: 1}
	upgraded := c.openAwayFrom(retired, meter)
	namesake := c.open(c.nodes["r0-s0"].addr, meter)
	require.NoError(t, namesake.WaitStandby(c.ctx))
	_, err = api.CloseSession(c.ctx, &kestrelv1.CloseSessionRequest{Session: old.Session})
	require.NoError(t, err)
	require.Eventually(t, func() bool { return len(upgraded.Leases()) == len(keys) }, patience, 10*time.Millisecond)
}

// A library before 0.6.0 does not send the address as it changes nodes.
func TestASessionThatLosesItsRetiredSitesAddressOnTheWayFindsItsSuccessor(t *testing.T) {
	const retired = "retired.example:7401"
	c := newCluster(t)
	first, second := c.api("r1-s1", auth.Anyone), c.api("r0-s0", auth.Anyone)
	old := &kestrelv1.OpenSessionRequest{Session: "a token of sixteen bytes", Name: "meter", Pool: "pool", TtlMs: 10_000, Site: "gone", OwnAddress: retired}
	// Without a capacity, it can get the record only as a successor.
	upgraded := c.openAwayFrom(retired, client.Controller{Name: "meter", Pool: "pool", Failback: true})
	_, err := first.OpenSession(c.ctx, old)
	require.NoError(t, err)
	acquired, err := first.Acquire(c.ctx, &kestrelv1.AcquireRequest{Session: old.Session, Key: "east/a", RequestId: 1})
	require.NoError(t, err)
	old.OwnAddress, old.Cursors = "", []*kestrelv1.Cursor{acquired.Cursor}
	_, err = second.OpenSession(c.ctx, old)
	require.NoError(t, err)
	_, err = second.Renew(c.ctx, &kestrelv1.RenewRequest{Session: old.Session, Sequence: 1})
	require.NoError(t, err)
	// The cell answers this after the renewal's attach.
	_, err = second.Put(c.ctx, &kestrelv1.PutRequest{Key: "east/a", Fence: acquired.Grant.Fence})
	require.NoError(t, err)
	_, err = second.CloseSession(c.ctx, &kestrelv1.CloseSessionRequest{Session: old.Session})
	require.NoError(t, err)
	require.Eventually(t, func() bool { return len(upgraded.Leases()) == 1 }, patience, 10*time.Millisecond)
}

func TestASessionAtItsOwnSiteFindsItsSuccessorAtANeighbour(t *testing.T) {
	c := newCluster(t)
	old := c.open(c.nodes["r0-s1"].addr, client.Controller{Name: "meter", Pool: "pool"})
	old.hold("east/a", "value")
	// Without a capacity, it can get the record only as a successor.
	away := c.openAway(client.Controller{Name: "meter", Pool: "pool", Failback: true})
	require.NoError(t, old.Close(c.ctx))
	require.Eventually(t, func() bool { return len(away.Leases()) == 1 }, patience, 10*time.Millisecond)
}
