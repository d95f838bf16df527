package gossip

import (
	"maps"

	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/handover"
	"example.com/kestrel/internal/wire/hostwire"
)

// maxRetirements bounds those that a site remembers. One that it does not can be undone, which flags the site.
const maxRetirements = 2 * MaxSiteHosts

// Order places a call among its sender's. The zero value is before none.
type Order struct{ Sender, Serial uint64 }

func (o Order) sameSender(other Order) bool { return o.Sender != 0 && o.Sender == other.Sender }

func (o Order) before(other Order) bool { return o.sameSender(other) && o.Serial < other.Serial }

func orderOf(listing *hostwire.Listing) Order { return Order{listing.GetSender(), listing.GetSerial()} }

// retirement keeps a call that was held up from bringing a host back.
type retirement struct {
	order Order
	// born is when the last report was made, or Never, and noted when the host retired.
	born, noted clock.Time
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
			s.partialUntil, s.marked = now.Add(handover.Covered), hostMoved
		}
		s.retire(h, report.Order, report.Born, now)
		for _, site := range report.OtherSites {
			s.inventory.strike(site, hash, 0, report.Order)
		}
		if v := &s.inventory; v.own.pending[hash] != nil || len(report.OtherSites) > 0 {
			v.outbox.needed = v.outbox.version
		}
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

// retire ends the wait for a host, and takes it off the site's list.
func (s *site) retire(h *host, order Order, born, now clock.Time) {
	s.forget(h, order, born, now)
	s.inventory.unlist(h.hash, order)
}

func (s *site) forget(h *host, order Order, born, now clock.Time) {
	h.expectedUntil, h.sightings = clock.Never, nil
	delete(s.absent, h.hash)
	if _, known := s.retired[h.hash]; known || len(s.retired) < maxRetirements {
		s.retired[h.hash] = retirement{order: order, born: born, noted: now}
	}
}

// overtake keeps a sender's earlier calls, which may yet arrive, from bringing a host that the site does not await.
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
	maps.DeleteFunc(s.retired, func(_ uint64, r retirement) bool { return now.Sub(r.noted) > retirementMemory })
}
