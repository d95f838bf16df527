package gossip

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/kestrel/internal/search/clock"
	"example.com/kestrel/internal/search/handover"
	"example.com/kestrel/internal/search/query"
	"example.com/kestrel/internal/search/table"
)

const (
	// Interval is the time between a site's batches.
	Interval = time.Second
	// MaxSiteHosts bounds the hosts of one site. Past it new hosts are refused and the site is partial.
	MaxSiteHosts = 10_000
	// MaxReportGap is the longest silence after which a host is still sure to be found.
	MaxReportGap = 2500 * time.Millisecond

	// linger is how long a host stays in a group after it has left the range. It exceeds
	// handover.Covered, so of any two batches that cover the site, the later holds a host that
	// left the earlier one's range in between.
	linger = handover.Window + time.Second
	// earlyBatchDelay gathers the reports that make a site send its batches ahead of time.
	earlyBatchDelay = 50 * time.Millisecond
	// A site does not vouch for its hosts while under half of those that it had in the last
	// peakMemory are reporting: many falling silent at once says more about the way to the node than
	// about them. That needs crowd hosts which have each reported regularReports times.
	peakMemory     = 15 * time.Second
	crowd          = 8
	regularReports = 3
	// nameMemory is how long a name that no host reports is still not taken for a misspelling.
	nameMemory = 10 * time.Minute
	// maxNames bounds a site's vocabulary. Past it the site's batches vouch for every name.
	maxNames = 128
	anyName  = "*"
)

// The errors of [Node.Report].
var (
	ErrStaleClock = errors.New("the reports' clock reading is unknown or too old")
	ErrSiteFull   = fmt.Errorf("the site already has %d hosts, which is the limit", MaxSiteHosts)
)

type host struct {
	row     table.Row
	reports int
	// stays has the groups that hold the host.
	stays []stay
}

type stay struct {
	group int
	// until is Forever while the host is in the group's range.
	until clock.Time
}

type site struct {
	hosts []*host
	byID  map[string]*host
	// names says when each name without groups was last seen to come or go.
	names map[table.Entry]clock.Time
	// partialUntil ends the time in which some live hosts may not have been heard. After a restart
	// it also outlasts the batches from before, whose hosts no longer linger anywhere.
	partialUntil clock.Time
	// peak is the most regular hosts that were reporting at once, as of peakAt.
	peak      int
	peakAt    clock.Time
	nextBatch clock.Time
	tag       uint8
	outbox    outbox
}

func newSite(now clock.Time, random *rand.Rand) site {
	return site{
		byID: map[string]*host{}, names: map[table.Entry]clock.Time{},
		partialUntil: now.Add(handover.Covered), tag: uint8(random.Uint32()),
		// A random phase keeps a region's sites from sending at once.
		nextBatch: now.Add(time.Duration(random.Int64N(int64(Interval)))),
	}
}

// Hosts is the number of hosts that the site has heard from lately.
func (n *Node) Hosts() int { return len(n.site.hosts) }

// Report takes the reports of hosts of this site, made no earlier than born. It takes all or none.
// Any error but ErrStaleClock and ErrSiteFull is the fault of the reports.
func (n *Node) Report(rows []table.Row, epoch clock.Epoch, born, now clock.Time) error {
	n.begin(now)
	defer n.end()
	s := &n.site
	if epoch != n.epoch || born > now {
		return ErrStaleClock
	}
	newcomers := 0
	for i := range rows {
		for _, attribute := range n.layout.Attributes {
			if field, ok := rows[i].Find(attribute.Name); ok && field.Word != attribute.Word {
				return fmt.Errorf("host %q: %s must be a number", rows[i].ID, attribute.Name)
			}
		}
		if s.byID[rows[i].ID] == nil {
			newcomers++
		}
	}
	full := len(s.hosts)+newcomers > MaxSiteHosts
	if len(rows) > 0 && (full || now.Sub(born) > handover.LiveLag) {
		n.MarkPartial(now)
	}
	switch {
	case full:
		return ErrSiteFull
	case now.Sub(born) > handover.Window:
		return ErrStaleClock
	}
	hosts, names := len(s.hosts), len(s.names)
	for _, row := range rows {
		row.Site, row.Born = n.layout.Self, born
		n.store(row)
	}
	if hosts == 0 && len(rows) > 0 || len(s.names) > names {
		s.nextBatch = min(s.nextBatch, now.Add(earlyBatchDelay))
	}
	n.Counters.Reports += uint64(len(rows))
	return nil
}

// MarkPartial notes that some reports were late or refused, so that the site does not vouch for
// having heard every host.
func (n *Node) MarkPartial(now clock.Time) { n.site.partialUntil = now.Add(handover.Covered) }

