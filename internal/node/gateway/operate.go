package gateway

import (
	"context"
	"sync"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/node/route"
	"example.com/kestrel/internal/shared/buffers"
)

const (
	// streamBudget bounds what one stream has in progress, from when an operation is read until its
	// result is sent. At the bound the stream is not read, which slows the client down.
	streamBudget = 32 << 20
	// An operation costs its size and an allowance for its bookkeeping, or for the value it returns.
	operationCost = 1 << 10
	valueCost     = 64 << 10
	// responseBytes is about the most that one message holds, well within gRPC's default limit.
	responseBytes = 1 << 20
)

type costedResult struct {
	*kestrelv1.OperationResult
	cost int
}

// pipeline is the operations in progress on one Operate stream.
type pipeline struct {
	ready, room signal

	mu      sync.Mutex
	spent   int
	results []costedResult
	// ended is set, to what the call should return, once no more operations will come.
	ended *error
}

// Operate implements kestrelv1.OwnershipServer.
func (g *Server) Operate(stream kestrelv1.Ownership_OperateServer) error {
	p := &pipeline{ready: newSignal(), room: newSignal()}
	go func() {
		err := endOfInput(g.receive(stream, p))
		p.mu.Lock()
		defer p.mu.Unlock()
		p.ended = &err
		p.ready.notify()
	}()
	var results []costedResult
	response, closed := &kestrelv1.OperateResponse{}, stream.Context().Done()
	for {
		select {
		case <-p.ready:
		case <-closed:
			return stream.Context().Err()
		}
		p.mu.Lock()
		results, p.results = p.results, results
		p.mu.Unlock()
		freed, err := sendResults(stream, response, results)
		results = buffers.Emptied(results)
		if err != nil {
			return err
		}
		p.mu.Lock()
		p.spent -= freed
		ended, idle := p.ended, p.spent == 0
		p.mu.Unlock()
		p.room.notify()
		if ended != nil && idle {
			return *ended
		}
	}
}

// sendResults uses response for each message, which gRPC encodes before Send returns.
func sendResults(stream kestrelv1.Ownership_OperateServer, response *kestrelv1.OperateResponse, results []costedResult) (freed int, err error) {
	size := 0
	for i, result := range results {
		response.Results = append(response.Results, result.OperationResult)
		freed += result.cost
		if size += result.SizeVT(); size >= responseBytes || i == len(results)-1 {
			if err := stream.Send(response); err != nil {
				return 0, err
			}
			response.Results, size = buffers.Emptied(response.Results), 0
		}
	}
	return freed, nil
}

// receive starts operations as they come, until the stream ends.
func (g *Server) receive(stream kestrelv1.Ownership_OperateServer, p *pipeline) error {
	who := newCaller(stream.Context(), "")
	request := &kestrelv1.OperateRequest{}
	var batch []*route.Operation
	flush := func() {
		g.config.Caller.Submit(batch...)
		batch = buffers.Emptied(batch)
	}
	for {
		*request = kestrelv1.OperateRequest{Operations: buffers.Emptied(request.Operations)}
		if err := stream.RecvMsg(request); err != nil {
			return err
		}
		if request.Session != "" && request.Session != who.token {
			who = newCaller(stream.Context(), request.Session)
		}
		now := time.Now()
		for _, op := range request.Operations {
			cost := operationCost + op.SizeVT()
			if op.GetGet() != nil || op.GetAcquire() != nil {
				cost += valueCost
			}
			if err := p.reserve(stream.Context(), cost, flush); err != nil {
				return err
			}
			deadline := answerBy(now, time.Duration(op.TimeoutMs)*time.Millisecond)
			if routed := g.begin(who, op, deadline, p, cost); routed != nil {
				batch = append(batch, routed)
			}
		}
		flush()
	}
}

// reserve takes room in the budget. Before it waits for any, it calls flush.
func (p *pipeline) reserve(ctx context.Context, cost int, flush func()) error {
	for {
		p.mu.Lock()
		fits := p.spent < streamBudget
		if fits {
			p.spent += cost
		}
		p.mu.Unlock()
		if fits {
			return nil
		}
		flush()
		select {
		case <-p.room:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (p *pipeline) finish(result *kestrelv1.OperationResult, cost int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	// A value may be larger than was allowed for. A read can still be refused.
	if extra := result.SizeVT() - valueCost; extra > 0 && result.Record != nil && p.spent > 2*streamBudget {
		refusal := failf(kestrelv1.Failure_REFUSED, "the stream has too many large values waiting to be sent")
		result = &kestrelv1.OperationResult{Tag: result.Tag, Failure: refusal.detail}
	} else if extra > 0 {
		cost, p.spent = cost+extra, p.spent+extra
	}
	p.results = append(p.results, costedResult{result, cost})
	p.ready.notify()
}
