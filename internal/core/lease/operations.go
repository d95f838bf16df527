package lease

import (
	"errors"

	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

// execute applies an operation unless it has been applied before.
func (s *State) execute(operation *wire.Operation) *wire.Result {
	if touch := operation.GetTouch(); touch != nil {
		return s.touch(touch)
	}
	// The steps of a move and the founding of a home guard themselves against repeats. Their IDs can
	// be foreseen, so a receipt under one is a client's.
	guarded := s.has(guardedMoves) && (operation.GetMove() != nil || operation.GetAddHome() != nil)
	if result := s.receipts.find(operation.Id); result != nil && !guarded {
		// The cancel may have found no receipt only because the acquire's had been dropped.
		if result.Code == wire.Code_CANCELLED && operation.Since < s.saved.Horizon {
			return &wire.Result{Code: wire.Code_TOO_OLD}
		}
		// A first attempt that came late may have been fenced by what a retry had done, whose receipt was gone.
		if result.Code == wire.Code_FENCED && operation.Retry {
			return fencedRetry()
		}
		// Only the first attempt knows when it was sent.
		result.Fresh = false
		return result
	}
	switch kind := operation.Kind.(type) {
	case *wire.Operation_Move:
		return s.move(kind.Move)
	case *wire.Operation_AddHome:
		floor := min(kind.AddHome.GetFloor(), uint64(MaxFence))
		s.saved.Fence = max(s.saved.Fence, floor)
		return s.addHome(kind.AddHome.GetHome(), floor)
	}
	name, err := homeOf(operation)
	if err != nil {
		return failure(wire.Code_INVALID, "%v", err)
	}
	// This comes before any redirect, which promises that no earlier attempt applied here.
	h := s.homes[name]
	// An attempt from before the home came back may have been called refused when it left, so no
	// sequence number lets it in.
	if h != nil && operation.Since < h.Horizon || operation.Since < s.saved.Horizon && !s.provenNew(operation) {
		return &wire.Result{Code: wire.Code_TOO_OLD}
	}
	if _, elsewhere := s.servedHome(name); name != "" && elsewhere != nil {
		return elsewhere
	}
	result := s.dispatch(operation, h)
	if result.Code != wire.Code_EARLY && result.Code != wire.Code_TOO_OLD && result.Code != wire.Code_AFTER_REFUSAL && result.Code != wire.Code_STALE_TICKET {
		s.keepReceipt(operation.Id, result)
	}
	return result
}

// homeOf names the home that an operation concerns, if any.
func homeOf(operation *wire.Operation) (string, error) {
	switch kind := operation.Kind.(type) {
	case *wire.Operation_Write:
		if len(kind.Write.GetMutations()) == 0 {
			return "", errors.New("the write is empty")
		}
		return limits.Home(kind.Write.Mutations[0].Key)
	case *wire.Operation_Acquire:
		return limits.Home(kind.Acquire.GetKey())
	case *wire.Operation_Cancel:
		return limits.Home(kind.Cancel.GetKey())
	case *wire.Operation_Answered:
		return limits.Home(kind.Answered.GetKey())
	case *wire.Operation_Release:
		return limits.Home(kind.Release.GetKey())
	case *wire.Operation_Revoke:
		return limits.Home(kind.Revoke.GetKey())
	case *wire.Operation_Revert:
		return limits.Home(kind.Revert.GetHome() + "/-")
	case *wire.Operation_AliasSteps:
		return limits.Home(kind.AliasSteps.GetHome() + "/-")
	case *wire.Operation_AmendHosts:
		return kind.AmendHosts.GetHome(), nil
	case *wire.Operation_Follow:
		return limits.Home(kind.Follow + "/-")
	}
	return operation.GetAttach().GetHome(), nil
}

func (s *State) dispatch(operation *wire.Operation, h *home) *wire.Result {
	switch kind := operation.Kind.(type) {
	case *wire.Operation_Write:
		return s.write(operation, h, kind.Write.Mutations)
	case *wire.Operation_Acquire:
		return s.acquire(operation, h, kind.Acquire)
	case *wire.Operation_Cancel:
		return s.cancel(operation, h, kind.Cancel)
	case *wire.Operation_Answered:
		return s.answered(SessionID(operation.Session), kind.Answered)
	case *wire.Operation_Release:
		return s.release(operation, kind.Release)
	case *wire.Operation_Revoke:
		return s.revoke(operation, kind.Revoke)
	case *wire.Operation_Revert:
		return s.revert(h, kind.Revert)
	case *wire.Operation_AliasSteps:
		return s.aliasSteps(h, kind.AliasSteps.Steps)
	case *wire.Operation_Attach:
		return s.offer(operation, kind.Attach)
	case *wire.Operation_Detach:
		return s.detach(operation, kind.Detach)
	case *wire.Operation_Drain:
		return s.drain(SessionID(operation.Session), kind.Drain)
	case *wire.Operation_AmendHosts:
		return s.amendHosts(h, kind.AmendHosts)
	case *wire.Operation_Rebalance:
		return s.rebalance(kind.Rebalance)
	case *wire.Operation_RetirePool:
		return s.retirePool(kind.RetirePool)
	case *wire.Operation_Follow:
		h.Followed = true
		return &wire.Result{Count: h.Revision}
	case *wire.Operation_CopyDrains:
		return s.copyDrains(kind.CopyDrains)
	case *wire.Operation_RaiseFences:
		if Fence(kind.RaiseFences.GetFloor()) > MaxFence-1<<GenerationShift+1 {
			return failure(wire.Code_INVALID, "the floor leaves no room for fences below 2^53")
		}
		s.saved.Fence = max(s.saved.Fence, kind.RaiseFences.GetFloor())
		return &wire.Result{Count: s.saved.Fence}
	}
	return failure(wire.Code_INVALID, "unknown operation")
}

// complete adds to a result what receipts leave out: the value that comes with a grant, the
// places in a home's queues, withdrawn grants, changed aliases, the keys of a full quota, and the homes that a drain has counted.
func (s *State) complete(operation *wire.Operation, result *wire.Result) *wire.Result {
	if c, home := s.sessions[SessionID(operation.Session)], operation.GetAttach().GetHome(); c != nil && home != "" {
		result.Waiting = c.waitingIn(home)
	}
	if result.Attachment != 0 {
		if c := s.sessions[SessionID(operation.Session)]; c != nil && c.Attachment == result.Attachment {
			result.Overreaching = c.Overreaching
			result.Openings = c.Openings
			if result.Withdrawn, result.Barrier = c.withdrawnGrants(), c.Barrier; result.Withdrawn != nil {
				result.TtlMs = c.Controller.TtlMs
			}
		}
	}
	if drain := operation.GetDrain(); drain.GetController()+drain.GetSite() != "" && result.Code == wire.Code_OK && s.has(lastingDrains) {
		s.countDrained(drain, result)
	}
	if operation.GetRevert() != nil && s.RevertWaits != nil {
		result.RevertWaits = s.RevertWaits()
	}
	if operation.GetRetirePool() != nil {
		result.Homes = s.movedHomes()
	}
	if acquire := operation.GetAcquire(); acquire != nil && result.Code == wire.Code_OVER_QUOTA {
		result.QuotaKeys = s.refusedKeys(acquire)
	}
	if result.Code == wire.Code_OK || result.Code == wire.Code_QUEUED {
		result = s.withListings(operation, result)
	}
	if result.Grant == nil {
		return result
	}
	r := s.records.find(operation.GetAcquire().GetKey())
	if r == nil || !r.held() || r.withdrawn || r.fence != Fence(result.Grant.Fence) {
		return failure(wire.Code_UNKNOWN, "the lease that this request was granted has ended or is moving")
	}
	result.Grant = s.describeGrant(r)
	return result
}
