package overview

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/wire"
)

// explainStalls names the groups that only an operator's word for some disks can restart, and keeps one
// that is doing without a voter from passing for healthy.
func explainStalls(status *kestrelv1.StatusResponse, groups []surveyed) {
	var stalled []string
	unproven := map[string]bool{}
	for i, g := range groups {
		described := status.Groups[i]
		if len(described.Voters) < len(g.Desired) {
			status.Health = max(status.Health, kestrelv1.StatusResponse_DEGRADED)
		}
		with := func(keep func(wire.Trust) bool) []string {
			return slices.DeleteFunc(slices.Clone(described.Voters), func(site string) bool { return !keep(g.Echoes[site].GetStatus().GetTrust()) })
		}
		present := with(func(trust wire.Trust) bool { return trust != wire.Trust_NO_TRUST })
		doubted := with(func(trust wire.Trust) bool { return trust == wire.Trust_UNPROVEN })
		// All but one of four or more restart by themselves.
		helpless := len(present) < max(len(described.Voters)-1, 3)
		if described.Leader == "" && len(doubted) > 0 && len(present) >= majority(described) && helpless {
			stalled = append(stalled, described.Name)
			for _, site := range doubted {
				unproven[site] = true
			}
		}
	}
	if len(stalled) > 0 {
		degrade(status, fmt.Sprintf("%s stopped because voters rebooted while others were away, and cannot prove their disks current (%s). "+
			"Bring another voter back or, if these disks were not replaced or restored, run: kestrel admin vouch %s",
			Count(len(stalled), "group"), list(stalled), strings.Join(slices.Sorted(maps.Keys(unproven)), " ")))
	}
}
