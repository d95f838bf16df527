package mapcache

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/net/transport"
	"example.com/kestrel/internal/net/transport/transporttest"
	"example.com/kestrel/internal/wire"
)

var quiet = slog.New(slog.DiscardHandler)

func TestNoSiteHasManyNeighbours(t *testing.T) {
	for _, sizes := range [][]int{{1, 1, 1}, {200, 1, 3, 40}, slices.Repeat([]int{200}, 15)} {
		fleet := topologytest.Fleet(sizes, func(int, int) time.Duration { return 0 })
		links := map[string][]string{}
		for site := range fleet.Sites() {
			for _, other := range neighbours(fleet, site.Name) {
				links[site.Name], links[other] = append(links[site.Name], other), append(links[other], site.Name)
			}
		}
		// With r0 dark, news must still reach every other site in a few hops.
		hops, queue := map[string]int{"r1-s0": 0}, []string{"r1-s0"}
		for ; len(queue) > 0; queue = queue[1:] {
			for _, next := range links[queue[0]] {
				if _, seen := hops[next]; !seen && fleet.RegionOf(next) != "r0" {
					hops[next], queue = hops[queue[0]]+1, append(queue, next)
				}
			}
		}
		for site := range fleet.Sites() {
			if hop, reached := hops[site.Name]; site.Region != "r0" && (!reached || hop > 12) || len(links[site.Name]) > 16 {
				t.Fatalf("%v: %s has %d links, and is reached (%v) in %d hops", sizes, site.Name, len(links[site.Name]), reached, hop)
			}
		}
	}
}

func TestMapsSpreadPastADarkRegionAndAreSaved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := topologytest.Reference(4, 10)
		founding := directory.Founding(fleet)
		hub := transporttest.NewHub()
		defer hub.Close()
		var dark atomic.Bool
		var transfers atomic.Int64
		dark.Store(true)
		hub.Drop(func(m transporttest.Message) bool {
			if message := (&wire.DirectoryMessage{}); message.UnmarshalVT(m.Payload) == nil && message.Swap == 0 && len(message.Maps)+len(message.Patches) > 0 {
				transfers.Add(1)
			}
			return dark.Load() && (fleet.RegionOf(m.From) == "r0") != (fleet.RegionOf(m.To) == "r0")
		})
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		caches, dirs := map[string]*Cache{}, map[string]string{}
		for site := range fleet.Sites() {
			dirs[site.Name] = t.TempDir()
			start := founding
			if site.Name == "r3-s9" {
				start = nil // It joined later.
			}
			cache, err := Open(dirs[site.Name], "id", start, quiet)
			if err != nil {
				t.Fatal(err)
			}
			network := hub.Join(site.Name)
			gossip := NewGossip(site.Name, network, cache, func() *topology.Topology { return fleet })
			network.Handle(transport.KindDirectory, func(from string, payload []byte) {
				if message := (&wire.DirectoryMessage{}); message.UnmarshalVT(payload) == nil {
					gossip.Receive(from, message)
				}
			})
			caches[site.Name] = cache
			running.Go(func() { gossip.Run(ctx, quiet) })
		}
		current := func() (count int) {
			for _, cache := range caches {
				if atlas := cache.Atlas(); atlas.Complete() && atlas.Map(group.Region(1)).Version == 2 {
					count++
				}
			}
			return count
		}
		time.Sleep(5 * time.Second)
		newer := proto.CloneOf(founding[1])
		newer.Version++
		caches["r1-s4"].Learn(newer)
		if time.Sleep(time.Second); current() != 30 {
			t.Errorf("%d of the 30 sites outside the dark region have the map", current())
		}
		dark.Store(false)
		if time.Sleep(2 * comparePeriod); current() != 40 || transfers.Load() > 45 {
			t.Errorf("%d of 40 sites have the map, after %d transfers", current(), transfers.Load())
		}
		stop()
		running.Wait()
		if cache, err := Open(dirs["r0-s3"], "id", founding, quiet); err != nil || cache.Atlas().Map(group.Region(1)).Version != 2 {
			t.Errorf("the map was not saved: %v", err)
		}
	})
}
