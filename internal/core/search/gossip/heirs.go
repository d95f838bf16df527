package gossip

import (
	"slices"

	"example.com/kestrel/internal/core/rendezvous"
	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/wire/hostwire"
)

// A site that is retired flags nothing any more, but its hosts may be alive: on their way to another site, or cut off.
// Its home stays, and so does its list. One other site, its heir, counts them as lost hosts of its own until they are struck.
// Nothing is copied, so an heir that is retired in its turn loses nothing.

// Former is a site that has left the fleet, or is about to.
type Former struct{ Name, Region string }

// SetFormers replaces the sites whose lists may need an heir. It goes before the topology that lacks them.
func (n *Node) SetFormers(formers []Former, now clock.Time) {
	n.begin(now)
	defer n.end()
	n.site.inventory.formers = formers
	n.inherit()
}

// Knows reports whether a site is or was one of the fleet's.
func (n *Node) Knows(site string) bool {
	return n.layout.HasSite(site) || slices.ContainsFunc(n.site.inventory.formers, func(f Former) bool { return f.Name == site })
}

// heirOf chooses a site of the former one's region, or if that has gone of any.
func (n *Node) heirOf(former Former) (heir string) {
	regional, best := n.layout.HasRegion(former.Region), uint64(0)
	for _, region := range n.layout.Fleet.Regions {
		if regional && region.Name != former.Region {
			continue
		}
		for _, site := range region.Sites {
			if affinity := rendezvous.Affinity(former.Name, site.Name); affinity >= best {
				heir, best = site.Name, affinity
			}
		}
	}
	return heir
}

// keeperOf names the site that awaits the hosts of a home's list, if any does.
func (n *Node) keeperOf(home string) string {
	if n.layout.HasSite(home) {
		return home
	}
	formers := n.site.inventory.formers
	if i := slices.IndexFunc(formers, func(f Former) bool { return f.Name == home }); i >= 0 {
		return n.heirOf(formers[i])
	}
	return ""
}

// inherit follows a change of the fleet's sites.
func (n *Node) inherit() {
	v := &n.site.inventory
	inherited := map[string]bool{}
	for _, former := range v.formers {
		if !n.layout.HasSite(former.Name) && n.heirOf(former) == n.layout.Self {
			inherited[v.listOf(former.Name).home] = true
		}
	}
	for home, l := range v.others {
		if l.kept != inherited[home] {
			l.kept, l.outdated, l.listed = inherited[home], inherited[home], nil
			// An answer may still go by a batch that the list's new keeper made before it knew.
			n.markPartial(fleetChanged)
		}
	}
}

func (n *Node) onInheritedList(l *list, answer *hostwire.HostList) {
	before := l.listed
	l.revision, l.listed = answer.Revision, map[uint64]*hostwire.Listing{}
	for _, listing := range answer.Listings {
		if !listing.Struck && l.pending[listing.Host].GetRevision() != listing.Revision {
			l.listed[listing.Host] = listing
		}
	}
	for hash := range before {
		if l.listed[hash] == nil {
			// An answer may still go by a batch that another site made before the host came.
			n.markPartial(hostMoved)
		}
	}
	n.sight([]*hostwire.HostList{answer})
}

// hostsMoving reports whether a site has just left. Its node may yet list hosts, and its heir's batches may be from before.
func (n *Node) hostsMoving() bool { return n.now.Sub(n.shrunk) < movingTime }
