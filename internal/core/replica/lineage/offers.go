package lineage

import "example.com/kestrel/internal/wire"

// A recovery election names runs before it is won, and may be lost. So its name is only an offer, which says nothing against
// a run that an election of that term or a later one has seated. Had the first been won, one of the second's pledges would have
// brought the name along, and the earlier run would have got no seat. A run that is heard to have a vote, or that a change
// of the members brings in, is named for good.
//
// Say that an election of term 4 asks C's run 9, and the power fails when only A has saved that. B then seats C's run 7, on
// another machine, in term 5. When A returns, run 7 keeps its vote. If an election of term 6 asks run 9, it does not.

// Offer is the name that a recovery election of some term gives a run.
func Offer(run *wire.Run, term uint64) *wire.Run {
	name := plain(run)
	if name != nil {
		name.OfferedIn = term
	}
	return name
}

func plain(run *wire.Run) *wire.Run {
	if run == nil {
		return nil
	}
	return &wire.Run{Site: run.Site, Born: run.Born, Lineage: run.Lineage}
}

// forGood is the latest run that a name knows to be more than offered, or nil.
func forGood(name *wire.Run) *wire.Run {
	if name.GetOfferedIn() == 0 {
		return name
	}
	return name.Over
}

func later(a, b *wire.Run) *wire.Run {
	if compareRuns(a, b) < 0 {
		return b
	}
	return a
}

// seatedSince reports whether only offers outrank a run, and it has been seated since the last of them.
func seatedSince(run, name *wire.Run) bool {
	return name.OfferedIn != 0 && run.GetSeatedIn() >= name.OfferedIn && compareRuns(run, name.Over) >= 0
}

// covers reports whether another name of the site adds nothing to a known one.
func covers(known, other *wire.Run) bool {
	if compareRuns(other, forGood(known)) <= 0 {
		return true
	}
	return compareRuns(other, known) <= 0 && other.OfferedIn <= known.OfferedIn && compareRuns(forGood(other), forGood(known)) <= 0
}

// merge returns one name that supersedes every run that either of two does. The first may be nil.
func merge(a, b *wire.Run) *wire.Run {
	name, over := plain(later(a, b)), later(forGood(a), forGood(b))
	for _, offer := range []*wire.Run{a, b} {
		if compareRuns(offer, over) > 0 {
			name.OfferedIn, name.Over = max(name.OfferedIn, offer.OfferedIn), plain(over)
		}
	}
	return name
}
