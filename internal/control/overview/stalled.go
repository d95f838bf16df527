package overview

import (
	"fmt"
	"slices"
	"strings"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/wire"
)

// explainStalls names what would restart the groups whose voters cannot prove their disks current, and keeps one
// that is doing without a voter from passing for healthy.
func explainStalls(status *kestrelv1.StatusResponse, groups []surveyed) {
	var unproven, forgetful, hopeless, disputed, unmarked, forked, broken, moved, lone stall
	for i, g := range groups {
		described := status.Groups[i]
		if len(described.Voters) < len(g.Desired) {
			status.Health = max(status.Health, kestrelv1.StatusResponse_DEGRADED)
		}
		with := func(keep func(*wire.ReplicaStatus) bool) []string {
			return slices.DeleteFunc(slices.Clone(described.Voters), func(site string) bool { return !keep(g.Echoes[site].GetStatus()) })
		}
		trusted := func(trusts ...wire.Trust) []string {
			return with(func(replica *wire.ReplicaStatus) bool { return slices.Contains(trusts, replica.GetTrust()) })
		}
		away := with(func(replica *wire.ReplicaStatus) bool { return replica == nil })
		current := trusted(wire.Trust_VOUCHED, wire.Trust_PROVEN)
		old := with(func(replica *wire.ReplicaStatus) bool {
			return replica.GetWentBack() && replica.Trust != wire.Trust_PROVEN
		})
		doubted := slices.DeleteFunc(trusted(wire.Trust_UNPROVEN), func(site string) bool { return slices.Contains(old, site) })
		behind := with((*wire.ReplicaStatus).GetForgetful)
		if len(described.Voters) > 1 {
			unmarked.add(described.Name, with((*wire.ReplicaStatus).GetMarkVanished), nil)
		}
		if sites := with((*wire.ReplicaStatus).GetForked); len(sites) > 0 {
			forked.add(described.Name, sites, nil)
		}
		suspect := func(suspicion wire.Suspicion) []string {
			return with(func(replica *wire.ReplicaStatus) bool {
				return replica.GetSuspicion() == suspicion && replica.Trust == wire.Trust_UNPROVEN
			})
		}
		// A group restarts by itself with all its voters, or with a majority if half of all are current.
		switch voters := len(described.Voters); {
		case described.Leader == "" && len(with((*wire.ReplicaStatus).GetDisputed)) > 0:
			disputed.add(described.Name, with((*wire.ReplicaStatus).GetDisputed), nil)
		case described.Leader == "" && len(away) == 0 && 2*len(behind) > voters:
			hopeless.add(described.Name, behind, nil)
		case described.Leader == "" && voters == 1 && len(doubted) == 1:
			lone.add(described.Name, doubted, nil)
		case described.Leader != "" || len(away) == 0 || voters-len(away) < majority(described) || 2*len(current) >= voters:
		case 2*(len(current)+len(doubted)) >= voters:
			unproven.add(described.Name, doubted, away)
			broken.add(described.Name, suspect(wire.Suspicion_BROKEN_END), nil)
			moved.add(described.Name, suspect(wire.Suspicion_OTHER_MACHINE), nil)
		case len(behind)+len(old) > 0:
			forgetful.add(described.Name, slices.Concat(behind, old), away)
		}
	}
	if len(unmarked.sites) > 0 {
		degrade(status, fmt.Sprintf("The marks of %s vanished in a restart without a reboot, so restarts can stop groups. "+
			"Put mark_dir in a folder of the host's that outlives the container. This clears at the first restart that finds them.", list(unmarked.sites)))
	}
	if len(disputed.groups) > 0 {
		degrade(status, fmt.Sprintf("%s stopped because nothing shows that the disks of %s, from release 0.3.0, are this cluster's (%s). "+
			"Empty those that are not, and run admin vouch for those that are and were not restored.",
			Count(len(disputed.groups), "group"), list(disputed.sites), list(disputed.groups)))
	}
	if len(hopeless.groups) > 0 {
		degrade(status, fmt.Sprintf("%s stopped because most disks were replaced or rolled back, on %s (%s). Bring back their own, or recover: see admin recover-cell.",
			Count(len(hopeless.groups), "group"), list(hopeless.sites), list(hopeless.groups)))
	}
	if len(forgetful.groups) > 0 {
		degrade(status, fmt.Sprintf("%s stopped because the disks of %s were replaced or rolled back, and lack writes (%s). Bring back %s.",
			Count(len(forgetful.groups), "group"), list(forgetful.sites), list(forgetful.groups), list(forgetful.away)))
	}
	if len(unproven.groups) > 0 {
		degrade(status, fmt.Sprintf("%s stopped because voters rebooted while others were away, and cannot prove their disks current (%s). "+
			"Bring back %s or, if the rebooted disks were not replaced or restored, run: kestrel admin vouch %s",
			Count(len(unproven.groups), "group"), list(unproven.groups), list(unproven.away), strings.Join(unproven.sites, " ")))
	}
	if len(lone.groups) > 0 {
		degrade(status, fmt.Sprintf("The only voter of %s has rebooted, and waits to hear whether it still is one. If another site stays away, "+
			"and this disk was not replaced or restored, run: kestrel admin vouch %s", list(lone.groups), strings.Join(lone.sites, " ")))
	}
	const needsForce = "A vouch needs --force, because %s."
	if len(broken.sites) > 0 {
		degrade(status, fmt.Sprintf(needsForce, Suspect(wire.Suspicion_BROKEN_END, list(broken.sites))))
	}
	if len(moved.sites) > 0 {
		degrade(status, fmt.Sprintf(needsForce, Suspect(wire.Suspicion_OTHER_MACHINE, list(moved.sites))))
	}
	if len(forked.sites) > 0 {
		degrade(status, fmt.Sprintf("%s lost saved writes, as after a wrong vouch (%s). The replicas that had them were set aside at %s, and no longer answer. "+
			"This clears once their *.forked folders are moved out of data_dir.", Count(len(forked.groups), "group"), list(forked.groups), list(forked.sites)))
	}
}

// Suspect says why a vouch for some sites could lose writes.
func Suspect(suspicion wire.Suspicion, sites string) string {
	if suspicion == wire.Suspicion_OTHER_MACHINE {
		return fmt.Sprintf("the disk of %s has come from another machine, and saved writes can be lost if that one starts the node again without a reboot", sites)
	}
	return fmt.Sprintf("a log at %s ends in a broken record, which may have been a saved write", sites)
}

// stall is the groups that some sites' disks have stopped, and their voters that are away.
type stall struct{ groups, sites, away []string }

func (s *stall) add(group string, sites, away []string) {
	union := func(a, b []string) []string { return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b)))) }
	s.groups, s.sites, s.away = append(s.groups, group), union(s.sites, sites), union(s.away, away)
}
