package gateway

import (
	"cmp"
	"context"
	"math/rand/v2"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/group"
	"example.com/kestrel/internal/limits"
	"example.com/kestrel/internal/route"
	"example.com/kestrel/internal/wire"
)

// finisher receives an operation's result, or its error. It must not block.
type finisher func(*kestrelv1.OperationResult, error)

// begin checks an operation and returns what to submit for it, or nil if nothing is left to do.
// Either way done runs once, by the deadline.
func (g *Server) begin(who caller, op *kestrelv1.Operation, deadline time.Time, done func(*kestrelv1.OperationResult)) *route.Operation {
	kind, started := "invalid", time.Now()
	g.busy.Add(1)
	finish := func(result *kestrelv1.OperationResult, err error) {
		if err != nil {
			result = &kestrelv1.OperationResult{Failure: asFailure(err).detail}
		}
		result.Tag = op.Tag
		g.metrics.observe(kind, started, err)
		done(result)
		g.busy.Add(-1)
	}
	var routed *route.Operation
	var err error
	switch request := op.Kind.(type) {
	case *kestrelv1.Operation_Batch:
		kind = "write"
		routed, err = write(who, request.Batch, finish)
	case *kestrelv1.Operation_Acquire:
		kind = "acquire"
		routed, err = g.acquire(who, request.Acquire, finish)
	case *kestrelv1.Operation_Cancel:
		kind = "cancel"
		routed, err = cancel(who, request.Cancel, finish)
	case *kestrelv1.Operation_Release:
		kind = "release"
		routed, err = g.release(who, request.Release, deadline, finish)
	case *kestrelv1.Operation_Get:
		kind = "get"
		err = g.get(who, request.Get.GetKey(), deadline, finish)
	default:
		err = invalidf("the operation is empty, or of a kind that this node does not know")
	}
	if err != nil {
		finish(nil, err)
	} else if routed != nil {
		routed.Deadline = deadline
	}
	return routed
}

// home checks that a key is well formed and that the caller may use it.
func (c caller) home(key string) (string, error) {
	home, err := limits.Home(key)
	if err != nil {
		return "", checkInput(err)
	}
	return home, c.MayUseKey(key)
}

// simple is an operation whose result says only whether it succeeded, and the new versions.
func simple(body *wire.Operation, home, key string, finish finisher) *route.Operation {
	return &route.Operation{Body: body, Home: home, Done: func(_ group.ID, result *wire.Result, err error) {
		finish(&kestrelv1.OperationResult{Versions: result.GetVersions()}, resultError(result, err, key))
	}}
}

func write(who caller, request *kestrelv1.BatchRequest, finish finisher) (*route.Operation, error) {
	count := len(request.GetMutations())
	if count == 0 || count > limits.BatchRecords {
		return nil, invalidf("batch has %d records; it must have 1 to %d", count, limits.BatchRecords)
	}
	mutations := make([]*wire.Mutation, count)
	home, size := "", 0
	for i, m := range request.Mutations {
		its, err := who.home(m.Key)
		if err == nil {
			err = checkMutation(who, request, i)
		}
		if err != nil {
			return nil, err
		}
		if home = cmp.Or(home, its); its != home {
			return nil, invalidf("a batch changes one home, and this one names %q and %q", home, its)
		}
		size += len(m.Value)
		mutations[i] = &wire.Mutation{
			Key: m.Key, Fence: m.Fence, Value: m.Value, Delete: m.Delete,
			ExpectedVersion: m.ExpectedVersion, Sequence: m.Sequence, After: m.After,
		}
	}
	if size > limits.BatchBytes {
		return nil, invalidf("batch is %d bytes; the limit is %d", size, limits.BatchBytes)
	}
	body := who.operation(request.RequestId)
	body.Retry, body.Kind = request.Retry, &wire.Operation_Write{Write: &wire.Write{Mutations: mutations}}
	return simple(body, home, mutations[0].Key, finish), nil
}