func (n *Node) store(row table.Row) {
	h := n.site.byID[row.ID]
	if h == nil {
		h = &host{}
		n.site.byID[row.ID] = h
		n.site.hosts = append(n.site.hosts, h)
	} else if row.Born < h.row.Born {
		return
	}
	sameWords := slices.EqualFunc(row.Fields, h.row.Fields, func(a, b table.Field) bool { return a.Word == b.Word })
	if !sameWords {
		n.noteNames(&h.row)
		n.noteNames(&row)
	}
	h.row = row
	h.reports++
	for i := range h.stays {
		h.stays[i].until = min(h.stays[i].until, n.now.Add(linger))
	}
	for attribute := range n.layout.Attributes {
		if group := n.layout.GroupOf(attribute, &row); group != nil {
			h.stays = slices.DeleteFunc(h.stays, func(s stay) bool { return s.group == group.Index })
			h.stays = append(h.stays, stay{group.Index, clock.Forever})
		}
	}
}

func (n *Node) noteNames(row *table.Row) {
	for _, field := range row.Fields {
		name := field.Word.Value()
		if _, grouped := n.layout.Unit(name.Name); grouped {
			continue
		}
		name.Text = ""
		if _, known := n.site.names[name]; !known && len(n.site.names) >= maxNames {
			name = table.Entry{Name: anyName}
		}
		n.site.names[name] = n.now
	}
}

// vocabulary lists the names without groups that the site's hosts have reported lately.
func (n *Node) vocabulary() query.Vocabulary {
	var names []string
	for name := range n.site.names {
		names = append(names, query.Spell(name))
	}
	slices.Sort(names)
	return query.NewVocabulary(names)
}

// forgetNames drops the names that have not been reported for a long time.
func (n *Node) forgetNames() {
	old := func(_ table.Entry, seen clock.Time) bool { return n.now.Sub(seen) > nameMemory }
	count := len(n.site.names)
	if maps.DeleteFunc(n.site.names, old); len(n.site.names) < count {
		for _, h := range n.site.hosts {
			n.noteNames(&h.row)
		}
	}
}

func (s *site) due() clock.Time { return min(s.nextBatch, s.outbox.due()) }

func (n *Node) tickSite() {
	s := &n.site
	if n.now >= s.nextBatch {
		s.nextBatch = s.nextBatch.Add((n.now.Sub(s.nextBatch)/Interval + 1) * Interval)
		n.cutBatches()
	}
	n.flush(&s.outbox, 0, n.layout.Porters, n.layout.PorterCount)
}

// cutBatches queues a batch for every group, empty ones too, or if the site has no hosts, for the
// vacant group alone.
func (n *Node) cutBatches() {
	s := &n.site
	s.hosts = slices.DeleteFunc(s.hosts, func(h *host) bool {
		if n.now.Sub(h.row.Born) <= handover.Window {
			return false
		}
		n.noteNames(&h.row)
		delete(s.byID, h.row.ID)
		return true
	})
	n.forgetNames()
	rows := make([][]table.Row, len(n.layout.Groups))
	var behind time.Duration
	reporting := 0
	for _, h := range s.hosts {
		// A host that is late may be alive, and its report would expire before the batch does.
		if lag := n.now.Sub(h.row.Born); lag <= MaxReportGap {
			behind = max(behind, lag-handover.LiveLag)
			if h.reports >= regularReports {
				reporting++
			}
		}
		h.stays = slices.DeleteFunc(h.stays, func(s stay) bool { return s.until <= n.now })
		for _, stay := range h.stays {
			rows[stay.group] = append(rows[stay.group], h.row)
		}
	}
	s.tag++
	partial := n.fallenSilent(reporting) || n.now < s.partialUntil
	names := n.vocabulary()
	s.outbox.parcels, s.outbox.next = nil, n.now
	for i, group := range n.layout.Groups {
		if (len(s.hosts) == 0) == (group == n.layout.Vacant) {
			s.outbox.parcels = append(s.outbox.parcels, parcel{batch: &batch{
				site: n.layout.Self, group: group.ID, tag: s.tag, made: n.now, behindMs: n.now.AgeMs(n.now.Add(-behind)),
				partial: partial, names: names, encoded: table.Encode(rows[i], n.now), count: len(rows[i]),
			}})
		}
	}
}

// fallenSilent takes the number of regular hosts that are still reporting, and reports whether the
// others may be alive but unheard. On a machine short of CPU any one of them may be.
func (n *Node) fallenSilent(reporting int) bool {
	s := &n.site
	if reporting >= s.peak || n.now.Sub(s.peakAt) > peakMemory {
		s.peak, s.peakAt = reporting, n.now
	}
	return s.peak >= crowd && 2*reporting < s.peak || reporting < s.peak && n.Strain() == 1
}
