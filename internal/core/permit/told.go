package permit

import (
	"slices"

	"example.com/kestrel/internal/core/group"
)

// A sponsor needs a key for each voter that it may have to tell, and one sponsor serves the cells of twenty sites. So it tells
// only two voters of a cell, and they tell the rest, under the keys that they have for their heartbeats.
//
// A word that is passed on comes later, which can only put off an expiry. If both voters are down, the other two sponsors
// suffice, and without those the permit runs out.

// toldIn lists the voters that the sponsor tells, and reports whether those are all.
func (s *Sponsor) toldIn(cell group.ID) (told []string, all bool) {
	voters, _ := s.roster.Voters(cell)
	if s.VotersPassOn == nil || !s.VotersPassOn() {
		return voters, true
	}
	told = chooseTold(s.Site, voters, s.regionOf)
	return told, len(told) == len(voters)
}

// chooseTold prefers the voters of the sponsor's region, through which no other is further away. It adds the last voters of
// other regions, which outlive the leader's. With voters a1 a2 b1 b2 c1, a sponsor in b tells b1 and b2, and one in c or d tells c1 and b2.
//
// In a cell of fewer than three regions, sponsors would share their two voters, and be lost with them. So they tell all.
func chooseTold(sponsor string, voters []string, regionOf func(site string) string) (told []string) {
	own := regionOf(sponsor)
	var regions, far []string
	for _, voter := range slices.Backward(voters) {
		region := regionOf(voter)
		first := !slices.Contains(regions, region)
		if first {
			regions = append(regions, region)
		}
		if region == own {
			told = append(told, voter)
		} else if first {
			far = append(far, voter)
		}
	}
	if len(regions) < sponsorCount {
		return voters
	}
	return append(told, far...)[:2]
}
