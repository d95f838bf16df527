package gossip

import (
	"hash/fnv"
	"maps"
	"slices"

	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/handover"
	"example.com/kestrel/internal/wire/searchwire"
)

// A site's roll names the hosts that it expects. Copies are on its disk and at members, and any may be old.
// They merge as an observed-remove set does: a host's arrival is stamped, and a copy that lacks the host
// removes it only if the copy has seen that stamp. Otherwise the host stays, and flags the site.

// HashID is a host's name in a roll.
func HashID(id string) uint64 {
	hash := fnv.New64a()
	hash.Write([]byte(id))
	return hash.Sum64()
}

// Nameless is a lost host that stands for any whose names the disk does not have. It never returns. Only an operator
// removes it, or a copy of the roll that has seen its stamp, and so has their names.
var Nameless = HashID("")

func lists(sorted []uint64, hash uint64) bool {
	_, found := slices.BinarySearch(sorted, hash)
	return found
}

func has(roll *searchwire.Roll, hash uint64) bool {
	return lists(roll.Heard, hash) || lists(roll.Missing, hash)
}

// change stamps a change to the roll.
func (s *site) change() stamp {
	s.history[0].number++
	return s.history[0]
}

// Roll returns the roll to save, as of the site's last batch, or nil. It is another value after each change,
// and must not be changed.
func (n *Node) Roll() *searchwire.Roll { return n.site.saved }

// changes has the hashes of the hosts that a call has changed. Those that joined have also arrived.
type changes struct {
	arrived, joined, retired []uint64
	call                     Call
}

// Joined returns the hosts of the last [Node.Report] that the disk may not know of yet.
func (n *Node) Joined() []uint64 { return n.site.changed.joined }

// Changed returns what the last [Node.Report] or [Node.ForgetSilent] did to the roll, or nil. It is to be saved before the call is answered.
func (n *Node) Changed() *searchwire.Change {
	if c := &n.site.changed; len(c.arrived)+len(c.retired) > 0 {
		return &searchwire.Change{
			Stamp: n.site.history[0].encode(), Arrived: c.arrived, Retired: c.retired, Order: c.call.Order.encode(), OtherSites: c.call.OtherSites,
		}
	}
	return nil
}

// Remember gives a node that has just started what its earlier runs saved. The roll may be nil.
func (n *Node) Remember(roll *searchwire.Roll, changes []*searchwire.Change) {
	s := &n.site
	s.absorb(roll, n.now)
	s.blank = len(roll.GetSeen()) == 0 || roll.Blank
	for _, farewell := range roll.GetFarewells() {
		s.farewells.keep([]string{farewell.Site}, farewell.Host, decodeOrder(farewell.Order))
	}
	for _, change := range changes {
		if TakesIn(roll, change) {
			continue
		}
		// Changes may be missing, so the history gains only the run. Those of concurrent calls may be out of order.
		made, order := decodeStamp(change.Stamp), decodeOrder(change.Order)
		s.history = s.history.merge(history{{run: made.run}})
		if change.AnyReturned {
			s.doubtArrivals(made)
		}
		for _, hash := range change.Arrived {
			if h := s.absent[hash]; !s.retired[hash].stamp.after(made) && (h == nil || !h.arrival.after(made)) {
				s.absent[hash] = &host{hash: hash, arrival: made, order: order, heard: clock.Never}
			}
		}
		for _, hash := range change.Retired {
			s.farewells.keep(change.OtherSites, hash, order)
			if h := s.absent[hash]; h == nil || !h.arrival.after(made) {
				delete(s.absent, hash)
				s.retired[hash] = retirement{stamp: made, born: clock.Never}
			}
		}
	}
}

// DoubtArrivals says, after [Node.Remember], that any of those hosts may have arrived again, and that not been saved.
// So nothing that was said of them elsewhere before now ends the wait for them.
func (n *Node) DoubtArrivals() { n.site.doubtArrivals(n.site.change()) }

func (s *site) doubtArrivals(upTo stamp) {
	for _, h := range s.absent {
		if !h.arrival.after(upTo) {
			h.arrival, h.order = upTo, Order{}
		}
	}
}

// AwaitNameless says that names have been lost: after [Node.Remember], that some of what was saved is damaged. No copy is then known to be as new.
func (n *Node) AwaitNameless() {
	n.site.absent[Nameless] = &host{hash: Nameless, arrival: n.site.change(), heard: clock.Never}
}

