package gossip

import (
	"slices"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/search/query"
	"example.com/kestrel/internal/shared/handover"
)

// A region's quorum may have its majority beyond a split, and add a site there of which no node on this side hears.
// So one site of each region keeps asking that quorum for its map. An answer for the region then lacks that site's
// batch, or has its word that the quorum is silent, or comes from nodes that it has told of every site.

// DoubtSites says whether the node, which asks its region's quorum for the list of sites, has lately had no answer.
func (n *Node) DoubtSites(doubted bool) { n.site.sitesUnconfirmed = doubted }

// unknownSites has a cover if the region may have sites that the node does not know, and a query could match those.
func (n *Node) unknownSites(m *member, q *query.Query) []handover.Cover {
	doubted := slices.ContainsFunc(m.batches, func(b *batch) bool { return b != nil && b.sitesUnconfirmed })
	doubted = doubted || n.lacksFirstSite(m, q)
	if !doubted || !q.MayMatchNewSite(n.layout.Region) {
		return nil
	}
	return []handover.Cover{{Region: n.layout.Region, Gap: kestrelv1.Coverage_OTHER_SITES}}
}

// lacksFirstSite reports whether the site that would raise the doubt is silent, and a query leaves it out, so that nothing else flags that.
func (n *Node) lacksFirstSite(m *member, q *query.Query) bool {
	if !q.NamesSites() {
		return false
	}
	first := n.layout.FirstSite()
	position, inShard := m.group.Shard.Position(first)
	if !inShard || q.MayMatchSite(first, n.layout.Region) {
		return false
	}
	b := m.batches[position]
	return b == nil || n.now.Sub(b.made) > handover.Covered
}

func doubtsSites(cover handover.Cover) bool {
	return cover.Gap == kestrelv1.Coverage_OTHER_SITES && cover.Region != ""
}

// dropNeedlessDoubts lets an answer that is flagged anyway name only the places that it is known to lack.
func (j *job) dropNeedlessDoubts() {
	if slices.ContainsFunc(j.Covers, func(cover handover.Cover) bool { return cover.Gap != kestrelv1.Coverage_NONE && !doubtsSites(cover) }) {
		j.Covers = slices.DeleteFunc(j.Covers, doubtsSites)
	}
}
