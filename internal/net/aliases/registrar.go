// Package aliases keeps the pointers at aliases' keys in step with the records that list them, which lie in other cells.
// It claims them before a write adds aliases, and sweeps away those that no record lists.
//
// Nothing here is saved, and any step may be repeated, late or the last. The rules that make this safe are the cells':
// see aliases.go in package lease.
package aliases

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

// Registrar runs one node's dealings with pointers. It is safe for concurrent use.
type Registrar struct {
	Caller Caller
	// voided is the highest ticket that a cell has refused. It counts only while some node's date is ahead of this one's.
	voided atomic.Uint64
}

// Claims reports whether a write or an acquire has to go through [Registrar.Run].
func Claims(operation *wire.Operation) bool {
	return slices.ContainsFunc(mutationsOf(operation), func(m *wire.Mutation) bool {
		return len(m.Aliases.GetAdd())+len(m.Aliases.GetTake()) > 0
	})
}

func mutationsOf(operation *wire.Operation) []*wire.Mutation {
	if write := operation.GetWrite(); write != nil {
		return write.Mutations
	}
	return operation.GetAcquire().GetCreate()
}

// Run claims the aliases that a write, a creation or a revert's step adds, submits it, and calls its Done. If the claims
// are voided before it applies, it starts again. Afterwards it frees what it has claimed in vain.
func (r *Registrar) Run(op *route.Operation) {
	for backoff := leastBackoff; ; backoff = min(2*backoff, longestBackoff) {
		attempt := *op
		attempt.Body = proto.CloneOf(op.Body)
		claims := claimsOf(attempt.Body, r.newTicket())
		// The operation needs time to be refused by its own cell.
		deadline := time.Now().Add(time.Until(op.Deadline) * 2 / 3)
		if err := r.findHome(op.Home, deadline); err == nil {
			r.claim(claims, deadline)
		} else {
			for _, c := range claims {
				c.fail(unanswered(op.Home, answer{err: err}))
			}
		}
		for _, c := range claims {
			c.report()
		}
		answer := <-r.start(&attempt)
		if answer.result.GetCode() != wire.Code_STALE_TICKET {
			unused := unusedPointers(attempt.Body, claims, answer.result)
			op.Credit, op.Beat = attempt.Credit, attempt.Beat
			op.Done(answer.cell, answer.result, answer.err)
			r.free(unused)
			return
		}
		// No copy of that attempt can apply any more.
		op.Body.Id, op.Body.Retry = attempt.Body.Id, attempt.Body.Retry
		r.noteVoided(answer.result.Count)
		// Rivals for one alias would otherwise void each other's tickets for ever.
		time.Sleep(min(rand.N(backoff), time.Until(op.Deadline)))
	}
}

// findHome makes sure that a home exists before any pointer names a record of it. Nothing could void such a pointer's ticket otherwise.
func (r *Registrar) findHome(home string, deadline time.Time) error {
	if _, known := r.Caller.Table().Home(home); known {
		return nil
	}
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	return r.probe(ctx, home)
}

// probe has the node learn where a home is.
func (r *Registrar) probe(ctx context.Context, home string) error {
	_, _, err := r.Caller.QueryHome(ctx, home, route.CellQuery{Query: &wire.Query{Kind: &wire.Query_Get{Get: home + "/-"}, MaxBytes: 1}})
	return err
}

func (r *Registrar) newTicket() uint64 { return max(ticketAt(time.Now()), r.voided.Add(1)) }

func ticketAt(date time.Time) uint64 { return uint64(max(date.UnixMicro(), 0)) }

// issuedWithin reports whether a ticket's date is so near to this node's.
func issuedWithin(ticket uint64, age time.Duration) bool {
	return time.Since(time.UnixMicro(int64(ticket))).Abs() < age
}

func (r *Registrar) noteVoided(ticket uint64) {
	for known := r.voided.Load(); known < ticket && !r.voided.CompareAndSwap(known, ticket); {
		known = r.voided.Load()
	}
}

type answer struct {
	cell   group.ID
	result *wire.Result
	err    error
}

func (r *Registrar) start(op *route.Operation) <-chan answer {
	answered := make(chan answer, 1)
	op.Done = func(cell group.ID, result *wire.Result, err error) { answered <- answer{cell, result, err} }
	r.Caller.Submit(op)
	return answered
}

