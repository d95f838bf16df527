package gateway

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/placement"
	"example.com/kestrel/internal/core/standby"
	"example.com/kestrel/internal/node/route"
	"example.com/kestrel/internal/wire"
)

const (
	// surveyPeriod is how often a surveyor asks the cells, and surveyWait how long it waits for the
	// slowest before it plans with what it has.
	surveyPeriod = time.Second
	surveyWait   = 400 * time.Millisecond
	answerWait   = 3 * surveyPeriod
	// In a survey of more than manyCells, those that other regions lead and succeed are asked only
	// every restPeriod, for as long as all their records have owners.
	manyCells  = 16
	restPeriod = 3 * surveyPeriod
	// A cell that has had no leader, or given no answer, for drainsLast may have missed the end of a drain.
	drainsLast = restPeriod + answerWait
	// surveyPause is the least time between two surveys, when new members keep arriving. It grows with the cells.
	surveyPause = 200 * time.Millisecond
	// enrolmentLasts is how long a member that is no longer reported stays in the plans.
	enrolmentLasts = 5 * time.Second
	// blindAfter is how long a surveyor that hears no cell goes on answering its members.
	blindAfter = 5 * time.Second
	// In a fleet of more sites than smallFleet, a region plans for cells that have no voter in it only
	// while they have records without an owner. It looks for those once in farPeriod.
	smallFleet = 640
	farPeriod  = 5 * time.Second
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

// census is a cell's latest account of its pools, and the one before.
type census struct {
	pools, before map[string]*wire.Stats_Pool
	homes         []*wire.HomeState
	// owed names the controllers to which records are to fail back.
	owed []string
	// at is when the cell last answered, and ledAt when it last did so with a leader.
	at, ledAt time.Time
	// restsUntil is when the cell is next worth asking.
	restsUntil time.Time
}

// waits reports whether a pool has records that need an heir.
func waits(pool *wire.Stats_Pool) bool { return pool.Orphans > 0 || len(pool.Waiting) > 0 }

// surveyor plans the standbys of the pool members that report to it, normally a whole region's.
// One node asks the cells so that each of hundreds need not, and sees enough members to deal the
// cells out evenly. Its state is soft: members bring their plans to the next surveyor.
type surveyor struct {
	config  Config
	began   time.Time
	arrival signal
	// awaited holds the cells that have been asked and have yet to answer.
	awaited sync.Map

	mu      sync.Mutex
	members map[uint64]*enrolment
	cells   map[group.ID]census
	// heardAt is when a cell last answered, and planFrom when the members of a previous surveyor
	// have had time to arrive.
	heardAt, planFrom time.Time
	// farAt is when far cells were last asked, and farNext the place of the next among them.
	farAt   time.Time
	farNext int
}

func newSurveyor(config Config) *surveyor {
	return &surveyor{config: config, began: time.Now(), arrival: newSignal(), members: map[uint64]*enrolment{}, cells: map[group.ID]census{}}
}

// enrol takes a node's report, and answers with the plans that the node does not have.
func (v *surveyor) enrol(site string, members []*wire.PoolMember) {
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
		e, followed := v.members[member.Plan.Session], decodePlan(member.Plan)
		if e == nil {
			e = &enrolment{promises: standby.Promises{}}
			v.members[member.Plan.Session] = e
			v.arrival.notify()
			if len(followed) > 0 {
				e.plan = followed
				if first {
					v.planFrom = now.Add(reportPeriod + upkeepPeriod)
				}
			}
		}
		e.PoolMember, e.site, e.seenAt = member, site, now
		if e.plan != nil && !maps.Equal(e.plan, followed) {
			answer.Plans = append(answer.Plans, encodePlan(member.Plan.Session, e.plan))
		}
	}
	if now.Sub(v.heardAt) < blindAfter {
		sendMessage(v.config.Network, site, answer)
	}
}

func (v *surveyor) run(ctx context.Context) {
	var again <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-v.arrival:
		case <-again:
		}
		again = nil
		if cells, far := v.scope(time.Now()); len(cells) > 0 {
			again = time.After(surveyPeriod)
			pause := time.After(min(surveyPause*time.Duration(1+len(cells)/manyCells), surveyPeriod))
			v.survey(v.due(cells, far, time.Now()))
			v.replan(cells)
			select {
			case <-ctx.Done():
			case <-pause:
			}
		}
	}
}

