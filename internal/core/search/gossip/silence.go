package gossip

import (
	"errors"
	"maps"
	"slices"

	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/handover"
	"example.com/kestrel/internal/shared/table"
	"example.com/kestrel/internal/wire/hostwire"
)

// A host that is cut off and a machine that has died are equally silent, so time alone excuses no silence. Nor does
// its connection: a proxy may close that in a cut, and a collector may go on with the hosts that it can still reach.
// A silent host makes its site partial for SilenceLimit. It is then absent, and flags every answer that it could
// have changed, until it returns, retires, is heard at another site, or is declared gone.

// expected is false of a host that has retired, and of an absent one, which has no row.
func (h *host) expected() bool { return h.expectedUntil != clock.Never && h.row.ID != "" }

func (s *site) hear(h *host, report *Report, now clock.Time) {
	spoke := now
	// A report that has waited out a pause of the node says nothing of where its host has been since.
	if h.expected() && h.heard > h.spoke && report.Born != clock.Never && now.Sub(report.Born) > handover.Window {
		spoke = max(h.spoke, report.Born)
	}
	// A host that has missed a report may have given it to another site, and been struck from the list.
	back := report.Order.Sender != h.order.Sender || report.SerialElsewhere >= max(h.order.Serial, 1)
	if report.Order.Sender != h.order.Sender {
		former := s.absent[h.hash]
		h.strange = former == nil || former.order.Sender != report.Order.Sender
	}
	if !report.Order.before(h.order) {
		h.order = report.Order
	}
	if !h.expected() || back || spoke.Sub(h.spoke) > handover.LiveLag {
		h.arrived, spoke = now, now
		h.unsought, h.roams = true, report.Order.Sender == 0 || report.SerialElsewhere > 0
		delete(s.absent, h.hash)
		s.enrol(h)
	}
	if v := &s.inventory; v.own.pending[h.hash] != nil {
		v.outbox.needed = max(v.outbox.needed, h.change)
	}
	s.takeOver(h, report.Born)
	h.heard, h.spoke, h.expectedUntil = now, spoke, now.Add(SilenceLimit)
}

func (n *Node) dropHosts() {
	s := &n.site
	s.hosts = slices.DeleteFunc(s.hosts, func(h *host) bool {
		// On a machine short of CPU, silence says little about the host.
		if h.expected() && (n.now < h.expectedUntil || n.Strain() == 1) || n.now.Sub(h.row.Born) <= handover.Window {
			return false
		}
		if h.expected() {
			h.row, h.stays, h.sightings = table.Row{Born: h.row.Born}, nil, nil
			s.absent[h.hash] = h
		}
		delete(s.byID, h.id)
		return true
	})
	n.trimAbsent()
	s.forgetRetirements(n.now)
	n.forgetNames()
}

// trimAbsent keeps a full site's worth. [Nameless] stands for the rest.
func (n *Node) trimAbsent() {
	s := &n.site
	if len(s.absent) <= MaxSiteHosts {
		return
	}
	n.AwaitNameless()
	named := slices.DeleteFunc(slices.Sorted(maps.Keys(s.absent)), func(hash uint64) bool { return hash == Nameless })
	for _, hash := range named[MaxSiteHosts-1:] {
		s.retire(s.absent[hash], Order{}, clock.Never, n.now)
	}
}

// await adds a host of which the node has heard nothing since it started.
func (s *site) await(listing *hostwire.Listing) *host {
	h := &host{id: listing.Id, hash: listing.Host, order: orderOf(listing), expectedUntil: clock.Never, heard: clock.Never, spoke: clock.Never}
	s.absent[h.hash] = h
	return h
}

// awaits is false of a host that has retired.
func (s *site) awaits(h *host) bool { return h.expected() || s.absent[h.hash] == h }

// awaited has the hosts that the site expects and the absent ones, by their hashes.
func (s *site) awaited() map[uint64]*host {
	hosts := maps.Clone(s.absent)
	for _, h := range s.hosts {
		if h.expected() {
			hosts[h.hash] = h
		}
	}
	return hosts
}

// everyHost lists the site's hosts and then the absent ones, in an order that no map decides.
func (s *site) everyHost() []*host {
	all := slices.Grow(slices.Clone(s.hosts), len(s.absent))
	for _, hash := range slices.Sorted(maps.Keys(s.absent)) {
		all = append(all, s.absent[hash])
	}
	return all
}

// absentees sums up the absent hosts, and those of the lists that the site has inherited.
func (s *site) absentees() (all handover.Silent) {
	add := func(id string) {
		if all.Hosts++; all.Host == "" || id != "" && id < all.Host {
			all.Host = id
		}
	}
	for _, h := range s.absent {
		add(h.id)
	}
	for _, l := range s.inventory.others {
		for _, listing := range l.listed {
			add(listing.Id)
		}
	}
	return all
}

// ErrUnread is the error of [Node.ForgetSilent].
var ErrUnread = errors.New("the node has yet to read which hosts its site has, for which the cell of its home needs a majority")

// ForgetSilent takes an operator's word that the hosts which the site lacks are gone.
func (n *Node) ForgetSilent(now clock.Time) error {
	n.begin(now)
	defer n.end()
	s := &n.site
	v := &s.inventory
	if v.unread() {
		return ErrUnread
	}
	s.settledAt = clock.Never
	v.outbox.trustDisk()
	for _, h := range s.everyHost() {
		if s.awaits(h) && n.now.Sub(h.heard) > MaxReportGap {
			s.retire(h, Order{}, clock.Never, n.now)
		}
	}
	for _, l := range v.lists()[1:] {
		for _, listing := range sorted(l.listed) {
			v.strike(l.home, listing.Host, listing.Revision, Order{})
		}
		// These have not moved, so no batch of another site need be awaited.
		clear(l.listed)
	}
	v.outbox.needed = v.outbox.version
	return nil
}

// FirstRun says that the site has never had a node, so it has no earlier hosts to wait for.
func (n *Node) FirstRun() {
	s := &n.site
	s.firstRun, s.settledAt = true, clock.Never
	s.inventory.outbox.trustDisk()
	s.inventory.own.listed, s.inventory.own.outdated = map[uint64]*hostwire.Listing{}, false
}

// founding reports whether the site's first node has only just started.
func (n *Node) founding() bool { return n.site.firstRun && n.now.Sub(n.site.started) <= SilenceLimit }
