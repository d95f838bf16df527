package steward

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/internal/control/probe"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

const (
	// passGap is the least pause between two passes, however fast maps change.
	passGap = 250 * time.Millisecond
	// statsPeriod is how often a region reads its cells' statistics when it has no home to create.
	statsPeriod = 10 * time.Second
	// stepTimeout bounds each call of a pass, so that one sick group delays the others little.
	stepTimeout = 3 * time.Second
	// homesPerCommand bounds how many homes one command creates.
	homesPerCommand = 100
)

// parent is the work of the leader of the root or of a region quorum.
type parent struct {
	*Steward
	id       group.ID
	repairer *repairer
	balancer balancer
	surveyed *surveys
	arranging
	stats map[group.ID]*wire.Stats
	// statsAt is when the statistics were last read, and holdingAt when leaving sites were last found to hold records.
	statsAt, holdingAt time.Time
	// background holds probes and moves, which outlast a pass.
	background sync.WaitGroup
	probed     chan probeOutcome
}

type probeOutcome struct {
	sites  []string
	echoes []*wire.Echo
}

func (s *Steward) tendParent(ctx context.Context, id group.ID, wake <-chan struct{}) {
	p := &parent{Steward: s, id: id, repairer: newRepairer(), stats: map[group.ID]*wire.Stats{}, probed: make(chan probeOutcome, 16)}
	defer p.background.Wait()
	p.surveyed = newSurveys()
	p.background.Go(func() { p.readMeters(ctx) })
	p.background.Go(func() { p.fetchSurveys(ctx) })
	if id == group.Root {
		p.background.Go(func() {
			for live := true; live && s.Maps.ListOlderCells(ctx) != nil; {
				_, live = pause(ctx, passPeriod, nil)
			}
		})
	}
	for live := true; live; _, live = pause(ctx, p.period()-passGap, wake) {
		if err := p.pass(ctx); err != nil && ctx.Err() == nil && !errors.Is(err, directory.ErrStale) {
			s.Log.Warn("the steward's pass failed", "group", id, "error", err)
		}
		pause(ctx, passGap, nil)
	}
}

func (p *parent) period() time.Duration {
	if p.repairer.absences.pressing(time.Now()) {
		return quickPeriod
	}
	return passPeriod
}

func (p *parent) pass(ctx context.Context) error {
	own, err := p.Maps.Read(ctx, p.id)
	// Whoever finds a region still being created may take it to have no cells.
	if atlas := p.Maps.Atlas(); err != nil || own.Sealed || !atlas.Complete() || directory.Quorum(atlas.Root(), p.id).GetCreating() {
		return err
	}
	leaders := map[group.ID]*wire.ReplicaStatus{}
	for _, sighting := range p.Prober.InspectAll(ctx, p.likeliestFirst(own.Quorums)) {
		if status := sighting.Status; status.GetLeading() {
			leaders[group.ID(status.Group)] = status
		}
	}
	p.findings.Store(p.id, leaderless(len(own.Quorums)-len(leaders)))
	for len(p.probed) > 0 {
		outcome := <-p.probed
		for i, site := range outcome.sites {
			p.repairer.scout.record(time.Now(), site, p.Topology().RegionOf(site), outcome.echoes[i] != nil)
			if room := outcome.echoes[i].GetRoom(); room != nil {
				p.repairer.scout.diskSpace[site] = room
			}
		}
	}

	p.briefNewCells(ctx, own, leaders)

	v := newView(time.Now(), p.Maps.Atlas(), own, p.Topology(), leaders)
	if !v.isRoot() {
		p.readStats(ctx, v)
		p.findHolding(ctx, v)
	}
	p.surveyed.inform(v, p.stats)
	change := p.repairer.planChange(v, p.stats)
	p.surveys.Store(p.id, p.describeLayout(v, p.surveyed.conclude(v)))
	if p.wantedCells > len(CellsOf(own, "")) && p.wantedCells > int(own.LeastCells) {
		change.LeastCells = uint32(p.wantedCells)
	}
	if p.wantedRealmCells > max(len(CellsOf(own, v.realm())), int(own.LeastRealmCells)) {
		change.LeastRealmCells = uint32(p.wantedRealmCells)
	}
	if sites := p.repairer.scout.due(v.now); len(sites) > 0 {
		p.background.Go(func() {
			select {
			case p.probed <- probeOutcome{sites, p.Prober.ProbeAll(ctx, sites)}:
			default:
			}
		})
	}
	if !directory.Empty(change) {
		if err := p.Maps.Commit(ctx, own, change); err != nil {
			return err
		}
		p.logChange(own, change)
		own = p.Maps.Atlas().Map(p.id)
	}
	if !own.Sealed {
		p.instruct(ctx, own, leaders)
	}
	return nil
}

