package steward

import (
	"context"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/shared/sleep"
	"example.com/kestrel/internal/wire"
)

// cellsAtOnce bounds the cells that are asked together for their drains.
const cellsAtOnce = 64

// probedInPass bounds the retiring sites that a cell's leader probes together. The rest count as running until their turn.
const probedInPass = 16

func (s *Steward) keepDrains(ctx context.Context, cell group.ID) {
	for live := true; live; live = sleep.For(ctx, sleep.ToBeat(passPeriod)) {
		s.drainSites(ctx, cell)
	}
}

// drainSites tells a cell that the node leads which sites are drained or retiring, and which are back
// in service. What fails is found again in the next pass.
//
// An operator changes the map and then tells the cells. So a map that is read after the cell is asked
// is no older than the cell's orders, and the cell refuses it if another order has come since.
func (s *Steward) drainSites(ctx context.Context, cell group.ID) {
	asking, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	stats, err := s.Caller.Census(asking, cell, s.Site, &wire.StatsQuery{})
	if err != nil {
		return
	}
	var regions sync.WaitGroup
	defer regions.Wait()
	atlas := s.Maps.Atlas()
	if order := missedDepartures(atlas, stats); order != nil {
		regions.Go(func() { _, _ = s.Caller.Do(asking, cell, &wire.Operation{Kind: &wire.Operation_Drain{Drain: order}}) })
	}
	for _, region := range atlas.Regions() {
		if id := group.ID(region.Group); len(missedDrains(atlas.Map(id), stats)) > 0 {
			regions.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, 2*stepTimeout)
				defer cancel()
				if current, err := s.readDuties(ctx, atlas.Map(id)); err == nil {
					for _, drain := range missedDrains(current, stats, s.stillRunning(ctx, current, stats)...) {
						_, _ = s.Caller.Do(ctx, cell, &wire.Operation{Kind: &wire.Operation_Drain{Drain: drain}})
					}
				}
			})
		}
	}
}

// readDuties reads a region's map anew, or returns nil if the region is no more. A sealed map is final,
// and only the root can say whether it still holds: its sites may have been revived in another.
func (s *Steward) readDuties(ctx context.Context, m *wire.Map) (_ *wire.Map, err error) {
	id := group.ID(m.Group)
	if !m.Sealed {
		if m, err = s.Maps.Read(ctx, id); err != nil || !m.GetSealed() {
			return m, err
		}
	}
	root, err := s.Maps.Read(ctx, group.Root)
	if err != nil || directory.Region(root, id).GetState() != wire.RegionEntry_RETIRING {
		return nil, err
	}
	return m, nil
}

// stillRunning lists the retiring sites that answer, of those that a cell does not count as gone yet.
func (s *Steward) stillRunning(ctx context.Context, m *wire.Map, stats *wire.Stats) (running []string) {
	var sites []string
	for _, site := range m.GetSites() {
		if leaves(m, site) && !slices.Contains(stats.GetRetiring(), site.Name) && s.Maps.Atlas().Format() >= replica.Format070 {
			sites = append(sites, site.Name)
		}
	}
	rand.Shuffle(len(sites), reflect.Swapper(sites))
	probed := min(len(sites), probedInPass)
	for i, echo := range s.Prober.ProbeAll(ctx, sites[:probed]) {
		if echo != nil {
			running = append(running, sites[i])
		}
	}
	return append(running, sites[probed:]...)
}

func leaves(m *wire.Map, site *wire.SiteEntry) bool {
	return m.Sealed || site.State == wire.SiteEntry_RETIRING
}

// missedDepartures is the order for the sites that a cell has as drained, though they have left the fleet, or nil.
func missedDepartures(atlas directory.Atlas, stats *wire.Stats) *wire.Drain {
	gone := slices.DeleteFunc(slices.Clone(stats.GetOnlyDrained()), func(name string) bool {
		site, _ := atlas.Site(name)
		return site != nil
	})
	if len(gone) == 0 || !atlas.Complete() {
		return nil
	}
	return &wire.Drain{Sites: gone, Retiring: true, OffDuty: true, BeforeOrder: stats.DutyOrders + 1}
}

