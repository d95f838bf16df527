package reads

import (
	"context"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/node/failure"
	"example.com/kestrel/internal/node/inflow"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

func listQuery(list *wire.ListQuery) route.CellQuery {
	return route.CellQuery{Query: &wire.Query{Kind: &wire.Query_List{List: list}}}
}

// List serves the call of that name in kestrelv1.OwnershipServer.
func (s *Server) List(ctx context.Context, request *kestrelv1.ListRequest) (response *kestrelv1.ListResponse, err error) {
	defer s.contain(&err)
	who := newCaller(ctx)
	home, err := who.prefixHome(request.Prefix)
	switch {
	case err != nil:
		return nil, failure.Of(err)
	case request.Limit > limits.ListRecords:
		return nil, failure.Invalid("a page holds at most %d records, not %d", limits.ListRecords, request.Limit)
	case len(request.After) > limits.KeyBytes || len(request.Owner) > 2*limits.NameBytes+1:
		return nil, failure.Invalid("the owner or the key to start after is too long")
	}
	bounded, cancel := inflow.Bound(ctx)
	defer cancel()
	prefixes, homes := []string{request.Prefix}, uint64(0)
	if home == "" {
		if prefixes, homes = s.homesToList(who, request); homes != request.ReadAt.GetHomes() {
			if err := s.config.Caller.Table().Resolver().ResolveHomes(bounded, request.Prefix); err != nil {
				return nil, failure.Of(err)
			}
			prefixes, homes = s.homesToList(who, request)
		}
		if len(prefixes) == 0 {
			return &kestrelv1.ListResponse{}, nil
		}
	}
	first, _, _ := strings.Cut(prefixes[0], "/")
	r := s.newRead(s.reads, s.readerOf(ctx, who), "list", first)
	// The window lets so few pages through at once that they crowd nobody out.
	r.unpaced = true
	place, err := r.admit()
	if err != nil {
		return nil, err
	}
	defer place.Release()
	least := leastAnswerBytes
	if request.After != "" && request.Limit == 0 {
		least = leastPageBytes
	}
	claim, err := r.within(bounded, least, func(maxBytes int) (needs int, err error) {
		response, needs, err = s.newListPage(request, prefixes, maxBytes).fill(bounded)
		return needs, err
	})
	if err != nil {
		return nil, err
	}
	if home == "" {
		response.Revision, response.ReadAt.Homes = 0, homes
	}
	r.answer(ctx, response, claim)
	return response, nil
}

// homesToList returns, in key order, the prefixes of the homes that a list has yet to finish. The
// digest, which is never zero, is of all that the table has for it: a node whose digest is that of the
// page before knows the homes that the directory named then.
func (s *Server) homesToList(who caller, request *kestrelv1.ListRequest) (prefixes []string, digest uint64) {
	table := s.config.Caller.Table()
	// The prefix of a key space means that space alone: "subscribers." lists nothing of subscribers.eu.
	_, known := table.Home(limits.FirstHome(request.Prefix))
	space := known && strings.HasSuffix(request.Prefix, limits.SpaceSeparator)
	listed := func(home string) bool {
		if space && !limits.Covers(request.Prefix, home+"/") {
			return false
		}
		return strings.HasPrefix(home, request.Prefix) && who.Sees(home)
	}
	for _, homes := range table.Homes(listed) {
		for _, home := range homes {
			digest += xxhash.Sum64String(home)
			if prefix := home + "/"; prefix > request.After || strings.HasPrefix(request.After, prefix) {
				prefixes = append(prefixes, prefix)
			}
		}
	}
	slices.Sort(prefixes)
	return prefixes, digest | 1
}

// listHome reads from the nearest replica if that has reached the point at which the list last read
// the cell, since all that it then holds was true at some moment of the list.
func (s *Server) listHome(ctx context.Context, home string, query route.CellQuery, points map[group.ID]uint64) (found, error) {
	cell, _ := s.config.Caller.Table().Home(home)
	since, read := points[cell]
	query.Stale = read
	answer, err := s.query(ctx, home, query)
	if err != nil {
		return found{}, err
	}
	if query.Stale && (answer.cell != cell || answer.Index < since) {
		return s.listHome(ctx, home, query, nil)
	}
	return answer, failure.OfCode(answer.Code, answer.Detail, query.GetList().Prefix)
}
