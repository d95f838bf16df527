package gossip

import (
	"slices"
	"strconv"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/handover"
	"example.com/kestrel/internal/shared/table"
)

// stopsAtLimit reports whether any matches will do, so that the search can end before all answer.
func (j *job) stopsAtLimit() bool { return j.query.Request.Limit > 0 && !j.query.Ranked() }

// meetsLimit reports whether enough rows will outlive the way to the client.
func (j *job) meetsLimit(now clock.Time) bool {
	if len(j.Rows) < j.query.Limit {
		return false
	}
	count, maxAge := 0, min(j.query.MaxAge, handover.Oldest)-freshMargin
	quota := j.query.Quota()
	for i := range j.Rows {
		if quota.Take(&j.Rows[i]) && now.TrueAge(j.Rows[i].Born) <= maxAge {
			count++
		}
	}
	return count >= j.query.Limit
}

func (j *job) cutShort() {
	j.Covers = append(j.Covers, handover.Cover{Gap: kestrelv1.Coverage_CUT_SHORT})
}

// merge adds rows to a job, and keeps one report of each host.
func (n *Node) merge(j *job, rows []table.Row) {
	if j.positions == nil {
		j.positions = make(map[string]int, len(rows))
		// Most jobs have one answer, whose rows can stay where they are.
		j.Rows = rows[:0]
	}
	j.Rows = slices.Grow(j.Rows, len(rows))
	for i := range rows {
		if position, held := j.positions[rows[i].ID]; held {
			j.choose(&j.Rows[position], &rows[i])
		} else {
			j.positions[rows[i].ID] = len(j.Rows)
			j.Rows = append(j.Rows, rows[i])
		}
	}
}

// choose keeps one of two reports of a host. If a spread counts them for different values, the other has kept hosts out in vain.
func (j *job) choose(held, other *table.Row) {
	q := j.query
	if per := q.Request.Per; per != "" && q.Key(held, per) != q.Key(other, per) {
		j.cutShort()
	}
	if q.CompareReports(other, held) < 0 {
		*held = *other
	}
}

// ignoreFartherPlaces spares an answer that has enough near hosts the flags of places that could not have bettered them.
// It then counts as truncated, so it is flagged if it falls below its limit on the way.
func (j *job) ignoreFartherPlaces() {
	q := j.query
	if q.Request.Near == "" || len(j.Rows) < q.Limit {
		return
	}
	farthest := q.Distance(j.Rows[len(j.Rows)-1].Site)
	j.Truncated = true
	j.Covers = slices.DeleteFunc(j.Covers, func(c handover.Cover) bool { return q.LeastDistance(c.Region, c.Site) > farthest })
}

// arrange puts a job's rows in their final order and drops those past the spares.
func (n *Node) arrange(j *job) {
	q, displaced := j.query, false
	j.Rows = slices.DeleteFunc(j.Rows, func(row table.Row) bool {
		expired := n.now.TrueAge(row.Born) > handover.Oldest
		displaced = displaced || expired && (handover.IsTotal(&row) || handover.StandsForOthers(q.Request))
		return expired
	})
	if displaced {
		j.cutShort()
	}
	wanted := q.Wanted()
	switch {
	case q.Totals():
		n.addUp(j)
		return
	case q.Ranked():
		best := shortlist{query: q}
		for i := range j.Rows {
			if rank := q.Rank(&j.Rows[i]); rank <= j.horizon {
				best.add(j.Rows[i], rank)
			}
		}
		j.Rows = best.appendRows(j.Rows[:0])
		j.Truncated = j.Truncated || best.truncated
		if j.done == nil || q.Request.AmongBest == 0 {
			return
		}
		wanted = q.Limit
	case q.Request.MaxPer > 0:
		quota := q.Quota()
		j.Rows = slices.DeleteFunc(j.Rows, func(row table.Row) bool { return !quota.Take(&row) })
	}
	// Rows are in order of arrival, so the nearest regions' are kept. Each member has drawn its own
	// at random.
	if len(j.Rows) > wanted {
		j.Rows, j.Truncated = j.Rows[:wanted], true
	}
	if j.done != nil {
		n.random.Shuffle(min(len(j.Rows), q.Limit), func(a, b int) { j.Rows[a], j.Rows[b] = j.Rows[b], j.Rows[a] })
	}
}

// addUp replaces the hosts of the node's region by their totals. One group could not do that for itself, since a host
// that has crossed an edge is in two. The oldest reports are added up apart, so that their expiry costs only themselves.
func (n *Node) addUp(j *job) {
	request := j.query.Request
	young, old := handover.Totals{}, handover.Totals{}
	var words []table.Word
	for _, name := range request.Sum {
		words = append(words, table.Attribute(name))
	}
	sums := make([]float64, len(words))
	j.Rows = slices.DeleteFunc(j.Rows, func(row table.Row) bool {
		if handover.IsTotal(&row) {
			return false
		}
		for i, word := range words {
			sums[i], _ = row.Number(word)
		}
		totals := young
		if n.now.Sub(row.Born) > handover.Covered {
			totals = old
		}
		totals.Add(handover.Total{Key: j.query.Key(&row, request.GroupBy), Hosts: 1, Sums: sums, Born: row.Born})
		return true
	})
	var builder table.Builder
	for i, total := range append(young.Sorted(), old.Sorted()...) {
		j.Rows = append(j.Rows, total.Row(&builder, n.layout.Region+" "+strconv.Itoa(i)))
	}
}