// missedDrains lists what would bring a cell into line with a region's map. All sites of a sealed one are retiring.
// One that is still running is only drained, so that its controllers give up their records wherever they opened.
func missedDrains(m *wire.Map, stats *wire.Stats, running ...string) (drains []*wire.Drain) {
	drained, retiring, active := &wire.Drain{}, &wire.Drain{Retiring: true}, &wire.Drain{Undo: true}
	for _, site := range m.GetSites() {
		order, mistaken := drained, stats.GetRetiring()
		switch {
		case slices.Contains(running, site.Name):
		case leaves(m, site):
			order, mistaken = retiring, stats.GetOnlyDrained()
		case site.State == wire.SiteEntry_ACTIVE:
			order = active
		}
		if order.Undo == slices.Contains(stats.GetOffDuty(), site.Name) || slices.Contains(mistaken, site.Name) {
			order.Sites = append(order.Sites, site.Name)
		}
	}
	for _, order := range []*wire.Drain{drained, retiring, active} {
		if len(order.Sites) > 0 {
			order.OffDuty, order.BeforeOrder = true, stats.GetDutyOrders()+1
			drains = append(drains, order)
		}
	}
	return drains
}

// briefNewCells gives each cell that is being founded the drains by name that are in force. One that may
// not have them counts as having no leader yet, so that it does not enter service.
func (p *parent) briefNewCells(ctx context.Context, own *wire.Map, leaders map[group.ID]*wire.ReplicaStatus) {
	var founded []*wire.Quorum
	for _, quorum := range own.Quorums {
		if id := group.ID(quorum.Group); id.IsCell() && quorum.Creating && leaders[id] != nil {
			founded = append(founded, quorum)
		}
	}
	if len(founded) == 0 {
		return
	}
	copied := &wire.CopyDrains{Drains: p.readDrains(ctx)}
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	errs := make([]error, len(founded))
	var calls sync.WaitGroup
	for i, quorum := range founded {
		p.Caller.Table().Suggest(group.ID(quorum.Group), quorum.Voters)
		calls.Go(func() {
			_, errs[i] = p.Caller.Do(ctx, group.ID(quorum.Group), &wire.Operation{Kind: &wire.Operation_CopyDrains{CopyDrains: copied}})
		})
	}
	calls.Wait()
	for i, quorum := range founded {
		if errs[i] != nil {
			delete(leaders, group.ID(quorum.Group))
		}
	}
}

// readDrains asks the cells that are in service, and takes the first answer: a drain is not done until all have it.
// If none answers, a new cell may be what the fleet needs to recover, and must not wait.
func (p *parent) readDrains(ctx context.Context) []*wire.Drain {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	var first atomic.Pointer[wire.Stats]
	var asking errgroup.Group
	asking.SetLimit(cellsAtOnce)
	for _, cell := range p.Maps.Atlas().Cells() {
		asking.Go(func() error {
			stats, err := p.Caller.Census(ctx, cell.ID, "", &wire.StatsQuery{Drains: true})
			if stats != nil && first.CompareAndSwap(nil, stats) {
				cancel()
			}
			return err
		})
	}
	if err := asking.Wait(); err != nil && first.Load() == nil {
		p.Log.Warn("no cell answers, so new cells begin without the drains by name: repeat those", "error", err)
	}
	return first.Load().GetDrains()
}

// HeldAt counts the records that the controllers of some sites hold, in all cells.
func (s *Steward) HeldAt(ctx context.Context, sites ...string) (map[string]uint64, error) {
	atlas, err := s.Maps.Current(ctx)
	if err != nil {
		return nil, err
	}
	var cells []group.ID
	for _, cell := range atlas.Cells() {
		cells = append(cells, cell.ID)
	}
	return s.heldIn(ctx, cells, sites)
}

// heldIn counts a home that was between cells when they answered as one record.
func (s *Steward) heldIn(ctx context.Context, cells []group.ID, sites []string) (map[string]uint64, error) {
	whose := make([]*wire.Drain, len(sites))
	for at, site := range sites {
		whose[at] = &wire.Drain{Site: site}
	}
	counted, err := s.Caller.CountHeld(ctx, cells, whose...)
	held := map[string]uint64{}
	for at, site := range sites {
		held[site] = counted[at].Count + route.MissedHomes(counted[at].Homes)
	}
	return held, err
}

// findHolding keeps a leaving site in the map while its controllers hold records, which would lose
// their leases with it. It asks every cell, so after a no it waits before it asks again.
func (p *parent) findHolding(ctx context.Context, v *view) {
	var sites []string
	v.holding = map[string]bool{}
	for _, site := range v.own.Sites {
		if v.leaving(site) {
			sites, v.holding[site.Name] = append(sites, site.Name), true
		}
	}
	if len(sites) == 0 || v.now.Sub(p.holdingAt) < statsPeriod/2 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, 2*stepTimeout)
	defer cancel()
	held, err := p.HeldAt(ctx, sites...)
	for _, site := range sites {
		if v.holding[site] = err != nil || held[site] > 0; v.holding[site] {
			p.holdingAt = time.Now()
		}
	}
}
