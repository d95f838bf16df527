package mapcache

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/net/pki"
	"example.com/kestrel/internal/net/transport"
	"example.com/kestrel/internal/net/transport/transporttest"
	"example.com/kestrel/internal/wire"
)

func TestRevocationsSpreadPastADarkRegionAndReachEachSiteAboutOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet, hub := topologytest.Reference(4, 10), transporttest.NewHub()
		defer hub.Close()
		var dark atomic.Bool
		dark.Store(true)
		hub.Drop(func(m transporttest.Message) bool {
			return dark.Load() && (fleet.RegionOf(m.From) == "r0") != (fleet.RegionOf(m.To) == "r0")
		})
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		defer running.Wait()
		defer stop()
		var transfers atomic.Int64
		sites := map[string]*Revocations{}
		for site := range fleet.Sites() {
			cache, err := Open(t.TempDir(), "id", directory.Founding(fleet), quiet)
			require.NoError(t, err)
			network := hub.Join(site.Name)
			gossip := NewGossip(site.Name, network, cache, func() *topology.Topology { return fleet })
			network.Handle(transport.KindDirectory, func(from string, payload []byte) {
				if message := (&wire.DirectoryMessage{}); message.UnmarshalVT(payload) == nil {
					gossip.Receive(from, message)
				}
				if len(gossip.Revocations.Offers) > 0 {
					transfers.Add(1)
					gossip.Revocations.Spread(&pki.Revocations{Version: 1, Encoded: <-gossip.Revocations.Offers})
				}
			})
			sites[site.Name] = gossip.Revocations
			running.Go(func() { gossip.Run(ctx, quiet) })
		}
		informed := func() (count int) {
			for _, site := range sites {
				if string(site.beyond(0)) == "list" {
					count++
				}
			}
			return count
		}
		time.Sleep(5 * time.Second)
		sites["r1-s4"].Spread(&pki.Revocations{Version: 1, Encoded: []byte("list")})
		time.Sleep(time.Second)
		require.Equal(t, 30, informed())
		dark.Store(false)
		time.Sleep(deafAfter)
		require.Equal(t, 40, informed())
		time.Sleep(2 * strangerPeriod)
		require.LessOrEqual(t, transfers.Load(), int64(45))
	})
}
