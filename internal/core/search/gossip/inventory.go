package gossip

import (
	"hash/fnv"
	"maps"
	"slices"
	"time"

	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/handover"
	"example.com/kestrel/internal/wire/hostwire"
)

// The inventory has a list of hosts for each site, in the cell of the site's home. A site awaits every host that it
// has heard, or that its list has. A host leaves a list in three ways, each a committed write:
//
//   - The site removes it, since it has retired there or an operator has declared it gone.
//   - A site at which it has retired strikes it, unless it has come back since. The reporter's order of calls tells.
//   - A site that lists it too, and hears it, strikes it, unless it has come back since. See takeover.go.
//
// So each arrival is written, even of a host that is listed already, and the node's own copy can only have too many.

// HashID is a host's name in the inventory.
func HashID(id string) uint64 {
	hash := fnv.New64a()
	hash.Write([]byte(id))
	return hash.Sum64()
}

// Nameless is a lost host that stands for any whose names have been lost. It never returns, so only an operator removes it,
// or a node that still has the names.
var Nameless = HashID("")

// Errand is a call to the cells. It has an amendment or a query. Unless it finds hosts, it must end in [Node.Done] or [Node.Failed].
type Errand struct {
	// Home names the cell. A query to find hosts goes to every cell if it is empty, and its answers to [Node.Found].
	Home  string
	Amend *hostwire.AmendHosts
	Query *hostwire.HostsQuery

	// sent has the changes that Amend makes.
	sent []*hostwire.Listing
}

// list is a node's dealings with one home's list.
type list struct {
	home string
	// pending has the changes that have yet to commit, by host. They are never changed in place.
	pending map[uint64]*hostwire.Listing

	// The site awaits the hosts of a list that it keeps: its own, and those of the retired sites whose heir it is.
	kept bool
	// listed is nil until the list has been read. It has no struck host.
	listed   map[uint64]*hostwire.Listing
	revision uint64
	// outdated calls for a read, and doubted for one that does not go by the revision.
	outdated, doubted bool

	// One errand at a time is under way. After a failure the next waits until retryAt.
	busy    bool
	backoff time.Duration
	retryAt clock.Time
	// amended is when the site last committed a change to its own list.
	amended clock.Time
}

type inventory struct {
	own *list
	// others has the lists that the site keeps for retired sites, or has hosts to strike from.
	others  map[string]*list
	errands []*Errand
	outbox  outbox
	rounds  rounds
	// formers are the sites that have left the fleet, or are about to.
	formers []Former
}

func newList(home string) *list {
	return &list{home: home, pending: map[uint64]*hostwire.Listing{}, retryAt: clock.Never, amended: clock.Never}
}

func newInventory(self string) inventory {
	own := newList(self)
	own.kept, own.outdated = true, true
	return inventory{own: own, others: map[string]*list{}, outbox: outbox{newDisk: true, emptied: map[string]bool{}}}
}

func (v *inventory) listOf(home string) *list {
	if home == v.own.home {
		return v.own
	}
	if v.others[home] == nil {
		v.others[home] = newList(home)
	}
	return v.others[home]
}

// lists has the site's own first, and the rest in an order that no map decides.
func (v *inventory) lists() []*list {
	all := []*list{v.own}
	for _, home := range slices.Sorted(maps.Keys(v.others)) {
		all = append(all, v.others[home])
	}
	return all
}

// unread reports whether the site may have hosts that the node has not heard of.
func (v *inventory) unread() bool {
	return slices.ContainsFunc(v.lists(), func(l *list) bool { return l.kept && l.listed == nil })
}

func sorted(listings map[uint64]*hostwire.Listing) []*hostwire.Listing {
	all := make([]*hostwire.Listing, 0, len(listings))
	for _, hash := range slices.Sorted(maps.Keys(listings)) {
		all = append(all, listings[hash])
	}
	return all
}

// Errands returns the calls that the node has wanted since it was last asked.
func (n *Node) Errands() []*Errand {
	errands := n.site.inventory.errands
	n.site.inventory.errands = nil
	return errands
}

