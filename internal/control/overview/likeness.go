package overview

import (
	"fmt"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/wire"
)

// explainDifferences says what the comparisons of replicas have found, and what has been done about it.
func explainDifferences(status *kestrelv1.StatusResponse, groups []surveyed) {
	explain := func(format string, concerns func(*wire.ReplicaStatus) bool) {
		var found stall
		for i, g := range groups {
			var sites []string
			for _, site := range status.Groups[i].Voters {
				if concerns(g.Echoes[site].GetStatus()) {
					sites = append(sites, site)
				}
			}
			if len(sites) > 0 {
				found.add(status.Groups[i].Name, sites, nil)
			}
		}
		if len(found.groups) > 0 {
			degrade(status, fmt.Sprintf(format, list(found.groups), list(found.sites)))
		}
	}
	explain("The replicas of %s differ, at %s, and no state has a majority, so answers may depend on the site. "+
		"Bring back any voter that is away, or choose a state: see \"Replicas that differ\" in the manual.",
		func(replica *wire.ReplicaStatus) bool { return replica.GetLikeness() == wire.Likeness_UNDECIDED })
	explain("In %s the state at %s differs from that of most voters, and no longer answers. It will be replaced once the other voters have a majority.",
		func(replica *wire.ReplicaStatus) bool { return replica.GetLikeness() == wire.Likeness_ODD })
	explain("In %s the state at %s differed from that of most voters, and may have given wrong answers. It was set aside, to be replaced by a copy of theirs. "+
		"This clears once the *.odd folders are moved out of data_dir.", (*wire.ReplicaStatus).GetWasOdd)
}
