package server

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sync/atomic"
	"time"

	"example.com/kestrel/internal/config"
	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/control/probe"
	"example.com/kestrel/internal/control/steward"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/disk/mapfile"
	"example.com/kestrel/internal/net/mapcache"
	"example.com/kestrel/internal/net/transport"
	"example.com/kestrel/internal/process/meters"
	"example.com/kestrel/internal/wire"
)

const (
	// readyTimeout is how long a readiness check waits for the cell of the site's home.
	readyTimeout = 900 * time.Millisecond
	// addressPeriod is long enough for a group to hold a recovery election.
	addressPeriod = 10 * time.Second
)

// ReadFounding returns the maps that a site's cluster was founded with, or none if it joined later.
func ReadFounding(cfg *config.Config) ([]*wire.Map, error) {
	if cfg.Founding == "" {
		return nil, nil
	}
	maps, _, err := mapfile.Read(cfg.Founding, cfg.ClusterID)
	if err != nil {
		return nil, fmt.Errorf("founding: %w", err)
	}
	return maps, nil
}

// startMaps fills the route table and the topology from disk. It needs no other node.
func (n *Node) startMaps() error {
	founding, err := ReadFounding(n.Config)
	if err != nil {
		return err
	}
	cache, err := mapcache.Open(n.Config.DataDir, n.Config.ClusterID, founding, n.Log)
	if err != nil {
		return err
	}
	if err := n.membership.stampDisk(n.Log); err != nil {
		return err
	}
	news := cache.Watch()
	n.Maps = mapcache.NewClient(mapcache.NewGossip(n.Site.Name, n.Network, cache, n.Topology), n.Caller)
	n.origin = newOrigin(n.Topology(), n.Config.LeastVoters(n.Topology()), founding)
	n.genesis = steward.NewGenesis(n.Site.Name, n.Config.DataDir, n.membership.disk, founding)
	n.followMaps()
	n.warnIfGrown(founding)
	n.Go("maps", func(ctx context.Context) error {
		// Unconfirmed maps may have the only current addresses, or another fleet's. So they take turns
		// with the known ones, until the node has found its cluster.
		var known *topology.Topology
		for turn, turns := time.After(addressPeriod), 1; ; {
			select {
			case <-ctx.Done():
				return nil
			case <-news:
				n.followMaps()
			case <-turn:
				if atlas := n.Maps.Unconfirmed(); atlas != nil {
					if turn = time.After(addressPeriod); known == nil {
						known = n.Topology()
						n.takeTopology(atlas)
					} else {
						n.SetTopology(known)
						known = nil
					}
				} else {
					if !n.Maps.Gossip.Reached() {
						turn = time.After(addressPeriod)
					}
					n.tryFileAddresses(turns)
					turns++
				}
			}
		}
	})
	return nil
}

// warnIfGrown asks for the upgrade step of a cluster that an earlier release gave more voters than it was founded with.
func (n *Node) warnIfGrown(founding directory.Atlas) {
	founded, has := founding.Voters(), n.Maps.Atlas().Voters()
	if founded > 0 && max(founded, n.origin.leastVoters) < has {
		n.Log.Warn("the cluster has more voters than it was founded with: set voters in node.yaml, so that no disk from before can serve", "voters", has)
	}
}

func (n *Node) followMaps() {
	atlas := n.Maps.Atlas()
	n.membership.learn(atlas.Root().GetIncarnation())
	n.takeTopology(atlas)
	n.drained.Store(new(atlas.DrainedSites()))
	n.Maps.Route()
}

// tryFileAddresses has the addresses of the topology file take turns with those of the maps until some
// site has answered, since a node that was away, or has only its founding maps, may know none that is current.
func (n *Node) tryFileAddresses(turn int) {
	if turn%2 == 0 || n.Maps.Gossip.Reached() {
		n.takeTopology(n.Maps.Atlas())
		return
	}
	mapped := n.Topology()
	fleet := mapped.Edited(func(site *topology.Site) bool {
		if listed, found := n.origin.file.Site(site.Name); found {
			site.PeerAddr = listed.PeerAddr
		}
		return true
	})
	if !reflect.DeepEqual(fleet.Regions, mapped.Regions) {
		n.SetTopology(fleet)
		n.Log.Warn("no site answers at the addresses in the maps; trying those of the topology file")
	}
}

// takeTopology lets maps overrule the topology file, unless they are from before the site was added, or before the file.
func (n *Node) takeTopology(atlas directory.Atlas) {
	if site, _ := atlas.Site(n.Site.Name); site == nil || !atlas.Complete() {
		return
	}
	old, fleet := n.Topology(), n.origin.file
	if !n.origin.outgrown(atlas) {
		fleet = n.mapped.of(atlas, old)
	}
	if !sameTopology(fleet, old) {
		n.SetTopology(fleet)
		n.Log.Info("topology taken from the directory", "regions", len(fleet.Regions), "sites", fleet.SiteCount())
	}
}

func sameTopology(a, b *topology.Topology) bool {
	return a == b || a.Settings == b.Settings && reflect.DeepEqual(a.Regions, b.Regions)
}

// mappedFleet is the topology of the latest atlas. Most changes to a map are to voters, and leave it as it is.
type mappedFleet struct {
	atlas directory.Atlas
	fleet *topology.Topology
}

