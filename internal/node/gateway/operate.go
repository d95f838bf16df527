package gateway

import (
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/node/failure"
	"example.com/kestrel/internal/node/inflow"
	"example.com/kestrel/internal/shared/beat"
	"example.com/kestrel/internal/shared/buffers"
	"example.com/kestrel/internal/shared/sleep"
)

const (
	// responseBytes is about the most that one message holds, well within gRPC's default limit.
	responseBytes = 1 << 20
	// Past maxUnsentValueBytes of values that were larger than allowed for, a stream's reads are refused.
	maxUnsentValueBytes = 32 << 20
)

type chargedResult struct {
	*kestrelv1.OperationResult
	charge
}

// pipeline is the operations in progress on one Operate stream.
type pipeline struct {
	server       *Server
	share        *inflow.Share
	ready, freed sleep.Signal
	// accounts belongs to the goroutine that receives, and serving has those that serve their lines.
	accounts    map[group.ID]*account
	serving     sync.WaitGroup
	independent atomic.Bool

	mu sync.Mutex
	// free is how much the unfinished operations hold outside the node's pool.
	unfinished, free int
	results          []chargedResult
	unsentValues     int
	// ended is set, to what the call should return, once no more operations will come.
	ended *error
	// gone is set once the call has returned.
	gone bool
}

// Operate implements kestrelv1.OwnershipServer.
func (g *Server) Operate(stream kestrelv1.Ownership_OperateServer) error {
	p := &pipeline{server: g, share: inflow.ShareOf(stream.Context()), ready: sleep.NewSignal(), freed: sleep.NewSignal(), accounts: map[group.ID]*account{}}
	go func() {
		err := endOfInput(g.receive(stream, p))
		p.serving.Wait()
		for _, a := range p.accounts {
			g.memory.leave(a.writeShare)
		}
		p.mu.Lock()
		defer p.mu.Unlock()
		p.ended = &err
		p.ready.Notify()
	}()
	defer func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.settle(p.results)
		p.gone = true
	}()
	var results []chargedResult
	response, closed := &kestrelv1.OperateResponse{}, stream.Context().Done()
	for {
		select {
		case <-p.ready:
		case <-closed:
			return stream.Context().Err()
		}
		p.mu.Lock()
		results, p.results, p.unsentValues = p.results, results, 0
		p.mu.Unlock()
		err := sendResults(stream, response, results)
		p.mu.Lock()
		p.settle(results)
		ended, idle := p.ended, p.unfinished == 0
		p.mu.Unlock()
		results = buffers.Emptied(results)
		if err != nil {
			return err
		}
		if ended != nil && idle {
			return *ended
		}
	}
}

// sendResults uses response for each message, which gRPC encodes before Send returns.
func sendResults(stream kestrelv1.Ownership_OperateServer, response *kestrelv1.OperateResponse, results []chargedResult) error {
	size := 0
	for i, result := range results {
		response.Results = append(response.Results, result.OperationResult)
		if size += result.SizeVT(); size >= responseBytes || i == len(results)-1 {
			if err := stream.Send(response); err != nil {
				return err
			}
			response.Results, size = buffers.Emptied(response.Results), 0
		}
	}
	return nil
}

// receive starts operations as they come, until the stream ends.
func (g *Server) receive(stream kestrelv1.Ownership_OperateServer, p *pipeline) error {
	who := newCaller(stream.Context(), "")
	request := &kestrelv1.OperateRequest{}
	begun := &batch{caller: g.config.Caller}
	var overlappedAt time.Time
	for {
		*request = kestrelv1.OperateRequest{Operations: buffers.Emptied(request.Operations)}
		if err := stream.RecvMsg(request); err != nil {
			return err
		}
		if len(request.Session) > maxTokenBytes {
			return status.Errorf(codes.InvalidArgument, "a session token has at most %d bytes", maxTokenBytes)
		}
		if request.Session != "" && request.Session != who.token {
			who = newCaller(stream.Context(), request.Session)
		}
		if request.IndependentWrites {
			p.independent.Store(true)
		}
		now := time.Now()
		g.reads.NoteCall(who.connection, now)
		if len(request.Operations) > 1 {
			overlappedAt = now
		}
		begun.overlapping = now.Sub(overlappedAt) < beat.SharedFor
		for _, op := range request.Operations {
			deadline := inflow.AnswerBy(now, time.Duration(op.TimeoutMs)*time.Millisecond)
			if err := p.admit(stream.Context(), arrival{who: who, op: op, deadline: deadline}, begun); err != nil {
				begun.flush()
				return err
			}
		}
		begun.flush()
	}
}

func (p *pipeline) finish(result *kestrelv1.OperationResult, held charge) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if extra := len(result.Record.GetValue()) - valueCost; extra > 0 && (p.unsentValues > maxUnsentValueBytes || !p.share.Take(extra)) {
		refusal := failure.New(kestrelv1.Failure_REFUSED, "the stream has too many large values waiting to be sent")
		result = &kestrelv1.OperationResult{Tag: result.Tag, Failure: refusal.Detail}
	} else if extra > 0 {
		p.unsentValues, held.extra = p.unsentValues+extra, extra
	} else {
		held.extra = max(len(result.Acquire.GetGrant().GetValue())-valueCost, 0)
		p.share.Overdraw(held.extra)
	}
	if p.gone {
		p.settle([]chargedResult{{result, held}})
		return
	}
	p.results = append(p.results, chargedResult{result, held})
	p.ready.Notify()
}

func (p *pipeline) succession() succession {
	if p.independent.Load() {
		return independent
	}
	return negotiable
}
