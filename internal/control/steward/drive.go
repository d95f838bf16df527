package steward

import (
	"context"
	"fmt"
	"sync"
	"time"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/wire"
)

const (
	// After notice of a move, a cell's leader looks for the frozen home this often and this long.
	alertPeriod = 20 * time.Millisecond
	alertFor    = 3 * time.Second
)

// tendCell drives every frozen home of a cell that the node leads, whoever froze it.
func (s *Steward) tendCell(ctx context.Context, cell group.ID, wake <-chan struct{}) {
	var moves sync.WaitGroup
	defer moves.Wait()
	var driving sync.Map
	var alertUntil time.Time
	stager := s.startStager(ctx, cell)
	defer stager.stop()
	var abandoned abandonedStages
	for {
		// If the local replica cannot answer, it will not lead for long.
		stats, _ := s.Caller.Stats(ctx, cell, s.Site)
		if stats != nil {
			s.findings.Store(cell, stats)
		}
		for _, home := range abandoned.find(time.Now(), stats) {
			moves.Go(func() { s.unstage(ctx, cell, home.Name, home.Stage) })
		}
		for _, home := range stats.GetHomes() {
			if home.Phase != wire.HomeState_FROZEN && !leftovers(home) {
				continue
			}
			// A recovery may end a move whose driver still waits for the lost target. The next must not wait for that.
			move := fmt.Sprint(home.Name, "/", home.Epoch)
			if _, busy := driving.LoadOrStore(move, true); !busy {
				moves.Go(func() {
					defer driving.Delete(move)
					if err := s.drive(ctx, cell, home, stager.take(home)); err != nil && ctx.Err() == nil {
						s.Log.Warn("a home stays frozen until its move ends", "home", home.Name, "to", group.ID(home.Target), "error", err)
						pause(ctx, time.Second, nil)
					}
				})
			}
		}
		period := passPeriod
		if time.Now().Before(alertUntil) {
			period = alertPeriod
		}
		woken, live := pause(ctx, period, wake)
		if !live {
			return
		}
		if woken {
			alertUntil = time.Now().Add(alertFor)
		}
	}
}

// drive ends one move. Only the target's log says whether it happened: the old cell drops the home
// once the target has served it, and thaws only once the target has committed never to.
func (s *Steward) drive(ctx context.Context, cell group.ID, home *wire.HomeState, ahead *stage) error {
	target, started := group.ID(home.Target), time.Now()
	if voters, _ := s.Caller.Table().Voters(target); len(voters) == 0 {
		s.Caller.Table().Suggest(target, home.TargetVoters)
	}
	step := func(id group.ID, step wire.MoveStep_Step) (*wire.Result, error) {
		return s.moveStep(ctx, id, &wire.MoveStep{Step: step, Home: home.Name, Epoch: home.Epoch})
	}
	if leftovers(home) {
		return s.dropLeftovers(ctx, cell, home)
	}
	if s.Caller.Table().Retired(target) {
		return s.endOrphanedMove(ctx, cell, home)
	}
	last := wire.MoveStep_FINISH
	failure := s.copyHome(ctx, cell, home, ahead)
	if failure != nil && ctx.Err() != nil {
		// The node leads no more. The next leader goes on with the move, unless it is refused now.
		return failure
	}
	if failure != nil {
		refusal, err := step(target, wire.MoveStep_REFUSE)
		switch {
		case err != nil:
			return err
		case refusal.Code == wire.Code_OK:
			last = wire.MoveStep_THAW
		case refusal.Code != wire.Code_HELD:
			return resultError(refusal)
		}
	}
	if last == wire.MoveStep_FINISH {
		s.reportSilence(ctx, cell, home)
	}
	result, err := step(cell, last)
	switch {
	case err != nil:
		return err
	case result.Code != wire.Code_OK:
		return resultError(result)
	case last == wire.MoveStep_THAW:
		s.Log.Warn("called off the move of a home", "home", home.Name, "to", target, "error", failure)
	default:
		s.Log.Info("home moved", "home", home.Name, "from", cell, "to", target, "epoch", home.Epoch, "took", time.Since(started))
	}
	return nil
}

// leftovers reports whether a home has moved, and was too large to be dropped in one step.
func leftovers(home *wire.HomeState) bool {
	return home.GetPhase() == wire.HomeState_MOVED && home.Records > 0 && home.Stage == 0
}

func (s *Steward) dropLeftovers(ctx context.Context, cell group.ID, home *wire.HomeState) error {
	for leftovers(home) {
		result, err := s.moveStep(ctx, cell, &wire.MoveStep{Step: wire.MoveStep_FINISH, Home: home.Name, Epoch: home.Epoch})
		if err != nil {
			return err
		}
		home = result.Home
	}
	return nil
}

func (s *Steward) moveStep(ctx context.Context, cell group.ID, step *wire.MoveStep) (*wire.Result, error) {
	return s.Caller.Do(ctx, cell, &wire.Operation{Kind: &wire.Operation_Move{Move: step}})
}

func resultError(result *wire.Result) error {
	return fmt.Errorf("%w: the cell answered %v %s", route.ErrRefused, result.Code, result.Detail)
}
