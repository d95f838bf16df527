package admin

import (
	"context"
	"maps"
	"slices"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/control/overview"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/wire"
)

// FinishUpgrade implements kestrelv1.AdminServer. Its checks only spare the fleet an outage: a node of an
// earlier release stops, with its disk intact, wherever it meets the new format.
func (s *Server) FinishUpgrade(ctx context.Context, request *kestrelv1.FinishUpgradeRequest) (*kestrelv1.Progress, error) {
	return serve(ctx, func(ctx context.Context) (*kestrelv1.Progress, error) {
		if err := s.Steward.Maps.Insist(ctx); err != nil {
			return nil, err
		}
		atlas := s.atlas()
		formats := s.Steward.Prober.AskFormats(ctx, atlas.Topology(s.Steward.Topology()))
		next, err := planFormat(atlas, formats, request.Force)
		switch {
		case ctx.Err() != nil:
			return nil, failf(route.ErrRefused, "the time ran out before every site had been asked")
		case err != nil:
			return nil, err
		case next == uint32(atlas.Format()):
			return done("format %d is on, and no site that answers has a newer one", next)
		case request.DryRun:
			return done("format %d can be turned on", next)
		}
		err = s.Steward.Maps.Update(ctx, group.Root, func(root *wire.Map) (*wire.Change, error) {
			if root.Format >= next {
				return nil, nil
			}
			return &wire.Change{Format: next}, nil
		})
		if err != nil {
			return nil, err
		}
		return done("format %d is on: releases that lack it can no longer run", next)
	})
}

// planFormat returns the format to be in, given the newest that each site reads, or zero for one that is silent.
func planFormat(atlas directory.Atlas, formats map[string]uint32, force bool) (uint32, error) {
	on := uint32(atlas.Format())
	next := slices.Max(slices.AppendSeq([]uint32{on}, maps.Values(formats)))
	if next == on {
		return on, nil
	}
	var behind, silent []string
	for _, name := range slices.Sorted(maps.Keys(formats)) {
		switch formats[name] {
		case next:
		case 0:
			if site, _ := atlas.Site(name); !site.GetAwaited() {
				silent = append(silent, name)
			}
		default:
			behind = append(behind, name)
		}
	}
	if len(behind) > 0 {
		return 0, failf(route.ErrRefused, "format %d is too new for %s: %s", next, overview.Count(len(behind), "site"), overview.Some(behind))
	}
	if len(silent) > 0 && !force {
		return 0, failf(route.ErrRefused, "no answer came from %s: %s; force goes ahead, and they then run only once upgraded",
			overview.Count(len(silent), "site"), overview.Some(silent))
	}
	for _, placed := range atlas.Groups() {
		for _, voters := range [][]string{placed.Voters, placed.Desired} {
			upgraded := slices.DeleteFunc(slices.Clone(voters), func(site string) bool { return formats[site] != next })
			if 2*len(upgraded) <= len(voters) {
				return 0, failf(route.ErrRefused, "too few of the voters of %v answer", placed.ID)
			}
		}
	}
	return next, nil
}
