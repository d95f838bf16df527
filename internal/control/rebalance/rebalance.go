// Package rebalance evens out a pool, for as long as an operator's call lasts.
//
// Each step counts what the members hold, reads some lots of those that hold too much, and has their cells recall them for the others.
// Nothing is saved. A run that stops leaves only recalls, which end by themselves, and the next run starts from what it finds.
package rebalance

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/control/overview"
	"example.com/kestrel/internal/core/balance"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/shared/sleep"
	"example.com/kestrel/internal/wire"
)

const (
	// Steps begin at least stepPeriod apart, or waitPeriod while nothing can move.
	stepPeriod, waitPeriod = 50 * time.Millisecond, 250 * time.Millisecond
	// reportPeriod is how often a run says how it stands.
	reportPeriod = time.Second
	// A member that no cell hears is about to fail over, or to be heard. After this long it is left out instead.
	unheardPatience = 15 * time.Second
	// In a pool whose records come and go, somebody always has one too many. So a pass ends after so many steps at which it was even.
	evenSteps = 8
)

// Cells is the way to a cluster's cells.
type Cells interface {
	CountPool(ctx context.Context, cells []group.ID, pool string) route.PoolCensus
	AskPool(ctx context.Context, cell group.ID, query *wire.PoolQuery) *wire.Answer
	Do(ctx context.Context, cell group.ID, operation *wire.Operation) (*wire.Result, error)
}

// Config is what a run needs from its node.
type Config struct {
	Cells Cells
	// List returns every cell.
	List     func(context.Context) ([]group.ID, error)
	RegionOf func(site string) string
	// Invite has a session attach to the cell of a key, and reports whether it has.
	Invite func(ctx context.Context, session uint64, controller, key string) bool
}

// run is one call.
type run struct {
	Config
	request *kestrelv1.RebalanceRequest
	began   time.Time
	windows map[uint64]*balance.Window
	// unheard has since when no cell has heard each such member.
	unheard map[uint64]time.Time
	// moved has the hashes of the keys that the run has recalled, or may have, and count is how many it surely has.
	moved map[uint64]struct{}
	count uint64
	// refusals counts the invitations in a row that each member has not followed.
	refusals map[source]int
	pass     pass
	// members are those of the last step. changed says that some step had others than the one before.
	members []uint64
	changed bool
}

// pass goes once through the lots of the members that hold too much.
type pass struct {
	aim    balance.Aim
	places map[source]*place
	// chose says that it has chosen some lot, and stuck that it would have chosen one which has been moved before.
	chose, stuck bool
	even         int
	over         bool
}

func newPass(aim balance.Aim) pass { return pass{aim: aim, places: map[source]*place{}} }

// Run rebalances until the pool is even or ctx ends. Its last report says that it is done.
func Run(ctx context.Context, config Config, request *kestrelv1.RebalanceRequest, report func(*kestrelv1.RebalanceProgress) error) error {
	r := &run{
		Config: config, request: request, began: time.Now(), windows: map[uint64]*balance.Window{}, unheard: map[uint64]time.Time{},
		moved: map[uint64]struct{}{}, refusals: map[source]int{}, pass: newPass(balance.ToShares),
	}
	for reportedAt, obstacle := (time.Time{}), ""; ; {
		began := time.Now()
		progress, pause, err := r.step(ctx)
		if err != nil {
			return err
		}
		if progress.Done {
			return report(progress)
		}
		if time.Since(reportedAt) >= reportPeriod || progress.Detail != obstacle {
			reportedAt, obstacle = time.Now(), progress.Detail
			progress.Detail = fmt.Sprintf("%d moved, %d on their way, %d to go%s", progress.Moved, progress.Moving, progress.Remaining, progress.Detail)
			if err := report(progress); err != nil {
				return err
			}
		}
		if !sleep.Until(ctx, began.Add(pause)) {
			return fmt.Errorf("%w: the rebalance was stopped, and what it has recalled still moves: %w", route.ErrUnknown, context.Cause(ctx))
		}
	}
}

