// Package backup copies homes out of a cluster and back in, on the node that an operator calls.
//
// # Guarantees
//
// A backup holds every home once, each as of one moment, with every write that was acknowledged
// before the backup began. A restore overwrites no record. After a restore or a recovery, a home's
// fences are above all that it had before, seen or unseen, and no clock is trusted for that: a
// restore enters a generation that the operator names, and a recovery leaps ahead inside the
// present one. A recovery serves no home that another cell may serve: see takeover.go.
//
// # What is saved
//
// The package saves nothing itself. The root's map holds the floor of fences and the retired cells,
// and each home its progress and the attempt that it came from, so every call may be repeated.
package backup

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/control/steward"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/wire"
)

const (
	// mapPatience is how long a region quorum has to answer before it is passed over.
	mapPatience = 2 * time.Second
	// callsAtOnce bounds the requests to groups that one call has under way.
	callsAtOnce = 256
)

// Keeper backs up, restores and recovers. It is safe for concurrent use.
type Keeper struct {
	*steward.Steward
	ClusterID string
	// File, if set, is the topology that the node started from.
	File *topology.Topology

	// vigils holds a *vigil for each cell and set of silent sites.
	vigils sync.Map
	// restoresBegan holds the time at which this node first knew that a restore had begun: by the ID of the backup's
	// cluster if it runs the restore, and by the backup if it only sees it in the root's map.
	restoresBegan sync.Map
}

// answering reads the maps of some regions, and says which of them answered.
func (k *Keeper) answering(ctx context.Context, regions []group.ID) map[group.ID]bool {
	ctx, cancel := context.WithTimeout(ctx, mapPatience)
	defer cancel()
	regions = slices.Compact(slices.Sorted(slices.Values(regions)))
	errs := make([]error, len(regions))
	_ = each(regions, func(i int, id group.ID) error {
		_, errs[i] = k.Maps.Read(ctx, id)
		return nil
	})
	answered := map[group.ID]bool{}
	for i, id := range regions {
		answered[id] = errs[i] == nil
	}
	return answered
}

// checkShortage refuses a cell that would refuse pages.
func (k *Keeper) checkShortage(ctx context.Context, cell group.ID) error {
	ctx, cancel := context.WithTimeout(ctx, mapPatience)
	defer cancel()
	response, err := k.Caller.Ping(ctx, cell)
	if err != nil {
		return err
	}
	if shortage := response.Status.GetShortage(); shortage != nil {
		return refusef("%v is short of room at site %s", cell, shortage.Site)
	}
	return nil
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
