package gateway

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/node/failure"
	"example.com/kestrel/internal/node/inflow"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

// secondTry turns the ID of a handoff into that of its second try, the same in every retry.
const secondTry = 0x9e3779b97f4a7c15

func (g *Server) release(who caller, request *kestrelv1.ReleaseRequest, deadline time.Time, finish finisher) (*route.Operation, error) {
	check := who.homeToLeave
	if request.GetTo() != "" {
		check = who.home
	}
	home, err := check(request.GetKey())
	if err != nil {
		return nil, err
	}
	if err := checkSuccessor(request.To); err != nil {
		return nil, err
	}
	if request.To != "" && request.ToPool {
		return nil, failure.Invalid("a record goes to a controller or to its pool, not both")
	}
	if (request.Unseen || request.Declined) && !request.ToPool {
		return nil, failure.Invalid("only a release to the pool can be of unseen or declined leases")
	}
	if count := len(request.BundleFences); count > limits.BundleRecords || count > 0 && (who.session == 0 || request.To == "" && !request.ToPool) {
		return nil, failure.Invalid("the owner's session gives up at most %d records of a bundle, to a controller or to their pool", limits.BundleRecords)
	}
	attempt := func(salt uint64) *route.Operation {
		body := &wire.Operation{}
		if who.signUnder(body, request.RequestId, request.Fence); body.Id != 0 {
			body.Id += salt
		}
		body.Retry = request.Retry
		body.Kind = &wire.Operation_Release{Release: &wire.Release{
			Key: request.Key, Fence: request.Fence, To: request.To, ToPool: request.ToPool, BundleFences: request.BundleFences, Unseen: request.Unseen,
			NoReturn: request.NoReturn, Declined: request.Declined, OwnerOnly: !who.Uses(request.Key),
			// A namesake elsewhere may be attached already, and must not come before one that has yet to be invited.
			NearOnly: salt != secondTry && request.To != "" && !strings.Contains(request.To, "@"),
		}}
		op := simple(body, home, request.Key, finish)
		op.Deadline = deadline
		return op
	}
	first := attempt(0)
	if request.To == "" {
		return first, nil
	}
	// The owner has stopped writing, so the controller is invited before the cell says that it must be.
	stoppedAt := time.Now()
	early, report := g.inviter.InviteEarly(request.To, home, request.Key), first.Done
	first.Done = func(cell group.ID, result *wire.Result, err error) {
		if err != nil || result.Code != wire.Code_NO_TARGET {
			early.Close()
			report(cell, result, err)
			return
		}
		go func() {
			defer early.Close()
			attach := early.AwaitAttach()
			if attach == nil {
				attach = g.inviter.Invite(request.To, home, request.Key, deadline, stoppedAt).GetAttach()
			}
			// The second try goes out even if nobody accepted: in a retry it finds the receipt of
			// a second try that has already applied.
			operations := []*route.Operation{attempt(secondTry)}
			if attach.GetAttach() != nil {
				// The cell applies the two in order, so nobody waits to hear of the first.
				ignore := func(group.ID, *wire.Result, error) {}
				operations = slices.Insert(operations, 0, &route.Operation{Body: attach, Home: home, Deadline: deadline, Done: ignore})
			}
			g.config.Caller.Submit(operations...)
		}()
	}
	return first, nil
}

func checkSuccessor(to string) error {
	name, site, placed := strings.Cut(to, "@")
	if placed && (name == "" || site == "") {
		return failure.Invalid("%q is not of the form name or name@site", to)
	}
	return failure.OfInput(limits.Name("controller name", name), limits.Name("site", site))
}

// PrepareHandoff implements kestrelv1.OwnershipServer.
func (g *Server) PrepareHandoff(ctx context.Context, request *kestrelv1.PrepareHandoffRequest) (*kestrelv1.PrepareHandoffResponse, error) {
	who := newCaller(ctx, "")
	home, err := who.home(request.Key)
	if err = cmp.Or(who.MayControl(), err, checkSuccessor(request.To)); err != nil {
		return nil, failure.Of(err)
	}
	if request.To == "" {
		return nil, failure.Invalid("a handoff needs a controller's name")
	}
	ctx, cancel := inflow.Bound(ctx)
	defer cancel()
	if deadline, _ := ctx.Deadline(); g.inviter.Invite(request.To, home, request.Key, deadline, time.Time{}) == nil {
		return nil, failure.New(kestrelv1.Failure_REFUSED, "no running controller named %q has reached the cell of %q", request.To, request.Key)
	}
	return &kestrelv1.PrepareHandoffResponse{}, nil
}