// scope drops the members that have gone, and returns the cells that the others could stand by
// with, and those that are too far for now.
func (v *surveyor) scope(now time.Time) (cells, far []group.ID) {
	v.mu.Lock()
	defer v.mu.Unlock()
	maps.DeleteFunc(v.members, func(_ uint64, e *enrolment) bool { return now.Sub(e.seenAt) > enrolmentLasts })
	if len(v.members) == 0 {
		clear(v.cells)
		return nil, nil
	}
	used, pools, origins := map[group.ID]bool{}, map[string]bool{}, map[string]bool{}
	for _, e := range v.members {
		used[group.ID(e.HomeCell)], pools[e.Pool], origins[e.Origin] = true, true, true
		for _, cell := range e.Holding {
			used[group.ID(cell)] = true
		}
	}
	fleet, table := v.config.Topology(), v.config.Caller.Table()
	here := fleet.RegionOf(v.config.Site)
	for _, cell := range table.Cells() {
		for name, pool := range v.cells[cell].pools {
			used[cell] = used[cell] || pools[name] && waits(pool)
		}
		used[cell] = used[cell] || slices.ContainsFunc(v.cells[cell].owed, func(name string) bool { return origins[name] })
		voters, _ := table.Voters(cell)
		if fleet.SiteCount() <= smallFleet || used[cell] || slices.ContainsFunc(voters, func(site string) bool { return fleet.RegionOf(site) == here }) {
			cells = append(cells, cell)
		} else {
			far = append(far, cell)
		}
	}
	return cells, far
}

// due lists the cells to ask now: those that are not resting, and the far ones whose turn it is.
func (v *surveyor) due(cells, far []group.ID, now time.Time) []group.ID {
	v.mu.Lock()
	defer v.mu.Unlock()
	due := slices.DeleteFunc(slices.Clone(cells), func(cell group.ID) bool { return len(cells) > manyCells && now.Before(v.cells[cell].restsUntil) })
	share := min(now.Sub(v.farAt), 2*surveyPeriod).Seconds() / farPeriod.Seconds()
	for range int(math.Ceil(share * float64(len(far)))) {
		v.farNext = (v.farNext + 1) % len(far)
		due = append(due, far[v.farNext])
	}
	v.farAt = now
	return due
}

// survey asks the nearest replica of each cell for its pools. A late answer serves the next plan.
func (v *surveyor) survey(cells []group.ID) {
	answers := make(chan struct{}, len(cells))
	// A cell that is slow to answer is not asked again meanwhile.
	cells = slices.DeleteFunc(cells, func(cell group.ID) bool {
		_, awaited := v.awaited.LoadOrStore(cell, true)
		return awaited
	})
	for _, cell := range cells {
		stats := &wire.StatsQuery{Survey: true, Prefixes: v.prefixesFor(cell)}
		query := route.CellQuery{Query: &wire.Query{Kind: &wire.Query_Stats{Stats: stats}}, Stale: true}
		v.config.Caller.Start(query.Request(cell), time.Now().Add(answerWait), func(response route.Response, err error) {
			defer func() {
				v.awaited.Delete(cell)
				answers <- struct{}{}
			}()
			if err != nil {
				return
			}
			if answer, err := response.Answer(); err == nil {
				v.record(cell, answer.GetStats(), response.Leader != "")
			}
		})
	}
	late := time.After(surveyWait)
	for range cells {
		select {
		case <-answers:
		case <-late:
			return
		}
	}
}

// prefixesFor lists the prefixes by which a cell must tell its waiting lots apart, if it had any when last asked.
func (v *surveyor) prefixesFor(cell group.ID) []string {
	v.mu.Lock()
	defer v.mu.Unlock()
	c, prefixes := v.cells[cell], map[string]bool{}
	if !c.waits() {
		return nil
	}
	for _, e := range v.members {
		if pool := c.pools[e.Pool]; pool != nil && waits(pool) {
			for _, prefix := range e.Prefixes {
				prefixes[prefix] = true
			}
		}
	}
	return slices.DeleteFunc(slices.Collect(maps.Keys(prefixes)), func(prefix string) bool { return !reaches(prefix, c.homes) })
}

func (c census) waits() bool { return slices.ContainsFunc(slices.Collect(maps.Values(c.pools)), waits) }

func (v *surveyor) record(cell group.ID, stats *wire.Stats, led bool) {
	fleet, now := v.config.Topology(), time.Now()
	c := census{pools: map[string]*wire.Stats_Pool{}, homes: stats.GetHomes(), owed: stats.GetOwed(), at: now}
	for _, pool := range stats.GetPools() {
		c.pools[pool.Name] = pool
	}
	voters, _ := v.config.Caller.Table().Voters(cell)
	leads, succeeds := placement.Succession(fleet, voters)
	if here := fleet.RegionOf(v.config.Site); here != leads && here != succeeds && stats.GetOrphans() == 0 && !c.waits() {
		c.restsUntil = now.Add(restPeriod - surveyPeriod/2)
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if c.before, c.ledAt = v.cells[cell].pools, v.cells[cell].ledAt; led {
		c.ledAt = now
	}
	v.cells[cell], v.heardAt = c, now
}