// Reread says that a home may have been restored, so that its list may lack what the node has written.
func (n *Node) Reread(home string) {
	if l := n.site.inventory.listOf(home); l.kept {
		l.outdated, l.doubted = true, true
	}
}

// tendLists follows each batch. So a site writes at most once a second, and sites do not all start at once.
func (n *Node) tendLists() {
	v := &n.site.inventory
	n.makeRound()
	n.findStrangers()
	for _, l := range v.lists() {
		l.outdated = l.outdated || l.kept && l != v.own && len(l.pending) == 0 && n.hostsMoving()
		switch {
		case l.busy || n.now < l.retryAt:
		case l.outdated:
			n.readList(l)
		case l == v.own && n.now.Sub(l.amended) < returnInterval && l.onlyReturns():
		case len(l.pending) > 0:
			n.amendList(l)
		case !l.kept:
			delete(v.others, l.home)
		}
	}
}

// onlyReturns reports whether the pending changes would leave the list with the same hosts and reporters.
func (l *list) onlyReturns() bool {
	for hash, change := range l.pending {
		if listing := l.listed[hash]; change.Struck || listing == nil || listing.Sender != change.Sender {
			return false
		}
	}
	return true
}

func (n *Node) readList(l *list) {
	query := &hostwire.HostsQuery{Home: l.home}
	if l.listed != nil && !l.doubted {
		query.Known = l.revision
	}
	l.busy, l.outdated = true, false
	n.site.inventory.errands = append(n.site.inventory.errands, &Errand{Home: l.home, Query: query})
}

func (n *Node) amendList(l *list) {
	v := &n.site.inventory
	errand := &Errand{Home: l.home, Amend: &hostwire.AmendHosts{Home: l.home, Revision: l.revision}, sent: sorted(l.pending)}
	errand.sent = errand.sent[:min(len(errand.sent), MaxSiteHosts)]
	for _, change := range errand.sent {
		switch {
		case l != v.own:
			errand.Amend.Strike = append(errand.Amend.Strike, change)
		case change.Struck:
			errand.Amend.Remove = append(errand.Amend.Remove, change.Host)
			if change.Host == rollMark {
				errand.Amend.Strike = append(errand.Amend.Strike, change)
			}
		default:
			errand.Amend.Enrol = append(errand.Amend.Enrol, change)
		}
	}
	if l == v.own && len(errand.sent) == len(l.pending) {
		errand.Amend.Strike = append(errand.Amend.Strike, n.receipts()...)
	}
	l.busy = true
	v.errands = append(v.errands, errand)
}

// Failed ends an errand that was refused, or whose outcome is unknown.
func (n *Node) Failed(errand *Errand, now clock.Time) {
	n.begin(now)
	defer n.end()
	l := n.site.inventory.listOf(errand.Home)
	l.backoff = min(max(2*l.backoff, Interval/2), longestRetry)
	// The list may have a revision that the node has not seen.
	l.busy, l.outdated, l.retryAt = false, l.kept, n.now.Add(l.backoff)
}

// Done ends an errand with the list that it has read, or with only the revision after its amendment.
func (n *Node) Done(errand *Errand, answer *hostwire.HostList, now clock.Time) {
	n.begin(now)
	defer n.end()
	v := &n.site.inventory
	l := v.listOf(errand.Home)
	l.busy = false
	// A cell that answers reads may still refuse writes.
	if errand.Amend != nil || len(l.pending) == 0 {
		l.backoff = 0
	}
	switch {
	case errand.Amend != nil:
		n.onAmended(l, errand.sent, answer.Revision)
	case !l.kept:
	case errand.Query.Known != 0 && errand.Query.Known == answer.Revision:
	case l == v.own:
		n.onOwnList(answer)
	default:
		n.onInheritedList(l, answer)
	}
	if errand.Query != nil && errand.Query.Known == 0 {
		l.doubted = l.doubted && l.outdated
	}
}

