package steward

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"example.com/kestrel/internal/datadir"
	"example.com/kestrel/internal/directory"
	"example.com/kestrel/internal/group"
	"example.com/kestrel/internal/wire"
)

// Genesis founds the site's replicas of a new cluster's groups, if its data directory was formatted.
func Genesis(host Host, site, dataDir string, founding []*wire.Map) error {
	marker := filepath.Join(dataDir, datadir.Genesis)
	if _, err := os.Stat(marker); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	for _, charter := range directory.Charters(founding) {
		if slices.Contains(charter.Voters, site) {
			if err := host.Found(charter.ID, charter.Voters, charter.Commands); err != nil {
				return fmt.Errorf("found %v: %w", charter.ID, err)
			}
		}
	}
	if err := os.Remove(marker); err != nil {
		return err
	}
	dir, err := os.Open(dataDir)
	if err != nil {
		return err
	}
	defer dir.Close()
	return dir.Sync()
}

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
			pause(ctx, roundPeriod, wake)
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
	charter := directory.Charter{ID: placed.ID, Voters: quorum.Voters}
	if quorum.Founding != nil {
		charter = directory.ParentCharter(quorum.Voters, quorum.Founding)
	}
	return s.Host.Found(charter.ID, charter.Voters, charter.Commands)
}
