package steward

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/kestrel/internal/datadir"
	"example.com/kestrel/internal/directory"
	"example.com/kestrel/internal/group"
	"example.com/kestrel/internal/wal"
	"example.com/kestrel/internal/wire"
)

// foundersPatience is how long the other founders have to say that a group is already in use.
const foundersPatience = time.Second

// Genesis founds the site's replicas of a new cluster's groups, if its data directory was formatted.
func (s *Steward) Genesis(ctx context.Context, dataDir string, founding []*wire.Map) error {
	marker := filepath.Join(dataDir, datadir.Genesis)
	if _, err := os.Stat(marker); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var all errgroup.Group
	for _, charter := range directory.Charters(founding) {
		if !slices.Contains(charter.Voters, s.Site) {
			continue
		}
		all.Go(func() error {
			if s.inUse(ctx, charter) {
				s.Log.Info("the group is already in use; catching up from it instead of founding it", "group", charter.ID.String())
				return nil
			}
			if err := ctx.Err(); err != nil {
				return err
			}
			return s.Host.Found(charter.ID, charter.Voters, charter.Commands)
		})
	}
	if err := all.Wait(); err != nil {
		return err
	}
	if err := os.Remove(marker); err != nil {
		return err
	}
	return wal.Sync(dataDir)
}

// inUse reports whether a founder has applied more than the founding state. A replaced disk that was
// formatted by mistake must then stay empty: with the founding state it would count in a ballot as a
// disk that remembers.
func (s *Steward) inUse(ctx context.Context, charter directory.Charter) bool {
	ctx, cancel := context.WithTimeout(ctx, foundersPatience)
	defer cancel()
	var used atomic.Bool
	var asking sync.WaitGroup
	for _, site := range charter.Voters {
		asking.Go(func() {
			if s.Prober.Probe(ctx, site, charter.ID).GetStatus().GetApplied() > 1 {
				used.Store(true)
				cancel()
			}
		})
	}
	asking.Wait()
	return used.Load()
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
