package gateway

import (
	"context"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/node/failure"
	"example.com/kestrel/internal/node/inflow"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

// finisher receives an operation's result, or its error. It must not block.
type finisher func(*kestrelv1.OperationResult, error)

// recipient takes the results of operations, each with the charge that it was begun with. It must not block.
type recipient interface {
	finish(result *kestrelv1.OperationResult, held charge)
	// succession says what becomes of a write that comes after a refused one.
	succession() succession
}

// task is an operation in progress.
type task struct {
	server  *Server
	to      recipient
	held    charge
	tag     uint64
	kind    string
	started time.Time
	// retry says that an earlier attempt may have applied, or may yet.
	retry bool
}

func (t *task) finish(result *kestrelv1.OperationResult, err error) {
	if err != nil {
		result = &kestrelv1.OperationResult{Failure: t.outcome(failure.Of(err)).Detail, Credit: result.GetCredit()}
	}
	result.Tag = t.tag
	t.server.metrics.observe(t.kind, t.started, err)
	t.to.finish(result, t.held)
	t.server.busy.Add(-1)
}

// outcome is the failure of the operation, given that of this attempt. Only the cell can settle a
// retry: a write that it refuses uses up its sequence, but a handoff leaves the lease as it was.
func (t *task) outcome(f failure.Error) failure.Error {
	reason := f.Detail.Reason
	if t.retry && (reason == kestrelv1.Failure_DENIED || reason == kestrelv1.Failure_REFUSED && t.kind != writeKind) {
		return failure.New(kestrelv1.Failure_UNKNOWN, "an earlier attempt may still apply; this one failed: %v", f)
	}
	return f
}

// begin checks an operation and returns what to submit for it, or nil if nothing is left to do.
// Either way the recipient has one result by the deadline.
func (g *Server) begin(who caller, op *kestrelv1.Operation, deadline time.Time, to recipient, held charge) *route.Operation {
	g.busy.Add(1)
	if who.IsOperator() {
		g.noteOperator(who, op)
	}
	begun := task{server: g, to: to, held: held, tag: op.Tag, started: time.Now(), retry: op.GetBatch().GetRetry() || op.GetRelease().GetRetry()}
	if request, isWrite := op.Kind.(*kestrelv1.Operation_Batch); isWrite {
		return beginWrite(begun, who, request.Batch, deadline)
	}
	t := new(begun)
	finish := t.finish
	var routed *route.Operation
	var err error
	switch request := op.Kind.(type) {
	case *kestrelv1.Operation_Acquire:
		t.kind = "acquire"
		routed, err = g.acquire(who, request.Acquire, finish)
	case *kestrelv1.Operation_Cancel:
		t.kind = "cancel"
		routed, err = g.cancel(who, request.Cancel, finish)
	case *kestrelv1.Operation_Release:
		t.kind = "release"
		routed, err = g.release(who, request.Release, deadline, finish)
	case *kestrelv1.Operation_Get:
		t.kind = "get"
		if held.refused {
			err = failure.New(kestrelv1.Failure_REFUSED, noMemory)
		} else {
			err = g.get(who, request.Get.GetKey(), deadline, finish)
		}
	default:
		t.kind = "invalid"
		err = failure.Invalid("the operation is empty, or of a kind that this node does not know")
	}
	if err != nil {
		finish(nil, err)
	} else if routed != nil {
		routed.Deadline, routed.Refusal = deadline, held.refusal()
		return g.afterClaims(routed)
	}
	return nil
}

// home checks that a key is well formed and that the caller may use it.
func (c caller) home(key string) (string, error) {
	home, err := limits.Home(key)
	if err != nil {
		return "", failure.OfInput(err)
	}
	return home, c.MayUseKey(key)
}

// simple is an operation whose result says little more than whether it succeeded.
func simple(body *wire.Operation, home, key string, finish finisher) *route.Operation {
	return &route.Operation{Body: body, Home: home, Done: func(_ group.ID, result *wire.Result, err error) {
		public := &kestrelv1.OperationResult{Versions: result.GetVersions(), Late: result.GetLate(), ReturnedFence: result.GetReturnedFence()}
		finish(public, failure.OfResult(result, err, key))
	}}
}

// awaited is the recipient of one result.
type awaited chan *kestrelv1.OperationResult

func (a awaited) finish(result *kestrelv1.OperationResult, _ charge) { a <- result }

func (awaited) succession() succession { return dependent }

// run does one operation for a unary call.
func (g *Server) run(ctx context.Context, token string, op *kestrelv1.Operation) (*kestrelv1.OperationResult, error) {
	bounded, cancel := inflow.Bound(ctx)
	defer cancel()
	deadline, _ := bounded.Deadline()
	who := newCaller(ctx, token)
	g.reads.NoteCall(who.connection, time.Now())
	results := make(awaited, 1)
	held, release := g.admitCall(who, op)
	defer release()
	if routed := g.begin(who, op, deadline, results, held); routed != nil {
		g.config.Caller.Submit(routed)
	}
	result := <-results
	if result.Failure != nil {
		return nil, failure.Error{Detail: result.Failure}
	}
	if acquired := result.Acquire; acquired != nil && ctx.Err() != nil && op.GetAcquire().RequestId == 0 {
		// Nobody is left to learn of the lease.
		g.giveBack(who, op.GetAcquire().Key, acquired.RequestId)
		return nil, failure.Of(ctx.Err())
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
	s.insist(cancellation(who, key, requestID, 0), home)
}
