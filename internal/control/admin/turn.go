package admin

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/shared/sleep"
	"example.com/kestrel/internal/wire"
)

// turnPause is about how long a change waits before it plans again.
const turnPause = 300 * time.Millisecond

// changes is one change of the fleet, by directory.
type changes map[group.ID]*wire.Change

// inTurn commits what plan makes of all current maps, as if no other change of the fleet ran meanwhile.
//
// It first commits to the root the versions of the regions' maps that it means to change. The next
// change does not plan until each of those has moved on, and moves it on itself if need be, so that an
// earlier commit has either been seen or can never apply. Nothing is held, so a caller that dies blocks nobody.
func (s *Server) inTurn(ctx context.Context, plan func(directory.Atlas) (changes, error)) error {
	for begun, waited := false, false; ; waited = true {
		began, err := s.tryTurn(ctx, plan, waited)
		begun = begun || began
		if errors.Is(err, directory.ErrStale) {
			if sleep.For(ctx, turnPause/2+rand.N(turnPause)) {
				continue
			}
			err = failf(route.ErrRefused, "other changes of the fleet kept getting in first")
		}
		if err != nil && begun && !errors.Is(err, errPlan) {
			return failf(route.ErrUnknown, "the change may have been made in part, so repeat it: %v", err)
		}
		return err
	}
}

// errPlan marks the refusal of a plan, whose cause a repeat would not cure.
var errPlan = errors.New("refused by the plan")

// tryTurn reports whether it tried to commit more than its turn.
func (s *Server) tryTurn(ctx context.Context, plan func(directory.Atlas) (changes, error), overrule bool) (began bool, _ error) {
	client := s.Steward.Maps
	root, err := client.Read(ctx, group.Root)
	if err == nil {
		err = client.Insist(ctx)
	}
	atlas := client.Atlas()
	if err != nil {
		return false, err
	} else if atlas.Root().Version != root.Version {
		return false, directory.ErrStale
	}
	for _, earlier := range root.Turn {
		id := group.ID(earlier.Group)
		if m := atlas.Map(id); m.GetVersion() == earlier.Version && !m.Sealed && directory.Quorum(root, id) != nil {
			if overrule {
				err = client.Commit(ctx, m, &wire.Change{})
			}
			return false, errors.Join(directory.ErrStale, err)
		}
	}
	planned, err := plan(atlas)
	if err != nil {
		return false, planError{err}
	}
	maps.DeleteFunc(planned, func(_ group.ID, change *wire.Change) bool { return directory.Empty(change) })
	if len(planned) == 0 {
		return false, nil
	}
	if began = planned[group.Root] != nil; !began {
		planned[group.Root] = &wire.Change{}
	}
	// The root goes first, also so that no site is ever without a home.
	order := slices.Sorted(maps.Keys(planned))
	for _, id := range order {
		planned[group.Root].Turn = append(planned[group.Root].Turn, &wire.MapVersion{Group: uint64(id), Version: atlas.Map(id).Version})
	}
	for _, id := range order {
		err := client.Commit(ctx, atlas.Map(id), planned[id])
		if err != nil {
			return id != group.Root || began && !errors.Is(err, route.ErrRefused) && !errors.Is(err, route.ErrInvalid), err
		}
	}
	return true, nil
}

type planError struct{ error }

func (e planError) Unwrap() []error { return []error{errPlan, e.error} }
