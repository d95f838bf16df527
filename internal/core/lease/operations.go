package lease

import (
	"errors"
	"slices"

	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

// execute applies an operation unless it has been applied before.
func (s *State) execute(operation *wire.Operation) *wire.Result {
	if result := s.receipts.find(operation.Id); result != nil {
		// The cancel may have found no receipt only because the acquire's had been dropped.
		if result.Code == wire.Code_CANCELLED && operation.Since < s.saved.Horizon {
			return &wire.Result{Code: wire.Code_TOO_OLD}
		}
		// Only the first attempt knows when it was sent.
		result.Fresh = false
		return result
	}
	// The steps of a move and the founding of a home guard themselves against repeats.
	switch kind := operation.Kind.(type) {
	case *wire.Operation_Move:
		return s.move(kind.Move)
	case *wire.Operation_AddHome:
		s.saved.Fence = max(s.saved.Fence, min(kind.AddHome.GetFloor(), uint64(MaxFence)))
		return s.addHome(kind.AddHome.GetHome())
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
	if result.Code != wire.Code_EARLY && result.Code != wire.Code_TOO_OLD {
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
	case *wire.Operation_Release:
		return limits.Home(kind.Release.GetKey())
	case *wire.Operation_Revoke:
		return limits.Home(kind.Revoke.GetKey())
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
		return s.cancel(SessionID(operation.Session), h, kind.Cancel)
	case *wire.Operation_Release:
		return s.release(operation, kind.Release)
	case *wire.Operation_Revoke:
		return s.revoke(operation, kind.Revoke)
	case *wire.Operation_Attach:
		c, result := s.attach(operation, kind.Attach.GetController())
		if c != nil && kind.Attach.Capacity != nil {
			c.Capacity = *kind.Attach.Capacity
			s.unsaved.session(c.id)
		}
		if c != nil {
			result.Count = uint64(c.inherited)
		}
		return result
	case *wire.Operation_Detach:
		return s.detach(SessionID(operation.Session), kind.Detach)
	case *wire.Operation_Drain:
		return s.drain(SessionID(operation.Session), kind.Drain)
	case *wire.Operation_RaiseFences:
		if Fence(kind.RaiseFences.GetFloor()) > MaxFence-1<<GenerationShift+1 {
			return failure(wire.Code_INVALID, "the floor leaves no room for fences below 2^53")
		}
		s.saved.Fence = max(s.saved.Fence, kind.RaiseFences.GetFloor())
		return &wire.Result{Count: s.saved.Fence}
	}
	return failure(wire.Code_INVALID, "unknown operation")
}

// complete adds to a result what receipts leave out: the value that comes with a grant, and the
// places in a home's queues.
func (s *State) complete(operation *wire.Operation, result *wire.Result) *wire.Result {
	if c, home := s.sessions[SessionID(operation.Session)], operation.GetAttach().GetHome(); c != nil && home != "" {
		result.Waiting = c.waitingIn(home)
	}
	if result.Grant == nil {
		return result
	}
	r := s.records[operation.GetAcquire().GetKey()]
	if r == nil || !r.held() || r.fence != Fence(result.Grant.Fence) {
		return failure(wire.Code_UNKNOWN, "the lease that this request was granted has ended or is moving")
	}
	result.Grant = s.describeGrant(r)
	return result
}

func (s *State) acquire(operation *wire.Operation, h *home, acquire *wire.Acquire) *wire.Result {
	r := s.records[acquire.Key]
	if err := limits.Name("bundle", acquire.Bundle); err != nil {
		return failure(wire.Code_INVALID, "%v", err)
	}
	rebundles := acquire.Bundle != "" && (r == nil || r.bundle != acquire.Bundle)
	if rebundles && len(h.bundles[acquire.Bundle]) >= limits.BundleRecords {
		return failure(wire.Code_FULL, "bundle %q has %d records, which is the limit", acquire.Bundle, limits.BundleRecords)
	}
	if r == nil && len(s.records) >= maxRecords {
		return failure(wire.Code_FULL, "the cell has %d records, which is the limit", maxRecords)
	}
	c, result := s.attach(operation, acquire.Controller)
	if c == nil {
		return result
	}
	if r == nil {
		r = s.create(h, acquire.Key)
	}
	s.settle(r)
	mine := claim{c, operation.Id}
	switch {
	case r.owner == mine:
		result.Grant = &wire.Grant{Fence: uint64(r.fence)}
	case !r.held():
		if rebundles {
			s.setBundle(r, acquire.Bundle)
		}
		s.grant(r, mine, acquired)
		result.Grant = &wire.Grant{Fence: uint64(r.fence)}
	case slices.Contains(r.queue, mine):
		result.Code = wire.Code_QUEUED
	case !acquire.Queue || r.owner.session == c:
		result.Code, result.Owner = wire.Code_HELD, r.owner.name
	case len(r.queue) >= limits.QueueLength:
		result.Code, result.Detail = wire.Code_FULL, "the record's queue is at its limit"
	default:
		s.reindex(r, func() { r.queue = append(r.queue, mine) })
		result.Code, result.Owner = wire.Code_QUEUED, r.owner.name
	}
	return result
}

func (s *State) cancel(id SessionID, h *home, cancel *wire.Cancel) *wire.Result {
	// The receipt stops an acquire that has yet to arrive.
	s.keepReceipt(cancel.Acquire, cancelledIn(h))
	r, cancelled := s.records[cancel.Key], claim{s.sessions[id], cancel.Acquire}
	switch {
	case r == nil || cancelled.session == nil || cancel.Acquire == 0:
	case r.owner == cancelled:
		s.vacate(r, true)
	case slices.Contains(r.queue, cancelled):
		s.reindex(r, func() { r.queue = slices.DeleteFunc(r.queue, func(waiter claim) bool { return waiter == cancelled }) })
	}
	return &wire.Result{}
}

// leased returns the record if the caller holds it under the fence.
func (s *State) leased(operation *wire.Operation, key string, fence uint64) *record {
	if r := s.records[key]; r != nil && r.held() && r.fence == Fence(fence) && r.owner.Identity == operation.Identity {
		return r
	}
	return nil
}

// fenced refuses an operation, unless an attempt that left no receipt here may have applied.
func fenced(operation *wire.Operation, key string, fence uint64) *wire.Result {
	if operation.Retry {
		return failure(wire.Code_UNKNOWN, "fenced")
	}
	return failure(wire.Code_FENCED, "%q is not held by the caller under fence %d", key, fence)
}

func (s *State) release(operation *wire.Operation, release *wire.Release) *wire.Result {
	r := s.leased(operation, release.Key, release.Fence)
	if r == nil {
		return fenced(operation, release.Key, release.Fence)
	}
	owner, result := r.owner.session, &wire.Result{}
	switch successor := s.sessions[r.successor]; {
	case release.To != "":
		result = s.handOff(r, release.To)
	case successor != nil && len(r.queue) == 0 && successor.mayHold(r.key):
		s.grant(r, claim{session: successor}, passed)
	default:
		s.vacate(r, release.ToPool || r.recalled)
	}
	// An owner that did not ask for this would go on believing in its lease.
	if result.Code == wire.Code_OK && owner.id != SessionID(operation.Session) {
		s.notify(owner, &wire.Grant{Kind: wire.Grant_REVOKED, Key: release.Key, Fence: release.Fence})
	}
	return result
}

// handOff passes a record to the newest session of the name: an older one is likely a dead
// predecessor that has not expired yet.
func (s *State) handOff(r *record, name string) *wire.Result {
	var target claim
	for _, c := range s.attached {
		if c.named(name) && c.mayHold(r.key) && (target.session == nil || c.Attachment > target.Attachment) {
			target.session = c
		}
	}
	if target.session == nil {
		return failure(wire.Code_NO_TARGET, "no controller named %q can take %q", name, r.key)
	}
	if i := slices.IndexFunc(r.queue, func(waiter claim) bool { return waiter.session == target.session }); i >= 0 {
		target = r.queue[i]
		s.reindex(r, func() { r.queue = slices.Delete(r.queue, i, i+1) })
	}
	s.grant(r, target, passed)
	return &wire.Result{Owner: target.name}
}

func (s *State) revoke(operation *wire.Operation, revoke *wire.Revoke) *wire.Result {
	r := s.records[revoke.Key]
	switch {
	case operation.Retry:
		// An earlier attempt may have ended one lease, and this one must not end the next.
		return failure(wire.Code_UNKNOWN, "an earlier attempt may have applied")
	case r == nil:
		return failure(wire.Code_NOT_FOUND, "no record %q", revoke.Key)
	case !r.held():
		return &wire.Result{}
	}
	result := &wire.Result{Owner: r.owner.name}
	if revoke.Force {
		s.notify(r.owner.session, &wire.Grant{Kind: wire.Grant_REVOKED, Key: r.key, Fence: uint64(r.fence)})
		s.vacate(r, true)
	} else {
		s.recall(r, 0)
	}
	return result
}

func (s *State) detach(id SessionID, detach *wire.Detach) *wire.Result {
	c := s.sessions[id]
	switch {
	case c == nil || c.Attachment != detach.GetAttachment():
	case detach.IfIdle && (c.records.Len() > 0 || len(c.waits) > 0):
		c.Capacity = 0
		s.unsaved.session(id)
		return &wire.Result{Code: wire.Code_HELD}
	default:
		s.end(c)
	}
	return &wire.Result{}
}

func (s *State) drain(own SessionID, drain *wire.Drain) *wire.Result {
	name, site := drain.GetController(), drain.GetSite()
	result := &wire.Result{}
	for _, c := range s.attached {
		matches := (name == "" || c.named(name)) && (site == "" || c.Controller.Site == site)
		if matches && (name != "" || site != "" || c.id == own) {
			c.Draining = !drain.GetUndo()
			s.unsaved.session(c.id)
			result.Count += uint64(c.records.Len())
		}
	}
	return result
}
