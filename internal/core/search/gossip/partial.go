package gossip

import "example.com/kestrel/internal/shared/handover"

// Partial is why a site cannot vouch for having heard every host. It is empty if the site can.
type Partial string

const (
	justStarted   Partial = "its node has just started"
	listUnread    Partial = "its list of hosts has not been read"
	hostSilent    Partial = "a host has fallen silent"
	reportsLate   Partial = "reports are seconds late"
	reportRefused Partial = "a report was turned away"
	clockLeapt    Partial = "its node's clock has stood still"
	hostMoved     Partial = "a host has moved or retired"
	fleetChanged  Partial = "the sites or the ranges have changed"
)

// Partial says why the site's last batch flags answers.
func (n *Node) Partial() Partial { return n.site.lastPartial }

// markPartial keeps the site from vouching for having heard every host.
func (n *Node) markPartial(why Partial) {
	n.site.partialUntil, n.site.marked = n.now.Add(handover.Covered), why
}
