package server

import (
	"context"
	"crypto/tls"
	"errors"
	"io/fs"
	"os"
	"slices"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/config"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/net/auth"
	"example.com/kestrel/internal/net/pki"
	"example.com/kestrel/internal/node/search"
	"example.com/kestrel/internal/shared/sleep"
	"example.com/kestrel/internal/wire"
)

func (n *Node) startSearch() error {
	service := search.New(n.Site.Name, n.Topology, n.Network, &n.codec, n.Metrics)
	service.Log = n.Log
	service.Listed = n.listed
	service.Behind, service.Shared = n.Caller.Behind, n.Host.Renewals().Shared
	service.AllMarkNewcomers = func() bool { return n.Format() >= replica.Format080 }
	cells := &search.Routed{Site: n.Site.Name, Caller: n.Caller, Atlas: n.Maps.Atlas, ReadMap: n.Maps.Read}
	service.Cells, service.ReadReserved = cells, cells.Reserved
	service.Stranded = n.stranded
	service.Forgetting = func(call context.Context) { n.trail.Changed(call, "HostSearch/Report forget_silent=true", "asked") }
	if os.Getenv(config.NewSiteVariable) != "" {
		service.FirstRun()
	}
	kestrelv1.RegisterHostSearchServer(n.GRPC, service)
	n.Search = service
	service.OpenOutbox(n.Config.DataDir, n.Log)
	n.Go("search", service.Run)
	n.Go("sites", func(ctx context.Context) error {
		service.ConfirmSites(ctx, n.readSites)
		return nil
	})
	n.Go("agents", n.shedAgents)
	return nil
}

// readSites brings a region's map up to date, unless it can gain no site any more.
func (n *Node) readSites(ctx context.Context, region string) error {
	atlas := n.Maps.Atlas()
	entry := atlas.Region(region)
	if entry == nil || atlas.Map(group.ID(entry.Group)).GetSealed() {
		return nil
	}
	_, err := n.Maps.Read(ctx, group.ID(entry.Group))
	return err
}

// noteUnsavedHosts comes before the node saves anything, which would hide what release its disk is from.
func (n *Node) noteUnsavedHosts() error {
	n.unsavedHosts = n.membership.disk == 0 && savedNoHosts(os.DirFS(n.Config.DataDir))
	return nil
}

// markUnsavedHosts comes once the node has accepted its disk, and before it declares a format there.
func (n *Node) markUnsavedHosts() error {
	if !n.unsavedHosts {
		return nil
	}
	return search.MarkUnsaved(n.Config.DataDir)
}

// savedNoHosts reports whether a data directory was last used by a release up to 0.4.0, which kept a site's hosts only in memory.
func savedNoHosts(dataDir fs.FS) bool {
	has := func(pattern string) bool {
		names, _ := fs.Glob(dataDir, pattern) // The patterns are constants.
		return len(names) > 0
	}
	return has("maps*") && !has("search-*") && !has("*.log-format-[5-9]") && !has("*.log-format-??")
}

// stranded reports whether the fleet may have sites that the node cannot know of. Its files may be old, so a disk that was emptied
// needs maps from the running cluster. One that knows of no other site must be the root's only voter, as in a cluster of one.
func (n *Node) stranded() bool {
	if m := n.membership; m.disk == 0 && !m.predates && n.Maps.Atlas().Root().GetIncarnation() == 0 {
		return true
	}
	return n.Topology().SiteCount() == 1 && !slices.ContainsFunc(n.Host.Replicas(), func(status *wire.ReplicaStatus) bool {
		return group.ID(status.Group) == group.Root && (status.Opening || status.Applied > 0 && len(status.Peers) <= 1)
	})
}

// Agents only report, so a node that takes no reports takes none of their connections. That moves even
// an agent or a balancer that goes by connections, and not by answers, to its next address.
func (n *Node) unwanted(caller auth.Identity) bool {
	return caller.Role == auth.RoleAgent && !n.listed()
}

// identify names the caller on a new gRPC connection.
func (n *Node) identify(state tls.ConnectionState, from string) (auth.Identity, error) {
	caller, err := n.caller(state, from)
	if err == nil && n.unwanted(caller) {
		err = errors.New("the site takes no reports")
	}
	return caller, err
}

func (n *Node) shedAgents(ctx context.Context) error {
	for sleep.For(ctx, sleep.ToBeat(certificateInterval)) {
		if n.listed() {
			continue
		}
		if cut := n.gate.Cut(func(proof pki.Proof) bool { return n.unwanted(proof.Identity) }); len(cut) > 0 {
			n.Log.Info("cut agents, since the site is retired or not yet in the fleet", "agents", len(cut))
		}
	}
	return nil
}

// listed is false from the start of a retirement, since the node may never be told of its end.
func (n *Node) listed() bool {
	atlas := n.Maps.Atlas()
	site, region := atlas.Site(n.Site.Name)
	if site == nil {
		return !atlas.Complete()
	}
	return site.State != wire.SiteEntry_RETIRING && region.State == wire.RegionEntry_ACTIVE
}
