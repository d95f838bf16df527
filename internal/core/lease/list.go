package lease

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

func (s *State) list(query *wire.ListQuery, maxBytes int) *wire.Answer {
	answer := &wire.Answer{Index: s.index}
	if name, _, oneHome := strings.Cut(query.GetPrefix(), "/"); oneHome {
		h, _ := s.servedHome(name)
		if h == nil {
			return s.wrongCell(name)
		}
		answer.Position, answer.Followed, answer.Relabelled = h.Revision, h.Followed, s.saved.Fence
		answer.MarksLabels = s.has(toldLabels)
		if query.SumReservations {
			return s.sumReservations(query, answer)
		}
	} else {
		for _, other := range slices.Sorted(maps.Keys(s.homes)) {
			if s.homes[other].serving() && strings.HasPrefix(other, name) {
				answer.Homes = append(answer.Homes, other)
			}
		}
	}
	l := s.newLister(query, page{answer: answer, limit: maxBytes})
	l.scan(query.GetPrefix())
	answer.ListsLaterHomes = len(query.GetLaterHomes()) > 0
	for i, name := range query.GetLaterHomes() {
		if answer.More {
			break
		}
		// No key equals its home's prefix, so a list that goes on after the prefix starts with that home.
		l.last = name + "/"
		if !l.look() {
			break
		}
		if h := s.homes[name]; h != nil && h.serving() {
			l.scan(l.last)
		} else {
			answer.Unserved = append(answer.Unserved, uint32(i))
		}
	}
	if s.effort += l.scanned * scannedEffort; answer.More {
		answer.Next = l.last
	}
	return answer
}

// lister fills one page of a list.
type lister struct {
	state  *State
	query  *wire.ListQuery
	page   page
	values runReader
	// prefix is that of the keys being scanned, and last the key that the page has reached.
	prefix, last   string
	limit, scanned int
	// An owner of few records is answered from its sessions, so that the size of the homes does not matter. owned is then in key order.
	ownsFew bool
	owned   []*record
}

func (s *State) newLister(query *wire.ListQuery, p page) *lister {
	l := &lister{state: s, query: query, page: p, limit: limits.ListRecords}
	if query.GetLimit() > 0 {
		l.limit = min(l.limit, int(query.Limit))
	}
	l.values = runReader{State: s, most: l.limit, wants: func(_, r *record) bool {
		return strings.HasPrefix(r.key, l.prefix) && r.matches(query)
	}}
	l.owned, l.ownsFew = s.fewOwnedBy(query.GetOwner())
	if len(query.GetLaterHomes()) == 0 {
		l.owned = slices.DeleteFunc(l.owned, func(r *record) bool { return !strings.HasPrefix(r.key, query.Prefix) })
	}
	slices.SortFunc(l.owned, func(a, b *record) int { return strings.Compare(a.key, b.key) })
	return l
}

// scan adds the matches that have a prefix, for as long as the page has room.
func (l *lister) scan(prefix string) {
	l.prefix = prefix
	if !l.ownsFew {
		l.state.ascend(prefix, l.query.GetAfter(), l.visit)
		return
	}
	first, _ := slices.BinarySearchFunc(l.owned, max(prefix, l.query.After+"\x00"), func(r *record, key string) int {
		return strings.Compare(r.key, key)
	})
	for _, r := range l.owned[first:] {
		if !strings.HasPrefix(r.key, prefix) || !l.visit(r) {
			return
		}
	}
}

// look reports whether the page may look at one more record or home.
func (l *lister) look() bool {
	if l.page.answer.More = l.scanned == maxScanned; l.page.answer.More {
		return false
	}
	l.scanned++
	return true
}

func (l *lister) visit(r *record) bool {
	if !l.look() {
		return false
	}
	if r.home.serving() && r.matches(l.query) && !l.add(r) {
		l.page.answer.More = true
		return false
	}
	l.last = r.key
	return true
}

// add reports whether a record fits the page.
func (l *lister) add(r *record) bool {
	p := &l.page
	if len(p.answer.Records) == l.limit || p.bytes >= pageBytes {
		return false
	}
	described := l.state.describe(r, false)
	if l.query.GetForFeed() {
		r.completeForFeed(described)
	}
	if l.query.GetValues() {
		described.Value = l.values.read(r, min(cmp.Or(p.limit, pageBytes), pageBytes)-p.bytes)
	}
	if !p.fits(described.SizeVT()) {
		return false
	}
	p.answer.Records = append(p.answer.Records, described)
	return true
}

func (r *record) matches(query *wire.ListQuery) bool {
	if query.GetWaiting() && !r.orphan && (r.owner.session == nil || !r.owner.ended || r.pool == "") {
		return false
	}
	return query.GetOwner() == "" || r.held() && r.owner.named(query.Owner)
}

func (s *State) fewOwnedBy(owner string) (owned []*record, few bool) {
	if owner == "" {
		return nil, false
	}
	s.effort += len(s.attached) * scannedEffort
	for _, c := range s.attached {
		if !c.named(owner) {
			continue
		}
		if len(owned)+c.records.Len() > maxScanned {
			return nil, false
		}
		s.effort += c.records.Len() * scannedEffort
		c.records.Ascend(func(r *record) bool {
			owned = append(owned, r)
			return true
		})
	}
	return owned, true
}
