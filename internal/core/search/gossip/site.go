package gossip

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/handover"
	"example.com/kestrel/internal/shared/table"
)

// MaxSiteHosts bounds the hosts of one site. Past it new hosts are refused and the site is partial.
const MaxSiteHosts = 10_000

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
	// Later is how long after the time of its call the report was made, at the least.
	Later time.Duration
	// Line may be nil.
	Line Line
}

type host struct {
	id   string
	hash uint64
	// row has no site while the host is only announced. Its first report is then made after Born.
	row table.Row
	// expectedUntil is when the node next asks whether to stop waiting for a report, and Never after the last.
	expectedUntil clock.Time
	// heard is when the host last spoke, and line by what. stopped says that its silence since is no cut,
	// and moved that another site has heard it.
	heard          clock.Time
	line           Line
	stopped, moved bool
	// batched is the number of the last batch before the row came.
	batched uint64
	stays   []stay
}

type site struct {
	hosts []*host
	byID  map[string]*host
	// absent has the IDs, by their hashes, of hosts that stopped without a word and are no longer awaited.
	absent map[uint64]string
	seek   seek
	// names says when each name without groups was last reported.
	names map[table.Entry]clock.Time
	// partialUntil ends the time in which some live hosts may not have been heard.
	partialUntil clock.Time
	// A restarted site is partial until recallUntil, and then while it awaits the hosts that it had.
	firstRun    bool
	recall      recall
	recallUntil clock.Time

	// last is the newest of so many batches, and heard counts the hosts that have reported since.
	last      *batch
	batches   uint64
	heard     int
	nextBatch clock.Time
	// offerAt is when to offer the last batch again, unless a receipt comes.
	offerAt   clock.Time
	offeredTo string
	// grid is that of the last batch's parts. The batch had no host if vacant, and has reached a member if seen.
	grid         uint64
	vacant, seen bool
}

func newSite(now clock.Time, random *rand.Rand) site {
	return site{
		byID: map[string]*host{}, absent: map[uint64]string{}, names: map[table.Entry]clock.Time{},
		partialUntil: now.Add(handover.Covered), recallUntil: now.Add(SilenceLimit),
		recall: recall{hosts: map[uint64]bool{}, met: map[uint64]bool{}, settled: clock.Forever},
		last:   &batch{made: now}, batches: uint64(random.Uint32()) + 1, offerAt: clock.Forever, vacant: true,
		// A random phase keeps a region's sites from sending at once.
		nextBatch: now.Add(time.Duration(random.Int64N(int64(Interval)))),
	}
}

// Hosts is the number of hosts that the site has heard from lately or expects.
func (n *Node) Hosts() int { return len(n.site.hosts) }

// Report takes the reports of hosts of this site, made no earlier than born, which counts from a
// [Node.Reading]. ErrStaleClock says that it has left out some that are undated or too old, and expects
// to hear again from those. The zero epoch only announces them. After any other error it has taken
// none, and unless that is ErrSiteFull the reports are at fault.
func (n *Node) Report(reports []Report, epoch clock.Epoch, born, now clock.Time) error {
	n.begin(now)
	defer n.end()
	s, now := &n.site, n.now
	if err := n.checkNumbers(reports); err != nil {
		return err
	}
	newcomers := 0
	for i := range reports {
		if s.byID[reports[i].ID] == nil {
			newcomers++
		}
	}
	if len(s.hosts)+newcomers > MaxSiteHosts {
		n.markPartial()
		return ErrSiteFull
	}
	dated := epoch == n.epoch && born <= now
	if len(reports) > 0 && dated && now.Sub(born) > handover.LiveLag {
		n.markPartial()
	}
	fresh, stale := make([]Report, 0, len(reports)), []Report(nil)
	for _, report := range reports {
		if dated && report.Later <= now.Sub(born) && now.Sub(born)-report.Later <= handover.Window {
			fresh = append(fresh, report)
		} else {
			stale = append(stale, report)
		}
	}
	expired := len(stale) > 0
	// A report that was overtaken by its host's last does not say that more will come.
	stale = slices.DeleteFunc(stale, func(report Report) bool {
		h := s.byID[report.ID]
		return dated && h != nil && h.expectedUntil == clock.Never && report.Later < h.row.Born.Sub(born)
	})
	n.expect(stale, epoch != 0 || now < s.partialUntil || s.recallUntil != clock.Never)
	if len(fresh) > 0 {
		n.take(fresh, born)
	}
	if !dated || expired {
		return ErrStaleClock
	}
	return nil
}

func (n *Node) take(reports []Report, born clock.Time) {
	s, now := &n.site, n.now
	names := len(s.names)
	n.noteNames(reports)
	for _, report := range reports {
		report.Site, report.Born = n.layout.Self, born.Add(report.Later)
		n.store(report)
	}
	if s.heard >= len(s.hosts) {
		s.nextBatch = min(s.nextBatch, max(now, s.last.made.Add(shortestInterval)))
	}
	if s.vacant || len(s.names) > names {
		s.nextBatch = min(s.nextBatch, now.Add(earlyBatchDelay))
	}
	n.tickSite()
	n.Counters.Reports += uint64(len(reports))
}

// expect notes hosts whose reports are to come, or no longer. unheard says that they may have been
// reporting for any length of time.
func (n *Node) expect(reports []Report, unheard bool) {
	since := n.now
	if unheard {
		since = clock.Never
	}
	for i := range reports {
		if reports[i].Last {
			n.site.retire(&reports[i])
		} else {
			n.site.host(reports[i].ID, since).hear(reports[i].Line, n.now)
		}
	}
}

// host finds a host, or adds one that has made no report before a time.
func (s *site) host(id string, since clock.Time) *host {
	h := s.byID[id]
	if h == nil {
		// The key must not keep a whole request in memory.
		h = &host{expectedUntil: clock.Never, row: table.Row{ID: strings.Clone(id), Born: since}}
		h.id, h.hash = h.row.ID, HashID(id)
		s.byID[h.id] = h
		s.hosts = append(s.hosts, h)
	}
	return h
}

// discount takes a time in which the node did not run out of every host's silence.
func (s *site) discount(pause time.Duration) {
	if s.recallUntil != clock.Never {
		s.recallUntil = s.recallUntil.Add(pause)
	}
	for _, h := range s.hosts {
		if h.expectedUntil != clock.Never {
			h.expectedUntil, h.heard = h.expectedUntil.Add(pause), h.heard.Add(pause)
		}
	}
}

// Refused notes that some reports were turned away before they reached the node.
func (n *Node) Refused(now clock.Time) {
	n.begin(now)
	defer n.end()
	n.markPartial()
}

// markPartial keeps the site from vouching for having heard every host.
func (n *Node) markPartial() { n.site.partialUntil = n.now.Add(handover.Covered) }

func (n *Node) store(report Report) {
	row := report.Row
	h := n.site.host(row.ID, row.Born)
	overtaken := h.row.Site != "" && row.Born < h.row.Born
	if report.Last {
		n.site.retire(&report)
	} else if !overtaken || h.expectedUntil != clock.Never {
		h.hear(report.Line, n.now)
	}
	if overtaken {
		return
	}
	h.row = row
	if h.batched != n.site.batches {
		h.batched = n.site.batches
		n.site.heard++
	}
}
