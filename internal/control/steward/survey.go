package steward

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/control/probe"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/placement"
	"example.com/kestrel/internal/shared/sleep"
	"example.com/kestrel/internal/wire"
)

// A region's steward reads the meters of its own sites, and fetches the surveys of the regions where its
// groups may vote. So a site answers one probe in each period, however many regions and cells the fleet has.

const (
	surveyPeriod = 4 * time.Second
	// A site that has not answered for reportLasts is left out. A region's sites are believed for
	// surveyLasts, which bridges a change of its steward.
	reportLasts, surveyLasts = 15 * time.Second, time.Minute
	// Once a slow spell of one of its machines has passed, a region expects that of the next for so long.
	patientFor = 30 * time.Minute
	// A cell is being filled if it gains fillingShare more records, and at least fillingRate, in a second.
	fillingShare, fillingRate = 0.003, 20
	// A steward fetches the surveys of so many of its best regions, its own among them. Far voters may go to any of those.
	surveyedRegions = 12
	// A failover holds back the moves of healthy groups for so long, if it is of many of a region's cells.
	// So does a region that stops answering, since its cells are about to fail over.
	failoverLasts = 15 * time.Second
)

// surveys is what a parent has heard of sites and cells. It is safe for concurrent use.
type surveys struct {
	mu     sync.Mutex
	sites  map[string]*gaugedSite
	others map[group.ID]*fetchedSurvey
	// shares is what each site's replicas should cost, as of the last pass.
	shares map[string]float64
	rates  map[group.ID]*eventRate
	// measuredFrom is when the first meters were read, and measuredTo the last.
	measuredFrom, measuredTo time.Time
	// spellPassedAt is when a machine last got back the time that its host had withheld.
	spellPassedAt time.Time
	// failedOverAt is when the parent's own cells were last failing over, and disturbedAt any others.
	failedOverAt, disturbedAt time.Time
}

type gaugedSite struct {
	gauge   placement.Gauge
	room    *wire.Echo_Room
	heardAt time.Time
}

type fetchedSurvey struct {
	*wire.Survey
	// at is when the sites were measured. Missed says that the last fetch failed.
	at     time.Time
	missed bool
}

func newSurveys() *surveys {
	return &surveys{sites: map[string]*gaugedSite{}, others: map[group.ID]*fetchedSurvey{}, rates: map[group.ID]*eventRate{}}
}

// Survey returns what the node knows as the leader of a region quorum, or nil. It must not be changed.
func (s *Steward) Survey(id group.ID) *wire.Survey {
	stored, _ := s.surveys.Load(id)
	survey, _ := stored.(*wire.Survey)
	return survey
}

// readMeters keeps reading those of the region's sites, unless the region is lost.
func (p *parent) readMeters(ctx context.Context) {
	for live := true; live; live = sleep.For(ctx, sleep.ToBeat(surveyPeriod)) {
		region, _ := p.Topology().Region(directory.Region(p.Maps.Atlas().Root(), p.id).GetName())
		sites := region.SiteNames()
		votesAtHome := func(status *wire.ReplicaStatus) bool {
			return group.ID(status.Group) == p.id && slices.ContainsFunc(probe.Able(status), func(site string) bool { return slices.Contains(sites, site) })
		}
		if slices.ContainsFunc(p.Host.Replicas(), votesAtHome) {
			echoes := p.Prober.ReadMeters(ctx, sites)
			p.surveyed.takeMeters(time.Now(), sites, echoes)
		}
	}
}

// fetchSurveys keeps fetching those of other regions.
func (p *parent) fetchSurveys(ctx context.Context) {
	for live := true; live; live = sleep.For(ctx, sleep.ToBeat(surveyPeriod)) {
		var all sync.WaitGroup
		for _, quorum := range surveyedBy(p.id, p.Maps.Atlas(), p.Topology()) {
			all.Go(func() {
				fleet, region := p.Topology(), directory.Region(p.Maps.Atlas().Root(), group.ID(quorum.Group)).GetName()
				survey := p.Prober.FetchSurvey(ctx, quorum, func(site string) bool { return fleet.RegionOf(site) == region })
				p.surveyed.takeSurvey(time.Now(), group.ID(quorum.Group), survey)
			})
		}
		all.Wait()
	}
}

func (s *surveys) takeMeters(now time.Time, sites []string, echoes []*wire.Echo) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if now.Sub(s.measuredTo) > surveyLasts {
		s.measuredFrom = now
	}
	s.measuredTo = now
	for i, echo := range echoes {
		if echo == nil {
			continue
		}
		site := s.sites[sites[i]]
		if site == nil {
			site = &gaugedSite{}
			s.sites[sites[i]] = site
		}
		if site.room, site.heardAt = echo.Room, now; echo.Meters != nil {
			if site.gauge.Take(echo.Meters, s.shares[sites[i]], now.Sub(s.spellPassedAt) < patientFor) {
				s.spellPassedAt = now
			}
		}
	}
	maps.DeleteFunc(s.sites, func(_ string, site *gaugedSite) bool { return now.Sub(site.heardAt) > surveyLasts })
}