// step returns how the pool stood as it began, and how long after that the next should.
func (r *run) step(ctx context.Context) (_ *kestrelv1.RebalanceProgress, pause time.Duration, _ error) {
	cells, unlisted := r.List(ctx)
	census := r.Cells.CountPool(ctx, cells, r.request.Pool)
	if unlisted != nil {
		census.Missing = append(census.Missing, "any that this node has not heard of")
	}
	all := r.inScope(balance.Members(census.Answers))
	members, awaited := r.takingPart(all)
	plan := balance.NewPlan(r.pass.aim, members, r.groupOf)
	progress := &kestrelv1.RebalanceProgress{Remaining: uint64(plan.Excess())}
	for _, m := range all {
		progress.Moving += uint64(m.Leaving)
	}
	progress.Moved = r.count - min(progress.Moving, r.count)
	obstacle := obstacleIn(census, awaited)
	switch {
	case r.request.DryRun && len(census.Missing) > 0:
		return nil, 0, fmt.Errorf("%w: %s", route.ErrRefused, obstacle)
	case obstacle != "" && !r.request.DryRun:
		progress.Detail = "; waiting, since " + obstacle
		return progress, waitPeriod, nil
	case len(members) == 0:
		return nil, 0, r.nobody(all)
	case r.request.DryRun:
		r.conclude(progress, plan, all, fmt.Sprintf("about %s would move", overview.Count(plan.Excess(), "record")))
	case !r.pass.over:
		return progress, stepPeriod, r.advance(ctx, plan, cells, census.Answers)
	case progress.Moving > 0:
	case plan.Even():
		r.conclude(progress, plan, all, fmt.Sprintf("pool %s is even: %s moved", r.request.Pool, overview.Count(int(r.count), "record")))
	case r.pass.aim == balance.ToShares || r.pass.chose:
		r.pass = newPass(balance.Closer)
	case r.pass.stuck && r.changed:
		return nil, 0, fmt.Errorf("%w: pool %s has changed meanwhile, and is not even unless some records move again: repeat the call", route.ErrUnknown, r.request.Pool)
	default:
		detail := "pool %s is as even as its bundles, prefixes, capacities and queues allow: %s moved"
		r.conclude(progress, plan, all, fmt.Sprintf(detail, r.request.Pool, overview.Count(int(r.count), "record")))
	}
	return progress, stepPeriod, nil
}

func yieldsToFailover(cell *wire.PoolAnswer) bool { return cell.GetFailingOver() && cell.Busy }

// obstacleIn says why a census is no ground for moves, if it is not.
func obstacleIn(census route.PoolCensus, awaited *balance.Member) string {
	switch {
	case slices.ContainsFunc(census.Answers, yieldsToFailover):
		return "a failover comes first"
	case len(census.Missing) > 0:
		return "these cells do not answer: " + strings.Join(census.Missing[:min(len(census.Missing), 5)], ", ")
	case census.HomesMove:
		return "a home is moving"
	case awaited != nil:
		return "no cell hears " + awaited.String()
	}
	return ""
}

func (r *run) groupOf(m *balance.Member) string {
	if r.request.AcrossRegions {
		return ""
	}
	return r.regionOf(m)
}

// regionOf goes by where a session is open if its controller's own site has been retired.
func (r *run) regionOf(m *balance.Member) string {
	if region := r.RegionOf(m.BaseSite); region != "" {
		return region
	}
	return r.RegionOf(m.Site)
}

func (r *run) inScope(members []*balance.Member) []*balance.Member {
	return slices.DeleteFunc(members, func(m *balance.Member) bool { return r.request.Region != "" && r.regionOf(m) != r.request.Region })
}

// takingPart leaves out the members that would take no record. It also returns one of them that is worth waiting for, if any.
func (r *run) takingPart(all []*balance.Member) (members []*balance.Member, awaited *balance.Member) {
	for _, m := range all {
		since, known := r.unheard[m.Session]
		switch {
		case m.Capacity == 0 || m.Draining:
		case m.Heard:
			delete(r.unheard, m.Session)
			members = append(members, m)
		case !known:
			r.unheard[m.Session], awaited = time.Now(), m
		case time.Since(since) < unheardPatience:
			awaited = m
		}
	}
	var sessions []uint64
	for _, m := range members {
		sessions = append(sessions, m.Session)
	}
	r.changed = r.changed || r.count > 0 && !slices.Equal(sessions, r.members)
	r.members = sessions
	return members, awaited
}

// NoMembersError says that a pool has no controller where it was to be evened out.
type NoMembersError string

func (e NoMembersError) Error() string { return string(e) }

func (r *run) nobody(all []*balance.Member) error {
	where := ""
	if r.request.Region != "" {
		where = " in region " + r.request.Region
	}
	if len(all) == 0 {
		return NoMembersError(fmt.Sprintf("pool %q has no controllers%s", r.request.Pool, where))
	}
	return fmt.Errorf("%w: each controller of pool %q%s has no capacity, is draining or is not heard", route.ErrRefused, r.request.Pool, where)
}

func (r *run) conclude(progress *kestrelv1.RebalanceProgress, plan *balance.Plan, all []*balance.Member, detail string) {
	progress.Done, progress.Even, progress.Detail = true, plan.Even(), detail
	if left := len(all) - len(plan.Members); left > 0 {
		progress.Detail += fmt.Sprintf(" (left out: %s with no capacity, draining or not heard)", overview.Count(left, "controller"))
	}
	for _, m := range plan.Members {
		progress.Shares = append(progress.Shares, &kestrelv1.RebalanceProgress_Share{
			Name: m.Name, Site: m.Site, Region: r.regionOf(m), Capacity: uint32(m.Capacity), Held: uint32(m.Held), Share: m.Share,
		})
	}
}
