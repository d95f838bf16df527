package gossip

import (
	"slices"

	"example.com/kestrel/internal/core/search/groups"
	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/table"
)

// stay is a host's place in a group. It ends by the machine's clock, which no leap can hurry.
type stay struct {
	group int
	until clock.Time
}

// file adds a host to the part of its group, and of those that it has lately left.
func (n *Node) file(h *host, b *batch, parts [][]table.Row) {
	group := slices.IndexFunc(n.layout.Own.Groups, func(g *groups.Group) bool { return g.Holds(&h.row) })
	h.stays = slices.DeleteFunc(h.stays, func(s stay) bool { return s.group == group || s.until < n.time.local })
	h.stays = append(h.stays, stay{group, n.time.local.Add(lingerTime)})
	for _, s := range h.stays {
		if n.now.Sub(max(h.arrived, h.came)) < newcomerTime {
			n.noteNewcomer(h, b, s.group, len(parts[s.group]))
		}
		parts[s.group] = append(parts[s.group], h.row)
	}
}

// forgetGroups follows a change of ranges. The old ones may come back while members still hold
// batches cut by them, and hosts would not have lingered, so the site is partial until those expire.
func (n *Node) forgetGroups() {
	for _, h := range n.site.hosts {
		h.stays = nil
	}
	n.markPartial(fleetChanged)
}
