package mapcache

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/net/transport"
	"example.com/kestrel/internal/net/transport/transporttest"
	"example.com/kestrel/internal/wire"
)

func TestVotersThatKeepChangingCostANodeLittleAndDelayNoOtherNews(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const regions, seconds = 8, 30
		fleet, hub := topologytest.Fleet(slices.Repeat([]int{20}, regions), func(int, int) time.Duration { return 0 }), transporttest.NewHub()
		t.Cleanup(hub.Close)
		var running sync.WaitGroup
		var messages, overTCP atomic.Int64
		hub.Drop(func(m transporttest.Message) bool {
			if messages.Add(1); m.Lane == transport.LaneBulk {
				overTCP.Add(1)
			}
			return false
		})
		var caches []*Cache
		founding := directory.Founding(fleet)
		for site := range fleet.Sites() {
			cache, err := Open(t.TempDir(), "id", founding, quiet)
			require.NoError(t, err)
			network := hub.Join(site.Name)
			gossip := NewGossip(site.Name, network, cache, func() *topology.Topology { return fleet })
			network.Handle(transport.KindDirectory, func(from string, payload []byte) {
				if message := (&wire.DirectoryMessage{}); message.UnmarshalVT(payload) == nil {
					gossip.Receive(from, message)
				}
			})
			caches = append(caches, cache)
			running.Go(func() { gossip.Run(t.Context(), quiet) })
		}
		t.Cleanup(running.Wait)
		change := func(region int, edit func(*wire.Map)) *wire.Map {
			leader := caches[region*len(caches)/regions]
			next := proto.CloneOf(leader.Atlas().Map(group.Region(region + 1)))
			next.Version++
			edit(next)
			leader.Learn(next)
			return next
		}
		lacking := func(m *wire.Map) (count int) {
			for _, cache := range caches {
				if cache.Atlas().Map(group.ID(m.Group)).Version < m.Version {
					count++
				}
			}
			return count
		}
		churn := func(seconds int) (first *wire.Map) {
			for i := range seconds * regions {
				if next := change(i%regions, func(m *wire.Map) { m.Quorums[0].MembersIndex++ }); i == 0 {
					first = next
				}
				time.Sleep(time.Second / regions)
			}
			return first
		}

		churn(10)
		messages.Store(0)
		overTCP.Store(0)
		churn(seconds)
		each := float64(len(caches) * seconds)
		t.Logf("a node sent %.1f messages a second, %.2f of them over TCP", float64(messages.Load())/each, float64(overTCP.Load())/each)
		require.Less(t, float64(messages.Load())/each, 20.0)

		require.Zero(t, lacking(churn(8)), "sites that lack a change of voters")
		weighted := change(0, func(m *wire.Map) { m.Sites[0].Weight++ })
		churn(2)
		require.Zero(t, lacking(weighted), "sites that lack a change to a site")
	})
}
