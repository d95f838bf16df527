package gateway

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/liveness/relays"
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
	// surveyPause is the least time between two surveys, when new members keep arriving.
	surveyPause = 200 * time.Millisecond
	// enrolmentLasts is how long a member that is no longer reported stays in the plans.
	enrolmentLasts = 5 * time.Second
	// blindAfter is how long a surveyor that hears no cell goes on answering its members.
	blindAfter = 5 * time.Second
	// smallFleet is the number of sites up to which all cells are surveyed, however far away.
	smallFleet = 640
)

// enrolment is a pool member as its surveyor knows it.
type enrolment struct {
	*wire.PoolMember
	site   string
	seenAt time.Time
	plan   standby.Plan
}

// census is a cell's latest account of its pools, and the one before.
type census struct {
	pools, before map[string]*wire.Stats_Pool
}

// surveyor plans the standbys of the pool members that report to it, normally a whole region's.
// One node asks the cells so that each of hundreds need not, and sees enough members to deal the
// cells out evenly. Its state is soft: members bring their plans to the next surveyor.
type surveyor struct {
	config  Config
	arrival signal

	mu      sync.Mutex
	members map[uint64]*enrolment
	cells   map[group.ID]census
	// heardAt is when a cell last answered, and planFrom when the members of a previous surveyor
	// have had time to arrive.
	heardAt, planFrom time.Time
}