// unusedPointers lists those that have been claimed, and that their records do not list after the operation.
// A revert's step leaves its own to the sweep, since it is repeated until the owners are ready.
func unusedPointers(operation *wire.Operation, claims []*claim, result *wire.Result) (unused []*wire.Pointer) {
	if operation.GetRevert() != nil {
		return nil
	}
	var listed []string
	for _, list := range result.GetAliasLists() {
		listed = append(listed, list.Aliases...)
	}
	for _, c := range claims {
		if c.failure == nil && !slices.Contains(listed, c.step.Pointer.Alias) {
			unused = append(unused, c.step.Pointer)
		}
	}
	return unused
}

// free deletes those of some pointers that their targets do not list, and returns how many that was.
func (r *Registrar) free(pointers []*wire.Pointer) (freed int) {
	deadline := time.Now().Add(chorePatience)
	var deletes []*wire.AliasStep
	for i, outcome := range r.take(voids(pointers), deadline) {
		if codeOf(outcome) == wire.Code_OK {
			deletes = append(deletes, &wire.AliasStep{Kind: wire.AliasStep_DELETE, Pointer: pointers[i]})
		}
	}
	for _, outcome := range r.take(deletes, deadline) {
		if codeOf(outcome) == wire.Code_OK {
			freed++
		}
	}
	return freed
}

func voids(pointers []*wire.Pointer) (steps []*wire.AliasStep) {
	for _, pointer := range pointers {
		steps = append(steps, &wire.AliasStep{Kind: wire.AliasStep_VOID, Pointer: pointer})
	}
	return steps
}

// take takes steps in all their homes at once, and returns an outcome for each.
func (r *Registrar) take(steps []*wire.AliasStep, deadline time.Time) []*wire.Pointed {
	type part struct {
		places   []int
		answered <-chan answer
	}
	byHome := map[string][]int{}
	for i, step := range steps {
		byHome[homeOf(step)] = append(byHome[homeOf(step)], i)
	}
	var parts []part
	for home, all := range byHome {
		for places := range slices.Chunk(all, limits.BatchAliases) {
			some := &wire.AliasSteps{Home: home}
			for _, i := range places {
				some.Steps = append(some.Steps, steps[i])
			}
			body := &wire.Operation{Kind: &wire.Operation_AliasSteps{AliasSteps: proto.CloneOf(some)}}
			parts = append(parts, part{places, r.start(&route.Operation{Body: body, Home: home, Deadline: deadline})})
		}
	}
	outcomes := make([]*wire.Pointed, len(steps))
	for _, p := range parts {
		answer := <-p.answered
		for n, i := range p.places {
			switch pointed := answer.result.GetPointed(); {
			case n < len(pointed):
				outcomes[i] = pointed[n]
			case steps[i].Kind == wire.AliasStep_VOID && errors.Is(answer.err, route.ErrUnknownHome):
				// A restore has brought the pointer without its target's home.
				outcomes[i] = &wire.Pointed{}
			default:
				outcomes[i] = unanswered(homeOf(steps[i]), answer)
			}
		}
	}
	return outcomes
}

func homeOf(step *wire.AliasStep) string {
	switch step.Kind {
	case wire.AliasStep_PICK:
		return limits.HomeOf(step.Numbers.Prefix)
	case wire.AliasStep_VOID:
		return limits.HomeOf(step.Pointer.Target)
	}
	return limits.HomeOf(step.Pointer.Alias)
}

// unanswered is a refusal even if the step may have applied, since a pointer alone gives nobody an alias.
func unanswered(home string, a answer) *wire.Pointed {
	switch {
	case a.err == nil:
		return &wire.Pointed{Code: int32(wire.Code_FULL), Detail: "home " + home + " says: " + a.result.Detail}
	case errors.Is(a.err, route.ErrUnknownHome):
		return &wire.Pointed{Code: int32(wire.Code_INVALID), Detail: a.err.Error()}
	}
	cause := strings.TrimPrefix(strings.TrimPrefix(a.err.Error(), route.ErrRefused.Error()+": "), route.ErrUnknown.Error()+": ")
	return &wire.Pointed{Code: int32(wire.Code_FULL), Detail: "home " + home + " has not answered: " + cause}
}

func codeOf(outcome *wire.Pointed) wire.Code { return wire.Code(outcome.Code) }