// absorb merges a copy of the roll into the site's, and reports whether a host that flagged the site has gone.
func (s *site) absorb(roll *searchwire.Roll, now clock.Time) (gone bool) {
	theirs := historyOf(roll)
	if len(theirs) == 0 {
		return false
	}
	present := map[uint64]bool{}
	for _, h := range s.everyHost() {
		present[h.hash] = h.expected()
		switch {
		case !s.lists(h) || !theirs.covers(h.arrival) || has(roll, h.hash):
		case now.Sub(min(h.heard, h.spoke)) > MaxReportGap:
			gone = true
			s.remove(h)
		default:
			h.arrival = s.change()
		}
	}
	for i, hash := range slices.Concat(roll.Heard, roll.Missing) {
		h := &host{hash: hash, arrival: theirs[0], heard: clock.Never, hearsay: s.absent[hash] == nil || s.absent[hash].hearsay}
		if i < len(roll.Arrivals) {
			h.arrival, h.hearsay = decodeStamp(roll.Arrivals[i]), false
		}
		if i < len(roll.Orders) {
			h.order = decodeOrder(roll.Orders[i])
		}
		if left := s.retired[hash].stamp; present[hash] || s.history.covers(h.arrival) || left != (stamp{}) && !theirs.hasRead(left) {
			continue
		}
		// Of two arrivals in no known order, no copy has seen both.
		if known := s.absent[hash]; known != nil && !theirs.covers(known.arrival) {
			h.id, h.arrival = known.id, s.change()
		}
		s.absent[hash] = h
	}
	if !s.history.covers(theirs[0]) {
		s.history = s.history.merge(theirs)
		s.change()
	}
	return gone
}

// callRoll gives a batch its roll.
func (n *Node) callRoll(b *batch) {
	s := &n.site
	b.roll = &searchwire.Roll{Seen: s.history.encode()}
	listed := slices.DeleteFunc(s.everyHost(), func(h *host) bool { return !s.lists(h) })
	for _, h := range listed {
		if h.expected() && n.now.Sub(h.row.Born) <= MaxReportGap {
			b.roll.Heard = append(b.roll.Heard, h.hash)
			if n.now.Sub(h.arrived) <= handover.Window {
				b.roll.NewlyHeard, b.roll.NewlyHeardMs = append(b.roll.NewlyHeard, h.hash), max(b.roll.NewlyHeardMs, n.now.AgeMs(h.row.Born))
			}
		} else {
			b.roll.Missing = append(b.roll.Missing, h.hash)
		}
	}
	slices.Sort(b.roll.Heard)
	slices.Sort(b.roll.Missing)
	slices.Sort(b.roll.NewlyHeard)
	if historyOf(s.saved).covers(s.history[0]) {
		return
	}
	byHash := make(map[uint64]*host, len(listed))
	for _, h := range listed {
		byHash[h.hash] = h
	}
	s.saved = &searchwire.Roll{Heard: b.roll.Heard, Missing: b.roll.Missing, Seen: b.roll.Seen, Farewells: s.farewells.list(), Blank: s.blank}
	for _, hash := range slices.Concat(b.roll.Heard, b.roll.Missing) {
		s.saved.Arrivals = append(s.saved.Arrivals, byHash[hash].arrival.encode())
		s.saved.Orders = append(s.saved.Orders, byHash[hash].order.encode())
	}
}

// lists reports whether a host is on the roll.
func (s *site) lists(h *host) bool { return h.expected() || s.absent[h.hash] == h }

// everyHost lists the site's hosts and then the absent ones, in an order that no map decides.
func (s *site) everyHost() []*host {
	all := slices.Grow(slices.Clone(s.hosts), len(s.absent))
	for _, hash := range slices.Sorted(maps.Keys(s.absent)) {
		all = append(all, s.absent[hash])
	}
	return all
}

// onMoved takes a member's word that other sites hear some hosts.
func (n *Node) onMoved(at arrival, moved []uint64) {
	if len(moved) == 0 || at.base == clock.Never {
		return
	}
	s := &n.site
	for _, h := range s.everyHost() {
		// Of two sites that a host has left, the later must go on waiting. A host of an earlier run may have spoken at its very end.
		if s.lists(h) && at.base.Sub(max(h.heard, s.started)) > handover.Window && lists(moved, h.hash) {
			// An answer may still go by a batch that the other site made before the host came.
			n.markPartial()
			s.dismiss(h, n.now)
		}
	}
}
