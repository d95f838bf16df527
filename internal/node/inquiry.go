package node

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/shared/sleep"
	"example.com/kestrel/internal/wire"
)

const (
	// inquiryPatience ends an inquiry, since sites that have just been added to the file may not exist yet.
	// It leaves the longest TTL its time within the 15 s of a failover.
	inquiryPatience = 5 * time.Second
	inquiryPause    = 50 * time.Millisecond
	// An inquiry asks so many sites at once.
	inquiryWidth = 8
)

// An inquiry is for a node whose maps make it the only voter of a group, and that knows of other sites. Its disk may
// be from before the cluster grew, and then only those sites can tell. So it asks them, at the addresses of the topology file if the maps lack
// some, and until then such a replica leads only if its mark proves it current.

// beginInquiry comes before the replicas start.
func (n *Node) beginInquiry() {
	atlas := n.Maps.Atlas()
	others := n.origin.file.SiteCount() > 1 || atlas.Complete() && atlas.Topology(n.origin.file).SiteCount() > 1
	n.inquiring.Store(others && n.unattested(atlas, nil))
	n.inquired = make(chan struct{}, 1)
}

// unattested reports whether an atlas makes the site the only voter of a group that it does not lead.
func (n *Node) unattested(atlas directory.Atlas, replicas []*wire.ReplicaStatus) bool {
	return slices.ContainsFunc(atlas.Groups(), func(placed directory.Placed) bool {
		return !placed.Creating && slices.Equal(placed.Voters, []string{n.Site.Name}) &&
			!slices.ContainsFunc(replicas, func(status *wire.ReplicaStatus) bool { return status.Group == placed.Group && status.Leading })
	})
}

// inquire swaps maps until they name other voters, or the replicas lead, or every site has answered. One answer
// is not enough, since that site may have lost its disk too.
func (n *Node) inquire(ctx context.Context) error {
	if !n.inquiring.Load() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, inquiryPatience)
	sites := slices.DeleteFunc(slices.Collect(n.Topology().Sites()), func(site topology.Site) bool { return site.Name == n.Site.Name })
	rand.Shuffle(len(sites), func(i, j int) { sites[i], sites[j] = sites[j], sites[i] })
	unasked, answered := make(chan string, len(sites)), make(chan struct{}, len(sites))
	for _, site := range sites {
		unasked <- site.Name
	}
	var askers sync.WaitGroup
	for range inquiryWidth {
		askers.Go(func() {
			for live := true; live; live = sleep.For(ctx, inquiryPause) {
				select {
				case site := <-unasked:
					if n.Maps.Gossip.Swap(ctx, site) {
						answered <- struct{}{}
					} else {
						unasked <- site
					}
				default:
				}
			}
		})
	}
	for len(answered) < len(sites) && n.unattested(n.Maps.Atlas(), n.Host.Replicas()) {
		if !sleep.For(ctx, inquiryPause) {
			if errors.Is(ctx.Err(), context.DeadlineExceeded) {
				n.Log.Warn("not every site has answered; going by the disk, which makes this site the only voter", "silent", len(sites)-len(answered))
			}
			break
		}
	}
	stopping := errors.Is(ctx.Err(), context.Canceled)
	cancel()
	askers.Wait()
	if !stopping {
		n.Maps.Route()
		n.inquiring.Store(false)
		n.inquired <- struct{}{}
	}
	return nil
}
