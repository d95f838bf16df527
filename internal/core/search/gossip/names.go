package gossip

import (
	"fmt"
	"maps"
	"slices"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/search/query"
	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/handover"
	"example.com/kestrel/internal/shared/table"
)

const (
	// maxNames bounds a site's vocabulary. Past it the site's batches vouch for every name.
	maxNames = 128
	anyName  = "*"
)

// words lists the words of some reports, each at least once.
func words(reports []Report) (all []table.Word) {
	var earlier *table.Row
	for i := range reports {
		all, earlier = append(all, reports[i].NewWords(earlier)...), &reports[i].Row
	}
	return all
}

// checkNumbers refuses a label with the name of an attribute that has groups.
func (n *Node) checkNumbers(reports []Report) error {
	for _, word := range words(reports) {
		if _, grouped := n.layout.Unit(word.Value().Name); !grouped || !word.Value().IsLabel {
			continue
		}
		for i := range reports {
			if field, _ := reports[i].Find(word.Value().Name); field.Word == word {
				return fmt.Errorf("host %q: %s must be a number", reports[i].ID, word.Value().Name)
			}
		}
	}
	return nil
}

func (n *Node) noteNames(reports []Report) {
	for _, word := range words(reports) {
		name := word.Value()
		if _, grouped := n.layout.Unit(name.Name); grouped {
			continue
		}
		name.Text = ""
		if _, known := n.site.names[name]; !known && len(n.site.names) >= maxNames {
			name = table.Entry{Name: anyName}
		}
		n.site.names[name] = n.now
	}
}

// vocabulary lists the names without groups that the site's hosts have reported lately.
func (n *Node) vocabulary() query.Vocabulary {
	var names []string
	for name := range n.site.names {
		names = append(names, query.Spell(name))
	}
	slices.Sort(names)
	return query.NewVocabulary(names)
}

// forgetNames drops the names that have not been reported for a long time.
func (n *Node) forgetNames() {
	maps.DeleteFunc(n.site.names, func(_ table.Entry, seen clock.Time) bool { return n.now.Sub(seen) > nameMemory })
}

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
