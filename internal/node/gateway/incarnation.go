package gateway

import (
	"context"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/node/inflow"
	"example.com/kestrel/internal/shared/sleep"
)

const (
	// incarnationPoll is how often a call looks whether a new node has learnt its cluster's incarnation.
	incarnationPoll = 10 * time.Millisecond
	// formerClusterAnswers is how many answers to renewals a session keeps the cursors of another cluster for.
	formerClusterAnswers = 50
)

// incarnation tells a cluster from one that it has replaced. Cells and log indexes start again in the
// new one, so clients get each cell's number with the incarnation in its upper half. No client, of
// whatever release, can then take a new attachment for an old one.
type incarnation uint32

const incarnationShift = 32

func (g *Server) incarnation(ctx context.Context) (incarnation, error) {
	ctx, cancel := inflow.Bound(ctx)
	defer cancel()
	for g.config.Incarnation != nil {
		if mark, known := g.config.Incarnation(); known {
			return incarnation(mark), nil
		}
		if !sleep.For(ctx, incarnationPoll) {
			return 0, noSession("this node is new, and has yet to hear from its cluster")
		}
	}
	return 0, nil
}

// public is the number by which clients know a cell.
func (i incarnation) public(cell group.ID) uint64 { return uint64(cell) ^ uint64(i)<<incarnationShift }

// cell undoes public, and reports whether this cluster may have given the number.
func (i incarnation) cell(public uint64) (cell group.ID, own bool) {
	return group.ID(i.public(group.ID(public))), i == 0 || incarnation(public>>incarnationShift) == i
}

// formerCluster is a session's attachments in a cluster that is no more.
type formerCluster struct {
	ended       []*kestrelv1.Confirmation
	answersLeft int
}

// tell returns what a renewal's answer says of them, which is nothing if it has only the news.
func (b *formerCluster) tell(everything bool) (ended []*kestrelv1.Confirmation) {
	if everything {
		ended = b.ended
	}
	if b.answersLeft--; b.answersLeft == 0 {
		b.ended = nil
	}
	return ended
}
