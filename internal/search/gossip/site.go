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
	// MaxReportGap is the longest silence of a host that does not flag its site.
	MaxReportGap = 2500 * time.Millisecond
	// SilenceLimit is the silence after which a node takes an expected host to be off. Until then
	// its reports may be on their way, so the site is partial.
	SilenceLimit = 15 * time.Second

	// linger is how long a host stays in a group after it has left the range. It exceeds
	// handover.Covered, so of any two batches that cover the site, the later holds a host that
	// left the earlier one's range in between.
	linger = handover.Window + time.Second
	// earlyBatchDelay gathers the reports that make a site send its batches ahead of time.
	earlyBatchDelay = 50 * time.Millisecond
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

// Report is what one host says.
type Report struct {
	table.Row
	// Last says that no report follows.
	Last bool
}

type host struct {
	// row has no site while the host is only announced. Its first report is then made after Born.
	row table.Row
	// expectedUntil is when the node stops waiting for another report, and Never after the last.
	expectedUntil clock.Time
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
	nextBatch    clock.Time
	// vacant says that the last batch held no host.
	vacant bool
	tag    uint8
	outbox outbox
}

func newSite(now clock.Time, random *rand.Rand) site {
	return site{
		byID: map[string]*host{}, names: map[table.Entry]clock.Time{},
		partialUntil: now.Add(handover.Covered), tag: uint8(random.Uint32()), vacant: true,
		// A random phase keeps a region's sites from sending at once.
		nextBatch: now.Add(time.Duration(random.Int64N(int64(Interval)))),
	}
}

// Hosts is the number of hosts that the site has heard from lately or expects.
func (n *Node) Hosts() int { return len(n.site.hosts) }

// Report takes the reports of hosts of this site, made no earlier than born. It takes all or none,
// and expects to hear again from hosts that it refuses with ErrStaleClock. The zero epoch only
// announces them. Any error but that and ErrSiteFull is the fault of the reports.
func (n *Node) Report(reports []Report, epoch clock.Epoch, born, now clock.Time) error {
	n.begin(now)
	defer n.end()
	s := &n.site
	newcomers := 0
	for i := range reports {
		for _, attribute := range n.layout.Attributes {
			if field, ok := reports[i].Find(attribute.Name); ok && field.Word != attribute.Word {
				return fmt.Errorf("host %q: %s must be a number", reports[i].ID, attribute.Name)
			}
		}
		if s.byID[reports[i].ID] == nil {
			newcomers++
		}
	}
	if len(s.hosts)+newcomers > MaxSiteHosts {
		n.MarkPartial(now)
		return ErrSiteFull
	}
	dated := epoch == n.epoch && born <= now
	if len(reports) > 0 && dated && now.Sub(born) > handover.LiveLag {
		n.MarkPartial(now)
	}
	if !dated || now.Sub(born) > handover.Window {
		n.expect(reports, epoch != 0 || now < s.partialUntil)
		return ErrStaleClock
	}
	wasVacant, names := s.vacant, len(s.names)
	for _, report := range reports {
		report.Site, report.Born = n.layout.Self, born
		n.store(report)
	}
	if wasVacant && len(reports) > 0 || len(s.names) > names {
		s.nextBatch = min(s.nextBatch, now.Add(earlyBatchDelay))
	}
	n.Counters.Reports += uint64(len(reports))
	return nil
}

// expect notes hosts whose reports are to come, or no longer. unheard says that they may have been
// reporting for any length of time.
func (n *Node) expect(reports []Report, unheard bool) {
	since := n.now
	if unheard {
		since = clock.Never
	}
	for i := range reports {
		if !reports[i].Last {
			n.site.host(reports[i].ID, since).expectedUntil = n.now.Add(SilenceLimit)
		} else if h := n.site.byID[reports[i].ID]; h != nil {
			h.expectedUntil = clock.Never
		}
	}
}

// host finds a host, or adds one that has made no report before a time.
func (s *site) host(id string, since clock.Time) *host {
	h := s.byID[id]
	if h == nil {
		h = &host{row: table.Row{ID: id, Born: since}}
		s.byID[id] = h
		s.hosts = append(s.hosts, h)
	}
	return h
}

// discount takes a time in which the node did not run out of every host's silence.
func (s *site) discount(pause time.Duration) {
	for _, h := range s.hosts {
		if h.expectedUntil != clock.Never {
			h.expectedUntil = h.expectedUntil.Add(pause)
		}
	}
}

// MarkPartial notes that some reports were late or refused, so that the site does not vouch for
// having heard every host.
func (n *Node) MarkPartial(now clock.Time) { n.site.partialUntil = now.Add(handover.Covered) }

func (n *Node) store(report Report) {
	row := report.Row
	h := n.site.host(row.ID, row.Born)
	if h.row.Site != "" && row.Born < h.row.Born {
		return
	}
	if h.expectedUntil = n.now.Add(SilenceLimit); report.Last {
		h.expectedUntil = clock.Never
	}
	sameWords := slices.EqualFunc(row.Fields, h.row.Fields, func(a, b table.Field) bool { return a.Word == b.Word })
	if !sameWords {
		n.noteNames(&h.row)
		n.noteNames(&row)
	}
	h.row = row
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
		// On a machine short of CPU, silence says little about the host.
		awaited := n.now < h.expectedUntil || h.expectedUntil != clock.Never && n.Strain() == 1
		if awaited || n.now.Sub(h.row.Born) <= handover.Window {
			return false
		}
		n.noteNames(&h.row)
		delete(s.byID, h.row.ID)
		return true
	})
	n.forgetNames()
	rows := make([][]table.Row, len(n.layout.Groups))
	var behind time.Duration
	partial := n.now < s.partialUntil
	s.vacant = true
	for _, h := range s.hosts {
		// A host that is late may be alive, and its report would expire before the batch does.
		lag := n.now.Sub(h.row.Born)
		if lag <= MaxReportGap {
			behind = max(behind, lag-handover.LiveLag)
		} else if h.expectedUntil != clock.Never {
			partial = true
		}
		if lag > handover.Window {
			continue
		}
		h.stays = slices.DeleteFunc(h.stays, func(s stay) bool { return s.until <= n.now })
		for _, stay := range h.stays {
			rows[stay.group], s.vacant = append(rows[stay.group], h.row), false
		}
	}
	s.tag++
	names := n.vocabulary()
	s.outbox.parcels, s.outbox.next = nil, n.now
	for i, group := range n.layout.Groups {
		if s.vacant == (group == n.layout.Vacant) {
			s.outbox.parcels = append(s.outbox.parcels, parcel{batch: &batch{
				site: n.layout.Self, group: group.ID, tag: s.tag, made: n.now, behindMs: n.now.AgeMs(n.now.Add(-behind)),
				partial: partial, names: names, encoded: table.Encode(rows[i], n.now), count: len(rows[i]),
			}})
		}
	}
}
