package gossip

import (
	"maps"
	"slices"

	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/handover"
	"example.com/kestrel/internal/shared/table"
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
	if absent := s.absent[h.hash]; !h.expected() && (absent == nil || absent.hearsay) {
		s.changed.joined = append(s.changed.joined, h.hash)
	}
	// A host that has missed a report may have given it to another site, and been struck from copies of the roll, or retired there.
	back := report.Order.Sender != h.order.Sender || report.SerialElsewhere >= max(h.order.Serial, 1)
	if !h.expected() || back || spoke.Sub(h.spoke) > handover.LiveLag {
		h.arrival, h.arrived, spoke = s.change(), now, now
		s.changed.arrived = append(s.changed.arrived, h.hash)
		delete(s.absent, h.hash)
	}
	if !report.Order.before(h.order) {
		h.order = report.Order
	}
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
			h.row, h.stays = table.Row{Born: h.row.Born}, nil
			s.absent[h.hash] = h
		}
		delete(s.byID, h.id)
		return true
	})
	s.trimAbsent()
	s.forgetRetirements(n.now)
	n.forgetNames()
}

// trimAbsent keeps a full site's worth, which is enough to flag it.
func (s *site) trimAbsent() {
	if len(s.absent) <= MaxSiteHosts {
		return
	}
	for _, hash := range slices.Sorted(maps.Keys(s.absent))[MaxSiteHosts:] {
		delete(s.absent, hash)
	}
	s.change()
}

// absentees sums up the absent hosts. Those from before a restart have no names.
func (s *site) absentees() (all handover.Silent) {
	for _, h := range s.absent {
		if all.Hosts++; all.Host == "" || h.id != "" && h.id < all.Host {
			all.Host = h.id
		}
	}
	return all
}

// ForgetSilent takes an operator's word that the hosts which the site lacks are gone.
func (n *Node) ForgetSilent(now clock.Time) {
	n.begin(now)
	defer n.end()
	s := &n.site
	s.changed = changes{}
	s.endRecall()
	for _, h := range s.everyHost() {
		if s.lists(h) && n.now.Sub(h.heard) > MaxReportGap {
			s.dismiss(h, n.now)
			s.changed.retired = append(s.changed.retired, h.hash)
		}
	}
}

// FirstRun says that the site has never had a node, so it has no earlier hosts to wait for.
func (n *Node) FirstRun() { n.site.firstRun = true }
