package gossip

import (
	"slices"

	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/wire/hostwire"
	"example.com/kestrel/internal/wire/searchwire"
)

// outbox numbers the changes to the inventory that have yet to commit. They wait on the node's disk, since no report waits
// for a quorum. Nothing else of search is saved. For a disk that is lost, see unlisted.go.
type outbox struct {
	// version rises whenever they are others, and saved is the last that is on disk.
	version, saved uint64
	// needed is the version that the last call must find saved before it is answered.
	needed uint64
	// recalled has the changes that an earlier run left, until the list has been read, and recalledAs their version.
	recalled   map[*hostwire.Listing]bool
	recalledAs *searchwire.Stamp
	// runs has the versions of earlier runs' outboxes that this one takes in, oldest first.
	runs []*searchwire.Stamp
	// From toldAt every batch that covers the site tells of the hosts that members have handed back.
	toldAt clock.Time
	// A new disk awaits the members. emptied has those that keep no hosts of earlier runs.
	newDisk bool
	emptied map[string]bool
}

// propose returns the outbox's new version.
func (v *inventory) propose(l *list, change *hostwire.Listing) uint64 {
	l.pending[change.Host] = change
	v.outbox.version++
	return v.outbox.version
}

func (v *inventory) withdraw(l *list, hash uint64) {
	if l.pending[hash] != nil {
		delete(l.pending, hash)
		v.outbox.version++
	}
}

// overtaken reports whether a listing is of a later arrival than a removal.
//
// A host retires while the list is at revision 4, and the disk is copied. The host returns, and is listed at revision 6.
// When the node starts from the copy, that removal must not apply.
func (o *outbox) overtaken(removal, listing *hostwire.Listing) bool {
	if removed, listed := orderOf(removal), orderOf(listing); removed.sameSender(listed) {
		return removed.before(listed)
	}
	return o.recalled[removal] && listing.Revision > removal.Revision
}

// OutboxVersion rises whenever [Node.Outbox] changes.
func (n *Node) OutboxVersion() uint64 { return n.site.inventory.outbox.version }

// Outbox returns what to save. It must not be changed.
func (n *Node) Outbox() *searchwire.Outbox {
	v := &n.site.inventory
	saved := &searchwire.Outbox{Revision: v.own.revision, Own: sorted(v.own.pending), NewDisk: v.outbox.newDisk}
	saved.Runs = append(slices.Clone(v.outbox.runs), n.stamp())
	for _, l := range v.lists()[1:] {
		if len(l.pending) > 0 {
			saved.Others = append(saved.Others, &hostwire.HostList{Home: l.home, Listings: sorted(l.pending)})
		}
	}
	return saved
}

// Needed is the version of the outbox that is to be saved before the last [Node.Report] or [Node.ForgetSilent] is answered.
func (n *Node) Needed() uint64 { return n.site.inventory.outbox.needed }

// Saved says that a version of the outbox is on disk, or has failed to get there.
func (n *Node) Saved(version uint64, now clock.Time) {
	n.begin(now)
	defer n.end()
	o := &n.site.inventory.outbox
	// A host whose call has waited for a slow disk would else seem to arrive again with its next, for ever.
	for _, h := range n.site.hosts {
		if o.saved < h.change && h.change <= version {
			h.spoke = n.now
		}
	}
	o.saved = version
}

// Enrolled reports whether some hosts' last words have all committed.
func (n *Node) Enrolled(reports []Report) bool {
	pending := n.site.inventory.own.pending
	for i := 0; i < len(reports) && len(pending) > 0; i++ {
		if pending[HashID(reports[i].ID)] != nil {
			return false
		}
	}
	return true
}

// Remember gives a node that has just started the outbox that its last run saved, or nil on a new disk.
func (n *Node) Remember(saved *searchwire.Outbox) {
	s := &n.site
	v := &s.inventory
	v.own.revision, v.outbox.recalled = saved.GetRevision(), map[*hostwire.Listing]bool{}
	if saved != nil && !saved.NewDisk {
		v.outbox.newDisk = false
	}
	runs := saved.GetRuns()
	v.outbox.runs = slices.Clone(runs[max(len(runs)-maxRuns, 0):])
	if len(runs) > 0 {
		v.outbox.recalledAs = runs[len(runs)-1]
	}
	for _, change := range saved.GetOwn() {
		v.propose(v.own, change)
		v.outbox.recalled[change] = true
		if !change.Struck {
			s.await(change)
		}
	}
	for _, other := range saved.GetOthers() {
		for _, strike := range other.Listings {
			v.strike(other.Home, strike.Host, strike.Revision, orderOf(strike))
		}
	}
}

// AwaitNameless says that the names of some hosts have been lost before they were listed.
func (n *Node) AwaitNameless() { n.site.enrol(n.site.await(&hostwire.Listing{Host: Nameless})) }
