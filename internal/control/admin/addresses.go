package admin

import (
	"context"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/net/route"
)

// groupsAtOnce bounds the groups whose voters are dialled together.
const groupsAtOnce = 32

// checkAddresses refuses peer addresses at which a group would lose its majority. Old connections would hide that
// until nodes restart, and by then the maps that hold the addresses might have no majority to correct them.
func (s *Server) checkAddresses(ctx context.Context, atlas directory.Atlas, file *topology.Topology) error {
	present := func(name string) string {
		site, _ := atlas.Site(name)
		return site.GetPeerAddr()
	}
	next := func(name string) string {
		if site, listed := file.Site(name); listed {
			return site.PeerAddr
		}
		return present(name)
	}
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(groupsAtOnce)
	for _, placed := range atlas.Groups() {
		voters := placed.Voters
		if len(voters) == 1 || !slices.ContainsFunc(voters, func(name string) bool { return next(name) != present(name) }) {
			continue
		}
		checks.Go(func() error {
			lost := s.absentAt(ctx, voters, next)
			if 2*len(lost) < len(voters) || 2*len(s.absentAt(ctx, voters, present)) >= len(voters) && ctx.Err() == nil {
				return nil
			}
			return failf(route.ErrRefused, "%v would lose its majority, because the nodes of %s do not answer at their peer addresses: "+
				"check the file, or change fewer sites at a time and restart those", placed.ID, strings.Join(lost, ", "))
		})
	}
	return checks.Wait()
}

// absentAt lists the sites whose nodes do not answer at some addresses.
func (s *Server) absentAt(ctx context.Context, sites []string, addressOf func(site string) string) []string {
	absent := slices.Clone(sites)
	var dials sync.WaitGroup
	for i, site := range sites {
		dials.Go(func() {
			if s.AnswersAt(ctx, site, addressOf(site)) {
				absent[i] = ""
			}
		})
	}
	dials.Wait()
	return slices.DeleteFunc(absent, func(site string) bool { return site == "" })
}
