package steward

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/kestrel/internal/control/probe"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/net/transport"
	"example.com/kestrel/internal/wire"
)

const (
	// outcomePeriod is how often whoever started a move asks how it went.
	outcomePeriod = 100 * time.Millisecond
	// slackPatience is how long a move waits for its target to have a leader and a voter to spare.
	slackPatience = 2 * time.Second
	// Before a home is frozen, the connections that will carry it get so much padding, and so many
	// round trips to send it, but no more than longestWarming.
	warmBytes      = 4 << 20
	warmRoundTrips = 12
	longestWarming = 3 * time.Second
)

// Find returns the cell that serves a home.
func (s *Steward) Find(ctx context.Context, home string) (group.ID, error) {
	// Any read will do, whether or not the record exists.
	_, cell, err := s.Caller.QueryHome(ctx, home, route.CellQuery{Query: &wire.Query{Kind: &wire.Query_Get{Get: home + "/-"}}})
	return cell, err
}

// MoveOptions are the choices about a move.
type MoveOptions struct {
	// Yields calls the move off if either cell lacks a voter or is failing over, before the home is frozen.
	Yields bool
	// AtOnce does without a stage.
	AtOnce bool
	// Patience, unless it is zero, is how long Move waits for the stage before it returns ErrCopying.
	Patience time.Duration
}

// ErrCopying says that a home is still served by its old cell, and that its move goes on.
var ErrCopying = errors.New("its values are on their way")

// Move moves a home from the cell that serves it to another. It only starts the move and
// watches: if ctx ends first the error wraps route.ErrUnknown, and the old cell carries on.
func (s *Steward) Move(ctx context.Context, home string, from, to group.ID, options MoveOptions) error {
	groups := s.Maps.Atlas().Groups()
	at := slices.IndexFunc(groups, func(p directory.Placed) bool { return p.ID == to && to.IsCell() && !p.Creating })
	if at < 0 || from == to {
		return fmt.Errorf("%w: there is no other cell %v", route.ErrInvalid, to)
	}
	if err := s.checkRealm(home, from, groups[at]); err != nil {
		return err
	}
	state, err := s.homeState(ctx, from, home)
	if err != nil {
		return err
	}
	if options.Patience > 0 && state.Phase != wire.HomeState_SERVING && state.Target == uint64(to) {
		// An earlier call has begun this move.
		return s.awaitMove(ctx, from, home, state.Epoch)
	}
	if state.Phase != wire.HomeState_SERVING {
		return fmt.Errorf("%w: home %s is already moving", route.ErrRefused, home)
	}
	if err := s.Maps.Publish(ctx, to); err != nil {
		return err
	}
	epoch := state.Epoch + 1
	order := &wire.Staging{Cell: uint64(from), Home: home, Epoch: epoch, Target: groups[at].Quorum, Yields: options.Yields}
	if state.Bytes >= leastStaged && !options.AtOnce && s.Maps.Atlas().Format() >= replica.Format080 {
		err = s.orderStaging(ctx, order, options.Patience)
	} else {
		err = s.freezeUnstaged(ctx, order)
	}
	if err != nil {
		return err
	}
	if err := s.awaitMove(ctx, from, home, epoch); err != nil {
		return err
	}

	// The target's region finds the home by itself in a while, so a failure here loses nothing.
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	s.Caller.Table().SetHome(home, to, epoch)
	_ = s.Maps.Update(ctx, groups[at].Parent, func(m *wire.Map) (*wire.Change, error) {
		if !newer(epoch, directory.Home(m, home)) {
			return nil, nil
		}
		return &wire.Change{Homes: []*wire.HomeEntry{{Name: home, Group: uint64(to), Epoch: epoch}}}, nil
	})
	return nil
}

func (s *Steward) freezeUnstaged(ctx context.Context, order *wire.Staging) error {
	target, err := s.readyMove(ctx, group.ID(order.Cell), order.Target)
	if err == nil {
		err = s.yield(ctx, order)
	}
	if err != nil {
		return err
	}
	return s.freeze(ctx, group.ID(order.Cell), order.Home, order.Epoch, target)
}

// yield refuses a move that can wait, if either of its cells has other work. After a region's loss the leaders and
// owners are far apart, and even a staged home would stay frozen for longer than its leases last.
func (s *Steward) yield(ctx context.Context, order *wire.Staging) error {
	source := s.Maps.Atlas().Quorum(group.ID(order.Cell))
	if !order.Yields || source == nil {
		return nil
	}
	for _, sighting := range s.Prober.InspectAll(ctx, []*wire.Quorum{source, order.Target}) {
		if !undisturbed(sighting.Status) {
			return fmt.Errorf("%w: one of the two cells lacks a voter, or is failing over", route.ErrRefused)
		}
	}
	return nil
}

func undisturbed(status *wire.ReplicaStatus) bool {
	return status.GetLeading() && !status.FailingOver && len(probe.Able(status)) >= len(status.Desired.GetSites())
}

