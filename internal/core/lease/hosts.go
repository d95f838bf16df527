package lease

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
	"example.com/kestrel/internal/wire/hostwire"
)

// MaxListings bounds a home's list of hosts, so that it fits in one page. Those that were struck make way, oldest first.
const MaxListings = 21_000

// hostList has the hosts that a home's site expects. They are no records: they have no leases, events or counts.
// Listings are never changed in place.
type hostList struct {
	revision uint64
	listings map[uint64]*hostwire.Listing
}

// A list is saved as its revision under listKey, and then its listings.
func listKey(home string) string { return hostsPrefix + home + "/" }

func listingKey(home string, host uint64) string { return fmt.Sprintf("%s%016x", listKey(home), host) }

func (l *hostList) export(home string) *hostwire.HostList {
	if l.revision == 0 {
		return nil
	}
	list := &hostwire.HostList{Home: home, Revision: l.revision}
	for _, host := range slices.Sorted(maps.Keys(l.listings)) {
		list.Listings = append(list.Listings, l.listings[host])
	}
	return list
}

func (l *hostList) put(listing *hostwire.Listing) {
	if l.listings == nil {
		l.listings = map[uint64]*hostwire.Listing{}
	}
	l.listings[listing.Host] = listing
}

func (s *State) putListing(h *home, listing *hostwire.Listing) {
	h.hosts.put(listing)
	s.table.Set(listingKey(h.Name, listing.Host), wire.Encode(listing))
}

func (s *State) dropListing(h *home, host uint64) {
	if h.hosts.listings[host] != nil {
		delete(h.hosts.listings, host)
		s.table.Delete(listingKey(h.Name, host))
	}
}

func (s *State) setListRevision(h *home, revision uint64) {
	h.hosts.revision = revision
	s.table.Set(listKey(h.Name), wire.Encode(&hostwire.HostList{Revision: revision}))
}

func (s *State) amendHosts(h *home, amend *hostwire.AmendHosts) *wire.Result {
	if h == nil {
		return failure(wire.Code_INVALID, "there is no list of hosts to amend")
	}
	own := len(amend.Enrol)+len(amend.Remove) > 0
	if refusal := h.hosts.refuse(amend); own && refusal != nil {
		return refusal
	}
	revision, changed := h.hosts.revision+1, own
	for _, host := range amend.Remove {
		s.dropListing(h, host)
	}
	for _, enrolled := range amend.Enrol {
		s.putListing(h, &hostwire.Listing{Host: enrolled.Host, Id: strings.Clone(enrolled.Id), Revision: revision, Sender: enrolled.Sender, Serial: enrolled.Serial})
	}
	for _, strike := range amend.Strike {
		if strikes(strike, h.hosts.listings[strike.Host]) {
			s.putListing(h, &hostwire.Listing{Host: strike.Host, Revision: revision, Sender: strike.Sender, Serial: strike.Serial, Struck: true})
			changed = true
		}
	}
	if changed {
		s.setListRevision(h, revision)
		s.trimStruck(h)
	}
	return &wire.Result{Count: h.hosts.revision}
}

// refuse judges an amendment by the list's own site. Since that names a revision, one that was held up cannot undo a later one.
func (l *hostList) refuse(amend *hostwire.AmendHosts) *wire.Result {
	if amend.Revision != l.revision {
		return &wire.Result{Code: wire.Code_VERSION_MISMATCH, Count: l.revision}
	}
	if slices.ContainsFunc(amend.Enrol, func(enrolled *hostwire.Listing) bool { return len(enrolled.Id) > limits.NameBytes }) {
		return failure(wire.Code_INVALID, "a host's ID is over %d bytes", limits.NameBytes)
	}
	if len(l.listings)+len(amend.Enrol) <= MaxListings {
		return nil
	}
	listed := map[uint64]bool{}
	for host, listing := range l.listings {
		if !listing.Struck {
			listed[host] = true
		}
	}
	for _, host := range amend.Remove {
		delete(listed, host)
	}
	for _, enrolled := range amend.Enrol {
		listed[enrolled.Host] = true
	}
	if len(listed) > MaxListings {
		return failure(wire.Code_FULL, "a site lists at most %d hosts", MaxListings)
	}
	return nil
}

// strikes reports whether another site's word applies to a listing, which may be nil.
//
// A host's call 7 is held up on its way to its own site, and call 9 retires it elsewhere. The host is then not yet listed,
// but the strike stays, and tells the site to ignore call 7. It does not apply to an arrival by call 10.
func strikes(strike, listing *hostwire.Listing) bool {
	sameSender := strike.Sender != 0 && strike.Sender == listing.GetSender()
	switch {
	case listing != nil && !listing.Struck && listing.Revision == strike.Revision:
		return true
	case sameSender:
		return listing.Serial < strike.Serial
	}
	return strike.Sender != 0 && (listing == nil || listing.Struck)
}

