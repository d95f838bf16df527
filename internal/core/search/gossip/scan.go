package gossip

import (
	"cmp"
	"slices"

	"example.com/kestrel/internal/core/search/query"
	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/handover"
	"example.com/kestrel/internal/shared/table"
)

// matches is what a member finds for one query.
type matches struct {
	rows              []table.Row
	scanned           int
	truncated, tooOld bool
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

// scan filters a group on exact values. It takes the sites in a random order and each from a random
// row, so that an answer that stops at its limit is a different sample every time. The rows must be
// recycled before the next scan.
func (n *Node) scan(m *member, q *query.Query) matches {
	s := scanner{query: q, now: n.now, region: n.layout.Region, wanted: q.Wanted(), best: shortlist{query: q}}
	s.rows = n.spareRows
	everySite := !q.NamesSites()
	for i := range m.order {
		drawn := i + n.random.IntN(len(m.order)-i)
		m.order[i], m.order[drawn] = m.order[drawn], m.order[i]
		b := m.batches[m.order[i]]
		if b != nil && len(b.blocks) > 0 && (everySite || q.MayMatchSite(b.site, s.region)) && !s.scanBatch(b, n.random.Int()) {
			break
		}
	}
	if q.Order() != "" {
		s.rows, s.truncated = s.best.appendRows(s.rows), s.best.truncated
	}
	return s.matches
}

type scanner struct {
	matches
	query  *query.Query
	now    clock.Time
	region string
	wanted int
	best   shortlist
}

// scanBatch goes round a batch's rows, and reports whether more are wanted.
func (s *scanner) scanBatch(b *batch, draw int) bool {
	first := draw % len(b.blocks)
	for turn := range b.blocks {
		block := &b.blocks[(first+turn)%len(b.blocks)]
		rows := block.All
		s.scanned += rows.Len()
		if s.best.truncated {
			rows = s.query.RankedUpTo(block, rows, s.best.entries[s.wanted-1].rank)
		}
		if rows = s.query.Filter(block, rows, s.region); rows == 0 {
			continue
		}
		skipped := table.Set(1)<<(draw/len(b.blocks)%block.All.Len()) - 1
		if !s.take(block, rows&^skipped) || !s.take(block, rows&skipped) {
			return false
		}
	}
	return true
}

// take reports whether more rows are wanted after some matches.
func (s *scanner) take(block *table.Block, rows table.Set) bool {
	ordered := s.query.Order() != ""
	for place := range rows.Places {
		switch age := s.now.TrueAge(block.Born(place)); {
		case age > handover.Oldest:
		case age > s.query.MaxAge:
			s.tooOld = true
		case ordered:
			s.best.add(block.Row(place), s.query.RankIn(block, place))
		case len(s.rows) == s.wanted:
			s.truncated = true
			return false
		default:
			s.rows = append(s.rows, block.Row(place))
		}
	}
	return true
}

// shortlist keeps the hosts that come first in a query's order.
type shortlist struct {
	query     *query.Query
	entries   []ranked
	truncated bool
}

type ranked struct {
	rank float64
	row  table.Row
}

func (s *shortlist) add(row table.Row, rank float64) {
	if s.truncated && rank >= s.entries[s.query.Wanted()-1].rank {
		return
	}
	if s.entries = append(s.entries, ranked{rank, row}); len(s.entries) >= 2*s.query.Wanted() {
		s.trim()
	}
}

func (s *shortlist) trim() {
	// A host that has moved has a row at each site for a while. The younger counts.
	slices.SortFunc(s.entries, func(a, b ranked) int {
		return cmp.Or(cmp.Compare(a.row.ID, b.row.ID), cmp.Compare(b.row.Born, a.row.Born))
	})
	s.entries = slices.CompactFunc(s.entries, func(a, b ranked) bool { return a.row.ID == b.row.ID })
	slices.SortFunc(s.entries, func(a, b ranked) int { return cmp.Compare(a.rank, b.rank) })
	if wanted := s.query.Wanted(); len(s.entries) > wanted {
		s.entries, s.truncated = s.entries[:wanted], true
	}
}

func (s *shortlist) appendRows(rows []table.Row) []table.Row {
	s.trim()
	for _, entry := range s.entries {
		rows = append(rows, entry.row)
	}
	return rows
}
