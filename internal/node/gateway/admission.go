package gateway

import (
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/shared/limits"
)

const (
	// An operation costs its size and an allowance for its bookkeeping, or for the value it returns.
	valueCost = 64 << 10
	// A stream may have freeBytes in progress for each cell outside the node's pool, so that a
	// greedy program with the same identity costs a modest one nothing. Operations that give leases
	// up, and refusals, need no room in the pool either. Past maxFreeBytes of all these, it is not read.
	freeBytes    = 2*valueCost + 16<<10
	maxFreeBytes = 4 << 20
	// A stream waits for room in the pool, looking every roomPoll, until its cell has done nothing for it
	// for stallAfter. It is then refused at once, so that it can go on with its other cells.
	stallAfter = 3 * time.Second
	roomPoll   = 20 * time.Millisecond
)

const noRoom = "this node has too many operations in progress"

// account is what one stream has in progress for one cell.
type account struct {
	// owner names the identity and the cell, among which the pool is shared.
	owner string
	spent int
	// servedAt is when an operation last succeeded, or began after a time with none in progress.
	servedAt time.Time
}

// charge is what an operation holds from when it is read until its result is sent.
type charge struct {
	account *account
	bytes   int
	// pooled says that the bytes are the pool's, and refused that the operation found no room.
	pooled, refused bool
}

func (c charge) refusal() string {
	if c.refused {
		return noRoom
	}
	return ""
}

// cost returns what an operation is charged, the cell that it is likely for, and whether it may be
// refused for lack of room.
func (g *Server) cost(op *kestrelv1.Operation) (bytes int, cell group.ID, sheddable bool) {
	bytes, key := limits.OperationWeight+op.SizeVT(), ""
	switch request := op.Kind.(type) {
	case *kestrelv1.Operation_Batch:
		if mutations := request.Batch.GetMutations(); len(mutations) > 0 {
			key = mutations[0].Key
		}
	case *kestrelv1.Operation_Acquire:
		bytes, key = bytes+valueCost, request.Acquire.GetKey()
	case *kestrelv1.Operation_Get:
		bytes, key = bytes+valueCost, request.Get.GetKey()
	default:
		return bytes, 0, false
	}
	cell, _ = g.config.Caller.Table().Home(limits.HomeOf(key))
	return bytes, cell, true
}

// admitCall charges for a unary call, which is refused at once if there is no room. Calls have a
// share apart from their identity's streams, which would take all room as it came free.
func (g *Server) admitCall(who caller, op *kestrelv1.Operation) charge {
	bytes, cell, sheddable := g.cost(op)
	if !sheddable {
		return charge{}
	}
	a := &account{owner: "calls " + ownerName(who, cell)}
	taken := g.room.Take(a.owner, int64(bytes))
	return charge{account: a, bytes: bytes, pooled: taken, refused: !taken}
}

func ownerName(who caller, cell group.ID) string { return cell.String() + " " + who.name }

func (g *Server) giveRoom(c charge) {
	if c.pooled {
		g.room.Give(c.account.owner, int64(c.bytes))
	}
}

// admit charges for a stream's operation, or reports that the stream must wait. The caller holds the lock.
func (p *pipeline) admit(who caller, op *kestrelv1.Operation, now time.Time) (c charge, admitted bool) {
	bytes, cell, sheddable := p.server.cost(op)
	a := p.accounts[cell]
	if a == nil {
		a = &account{owner: ownerName(who, cell)}
		p.accounts[cell] = a
	}
	if a.servedAt.IsZero() {
		a.servedAt = now
	}
	c = charge{account: a, bytes: bytes}
	switch {
	case a.spent+bytes <= freeBytes && p.free < maxFreeBytes:
	case p.server.room.Take(a.owner, int64(bytes)):
		c.pooled = true
	case p.free >= maxFreeBytes, sheddable && now.Sub(a.servedAt) < stallAfter:
		return c, false
	case sheddable:
		c.bytes, c.refused = limits.OperationWeight, true
	}
	if a.spent, p.unfinished = a.spent+c.bytes, p.unfinished+1; !c.pooled {
		p.free += c.bytes
	}
	return c, true
}

// settle ends the charges of results that have been sent. The caller holds the lock.
func (p *pipeline) settle(results []chargedResult) {
	now := time.Now()
	for _, result := range results {
		a := result.account
		if a.spent, p.unfinished = a.spent-result.bytes, p.unfinished-1; !result.pooled {
			p.free -= result.bytes
		}
		p.server.giveRoom(result.charge)
		switch reason := result.Failure.GetReason(); {
		case a.spent == 0 && !result.refused:
			a.servedAt = time.Time{}
		case reason != kestrelv1.Failure_REFUSED && reason != kestrelv1.Failure_UNKNOWN:
			a.servedAt = now
		}
	}
}
