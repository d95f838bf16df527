package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/net/auth"
	"example.com/kestrel/internal/shared/limits"
)

func TestATenantFindsItsHeirAmongAnothersInThePool(t *testing.T) {
	c := newCluster(t)
	tenant := func(site, name string) string {
		return c.addrFor(site, auth.Identity{Role: auth.RoleController, Name: name, Prefixes: []string{"*/" + name}})
	}
	crowd := tenant("r2-s1", "a")
	for i := range 12 {
		require.NoError(t, c.open(crowd, client.Controller{Name: fmt.Sprint("a", i), Pool: "pool", Capacity: 100}).WaitStandby(c.ctx))
	}
	heir := c.open(tenant("r2-s1", "b"), client.Controller{Name: "heir", Pool: "pool", Capacity: 100})
	owner := c.open(tenant("r0-s1", "b"), client.Controller{Name: "owner", Pool: "pool", TTL: limits.DefaultTTL})
	owner.hold("east/b", "value")
	owner.client.Close()
	require.Equal(t, "east/b", heir.awaitPush().Key())
}

func TestADrainPassesOverAnotherTenantsControllerOfTheName(t *testing.T) {
	c := newCluster(t)
	tenant := func(name string) string {
		return c.addrFor("r0-s1", auth.Identity{Role: auth.RoleController, Name: name, Prefixes: []string{"*/" + name}})
	}
	old := c.open(tenant("a"), client.Controller{Name: "old", Pool: "a"})
	old.hold("east/a", "value")
	next := c.open(tenant("a"), client.Controller{Name: "next", Pool: "a"})
	c.open(tenant("b"), client.Controller{Name: "next", Pool: "b"})
	require.NoError(t, old.DrainTo(c.ctx, "next"))
	require.Equal(t, "east/a", next.awaitPush().Key())
}

func TestARecordFailsBackToAControllerWithoutCapacity(t *testing.T) {
	c := newCluster(t)
	origin := client.Controller{Name: "owner", Pool: "pool", Failback: true, TTL: limits.DefaultTTL}
	heir := c.open(c.nodes["r2-s1"].addr, client.Controller{Name: "heir", Pool: "pool", Capacity: 10})
	owner := c.open(c.nodes["r0-s1"].addr, origin)
	owner.hold("west/a", "value")
	owner.client.Close()
	require.Equal(t, "west/a", heir.awaitPush().Key())
	require.Equal(t, "west/a", c.open(c.nodes["r0-s1"].addr, origin).awaitPush().Key())
}

func TestAStandbyRegainsTheRoomOfARecordThatGoesJustAfterAMove(t *testing.T) {
	c := newCluster(t)
	var heirs, later []*controller
	var inherited []*client.Lease
	for i := range 6 {
		pool := fmt.Sprint("pool", i)
		owner := func(key string) *controller {
			k := c.open(c.nodes["r0-s1"].addr, client.Controller{Name: key[:3] + pool, Pool: pool, TTL: 4 * time.Second})
			k.hold(key+pool, "value")
			return k
		}
		first, second := owner("east/"), owner("far/")
		heir := c.open(c.nodes["r2-s1"].addr, client.Controller{Name: "heir" + pool, Pool: pool, Capacity: 1})
		require.NoError(t, first.Close(c.ctx))
		heirs, later, inherited = append(heirs, heir), append(later, second), append(inherited, heir.awaitPush())
	}
	time.Sleep(3 * time.Second)
	c.move("east", east, west, 1, func() {})
	for _, lease := range inherited {
		require.NoError(t, lease.Delete(c.ctx))
		time.Sleep(50 * time.Millisecond)
	}
	for _, owner := range later {
		owner.client.Close()
	}
	for _, heir := range heirs {
		require.Contains(t, heir.awaitPush().Key(), "far/")
	}
}
