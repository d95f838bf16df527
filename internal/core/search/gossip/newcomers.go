package gossip

import (
	"slices"

	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/handover"
	"example.com/kestrel/internal/shared/table"
	"example.com/kestrel/internal/wire/searchwire"
)

// newcomer is a host that has lately arrived at its site. The site that it left cannot know, so there its last report
// may be in a sum. It therefore counts only once every report in the sums was made after it came.
//
// A host reports to one site at 10 s, and to another at 11 s. At 12 s the sums have reports from 9.9 s on, so it counts
// only by its old report. At 14 s they have none from before 11.8 s. Both its reports are then rows, which merge by ID.
type newcomer struct {
	row table.Row
	// came is a lower bound on when it made its first report for the site.
	came clock.Time
}

// noteNewcomer marks a row of one part of the site's own batch.
func (n *Node) noteNewcomer(h *host, b *batch, part, row int) {
	for len(b.newcomers) < len(n.layout.Own.Groups) {
		b.newcomers = append(b.newcomers, &searchwire.Newcomers{})
	}
	marked := b.newcomers[part]
	marked.Rows = append(marked.Rows, uint32(row))
	marked.AgesMs = append(marked.AgesMs, n.now.AgeMs(max(h.came, n.now.Add(-newcomerTime))))
}

// ownNewcomers are those of a member's batch, or nil.
func (b *batch) ownNewcomers() *searchwire.Newcomers {
	if len(b.newcomers) != 1 || len(b.newcomers[0].GetRows()) != len(b.newcomers[0].GetAgesMs()) {
		return nil
	}
	return b.newcomers[0]
}

// came is for a marked row of a member's batch.
func (b *batch) came(row int) clock.Time {
	marked := b.ownNewcomers()
	i, _ := slices.BinarySearch(marked.Rows, uint32(row))
	return b.made.Back(marked.AgesMs[min(i, len(marked.AgesMs)-1)])
}

// encodeNewcomers puts newcomers before some other rows.
func (n *Node) encodeNewcomers(newcomers []newcomer, others []table.Row) (rows []table.Row, agesMs []uint32) {
	rows, agesMs = make([]table.Row, len(newcomers), len(newcomers)+len(others)), make([]uint32, len(newcomers))
	for i := range newcomers {
		rows[i], agesMs[i] = newcomers[i].row.Bare(), n.now.AgeMs(newcomers[i].came)
	}
	return append(rows, others...), agesMs
}

// takeNewcomers returns the other rows of an answer.
func (j *job) takeNewcomers(rows []table.Row, agesMs []uint32, base clock.Time) []table.Row {
	count := min(len(rows), len(agesMs))
	for i, row := range rows[:count] {
		j.newcomers = append(j.newcomers, newcomer{row, base.Back(agesMs[i])})
	}
	return rows[count:]
}

// admitNewcomers adds those to a job's rows that cannot be in its sums.
func (n *Node) admitNewcomers(j *job) {
	oldest := oldestSum(j.Rows)
	admitted := make([]table.Row, 0, len(j.newcomers))
	first := -1
	for i, h := range j.newcomers {
		if h.came.Add(cameMargin) < oldest {
			admitted = append(admitted, h.row)
		} else if first < 0 || h.came < j.newcomers[first].came {
			first = i
		}
	}
	// The count is whole only while the earlier reports of those that were left out live.
	if first >= 0 {
		h := j.newcomers[first]
		expires := h.came.Add(handover.Oldest - steadyGap)
		j.Covers = append(j.Covers, handover.Cover{Region: n.layout.Fleet.RegionOf(h.row.Site), Site: h.row.Site, Cut: expires.Add(-handover.Covered)})
	}
	j.newcomers = nil
	n.merge(j, admitted)
}
