package gateway

import (
	"context"
	"time"

	"github.com/gammazero/deque"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/shared/buffers"
	"example.com/kestrel/internal/shared/sleep"
)

// A stream has one reader, and carries operations for many cells. One that finds no memory for its cell therefore waits
// in a line, with the later ones for that cell behind it, and the reader goes on.
//
// Say that a session asks for 5,000 records of a far cell, and the node can allow for 100 values at a time. The other
// 4,900 wait at the price of their own bytes, while the session's writes to a near cell pass them.

// lineOverhead is about what a decoded operation takes besides its size.
const lineOverhead = 256

// arrival is an operation that has been read and not begun.
type arrival struct {
	who      caller
	op       *kestrelv1.Operation
	deadline time.Time
	// bytes and sheddable are as cost returned them.
	bytes     int
	sheddable bool
}

func (a arrival) lineBytes() int64 { return int64(lineOverhead + a.op.SizeVT()) }

// line has one stream's operations that wait for one cell's memory. The pipeline's lock guards it.
type line struct {
	arrivals deque.Deque[arrival]
	// served is set while a goroutine begins them, and moved is notified as it does.
	served bool
	moved  sleep.Signal
}

// batch has the operations that one goroutine has begun and not submitted.
type batch struct {
	caller     *route.Caller
	operations []*route.Operation
	// overlapping says that its caller has lately sent several at once, and so does not await each answer.
	overlapping bool
}

func (b *batch) flush() {
	for _, op := range b.operations {
		op.Unhurried = b.overlapping
	}
	b.caller.Submit(b.operations...)
	b.operations = buffers.Emptied(b.operations)
}

// admit begins an operation, or puts it in its line. It waits only if the identity's lines are full, which slows the client down.
func (p *pipeline) admit(ctx context.Context, next arrival, begun *batch) error {
	a := p.appraise(&next)
	for ctx.Err() == nil {
		p.mu.Lock()
		served := a.line.served
		if !served {
			if held, found := p.tryReserve(a, next); found {
				p.mu.Unlock()
				p.begin(next, held, begun)
				return nil
			}
		}
		joins := p.server.memory.lines.Take(next.who.name, next.lineBytes())
		if joins {
			a.line.arrivals.PushBack(next)
			a.line.served = true
		}
		p.mu.Unlock()
		switch {
		case joins && served:
			return nil
		case joins:
			// What came before the line must not be overtaken by it.
			begun.flush()
			p.serving.Go(func() { p.serveLine(ctx, a) })
			return nil
		case !served:
			return p.beginInTurn(ctx, a, next, begun)
		}
		begun.flush()
		select {
		case <-a.line.moved:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// serveLine begins a line's operations in order, until it is empty. Once the stream has ended it drops them.
func (p *pipeline) serveLine(ctx context.Context, a *account) {
	begun := &batch{caller: p.server.config.Caller}
	for {
		next, found := p.leaveLine(a, len(begun.operations) == 0)
		switch {
		case found:
			bytes := next.lineBytes()
			_ = p.beginInTurn(ctx, a, next, begun) // The reader meets the same error.
			p.server.memory.lines.Give(next.who.name, bytes)
		case len(begun.operations) > 0:
			begun.flush()
		default:
			return
		}
	}
}

// leaveLine takes out the first operation. If there is none and all have been submitted, the reader takes over again.
func (p *pipeline) leaveLine(a *account, submitted bool) (next arrival, found bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	a.line.moved.Notify()
	if a.line.arrivals.Len() > 0 {
		return a.line.arrivals.PopFront(), true
	}
	if submitted {
		a.line.arrivals, a.line.served = deque.Deque[arrival]{}, false
	}
	return arrival{}, false
}

func (p *pipeline) beginInTurn(ctx context.Context, a *account, next arrival, begun *batch) error {
	held, err := p.reserve(ctx, a, next, begun.flush)
	if err == nil {
		p.begin(next, held, begun)
	}
	return err
}

func (p *pipeline) begin(next arrival, held charge, begun *batch) {
	if routed := p.server.begin(next.who, next.op, next.deadline, p, held); routed != nil {
		begun.operations = append(begun.operations, routed)
	}
}
