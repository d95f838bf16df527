package gossip

import (
	"slices"

	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/wire/hostwire"
	"example.com/kestrel/internal/wire/searchwire"
)

// A site's amendment leaves a receipt in its list, which says up to which version of a run's outbox the list has every change.
// A node that starts on such a version leaves its enrolments to the list, which knows better whether they have retired since.
//
// Host X joins as version 7 of the outbox of run 1, and the disk is copied. X is listed, retires and is removed.
// A node that starts on the copy finds a receipt for version 7 or later, and so does not enrol X again.

// receiptFor is a struck host for each run, so that cells of every release keep it, and only ever raise its serial.
func receiptFor(stamp *searchwire.Stamp) *hostwire.Listing {
	return &hostwire.Listing{Host: rollMark - 1 - uint64(stamp.GetRun()), Struck: true, Sender: 1, Serial: stamp.GetVersion()}
}

// receipts is for an amendment with all the pending changes. A run's first also covers the outboxes that it has taken in.
func (n *Node) receipts() []*hostwire.Listing {
	v := &n.site.inventory
	receipts := []*hostwire.Listing{receiptFor(n.stamp())}
	if v.own.amended == clock.Never {
		for _, stamp := range v.outbox.runs {
			receipts = append(receipts, receiptFor(stamp))
		}
	}
	return receipts
}

// dropReceipted ends the wait for the hosts that the disk had yet to enrol, if a list has the receipt for them.
// The site goes on to await those that are listed.
func (s *site) dropReceipted(list *hostwire.HostList) {
	v := &s.inventory
	if len(v.outbox.recalled) == 0 || v.outbox.recalledAs == nil {
		return
	}
	wanted := receiptFor(v.outbox.recalledAs)
	covers := func(listing *hostwire.Listing) bool {
		return listing.Host == wanted.Host && listing.Serial >= wanted.Serial
	}
	if !slices.ContainsFunc(list.Listings, covers) {
		return
	}
	for hash, change := range v.own.pending {
		if !change.Struck && v.outbox.recalled[change] {
			delete(s.absent, hash)
			v.withdraw(v.own, hash)
		}
	}
}
