package standbys

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/standby"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/shared/sleep"
	"example.com/kestrel/internal/wire"
)

const (
	// surveyPeriod is how often a surveyor asks the cells, and surveyWait how long it waits for the
	// slowest before it plans with what it has.
	surveyPeriod = time.Second
	surveyWait   = 400 * time.Millisecond
	answerWait   = 3 * surveyPeriod
	// Cells that other regions lead and succeed are asked in turn, for as long as all their records have
	// owners: manyCells in each survey, or enough to reach all in restPeriod.
	manyCells  = 16
	restPeriod = 3 * surveyPeriod
	// Those that nearer regions provide for are reached in settledPeriod. They call if they lack room.
	// Should a call be lost, that still leaves a failover within its 15 s.
	settledPeriod = 8 * surveyPeriod
	// A region that has no voter of a cell gives those that do nearerFirst to replace heirs that it has lost.
	nearerFirst = 2 * restPeriod
	// A cell that has had no leader, or given no answer, for drainsLast may have missed the end of a drain.
	drainsLast = restPeriod + answerWait
	// surveyPause is the least time between two surveys, when new members keep arriving. It grows with the cells.
	surveyPause = 200 * time.Millisecond
	// enrolmentLasts is how long a member that is no longer reported stays in the plans.
	enrolmentLasts = 5 * time.Second
	// blindAfter is how long a surveyor that hears no cell goes on answering its members.
	blindAfter = 5 * time.Second
)

// enrolment is a pool member as its surveyor knows it.
type enrolment struct {
	*wire.PoolMember
	site   string
	seenAt time.Time
	plan   standby.Plan
	// promises belongs to the goroutine that plans.
	promises standby.Promises
}

// Surveyor plans the standbys of the pool members that report to it, normally a whole region's.
// One node asks the cells so that each of hundreds need not, and sees enough members to deal the
// cells out evenly. Its state is soft: members bring their plans to the next surveyor.
type Surveyor struct {
	config  Config
	began   time.Time
	arrival sleep.Signal
	called  sleep.Signal
	// awaited holds the cells that have been asked and have yet to answer.
	awaited sync.Map

	mu      sync.Mutex
	members map[uint64]*enrolment
	cells   map[group.ID]census
	lines   map[group.ID]line
	// calling has the cells that lack room, and when they last said so.
	calling map[group.ID]time.Time
	// heardAt is when a cell last answered, and planFrom when the members of a previous surveyor
	// have had time to arrive.
	heardAt, planFrom time.Time
	resting, settled  rota
}

// NewSurveyor returns one without members. Run must run beside it.
func NewSurveyor(config Config) *Surveyor {
	return &Surveyor{
		config: config, began: time.Now(), arrival: sleep.NewSignal(), called: sleep.NewSignal(),
		members: map[uint64]*enrolment{}, cells: map[group.ID]census{}, lines: map[group.ID]line{}, calling: map[group.ID]time.Time{},
	}
}

// Enrol takes a node's report, and answers with the plans that the node does not have.
func (v *Surveyor) Enrol(site string, members []*wire.PoolMember) {
	v.mu.Lock()
	defer v.mu.Unlock()
	now := time.Now()
	first := len(v.members) == 0
	if first {
		v.heardAt = now
	}
	answer := &wire.StandbyMessage{FromSurveyor: true}
	for i, member := range members {
		if member.SamePrefixes && i > 0 {
			member.Prefixes = members[i-1].Prefixes
		}
		if member.Plan == nil {
			continue
		}
		e, followed := v.members[member.Plan.Session], DecodePlan(member.Plan)
		if e == nil {
			e = &enrolment{promises: standby.Promises{}}
			v.members[member.Plan.Session] = e
			v.arrival.Notify()
			if len(followed) > 0 {
				e.plan = followed
				if first {
					v.planFrom = now.Add(reportPeriod + Tick)
				}
			}
		}
		e.PoolMember, e.site, e.seenAt = member, site, now
		if e.plan != nil && !maps.Equal(e.plan, followed) {
			answer.Plans = append(answer.Plans, EncodePlan(member.Plan.Session, e.plan))
		}
	}
	if now.Sub(v.heardAt) < blindAfter {
		send(v.config.Network, site, answer)
	}
}

// Run surveys and plans until ctx ends. Without members it sets no timer.
func (v *Surveyor) Run(ctx context.Context) {
	var again, paused, follow <-chan time.Time
	for {
		arrival := v.arrival
		if paused != nil {
			arrival = nil
		}
		select {
		case <-ctx.Done():
			return
		case <-v.called:
			if v.answerCalls(ctx) {
				follow = time.After(followPeriod)
			}
			continue
		case <-follow:
			v.called.Notify()
			continue
		case <-paused:
			paused = nil
			continue
		case <-arrival:
		case <-again:
		}
		again = nil
		if cells := v.scope(time.Now()); len(cells) > 0 {
			again = time.After(surveyPeriod)
			paused = time.After(min(surveyPause*time.Duration(1+len(cells)/manyCells), surveyPeriod))
			answers, asked := v.ask(v.due(cells, time.Now()), false)
			v.listen(cells)
			awaitAnswers(answers, asked, surveyWait, v.called)
			v.replan(cells)
		}
	}
}

