package gossip

import (
	"slices"

	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/table"
	"example.com/kestrel/internal/wire/searchwire"
)

// mostApart bounds the hosts that a request names.
const mostApart = 256

// newcomer is a host that has lately arrived at its site. The site that it left cannot know, so there its last report
// may be in a sum, unless every report in the sums was made after it came. Otherwise the count is made again, with that host as a row everywhere.
//
// A host reports to one site at 10 s, and to another at 11 s. At 12 s the sums have reports from 9.9 s on, so the count takes
// two rounds. At 14 s they have none from before 11.8 s. Either way both its reports end up as rows, which merge by ID.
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

// admitNewcomers adds those to a job's rows that cannot be in its sums, and returns the IDs of the others.
func (n *Node) admitNewcomers(j *job) (unsure []string) {
	oldest := oldestSum(j.Rows)
	admitted := make([]table.Row, 0, len(j.newcomers))
	for _, h := range j.newcomers {
		if _, apart := slices.BinarySearch(j.query.Apart, h.row.ID); apart || h.came.Add(cameMargin) < oldest {
			admitted = append(admitted, h.row)
		} else {
			unsure = append(unsure, h.row.ID)
		}
	}
	j.newcomers = nil
	n.merge(j, admitted)
	slices.Sort(unsure)
	return slices.Compact(unsure)
}

// countAgain starts a job anew with some hosts kept out of the sums. If they are many, or that has been tried, it has no sums.
func (n *Node) countAgain(j *job, unsure []string) {
	q := *j.query
	if q.Apart = unsure; len(unsure) > mostApart || j.query.Apart != nil {
		q.Sums, q.Apart = false, nil
	}
	n.memory.Jobs.Give(j.owner, j.charged-n.memory.JobBytes)
	j.query, j.charged = &q, n.memory.JobBytes
	j.Result, j.positions, j.calls = Result{}, nil, nil
	n.start(j, n.layout.Scope(j.query), Deadline)
}
