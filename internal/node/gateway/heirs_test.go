package gateway_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/net/auth"
	"example.com/kestrel/internal/shared/limits"
)

var heirSeeds = flag.Uint64("heir-seeds", 4, "how many random pools TestEveryLotThatFitsAStandbyIsInherited tries")

// standby is a member of the pool, which may hold the keys of some tenants, or of all if it has none.
type standby struct {
	*controller
	capacity int
	tenants  []string
}

type lot struct {
	tenant string
	keys   []string
}

// The lease package tests this rule on a fake clock, with far more seeds. Here the surveyors, their teams,
// the offers and the library take part.
func TestEveryLotThatFitsAStandbyIsInherited(t *testing.T) {
	const promised = 15 * time.Second
	for seed := range *heirSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c, random := newLoneCluster(t), rand.New(rand.NewPCG(seed, 0))
			owner := c.open(c.nodes["r0-s1"].addr, client.Controller{
				Name: "owner", Pool: "pool", TTL: 3 * time.Second, Work: func(ctx context.Context, _ *client.Lease) { <-ctx.Done() },
			})
			lots := c.randomLots(random, owner)
			standbys := c.randomStandbys(random)
			// The last dies with the owner, and its offers stand until it expires.
			standbys[len(standbys)-1].client.Close()
			if standbys = standbys[:len(standbys)-1]; seed%2 == 0 {
				owner.client.Close()
			} else {
				go owner.Drain(c.ctx) //nolint:errcheck // It never ends if some lot fits nobody.
			}
			require.EventuallyWithT(t, func(t *assert.CollectT) { assertNoLotFits(t, lots, standbys) }, promised, 50*time.Millisecond)
		})
	}
}

var tenants = []string{"a", "b", "c"}

func (c *cluster) randomLots(random *rand.Rand, owner *controller) (lots []lot) {
	for i := range 4 + random.IntN(16) {
		l, home := lot{tenant: tenants[random.IntN(3)]}, []string{"east", "far", "west"}[random.IntN(3)]
		values := map[string][]byte{}
		for j := range max(1, random.IntN(20)-6) {
			l.keys = append(l.keys, fmt.Sprintf("%s/%s/%d/%d", home, l.tenant, i, j))
			values[l.keys[j]] = nil
		}
		_, err := owner.CreateBundle(c.ctx, fmt.Sprint(i), values)
		require.NoError(c.t, err)
		lots = append(lots, l)
	}
	return lots
}

func (c *cluster) randomStandbys(random *rand.Rand) (standbys []standby) {
	for i := range 3 + random.IntN(8) {
		s := standby{capacity: 1 + random.IntN(4<<random.IntN(5))}
		s.tenants = slices.DeleteFunc(slices.Clone(tenants), func(string) bool { return random.IntN(3) > 0 })
		who := auth.Identity{Role: auth.RoleController, Name: fmt.Sprint("standby", i)}
		for _, tenant := range s.tenants {
			who.Prefixes = append(who.Prefixes, limits.AnyHome+tenant+"/")
		}
		if len(s.tenants) == 0 {
			who.Role = auth.RoleOperator
		}
		addr := c.addrFor(fmt.Sprintf("r%d-s%d", random.IntN(3), random.IntN(2)), who)
		s.controller = c.open(addr, client.Controller{Name: who.Name, Pool: "pool", Capacity: s.capacity, TTL: 3 * time.Second})
		standbys = append(standbys, s)
	}
	for _, s := range standbys {
		require.NoError(c.t, s.WaitStandby(c.ctx))
	}
	return standbys
}

func assertNoLotFits(t assert.TestingT, lots []lot, standbys []standby) {
	held, free := map[string]bool{}, make([]int, len(standbys))
	for i, s := range standbys {
		leases := s.Leases()
		for _, lease := range leases {
			held[lease.Key()] = true
		}
		free[i] = s.capacity - len(leases)
		assert.GreaterOrEqual(t, free[i], 0, "standby %d is over its capacity", i)
	}
	for _, l := range lots {
		for i, s := range standbys {
			fits := len(l.keys) <= free[i] && (len(s.tenants) == 0 || slices.Contains(s.tenants, l.tenant))
			assert.False(t, fits && !held[l.keys[0]], "the %d records of %s fit standby %d, with room for %d", len(l.keys), l.keys[0], i, free[i])
		}
	}
}