func (n *Node) onAmended(l *list, sent []*hostwire.Listing, revision uint64) {
	v := &n.site.inventory
	for _, change := range sent {
		if l.pending[change.Host] == change {
			v.withdraw(l, change.Host)
		}
	}
	if l != v.own {
		n.tellKeeper(l.home)
		return
	}
	l.revision, l.amended = revision, n.now
	var newcomers []uint64
	for _, change := range sent {
		if change.Struck {
			delete(l.listed, change.Host)
			continue
		}
		if l.listed[change.Host] == nil {
			newcomers = append(newcomers, change.Host)
		}
		l.listed[change.Host] = &hostwire.Listing{Host: change.Host, Revision: revision, Sender: change.Sender}
	}
	n.findFormerLists(newcomers)
}

// onOwnList brings the site's hosts and its list into step.
func (n *Node) onOwnList(answer *hostwire.HostList) {
	s := &n.site
	s.dropOldRoll(answer)
	s.dropReceipted(answer)
	v, own, hosts := &s.inventory, s.inventory.own, s.awaited()
	knowsAll := own.listed != nil && hosts[Nameless] == nil
	own.revision, own.listed = answer.Revision, map[uint64]*hostwire.Listing{}
	for _, listing := range answer.Listings {
		if listing.Struck {
			n.onStruck(hosts[listing.Host], listing)
			continue
		}
		own.listed[listing.Host] = &hostwire.Listing{Host: listing.Host, Revision: listing.Revision, Sender: listing.Sender}
		if change := own.pending[listing.Host]; change.GetStruck() && v.outbox.overtaken(change, listing) {
			v.withdraw(own, listing.Host)
		}
		if hosts[listing.Host] == nil && own.pending[listing.Host] == nil && (listing.Host != Nameless || !knowsAll) {
			s.await(listing)
		}
	}
	v.outbox.recalled = nil
	// Only a strike ends the wait for a host. One that is merely not there was lost in a restore, or has been heard since its strike.
	for _, h := range s.everyHost() {
		if s.awaits(h) && own.listed[h.hash] == nil && own.pending[h.hash] == nil {
			s.enrol(h)
		}
	}
	// A backup lists a, the site adds b, and a restore leaves a and Nameless. Only the site adds hosts, so a node
	// that had read the list before has just put b back. One that has restarted cannot, and awaits Nameless.
	if knowsAll && own.pending[Nameless] == nil {
		v.unlist(Nameless, Order{})
	}
}

// onStruck takes another site's word that a host, which may be nil, has moved or retired.
func (n *Node) onStruck(h *host, strike *hostwire.Listing) {
	s := &n.site
	own, order := s.inventory.own, orderOf(strike)
	if order.Sender != 0 {
		s.overtake(strike.Host, order, n.now)
	}
	if h == nil {
		return
	}
	mayBeBack := own.pending[h.hash] != nil || n.now.Sub(h.spoke) <= handover.LiveLag
	if mayBeBack && !h.order.before(order) {
		return
	}
	// An answer may still go by a batch that the other site made before the host came.
	n.markPartial(hostMoved)
	s.forget(h, order, clock.Never, n.now)
	s.inventory.withdraw(own, h.hash)
}

// enrol lists a host, or gives its listing a new revision.
func (s *site) enrol(h *host) {
	h.change = s.inventory.propose(s.inventory.own, &hostwire.Listing{Host: h.hash, Id: h.id, Sender: h.order.Sender, Serial: h.order.Serial})
}

// unlist takes a host off the site's own list.
func (v *inventory) unlist(hash uint64, order Order) {
	own := v.own
	if own.listed != nil && own.listed[hash] == nil && own.pending[hash] == nil {
		return
	}
	// An amendment that is under way may yet list the host at the next revision.
	v.propose(own, &hostwire.Listing{Host: hash, Struck: true, Revision: own.revision + 1, Sender: order.Sender, Serial: order.Serial})
}

// strike takes a host off another site's list, if it is there at a revision or by a call before one. Either may be zero.
func (v *inventory) strike(home string, hash, revision uint64, order Order) {
	l := v.listOf(home)
	earlier := l.pending[hash]
	if l == v.own || earlier == nil && len(l.pending) >= maxRetirements {
		return
	}
	if order.Sender == 0 || order.before(orderOf(earlier)) {
		order = orderOf(earlier)
	}
	v.propose(l, &hostwire.Listing{Host: hash, Struck: true, Revision: max(revision, earlier.GetRevision()), Sender: order.Sender, Serial: order.Serial})
}
