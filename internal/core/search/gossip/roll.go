package gossip

import (
	"math"
	"slices"

	"example.com/kestrel/internal/wire/hostwire"
	"example.com/kestrel/internal/wire/searchwire"
)

// Release 0.5.0 kept a site's hosts in a roll on its disk. The amendment that enrols the last of them leaves a mark in the list.
// A node that starts on a roll and finds the mark is on an old disk, and the list knows better which hosts have retired since.
const (
	// rollMark is a struck host that sorts last, and so is sent last.
	rollMark = math.MaxUint64
	// rolled is the revision of a pending enrolment that only a roll calls for. A cell ignores an enrolment's revision.
	rolled = math.MaxUint64
)

// MarkRoll is for an outbox that has been made from a roll.
func MarkRoll(outbox *searchwire.Outbox) {
	for _, listing := range outbox.Own {
		listing.Revision = rolled
	}
	outbox.Own = append(outbox.Own, &hostwire.Listing{Host: rollMark, Struck: true, Sender: 1})
}

// dropOldRoll ends the wait for a roll's hosts if a list has the mark. The site goes on to await those that are listed.
func (s *site) dropOldRoll(list *hostwire.HostList) {
	if !slices.ContainsFunc(list.Listings, func(listing *hostwire.Listing) bool { return listing.Host == rollMark }) {
		return
	}
	own := s.inventory.own
	for hash, change := range own.pending {
		if change.Revision == rolled {
			delete(s.absent, hash)
			s.inventory.withdraw(own, hash)
		}
	}
}
