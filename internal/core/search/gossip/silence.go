package gossip

import (
	"cmp"
	"slices"

	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/handover"
)

// A host that is cut off and a machine that has died are equally silent. But machines die one at a
// time, and a cut takes several. So hosts that fall silent together keep their site partial, and one
// that does so alone only for LoneLimit, or SilenceLimit if its connection shows that it was not cut.
// It is then absent: answers name it, but are not flagged. Either state ends when the host returns,
// retires, is heard at another site, or is declared gone.

// Line is the connection that a report came by. It must be comparable.
type Line interface {
	// HungUp reports whether the connection has ended.
	HungUp() bool
}

func (h *host) hear(line Line, now clock.Time) {
	h.heard, h.line, h.stopped, h.moved, h.expectedUntil = now, line, false, false, now.Add(SilenceLimit)
}

func (h *host) silent(now clock.Time) bool {
	return h.expectedUntil != clock.Never && now.Sub(h.heard) > MaxReportGap
}

func (s *site) retire(report *Report) {
	s.meet(HashID(report.ID))
	if h := s.byID[report.ID]; h != nil {
		h.expectedUntil = clock.Never
	}
}

// unexplained returns the silent hosts that may be cut off. A host has only stopped if its connection
// goes on to carry others' reports, or ends at once. Neither side of a cut gives up so soon.
func (s *site) unexplained(now clock.Time) (silent []*host) {
	if !slices.ContainsFunc(s.hosts, func(h *host) bool { return h.silent(now) }) {
		return nil
	}
	used := map[Line]clock.Time{}
	for _, h := range s.hosts {
		if h.line != nil {
			used[h.line] = max(used[h.line], h.heard)
		}
	}
	for _, h := range s.hosts {
		if !h.silent(now) || h.stopped {
			continue
		}
		// The report's own date counts, since a pause of the node moves the other, and the host may have given up meanwhile.
		atOnce := now.Sub(h.row.Born) <= handover.Window
		h.stopped = h.line != nil && (used[h.line].Sub(h.heard) > MaxReportGap || atOnce && h.line.HungUp())
		if !h.stopped {
			silent = append(silent, h)
		}
	}
	return silent
}

// awaitCutHosts goes on expecting the hosts that fell silent together. The last of them to be missing
// so has a whole LoneLimit after the others' return.
func (s *site) awaitCutHosts(now clock.Time) {
	silent := s.unexplained(now)
	slices.SortFunc(silent, func(a, b *host) int { return cmp.Compare(a.heard, b.heard) })
	for i := 1; i < len(silent); i++ {
		if a, b := silent[i-1], silent[i]; b.heard.Sub(a.heard) <= together && now.Sub(b.heard) > handover.Window {
			a.expectedUntil, b.expectedUntil = now.Add(SilenceLimit), now.Add(SilenceLimit)
		}
	}
}

func (n *Node) dropHosts() {
	s := &n.site
	s.awaitCutHosts(n.now)
	s.hosts = slices.DeleteFunc(s.hosts, func(h *host) bool {
		expected, until := h.expectedUntil != clock.Never, h.expectedUntil
		if !h.stopped {
			until = until.Add(LoneLimit - SilenceLimit)
		}
		// On a machine short of CPU, silence says little about the host.
		if expected && (n.now < until || n.Strain() == 1) || n.now.Sub(h.row.Born) <= handover.Window {
			return false
		}
		if expected && !h.moved {
			s.noteAbsent(h.hash, h.id)
		}
		delete(s.byID, h.id)
		return true
	})
	n.forgetNames()
}

// noteAbsent keeps no more than a full site's worth. Answers go on naming the site.
func (s *site) noteAbsent(hash uint64, id string) {
	if len(s.absent) < MaxSiteHosts {
		s.absent[hash] = id
	}
}

// absentees sums up the absent hosts. Those from before a restart have no names.
func (s *site) absentees() (all handover.Silent) {
	for _, id := range s.absent {
		if all.Hosts++; all.Host == "" || id != "" && id < all.Host {
			all.Host = id
		}
	}
	return all
}

// ForgetSilent takes an operator's word that the hosts which the site lacks are gone.
func (n *Node) ForgetSilent(now clock.Time) {
	n.begin(now)
	defer n.end()
	n.site.recallUntil = clock.Never
	clear(n.site.absent)
	for _, h := range n.site.hosts {
		if h.silent(n.now) {
			h.expectedUntil = clock.Never
		}
	}
}

// FirstRun says that the site has never had a node, so it has no earlier hosts to wait for.
func (n *Node) FirstRun() { n.site.firstRun = true }
