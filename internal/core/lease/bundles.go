package lease

import (
	"slices"
	"strings"

	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

// A label is only unique to whoever chose it. What moves as one is therefore a lot: the records of
// a home with one label that one session holds, or held last.

// lotName tells lots apart, for as long as no record changes.
type lotName struct {
	first  *record
	holder SessionID
	pool   string
}

func (r *record) lotName() lotName {
	if r.owner.session != nil {
		return lotName{first: r.mates()[0], holder: r.owner.id}
	}
	return lotName{r.mates()[0], r.lastOwner, r.pool}
}

func (s *State) setBundle(r *record, bundle string) {
	s.touchLabels(r)
	s.owedLots.remove(r)
	defer s.owedLots.add(r)
	s.sizes.bundles += bundleMemory(bundle) - bundleMemory(r.bundle)
	bundles := r.home.bundles
	if r.bundle != "" {
		bundles[r.bundle] = slices.DeleteFunc(bundles[r.bundle], func(mate *record) bool { return mate == r })
		if len(bundles[r.bundle]) == 0 {
			delete(bundles, r.bundle)
		}
	}
	if r.bundle = ""; bundle == "" {
		return
	}
	// Mates share one copy of their label.
	mates := bundles[bundle]
	if len(mates) > 0 {
		r.bundle = mates[0].bundle
	} else {
		r.bundle = strings.Clone(bundle)
	}
	i, _ := slices.BinarySearchFunc(mates, r.key, func(mate *record, key string) int { return strings.Compare(mate.key, key) })
	bundles[r.bundle] = slices.Insert(mates, i, r)
}

// bundleTakes reports whether a controller may give more records a label. Those that it may not
// hold are another tenant's, and do not count.
func (s *State) bundleTakes(h *home, bundle string, controller *wire.Controller, more int) bool {
	mates := h.bundles[bundle]
	if len(mates)+more > limits.BundleRecords && s.has(tenantPrefixes) {
		mates = matching(mates, func(mate *record) bool { return s.allows(controller, mate.key) })
	}
	return len(mates)+more <= limits.BundleRecords
}

func matching(records []*record, match func(*record) bool) (found []*record) {
	for _, r := range records {
		if match(r) {
			found = append(found, r)
		}
	}
	return found
}

// mates lists the records with r's label, r included, in key order. The list is not a copy.
func (r *record) mates() []*record {
	if r.bundle == "" {
		return []*record{r}
	}
	return r.home.bundles[r.bundle]
}

// heldLot lists what moves with a record that has an owner.
func (s *State) heldLot(r *record) []*record {
	if !s.has(bundleLots) {
		return []*record{r}
	}
	return matching(r.mates(), func(mate *record) bool { return mate.owner.session == r.owner.session })
}

// inheritedLot reports whether a record's lot is held by an heir, which may have added to it.
func (s *State) inheritedLot(r *record, lot []*record) bool {
	return r.inherited || s.has(grownLotsStayInherited) && slices.ContainsFunc(lot, func(mate *record) bool { return mate.inherited })
}

// unownedLot lists what moves with a record that has no owner.
func (r *record) unownedLot() []*record {
	return matching(r.mates(), func(mate *record) bool {
		return mate.owner.session == nil && !mate.gathering && mate.lastOwner == r.lastOwner && mate.pool == r.pool
	})
}

// lotOf lists what moves with any record.
func (s *State) lotOf(r *record) []*record {
	if r.owner.session == nil {
		return r.unownedLot()
	}
	return s.leavingLot(r)
}

// gathered lists the records of r's bundle that a session has given up, and that wait for the rest.
func (r *record) gathered(from SessionID) []*record {
	return matching(r.mates(), func(mate *record) bool { return mate.gathering && mate.lastOwner == from })
}

// giveUp ends the leases of some records of one lot. They pass on now, or with the last one that
// their owner has been asked for.
func (s *State) giveUp(leaving []*record) {
	first := leaving[0]
	if first.bundle == "" || !s.has(bundleLots) {
		s.passOn(leaving)
		return
	}
	from := first.owner.id
	for _, r := range leaving {
		s.reindex(r, func() {
			s.disown(r)
			r.gathering = true
		})
	}
	s.gather(first.mates(), from)
	for _, r := range leaving {
		if r.owner.session == nil {
			s.emit(wire.Event_OWNER, r, nil)
		}
	}
}

// gather passes on what a session has given up of a bundle, unless it has yet to release more.
func (s *State) gather(mates []*record, from SessionID) {
	if slices.ContainsFunc(mates, func(mate *record) bool { return mate.recalled && mate.owner.session != nil && mate.owner.id == from }) {
		return
	}
	if lot := matching(mates, func(mate *record) bool { return mate.gathering && mate.lastOwner == from }); len(lot) > 0 {
		s.passOn(lot)
	}
}

// arrived follows the grants of a lot.
func (s *State) arrived(lot []*record) {
	s.nameStep(lot)
	for _, r := range lot {
		r.together = len(lot) > 1 && r.held() && s.has(bundleLots)
		switch {
		case !s.has(joinersShareLots) || !r.held():
		case !r.inherited && r.owner.inherited > 0:
			s.join(r)
		case r.owner.recalled > 0:
			s.joinRecall(r)
		}
		s.heedRequests(r)
	}
}

// join follows the grant of a record that its owner has asked for or been handed. If that adds it to an inherited lot, it fails back
// with the lot, and does not draw the lot to the heir.
func (s *State) join(r *record) {
	owed := func(mate *record) bool {
		return mate.inherited && mate.origin != "" && mate.owner.session == r.owner.session
	}
	if i := slices.IndexFunc(r.mates(), owed); i >= 0 && s.has(joinersShareLots) {
		s.reindex(r, func() { r.edit().origin = r.mates()[i].origin })
	}
	s.joinRecall(r)
}

// joinRecall follows the grant of a record that its owner has added to a lot. The owner may not know
// yet that the lot is recalled, and the record must leave with the rest.
func (s *State) joinRecall(r *record) {
	if !s.has(joinedRecalls) {
		return
	}
	mates := r.mates()
	if i := slices.IndexFunc(mates, func(mate *record) bool { return mate.recalled && mate.owner.session == r.owner.session }); i >= 0 {
		if revokedFrom(r.owner.session, mates[i]) {
			s.takeFrom(r.owner.session, r)
		}
		s.recallOne(r, mates[i].next)
	}
}

// regather is called with the function that ends a lease by itself, for which others may have waited.
func (s *State) regather(r *record, end func()) {
	if !r.recalled || r.bundle == "" || r.owner.session == nil {
		end()
		return
	}
	bundle, from := r.bundle, r.owner.id
	end()
	s.gather(r.home.bundles[bundle], from)
}

// sameBundle reports whether two records have one label in one home.
func sameBundle(a, b *record) bool { return a.bundle != "" && a.bundle == b.bundle && a.home == b.home }
