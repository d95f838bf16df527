package verdict

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"example.com/kestrel/audit/record"
)

// A fence's lease is first held, and may then be over or deleted with its record.
const (
	held = iota
	over
	deleted
)

// position is a state of a record. The promises say that it only ever rises.
type position struct{ fence, stage, version uint64 }

func (p position) compare(q position) int {
	return cmp.Or(cmp.Compare(p.fence, q.fence), cmp.Compare(p.stage, q.stage), cmp.Compare(p.version, q.version))
}

// sighting says that the record had reached a position by the entry's return.
type sighting struct {
	*record.Entry
	at position
	// current says that the record was at that very position at some time of the call, and valued
	// that the entry has the position's value.
	current, valued bool
}

// timeline is all that is known of one key.
type timeline struct {
	*checker
	key       string
	entries   []*record.Entry
	sightings []sighting
	// writes are those known to have applied, in order. deletes are all that were not refused.
	writes  []sighting
	deletes []*record.Entry
}

func (t *timeline) gather() {
	for _, e := range t.entries {
		s := sighting{Entry: e, at: position{e.Fence, held, e.Version}}
		if e.Kind == record.Delete && !e.Never() {
			t.deletes = append(t.deletes, e)
			t.hidden[e] = true
		}
		switch ok := e.Outcome == record.OK; {
		case e.Kind == record.Put && ok:
			s.current, s.valued = true, true
		case e.Kind == record.Get && ok, e.Kind == record.Change && e.Detail == "owner":
			s.current, s.valued = ok, ok
			if e.Owner == "" {
				s.at.stage = over
			}
		case e.Kind == record.Event && e.Detail == "granted", e.Kind == record.Change && e.Detail == "put":
			s.valued = true
		case e.Kind == record.Acquire && ok:
		case (e.Kind == record.Release || e.Kind == record.Handoff) && ok:
			s.at.stage = over
		case e.Kind == record.Delete && ok, e.Kind == record.Change && e.Detail == "delete":
			s.at = position{e.Fence, deleted, 0}
		default:
			continue
		}
		t.sightings = append(t.sightings, s)
	}
	for _, s := range t.sightings {
		if s.at.stage != deleted {
			continue
		}
		causes := slices.DeleteFunc(slices.Clone(t.deletes), func(d *record.Entry) bool { return d.Fence != s.Fence || d.Call > s.Return })
		if len(causes) == 0 {
			t.broken("refused-never-applies", "the record was deleted, but every delete under that fence was refused", s.Entry)
		} else if len(causes) == 1 {
			t.applied[causes[0]] = true
		}
	}
}

// checkValues rebuilds the order of the writes, and holds every value that was seen against it.
func (t *timeline) checkValues() {
	puts, placed := map[string]*record.Entry{}, map[*record.Entry]sighting{}
	for _, e := range t.entries {
		if e.Kind == record.Put {
			puts[e.Value] = e
		}
	}
	for _, s := range t.sightings {
		if !s.valued || (s.Value == "" && s.Version == 0) {
			continue
		}
		put := puts[s.Value]
		earlier, seen := placed[put]
		switch {
		case put == nil || put.Call > s.Return:
			t.broken("real-values", "nobody had written this value to this record", s.Entry, put)
		case put.Never():
			t.broken("refused-never-applies", "the value of a refused write was seen", s.Entry, put)
		case put.Detail == record.Forged, put.Fence > s.Fence, s.Kind == record.Change && put.Fence != s.Fence:
			t.broken("fenced", "a write applied under a fence that was not the record's", s.Entry, put)
		case seen && earlier.Version != s.Version:
			t.broken("at-most-once", "one write has two versions", s.Entry, earlier.Entry, put)
		case !seen:
			placed[put], t.applied[put] = s, true
			t.writes = append(t.writes, sighting{Entry: put, at: position{put.Fence, held, s.Version}})
			if put.Expected != nil && *put.Expected+1 != s.Version {
				t.broken("expected-version", "a write applied at another version than it expected", s.Entry, put)
			}
		}
	}
	slices.SortStableFunc(t.writes, func(a, b sighting) int { return a.at.compare(b.at) })
	t.checkSuccession()
	for _, s := range t.sightings {
		if !s.valued {
			continue
		}
		var last sighting
		if i := sort.Search(len(t.writes), func(i int) bool { return t.writes[i].at.compare(s.at) > 0 }); i > 0 {
			last = t.writes[i-1]
		}
		may, must := t.deletedBetween(last.at.fence, s.Fence)
		if s.Version == 0 && (last.Entry == nil || may) {
			continue
		}
		if last.Entry == nil || last.Value != s.Value || must {
			t.broken("saved", "this is not the value of the last write before it", s.Entry, last.Entry)
		}
	}
}

// deletedBetween says whether the record may or must have been deleted under a fence in [from, to).
func (t *timeline) deletedBetween(from, to uint64) (may, must bool) {
	for _, d := range t.deletes {
		if from <= d.Fence && d.Fence < to {
			may, must = true, must || t.applied[d]
		}
	}
	return may, must
}

