package lease

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

// An export page ends after about this many bytes, which leaves room for one more full record in
// a command.
const exportPageBytes = 2 << 20

// move applies one step of a move. Epochs make the steps safe to repeat and to delay: each attempt
// to move a home has its own, and the new cell decides it once, by the last page or by a refusal.
func (s *State) move(step *wire.MoveStep) *wire.Result {
	if refusal := checkHomeName(step.GetHome()); refusal != nil {
		return refusal
	}
	h := s.homes[step.Home]
	frozen := h != nil && h.Phase == wire.HomeState_FROZEN && h.Epoch == step.Epoch
	result := &wire.Result{}
	switch step.Step {
	case wire.MoveStep_FREEZE:
		if h != nil && h.serving() && step.Epoch == h.Epoch+1 && step.Target != 0 {
			s.freeze(h, detached(step))
		} else if h == nil || h.Epoch != step.Epoch || h.Target != step.Target {
			result = failure(wire.Code_WRONG_CELL, "the cell does not serve home %q at epoch %d", step.Home, step.Epoch-1)
		}
	case wire.MoveStep_INSTALL:
		result = s.install(h, step)
	case wire.MoveStep_RESTORE:
		result = s.beginRestore(h, step)
	case wire.MoveStep_REFUSE:
		result = s.refuse(h, step)
	case wire.MoveStep_BAR:
		result = s.bar(step)
	case wire.MoveStep_STAGE, wire.MoveStep_UNSTAGE:
		if !s.has(stagedMoves) {
			return failure(wire.Code_INVALID, "unknown step")
		}
		result = s.stage(h, step)
	case wire.MoveStep_FINISH:
		// The step is repeated until the home has no records. Those that are left are never served.
		if frozen || h != nil && h.Phase == wire.HomeState_MOVED && h.Epoch == step.Epoch {
			s.purge(h, stepRecords)
			h.Phase = wire.HomeState_MOVED
		}
	case wire.MoveStep_THAW:
		if frozen && h.bars(step.Epoch) {
			result = barred(h)
		} else if frozen {
			silent := s.silentClaimants(h)
			s.serve(h)
			s.spend(h, silent)
		}
	default:
		return failure(wire.Code_INVALID, "unknown step")
	}
	if h = s.homes[step.Home]; h != nil {
		result.Home = proto.CloneOf(h.HomeState)
	}
	return result
}

// freeze parks every claim on the home's records, so that nothing changes them until it is served
// again, and tells their sessions.
func (s *State) freeze(h *home, step *wire.MoveStep) {
	told := map[*session]bool{}
	park := func(c claim) *wire.Claim {
		if c.session == nil {
			return nil
		}
		if !told[c.session] && !s.has(sessionsFollowHomes) {
			told[c.session] = true
			s.notify(c.session, &wire.Grant{Kind: wire.Grant_MOVING, Key: h.Name})
		}
		return &wire.Claim{Session: uint64(c.id), Acquire: c.acquire, Controller: c.Controller, Identity: c.Identity}
	}
	records := s.recordsOf(h, maxRecords)
	if s.has(bundleLots) {
		// To settle one record may change its whole bundle, so none is parked yet.
		for _, r := range records {
			s.settle(r)
		}
		s.tellLabels()
	}
	if s.has(sessionsFollowHomes) {
		s.tellMoving(h, step.Epoch, records)
	}
	for _, r := range records {
		s.settle(r)
		s.reindex(r, func() {
			owner, queue := park(r.owner), []*wire.Claim(nil)
			for _, waiter := range r.queue {
				place := park(waiter.claim)
				place.Bundle, place.Existing, place.Recall, place.Heir = waiter.bundle, waiter.existing, waiter.recall, waiter.heir
				place.SharesLease = waiter.sharesLease
				queue = append(queue, place)
			}
			r.owner, r.edit().queue = claim{}, nil
			r.park(owner, queue)
		})
		s.records.share()
	}
	h.Phase, h.Epoch, h.Target, h.TargetVoters = wire.HomeState_FROZEN, step.Epoch, step.Target, step.TargetVoters
	s.changed[homeTopic(h.Name)] = struct{}{}
}

