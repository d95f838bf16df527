package steward

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/process/threads"
	"example.com/kestrel/internal/wire"
)

const (
	// moveTimeout is how long the balancer waits for one move.
	moveTimeout = 3 * time.Minute
	// So many of a region's cells shed homes together, each one at a time.
	sheddingAtOnce = 4
)

// arranging is how far a region is with the number of its cells and the places of its homes.
type arranging struct {
	// wantedCells is how many the region's records and their rate of change last called for.
	wantedCells, wantedRealmCells int
	// movesLeft counts the balancer's moves that have yet to end, and halted is set when they must.
	movesLeft atomic.Int32
	halted    atomic.Bool
	// foreseen says that the region has been well for a whole period. If that period's load lasts, it will add
	// dueCells and move dueHomes.
	foreseen           bool
	dueCells, dueHomes int
}

// balance starts the balancer's moves, but for those of cells that are late, lack a voter or are changing theirs. Among many
// cells some always are. If many are unwell, or a move fails, all moves end and the loads are measured afresh. If many have
// just failed over, none begins.
func (p *parent) balance(ctx context.Context, v *view, unwell map[group.ID]bool, failedOver int) {
	moving := p.movesLeft.Load() > 0
	p.foreseen, p.dueCells, p.dueHomes = false, 0, 0
	if p.halted.Load() || v.many(len(unwell)) {
		p.balancer.reset()
		p.halted.Store(moving)
		return
	}
	stats := map[group.ID]*wire.Stats{}
	for _, quorum := range v.own.Quorums {
		stats[group.ID(quorum.Group)] = cmp.Or(p.stats[group.ID(quorum.Group)], &wire.Stats{})
	}
	p.balancer.stages = v.atlas.Format() >= replica.Format080
	p.balancer.observe(v.now, stats)
	if moving || v.many(failedOver) {
		return
	}
	var moves []plannedMove
	p.wantedCells, p.wantedRealmCells, moves = p.balancer.decideApart(v)
	waits := func(id group.ID) bool { return unwell[id] || !v.hasVoters(directory.Quorum(v.own, id)) }
	moves = slices.DeleteFunc(moves, func(move plannedMove) bool { return waits(move.from) || waits(move.to) })
	if len(moves) > 0 && !slices.ContainsFunc(v.own.Quorums, (*wire.Quorum).GetCreating) {
		p.movesLeft.Store(int32(len(moves)))
		p.background.Go(func() { p.makeMoves(ctx, moves) })
	} else if p.foreseen = p.balancer.periods > 0; p.foreseen {
		cells, realmCells, later := p.balancer.foreseen().decideApart(v)
		p.dueCells, p.dueHomes = cells+realmCells-len(stats), len(later)
	}
}

// decide returns how many cells of one kind the region should have and, if it has them, the moves among them.
func (b *balancer) decide(v *view, quorums []*wire.Quorum, least int) (wantedCells int, moves []plannedMove) {
	var withSpace []group.ID
	for _, quorum := range quorums {
		if id := group.ID(quorum.Group); v.leaders[id].GetShortage() == nil {
			withSpace = append(withSpace, id)
		}
	}
	cells := len(quorums)
	// Homes wait for the last new cell, or they would move twice.
	if wantedCells = b.cellsWanted(cells, len(v.own.Sites)); max(wantedCells, least) > cells {
		return wantedCells, nil
	}
	slices.Sort(withSpace)
	return wantedCells, b.arrange(withSpace, least, expectedSizes(v))
}

func (p *parent) makeMoves(ctx context.Context, moves []plannedMove) {
	bySource := map[group.ID][]plannedMove{}
	for _, move := range moves {
		bySource[move.from] = append(bySource[move.from], move)
	}
	var (
		shedding errgroup.Group
		chore    threads.Chore
	)
	shedding.SetLimit(sheddingAtOnce)
	for _, cell := range slices.Sorted(maps.Keys(bySource)) {
		shedding.Go(func() error {
			for _, move := range bySource[cell] {
				if chore.Await(ctx) && !p.halted.Load() {
					p.makeMove(ctx, move)
				}
				p.movesLeft.Add(-1)
			}
			return nil
		})
	}
	_ = shedding.Wait() // A failure has set halted.
}

func (p *parent) makeMove(ctx context.Context, move plannedMove) {
	ctx, cancel := context.WithTimeout(ctx, moveTimeout)
	defer cancel()
	if err := p.Move(ctx, move.home, move.from, move.to, MoveOptions{Yields: true}); err != nil {
		p.Log.Warn("could not even the load by moving a home", "home", move.home, "to", move.to, "error", err)
		p.halted.Store(true)
		return
	}
	p.Log.Info("moved a home to even the load", "home", move.home, "from", move.from, "to", move.to)
}

// describeLayout adds to a region's survey what it has yet to do with its cells and homes.
func (p *parent) describeLayout(v *view, survey *wire.Survey) *wire.Survey {
	if v.isRoot() {
		return survey
	}
	running := 0
	for _, quorum := range v.own.Quorums {
		if !quorum.Creating {
			running++
		}
	}
	wanted := max(v.leastCells(), p.wantedCells) + max(v.leastRealmCells(), p.wantedRealmCells)
	survey.CellsToAdd = uint32(max(max(wanted, len(v.own.Quorums))-running, p.dueCells))
	survey.HomesToMove = uint32(int(p.movesLeft.Load()) + p.dueHomes)
	survey.Foreseen = p.foreseen
	return survey
}