// checkSuccession demands that versions count the writes, but for unanswered ones that nobody saw.
func (t *timeline) checkSuccession() {
	var unseen []*record.Entry
	for _, e := range t.entries {
		if e.Kind == record.Put && !e.Never() && !t.applied[e] {
			unseen = append(unseen, e)
		}
	}
	var previous, ordered sighting
	for _, w := range t.writes {
		may, must := t.deletedBetween(previous.at.fence, w.Fence)
		room := uint64(0)
		for _, e := range unseen {
			if previous.at.fence <= e.Fence && e.Fence <= w.Fence {
				room++
				t.hidden[e] = t.hidden[e] || may || w.at.version > previous.at.version+1
			}
		}
		continues := !must && w.at.version > previous.at.version && w.at.version <= previous.at.version+1+room
		if restarts := may && w.at.version <= 1+room; !continues && !restarts {
			t.broken("saved", "the versions show that a write was lost, or applied twice", w.Entry, previous.Entry)
		}
		if previous = w; w.Sequence == 0 {
			continue
		}
		if ordered.Entry != nil && ordered.Fence == w.Fence && ordered.Sequence > w.Sequence {
			t.broken("write-order", "a lease's writes applied out of order", w.Entry, ordered.Entry)
		}
		ordered = w
	}
	may, _ := t.deletedBetween(previous.at.fence, math.MaxUint64)
	for _, e := range unseen {
		t.hidden[e] = t.hidden[e] || (may && e.Fence >= previous.at.fence)
	}
}

// checkOrder demands that no call sees or makes a state older than one that was seen before it began.
func (t *timeline) checkOrder() {
	byReturn := slices.SortedFunc(slices.Values(t.sightings), func(a, b sighting) int { return cmp.Compare(a.Return, b.Return) })
	highest := slices.Clone(byReturn)
	for i := 1; i < len(highest); i++ {
		if highest[i-1].at.compare(highest[i].at) > 0 {
			highest[i] = highest[i-1]
		}
	}
	before := func(call time.Duration) sighting {
		if i := sort.Search(len(byReturn), func(i int) bool { return byReturn[i].Return >= call }); i > 0 {
			return highest[i-1]
		}
		return sighting{}
	}
	current := slices.DeleteFunc(slices.Clone(t.sightings), func(s sighting) bool { return !s.current })
	lowest := append(slices.Clone(current), sighting{at: position{fence: math.MaxUint64}})
	for i := len(current) - 1; i >= 0; i-- {
		if lowest[i+1].at.compare(lowest[i].at) < 0 {
			lowest[i] = lowest[i+1]
		}
	}
	after := func(ret time.Duration) sighting {
		return lowest[sort.Search(len(current), func(i int) bool { return current[i].Call > ret })]
	}

	for _, w := range t.writes {
		if known := before(w.Call); w.at.compare(known.at) <= 0 {
			rule := "linearizable"
			if known.at.fence > w.Fence || known.at.stage != held {
				rule = "fenced"
			}
			t.broken(rule, "a write applied to a state that had already passed", w.Entry, known.Entry)
		}
	}
	for _, s := range current {
		if known := before(s.Call); s.Kind == record.Get && s.at.compare(known.at) < 0 {
			t.broken("linearizable", "a read went back in time", s.Entry, known.Entry)
		}
	}
	// The first acquire to return a fence need not be the one that asked for it, but the first to begin is.
	acquired := map[uint64]bool{}
	for _, e := range t.entries {
		known, next := before(e.Call), after(e.Return)
		switch {
		case e.Kind == record.Acquire && e.Outcome == record.OK && !e.Pushed && !acquired[e.Fence]:
			if acquired[e.Fence] = true; e.Fence < known.at.fence && !t.heldAt(e) {
				t.broken("fences-rise", "a grant's fence is below an earlier one", e, known.Entry)
			}
		case e.Kind == record.Delete && t.applied[e] && known.at.compare(position{e.Fence, over, 0}) >= 0:
			t.broken("fenced", "a delete applied after its lease had ended", e, known.Entry)
		case e.Outcome == record.NotFound && e.Kind == record.Get && known.Entry != nil:
			if !slices.ContainsFunc(t.deletes, func(d *record.Entry) bool {
				return d.Call < e.Return && known.at.fence <= d.Fence && d.Fence < next.at.fence
			}) {
				t.broken("saved", "the record was not found, though nobody had deleted it", e, known.Entry, next.Entry)
			}
		case known.Entry == nil || known.at.fence != next.at.fence || known.at.stage != next.at.stage:
		case e.Outcome == record.Held && known.at.stage == over,
			e.Outcome == record.Fenced && e.Kind == record.Put && e.Detail == record.Bare && known.at.stage == held && known.at.fence == e.Fence,
			e.Outcome == record.Mismatch && e.Batch == "" && known.at == next.at && e.Expected != nil && *e.Expected == known.at.version:
			t.broken("true-refusals", "the reason given was never true during the call", e, known.Entry, next.Entry)
		}
	}
}

// heldAt reports whether an acquire merely returned a lease that its session had been given before.
func (t *timeline) heldAt(acquire *record.Entry) bool {
	return slices.ContainsFunc(t.entries, func(e *record.Entry) bool {
		return e.Kind == record.Event && e.Process == acquire.Process && e.Fence == acquire.Fence && e.Call < acquire.Call
	})
}
