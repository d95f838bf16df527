package reads

import (
	"context"
	"slices"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/node/failure"
	"example.com/kestrel/internal/node/inflow"
	"example.com/kestrel/internal/process/budget"
)

// Resolve serves the call of that name in kestrelv1.OwnershipServer. The record's own list decides, so the answer was true
// when that was read. If the pointer has led to a record without the alias, nobody had it at some moment between the two reads.
func (s *Server) Resolve(ctx context.Context, request *kestrelv1.ResolveRequest) (_ *kestrelv1.GetResponse, err error) {
	defer s.contain(&err)
	bounded, cancel := inflow.Bound(ctx)
	defer cancel()
	who := newCaller(ctx)
	var last *read
	get := func(key string) (*kestrelv1.Record, *budget.Claim, error) {
		home, err := who.homeToRead(key)
		if err != nil {
			return nil, nil, failure.Of(err)
		}
		last = s.newRead(s.reads, s.readerOf(ctx, who), "get", home)
		place, err := last.admit()
		if err != nil {
			return nil, nil, err
		}
		defer place.Release()
		return last.record(bounded, home, key)
	}
	unattached := failure.New(kestrelv1.Failure_NOT_FOUND, "no record has the alias %q", request.Alias)
	record, claim, err := get(request.Alias)
	if err == nil {
		if claim.Release(); !record.IsAlias {
			return nil, failure.New(kestrelv1.Failure_NOT_FOUND, "%q is a record, and not an alias", request.Alias)
		}
		record, claim, err = get(string(record.Value))
		if err != nil && failure.Of(err).Detail.Reason == kestrelv1.Failure_INVALID {
			// A restore has brought the pointer without its target's home.
			return nil, unattached
		}
	}
	switch {
	case err != nil && failure.Of(err).Detail.Reason == kestrelv1.Failure_NOT_FOUND:
		return nil, unattached
	case err != nil:
		return nil, err
	case !slices.Contains(record.Aliases, request.Alias):
		claim.Release()
		return nil, unattached
	}
	response := &kestrelv1.GetResponse{Record: record}
	last.answer(ctx, response, claim)
	return response, nil
}