func newSurveyor(config Config) *surveyor {
	return &surveyor{config: config, arrival: newSignal(), members: map[uint64]*enrolment{}, cells: map[group.ID]census{}}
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
	for _, member := range members {
		if member.Plan == nil {
			continue
		}
		e, followed := v.members[member.Plan.Session], decodePlan(member.Plan)
		if e == nil {
			e = &enrolment{}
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
		if cells := v.scope(time.Now()); len(cells) > 0 {
			again = time.After(surveyPeriod)
			pause := time.After(surveyPause)
			v.survey(cells)
			v.replan(cells)
			select {
			case <-ctx.Done():
			case <-pause:
			}
		}
	}
}

// scope drops the members that have gone, and returns the cells that the others could stand by with.
func (v *surveyor) scope(now time.Time) []group.ID {
	v.mu.Lock()
	defer v.mu.Unlock()
	maps.DeleteFunc(v.members, func(_ uint64, e *enrolment) bool { return now.Sub(e.seenAt) > enrolmentLasts })
	if len(v.members) == 0 {
		clear(v.cells)
		return nil
	}
	used := map[group.ID]bool{}
	for _, e := range v.members {
		used[group.ID(e.HomeCell)] = true
		for _, cell := range e.Holding {
			used[group.ID(cell)] = true
		}
	}
	fleet, table := v.config.Topology(), v.config.Caller.Table()
	here, cells := fleet.RegionOf(v.config.Site), table.Cells()
	if fleet.SiteCount() <= smallFleet {
		return cells
	}
	return slices.DeleteFunc(cells, func(cell group.ID) bool {
		voters, _ := table.Voters(cell)
		return !used[cell] && !slices.ContainsFunc(voters, func(site string) bool { return fleet.RegionOf(site) == here })
	})
}

// survey asks the nearest replica of each cell for its pools. A late answer serves the next plan.
func (v *surveyor) survey(cells []group.ID) {
	answers := make(chan struct{}, len(cells))
	query := route.CellQuery{Query: &wire.Query{Kind: &wire.Query_Stats{Stats: &wire.StatsQuery{}}}, Stale: true}
	for _, cell := range cells {
		v.config.Caller.Start(query.Request(cell), time.Now().Add(2*surveyPeriod), func(response route.Response, err error) {
			defer func() { answers <- struct{}{} }()
			if err != nil {
				return
			}
			if answer, err := response.Answer(); err == nil {
				v.record(cell, answer.GetStats().GetPools())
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

func (v *surveyor) record(cell group.ID, pools []*wire.Stats_Pool) {
	byName := map[string]*wire.Stats_Pool{}
	for _, pool := range pools {
		byName[pool.Name] = pool
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.cells[cell], v.heardAt = census{pools: byName, before: v.cells[cell].pools}, time.Now()
}

// replan works out every pool's plans and sends those that have changed.
func (v *surveyor) replan(cells []group.ID) {
	fleet := v.config.Topology()
	carriers := relays.Of(fleet, fleet.RegionOf(v.config.Site)).Busy()
	v.mu.Lock()
	if time.Now().Before(v.planFrom) {
		v.mu.Unlock()
		return
	}
	pools := map[string]map[uint64]*standby.Member{}
	for session, e := range v.members {
		if pools[e.Pool] == nil {
			pools[e.Pool] = map[uint64]*standby.Member{}
		}
		pools[e.Pool][session] = &standby.Member{
			Session: session, Capacity: int(e.Capacity), Site: e.site, Relays: slices.Contains(carriers, e.site),
			Home: group.ID(e.HomeCell), Inherited: map[group.ID]int{}, Current: e.plan,
		}
	}
	censuses := maps.Clone(v.cells)
	v.mu.Unlock()

	for pool, bySession := range pools {
		demands := make([]standby.Demand, len(cells))
		for i, cell := range cells {
			demands[i] = v.demand(cell, censuses[cell].pools[pool], censuses[cell].before[pool], bySession)
		}
		var members []standby.Member
		for _, member := range bySession {
			members = append(members, *member)
		}
		v.publish(members, standby.Plans(members, demands))
	}
}

// demand sums up a cell's account of a pool, and notes in members what each holds there. A member
// that is being drained is taken out, so that its plan stays as it is.
func (v *surveyor) demand(cell group.ID, pool, before *wire.Stats_Pool, members map[uint64]*standby.Member) standby.Demand {
	fleet := v.config.Topology()
	voters, _ := v.config.Caller.Table().Voters(cell)
	leads, succeeds := placement.Succession(fleet, voters)
	d := standby.Demand{Cell: cell, Region: leads, Voters: voters, Records: int(pool.GetRecords())}
	switch fleet.RegionOf(v.config.Site) {
	case leads:
		d.Role = standby.Leads
	case succeeds:
		d.Role = standby.Succeeds
	}
	room := 0
	for _, r := range pool.GetRooms() {
		d.Largest = max(d.Largest, int(r.Held))
		region := fleet.RegionOf(r.Site)
		if region != leads {
			d.Abroad += int(r.Held)
		}
		if r.Draining {
			delete(members, r.Session)
			continue
		}
		free := max(int(r.Capacity)-int(r.Inherited), 0)
		if room += free; region == succeeds && free > 0 {
			d.SuccessorRoom, d.SuccessorHeirs = d.SuccessorRoom+free, d.SuccessorHeirs+1
		}
		if member := members[r.Session]; member != nil && r.Held > 0 {
			member.Holding, member.Inherited[cell] = append(member.Holding, cell), int(r.Inherited)
		}
	}
	// Orphans that the cell has room for and is still dealing out need no help.
	if orphans := int(pool.GetOrphans()); orphans > room || pool.GetOrphans() == before.GetOrphans() {
		d.Starved = orphans
	}
	d.Records = max(d.Records, d.Starved)
	return d
}

func (v *surveyor) publish(members []standby.Member, plans []standby.Plan) {
	v.mu.Lock()
	defer v.mu.Unlock()
	changed := map[string][]*wire.StandbyPlan{}
	for i, member := range members {
		if e := v.members[member.Session]; e != nil && (e.plan == nil || !maps.Equal(e.plan, plans[i])) {
			e.plan = plans[i]
			changed[e.site] = append(changed[e.site], encodePlan(member.Session, e.plan))
		}
	}
	for site, plans := range changed {
		sendMessage(v.config.Network, site, &wire.StandbyMessage{FromSurveyor: true, Plans: plans})
	}
}
