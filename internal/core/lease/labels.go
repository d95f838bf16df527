package lease

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"strings"

	"example.com/kestrel/internal/wire"
)

// A feed must end up with each record's labels as they are, however many steps have changed them. So those of a followed
// home's records are noted before an operation touches them, and compared after it.
//
// If the operation has changed the record's owner, that event is given the final labels. Otherwise the record is marked as
// relabelled. That takes no revision, since watchers count on each being a write, a grant or the end of a lease. A feed that has
// reached the home's last event is given the marked records instead, as they are then.

// labels decide where a record goes when it has no owner.
type labels struct {
	bundle, pool string
	heritage
}

// heritage is the labels that readers do not see.
type heritage struct {
	origin string
	// holder is the session that has a record of a bundle, or last had it.
	holder SessionID
}

func (r *record) labels() labels {
	l := labels{r.bundle, r.pool, heritage{origin: r.origin}}
	if r.bundle == "" {
		return l
	}
	if l.holder = r.lastOwner; r.owner.session != nil {
		l.holder = r.owner.id
	}
	return l
}

// Lot is the name by which backups and feeds know a bundle's holder, or zero for none. It does not give the session away.
func Lot(holder SessionID) uint64 {
	if holder <= maxRecords {
		// Older backups numbered their lots, and restored records keep those numbers.
		return uint64(holder)
	}
	sum := sha256.Sum256(binary.BigEndian.AppendUint64(nil, uint64(holder)))
	return cmp.Or(binary.BigEndian.Uint64(sum[:]), 1)
}

func (h heritage) describe() *wire.Heritage {
	return &wire.Heritage{Origin: h.origin, Lot: Lot(h.holder)}
}

// completeForFeed makes a description agree with the record's events. Those name an owner that has ended until the record is passed on.
func (r *record) completeForFeed(described *wire.Record) {
	described.Heritage = r.labels().describe()
	if r.owner.session != nil {
		described.Owner, described.OwnerAddress = r.owner.name, r.owner.address
	}
}

// touchedRecords lists those that the present operation may have relabelled.
type touchedRecords struct {
	list  []touchedRecord
	index map[*record]int
}

type touchedRecord struct {
	record *record
	told   labels
	// revision is that of the operation's last change of the record's owner, or zero.
	revision uint64
}

// touchLabels comes before any change to a record's labels. It returns nil if no feed can be reading them.
func (s *State) touchLabels(r *record) *touchedRecord {
	if !r.home.Followed || r.parked != nil {
		return nil
	}
	t := &s.touchedRecords
	i, known := t.index[r]
	if !known {
		if t.index == nil {
			t.index = map[*record]int{}
		}
		i = len(t.list)
		t.index[r], t.list = i, append(t.list, touchedRecord{record: r, told: r.labels()})
	}
	return &t.list[i]
}

// tellLabels follows each operation.
func (s *State) tellLabels() {
	t := &s.touchedRecords
	for _, touched := range t.list {
		r := touched.record
		delete(t.index, r)
		switch now := r.labels(); {
		case now == touched.told || r.removed || r.parked != nil:
		case touched.revision != 0:
			s.amend(r, touched.revision)
		case s.has(toldLabels):
			visible := r.relabelling.GetVisible() || now.bundle != touched.told.bundle || now.pool != touched.told.pool
			// Fences serve as numbers, since they go on rising wherever the home moves.
			r.setRelabelling(&wire.Relabelling{Number: uint64(s.nextFence()), Visible: visible})
			s.unsaved.record(r)
		}
	}
	clear(t.list)
	t.list = t.list[:0]
}

// amend gives an event of the present operation the record's labels. Nobody can have read it yet.
func (s *State) amend(r *record, revision uint64) {
	h := r.home
	for _, events := range []*fifo[event]{&h.events, &h.passage.events} {
		if i := events.len() - 1 - int(h.Revision-revision); i >= 0 {
			s.label(events.at(i), r)
		}
	}
}

func (s *State) label(e *event, r *record) {
	e.bundle, e.pool = r.bundle, r.pool
	if e.kind != wire.Event_OWNER || !r.home.Followed || !s.has(toldLabels) {
		return
	}
	c := s.chronicle
	if now := r.labels().heritage; c.latest == nil || *c.latest != now {
		c.latest = new(now)
	}
	e.heritage = c.latest
}

// noteOwnerEvent follows one, which tells all the record's labels.
func (s *State) noteOwnerEvent(r *record) {
	if touched := s.touchLabels(r); touched != nil {
		touched.told, touched.revision = r.labels(), r.home.Revision
	}
	r.setRelabelling(nil)
}

func (r *record) setRelabelling(mark *wire.Relabelling) {
	h := r.home
	if r.relabelling == mark {
		return
	}
	if r.relabelling != nil {
		h.relabelled.Delete(r)
	}
	if r.edit().relabelling = mark; mark == nil {
		return
	}
	if h.relabelled == nil {
		h.relabelled = &recordIndex{store: r.store, compare: func(a, b *record) int { return cmp.Compare(a.relabelling.Number, b.relabelling.Number) }}
	}
	h.relabelled.ReplaceOrInsert(r)
}

// addRelabellings completes an answer that has reached the home's last event, if the query asks for them.
func (s *State) addRelabellings(h *home, query *wire.WatchQuery, answer *wire.Answer, maxBytes int) {
	if query.Relabelled == nil || h.relabelled == nil && query.LabelsAfter == nil || answer.Position != h.Revision {
		return
	}
	p := page{answer: answer, limit: maxBytes}
	if len(answer.Events) > 0 {
		p.bytes = answer.SizeVT()
	}
	add := func(r *record, mark *wire.Relabelling) bool {
		if s.effort += scannedEffort; !strings.HasPrefix(r.key, query.Prefix) {
			return true
		}
		e := &wire.Event{Kind: wire.Event_OWNER, Revision: h.Revision, Relabelling: mark, Record: s.describe(r, false)}
		r.completeForFeed(e.Record)
		e.Record.Queue = nil
		if answer.More = !p.fits(e.SizeVT() + eventOverheadBytes); !answer.More {
			answer.Events = append(answer.Events, e)
		}
		return !answer.More
	}
	if h.relabelled != nil {
		first := &record{traits: &traits{likeness: likeness{relabelling: &wire.Relabelling{Number: *query.Relabelled + 1}}}}
		h.relabelled.AscendGreaterOrEqual(first, func(r *record) bool { return add(r, r.relabelling) })
	}
	// Any record may have changed unmarked in an earlier format. A replica that is still in that one could miss a further change.
	if query.LabelsAfter != nil && !answer.More && s.has(toldLabels) {
		s.ascend(query.Prefix, *query.LabelsAfter, func(r *record) bool { return add(r, &wire.Relabelling{Visible: true}) })
		answer.AllLabels = !answer.More
	}
}