// serve brings parked claims to life. Their sessions start a new round here, and get a permit: a
// controller may still believe in a lease on the word of the cell that froze it. After a thaw that
// cell is this one, so a session that stayed attached needs none. Nor does one that only waits
// in this home and holds records of another, which a new permit would keep from their heirs.
func (s *State) serve(h *home) {
	thawing := h.Phase == wire.HomeState_FROZEN
	revive := func(parked *wire.Claim, owns bool) claim {
		if parked == nil || checkController(SessionID(parked.Session), parked.Controller) != nil {
			return claim{}
		}
		c := s.sessions[SessionID(parked.Session)]
		stayed := c != nil && (thawing || !owns && c.held > 0 && s.has(sessionsFollowHomes))
		if c == nil {
			c = s.admit(SessionID(parked.Session), parked.Controller, parked.Identity)
			s.adopt(c, h, true)
		}
		if !stayed {
			s.adopt(c, h, false)
			c.Round = s.index
		}
		s.unsaved.session(c.id)
		return claim{c, parked.Acquire}
	}
	records := s.recordsOf(h, maxRecords)
	if len(h.bundles) > 0 && s.has(bundleLots) {
		// A stream has a bundle's grants next to each other.
		slices.SortStableFunc(records, func(a, b *record) int { return strings.Compare(a.bundle, b.bundle) })
	}
	for _, r := range records {
		s.reindex(r, func() {
			owner, queue := r.unpark()
			r.owner = revive(owner, true)
			for _, waiter := range queue {
				if adopted := revive(waiter, false); adopted.session != nil {
					r.edit().queue = append(r.edit().queue, savedWaiter(adopted, waiter))
				}
			}
			if r.orphan = r.owner.session == nil && r.pool != "" && !r.gathering; r.owner.session != nil {
				r.position, r.quiet, r.repeated = s.nextPosition(r.owner.session, true), false, true
				if r.inherited && s.has(sessionsFollowHomes) && r.owner.Capacity < math.MaxUint32 {
					r.owner.Capacity++
				}
			}
		})
		if !r.held() {
			s.adoptGrantsOf([]*record{r})
		}
		// A deal decides about a bundle that is contested.
		if dealt := s.has(dealtLots) && r.orphan && r.bundle != ""; !r.held() && !r.gathering && awaited(r) && !dealt {
			s.vacate(r, true)
		}
		s.records.share()
	}
	s.adoptGrantsOf(records)
	if s.has(confinedSessions) {
		// A certificate may have changed while its claims were parked.
		for _, r := range records {
			s.confine(r)
		}
	}
	h.Phase, h.Target, h.TargetVoters, h.Installed, h.Horizon = wire.HomeState_SERVING, 0, nil, "", s.index
	h.Restoring, h.Stage = false, 0
}

func (s *State) purge(h *home, most int) {
	for _, r := range s.recordsOf(h, most) {
		s.remove(r)
	}
	for _, entry := range s.voidedIn(h) {
		s.takeVoided(nameOf(entry))
	}
	s.replaceHosts(h, nil)
	s.events.forget(h)
	h.Installed, h.Stage = "", 0
}

// begin readies a home for an epoch that the cell has not heard of, or returns nil if it serves
// the home. A frozen home may be dropped: a later epoch exists only if that move succeeded.
func (s *State) begin(h *home, step *wire.MoveStep) *home {
	if h == nil {
		h = s.newHome(&wire.HomeState{Name: strings.Clone(step.Home)})
	} else if h.serving() {
		return nil
	}
	if !h.hasStage(step.Page) {
		s.purge(h, maxRecords)
	}
	h.Phase, h.Epoch, h.Target, h.TargetVoters, h.Restoring = wire.HomeState_INSTALLING, step.Epoch, 0, nil, false
	return h
}

func checkPage(step *wire.MoveStep) *wire.Result {
	page := step.Page
	if page == nil || Fence(page.Fence) > MaxFence {
		return failure(wire.Code_INVALID, "the step has no valid page")
	}
	for i, saved := range page.Records {
		name, err := limits.Home(saved.Key)
		if err != nil || name != step.Home || saved.Key <= page.After || i > 0 && saved.Key <= page.Records[i-1].Key ||
			saved.Fence > page.Fence || page.Next != "" && saved.Key > page.Next {
			return failure(wire.Code_INVALID, "record %q does not belong in this page", saved.Key)
		}
	}
	return nil
}

func (s *State) install(h *home, step *wire.MoveStep) *wire.Result {
	if refusal := checkPage(step); refusal != nil {
		return refusal
	}
	page := step.Page
	if h.bars(step.Epoch) && !h.serving() {
		return barred(h)
	}
	if page.Restore && (h == nil || h.Source != page.Source || step.Epoch > h.Epoch) {
		return failure(wire.Code_INVALID, "the home is not being restored from this backup")
	}
	if (h == nil || step.Epoch > h.Epoch) && page.After == "" {
		if h = s.begin(h, step); h == nil {
			return failure(wire.Code_INVALID, "the cell already serves home %q", step.Home)
		}
	}
	switch {
	case h == nil || step.Epoch > h.Epoch || step.Epoch == h.Epoch && h.Phase == wire.HomeState_INSTALLING && page.After > h.Installed:
		return &wire.Result{Code: wire.Code_EARLY}
	case step.Epoch == h.Epoch && h.serving():
		// The last page may have been long on its way. A repeat says for how long.
		s.spend(h, page.Silent)
		return &wire.Result{}
	case page.Restore != h.Restoring || step.Epoch != h.Epoch || h.Phase != wire.HomeState_INSTALLING || page.After != h.Installed:
		return &wire.Result{}
	}
	if refusal := s.refusePage(); refusal != nil && len(page.Records) > 0 {
		return refusal
	}
	staged, refusal := s.takeStaged(h, page)
	if refusal != nil {
		return refusal
	}
	copies := pageCopies{names: map[string]string{}, sessions: map[uint64]*wire.Claim{}}
	for _, saved := range page.Records {
		var r *record
		if saved.Staged {
			r, staged = staged[0], staged[1:]
			s.unsaved.record(r)
		} else {
			r = s.createFrom(h, saved)
		}
		saved.Pool, saved.Origin, saved.Owner = copies.name(saved.Pool), copies.name(saved.Origin), copies.claim(saved.Owner)
		for i, waiter := range saved.Queue {
			saved.Queue[i] = copies.claim(waiter)
			saved.Queue[i].Heir = waiter.Heir && s.has(movedHeirs)
		}
		s.restore(r, saved)
		s.records.share()
	}
	for _, id := range page.Cancelled {
		s.keepReceipt(id, cancelledIn(h))
	}
	s.installVoided(h, page.Voided)
	s.saved.Fence, h.Installed = max(s.saved.Fence, page.Fence), strings.Clone(page.Next)
	h.VoidedTicket = max(h.VoidedTicket, page.VoidedTicket)
	if page.Restore {
		s.aliasNews.alarm = s.index
	} else {
		h.Revision, h.Source = page.Revision, page.Source
	}
	if page.Next == "" {
		s.replaceHosts(h, page.Hosts)
		h.arriveFrom(page.Stays)
		for _, moved := range page.Sessions {
			s.welcome(h, moved)
		}
		s.serve(h)
		s.spend(h, page.Silent)
	}
	return &wire.Result{}
}

