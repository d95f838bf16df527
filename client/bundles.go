package client

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/shared/limits"
)

// bundleName is a label within its home.
type bundleName struct{ home, label string }

// CreateBundle is like [Session.Create] for several records of one home, all or none, within the
// limits of a batch. It returns their leases in the order of their keys.
func (s *Session) CreateBundle(ctx context.Context, label string, values map[string][]byte, options ...AcquireOption) ([]*Lease, error) {
	keys := slices.Sorted(maps.Keys(values))
	if label == "" || len(keys) == 0 {
		return nil, failf(ErrInvalid, "a bundle needs a label and at least one record")
	}
	wanted := terms{create: &kestrelv1.Creation{Value: values[keys[0]]}}.with(options)
	wanted.bundle = label
	for _, key := range keys[1:] {
		wanted.create.Mates = append(wanted.create.Mates, &kestrelv1.Creation_Mate{Key: key, Value: values[key]})
	}
	first, err := s.acquire(ctx, keys[0], wanted)
	if err != nil {
		return nil, err
	}
	// Records that were pushed with the same label may have come in one piece with these.
	leases := slices.DeleteFunc(append([]*Lease{first}, first.companions...), func(l *Lease) bool {
		_, wanted := values[l.key]
		return !wanted
	})
	if len(leases) < len(keys) {
		s.mu.Lock()
		defer s.unlock()
		for _, l := range leases {
			l.recallDue = true
		}
		for _, l := range leases {
			l.recall()
		}
		return nil, failf(ErrUnknown, "bundle %q was created, but some of its leases ended before they had come", label)
	}
	slices.SortFunc(leases, byKey)
	return leases, nil
}

func byKey(a, b *Lease) int { return strings.Compare(a.key, b.key) }

// Mates returns the session's leases of this one's bundle, itself included, in the order of their
// keys. A bundle that comes from another owner is whole before its first event or Work, and
// one that is recalled stays whole until the last Work on it has returned.
func (l *Lease) Mates() []*Lease {
	l.session.mu.Lock()
	defer l.session.unlock()
	mates := append(l.others(), l)
	slices.SortFunc(mates, byKey)
	return mates
}

func (l *Lease) bundleName() bundleName { return bundleName{limits.HomeOf(l.key), l.bundle} }

// others lists the rest of the bundle that the controller holds.
func (l *Lease) others() (others []*Lease) {
	for _, mate := range l.session.bundles[l.bundleName()] {
		if mate != l && mate.claim == nil && mate.ended == nil {
			others = append(others, mate)
		}
	}
	return others
}

// releaseRecalled gives up the recalled leases of a bundle once the controller has finished with them
// all. Until then its work on one of them may write to the others.
func (l *Lease) releaseRecalled() {
	if !l.recalled {
		return
	}
	if l.line == nil {
		l.leaveBundle()
	}
	lot := []*Lease{l}
	if l.bundle != "" {
		lot = l.session.bundles[l.bundleName()]
	}
	held := func(mate *Lease) bool { return mate.claim == nil && mate.ended == nil }
	if slices.ContainsFunc(lot, func(mate *Lease) bool {
		return mate.finishing() || held(mate) && !mate.recalled && mate.recallDue
	}) {
		return
	}
	for _, mate := range lot {
		if held(mate) && mate.recalled {
			mate.leaveToPool()
		}
	}
}

// finishing reports whether the controller is still dealing with the lease's recall. That may outlast
// the lease: it can delete this record, or try to, and then write to the mates.
func (l *Lease) finishing() bool {
	return l.recalled && (l.working || l.recallUnseen || l.lingering > 0)
}

func (l *Lease) enterBundle() {
	if s := l.session; l.bundle != "" {
		s.bundles[l.bundleName()] = append(s.bundles[l.bundleName()], l)
	}
}

