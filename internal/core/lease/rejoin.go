package lease

import (
	"cmp"

	"example.com/kestrel/internal/wire"
)

// A rejected grant may have put a record in another lot. Say that a has a bundle "main" of radios, and dies. Before it
// expires it is handed a bundle "main" of tools. All are then one lot, but the tools pass on by themselves, as their giver's.

// sendBack returns a record to a label or a lot, either of which may be absent. One that has a holder does so as it leaves.
func (s *State) sendBack(r *record, to *wire.Provisional) {
	if to.Bundle == nil && (to.LastOwner == nil || r.bundle == "") {
		return
	}
	s.amendPending(r, func(p *wire.Pending) {
		p.Rejoins = cmp.Or(p.Rejoins, &wire.Provisional{})
		copyParts(p.Rejoins, to, partsOf(to))
	})
	if r.owner.session == nil && !r.gathering {
		s.rejoin(r)
	}
}

func (r *record) rejoins() bool { return r.pending.GetRejoins() != nil }

// rejoin gives a record that is leaving the label and lot that it has been sent back to. It returns that lot's holder, or zero.
func (s *State) rejoin(r *record) SessionID {
	to := r.pending.GetRejoins()
	if to == nil {
		return 0
	}
	s.amendPending(r, func(p *wire.Pending) { p.Rejoins = nil })
	if to.Bundle != nil {
		s.setBundle(r, *to.Bundle)
	}
	s.reindex(r, func() {
		if r.bundle == "" {
			r.edit().lastOwner = 0
		} else if to.LastOwner != nil {
			r.edit().lastOwner = SessionID(*to.LastOwner)
		}
	})
	return r.lastOwner
}

// stayWith follows the end of a lease after rejoin, which has made its owner the lot's holder again.
func (s *State) stayWith(r *record, holder SessionID) {
	if holder != 0 && r.owner.session == nil && !r.gathering && r.lastOwner != holder {
		s.reindex(r, func() { r.edit().lastOwner = holder })
	}
}

// passApart is passOn for a lot of which some records rejoin others.
func (s *State) passApart(lot []*record) {
	var names []lotName
	lots := map[lotName][]*record{}
	holders := make([]SessionID, len(lot))
	rejoined := matching(lot, (*record).rejoins)
	for i, r := range lot {
		holders[i] = s.rejoin(r)
	}
	for i, r := range lot {
		var name lotName
		if len(rejoined) > 0 && rejoined[0] == r {
			name, rejoined = lotName{r.mates()[0], holders[i], r.pool}, rejoined[1:]
		}
		if lots[name] == nil {
			names = append(names, name)
		}
		lots[name] = append(lots[name], r)
	}
	for _, name := range names {
		s.passOn(lots[name])
		for _, r := range lots[name] {
			s.stayWith(r, name.holder)
		}
	}
}
