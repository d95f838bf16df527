package admin

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/control/overview"
	"example.com/kestrel/internal/control/steward"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/wire"
)

// maxCellsPerSite bounds a region's cells, which can never be removed.
const maxCellsPerSite = 4

// createHome adds an open and empty home to a change of the root's map. Any name may be one that a restore has yet to bring.
func createHome(root *wire.Map, change *wire.Change, name, realm string, region uint64) error {
	if root.AwaitsRestore {
		return failf(route.ErrInvalid, "the cluster awaits its restore, which may bring home %s: "+
			"finish a restore from a whole backup, or after any other give up the missing homes with admin open-home --unlisted", name)
	}
	change.Homes = append(change.Homes, &wire.HomeEntry{Name: name, Group: region, Epoch: directory.FirstEpoch, Realm: realm})
	return nil
}

// AddHome implements kestrelv1.AdminServer.
func (s *Server) AddHome(ctx context.Context, request *kestrelv1.AddHomeRequest) (*kestrelv1.Progress, error) {
	return serve(ctx, func(ctx context.Context) (*kestrelv1.Progress, error) {
		home := request.Home
		if err := checkRealmRequest(request); err != nil {
			return nil, err
		}
		if request.Space {
			return s.addSpace(ctx, request)
		}
		if err := topology.CheckName(home); err != nil {
			return nil, failf(route.ErrInvalid, "home: %v", err)
		}
		err := s.Steward.Maps.Update(ctx, group.Root, func(root *wire.Map) (*wire.Change, error) {
			region, err := s.activeRegion(request.Region)
			switch entry := directory.Home(root, home); {
			case err != nil:
				return nil, err
			case entry == nil:
				change := &wire.Change{}
				return change, cmp.Or(s.checkNewRealmHome(root, request), createHome(root, change, home, request.Realm, uint64(region)))
			case entry.Realm != request.Realm:
				return nil, checkSameRealm(entry, request.Realm)
			case entry.Group != uint64(region):
				return nil, failf(route.ErrRefused, "home %s exists already, in region %s", home, directory.Region(root, group.ID(entry.Group)).GetName())
			}
			return nil, nil
		})
		if err != nil {
			return nil, err
		}
		if entry := s.atlas().Homes()[home]; entry != nil {
			stats, _ := s.Steward.Caller.Stats(ctx, group.ID(entry.Group), "")
			if slices.ContainsFunc(stats.GetHomes(), func(h *wire.HomeState) bool { return h.Name == home }) {
				return done("home %s is in %v", home, group.ID(entry.Group))
			}
		}
		return waiting("region %s is creating home %s", request.Region, home)
	})
}

// GrowRegion implements kestrelv1.AdminServer.
func (s *Server) GrowRegion(ctx context.Context, request *kestrelv1.GrowRegionRequest) (*kestrelv1.Progress, error) {
	return serve(ctx, func(ctx context.Context) (*kestrelv1.Progress, error) {
		if _, err := s.findRegion(ctx, request.Region); err != nil {
			return nil, err
		}
		region, err := s.activeRegion(request.Region)
		if err != nil {
			return nil, err
		}
		realm, err := s.realmToGrow(ctx, request)
		if err != nil {
			return nil, err
		}
		err = s.Steward.Maps.Update(ctx, region, func(m *wire.Map) (*wire.Change, error) {
			least, change := m.LeastCells, &wire.Change{LeastCells: request.Cells}
			if realm != "" {
				least, change = m.LeastRealmCells, &wire.Change{LeastRealmCells: request.Cells}
			}
			switch most := maxCellsPerSite * len(m.Sites); {
			case int(request.Cells) <= max(len(steward.CellsOf(m, realm)), int(least)):
				return nil, nil
			case int(request.Cells) > most:
				return nil, failf(route.ErrInvalid, "region %s can have at most %d cells, %d for each site", request.Region, most, maxCellsPerSite)
			}
			return change, nil
		})
		if err != nil {
			return nil, err
		}
		running := len(slices.DeleteFunc(s.cells(request.Region), func(p directory.Placed) bool { return p.Realm != realm }))
		if running < int(request.Cells) {
			return waiting("region %s has %d of %d cells", request.Region, running, request.Cells)
		}
		return done("region %s has %s", request.Region, overview.Count(running, "cell"))
	})
}

// cells lists the running cells of a region, or the one cell with this name.
func (s *Server) cells(name string) []directory.Placed {
	return slices.DeleteFunc(s.atlas().Groups(), func(p directory.Placed) bool {
		return !p.ID.IsCell() || p.Creating || p.Region != name && p.ID.String() != name
	})
}

// MoveHome implements kestrelv1.AdminServer.
func (s *Server) MoveHome(ctx context.Context, request *kestrelv1.MoveHomeRequest) (*kestrelv1.MoveHomeResponse, error) {
	return serve(ctx, func(ctx context.Context) (*kestrelv1.MoveHomeResponse, error) {
		if err := topology.CheckName(request.Home); err != nil {
			return nil, failf(route.ErrInvalid, "home: %v", err)
		}
		if len(s.cells(request.To)) == 0 {
			if err := s.Steward.Maps.Refresh(ctx); err != nil {
				return nil, err
			}
		}
		cells := s.cells(request.To)
		if len(cells) == 0 {
			return nil, failf(errNotFound, "there is no cell or region %q", request.To)
		}
		from, err := s.Steward.Find(ctx, request.Home)
		if err != nil {
			return nil, err
		}
		if cells, err = s.cellsFor(request.Home, from, cells, request.To); err != nil {
			return nil, err
		}
		to := from
		if !slices.ContainsFunc(cells, func(p directory.Placed) bool { return p.ID == from }) {
			homes := map[uint64]int{}
			for _, home := range s.atlas().Homes() {
				homes[home.Group]++
			}
			to = slices.MinFunc(cells, func(a, b directory.Placed) int { return homes[a.Group] - homes[b.Group] }).ID
			options := steward.MoveOptions{AtOnce: request.AtOnce}
			if deadline, bounded := ctx.Deadline(); bounded && request.Repeats {
				// The other half is left for the freeze.
				options.Patience = time.Until(deadline) / 2
			}
			err = s.Steward.Move(ctx, request.Home, from, to, options)
		}
		moved := &kestrelv1.MoveHomeResponse{From: from.String(), To: to.String(), Copying: request.Repeats && errors.Is(err, steward.ErrCopying)}
		if moved.Copying {
			return moved, nil
		}
		return moved, err
	})
}
