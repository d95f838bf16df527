package groups

import (
	"slices"
	"strconv"

	"example.com/kestrel/internal/core/rendezvous"
	"example.com/kestrel/internal/core/search/query"
)

// neighbourPanels is how many neighbours a node asks for the time in a fleet of one region.
const neighbourPanels = 4

// Panel is some nodes of which any one can be a witness of the time.
type Panel struct {
	Name string
	// Candidates come best first.
	Candidates []string
}

// Panels returns one for each other region, and how many must reply for an answer to go unflagged: enough for a
// majority of the regions. A fleet of one region has only the node's neighbours, of which any will do.
func (l *Layout) Panels() (panels []Panel, quorum int) {
	for _, region := range l.Fleet.Regions {
		if region.Name != l.Region && len(region.Sites) > 0 {
			names := rendezvous.Ranked(l.Self, region.StartedNames())
			panels = append(panels, Panel{region.Name, slices.Clone(names[:min(len(names), MaxMembers)])})
		}
	}
	if len(panels) > 0 {
		return panels, (len(panels) + 1) / 2
	}
	own, _ := l.Fleet.Region(l.Region)
	names := slices.DeleteFunc(rendezvous.Ranked(l.Self, own.StartedNames()), func(name string) bool { return name == l.Self })
	for rank, name := range names[:min(len(names), MaxMembers)] {
		if rank < neighbourPanels {
			panels = append(panels, Panel{Name: "neighbour " + strconv.Itoa(rank)})
		}
		panel := &panels[rank%neighbourPanels]
		panel.Candidates = append(panel.Candidates, name)
	}
	return panels, min(len(panels), 1)
}

// TrustsNearClocks reports whether a query does without the panels, by its own choice or the topology's.
func (l *Layout) TrustsNearClocks(q *query.Query) bool {
	return (q.Request.TrustNearClocks || l.Fleet.Search.TrustNearClocks) && !q.DoubtsClocks
}
