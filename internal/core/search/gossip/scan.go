package gossip

import (
	"cmp"
	"math/bits"
	"slices"

	"example.com/kestrel/internal/core/search/query"
	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/handover"
	"example.com/kestrel/internal/shared/table"
)

// matches is what a member finds for one query.
type matches struct {
	rows []table.Row
	// newcomers are apart from the rows only in a count that has sums.
	newcomers         []newcomer
	scanned           int
	truncated, tooOld bool
	// tooEarly says that a match was from before the time asked for.
	tooEarly bool
}

// keptRows bounds the array that a node reuses for its matches.
const keptRows = 512

// recycle takes back the rows of a search, which must not keep old batches alive.
func (n *Node) recycle(rows []table.Row) {
	if clear(rows); cap(rows) <= keptRows {
		n.spareRows = rows[:0]
	} else {
		n.spareRows = nil
	}
}

// scan filters a group on exact values, and leaves out reports from before a time. It takes the sites in a random order
// and each from a random row. If any matches will do it takes one of each site in turn, so that the answer is spread,
// and a different sample every time. The rows must be recycled before the next scan.
func (n *Node) scan(m *member, q *query.Query, since clock.Time) matches {
	s := scanner{query: q, now: n.now, since: since, region: n.layout.Region, wanted: q.Wanted(), best: shortlist{query: q}, quota: q.Quota()}
	s.rows = n.spareRows
	everySite := !q.NamesSites()
	open := n.spareCursors
	for i := 0; i < len(m.order) && !s.truncated; i++ {
		if i%drawnAtOnce == 0 {
			n.drawSites(m, i, everySite)
		}
		b := m.batches[m.order[i]]
		if b == nil || len(b.blocks) == 0 || !everySite && !q.MayMatchSite(b.site, s.region) {
			continue
		}
		if c := (cursor{site: m.order[i], draw: n.random.Int()}); s.turn(b, &c) {
			open = append(open, c)
		}
	}
	for len(open) > 0 && !s.truncated {
		left := open[:0]
		for _, c := range open {
			if !s.truncated && s.turn(m.batches[c.site], &c) {
				left = append(left, c)
			}
		}
		open = left
	}
	n.spareCursors = open[:0]
	if q.Ranked() {
		s.rows = s.best.appendRows(s.rows)
		s.truncated = s.best.truncated
	}
	return s.matches
}

// drawnAtOnce is how many sites a scan draws at a time.
const drawnAtOnce = 16

// drawSites fills the next places of a member's order at random. If those sites will be scanned, it has their first blocks loaded.
func (n *Node) drawSites(m *member, from int, scanned bool) {
	blocks := make([]*table.Block, 0, drawnAtOnce)
	end := min(from+drawnAtOnce, len(m.order))
	for i := from; i < end; i++ {
		drawn := i + n.random.IntN(len(m.order)-i)
		m.order[i], m.order[drawn] = m.order[drawn], m.order[i]
	}
	if !scanned {
		return
	}
	for _, position := range m.order[from:end] {
		if b := m.batches[position]; b != nil && len(b.blocks) > 0 {
			blocks = append(blocks, &b.blocks[0])
		}
	}
	table.Prefetch(blocks)
}

type scanner struct {
	matches
	query      *query.Query
	now, since clock.Time
	region     string
	wanted     int
	best       shortlist
	quota      query.Quota
}

// cursor is how far a scan has gone round the batch at a place of the shard.
type cursor struct {
	site, draw int
	// filtered counts the blocks so far, and rows has the matches that are left of the last.
	filtered int
	block    int
	rows     table.Set
	// skipped are the block's rows that come last.
	skipped table.Set
}

