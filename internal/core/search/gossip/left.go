package gossip

import (
	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/search/query"
	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/handover"
)

// CompleteLeft lets add change each stored report for which [Report.LeftUnknown] holds. The reports keep their ages.
func (n *Node) CompleteLeft(add func(*Report), now clock.Time) {
	n.begin(now)
	defer n.end()
	for _, h := range n.site.hosts {
		if !h.leftUnknown {
			continue
		}
		report := Report{Row: h.row}
		if add(&report); report.LeftUnknown {
			continue
		}
		report.Site, report.Born = h.row.Site, h.row.Born
		h.row, h.leftUnknown = report.Row, false
		n.noteNames([]Report{report})
		n.site.nextBatch = min(n.site.nextBatch, n.now.Add(earlyBatchDelay))
	}
}

// unknownLeft has a cover for each site that cannot tell what is left of some host, if a query names that.
func (n *Node) unknownLeft(m *member, q *query.Query) (covers []handover.Cover) {
	if !q.NamesLeft() {
		return nil
	}
	for _, b := range m.batches {
		if b != nil && b.leftUnknown && q.MayMatchSite(b.site, n.layout.Region) {
			covers = append(covers, handover.Cover{Region: n.layout.Region, Site: b.site, Gap: kestrelv1.Coverage_LEFT_UNKNOWN})
		}
	}
	return covers
}
