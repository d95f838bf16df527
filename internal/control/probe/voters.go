package probe

import (
	"slices"

	"example.com/kestrel/internal/wire"
)

// Voters lists the sites that vote by a replica's account, in the order of its desired voters.
func Voters(status *wire.ReplicaStatus) []string {
	var desired, others []string
	for _, site := range status.GetDesired().GetSites() {
		if slices.ContainsFunc(status.Peers, func(p *wire.ReplicaStatus_Peer) bool { return p.Site == site && p.Voter }) {
			desired = append(desired, site)
		}
	}
	for _, peer := range status.GetPeers() {
		if peer.Voter && !slices.Contains(desired, peer.Site) && !slices.Contains(others, peer.Site) {
			others = append(others, peer.Site)
		}
	}
	return append(desired, others...)
}

// Witness is the voter that is one by a replica's account, or empty. While it is being replaced, this is the newcomer.
func Witness(status *wire.ReplicaStatus) string {
	for _, site := range Voters(status) {
		if slices.ContainsFunc(status.Peers, func(p *wire.ReplicaStatus_Peer) bool { return p.Site == site && p.Witness }) {
			return site
		}
	}
	return ""
}

// Able lists the voters that a replica hears and that can vote.
func Able(status *wire.ReplicaStatus) []string {
	return slices.DeleteFunc(Voters(status), func(site string) bool {
		return !slices.ContainsFunc(status.Peers, func(p *wire.ReplicaStatus_Peer) bool {
			return p.Site == site && p.Voter && p.Standing
		})
	})
}

// Slack is how many more voters a group can lose by a replica's account. It is negative without a majority.
func Slack(status *wire.ReplicaStatus) int { return len(Able(status)) - (len(Voters(status))/2 + 1) }
