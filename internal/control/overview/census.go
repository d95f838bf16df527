package overview

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

const (
	// MaxFailovers is the most of each kind that a list may ask for.
	MaxFailovers     = 10000
	defaultFailovers = 1000
	// allEpisodes is more than any cell keeps.
	allEpisodes = 1 << 16
	// So many cells are asked at once, and each has this long to answer.
	cellsAtOnce  = 128
	cellPatience = 4 * time.Second
	// unknownCells is missing from an answer if the node cannot make sure that it knows of every cell.
	unknownCells = "any that this node has not heard of"
)

// census is what one cell says of its controllers and its past. Stats is nil if it did not answer.
type census struct {
	*wire.Stats
	name   string
	voters []string
	realm  string
}

// askCells returns the answers of all cells, and the names of those that gave none.
func (o *Observer) askCells(ctx context.Context, query *wire.StatsQuery) (cells []census, missing []string) {
	atlas, err := o.Maps.Current(ctx)
	if err != nil {
		missing = append(missing, unknownCells)
	}
	var ids []group.ID
	for _, placed := range atlas.Cells() {
		ids, cells = append(ids, placed.ID), append(cells, census{name: placed.ID.String()})
	}
	var asking errgroup.Group
	asking.SetLimit(cellsAtOnce)
	for i, id := range ids {
		asking.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, cellPatience)
			defer cancel()
			cells[i].Stats, _ = o.Caller.Census(ctx, id, "", query)
			return nil
		})
	}
	_ = asking.Wait() // None fails.
	for _, cell := range cells {
		if cell.Stats == nil {
			missing = append(missing, cell.name)
		}
	}
	return cells, missing
}

// Failovers reads the history of every cell.
func (o *Observer) Failovers(ctx context.Context, request *kestrelv1.FailoversRequest) *kestrelv1.FailoversResponse {
	cells, missing := o.askCells(ctx, &wire.StatsQuery{Episodes: allEpisodes})
	return &kestrelv1.FailoversResponse{
		Failovers: failovers(cells, o.Topology(), int(cmp.Or(request.Limit, defaultFailovers)), request.Each), Missing: missing,
	}
}

// Controllers lists the controllers that are attached to any cell.
func (o *Observer) Controllers(ctx context.Context) *kestrelv1.ControllersResponse {
	cells, missing := o.askCells(ctx, &wire.StatsQuery{Controllers: true})
	all := controllers(cells)
	response := &kestrelv1.ControllersResponse{Pools: pools(cells, all), Missing: missing}
	shareOut(response.Pools, all, o.Topology())
	for _, c := range all {
		response.Controllers = append(response.Controllers, c.ControllerStatus)
	}
	return response
}

// controller is one session, summed over the cells.
type controller struct {
	*kestrelv1.ControllerStatus
	session  uint64
	prefixes []string
	baseSite string
}

func controllers(cells []census) []*controller {
	sessions := map[uint64]*controller{}
	for _, cell := range cells {
		for _, attached := range cell.GetControllers() {
			c, described := sessions[attached.Session], attached.Controller
			if c == nil {
				status := &kestrelv1.ControllerStatus{Name: described.GetName(), Site: described.GetSite(), Pool: described.GetPool()}
				c = &controller{status, attached.Session, described.GetPrefixes(), described.BaseSite()}
				sessions[c.session] = c
			}
			c.Held, c.Inherited = c.Held+attached.Held, c.Inherited+attached.Inherited
			c.Capacity, c.Draining = max(c.Capacity, attached.TotalCapacity), c.Draining || attached.Draining
		}
	}
	for _, c := range sessions {
		if !c.Draining {
			c.Spare = c.Capacity - min(c.Inherited, c.Capacity)
		}
	}
	return slices.SortedFunc(maps.Values(sessions), func(a, b *controller) int {
		return cmp.Or(strings.Compare(a.Site, b.Site), strings.Compare(a.Name, b.Name), cmp.Compare(a.session, b.session))
	})
}

func pools(cells []census, all []*controller) []*kestrelv1.PoolStatus {
	byName := map[string]*kestrelv1.PoolStatus{}
	pool := func(name string) *kestrelv1.PoolStatus {
		if byName[name] == nil {
			byName[name] = &kestrelv1.PoolStatus{Name: name}
		}
		return byName[name]
	}
	for _, cell := range cells {
		for _, counted := range cell.GetPools() {
			p := pool(counted.Name)
			p.Records, p.Waiting = p.Records+uint32(counted.Records), p.Waiting+uint32(counted.Orphans)
		}
	}
	for _, c := range all {
		p := pool(c.Pool)
		p.Controllers, p.Spare = p.Controllers+1, p.Spare+float64(c.Spare)
	}
	delete(byName, "")
	return slices.SortedFunc(maps.Values(byName), func(a, b *kestrelv1.PoolStatus) int { return strings.Compare(a.Name, b.Name) })
}
