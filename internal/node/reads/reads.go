package reads

import (
	"context"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/net/auth"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/node/failure"
	"example.com/kestrel/internal/node/inflow"
	"example.com/kestrel/internal/process/budget"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
	"example.com/kestrel/internal/wire/apiwire"
)

const (
	// callBytes is about what a call costs while it waits: its goroutine, stream and request.
	callBytes = 16 << 10
	// A cell is allowed an answer of between these sizes, as the client's share has memory. The larger
	// fits any record.
	leastAnswerBytes = 4 << 10
	mostAnswerBytes  = limits.ValueBytes + 128<<10
	// A reader that is known to want much waits for memory for this, since small pages cost more work.
	leastPageBytes = 256 << 10
	// A client may have asked a cell for this many bytes of answers of one kind, and as many again
	// for each windowDistance that its quickest read took. What it can put ahead of others, on this node and
	// at the replica, is so in proportion to what their calls take anyway.
	windowBytes    = 512 << 10
	windowDistance = 10 * time.Millisecond
)

// shares is the memory of one kind of read. Each part is fair among cells, so that a dead one holds
// up no other, then among identities, and then among an identity's connections.
type shares struct {
	// calls is for those in progress. Past a client's share they are refused.
	calls *budget.Tree
	// answers is for their answers, from when a cell is asked until the client has taken them. Past
	// a client's share its calls wait.
	answers *budget.Tree
}

func newShares(bytes int64) shares {
	return shares{calls: budget.NewTree(bytes / 2), answers: budget.NewTree(bytes / 2)}
}

// read is one call that reads a cell.
type read struct {
	reader
	server *Server
	shares shares
	// path names the call's share.
	path   []string
	window int
	// place is set once the call is admitted.
	place   *budget.Claim
	unpaced bool
}

// newRead keeps the kinds of a client's calls apart, so that its gets do not wait for its lists.
func (s *Server) newRead(from shares, to reader, kind, home string) *read {
	cell, _ := s.config.Caller.Table().Home(home)
	return &read{
		reader: to, server: s, shares: from, path: []string{cell.String(), to.identity, kind + " " + to.connection},
		window: windowBytes * int(1+s.distances.to(cell)/windowDistance),
	}
}

// admit takes a place among the calls in progress.
func (r *read) admit() (*budget.Claim, error) {
	if r.place = r.shares.calls.Try(budget.Ask{Path: r.path, Least: callBytes}); r.place != nil {
		return r.place, nil
	}
	return nil, failure.New(kestrelv1.Failure_REFUSED, "this client has as many such reads in progress as its share of the node's memory allows")
}

// within waits for memory and calls ask with a bound for its answer, and again with a larger one if
// it says that it needs that. The claim is nil exactly if there is an error.
func (r *read) within(ctx context.Context, least int, ask func(maxBytes int) (needs int, err error)) (*budget.Claim, error) {
	r.pace(ctx, readPace)
	for {
		claim, err := r.shares.answers.Take(ctx, budget.Ask{Path: r.path, Least: r.cost(least), Most: r.cost(mostAnswerBytes), Window: r.cost(r.window)})
		if err != nil {
			return nil, failure.New(kestrelv1.Failure_REFUSED, "earlier reads, or answers that have not been read, fill this client's share of the node's memory")
		}
		needs, err := r.server.try(ask, r.answerBytes(claim))
		if err == nil && needs == 0 {
			return claim, nil
		}
		if claim.Release(); err != nil {
			return nil, err
		}
		// Doubling outruns a value that grows between two tries.
		least = max(needs, min(2*least, mostAnswerBytes))
	}
}

// try returns even from a panic, so that its caller gives the memory back.
func (s *Server) try(ask func(maxBytes int) (needs int, err error), maxBytes int) (needs int, err error) {
	defer s.contain(&err)
	return ask(maxBytes)
}

// found is a cell's answer.
type found struct {
	*wire.Answer
	cell group.ID
}

// query reads the cell that serves a home.
func (s *Server) query(ctx context.Context, home string, query route.CellQuery) (found, error) {
	started := time.Now()
	answer, cell, err := s.config.Caller.QueryHome(ctx, home, query)
	if err != nil {
		return found{}, failure.Of(err)
	}
	if !query.Stale && cell != 0 {
		s.distances.observe(cell, s.config.Caller.Leader(cell), time.Since(started))
	}
	return found{answer, cell}, nil
}

// position finds a home's revision and cell. Only the cell that serves the home, under a leader with
// a majority, answers it.
func (s *Server) position(ctx context.Context, home string) (found, error) {
	query := listQuery(&wire.ListQuery{Prefix: home + "/"})
	query.MaxBytes = 1
	return s.query(ctx, home, query)
}

