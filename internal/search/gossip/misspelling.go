package gossip

import (
	"slices"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/search/handover"
	"example.com/kestrel/internal/search/query"
)

// misspelling returns an error if a result is empty only because a name in the query is one that no
// host reports. If some place did not answer the name may be known there, and the result stands.
func (n *Node) misspelling(q *query.Query, result *Result) error {
	if result.Unknown == 0 || len(result.Rows) > 0 || slices.ContainsFunc(result.Covers, func(cover handover.Cover) bool {
		return cover.Gap != kestrelv1.Coverage_NONE
	}) {
		return nil
	}
	var names []string
	for _, attribute := range n.layout.Attributes {
		names = append(names, attribute.Name)
	}
	return q.Misspelt(result.Unknown, query.NewVocabulary(names)+n.vocabulary())
}
