package gossip

import (
	"maps"
	"slices"
	"time"

	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/handover"
	"example.com/kestrel/internal/wire/hostwire"
	"example.com/kestrel/internal/wire/searchwire"
)

// A host that moves is on two lists, until the site that hears it strikes it from the other. That compares no clocks.
// The site must list the host itself, must have seen the other listing, and must then get a report that was made later.
// The strike names that listing's revision, which a return to the other site replaces.
//
// A host of site A reports to B, which lists it, and finds it on A's list at revision 4. After a later report B strikes
// revision 4. If the host is back at A by then, A has listed it at revision 5, or does so once it has read the strike.
//
// A site looks for its new hosts on other lists. A site that misses a host looks too, and shows its listing to whoever has it.

// maxSightings bounds the other lists on which a site knows a host to be.
const maxSightings = 8

// sighting is a host's listing at another site.
type sighting struct {
	home     string
	revision uint64
	// seen is later than the listing's commit.
	seen clock.Time
}

// rounds paces a site's search for the hosts that it misses.
type rounds struct {
	missed int
	wait   time.Duration
	next   clock.Time
	// strangersAt is the earliest time to look for the hosts of new reporters.
	strangersAt clock.Time
}

func (n *Node) find(hashes []uint64, everywhere bool) {
	if len(hashes) == 0 {
		return
	}
	errand := &Errand{Query: &hostwire.HostsQuery{Find: hashes}}
	if !everywhere {
		errand.Home = n.layout.Self
	}
	n.site.inventory.errands = append(n.site.inventory.errands, errand)
}

// findFormerLists asks every cell only about hosts that may have come from elsewhere, so a new fleet does not.
func (n *Node) findFormerLists(newcomers []uint64) {
	if len(newcomers) == 0 {
		return
	}
	hosts, everywhere := n.site.awaited(), false
	newcomers = slices.DeleteFunc(newcomers, func(hash uint64) bool { return hosts[hash] == nil || !hosts[hash].unsought })
	for _, hash := range newcomers {
		hosts[hash].unsought, everywhere = false, everywhere || hosts[hash].roams
	}
	n.find(newcomers, everywhere)
}

// findStrangers asks every cell about the hosts of new reporters. An agent that has restarted cannot say where it was before,
// and that site may have missed it for so long that its next round is minutes away.
func (n *Node) findStrangers() {
	r := &n.site.inventory.rounds
	if n.now < r.strangersAt || n.excess() > 0 {
		return
	}
	var hashes []uint64
	for _, h := range n.site.hosts {
		if h.strange && h.expected() && !h.roams && !n.founding() {
			hashes, r.strangersAt = append(hashes, h.hash), n.now.Add(firstRound)
		}
		h.strange = false
	}
	n.find(hashes, true)
}

// missed has, by home, the listings of the hosts that the site awaits and does not hear.
func (n *Node) missed() (missed []*hostwire.HostList) {
	s := &n.site
	for _, l := range s.inventory.lists() {
		listings := maps.Clone(l.listed)
		if l == s.inventory.own {
			for _, h := range s.hosts {
				if !h.expected() || n.now.Sub(h.heard) <= MaxReportGap {
					delete(listings, h.hash)
				}
			}
		}
		if len(listings) > 0 {
			missed = append(missed, &hostwire.HostList{Home: l.home, Listings: sorted(listings)})
		}
	}
	return missed
}

// makeRound reads the lists and looks for the missed hosts, ever less often. A site that misses none makes no call.
func (n *Node) makeRound() {
	s := &n.site
	r, missing := &s.inventory.rounds, int(s.last.silent.Hosts)
	if missing > r.missed && r.wait != firstRound || r.missed == 0 {
		r.wait, r.next = firstRound, n.now.Add(firstRound)
	}
	r.missed = missing
	// The hosts of a node that has just started are on their way. And the calls may need connections, which a
	// machine that is short of CPU can do without.
	if missing == 0 || n.now < max(r.next, s.settledAt) || n.excess() > 0 {
		return
	}
	r.wait = min(2*r.wait, longestRound)
	r.next = n.now.Add(r.wait/2 + time.Duration(n.random.Int64N(int64(r.wait/2))))
	n.recheck()
	var hashes []uint64
	for _, list := range n.missed() {
		for _, listing := range list.Listings {
			hashes = append(hashes, listing.Host)
		}
	}
	n.find(hashes, s.absentees().Hosts > 0)
}

func (n *Node) recheck() {
	for _, l := range n.site.inventory.lists() {
		l.outdated = l.kept
	}
}

// tellKeeper spares the site that keeps a list the wait for its next round.
func (n *Node) tellKeeper(home string) {
	if keeper := n.keeperOf(home); keeper != "" {
		n.send(keeper, &searchwire.Message{Recheck: true, Heartbeat: true})
	}
}

// Found takes one cell's answer to a query that finds hosts.
func (n *Node) Found(found []*hostwire.HostList, now clock.Time) {
	n.begin(now)
	defer n.end()
	n.sight(found)
	missed := n.missed()
	for _, other := range found {
		if other.Home == n.layout.Self || !n.layout.HasSite(other.Home) {
			continue
		}
		if shared := alsoOn(other, missed); len(shared) > 0 {
			n.send(other.Home, &searchwire.Message{Missed: shared, Heartbeat: true})
		}
	}
}

// alsoOn returns those parts of some lists whose hosts are on another.
func alsoOn(other *hostwire.HostList, lists []*hostwire.HostList) (shared []*hostwire.HostList) {
	has := make(map[uint64]bool, len(other.Listings))
	for _, listing := range other.Listings {
		has[listing.Host] = true
	}
	for _, list := range lists {
		listings := slices.DeleteFunc(slices.Clone(list.Listings), func(listing *hostwire.Listing) bool { return !has[listing.Host] })
		if len(listings) > 0 {
			shared = append(shared, &hostwire.HostList{Home: list.Home, Listings: listings})
		}
	}
	return shared
}

// sight notes other sites' listings of the hosts that the site hears.
func (n *Node) sight(lists []*hostwire.HostList) {
	hosts := n.site.awaited()
	for _, list := range lists {
		for _, listing := range list.Listings {
			h := hosts[listing.Host]
			if h == nil || !h.expected() || listing.Struck || list.Home == n.layout.Self {
				continue
			}
			h.sightings = slices.DeleteFunc(h.sightings, func(s sighting) bool { return s.home == list.Home && s.revision != listing.Revision })
			if len(h.sightings) < maxSightings && !slices.ContainsFunc(h.sightings, func(s sighting) bool { return s.home == list.Home }) {
				h.sightings = append(h.sightings, sighting{list.Home, listing.Revision, n.now})
			}
		}
	}
}

// takeOver follows a report that is not its host's last, which a host may also send to a site that it has left.
func (s *site) takeOver(h *host, born clock.Time) {
	own := s.inventory.own
	// After so long a stay here, the other site knows a return for one.
	if len(h.sightings) == 0 || born.Sub(h.arrived) <= handover.LiveLag || own.listed[h.hash] == nil || own.pending[h.hash] != nil {
		return
	}
	h.sightings = slices.DeleteFunc(h.sightings, func(other sighting) bool {
		if born > other.seen {
			s.inventory.strike(other.home, h.hash, other.revision, Order{})
		}
		return born > other.seen
	})
}
