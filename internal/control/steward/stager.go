package steward

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/process/threads"
	"example.com/kestrel/internal/shared/sleep"
	"example.com/kestrel/internal/wire"
)

// A stage may take longer than its move's caller waits, and only the node that has sent it can leave its values
// out afterwards. So the old cell's leader is ordered to stage the home, and it freezes the home too.

// orderStaging returns once the home has been frozen. It repeats the order, so that a new leader begins again.
func (s *Steward) orderStaging(ctx context.Context, order *wire.Staging, patience time.Duration) error {
	began := time.Now()
	if _, err := s.fitTarget(ctx, order.Target); err != nil {
		return err
	}
	order.Id = rand.Uint64()
	failure, cell := make(chan string, 1), group.ID(order.Cell)
	s.orders.Store(order.Id, failure)
	defer s.orders.Delete(order.Id)
	for live := true; live; live = sleep.For(ctx, outcomePeriod) {
		s.tell(s.Caller.Leader(cell), &wire.DirectoryMessage{Staging: order})
		// The read also finds a new leader.
		switch state, err := s.homeState(ctx, cell, order.Home); {
		case err != nil:
		case state.Epoch >= order.Epoch && state.Target != 0 && state.Target != order.Target.Group:
			return fmt.Errorf("%w: another move of home %s got in first", route.ErrRefused, order.Home)
		case state.Epoch >= order.Epoch:
			return nil
		case len(failure) > 0:
			return fmt.Errorf("%w: %s", route.ErrRefused, <-failure)
		}
		if patience > 0 && time.Since(began) > patience {
			break
		}
	}
	return fmt.Errorf("%w: home %s is still moving: %w, and %v will finish or undo the move by itself", route.ErrUnknown, order.Home, ErrCopying, cell)
}

func (s *Steward) receiveStaging(from string, message *wire.Staging) {
	if waiting, found := s.orders.Load(message.Id); found && message.Failure != "" {
		select {
		case waiting.(chan string) <- message.Failure:
		default:
		}
	} else if leading, found := s.stagers.Load(group.ID(message.Cell)); found && message.Target != nil {
		if failure := leading.(*stager).obey(message); failure != "" {
			s.tell(from, &wire.DirectoryMessage{Staging: &wire.Staging{Id: message.Id, Failure: failure}})
		}
	}
}

// stager stages and freezes the homes of a cell, for as long as the node leads it.
type stager struct {
	*Steward
	ctx     context.Context
	cell    group.ID
	running sync.WaitGroup
	chore   threads.Chore

	mu      sync.Mutex
	stopped bool
	// latest has the last order for each home.
	latest map[string]*staging
}

type staging struct {
	order *wire.Staging
	// callers holds the IDs of the orders that have asked for this move.
	callers map[uint64]bool
	// ahead is set from just before the freeze until the move's driver takes it.
	ahead   *stage
	over    bool
	failure string
}

func (s *Steward) startStager(ctx context.Context, cell group.ID) *stager {
	g := &stager{Steward: s, ctx: ctx, cell: cell, latest: map[string]*staging{}}
	s.stagers.Store(cell, g)
	return g
}

// stop comes after the stager's context has ended.
func (g *stager) stop() {
	g.stagers.CompareAndDelete(g.cell, g)
	g.mu.Lock()
	g.stopped = true
	g.mu.Unlock()
	g.running.Wait()
}

// obey starts on an order unless it has, and says why if the home has not been frozen and will not be.
func (g *stager) obey(order *wire.Staging) (failure string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch last := g.latest[order.Home]; {
	case g.stopped:
		return ""
	case last != nil && last.callers[order.Id]:
		return last.failure
	case last != nil && !last.over && (last.order.Epoch != order.Epoch || last.order.Target.Group != order.Target.Group):
		return fmt.Sprintf("home %s is already moving", order.Home)
	case last != nil && last.order.Epoch == order.Epoch && last.failure == "":
		last.callers[order.Id] = true
		return ""
	}
	run := &staging{order: order, callers: map[uint64]bool{order.Id: true}}
	g.latest[order.Home] = run
	g.running.Go(func() {
		err := g.stageAndFreeze(run)
		g.mu.Lock()
		defer g.mu.Unlock()
		if run.over = true; err != nil && g.ctx.Err() == nil {
			run.failure = strings.TrimPrefix(err.Error(), route.ErrRefused.Error()+": ")
			g.Log.Warn("could not send a home's values ahead of its move", "home", order.Home, "to", group.ID(order.Target.Group), "error", err)
		}
	})
	return ""
}

func (g *stager) stageAndFreeze(run *staging) error {
	order, to := run.order, group.ID(run.order.Target.Group)
	if voters, _ := g.Caller.Table().Voters(to); len(voters) == 0 {
		g.Caller.Table().Suggest(to, order.Target.Voters)
	}
	if err := g.yield(g.ctx, order); err != nil {
		return err
	}
	var target *wire.ReplicaStatus
	ahead, err := g.sendAhead(g.ctx, order, &g.chore)
	if err == nil {
		target, err = g.fitTarget(g.ctx, order.Target)
	}
	if err == nil {
		err = g.yield(g.ctx, order)
	}
	if err != nil {
		g.unstage(g.ctx, to, order.Home, ahead.number)
		return err
	}
	g.mu.Lock()
	run.ahead = ahead
	g.mu.Unlock()
	// A freeze whose outcome is unknown may yet apply, so it cannot be reported as failed.
	for {
		g.alert(g.cell)
		err := g.freeze(g.ctx, g.cell, order.Home, order.Epoch, target)
		if !errors.Is(err, route.ErrUnknown) || g.ctx.Err() != nil {
			return err
		}
	}
}

// take returns what has been staged for a frozen home's move, or nil.
func (g *stager) take(home *wire.HomeState) (ahead *stage) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if run := g.latest[home.Name]; run != nil && run.order.Epoch == home.Epoch && run.order.Target.Group == home.Target {
		ahead, run.ahead = run.ahead, nil
	}
	return ahead
}