// leaveBundle is for a lease that is dropped. One that is finishing stays until [Lease.releaseRecalled].
func (l *Lease) leaveBundle() {
	s, name := l.session, l.bundleName()
	if l.bundle == "" || l.finishing() {
		return
	}
	if s.bundles[name] = slices.DeleteFunc(s.bundles[name], func(mate *Lease) bool { return mate == l }); len(s.bundles[name]) == 0 {
		delete(s.bundles, name)
	}
}

// streamed takes a grant from a cell's stream, and holds it back until the rest of its bundle has come.
func (s *Session) streamed(a *attachment, grant *kestrelv1.Grant) {
	if len(a.lot) > 0 && (a.lot[0].Bundle != grant.GetBundle() || limits.HomeOf(a.lot[0].Key) != limits.HomeOf(grant.Key)) {
		s.takeLot(a)
	}
	if grant.GetBundle() == "" {
		s.granted(a, grant)
		return
	}
	if a.lot = append(a.lot, grant); !grant.BundleFollows {
		s.takeLot(a)
	}
}

// takeLot takes the grants of one bundle that were held back. Those that come with the answer to an
// acquire are believed only if that is, since its cancel would end them all.
func (s *Session) takeLot(a *attachment) {
	lot, told := a.lot, len(s.events)
	if lot == nil {
		return
	}
	a.lot = nil
	askers := map[uint64]*claim{}
	for _, grant := range lot {
		if c := s.awaiting(grant.Key, grant.RequestId); c != nil {
			askers[c.id] = c
		}
		if l := s.leases[grant.Key]; l != nil && grant.Recalled && l.fence == Fence(grant.Fence) {
			l.recallDue = true
		}
	}
	unwanted := func(grant *kestrelv1.Grant) bool { return s.isNew(grant) && !s.wants(grant, askers[grant.RequestId]) }
	if slices.ContainsFunc(lot, unwanted) {
		s.refuseLot(a, lot, askers)
		return
	}
	for _, c := range askers {
		c.lot = slices.DeleteFunc(slices.Clone(lot), func(grant *kestrelv1.Grant) bool { return !s.isNew(grant) })
	}
	var answers, rest []*kestrelv1.Grant
	var last *claim
	for _, grant := range lot {
		if c := askers[grant.RequestId]; c != nil && c.key == grant.Key {
			answers, last = append(answers, grant), c
		} else {
			rest = append(rest, grant)
		}
	}
	for _, grant := range rest {
		// An answer stays hidden until the cell has confirmed a renewal, and so must what is pushed with it.
		s.take(a, grant, cmp.Or(askers[grant.RequestId], last))
	}
	if last != nil && len(lot) > 1 {
		last.whole = true
	}
	for _, grant := range answers {
		s.take(a, grant, askers[grant.RequestId])
	}
	if len(answers) == 0 {
		s.markWhole(told)
	}
}

// refuseLot gives back all that is new in a lot, since the controller could have only part of it.
func (s *Session) refuseLot(a *attachment, lot []*kestrelv1.Grant, askers map[uint64]*claim) {
	for _, c := range askers {
		c.restart()
	}
	var unwanted []*kestrelv1.Grant
	for _, grant := range lot {
		if !s.isNew(grant) {
			s.take(a, grant, nil)
			continue
		}
		if l := s.leases[grant.Key]; l != nil {
			l.drop()
		}
		unwanted = append(unwanted, grant)
	}
	s.refuse(unwanted...)
}

// abandonLot gives up what came in one piece with a failed claim's lease. The cancel has the cell
// recall it too, but work could begin on it before that is heard.
func (c *claim) abandonLot() {
	var rest []*Lease
	for _, grant := range c.lot {
		switch l := c.session.leases[grant.Key]; {
		case l == nil || l.fence != Fence(grant.Fence):
		case l.claim != nil:
			l.drop()
		default:
			l.recallDue, rest = true, append(rest, l)
		}
	}
	for _, l := range rest {
		l.recall()
	}
}

// markWhole flags the last grant among the events that follow so many.
func (s *Session) markWhole(earlier int) {
	for i := len(s.events) - 1; i >= earlier; i-- {
		if s.events[i].Kind == Granted {
			s.events[i].Whole = true
			return
		}
	}
}
