package lease

import (
	"slices"

	"example.com/kestrel/internal/wire"
)

// This file keeps a record's list of provisional grants. provisional.go has the rule that uses it.

// mostPending bounds the list. When it is full, the oldest grant hands what it overwrote to the later ones, as if it were rejected.
const mostPending = 8

// parts is a set of the things that a grant may overwrite.
type parts uint8

const (
	poolPart parts = 1 << iota
	// lotPart is the lot that a record of a bundle was in.
	lotPart
	labelPart
	originPart

	// A lot that was granted in one step keeps or loses its sharedParts as one. Each acquire decides about its record's ownParts.
	sharedParts = poolPart | lotPart
	ownParts    = labelPart | originPart
	allParts    = sharedParts | ownParts
)

// partsOf is what a grant would still put back.
func partsOf(g *wire.Provisional) (found parts) {
	for i, has := range [...]bool{g.Pool != nil, g.LastOwner != nil, g.Bundle != nil, g.Origin != nil} {
		if has {
			found |= 1 << i
		}
	}
	return found
}

func copyParts(to, from *wire.Provisional, which parts) {
	if which&poolPart != 0 {
		to.Pool = from.Pool
	}
	if which&lotPart != 0 {
		to.LastOwner = from.LastOwner
	}
	if which&labelPart != 0 {
		to.Bundle = from.Bundle
	}
	if which&originPart != 0 {
		to.Origin, to.Acquired = from.Origin, from.Acquired
	}
}

func dropParts(g *wire.Provisional, which parts) { copyParts(g, &wire.Provisional{}, which) }

// acceptParts makes some of what one grant of a list has done final. What earlier ones did to those parts no longer matters.
func acceptParts(grants []*wire.Provisional, i int, which parts) {
	which &= partsOf(grants[i])
	for _, g := range grants[:i+1] {
		dropParts(g, which)
	}
}

// unwind takes some parts out of one grant of a list. A later grant that has overwritten a part again
// is given it, to put back in its turn. The result has the rest, which are for the record itself.
func unwind(grants []*wire.Provisional, i int, which parts) *wire.Provisional {
	g, left := grants[i], &wire.Provisional{}
	rest := which & partsOf(g)
	for _, later := range grants[i+1:] {
		copyParts(later, g, rest&partsOf(later))
		rest &^= partsOf(later)
	}
	copyParts(left, g, rest)
	dropParts(g, which)
	return left
}

// hasPending reports whether a record has anything to accept or to put back.
func (r *record) hasPending() bool { return r.provisional || r.pending != nil }

// copyPending returns a record's list, to be changed and given to setPending.
func (r *record) copyPending() *wire.Pending {
	switch {
	case r.pending != nil:
		return detached(r.pending)
	case r.provisional:
		free := &wire.Provisional{
			Acquire: r.originAcquire(), Current: r.owner.acquire != 0,
			Pool: new(""), LastOwner: new(uint64(0)), Bundle: new(""), Origin: new(""),
		}
		return &wire.Pending{Grants: []*wire.Provisional{free}}
	}
	return &wire.Pending{}
}

// setPending leaves out the grants that have nothing left to put back. The usual list, an acquire of a free record, takes one bit.
func (s *State) setPending(r *record, p *wire.Pending) {
	p.Grants = slices.DeleteFunc(p.Grants, func(g *wire.Provisional) bool { return partsOf(g) == 0 })
	for len(p.Grants) > mostPending {
		unwind(p.Grants, 0, allParts)
		p.Grants = p.Grants[1:]
	}
	r.provisional = p.Rejoins == nil && len(p.Grants) == 1 && r.wasFree(p.Grants[0])
	if r.provisional || p.Rejoins == nil && len(p.Grants) == 0 {
		p = nil
	}
	if s.unsaved.record(r); p != nil || r.pending != nil {
		s.reindex(r, func() { r.edit().pending = p })
	}
}

// wasFree reports whether copyPending could make a grant up again, or one that puts back the same.
func (r *record) wasFree(g *wire.Provisional) bool {
	if g.Acquire == 0 || g.Acquire != r.originAcquire() || g.Current != (r.owner.acquire != 0) {
		return false
	}
	if g.Unheard || g.FirstFence != 0 || g.TakenFrom != 0 || g.GetLastOwner() != 0 {
		return false
	}
	wasEmpty := func(was *string, now string) bool { return was == nil && now == "" || was != nil && *was == "" }
	return wasEmpty(g.Pool, r.pool) && wasEmpty(g.Bundle, r.bundle) && g.Origin != nil && *g.Origin == ""
}

// amendPending changes a record's list.
func (s *State) amendPending(r *record, change func(*wire.Pending)) {
	p := r.copyPending()
	change(p)
	s.setPending(r, p)
}

// currentOf finds in a list the grant of the record's present lease, or of the one that it is still leaving. It is the last.
func currentOf(p *wire.Pending) *wire.Provisional {
	if grants := p.GetGrants(); len(grants) > 0 && grants[len(grants)-1].Current {
		return grants[len(grants)-1]
	}
	return nil
}

// ofStep is the place in a list of the grant that was made in one step with another, or -1.
func ofStep(p *wire.Pending, g *wire.Provisional) int {
	if g.FirstFence == 0 {
		return -1
	}
	return slices.IndexFunc(p.GetGrants(), func(other *wire.Provisional) bool { return other.FirstFence == g.FirstFence })
}

// cameIn reports whether a record's last lease began in the same step as a grant.
func (r *record) cameIn(g *wire.Provisional) bool {
	return g.FirstFence <= uint64(r.fence) && uint64(r.fence) <= g.LastFence
}

// isUnheard reports whether the cell waits for word that a record's owner has heard of its grant.
func (r *record) isUnheard() bool { return r.unheard != nil || currentOf(r.pending).GetUnheard() }

// handedBy is the session whose handoff is decided anew if the record's owner never hears of it, or zero.
func (r *record) handedBy() SessionID {
	if g := currentOf(r.pending); g.GetUnheard() {
		return SessionID(g.HandedBy)
	}
	return SessionID(r.unheard.GetHandedBy())
}

// commit makes all that any grant has done to a record final. If it has a list, that is done inside reindex.
func (r *record) commit() {
	if r.provisional = false; r.before != nil || r.pending != nil {
		r.edit().before, r.edit().pending = nil, nil
	}
}
