package reads

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/node/failure"
	"example.com/kestrel/internal/node/inflow"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

const (
	// A page ends once it has taken this long.
	pageTime = 2 * time.Second
	// A list asks one home, then twice as many at once while the page has room, up to these
	// numbers with and without values.
	homesAtOnce     = 16
	bareHomesAtOnce = 128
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
		response, needs, err = s.listPage(bounded, request, prefixes, maxBytes)
		return needs, err
	})
	if err != nil {
		return nil, err
	}
	if home == "" {
		response.Revision, response.ReadAt = 0, cmp.Or(response.ReadAt, &kestrelv1.ReadPoint{})
		response.ReadAt.Homes = homes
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

// listPage fills a page from prefixes that are in key order and each within one home, or says what
// its first record needs. Asking home by home, not cell by cell, reads little beyond the page and
// follows homes that move.
func (s *Server) listPage(ctx context.Context, request *kestrelv1.ListRequest, prefixes []string, bytesLeft int) (_ *kestrelv1.ListResponse, needs int, _ error) {
	limit, widest := cmp.Or(int(request.Limit), limits.ListRecords), bareHomesAtOnce
	if request.Values {
		widest = homesAtOnce
	}
	response, started := &kestrelv1.ListResponse{}, time.Now()
	for width := 1; len(prefixes) > 0; width = min(2*width, widest) {
		// No key equals its home's prefix, so a page that goes on after the prefix starts with that home.
		if len(response.Records) == limit || bytesLeft < leastAnswerBytes || time.Since(started) > pageTime {
			response.Next = prefixes[0]
			break
		}
		wave := prefixes[:min(width, len(prefixes), bytesLeft/leastAnswerBytes)]
		prefixes = prefixes[len(wave):]
		answers, err := s.listAll(ctx, request, wave, limit-len(response.Records), bytesLeft/len(wave))
		if err != nil {
			return nil, 0, err
		}
		for i, answer := range answers {
			if answer.NeedsBytes > 0 && width == 1 {
				return nil, int(answer.NeedsBytes), nil
			}
			response.Revision, response.ReadAt = answer.Position, &kestrelv1.ReadPoint{Cell: uint64(answer.cell), Index: answer.Index}
			for _, record := range answer.Records {
				if len(response.Records) == limit {
					response.Next = response.Records[limit-1].Key
					return response, 0, nil
				}
				response.Records = append(response.Records, publicRecord(record))
				bytesLeft -= record.SizeVT()
			}
			if answer.More {
				response.Next = cmp.Or(answer.Next, wave[i])
				return response, 0, nil
			}
		}
	}
	return response, 0, nil
}

func (s *Server) listAll(ctx context.Context, request *kestrelv1.ListRequest, prefixes []string, limit, maxBytes int) ([]found, error) {
	answers, errs := make([]found, len(prefixes)), make([]error, len(prefixes))
	var asking sync.WaitGroup
	for i, prefix := range prefixes {
		asking.Go(func() {
			defer s.contain(&errs[i])
			home, _, _ := strings.Cut(prefix, "/")
			query := listQuery(&wire.ListQuery{Prefix: prefix, Owner: request.Owner, After: request.After, Limit: uint32(limit), Values: request.Values, Waiting: request.Waiting})
			// A list of one home gives a revision to watch from, which only a home that exists has.
			query.MaxBytes, query.MayBeUncreated = uint32(maxBytes), prefix != request.Prefix
			answers[i], errs[i] = s.listHome(ctx, home, query, request.ReadAt)
		})
	}
	asking.Wait()
	if err := errors.Join(errs...); err != nil {
		return nil, failure.Of(err)
	}
	return answers, nil
}

// listHome reads from the nearest replica if that has reached the point of the list's previous
// page, since all that it then holds was true at some moment of the list.
func (s *Server) listHome(ctx context.Context, home string, query route.CellQuery, since *kestrelv1.ReadPoint) (found, error) {
	cell, _ := s.config.Caller.Table().Home(home)
	query.Stale = since != nil && group.ID(since.Cell) == cell
	answer, err := s.query(ctx, home, query)
	if err != nil {
		return found{}, err
	}
	if query.Stale && (answer.cell != group.ID(since.Cell) || answer.Index < since.Index) {
		return s.listHome(ctx, home, query, nil)
	}
	return answer, failure.OfCode(answer.Code, answer.Detail, query.GetList().Prefix)
}