// turn takes a site's matches, or only the next if the answer may stop at its limit. It reports whether any may be left.
func (s *scanner) turn(b *batch, c *cursor) bool {
	oneOnly := s.query.Request.Limit > 0 && !s.query.Ranked()
	for c.rows != 0 || s.filter(b, c) {
		place := bits.TrailingZeros64(uint64(cmp.Or(c.rows&^c.skipped, c.rows)))
		c.rows &^= 1 << place
		if s.take(&b.blocks[c.block], place) && (oneOnly || s.truncated) {
			return true
		}
	}
	return false
}

// filter moves a cursor to the next block that has matches, if there is one.
func (s *scanner) filter(b *batch, c *cursor) bool {
	for ; c.rows == 0 && c.filtered < len(b.blocks); c.filtered++ {
		c.block = (c.draw%len(b.blocks) + c.filtered) % len(b.blocks)
		block := &b.blocks[c.block]
		rows := block.All
		s.scanned += rows.Len()
		if s.best.truncated {
			rows = s.query.RankedUpTo(block, rows, s.best.horizon)
		}
		c.rows = s.query.Filter(block, rows, s.region)
		c.skipped = table.Set(1)<<(c.draw/len(b.blocks)%block.All.Len()) - 1
	}
	return c.rows != 0
}

// timely reports whether a match is young enough.
func (s *scanner) timely(born clock.Time) bool {
	switch age := s.now.TrueAge(born); {
	case age > handover.Oldest:
		return false
	case age > s.query.MaxAge:
		s.tooOld = true
		return false
	case born < s.since:
		s.tooEarly = true
		return false
	}
	return true
}

// take reports whether a match is of use.
func (s *scanner) take(block *table.Block, place int) bool {
	if !s.timely(block.Born(place)) {
		return false
	}
	switch row := block.Row(place); {
	case s.query.Ranked():
		s.best.add(row, s.query.RankIn(block, place))
	case !s.quota.Take(&row):
		return false
	case len(s.rows) == s.wanted:
		s.truncated = true
	default:
		s.rows = append(s.rows, row)
	}
	return true
}

// shortlist keeps the hosts that come first in a query's order.
type shortlist struct {
	query   *query.Query
	entries []ranked
	// Once the list is truncated, it takes no row whose rank is horizon or worse.
	truncated bool
	horizon   float64
}

type ranked struct {
	rank float64
	row  table.Row
}

func (s *shortlist) add(row table.Row, rank float64) {
	if s.truncated && rank >= s.horizon {
		return
	}
	if s.entries = append(s.entries, ranked{rank, row}); len(s.entries) >= 2*s.query.Wanted() {
		s.trim()
	}
}

// trim leaves one row for each place that a host takes. One that has moved has a row at each site for a while.
// If the spread counts them for different values, each may have kept others out, so both stay for [job.choose] to see.
func (s *shortlist) trim() {
	q := s.query
	byPlace := func(a, b *ranked) int {
		if order := cmp.Compare(a.row.ID, b.row.ID); order != 0 || q.Request.Per == "" {
			return order
		}
		return cmp.Compare(q.Key(&a.row, q.Request.Per), q.Key(&b.row, q.Request.Per))
	}
	slices.SortFunc(s.entries, func(a, b ranked) int {
		if order := byPlace(&a, &b); order != 0 {
			return order
		}
		return q.CompareReports(&a.row, &b.row)
	})
	s.entries = slices.CompactFunc(s.entries, func(a, b ranked) bool { return byPlace(&a, &b) == 0 })
	slices.SortFunc(s.entries, func(a, b ranked) int { return cmp.Compare(a.rank, b.rank) })
	quota := q.Quota()
	s.entries = slices.DeleteFunc(s.entries, func(entry ranked) bool { return !quota.Take(&entry.row) })
	if wanted := q.Wanted(); len(s.entries) > wanted {
		s.entries = s.entries[:wanted]
		s.truncated, s.horizon = true, s.entries[wanted-1].rank
	}
}

func (s *shortlist) appendRows(rows []table.Row) []table.Row {
	s.trim()
	for _, entry := range s.entries {
		rows = append(rows, entry.row)
	}
	return rows
}