func (r *read) record(ctx context.Context, home, key string) (*kestrelv1.Record, *budget.Claim, error) {
	var record *kestrelv1.Record
	claim, err := r.within(ctx, leastAnswerBytes, func(maxBytes int) (needs int, err error) {
		query := &wire.Query{Kind: &wire.Query_Get{Get: key}, MaxBytes: uint32(maxBytes)}
		answer, err := r.server.query(ctx, home, route.CellQuery{Query: query})
		if err != nil {
			return 0, err
		}
		if err := failure.OfCode(answer.Code, answer.Detail, key); err != nil || answer.NeedsBytes > 0 {
			return int(answer.NeedsBytes), err
		}
		record = publicRecord(answer.Records[0])
		return 0, nil
	})
	return record, claim, err
}

// Get serves the call of that name in kestrelv1.OwnershipServer.
func (s *Server) Get(ctx context.Context, request *kestrelv1.GetRequest) (_ *kestrelv1.GetResponse, err error) {
	defer s.contain(&err)
	who := newCaller(ctx)
	home, err := who.homeToRead(request.Key)
	if err != nil {
		return nil, failure.Of(err)
	}
	r := s.newRead(s.reads, s.readerOf(ctx, who), "get", home)
	place, err := r.admit()
	if err != nil {
		return nil, err
	}
	defer place.Release()
	bounded, cancel := inflow.Bound(ctx)
	defer cancel()
	if cell, known := s.config.KnownCell(bounded, request.ProbeCell); known {
		// No cell has an empty key, but it says so only as it would answer any read.
		if _, err := s.config.Caller.QueryCell(bounded, cell, route.CellQuery{Query: &wire.Query{Kind: &wire.Query_Get{}}}); err != nil {
			return nil, failure.Of(err)
		}
		return &kestrelv1.GetResponse{}, nil
	}
	record, claim, err := r.record(bounded, home, request.Key)
	if err != nil {
		return nil, err
	}
	response := &kestrelv1.GetResponse{Record: record}
	r.answer(ctx, response, claim)
	return response, nil
}

// StartGet is Get for a stream of operations, which has a budget of its own for results that wait. Unless it
// returns an error, it calls finish once by the deadline.
func (s *Server) StartGet(identity auth.Identity, connection, key string, deadline time.Time, finish func(*kestrelv1.Record, error)) (err error) {
	defer s.contain(&err)
	who := caller{Identity: identity, name: identity.String(), connection: connection}
	home, err := who.homeToRead(key)
	if err != nil {
		return err
	}
	r := s.newRead(s.reads, reader{identity: who.name, connection: who.connection}, "get", home)
	place, err := r.admit()
	if err != nil {
		return err
	}
	go func() {
		defer place.Release()
		ctx, cancel := context.WithDeadline(context.Background(), deadline)
		defer cancel()
		record, claim, err := r.record(ctx, home, key)
		if err == nil {
			r.park(record, claim)
			defer claim.Release()
		}
		finish(record, err)
	}()
	return nil
}

func publicRecord(r *wire.Record) *kestrelv1.Record {
	return &kestrelv1.Record{
		Key: r.GetKey(), Value: r.GetValue(), Version: r.GetVersion(), Owner: r.GetOwner(), OwnerAddress: r.GetOwnerAddress(), Fence: r.GetFence(),
		Bundle: r.GetBundle(), Pool: r.GetPool(), Queue: r.GetQueue(), Expiry: apiwire.PublicExpiry(r.GetExpiry()),
		Aliases: r.GetAliases(), IsAlias: r.GetIsAlias(),
	}
}

// Locate serves the call of that name in kestrelv1.OwnershipServer.
func (s *Server) Locate(ctx context.Context, request *kestrelv1.LocateRequest) (_ *kestrelv1.LocateResponse, err error) {
	defer s.contain(&err)
	who := newCaller(ctx)
	home, err := who.homeToRead(request.Key)
	if err != nil {
		return nil, failure.Of(err)
	}
	place, err := s.newRead(s.reads, s.readerOf(ctx, who), "get", home).admit()
	if err != nil {
		return nil, err
	}
	defer place.Release()
	ctx, cancel := inflow.Bound(ctx)
	defer cancel()
	answer, err := s.position(ctx, home)
	if err != nil {
		return nil, err
	}
	voters, _ := s.config.Caller.Table().Voters(answer.cell)
	realm, _ := s.RealmOf(home)
	response := &kestrelv1.LocateResponse{Cell: answer.cell.String(), Leader: s.config.Caller.Leader(answer.cell), Voters: voters, Realm: realm}
	if request.Explain {
		response.Explanation, err = s.explain(ctx, home, request.Key)
	}
	return response, err
}
