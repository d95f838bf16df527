package overview

import (
	"fmt"
	"slices"

	"example.com/kestrel/internal/wire"
)

// laggingWarnings names the sites that are heard, and yet are of no use to some of their groups.
func laggingWarnings(groups []surveyed) (warnings []string) {
	warn := func(format string, concerns func(*wire.ReplicaStatus_Peer) bool) {
		var sites, names []string
		for _, g := range groups {
			for _, peer := range g.Status.GetPeers() {
				if g.Status.Leading && concerns(peer) {
					sites, names = append(sites, peer.Site), append(names, g.ID.String())
				}
			}
		}
		if slices.Sort(sites); len(sites) > 0 {
			warnings = append(warnings, fmt.Sprintf(format, list(slices.Compact(sites)), list(slices.Compact(names))))
		}
	}
	warn("Disk is used up on %s, which cannot keep up with %s: add space, or drain the site.", func(peer *wire.ReplicaStatus_Peer) bool {
		return peer.Exhausted && peer.Voter
	})
	warn("Disk or memory is too short on %s for a copy of %s, so another site will be tried.", func(peer *wire.ReplicaStatus_Peer) bool {
		return peer.Exhausted && !peer.Voter
	})
	warn("Catching up, and not counted until then: %s, in %s.", func(peer *wire.ReplicaStatus_Peer) bool {
		return peer.Voter && peer.Lagging && !peer.Exhausted
	})
	return warnings
}
