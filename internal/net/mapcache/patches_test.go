package mapcache

import (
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

func TestOnlyASiteThatNoPatchFitsGetsAWholeMap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const odd, absent = "r1-s3", "r2-s5"
		fleet, region, hub := topologytest.Reference(3, 10), group.Region(1), transporttest.NewHub()
		t.Cleanup(hub.Close)
		var away atomic.Bool
		away.Store(true)
		hub.Drop(func(m transporttest.Message) bool { return away.Load() && (m.From == absent || m.To == absent) })
		caches, wholeMaps := map[string]*Cache{}, make(chan string, 1000)
		for site := range fleet.Sites() {
			founding := directory.Founding(fleet)
			if site.Name == odd {
				directory.Atlas(founding).Map(region).Sites[0].Weight++
			}
			cache, err := Open(t.TempDir(), "id", founding, quiet)
			require.NoError(t, err)
			network := hub.Join(site.Name)
			gossip := NewGossip(site.Name, network, cache, func() *topology.Topology { return fleet })
			network.Handle(transport.KindDirectory, func(from string, payload []byte) {
				message := &wire.DirectoryMessage{}
				if message.UnmarshalVT(payload) == nil && len(message.Maps) > 0 {
					wholeMaps <- site.Name
				}
				gossip.Receive(from, message)
			})
			caches[site.Name] = cache
			stopped := make(chan struct{})
			t.Cleanup(func() { <-stopped })
			go func() {
				gossip.Run(t.Context(), quiet)
				close(stopped)
			}()
		}
		// A starting node swaps whole maps with a stranger.
		time.Sleep(time.Second)
		leader := caches["r0-s4"]
		for range 2 * keptPatches {
			next := proto.CloneOf(leader.Atlas().Map(region))
			next.Version++
			next.Quorums[0].MembersIndex++
			leader.Learn(next)
			time.Sleep(250 * time.Millisecond)
		}
		away.Store(false)
		time.Sleep(3 * comparePeriod)
		for site, cache := range caches {
			require.True(t, proto.Equal(leader.Atlas().Map(region), cache.Atlas().Map(region)), site)
		}
		var receivers []string
		for len(wholeMaps) > 0 {
			receivers = append(receivers, <-wholeMaps)
		}
		require.Subset(t, receivers, []string{odd, absent})
		require.Equal(t, odd, receivers[0])
		require.Less(t, len(receivers), 10, "of %d changes at %d sites", 2*keptPatches, len(caches))
	})
}
