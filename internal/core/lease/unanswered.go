package lease

import (
	"maps"
	"slices"
	"strings"

	"example.com/kestrel/internal/wire"
)

// The caller of an unnumbered acquire cannot cancel it, and the node that could may die. So its grant
// is unanswered until that node says that it has passed it on. If the session is opened again first,
// nobody knows whether the caller has it. It is then withdrawn: the session is told that the lease has
// ended, and keeps the record from others until its new node, once every earlier permit has run out, cancels the acquire.

// noteOpening withdraws the unanswered grants of a session's earlier openings.
func (s *State) noteOpening(c *session, operation *wire.Operation) {
	if operation.Opening == 0 {
		return
	}
	if operation.Opening != c.Opening && operation.Renewal < c.OpenedAt {
		return
	}
	// An opening's first operation may come before its first renewal, and then dates nothing.
	if operation.Opening != c.Opening || c.OpenedAt == 0 && operation.Renewal > 0 {
		c.Opening, c.OpenedAt = operation.Opening, operation.Renewal
		s.unsaved.session(c.id)
	}
	for _, r := range inKeyOrder(c.unanswered) {
		if r.unanswered != c.Opening {
			s.withdraw(r)
		}
	}
}

// withdraw tells a record's owner that its lease is over.
func (s *State) withdraw(r *record) {
	if !r.withdrawn {
		s.reindex(r, func() { r.withdrawn = true })
		s.revoked(r.owner.session, r)
	}
}

// endWithdrawn ends a withdrawn lease that has no acquire to undo.
func (s *State) endWithdrawn(id SessionID, cancel *wire.Cancel) *wire.Result {
	if r := s.records.find(cancel.Key); r != nil && r.held() && r.withdrawn && r.owner.id == id && r.fence == Fence(cancel.Fence) {
		s.giveUp([]*record{r})
	}
	return &wire.Result{}
}

// left reports whether an operation comes from an opening that the session has since replaced. One from
// before its opening's first renewal cannot be dated.
func (c *session) left(operation *wire.Operation) bool {
	return operation.Opening != c.Opening && operation.Renewal != 0
}

func (s *State) answered(id SessionID, answered *wire.Answered) *wire.Result {
	if r := s.records.find(answered.Key); r != nil && r.owner == (claim{s.sessions[id], answered.Acquire}) {
		s.confirm(r)
	}
	return &wire.Result{}
}

// confirm notes that a record's owner has had its grant, unless it is too late for that.
func (s *State) confirm(r *record) {
	if r.unanswered != 0 && !r.withdrawn {
		s.reindex(r, func() { r.edit().unanswered = 0 })
	}
}

// withdrawnGrants names an acquire only if its caller may never have heard of the grant, so that it is to be
// undone. Any other lease just ends, and its record keeps its pool and label.
func (c *session) withdrawnGrants() (grants []*wire.Grant) {
	for _, r := range inKeyOrder(c.unanswered) {
		if !r.withdrawn {
			continue
		}
		grant := &wire.Grant{Key: r.key, Fence: uint64(r.fence)}
		if r.unanswered != 0 {
			grant.Acquire = r.owner.acquire
		}
		grants = append(grants, grant)
	}
	return grants
}

func inKeyOrder(records map[*record]struct{}) []*record {
	if len(records) == 0 {
		return nil
	}
	return slices.SortedFunc(maps.Keys(records), func(a, b *record) int { return strings.Compare(a.key, b.key) })
}
