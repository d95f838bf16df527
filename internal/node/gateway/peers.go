package gateway

import (
	"cmp"
	"context"
	"slices"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/balance"
	"example.com/kestrel/internal/node/failure"
	"example.com/kestrel/internal/node/inflow"
	"example.com/kestrel/internal/shared/limits"
)

// Peers implements kestrelv1.OwnershipServer. Any controller can open a session in any pool, so its prefixes decide what it sees.
func (g *Server) Peers(ctx context.Context, request *kestrelv1.PeersRequest) (*kestrelv1.PeersResponse, error) {
	who := newCaller(ctx, "")
	if !who.IsOperator() && len(who.Prefixes) == 0 {
		return nil, failure.Of(who.Deny("list a pool, since it may hold no key"))
	}
	if request.Pool == "" {
		return nil, failure.Invalid("name a pool")
	}
	if err := cmp.Or(failure.OfInput(limits.Name("pool", request.Pool)), g.needsFormat8("a list of a pool")); err != nil {
		return nil, err
	}
	ctx, cancel := inflow.Bound(ctx)
	defer cancel()
	response := &kestrelv1.PeersResponse{}
	if g.config.Caller.Table().Resolver().ResolveCells(ctx) != nil {
		response.Missing = []string{"*"}
	}
	census := g.config.Caller.CountPool(ctx, g.cellsInService(), request.Pool)
	response.Missing = slices.Concat(response.Missing, census.Missing)
	for _, m := range balance.Members(census.Answers) {
		if who.IsOperator() || m.Meets(who.Prefixes) {
			response.Peers = append(response.Peers, &kestrelv1.Peer{
				Name: m.Name, Site: m.Site, Region: g.config.Topology().RegionOf(m.BaseSite),
				Held: uint32(m.Held), Capacity: uint32(m.Capacity), Spare: uint32(m.Spare()), Draining: m.Draining,
			})
		}
	}
	return response, nil
}

// Invite has a session, whose controller is name@site, attach to the cell of a key. It reports whether that has been done.
func (g *Server) Invite(ctx context.Context, session uint64, controller, key string) bool {
	ctx, cancel := inflow.Bound(ctx)
	defer cancel()
	deadline, _ := ctx.Deadline()
	return g.inviter.InviteSession(session, controller, key, deadline)
}