// createFrom adds a page's record, with its value and nothing else.
func (s *State) createFrom(h *home, saved *wire.SavedRecord) *record {
	r := s.create(h, saved.Key)
	if s.unsaved.record(r); saved.Version > 0 {
		s.setValue(r, saved.Value)
	}
	return r
}

// pageCopies detaches from a page's log entry what its records have in common, once for all of them.
type pageCopies struct {
	names    map[string]string
	sessions map[uint64]*wire.Claim
}

func (p pageCopies) name(name string) string {
	copied, known := p.names[name]
	if !known {
		copied = strings.Clone(name)
		p.names[copied] = copied
	}
	return copied
}

// claim relies on a frozen home's claims of one session all describing it alike.
func (p pageCopies) claim(c *wire.Claim) *wire.Claim {
	if c == nil {
		return nil
	}
	first := p.sessions[c.Session]
	if first == nil {
		first = detached(c)
		p.sessions[c.Session] = first
	}
	return &wire.Claim{
		Session: c.Session, Acquire: c.Acquire, Attachment: c.Attachment, Controller: first.Controller, Identity: first.Identity,
		Bundle: p.name(c.Bundle), Existing: c.Existing, Recall: c.Recall, SharesLease: c.SharesLease,
	}
}

func (s *State) refuse(h *home, step *wire.MoveStep) *wire.Result {
	undecided := h == nil || step.Epoch > h.Epoch || step.Epoch == h.Epoch && h.Phase == wire.HomeState_INSTALLING
	switch {
	case undecided:
		// A cell that serves the home at an earlier epoch can never install this one.
		if h = s.begin(h, step); h != nil {
			h.Phase = wire.HomeState_REFUSED
		}
	case step.Epoch < h.Epoch || h.Phase != wire.HomeState_REFUSED:
		// A later epoch exists only if this one was served, or if the old cell has already thawed
		// and will not act on the answer.
		return &wire.Result{Code: wire.Code_HELD}
	}
	return &wire.Result{}
}

func (s *State) export(query *wire.ExportQuery) *wire.Answer {
	h := s.homes[query.GetHome()]
	if h == nil || !h.serving() && h.Phase != wire.HomeState_FROZEN {
		return s.wrongCell(query.GetHome())
	}
	page := &wire.ExportPage{After: query.After, Fence: s.saved.Fence, Revision: h.Revision, Source: h.Source, VoidedTicket: h.VoidedTicket}
	staged := newStamps(query.Staged)
	values := runReader{State: s, wants: func(_, r *record) bool { return r.home == h && !staged.has(r) }}
	size, most := 0, min(cmp.Or(int(query.PageBytes), exportPageBytes), exportPageBytes)
	s.ascend(h.Name+"/", query.After, func(r *record) bool {
		if size >= most {
			page.Next = page.Records[len(page.Records)-1].Key
			return false
		}
		saved := r.save()
		if saved.Key, saved.Staged = r.key, staged.has(r); !saved.Staged {
			saved.Value = values.read(r, most-size)
		}
		page.Records = append(page.Records, saved)
		size += saved.SizeVT()
		return true
	})
	if page.Next == "" && !h.serving() {
		page.Cancelled, page.Voided = s.receipts.matching(cancelledIn(h)), s.voidedIn(h)
		page.Sessions, page.Silent = s.movedSessions(h), s.silentClaimants(h)
		page.Hosts, page.Stays = h.hosts.export(h.Name), s.staysOnLeaving(h)
		if len(page.Records) > 0 && page.SizeVT() > size+exportPageBytes/2 {
			// So much needs a page of its own.
			page.Next, page.Cancelled, page.Voided, page.Sessions, page.Silent = page.Records[len(page.Records)-1].Key, nil, nil, nil, nil
			page.Hosts, page.Stays = nil, nil
		}
	}
	return &wire.Answer{Page: page, Home: h.HomeState}
}