// takeSurvey takes nil for a region that is silent, and an empty survey for one whose steward is only late.
func (s *surveys) takeSurvey(now time.Time, region group.ID, survey *wire.Survey) {
	s.mu.Lock()
	defer s.mu.Unlock()
	last := s.others[region]
	if survey.GetFailingOver() || survey == nil && last != nil && !last.missed {
		s.disturbedAt = now
	}
	switch {
	case last != nil && !survey.GetMeasured() && last.Measured && now.Sub(last.at) < surveyLasts:
		last.missed = survey == nil
	case survey == nil:
		delete(s.others, region)
	default:
		s.others[region] = &fetchedSurvey{Survey: survey, at: now}
	}
}

// inform gives a view the parent's own survey, and then the others.
func (s *surveys) inform(v *view, stats map[group.ID]*wire.Stats) {
	s.mu.Lock()
	defer s.mu.Unlock()
	own := &wire.Survey{Measured: s.measuredTo.Sub(s.measuredFrom) > placement.JudgedAfter}
	for _, name := range slices.Sorted(maps.Keys(s.sites)) {
		if site := s.sites[name]; v.now.Sub(site.heardAt) <= reportLasts {
			report := site.gauge.Report()
			report.Name, report.Room = name, site.room
			own.Sites = append(own.Sites, report)
		}
	}
	failingOver, filling := 0, 0
	for _, quorum := range v.own.Quorums {
		id := group.ID(quorum.Group)
		if !id.IsCell() {
			continue
		}
		own.Cells = append(own.Cells, s.describeCell(v, id, stats[id]))
		if v.leaders[id].GetFailingOver() {
			failingOver++
		}
		if s.rates[id].filling {
			filling++
		}
	}
	v.filling = v.many(filling)
	if own.Bursting = v.many(failingOver); own.Bursting {
		s.failedOverAt = v.now
	}
	// Others must not miss it between two fetches.
	own.FailingOver = v.now.Sub(s.failedOverAt) < 2*surveyPeriod
	v.surveys, v.disturbed = []*wire.Survey{own}, v.now.Sub(s.failedOverAt) < failoverLasts || v.now.Sub(s.disturbedAt) < failoverLasts
	for _, region := range slices.Sorted(maps.Keys(s.others)) {
		v.surveys = append(v.surveys, s.others[region].Survey)
	}
}

// eventRate follows a cell's events a second.
type eventRate struct {
	stats *wire.Stats
	at    time.Time
	rate  float64
	// filling says that its records grew quickly, as in a bulk load.
	filling bool
}

// take counts home by home, since homes come and go with their events.
func (e *eventRate) take(now time.Time, stats *wire.Stats) {
	if stats == e.stats || now.Sub(e.at) < surveyPeriod {
		return
	}
	before, events := map[string]uint64{}, uint64(0)
	var had, has float64
	for _, home := range e.stats.GetHomes() {
		before[home.Name], had = home.Revision, had+float64(home.Records)
	}
	for _, home := range stats.GetHomes() {
		has += float64(home.Records)
		if was, known := before[home.Name]; known && was > 0 && home.Revision > was {
			events += home.Revision - was
		}
	}
	rate := float64(events) / now.Sub(e.at).Seconds()
	e.filling = e.stats != nil && (has-had)/now.Sub(e.at).Seconds() >= max(fillingShare*had, fillingRate)
	e.stats, e.at, e.rate = stats, now, (cmp.Or(e.rate, rate)+rate)/2
}

func (s *surveys) describeCell(v *view, id group.ID, stats *wire.Stats) *wire.Survey_Cell {
	if s.rates[id] == nil {
		s.rates[id] = &eventRate{}
	}
	s.rates[id].take(v.now, stats)
	cell := &wire.Survey_Cell{Group: uint64(id), Keys: v.leaders[id].GetKeyBytes(), Rate: float32(s.rates[id].rate)}
	for _, home := range stats.GetHomes() {
		cell.Records, cell.Bytes = cell.Records+home.Records, cell.Bytes+home.Bytes
	}
	return cell
}

// conclude takes what the plan has worked out, and returns the parent's own survey.
func (s *surveys) conclude(v *view) *wire.Survey {
	shares := v.planner.Shares(func(yield func(group.ID, []string) bool) {
		for _, placed := range v.atlas.Groups() {
			voters := slices.Clone(placed.Voters)
			if sameSites(voters, placed.Desired) {
				voters = slices.Clone(placed.Desired)
			}
			leader := cmp.Or(v.leaders[placed.ID].GetLeader(), placed.Desired[0])
			if at := slices.Index(voters, leader); at > 0 {
				voters[0], voters[at] = voters[at], voters[0]
			}
			if !yield(placed.ID, voters) {
				return
			}
		}
	})
	s.mu.Lock()
	defer s.mu.Unlock()
	s.shares, v.surveys[0].VotersToMove = shares, uint32(v.toMove)
	return v.surveys[0]
}

// surveyedBy lists the quorums of the other regions in which a parent may place voters.
func surveyedBy(parent group.ID, atlas directory.Atlas, fleet *topology.Topology) (quorums []*wire.Quorum) {
	var near []string
	if home := directory.Region(atlas.Root(), parent); home != nil {
		near = placement.Rank(fleet, home.Name)
		near = near[:min(len(near), surveyedRegions)]
	}
	for _, region := range atlas.Regions() {
		quorum := directory.Quorum(atlas.Root(), group.ID(region.Group))
		if group.ID(region.Group) != parent && quorum != nil && !quorum.Creating && (parent == group.Root || slices.Contains(near, region.Name)) {
			quorums = append(quorums, quorum)
		}
	}
	return quorums
}
