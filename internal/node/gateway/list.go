package gateway

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/node/route"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

const (
	// A page ends once it is this large or has taken this long.
	pageBytes = 2 << 20
	pageTime  = 2 * time.Second
	// A list asks one home, then twice as many at once while the page has room, up to these
	// numbers with and without values.
	homesAtOnce     = 16
	bareHomesAtOnce = 128
)

func listQuery(list *wire.ListQuery) route.CellQuery {
	return route.CellQuery{Query: &wire.Query{Kind: &wire.Query_List{List: list}}}
}

// List implements kestrelv1.OwnershipServer.
func (g *Server) List(ctx context.Context, request *kestrelv1.ListRequest) (response *kestrelv1.ListResponse, err error) {
	defer func(started time.Time) { g.metrics.observe("list", started, err) }(time.Now())
	home, err := newCaller(ctx, "").prefixHome(request.Prefix)
	switch {
	case err != nil:
		return nil, asFailure(err)
	case request.Limit > limits.ListRecords:
		return nil, invalidf("a page holds at most %d records, not %d", limits.ListRecords, request.Limit)
	case len(request.After) > limits.KeyBytes || len(request.Owner) > 2*limits.NameBytes+1:
		return nil, invalidf("the owner or the key to start after is too long")
	}
	if err := g.admitRead(); err != nil {
		return nil, err
	}
	defer g.endRead()
	ctx, cancel := bound(ctx)
	defer cancel()
	if home != "" {
		return g.listPage(ctx, request, []string{request.Prefix})
	}
	var prefixes []string
	for _, homes := range g.config.Caller.Table().Homes(func(home string) bool { return strings.HasPrefix(home, request.Prefix) }) {
		for _, home := range homes {
			if prefix := home + "/"; prefix > request.After || strings.HasPrefix(request.After, prefix) {
				prefixes = append(prefixes, prefix)
			}
		}
	}
	slices.Sort(prefixes)
	if response, err = g.listPage(ctx, request, prefixes); err == nil {
		response.Revision = 0
	}
	return response, err
}

// listPage fills a page from prefixes that are in key order and each within one home. Asking home
// by home, not cell by cell, reads little beyond the page and follows homes that move.
func (g *Server) listPage(ctx context.Context, request *kestrelv1.ListRequest, prefixes []string) (*kestrelv1.ListResponse, error) {
	limit, widest := cmp.Or(int(request.Limit), limits.ListRecords), bareHomesAtOnce
	if request.Values {
		widest = homesAtOnce
	}
	response, size, started := &kestrelv1.ListResponse{}, 0, time.Now()
	for width := 1; len(prefixes) > 0; width = min(2*width, widest) {
		if len(response.Records) == limit || time.Since(started) > pageTime {
			// No key equals its home's prefix, so the next page starts with that home.
			response.Next = prefixes[0]
			break
		}
		round := prefixes[:min(width, len(prefixes))]
		prefixes = prefixes[len(round):]
		answers, err := g.listAll(ctx, request, round, limit-len(response.Records))
		if err != nil {
			return nil, err
		}
		for _, answer := range answers {
			response.Revision, response.ReadAt = answer.Position, &kestrelv1.ReadPoint{Cell: uint64(answer.cell), Index: answer.Index}
			for _, record := range answer.Records {
				if len(response.Records) == limit || size >= pageBytes {
					response.Next = response.Records[len(response.Records)-1].Key
					return response, nil
				}
				response.Records = append(response.Records, publicRecord(record))
				size += record.SizeVT()
			}
			if answer.More {
				response.Next = answer.Records[len(answer.Records)-1].Key
				return response, nil
			}
		}
	}
	return response, nil
}

func (g *Server) listAll(ctx context.Context, request *kestrelv1.ListRequest, prefixes []string, limit int) ([]listed, error) {
	answers, errs := make([]listed, len(prefixes)), make([]error, len(prefixes))
	var asking sync.WaitGroup
	for i, prefix := range prefixes {
		asking.Go(func() {
			home, _, _ := strings.Cut(prefix, "/")
			list := &wire.ListQuery{Prefix: prefix, Owner: request.Owner, After: request.After, Limit: uint32(limit), Values: request.Values}
			answers[i], errs[i] = g.listHome(ctx, home, list, request.ReadAt)
		})
	}
	asking.Wait()
	if err := errors.Join(errs...); err != nil {
		return nil, asFailure(err)
	}
	return answers, nil
}

// listed is a cell's answer to a list.
type listed struct {
	*wire.Answer
	cell group.ID
}

// listHome reads from the nearest replica if that has reached the point of the list's previous
// page, since all that it then holds was true at some moment of the list.
func (g *Server) listHome(ctx context.Context, home string, list *wire.ListQuery, since *kestrelv1.ReadPoint) (listed, error) {
	query := listQuery(list)
	cell, _ := g.config.Caller.Table().Home(home)
	query.Stale = since != nil && group.ID(since.Cell) == cell
	answer, cell, err := g.config.Caller.QueryHome(ctx, home, query)
	if err != nil {
		return listed{}, asFailure(err)
	}
	if query.Stale && (cell != group.ID(since.Cell) || answer.Index < since.Index) {
		return g.listHome(ctx, home, list, nil)
	}
	if err := g.config.Codec.admit(answer.SizeVT()); err != nil {
		return listed{}, err
	}
	return listed{answer, cell}, codeError(answer.Code, answer.Detail, list.Prefix)
}