func (s *Steward) freeze(ctx context.Context, from group.ID, home string, epoch uint64, target *wire.ReplicaStatus) error {
	result, err := s.moveStep(ctx, from, &wire.MoveStep{
		Step: wire.MoveStep_FREEZE, Home: home, Epoch: epoch, Target: target.Group, TargetVoters: probe.Voters(target),
	})
	if err != nil {
		return err
	}
	if result.Code != wire.Code_OK || result.Home.GetPhase() == wire.HomeState_FROZEN && result.Home.Target != target.Group {
		return fmt.Errorf("%w: another move of home %s got in first", route.ErrRefused, home)
	}
	return nil
}

// readyMove does what comes before a freeze, and returns the status of the target's leader. That takes
// seconds, so the target is looked at again at the end.
func (s *Steward) readyMove(ctx context.Context, from group.ID, to *wire.Quorum) (*wire.ReplicaStatus, error) {
	target, err := s.fitTarget(ctx, to)
	if err != nil {
		return nil, err
	}
	if s.prepare(ctx, from, target) {
		if target, err = s.fitTarget(ctx, to); ctx.Err() == nil {
			return target, err
		}
	}
	return nil, fmt.Errorf("%w: the time ran out before the move began", route.ErrRefused)
}

func (s *Steward) fitTarget(ctx context.Context, to *wire.Quorum) (*wire.ReplicaStatus, error) {
	switch target := s.awaitSlack(ctx, to); {
	case target == nil:
		return nil, fmt.Errorf("%w: %v has no voter to spare", route.ErrRefused, group.ID(to.Group))
	case target.Shortage != nil:
		return nil, fmt.Errorf("%w: %v is short of room at site %s", route.ErrRefused, group.ID(to.Group), target.Shortage.Site)
	default:
		return target, nil
	}
}

// awaitSlack returns the status of a cell's leader, or nil if the cell has no voter to spare: a home
// stays frozen for as long as its target has no majority. It rides out a change of leader.
func (s *Steward) awaitSlack(ctx context.Context, cell *wire.Quorum) *wire.ReplicaStatus {
	deadline := time.Now().Add(slackPatience)
	for live := true; live && time.Now().Before(deadline); _, live = pause(ctx, outcomePeriod, nil) {
		status := s.Prober.Inspect(ctx, cell).Status
		if status.GetLeading() && probe.Slack(status) >= min(1, len(probe.Voters(status))/2) {
			return status
		}
	}
	return nil
}

// prepare opens the congestion windows on a home's way while it is still served, and then has the
// old cell's leader look out for it. It reports whether ctx is still live.
func (s *Steward) prepare(ctx context.Context, from group.ID, target *wire.ReplicaStatus) bool {
	fleet, source := s.Topology(), s.Caller.Leader(from)
	var farthest time.Duration
	remote := slices.DeleteFunc(append(probe.Voters(target), source), func(site string) bool {
		roundTrip := fleet.RoundTrip(fleet.RegionOf(site), fleet.RegionOf(target.Leader))
		farthest = max(farthest, roundTrip)
		return roundTrip == 0 || site == source
	})
	s.tell(source, &wire.DirectoryMessage{WarmRequests: []string{target.Leader}})
	s.tell(target.Leader, &wire.DirectoryMessage{WarmLogs: remote})
	_, live := pause(ctx, min(warmRoundTrips*farthest, longestWarming), nil)
	s.tell(source, &wire.DirectoryMessage{Moving: uint64(from)})
	return live
}

func (s *Steward) tell(site string, message *wire.DirectoryMessage) {
	s.Network.Send(site, transport.LaneRequest, transport.KindDirectory, wire.Encode(message))
}

func (s *Steward) awaitMove(ctx context.Context, from group.ID, home string, epoch uint64) error {
	for live := true; live; _, live = pause(ctx, outcomePeriod, nil) {
		switch state, err := s.homeState(ctx, from, home); {
		case err != nil || state.Phase == wire.HomeState_FROZEN && state.Epoch == epoch:
		case state.Epoch != epoch:
			return fmt.Errorf("%w: home %s has been moved again meanwhile", route.ErrUnknown, home)
		case state.Phase == wire.HomeState_MOVED:
			return nil
		default:
			return fmt.Errorf("%w: the move was called off, and %v serves home %s again", route.ErrRefused, from, home)
		}
	}
	return fmt.Errorf("%w: home %s is still moving, and %v will finish or undo the move by itself", route.ErrUnknown, home, from)
}

func (s *Steward) homeState(ctx context.Context, cell group.ID, home string) (*wire.HomeState, error) {
	stats, err := s.Caller.Stats(ctx, cell, "")
	if err != nil {
		return nil, err
	}
	at := slices.IndexFunc(stats.GetHomes(), func(h *wire.HomeState) bool { return h.Name == home })
	if at < 0 {
		return nil, fmt.Errorf("%w: %v does not know home %s", route.ErrRefused, cell, home)
	}
	return stats.Homes[at], nil
}
