// Package backup copies homes out of a cluster and back in, on the node that an operator calls.
//
// # Guarantees
//
// A backup holds every home once, each as of one moment, with every write that was acknowledged
// before the backup began. A restore overwrites no record. After a restore or a recovery, a home's
// fences are above all that it had before, seen or unseen, and no clock is trusted for that: a
// restore enters a generation that the operator names, and a recovery leaps ahead inside the
// present one.
//
// # What is saved
//
// The package saves nothing itself. The root's map holds the floor of fences and the retired cells,
// and each home its progress and the backup that it came from, so every call may be repeated.
package backup

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/kestrel/internal/control/steward"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/node/route"
	"example.com/kestrel/internal/wire"
)

const (
	// mapPatience is how long a directory has to answer before the cached map is used.
	mapPatience = 2 * time.Second
	// callsAtOnce bounds the requests to groups that one call has under way.
	callsAtOnce = 256
)

// Keeper backs up, restores and recovers. It is safe for concurrent use.
type Keeper struct {
	*steward.Steward
	ClusterID string
}

// refreshMaps reads every directory, and returns an error if the cache had to stand in for one.
func (k *Keeper) refreshMaps(ctx context.Context) error {
	rootErr := k.refreshMap(ctx, group.Root)
	regions := k.Maps.Atlas().Regions()
	if err := each(regions, func(_ int, region *wire.RegionEntry) error { return k.refreshMap(ctx, group.ID(region.Group)) }); err != nil {
		return err
	}
	return rootErr
}

func (k *Keeper) refreshMap(ctx context.Context, id group.ID) error {
	ctx, cancel := context.WithTimeout(ctx, mapPatience)
	defer cancel()
	_, err := k.Maps.Read(ctx, id)
	return err
}

// cells lists the cells that may hold homes.
func cells(atlas directory.Atlas) (placed []directory.Placed) {
	for _, p := range atlas.Groups() {
		if p.ID.IsCell() && !p.Creating {
			placed = append(placed, p)
		}
	}
	return placed
}

// step applies a step of a move, and turns any code but OK into a refusal.
func (k *Keeper) step(ctx context.Context, cell group.ID, step *wire.MoveStep) (*wire.HomeState, error) {
	result, err := k.Caller.Do(ctx, cell, &wire.Operation{Kind: &wire.Operation_Move{Move: step}})
	if err == nil && result.Code != wire.Code_OK {
		err = refusef("%v answered %v for home %s. %s", cell, result.Code, step.Home, result.Detail)
	}
	return result.GetHome(), err
}

func refusef(format string, args ...any) error {
	return fmt.Errorf("%w: %s", route.ErrRefused, fmt.Sprintf(format, args...))
}

func invalidf(format string, args ...any) error {
	return fmt.Errorf("%w: %s", route.ErrInvalid, fmt.Sprintf(format, args...))
}

// each runs calls side by side, all of them, and returns the first error.
func each[T any](items []T, call func(i int, item T) error) error {
	var calls errgroup.Group
	calls.SetLimit(callsAtOnce)
	for i, item := range items {
		calls.Go(func() error { return call(i, item) })
	}
	return calls.Wait()
}