// scope drops the members that have gone, and returns the cells that the others could stand by with.
func (v *Surveyor) scope(now time.Time) []group.ID {
	v.mu.Lock()
	defer v.mu.Unlock()
	maps.DeleteFunc(v.members, func(_ uint64, e *enrolment) bool { return now.Sub(e.seenAt) > enrolmentLasts })
	if len(v.members) == 0 {
		clear(v.cells)
		return nil
	}
	return v.withoutForeign(v.config.Caller.Table().Cells())
}

// due picks, from cells in rising order, those that are not resting and those whose turn it is.
func (v *Surveyor) due(cells []group.ID, now time.Time) (due []group.ID) {
	v.mu.Lock()
	defer v.mu.Unlock()
	pools := map[string]bool{}
	for _, e := range v.members {
		pools[e.Pool] = true
	}
	region := v.config.Topology().RegionOf(v.config.Site)
	var resting, settled []group.ID
	for _, cell := range cells {
		switch c := v.cells[cell]; {
		case !c.resting:
			due = append(due, cell)
		case c.settled(pools, region):
			settled = append(settled, cell)
		default:
			resting = append(resting, cell)
		}
	}
	return slices.Concat(due, v.resting.next(resting, restPeriod, now), v.settled.next(settled, settledPeriod, now))
}

// rota asks cells in turn. That of the last came at some time.
type rota struct {
	last group.ID
	at   time.Time
}

// next picks, from cells in rising order, enough to reach all in a period.
func (r *rota) next(cells []group.ID, period time.Duration, now time.Time) (due []group.ID) {
	share := now.Sub(r.at).Seconds() / period.Seconds()
	turns := max(manyCells, int(math.Ceil(min(share, 1)*float64(len(cells)))))
	first, _ := slices.BinarySearch(cells, r.last+1)
	for turn := range min(turns, len(cells)) {
		r.last = cells[(first+turn)%len(cells)]
		due = append(due, r.last)
	}
	r.at = now
	return due
}

// ask asks the nearest replica of each cell for its pools. A late answer serves the next plan. Urgent says that they have called.
func (v *Surveyor) ask(cells []group.ID, urgent bool) (<-chan struct{}, int) {
	answers, began := make(chan struct{}, len(cells)), time.Now()
	// A cell that is slow to answer is not asked again meanwhile.
	cells = slices.DeleteFunc(cells, func(cell group.ID) bool {
		_, awaited := v.awaited.LoadOrStore(cell, true)
		return awaited
	})
	owedRegions := v.owedRegions()
	for _, cell := range cells {
		stats := &wire.StatsQuery{Survey: true, Prefixes: v.prefixesFor(cell, urgent), OwedRegions: owedRegions}
		query := route.CellQuery{Query: &wire.Query{Kind: &wire.Query_Stats{Stats: stats}}, Stale: true}
		v.config.Caller.Start(query.Request(cell), began.Add(answerWait), func(response route.Response, err error) {
			defer func() {
				v.awaited.Delete(cell)
				answers <- struct{}{}
			}()
			if err != nil {
				return
			}
			if answer, err := response.Answer(); err == nil {
				v.record(cell, answer.GetStats(), response)
			}
		})
	}
	return answers, len(cells)
}

// awaitAnswers waits for so many answers, but not beyond a time or a call. It leaves the call to be heard again.
func awaitAnswers(answers <-chan struct{}, count int, wait time.Duration, called sleep.Signal) {
	late := time.After(wait)
	for range count {
		select {
		case <-answers:
		case <-late:
			return
		case <-called:
			called.Notify()
			return
		}
	}
}

// owedRegions lists the regions of the members to which records fail back. That is this one, unless some had to open elsewhere.
func (v *Surveyor) owedRegions() []string {
	v.mu.Lock()
	defer v.mu.Unlock()
	fleet, regions := v.config.Topology(), map[string]bool{}
	for _, e := range v.members {
		if e.Origin != "" {
			regions[fleet.RegionOf(wire.SiteOfOrigin(e.Origin))] = true
		}
	}
	return slices.Collect(maps.Keys(regions))
}

// prefixesFor lists the prefixes by which a cell must tell its waiting lots apart, if it had any when last asked or has called since.
func (v *Surveyor) prefixesFor(cell group.ID, called bool) []string {
	v.mu.Lock()
	defer v.mu.Unlock()
	c, prefixes := v.cells[cell], map[string]bool{}
	if !c.waits() && !called {
		return nil
	}
	for _, e := range v.members {
		if pool := c.pools[e.Pool]; pool != nil && (waits(pool) || called) {
			for _, prefix := range e.Prefixes {
				prefixes[prefix] = true
			}
		}
	}
	return slices.DeleteFunc(slices.Collect(maps.Keys(prefixes)), func(prefix string) bool { return !reaches(prefix, c.homes) })
}