// of returns an atlas's topology, which is the one in use if they are alike.
func (m *mappedFleet) of(atlas directory.Atlas, inUse *topology.Topology) *topology.Topology {
	if m.fleet != inUse || !atlas.SameFleet(m.atlas) {
		if m.fleet = atlas.Topology(inUse); sameTopology(m.fleet, inUse) {
			m.fleet = inUse
		}
	}
	m.atlas = atlas
	return m.fleet
}

// startDirectory founds a new cluster's replicas, and starts the gossip of maps and the steward.
func (n *Node) startDirectory() error {
	gossip := n.Maps.Gossip
	n.Steward = steward.New(steward.Config{
		Site: n.Site.Name, Topology: n.Topology, Network: n.Network, Host: n.Host, Maps: n.Maps, Caller: n.Caller,
		Prober: probe.New(n.Network, n.Routes, n.Host.Replicas, transport.HasBBR()), Log: n.Log,
		Incarnation: func() uint64 { return n.membership.Cluster().Incarnation },
	})
	n.Steward.Prober.DiskSpace, n.Steward.Prober.Disk = n.Host.DiskSpace, n.membership.disk
	n.Steward.Prober.DiskUnbroken = n.membership.drewDisk
	n.Steward.Prober.Meters, n.Steward.Prober.Survey = meters.Read, n.Steward.Survey
	n.genesis.Attach(n.Steward)
	n.Metrics.MustRegister(n.Steward)
	n.Network.Handle(transport.KindDirectory, func(from string, payload []byte) {
		if message := (&wire.DirectoryMessage{}); message.UnmarshalVT(payload) == nil {
			gossip.Receive(from, message)
			n.Steward.Prober.Receive(from, message)
			n.Steward.Receive(from, message)
		}
	})
	n.Go("genesis", func(ctx context.Context) error { return n.genesis.Run(ctx, n.Steward, n.adopt) })
	n.Go("charters", func(ctx context.Context) error {
		n.Steward.WriteCharters(ctx)
		return nil
	})
	n.Go("incarnation", n.drawIncarnation)
	n.Go("map gossip", func(ctx context.Context) error { gossip.Run(ctx, n.Log); return nil })
	n.Go("steward", func(ctx context.Context) error { n.Steward.Run(ctx); return nil })
	started := time.Now()
	n.Ready("replicas", func() error { return n.replicasReady(time.Since(started) < parentPatience) })
	var whole atomic.Bool
	n.Ready("groups", func() error {
		if whole.Load() {
			return nil
		}
		err := n.groupsWhole()
		whole.Store(err == nil && n.replicasReady(false) == nil)
		return err
	})
	n.Ready("home", n.homeReady)
	return nil
}

// parentPatience is how long a starting node expects its parents to find leaders. Without that
// wait it would be ready, and a moment later catching up.
const parentPatience = 5 * time.Second

// replicasReady waits for a parent that has no leader only while patient, because a restart must need none.
func (n *Node) replicasReady(patient bool) error {
	replicas, mapped := n.Host.Replicas(), n.Maps.Atlas().GroupsAt(n.Site.Name)
	for _, status := range replicas {
		if stray(status, mapped) && n.Maps.Gossip.Reached() {
			continue
		}
		if id := group.ID(status.Group); (!status.Standing || status.Lagging) && (patient || id.IsCell() || status.Leader != "") {
			return fmt.Errorf("the replica of %v is catching up", id)
		}
	}
	for _, placed := range mapped {
		voters, _ := n.Routes.Voters(placed.ID)
		if slices.Contains(voters, n.Site.Name) && slices.Contains(placed.Desired, n.Site.Name) && (patient || placed.ID.IsCell()) &&
			!slices.ContainsFunc(replicas, func(s *wire.ReplicaStatus) bool { return s.Group == placed.Group }) {
			return fmt.Errorf("there is no replica of %v yet", placed.ID)
		}
	}
	return nil
}

// stray reports whether a replica is an empty one that nobody will fill, as a former voter that returns
// makes those that it remembers start.
func stray(status *wire.ReplicaStatus, mapped []directory.Placed) bool {
	return status.Applied == 0 && !status.Opening && status.Leader == "" &&
		!slices.ContainsFunc(mapped, func(p directory.Placed) bool { return p.Group == status.Group })
}

// groupsWhole holds up a starting node while one of its groups is getting back a voter that it did without.
// Until then the group may not outlive the next region's restart.
func (n *Node) groupsWhole() error {
	const awayAfter = 5 * time.Second
	for _, status := range n.Host.Replicas() {
		voters, returning := 0, false
		for _, peer := range status.Peers {
			if peer.Voter && !peer.Joining {
				voters++
			} else if time.Duration(peer.SilentMs)*time.Millisecond < awayAfter {
				returning = true
			}
		}
		if returning && status.Leader != "" && voters < len(status.Desired.GetSites()) {
			return fmt.Errorf("%v is getting a voter back", group.ID(status.Group))
		}
	}
	return nil
}

func (n *Node) homeReady() error {
	cell, known := n.Routes.Home(n.Site.Name)
	if !known {
		return errors.New("no map lists this site's home yet")
	}
	ctx, cancel := context.WithTimeout(context.Background(), readyTimeout)
	defer cancel()
	response, err := n.Caller.Ping(ctx, cell)
	if err == nil && response.Leader == "" {
		return fmt.Errorf("%v has no leader", cell)
	}
	return err
}
