package steward

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

const (
	// obstaclesTimeout is how long status waits for the founders.
	obstaclesTimeout = 2 * time.Second
	// An obstacle names at most so many sites.
	namedFounders = 8

	formatAllAgain = "If the cluster has never served, stop every node, empty every data directory, and format each again with --new-cluster"
	replacedDisk   = "a founder of the root has had a new disk since others agreed on its old one, and too few of the agreed disks have been in use without a restart since, so the root cannot start. " + formatAllAgain
)

// roll is what founders have said of their disks.
type roll struct {
	// disks is nil unless each has answered with one.
	disks               []uint64
	silent, unformatted []string
	// unbroken are the disks whose nodes have run ever since they drew their IDs.
	unbroken []uint64
	// offered has the disks of those that have answered, and all that they know of.
	offered []*wire.FounderDisk
}

// keepsMostOf reports whether most of some disks are certain to have all that they ever had. One whose node has restarted may be an
// image from within the founding, of a cluster that has served since.
func (r roll) keepsMostOf(named []uint64) bool {
	lost := slices.DeleteFunc(slices.Clone(named), func(disk uint64) bool { return slices.Contains(r.unbroken, disk) })
	return 2*len(lost) < len(named)
}

func callRoll(founders []string, echoes []*wire.Echo) (r roll) {
	for i, echo := range echoes {
		switch {
		case echo == nil:
			r.silent = append(r.silent, founders[i])
		case echo.Disk == 0:
			r.unformatted = append(r.unformatted, founders[i])
		default:
			r.disks = append(r.disks, echo.Disk)
			if echo.DiskUnbroken {
				r.unbroken = append(r.unbroken, echo.Disk)
			}
			r.offered = append(append(r.offered, echo.Offered...), &wire.FounderDisk{Site: founders[i], Id: echo.Disk})
		}
	}
	if len(r.disks) < len(founders) {
		r.disks = nil
	}
	return r
}

// FoundingObstacles says why some of a new cluster's groups have not been founded, and what the operator must do.
// Once all have their charters it asks nobody.
func (s *Steward) FoundingObstacles(ctx context.Context) []string {
	atlas := s.Maps.Atlas()
	waiting := unchartered(atlas)
	if len(waiting) == 0 {
		return nil
	}
	rootless := atlas.Root().GetIncarnation() == 0 && directory.CanFound(atlas)
	var founders []string
	if rootless {
		founders = atlas.Quorum(group.Root).GetVoters()
	} else {
		for _, quorum := range waiting {
			founders = append(founders, quorum.Voters...)
		}
		slices.Sort(founders)
		founders = slices.Compact(founders)
	}
	ctx, cancel := context.WithTimeout(ctx, obstaclesTimeout)
	defer cancel()
	r := callRoll(founders, s.Prober.AskDisks(ctx, founders))
	return r.obstacles(founders, rootless, s.Incarnation())
}

// obstacles takes whether these are the founders of a root that has yet to run, and the incarnation that the node has heard of.
func (r roll) obstacles(founders []string, rootless bool, incarnation uint64) (obstacles []string) {
	agreed := rootless && incarnation != 0
	otherDisks := r.disks != nil && incarnationOf(r.disks) != incarnation
	replaced := agreed && len(r.silent) == 0 && (otherDisks || len(r.unformatted) > 0)
	if replaced && !r.keepsMostOf(namedBy(incarnation, founders, r.offered)) {
		return []string{replacedDisk}
	}
	if len(r.unformatted) > 0 {
		obstacle := fmt.Sprintf("founding waits for disks that were not formatted for it, at %s. "+
			"Stop the node there, empty its data directory, and format it with --new-cluster", someOf(r.unformatted))
		if rootless {
			obstacle += ", but only if the cluster has never served"
		}
		obstacles = append(obstacles, obstacle)
	}
	if len(r.silent) > 0 {
		obstacle := fmt.Sprintf("founding waits for an answer from %s", someOf(r.silent))
		if agreed {
			obstacle += ". If a log there speaks of different foundings, a founder's disk was replaced. " + formatAllAgain
		}
		obstacles = append(obstacles, obstacle)
	}
	return obstacles
}

func someOf(sites []string) string {
	if len(sites) <= namedFounders {
		return strings.Join(sites, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(sites[:namedFounders], ", "), len(sites)-namedFounders)
}