// trimStruck makes space in one go for many more, since it looks at all listings.
func (s *State) trimStruck(h *home) {
	if len(h.hosts.listings) <= MaxListings {
		return
	}
	oldest := slices.SortedFunc(maps.Values(h.hosts.listings), func(a, b *hostwire.Listing) int {
		return cmp.Or(cmp.Compare(a.Revision, b.Revision), cmp.Compare(a.Host, b.Host))
	})
	for _, listing := range oldest {
		if listing.Struck && len(h.hosts.listings) > MaxListings*31/32 {
			s.dropListing(h, listing.Host)
		}
	}
}

// replaceHosts gives a home the list that it had in another cell or a backup, or with nil none.
func (s *State) replaceHosts(h *home, list *hostwire.HostList) {
	for _, host := range slices.Sorted(maps.Keys(h.hosts.listings)) {
		s.dropListing(h, host)
	}
	if h.hosts.revision != 0 {
		s.table.Delete(listKey(h.Name))
	}
	h.hosts = hostList{}
	if list.GetRevision() == 0 {
		return
	}
	s.setListRevision(h, list.Revision)
	for _, listing := range list.Listings {
		s.putListing(h, detached(listing))
	}
}

func (s *State) queryHosts(query *hostwire.HostsQuery) *wire.Answer {
	if query.GetHome() == "" {
		return s.findHosts(query.GetFind())
	}
	h, _ := s.servedHome(query.Home)
	if h == nil {
		return s.wrongCell(query.Home)
	}
	list := &hostwire.HostList{Home: h.Name, Revision: h.hosts.revision}
	if list.Revision != query.Known && list.Revision != 0 {
		list = h.hosts.export(h.Name)
	}
	s.effort += len(list.Listings) * scannedEffort
	return &wire.Answer{Hosts: []*hostwire.HostList{list}}
}

func (s *State) findHosts(hosts []uint64) *wire.Answer {
	answer, sought := &wire.Answer{}, make(map[uint64]bool, len(hosts))
	for _, host := range hosts {
		sought[host] = true
	}
	left := MaxListings
	for _, name := range slices.Sorted(maps.Keys(s.homes)) {
		h, found := s.homes[name], &hostwire.HostList{Home: name}
		if !h.serving() || left <= 0 {
			continue
		}
		candidates := maps.Keys(sought)
		if len(h.hosts.listings) < len(sought) {
			candidates = maps.Keys(h.hosts.listings)
		}
		for host := range candidates {
			s.effort += scannedEffort
			if listing := h.hosts.listings[host]; listing != nil && !listing.Struck && sought[host] {
				found.Listings = append(found.Listings, &hostwire.Listing{Host: host, Revision: listing.Revision})
			}
		}
		if len(found.Listings) > 0 {
			slices.SortFunc(found.Listings, func(a, b *hostwire.Listing) int { return cmp.Compare(a.Host, b.Host) })
			answer.Hosts, left = append(answer.Hosts, found), left-len(found.Listings)
		}
	}
	return answer
}

// addSaved adds what one key of the table holds to a list.
func addSaved(list *hostwire.HostList, key string, value []byte) error {
	if strings.HasSuffix(key, "/") {
		return list.UnmarshalVT(value)
	}
	listing := &hostwire.Listing{}
	list.Listings = append(list.Listings, listing)
	return listing.UnmarshalVT(value)
}

func (s *State) loadHosts(key string, value []byte) error {
	name, _, _ := strings.Cut(key[len(hostsPrefix):], "/")
	h, part := s.homes[name], &hostwire.HostList{}
	if h == nil {
		return fmt.Errorf("the list of hosts %q has no home", key)
	}
	if err := addSaved(part, key, value); err != nil {
		return fmt.Errorf("the list of hosts %q: %w", key, err)
	}
	h.hosts.revision = max(h.hosts.revision, part.Revision)
	for _, listing := range part.Listings {
		h.hosts.put(listing)
	}
	return nil
}

// ReadHosts returns a home's list of hosts in a saved state, as an encoded [hostwire.HostList]. That is empty if it has never had one.
func ReadHosts(cursor Cursor, home string) ([]byte, error) {
	list := &hostwire.HostList{}
	err := cursor.scan(listKey(home), func(key string, value []byte) error { return addSaved(list, key, value) })
	return wire.Encode(list), err
}
