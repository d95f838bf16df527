package search

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/search/gossip"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/wire"
	"example.com/kestrel/internal/wire/hostwire"
)

// errandTimeout outlasts an election.
const errandTimeout = 6 * time.Second

// Cells is the way to the inventory. Only Homes is called on the service's own goroutine.
type Cells interface {
	// Homes must be cheap, and return the same value until there is news.
	Homes() *Homes
	// Amend returns the list's revision afterwards.
	Amend(ctx context.Context, amend *hostwire.AmendHosts) (uint64, error)
	// Query asks the cell of a home.
	Query(ctx context.Context, home string, query *hostwire.HostsQuery) ([]*hostwire.HostList, error)
	// FindHosts looks on every cell's lists, and passes on what is found as it comes.
	FindHosts(ctx context.Context, hosts []uint64, found func([]*hostwire.HostList))
}

// Homes is what the maps say of the lists that a site may keep.
type Homes struct {
	Formers []gossip.Former
	// Epochs has those of the site's own home and of the former sites'. A restore raises them.
	Epochs map[string]uint64
}

func (s *Service) adoptHomes(now clock.Time) {
	if s.Cells == nil {
		return
	}
	old := s.homes
	if s.homes = s.Cells.Homes(); s.homes == old {
		return
	}
	if old == nil || !slices.Equal(old.Formers, s.homes.Formers) {
		s.node.SetFormers(s.homes.Formers, now)
	}
	for home, epoch := range s.homes.Epochs {
		if old != nil && old.Epochs[home] != epoch {
			s.node.Reread(home)
		}
	}
}

func (s *Service) runErrands(ctx context.Context) {
	for _, errand := range s.node.Errands() {
		if s.Cells != nil {
			s.tasks.Go(func() { s.runErrand(ctx, errand) })
		}
	}
}

func (s *Service) runErrand(ctx context.Context, errand *gossip.Errand) {
	found := func(lists []*hostwire.HostList) {
		if len(lists) > 0 {
			s.post(func(now clock.Time) { s.node.Found(lists, now) })
		}
	}
	if errand.Home == "" {
		s.Cells.FindHosts(ctx, errand.Query.Find, found)
		return
	}
	ctx, cancel := context.WithTimeout(ctx, errandTimeout)
	defer cancel()
	var err error
	lists := []*hostwire.HostList{{}}
	if errand.Amend != nil {
		lists[0].Revision, err = s.Cells.Amend(ctx, errand.Amend)
	} else {
		lists, err = s.Cells.Query(ctx, errand.Home, errand.Query)
	}
	switch {
	case len(errand.Query.GetFind()) > 0:
		found(lists)
	case err != nil || len(lists) != 1:
		s.post(func(now clock.Time) { s.node.Failed(errand, now) })
	default:
		s.post(func(now clock.Time) { s.node.Done(errand, lists[0], now) })
	}
}

// Routed implements [Cells] with a node's caller and maps.
type Routed struct {
	Site   string
	Caller *route.Caller
	Atlas  func() directory.Atlas
	// ReadMap is linearizable.
	ReadMap func(context.Context, group.ID) (*wire.Map, error)

	// homes was derived from atlas.
	atlas directory.Atlas
	homes *Homes
}

// Homes implements [Cells].
func (r *Routed) Homes() *Homes {
	atlas := r.Atlas()
	if r.homes != nil && slices.Equal(atlas, r.atlas) {
		return r.homes
	}
	r.atlas, r.homes = atlas, &Homes{Epochs: map[string]uint64{r.Site: 0}}
	// A name that was retired twice counts for the later region.
	for _, region := range slices.Backward(atlas.Root().GetRegions()) {
		m := atlas.Map(group.ID(region.Group))
		names := slices.Clone(m.GetRetiredSites())
		for _, site := range m.GetSites() {
			if region.State != wire.RegionEntry_ACTIVE {
				names = append(names, site.Name)
			}
		}
		for _, name := range names {
			if _, known := r.homes.Epochs[name]; !known {
				r.homes.Formers, r.homes.Epochs[name] = append(r.homes.Formers, gossip.Former{Name: name, Region: region.Name}), 0
			}
		}
	}
	for _, m := range atlas {
		for _, home := range directory.Placements(m) {
			if epoch, kept := r.homes.Epochs[home.Name]; kept {
				r.homes.Epochs[home.Name] = max(epoch, home.Epoch)
			}
		}
	}
	return r.homes
}

// Amend implements [Cells].
func (r *Routed) Amend(ctx context.Context, amend *hostwire.AmendHosts) (revision uint64, err error) {
	type outcome struct {
		result *wire.Result
		err    error
	}
	done := make(chan outcome, 1)
	deadline, _ := ctx.Deadline()
	r.Caller.Submit(&route.Operation{
		Body: &wire.Operation{Kind: &wire.Operation_AmendHosts{AmendHosts: amend}}, Home: amend.Home, Deadline: deadline,
		Done: func(_ group.ID, result *wire.Result, err error) { done <- outcome{result, err} },
	})
	select {
	case o := <-done:
		if o.err == nil && o.result.Code != wire.Code_OK {
			o.err = fmt.Errorf("%v: %s", o.result.Code, o.result.Detail)
		}
		return o.result.GetCount(), o.err
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

func hostsQuery(query *hostwire.HostsQuery) route.CellQuery {
	return route.CellQuery{Query: &wire.Query{Kind: &wire.Query_Hosts{Hosts: query}}}
}

// Query implements [Cells].
func (r *Routed) Query(ctx context.Context, home string, query *hostwire.HostsQuery) ([]*hostwire.HostList, error) {
	empty := []*hostwire.HostList{{Home: home}}
	if r.unplaced(ctx, home) {
		return empty, nil
	}
	asked := hostsQuery(query)
	asked.MayBeUncreated = true
	answer, cell, err := r.Caller.QueryHome(ctx, home, asked)
	switch {
	case err != nil:
		return nil, err
	case answer.Code != wire.Code_OK:
		return nil, errors.New(answer.Detail)
	case cell == 0:
		return empty, nil
	}
	return answer.Hosts, nil
}

// unplaced reports whether a new home has yet to be given a cell, and so has no list. Its site need then not wait for
// a new region's cells. The node's own maps may be old, so the region's quorum must say so.
func (r *Routed) unplaced(ctx context.Context, home string) bool {
	atlas := r.Atlas()
	entry := directory.Home(atlas.Root(), home)
	if entry == nil || entry.Epoch != directory.FirstEpoch || directory.Home(atlas.Map(group.ID(entry.Group)), home) != nil {
		return false
	}
	region, err := r.ReadMap(ctx, group.ID(entry.Group))
	return err == nil && region.GetVersion() > 0 && !region.Sealed && directory.Home(region, home) == nil
}

// FindHosts implements [Cells].
func (r *Routed) FindHosts(ctx context.Context, hosts []uint64, found func([]*hostwire.HostList)) {
	r.Caller.FindHosts(ctx, hosts, found)
}
