package gossip

import (
	"maps"
	"slices"

	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/handover"
	"example.com/kestrel/internal/shared/table"
)

// A host that is cut off and a machine that has died are equally silent, so time alone excuses no silence.
// A silent host makes its site partial for SilenceLimit, and is then absent. If its connection showed that it
// stopped, answers only name it. Otherwise it is lost, and flags every answer that it could have changed.
// Either state ends when the host returns, retires, is heard at another site, or is declared gone.

// Line is the connection that a report came by. It must be comparable.
type Line interface {
	// HungUp reports whether the other side has ended the connection.
	HungUp() bool
}

// spell is a time in which a line has carried reports with no long gap, and no call that lacked its end.
type spell struct {
	first, last clock.Time
	// While open, the rest of a call is awaited, whose latest part came at parted.
	open   bool
	call   Order
	parted clock.Time
}

// expected is false of a host that has retired, and of an absent one, which has no row.
func (h *host) expected() bool { return h.expectedUntil != clock.Never && h.row.ID != "" }

func (s *site) hear(h *host, report *Report, now clock.Time) {
	spoke := now
	// A report that has waited out a pause of the node says nothing of where its host has been since.
	if h.expected() && h.heard > h.spoke && report.Born != clock.Never && now.Sub(report.Born) > handover.Window {
		spoke = max(h.spoke, report.Born)
	}
	// A host that has missed a report may have given it to another site, and been struck from copies of the roll.
	if !h.expected() || h.stopped || spoke.Sub(h.spoke) > handover.LiveLag {
		h.arrival, spoke = s.change(), now
		s.changed.arrived = append(s.changed.arrived, h.hash)
		delete(s.absent, h.hash)
	}
	if !report.Order.before(h.order) {
		h.order = report.Order
	}
	h.heard, h.spoke, h.line, h.stopped, h.expectedUntil = now, spoke, report.Line, false, now.Add(SilenceLimit)
}

func (s *site) use(report *Report, now clock.Time) {
	used, known := s.lines[report.Line]
	broken := used.open && (report.More && report.Order != used.call || now.Sub(used.parted) > MaxReportGap)
	if !known || broken || now.Sub(used.last) > MaxReportGap {
		used = spell{first: now}
	}
	if report.More || report.Order == used.call {
		used.open, used.call, used.parted = report.More, report.Order, now
	}
	used.last = now
	s.lines[report.Line] = used
}

// noteStop asks whether a silent host's connection has gone on to carry only others' reports, or has ended
// at once. Neither side of a cut gives up so soon.
func (s *site) noteStop(h *host, now clock.Time) {
	if h.stopped || h.line == nil || now.Sub(h.heard) <= MaxReportGap {
		return
	}
	used, known := s.lines[h.line]
	// The report's own date counts, since a pause of the node moves the other, and the host may have given up meanwhile.
	atOnce := now.Sub(h.row.Born) <= handover.Window
	if known && !used.open && used.last.Sub(max(used.first, h.heard)) > MaxReportGap || atOnce && h.line.HungUp() {
		h.stopped, h.line = true, nil
		s.change()
	}
}

func (n *Node) dropHosts() {
	s := &n.site
	for _, h := range s.everyHost() {
		if s.lists(h) {
			s.noteStop(h, n.now)
		}
	}
	maps.DeleteFunc(s.lines, func(_ Line, used spell) bool { return n.now.Sub(used.last) > MaxReportGap })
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

// trimAbsent keeps a full site's worth, and the lost before others, so that answers go on saying the same of the site.
func (s *site) trimAbsent() {
	if len(s.absent) <= MaxSiteHosts {
		return
	}
	for _, stopped := range []bool{true, false} {
		for _, hash := range slices.Sorted(maps.Keys(s.absent)) {
			if len(s.absent) > MaxSiteHosts && s.absent[hash].stopped == stopped {
				delete(s.absent, hash)
			}
		}
	}
	s.change()
}

// absentees sums up the absent hosts that stopped, or else the lost ones. Those from before a restart have no names.
func (s *site) absentees(stopped bool) (all handover.Silent) {
	for _, h := range s.absent {
		if h.stopped != stopped {
			continue
		}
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
	s.recallUntil, s.changed.arrived, s.changed.retired = clock.Never, nil, nil
	for _, h := range s.everyHost() {
		if s.lists(h) && n.now.Sub(h.heard) > MaxReportGap {
			s.dismiss(h, n.now)
			s.changed.retired = append(s.changed.retired, h.hash)
		}
	}
}

// FirstRun says that the site has never had a node, so it has no earlier hosts to wait for.
func (n *Node) FirstRun() { n.site.firstRun = true }