func checkMutation(who caller, request *kestrelv1.BatchRequest, i int) error {
	m := request.Mutations[i]
	switch {
	case m.Sequence != 0 && who.session == 0:
		return invalidf("%s: a sequence needs a session", m.Key)
	case m.After != 0 && m.After >= m.Sequence:
		return invalidf("%s: a write can come only after a lower sequence", m.Key)
	case request.Retry && (m.Sequence == 0 || request.RequestId == 0):
		return invalidf("%s: only a write with a sequence and a request ID can be retried", m.Key)
	case m.Delete && len(m.Value) > 0:
		return invalidf("%s: a delete carries no value", m.Key)
	}
	for _, earlier := range request.Mutations[:i] {
		if earlier.Key == m.Key {
			return invalidf("%s is in the batch twice", m.Key)
		}
	}
	return checkInput(limits.Value(m.Value))
}

func (g *Server) acquire(who caller, request *kestrelv1.AcquireRequest, finish finisher) (*route.Operation, error) {
	home, err := who.home(request.GetKey())
	if err != nil {
		return nil, err
	}
	if err := checkInput(limits.Name("bundle", request.Bundle)); err != nil {
		return nil, err
	}
	if request.Queue && request.RequestId == 0 {
		// Its grant can come as an event, after which the node may no longer cancel it.
		return nil, invalidf("an acquire that may queue needs a request ID")
	}
	s, err := g.session(who)
	if err != nil {
		return nil, err
	}
	requestID := cmp.Or(request.RequestId, rand.Uint64()|1)
	body := who.operation(requestID)
	body.Kind = &wire.Operation_Acquire{Acquire: &wire.Acquire{Key: request.Key, Queue: request.Queue, Bundle: request.Bundle, Controller: s.controller}}
	return s.attaching(&route.Operation{Body: body, Home: home}, true, func(l *link, result *wire.Result, err error) {
		var response *kestrelv1.AcquireResponse
		if err = resultError(result, err, request.Key); err == nil {
			response = &kestrelv1.AcquireResponse{RequestId: requestID, Cursor: cursor(l.cell, result.Attachment, result.Newest), Fresh: result.Fresh}
			if result.Grant != nil {
				response.Grant = who.grant(result.Grant)
			}
		} else if request.RequestId == 0 && asFailure(err).detail.Reason == kestrelv1.Failure_UNKNOWN {
			// This caller could not cancel the request itself. One that chose the ID must, because it
			// may have had the grant as an event and believe in the lease.
			s.insist(cancellation(who, request.Key, requestID), home)
		}
		s.after = append(s.after, func() { finish(&kestrelv1.OperationResult{Acquire: response}, err) })
	}), nil
}

func cancellation(who caller, key string, requestID uint64) *wire.Operation {
	body := who.operation(0)
	body.Kind = &wire.Operation_Cancel{Cancel: &wire.Cancel{Key: key, Acquire: requestID ^ who.mask}}
	return body
}

func cancel(who caller, request *kestrelv1.CancelRequest, finish finisher) (*route.Operation, error) {
	home, err := who.home(request.GetKey())
	if err != nil {
		return nil, err
	}
	if who.session == 0 || request.RequestId == 0 {
		return nil, invalidf("a cancel needs the acquire's session and request ID")
	}
	return simple(cancellation(who, request.Key, request.RequestId), home, request.Key, finish), nil
}

// run does one operation for a unary call.
func (g *Server) run(ctx context.Context, token string, op *kestrelv1.Operation) (*kestrelv1.OperationResult, error) {
	bounded, cancel := bound(ctx)
	defer cancel()
	deadline, _ := bounded.Deadline()
	who := newCaller(ctx, token)
	results := make(chan *kestrelv1.OperationResult, 1)
	if routed := g.begin(who, op, deadline, func(result *kestrelv1.OperationResult) { results <- result }); routed != nil {
		g.config.Caller.Submit(routed)
	}
	result := <-results
	if result.Failure != nil {
		return nil, failure{result.Failure}
	}
	if acquired := result.Acquire; acquired != nil && ctx.Err() != nil && op.GetAcquire().RequestId == 0 {
		// Nobody is left to learn of the lease.
		g.giveBack(who, op.GetAcquire().Key, acquired.RequestId)
		return nil, asFailure(ctx.Err())
	}
	return result, nil
}

func (g *Server) giveBack(who caller, key string, requestID uint64) {
	s, err := g.session(who)
	if err != nil {
		return
	}
	home, _ := limits.Home(key)
	s.mu.Lock()
	defer s.unlock()
	s.insist(cancellation(who, key, requestID), home)
}