// likeliestFirst has the prober begin with each cell's successor if the region quorum is itself led
// from abroad. The region is then likely lost, and its cells' bursts leave no time for a handshake with every voter.
func (p *parent) likeliestFirst(quorums []*wire.Quorum) []*wire.Quorum {
	fleet, home := p.Topology(), directory.Region(p.Maps.Atlas().Root(), p.id).GetName()
	if home == "" || home == fleet.RegionOf(p.Site) {
		return quorums
	}
	reordered := make([]*wire.Quorum, len(quorums))
	for i, quorum := range quorums {
		abroad := slices.DeleteFunc(slices.Clone(quorum.Desired), func(site string) bool { return fleet.RegionOf(site) == home })
		reordered[i] = &wire.Quorum{Group: quorum.Group, Desired: append(abroad, quorum.Desired...), Voters: quorum.Voters}
	}
	return reordered
}

// readStats refreshes the cells' statistics when they are due, and lets the balancer see them.
func (p *parent) readStats(ctx context.Context, v *view) {
	due := v.now.Sub(p.statsAt) >= statsPeriod
	fresh := make([]*wire.Stats, len(v.own.Quorums))
	var reads sync.WaitGroup
	for i, quorum := range v.own.Quorums {
		// A cell that has just filled up must not pass for light, and be copied before its turn.
		if id := group.ID(quorum.Group); v.leaders[id] != nil && (due || p.repairer.absences.seemsLight(id, v.now) || len(uncreated(v.own, id, p.stats[id])) > 0) {
			reads.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, stepTimeout)
				defer cancel()
				fresh[i], _ = p.Caller.Stats(ctx, id, "")
			})
		}
	}
	reads.Wait()
	unwell, failedOver := map[group.ID]bool{}, 0
	for i, quorum := range v.own.Quorums {
		id := group.ID(quorum.Group)
		// A cell that is being founded, or is taking other voters in place of sound ones, leaves the loads as they are.
		if !quorum.Creating && (fresh[i] == nil || len(probe.Able(v.leaders[id])) < len(quorum.Desired)) {
			unwell[id] = true
		}
		if fresh[i] != nil && fresh[i].Failovers != p.stats[id].GetFailovers() {
			failedOver++
		}
		if fresh[i] != nil {
			p.stats[id] = fresh[i]
		}
	}
	if due {
		p.statsAt = v.now
		p.balance(ctx, v, unwell, failedOver)
	}
}

// instruct sends each group what its parent's map asks of it and it does not have yet.
func (p *parent) instruct(ctx context.Context, own *wire.Map, leaders map[group.ID]*wire.ReplicaStatus) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, quorum := range own.Quorums {
		id := group.ID(quorum.Group)
		status := leaders[id]
		if status == nil {
			continue
		}
		calls.Go(func() {
			var err error
			if !slices.Equal(status.Desired.GetSites(), quorum.Desired) {
				err = p.Caller.SetDesiredVoters(ctx, id, &wire.DesiredVoters{Epoch: status.Desired.GetEpoch() + 1, Sites: quorum.Desired})
			}
			if homes := uncreated(own, id, p.stats[id]); err == nil && id.IsCell() && p.stats[id] != nil && len(homes) > 0 {
				err = p.createHomes(ctx, id, homes[:min(len(homes), homesPerCommand)], status.Applied)
			}
			if err != nil {
				p.Log.Debug("a group will be instructed again", "group", id, "error", err)
			}
		})
	}
	calls.Wait()
}

// createHomes takes the floor of fences from the root itself, since a restore may have raised it
// before this cell existed.
func (p *parent) createHomes(ctx context.Context, cell group.ID, homes []string, since uint64) error {
	root, err := p.Maps.Read(ctx, group.Root)
	if err == nil {
		err = p.Maps.Publish(ctx, cell)
	}
	if err == nil {
		_, err = p.Caller.Command(ctx, cell, directory.AddHomes(homes, since, root.FenceFloor))
	}
	return err
}

func (p *parent) logChange(before *wire.Map, change *wire.Change) {
	for _, quorum := range change.Quorums {
		id := group.ID(quorum.Group)
		if old := directory.Quorum(before, id); !slices.Equal(old.GetDesired(), quorum.Desired) {
			p.Log.Info("asking for voters", "group", id, "were", old.GetDesired(), "voters", quorum.Desired)
		} else {
			p.Log.Info("group has its voters", "group", id, "voters", quorum.Voters)
		}
	}
	if change.LeastCells > 0 {
		p.Log.Info("adding cells to keep them small", "group", p.id, "cells", change.LeastCells)
	}
	if len(change.Homes) > 0 {
		p.Log.Info("recorded the places of homes", "group", p.id, "homes", len(change.Homes))
	}
	for _, site := range change.Sites {
		p.Log.Info("a new site has answered", "new", site.Name)
	}
	for _, retired := range change.Retired {
		p.Log.Info("let go of a cell", "group", group.ID(retired.Group))
	}
	for _, site := range change.RemoveSites {
		p.Log.Info("site retired", "retired", site)
	}
	for _, region := range change.Regions {
		p.Log.Info("region retired", "retired", region.Name)
	}
}
