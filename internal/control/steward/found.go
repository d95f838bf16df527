package steward

import (
	"context"
	"slices"

	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

// found starts the site's replicas of groups that a parent is creating, and deletes those of
// retired regions and cells. It sleeps while the maps name none.
func (s *Steward) found(ctx context.Context, wake <-chan struct{}) {
	for {
		retry := false
		atlas := s.Maps.Atlas()
		for _, placed := range atlas.Groups() {
			if placed.Creating && slices.Contains(placed.Voters, s.Site) {
				if err := s.foundGroup(ctx, placed); err != nil {
					s.Log.Debug("cannot found a group yet", "group", placed.ID, "error", err)
					retry = true
				}
			}
		}
		for _, status := range s.Host.Replicas() {
			if id := group.ID(status.Group); directory.Region(atlas.Root(), id).GetState() == wire.RegionEntry_RETIRED || atlas.Retired(id) {
				s.Host.Drop(id)
			}
		}
		if retry {
			pause(ctx, passPeriod, wake)
		} else {
			select {
			case <-ctx.Done():
			case <-wake:
			}
		}
		if ctx.Err() != nil {
			return
		}
	}
}

// foundGroup asks the parent itself, because a stale map would have a site with an emptied disk
// found again a group that already holds data.
func (s *Steward) foundGroup(ctx context.Context, placed directory.Placed) error {
	parent, err := s.Maps.Read(ctx, placed.Parent)
	if err != nil {
		return err
	}
	quorum := directory.Quorum(parent, placed.ID)
	if !quorum.GetCreating() || parent.Sealed {
		return nil
	}
	seed := directory.CellSeed(quorum)
	if quorum.Founding != nil {
		seed = directory.ParentSeed(quorum.Voters, quorum.Founding)
	}
	return s.Host.Found(seed.ID, seed.Voters, seed.Commands)
}
