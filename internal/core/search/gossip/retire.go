package gossip

import (
	"maps"

	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/handover"
	"example.com/kestrel/internal/wire/searchwire"
)

// maxRetirements bounds those that a site remembers. One that it does not can be undone, which flags the site.
const maxRetirements = 2 * MaxSiteHosts

// Order places a call among its sender's. The zero value is before none.
type Order struct{ Sender, Serial uint64 }

func (o Order) sameSender(other Order) bool { return o.Sender != 0 && o.Sender == other.Sender }

func (o Order) before(other Order) bool { return o.sameSender(other) && o.Serial < other.Serial }

func decodeOrder(coded *searchwire.Order) Order { return Order{coded.GetSender(), coded.GetSerial()} }

func (o Order) encode() *searchwire.Order {
	return &searchwire.Order{Sender: o.Sender, Serial: o.Serial}
}

// retirement keeps an old copy of the roll, or a call that was held up, from bringing a host back.
type retirement struct {
	// stamp is zero if the host only retired elsewhere, which says nothing against a copy.
	stamp stamp
	order Order
	// born is when the last report was made, or Never, and noted when the host left the roll.
	born, noted clock.Time
	// savedBy is when the disk and the members should have a roll without the host.
	savedBy clock.Time
}

// heed takes what a report says of those to come. Its Born is Never if it has no date. A host that is new
// has made no report before since, unless its word shows that it may have.
func (s *site) heed(report *Report, since, now clock.Time) {
	h := s.byID[report.ID]
	if h != nil && h.expected() && !report.Last {
		s.hear(h, report, now)
		return
	}
	hash := HashID(report.ID)
	if h == nil || !h.expected() {
		h = s.absent[hash]
	}
	last, retired := s.retired[hash]
	switch {
	case h != nil && report.Last && report.Order.before(h.order):
	case h == nil && retired && last.overtook(report):
	case report.Last:
		if h == nil {
			h = &host{hash: hash}
		} else if now.Sub(report.Born) > handover.LiveLag && (!h.expected() || now.Sub(h.row.Born) > handover.LiveLag) {
			// The host may have gone to another site. No row here outlasts the batch that that made before it came.
			s.partialUntil = now.Add(handover.Covered)
		}
		s.retire(h, report.Order, report.Born, now)
		s.farewells.keep(report.OtherSites, hash, report.Order)
		s.changed.retired = append(s.changed.retired, hash)
	default:
		if report.Born == clock.Never && (h != nil || !report.onlyAnnounces()) {
			since = clock.Never
		}
		s.hear(s.host(report.ID, since), report, now)
	}
}

// onlyAnnounces reports whether an undated word can be that of a host which has yet to report anywhere.
func (r *Report) onlyAnnounces() bool {
	for range r.Fields {
		return false
	}
	return r.SerialElsewhere == 0
}

func (r retirement) overtook(report *Report) bool {
	if report.Order.sameSender(r.order) {
		return report.Order.before(r.order)
	}
	return report.Born != clock.Never && report.Born < r.born
}

func (s *site) remove(h *host) stamp {
	h.expectedUntil = clock.Never
	delete(s.absent, h.hash)
	return s.change()
}

// dismiss takes a host off the roll, and off the copies that the site has yet to see.
func (s *site) dismiss(h *host, now clock.Time) { s.retire(h, Order{}, clock.Never, now) }

// retire dismisses a host at its own word.
func (s *site) retire(h *host, order Order, born, now clock.Time) {
	r := retirement{stamp: s.remove(h), order: order, born: born, noted: now, savedBy: now.Add(savingTime)}
	if _, known := s.retired[h.hash]; known || len(s.retired) < maxRetirements {
		s.retired[h.hash] = r
	}
}

// overtake keeps a sender's earlier calls, which may yet arrive, from bringing a host that is not on the roll.
func (s *site) overtake(hash uint64, order Order, now clock.Time) {
	r, known := s.retired[hash]
	if !known {
		r.born = clock.Never
	}
	if !order.before(r.order) && (known || len(s.retired) < maxRetirements) {
		r.order, r.noted = order, now
		s.retired[hash] = r
	}
}

func (s *site) forgetRetirements(now clock.Time) {
	if s.recallUntil == clock.Never {
		maps.DeleteFunc(s.retired, func(_ uint64, r retirement) bool { return now.Sub(r.noted) > retirementMemory })
	}
}
