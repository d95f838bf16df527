package replica

import (
	"slices"

	"example.com/kestrel/internal/core/replica/serving"
	"example.com/kestrel/internal/core/stream"
	"example.com/kestrel/internal/wire"
)

// TakeLost returns the sites that have fallen silent or started again, and that this leader has not yet reported. A starved
// one reports none, since the silence may be of its own making.
func (r *Replica) TakeLost() (sites []string) {
	if !r.Leading() || r.Starved {
		return nil
	}
	return slices.DeleteFunc(r.detector.TakeLost(), r.membership.WantsWitness)
}

// TellOfLost has a site's node look to its subscriptions, if one of the lost voters is among those nearest to it.
func (r *Replica) TellOfLost(site string, lost []string) {
	region := r.Geography.RegionOf(site)
	nearestLost, nearest := never, never
	for _, voter := range lost {
		nearestLost = min(nearestLost, r.Geography.RoundTrip(region, r.Geography.RegionOf(voter)))
	}
	for _, voter := range r.membership.FullSites {
		if p := r.peer(voter); p == nil || !p.ReportedSilent() {
			nearest = min(nearest, r.Geography.RoundTrip(region, r.Geography.RegionOf(voter)))
		}
	}
	if nearestLost > nearest {
		return
	}
	reply := r.newReply(serving.Caller{Site: site, ID: stream.NoticeID, MembersIndex: r.membership.Index}, wire.Reply_OK, nil)
	reply.Status = r.Status()
	reply.Resubscribe = true
	r.Network.Reply(site, PathRequest, reply)
}
