package backup

import (
	"slices"

	"example.com/kestrel/internal/core/search/gossip"
	"example.com/kestrel/internal/wire/hostwire"
)

// withNameless adds to a file's list of hosts, which may be nil, a lost host that stands for those listed since.
func withNameless(list *hostwire.HostList) *hostwire.HostList {
	nameless := &hostwire.Listing{Host: gossip.Nameless, Revision: list.GetRevision() + 1}
	var before, after []*hostwire.Listing
	for _, listing := range list.GetListings() {
		if listing.Host < nameless.Host {
			before = append(before, listing)
		} else if listing.Host > nameless.Host {
			after = append(after, listing)
		}
	}
	return &hostwire.HostList{Revision: nameless.Revision, Listings: slices.Concat(before, []*hostwire.Listing{nameless}, after)}
}
