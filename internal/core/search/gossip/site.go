package gossip

import (
	"errors"
	"fmt"
	"math/rand/v2"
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
	// LeftUnknown says that the row lacks what is left of the host's capacities, since its reservations could not be read.
	LeftUnknown bool
	Call
}

// Call is what the reports of one call share.
type Call struct {
	Order Order
	// SerialElsewhere is the highest serial that the sender has sent to another node.
	SerialElsewhere uint64
	// OtherSites may expect the hosts that retire, and have been sent no later call.
	OtherSites []string
}

type host struct {
	id   string
	hash uint64
	// row has no site while the host is only announced. Its first report is then made after Born.
	row         table.Row
	leftUnknown bool
	// expectedUntil is when the host will be absent, and Never after its last report.
	expectedUntil clock.Time
	// spoke is when the host last did, and heard the same but for the node's pauses since.
	spoke, heard clock.Time
	order        Order
	// arrived is when it last came from elsewhere or after a silence, and change the version of the outbox that says so.
	arrived clock.Time
	change  uint64
	// came is when the first report was made of those that have since kept it a row at the site.
	came clock.Time
	// unsought says that it has not been looked for on other lists since, and roams that it may be on that of any site.
	unsought, roams bool
	// strange says that its reporter is new to the site, and that not every cell has been asked about it since.
	strange   bool
	sightings []sighting
	// batched is the number of the last batch before the row came.
	batched uint64
	stays   []stay
}

type site struct {
	hosts []*host
	byID  map[string]*host
	// absent has the hosts that have been silent for SilenceLimit or since a restart, by their hashes.
	absent    map[uint64]*host
	retired   map[uint64]retirement
	inventory inventory
	// names says when each name without groups was last reported.
	names map[table.Entry]clock.Time
	// partialUntil ends the time in which some live hosts may not have been heard.
	partialUntil clock.Time
	// marked is the last reason for that, and lastPartial why the last batch was partial.
	marked, lastPartial Partial
	// backlogs are those of its recent pauses and late reports.
	backlogs []backlog
	// started is when the node did, but for its pauses since.
	started clock.Time
	// Until settledAt a restarted site gives hosts that it has never listed the time to come.
	settledAt clock.Time
	firstRun  bool
	// sitesUnconfirmed is as in [Node.DoubtSites].
	sitesUnconfirmed bool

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

func newSite(self string, now clock.Time, random *rand.Rand) site {
	return site{
		byID: map[string]*host{}, absent: map[uint64]*host{}, retired: map[uint64]retirement{},
		inventory: newInventory(self), names: map[table.Entry]clock.Time{},
		started: now, partialUntil: now.Add(handover.Covered), marked: justStarted, settledAt: now.Add(SilenceLimit),
		last: &batch{made: now}, batches: uint64(random.Uint32()) + 1, offerAt: clock.Forever, vacant: true,
		// A random phase keeps a region's sites from sending at once.
		nextBatch: now.Add(time.Duration(random.Int64N(int64(Interval)))),
	}
}

// Hosts is the number of hosts that the site has heard from lately or expects.
func (n *Node) Hosts() int { return len(n.site.hosts) }

// Report takes one call's reports of hosts of this site, made no earlier than born, which counts from a
// [Node.Reading]. ErrStaleClock says that it has left out some that are undated or too old, and expects
// to hear again from those. The zero epoch only announces them. After any other error it has taken
// none, and unless that is ErrSiteFull the reports are at fault.
func (n *Node) Report(reports []Report, epoch clock.Epoch, born, now clock.Time) error {
	n.begin(now)
	defer n.end()
	s, now := &n.site, n.now
	s.inventory.outbox.needed = 0
	if err := n.checkNumbers(reports); err != nil {
		return err
	}
	newcomers := 0
	for i := range reports {
		// A retirement takes no room.
		if s.byID[reports[i].ID] == nil && (epoch != 0 || !reports[i].Last) {
			newcomers++
		}
	}
	if len(s.hosts)+newcomers > MaxSiteHosts {
		n.markPartial(reportRefused)
		return ErrSiteFull
	}
	dated := epoch == n.epoch && born <= now
	// A reporter's dates are lower bounds. So one that is ahead shows that this machine has stood still, and holds older reports than it thinks.
	ahead := epoch == n.epoch && born.Sub(now) > handover.Window-handover.Oldest
	if len(reports) > 0 && ahead && now >= s.partialUntil {
		s.nextBatch = now
	}
	switch lag := now.Sub(born); {
	case len(reports) == 0:
	case ahead:
		n.markPartial(clockLeapt)
	case dated && lag > longestLag:
		n.markPartial(reportsLate)
	case dated && lag > handover.LiveLag:
		n.expectBacklog(born, lag)
	}
	// A host whose reports cannot be dated may have been making them for any length of time.
	since, _ := s.readUpTo(now)
	if epoch != 0 || now < max(s.partialUntil, s.settledAt) || s.inventory.own.listed == nil {
		since = clock.Never
	}
	fresh := make([]Report, 0, len(reports))
	for _, report := range reports {
		if report.Born = clock.Never; dated && report.Later <= now.Sub(born) {
			report.Born = born.Add(report.Later)
		}
		if report.Born != clock.Never && now.Sub(report.Born) <= handover.Window {
			fresh = append(fresh, report)
		} else {
			s.heed(&report, since, now)
		}
	}
	if len(fresh) > 0 {
		n.take(fresh)
	}
	if !dated || len(fresh) < len(reports) {
		return ErrStaleClock
	}
	return nil
}

func (n *Node) take(reports []Report) {
	s, now := &n.site, n.now
	names := len(s.names)
	n.noteNames(reports)
	for _, report := range reports {
		report.Site = n.layout.Self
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
	s.started = s.started.Add(pause)
	if s.settledAt != clock.Never {
		s.settledAt = s.settledAt.Add(pause)
	}
	for _, h := range s.hosts {
		if h.expected() {
			h.expectedUntil, h.heard = h.expectedUntil.Add(pause), h.heard.Add(pause)
		}
	}
}

// Refused notes that some reports were turned away before they reached the node.
func (n *Node) Refused(now clock.Time) {
	n.begin(now)
	defer n.end()
	n.markPartial(reportRefused)
}

func (n *Node) store(report Report) {
	row := report.Row
	h := n.site.host(row.ID, row.Born)
	if n.site.heed(&report, row.Born, n.now); h.row.Site != "" && row.Born < h.row.Born {
		return
	}
	if h.row.Site == "" || n.now.Sub(h.row.Born) > handover.Oldest {
		h.came = row.Born
	}
	h.row, h.leftUnknown = row, report.LeftUnknown
	if h.batched != n.site.batches {
		h.batched = n.site.batches
		n.site.heard++
	}
}
