package lease

import (
	"maps"
	"slices"
	"strings"

	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

// A quota is asked only when a client creates a record or makes values larger. Grants, deals, moves and
// restores are counted and never refused, so a home may be over its quota, as it may once that is lowered.

// meter is what one home has under one quota.
type meter struct {
	quota *wire.Quota
	// keys is what the counted keys begin with: "nyc/radios/" for the quota "*/radios/" in the home nyc.
	keys           string
	records, bytes int
}

// QuotasVersion is that of the quotas that the log last named.
func (s *State) QuotasVersion() uint64 { return s.saved.Quotas.GetVersion() }

func (s *State) setQuotas(quotas *wire.Quotas) {
	if quotas.GetVersion() <= s.QuotasVersion() {
		return
	}
	s.saved.Quotas = detached(quotas)
	for _, h := range s.homes {
		s.fitMeters(h)
	}
}

// fitMeters gives a home a meter for each quota that covers it. Only a new prefix's records are counted afresh.
func (s *State) fitMeters(h *home) {
	old := h.meters
	h.meters = nil
	for _, quota := range s.saved.Quotas.GetList() {
		names, opened := limits.Opens(quota.Prefix, h.Name)
		if !opened {
			continue
		}
		m := meter{quota: quota, keys: h.Name + "/" + names}
		if i := slices.IndexFunc(old, func(known meter) bool { return known.keys == m.keys }); i >= 0 {
			m.records, m.bytes = old[i].records, old[i].bytes
		} else {
			s.ascend(m.keys, "", func(r *record) bool {
				m.records++
				m.bytes += len(r.key) + int(r.size)
				return true
			})
			s.effort += m.records * scannedEffort
		}
		h.meters = append(h.meters, m)
	}
}

// meter notes that a key has gained so many records and bytes, or lost them.
func (h *home) meter(key string, records, bytes int) {
	for i := range h.meters {
		if m := &h.meters[i]; strings.HasPrefix(key, m.keys) {
			m.records += records
			m.bytes += bytes
		}
	}
}

// refuseExcess returns the answer to a write or a creation that would pass a quota. A batch counts as a whole: at a full
// quota, one that moves 100 bytes from one record to another applies, and so does one that only shrinks a value.
func (s *State) refuseExcess(h *home, mutations []*wire.Mutation) *wire.Result {
	for i := range h.meters {
		if refusal := s.refuseUnder(&h.meters[i], h, mutations); refusal != nil {
			return refusal
		}
	}
	return nil
}

func (s *State) refuseUnder(m *meter, h *home, mutations []*wire.Mutation) *wire.Result {
	records, bytes := s.growth(m.keys, mutations)
	if passes(m.quota.Records, m.records, records) {
		return failure(wire.Code_OVER_QUOTA, "the quota of %s allows %d records in a home, and %s would have %d", m.quota.Prefix, *m.quota.Records, h.Name, m.records+records)
	}
	if passes(m.quota.Bytes, m.bytes, bytes) {
		return failure(wire.Code_OVER_QUOTA, "the quota of %s allows %d bytes in a home, and %s would have %d", m.quota.Prefix, *m.quota.Bytes, h.Name, m.bytes+bytes)
	}
	return nil
}

// refuseCreation is refuseExcess for an acquire of a record that does not exist.
func (s *State) refuseCreation(h *home, acquire *wire.Acquire) *wire.Result {
	if len(h.meters) == 0 {
		return nil
	}
	return s.refuseExcess(h, createdBy(acquire))
}

func createdBy(acquire *wire.Acquire) []*wire.Mutation {
	if len(acquire.Create) > 0 {
		return acquire.Create
	}
	return []*wire.Mutation{{Key: acquire.Key}}
}

// refusedKeys is what the keys begin with under the widest quota that refuses an acquire.
func (s *State) refusedKeys(acquire *wire.Acquire) (keys string) {
	h := s.homes[limits.HomeOf(acquire.Key)]
	if h == nil {
		return ""
	}
	for _, m := range h.meters {
		wider := keys == "" || len(m.keys) < len(keys)
		if wider && s.refuseUnder(&m, h, createdBy(acquire)) != nil {
			keys = m.keys
		}
	}
	return keys
}

func passes(limit *uint64, used, more int) bool {
	return limit != nil && more > 0 && uint64(used+more) > *limit
}

// growth is what some mutations would add under a prefix.
func (s *State) growth(prefix string, mutations []*wire.Mutation) (records, bytes int) {
	for _, m := range mutations {
		if !strings.HasPrefix(m.Key, prefix) {
			continue
		}
		switch r := s.records.find(m.Key); {
		case r == nil:
			records++
			bytes += len(m.Key) + len(m.Value)
		case m.Delete:
			// The key may stay, for the first in the queue.
			bytes -= int(r.size)
		default:
			bytes += len(m.Value) - int(r.size)
		}
	}
	return records, bytes
}

// fullness is the larger of the parts of its two limits that a home uses.
func (m meter) fullness() float64 {
	part := func(used int, limit *uint64) float64 {
		if limit == nil {
			return 0
		}
		return float64(used) / float64(max(*limit, 1))
	}
	return max(part(m.records, m.quota.Records), part(m.bytes, m.quota.Bytes))
}

// QuotaUse sums up the cell's homes for each quota that covers any of their records.
func (s *State) QuotaUse() (all []*wire.QuotaUse) {
	uses := map[*wire.Quota]*wire.QuotaUse{}
	for _, name := range slices.Sorted(maps.Keys(s.homes)) {
		h := s.homes[name]
		if !h.serving() && h.Phase != wire.HomeState_FROZEN {
			continue
		}
		for _, m := range h.meters {
			if m.records == 0 {
				continue
			}
			use := uses[m.quota]
			if use == nil {
				use = &wire.QuotaUse{Prefix: m.quota.Prefix}
				uses[m.quota] = use
				all = append(all, use)
			}
			use.Records += uint64(m.records)
			use.Bytes += uint64(m.bytes)
			if m.fullness() > use.Fullest {
				use.FullestHome, use.Fullest = name, m.fullness()
			}
			if m.fullness() >= 1 {
				use.FullHomes++
			}
		}
	}
	return all
}
