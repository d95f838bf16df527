package overview

import (
	"fmt"
	"maps"
	"slices"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

// unservedWarnings names what the maps promise and no cell has: groups that are being created, and
// homes that wait for one, for a restore or for a recovery. It also says if the maps may be old.
func unservedWarnings(s *survey) (warnings []string) {
	var unread, creating []string
	counted, known := map[group.ID]bool{}, map[string]bool{}
	bars, epochs, served := map[string]uint64{}, map[string]uint64{}, map[string]bool{}
	for _, g := range s.groups {
		if g.unread {
			unread = append(unread, g.ID.String())
		}
		if g.Creating {
			creating = append(creating, fmt.Sprintf("%v, on %s", g.ID, list(g.Voters)))
		}
		counted[g.ID] = g.stats != nil
		for _, home := range g.stats.GetHomes() {
			known[home.Name] = true
			bars[home.Name] = max(bars[home.Name], home.Bar)
			if home.Phase != wire.HomeState_REFUSED {
				epochs[home.Name] = max(epochs[home.Name], home.Epoch)
			}
			served[home.Name] = served[home.Name] || home.Phase == wire.HomeState_SERVING
		}
	}
	var uncreated, unrestored, barred []string
	placed, stranded := s.atlas.Homes(), map[group.ID][]string{}
	for _, home := range s.atlas.Root().GetHomes() {
		entry := placed[home.Name]
		switch cell := group.ID(entry.GetGroup()); {
		case s.atlas.Retired(cell):
			stranded[cell] = append(stranded[cell], home.Name)
		case counted[cell] && !served[home.Name] && bars[home.Name] > epochs[home.Name]:
			barred = append(barred, home.Name)
		case known[home.Name] || entry != nil && !counted[cell]:
		case home.Epoch == directory.FirstEpoch:
			uncreated = append(uncreated, home.Name)
		default:
			unrestored = append(unrestored, home.Name)
		}
	}
	warn := func(names []string, format string, args ...any) {
		if len(names) > 0 {
			warnings = append(warnings, fmt.Sprintf(format, args...)+": "+list(names)+".")
		}
	}
	for _, cell := range slices.Sorted(maps.Keys(stranded)) {
		warn(stranded[cell], "%s served nowhere until admin recover-cell %v is repeated to its end", Count(len(stranded[cell]), "home"), cell)
	}
	warn(barred, "%s served nowhere until admin recover-cell is repeated to its end", Count(len(barred), "home"))
	warn(unrestored, "%s left by a restore that was cut short. Repeat it, or give up the records with admin open-home", Count(len(unrestored), "home"))
	if root := s.atlas.Root(); root.GetAwaitsRestore() && root.Restored != 0 {
		warnings = append(warnings, "No restore has listed all the old cluster's homes yet, so unknown homes and lists across homes are refused. "+
			"Restore from a whole backup, or give those homes up with admin open-home --unlisted.")
	}
	warn(uncreated, "%s not created yet", Count(len(uncreated), "home"))
	warn(creating, "%s not founded yet, for which all its first voters must run", Count(len(creating), "group"))
	warn(unread, "This site could not read the map of a parent, and so may not know of every cell")
	return warnings
}

// retirementWarnings says what each retirement waits for.
func retirementWarnings(regions []*kestrelv1.RegionStatus) (warnings []string) {
	warn := func(what string, replicas int, otherwise string) {
		if replicas > 0 {
			otherwise = fmt.Sprintf("%s have moved, to sites that answer, are not drained and have spare disk for two copies of each. Add sites or disk if there is too little", Count(replicas, "replica"))
		}
		warnings = append(warnings, fmt.Sprintf("%s is retired once %s.", what, otherwise))
	}
	for _, region := range regions {
		replicas := 0
		for _, site := range region.Sites {
			if replicas += int(site.Replicas); site.Duty == kestrelv1.SiteStatus_RETIRING && !region.Retiring {
				warn("Site "+site.Name, int(site.Replicas), "every cell says that its controllers hold no records")
			}
		}
		if region.Retiring {
			warn("Region "+region.Name, replicas, "its quorum has handed its cells to its successor's")
		}
	}
	return warnings
}
