package gossip

import (
	"cmp"
	"maps"
	"slices"

	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/wire/searchwire"
)

// A host may retire at one site while another, which it cannot reach, still expects it. The first keeps its last
// word as a farewell until the other has heeded it. That needs no clock: a farewell ends the wait only if the last
// call that the site had of the host is an earlier one of the same sender. The roll on disk has an older call than
// the last, but a host that has been elsewhere, or has another sender, arrives anew, and that is saved.

// farewellsPerMessage keeps small what is sent again and again to a site that is down.
const farewellsPerMessage = 1000

type addressee struct {
	site string
	hash uint64
}

type farewells struct {
	unheeded map[addressee]Order
	next     clock.Time
}

// keep drops a farewell past maxRetirements, which leaves its site flagged.
func (f *farewells) keep(sites []string, hash uint64, order Order) {
	for _, site := range sites {
		to := addressee{site, hash}
		if known, ok := f.unheeded[to]; ok && !order.before(known) || !ok && len(f.unheeded) < maxRetirements {
			f.unheeded[to] = order
		}
	}
}

// list is in an order that no map decides.
func (f *farewells) list() (all []*searchwire.Farewell) {
	for _, to := range slices.SortedFunc(maps.Keys(f.unheeded), func(a, b addressee) int {
		return cmp.Or(cmp.Compare(a.site, b.site), cmp.Compare(a.hash, b.hash))
	}) {
		all = append(all, &searchwire.Farewell{Site: to.site, Host: to.hash, Order: f.unheeded[to].encode()})
	}
	return all
}

func (n *Node) sendFarewells() {
	f := &n.site.farewells
	if len(f.unheeded) == 0 || n.now < f.next {
		return
	}
	f.next = n.now.Add(probeInterval)
	maps.DeleteFunc(f.unheeded, func(to addressee, _ Order) bool { return !n.layout.HasSite(to.site) })
	bySite := map[string][]*searchwire.Farewell{}
	for _, farewell := range f.list() {
		if len(bySite[farewell.Site]) < farewellsPerMessage {
			bySite[farewell.Site] = append(bySite[farewell.Site], farewell)
		}
	}
	for _, site := range slices.Sorted(maps.Keys(bySite)) {
		n.send(site, &searchwire.Message{Farewells: bySite[site]})
	}
}

func (n *Node) onFarewells(from string, told []*searchwire.Farewell) {
	s := &n.site
	// The disk may be old, and members may yet tell of a later arrival.
	if s.recallUntil != clock.Never {
		return
	}
	last := make(map[uint64]Order, len(told))
	for _, farewell := range told {
		last[farewell.Host] = decodeOrder(farewell.Order)
		s.overtake(farewell.Host, last[farewell.Host], n.now)
	}
	for _, h := range s.everyHost() {
		if order := last[h.hash]; s.lists(h) && h.order.before(order) {
			// The host may have begun anew at the other site, whose older batch an answer may still go by.
			n.markPartial()
			s.retire(h, order, clock.Never, n.now)
		}
	}
	// The sender forgets those that are heeded, so a crash must not undo them.
	heeded := slices.DeleteFunc(slices.Clone(told), func(f *searchwire.Farewell) bool { return n.now < s.retired[f.Host].savedBy })
	if len(heeded) > 0 {
		n.reply(from, &searchwire.Message{Farewells: heeded})
	}
}

func (n *Node) onFarewellsHeeded(from string, heeded []*searchwire.Farewell) {
	s := &n.site
	for _, farewell := range heeded {
		if to := (addressee{from, farewell.Host}); s.farewells.unheeded[to] == decodeOrder(farewell.Order) {
			delete(s.farewells.unheeded, to)
		}
	}
	s.change()
}
