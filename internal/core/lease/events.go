package lease

import (
	"cmp"
	"strings"

	"example.com/kestrel/internal/wire"
)

const (
	// A replica remembers about this much of its latest events. A watcher that falls further
	// behind reads the home's chronicle.
	maxEventBytes      = 12 << 20
	eventOverheadBytes = 160
	// A value keeps its whole log entry in memory, so an event also goes after this much more log.
	maxPinnedBytes = 4 * maxEventBytes
	// A waiting watcher is moved on once it is this many changes of other keys behind. Until then
	// another home's writes can push those out, so a home keeps as many keys of the events that it drops.
	maxPassedOver = 256
)

type event struct {
	kind wire.Event_Kind
	// joined says that the home's event before this one is of the same write, batch or creation.
	joined bool
	// expired is a wire.Idle, and says that an expiry has caused a delete.
	expired      uint8
	naming       naming
	key, owner   string
	address      string
	value        []byte
	version      uint64
	fence        Fence
	bundle, pool string
	// heritage is set in a followed home's changes of owner.
	heritage *heritage
	expiry   expiry
	listing  *listing
	// atMs is the leader's Unix time at the entry, or zero.
	atMs int64
}

func (e event) size() int { return len(e.value) + e.listing.bytes() + eventOverheadBytes }

// eventLog bounds the events of all homes together. Each home holds its own, the last of which
// has the home's revision.
type eventLog struct {
	order fifo[eventRun]
	bytes int
	// volume is how many bytes of commands have been applied.
	volume int
	// inBatch is set while the events of one batch are made, and begun from the first of them on.
	inBatch, begun bool
	// expired is set while an expiry deletes a record.
	expired wire.Idle
}

// eventRun is some events of one home and one command that follow each other.
type eventRun struct {
	home          *home
	volume, count int
}

// beginBatch joins the events that are made until endBatch.
func (log *eventLog) beginBatch() { log.inBatch = true }

func (log *eventLog) endBatch() { log.inBatch, log.begun = false, false }

func (s *State) emit(kind wire.Event_Kind, r *record, value []byte) {
	h, log := r.home, &s.events
	e := event{kind: kind, key: r.key, owner: r.ownerName(), address: r.ownerAddress(), value: value, version: r.version, fence: r.fence, expiry: r.expiry}
	if r.naming != unnamed {
		e.naming, e.listing = r.naming, r.listing()
	}
	if kind == wire.Event_DELETE {
		e.expired = uint8(log.expired)
	}
	if s.has(datedEvents) {
		e.atMs = s.history.nowMs
	}
	e.joined, log.begun = log.begun, log.inBatch
	if s.label(&e, r); h.Followed {
		s.chronicle.add(h, &e)
	}
	if h.Revision++; kind == wire.Event_OWNER {
		s.noteOwnerEvent(r)
	}
	if kind != wire.Event_PUT {
		s.changed[ownersTopic] = struct{}{}
	}
	h.events.push(e)
	log.bytes += e.size()
	if last := log.order.len() - 1; last >= 0 && log.order.at(last).home == h && log.order.at(last).volume == log.volume {
		log.order.at(last).count++
	} else {
		log.order.push(eventRun{h, log.volume, 1})
		// No query is answered in the middle of a command, so once for each run is enough.
		s.changed[homeTopic(h.Name)] = struct{}{}
	}
	for log.bytes > maxEventBytes || log.volume-log.order.at(0).volume >= maxPinnedBytes {
		log.dropOldest()
	}
}

func (log *eventLog) dropOldest() {
	oldest := log.order.at(0)
	if h := oldest.home; h.events.len() > 0 {
		e := h.events.pop()
		log.bytes -= e.size()
		if h.dropped.push(e.key); h.dropped.len() > maxPassedOver {
			h.dropped.pop()
		}
	}
	if oldest.count--; oldest.count == 0 {
		log.order.pop()
	}
}

// memory is about how much the events keep, in themselves or in their log entries.
func (log *eventLog) memory() int {
	if log.order.len() == 0 {
		return 0
	}
	return max(log.bytes, log.order.at(log.order.len()-1).volume-log.order.at(0).volume)
}

func (log *eventLog) forget(h *home) {
	for h.events.len() > 0 {
		log.bytes -= h.events.pop().size()
	}
	h.dropped = fifo[string]{}
}

// droppedUnder reports whether any of the last so many dropped events had a prefix, or may have.
func (h *home) droppedUnder(prefix string, count uint64) bool {
	if count > uint64(h.dropped.len()) {
		return true
	}
	for i := h.dropped.len() - int(count); i < h.dropped.len(); i++ {
		if strings.HasPrefix(*h.dropped.at(i), prefix) {
			return true
		}
	}
	return false
}

func (s *State) watch(query *wire.WatchQuery, maxBytes int) (*wire.Answer, bool) {
	name, _, _ := strings.Cut(query.GetPrefix(), "/")
	h := s.homes[name]
	if h == nil || !h.serving() {
		return s.wrongCell(name), true
	}
	// This replica may be behind the one that the watcher last read.
	if query.After >= h.Revision {
		answer := &wire.Answer{Position: query.After}
		s.addRelabellings(h, query, answer, maxBytes)
		return answer, len(answer.Events) > 0 || answer.More || answer.AllLabels
	}
	before := h.Revision - uint64(h.events.len())
	if query.After < before && h.droppedUnder(query.Prefix, before-query.After) {
		return &wire.Answer{Code: wire.Code_COMPACTED, Position: before}, true
	}
	answer := eventPage(&h.events, before, query, maxBytes)
	s.addRelabellings(h, query, answer, maxBytes)
	s.effort += int(answer.Position-query.After) * scannedEffort
	// A watcher of a quiet prefix in a busy home is moved on before its place is forgotten.
	return answer, len(answer.Events) > 0 || answer.More || answer.Position-query.After >= uint64(min(maxPassedOver, h.events.len()/4))
}

// eventPage answers a query from the events that follow a revision.
func eventPage(events *fifo[event], before uint64, query *wire.WatchQuery, maxBytes int) *wire.Answer {
	answer := &wire.Answer{Position: max(query.After, before)}
	p, first := page{answer: answer, limit: maxBytes}, int(answer.Position-before)
	for start := first; start < events.len(); {
		end, bytes := nextBatch(events, start, query)
		answer.More = start-first >= maxScanned || bytes > 0 && !p.fits(bytes)
		if answer.More {
			break
		}
		for joined := false; start < end; start++ {
			answer.Position++
			if e := events.at(start); e.wantedBy(query) {
				told := &wire.Event{Kind: e.kind, Revision: answer.Position, Joined: joined, Record: e.record(query.Whole && !query.OwnersOnly), Expired: wire.Idle(e.expired)}
				if query.Whole && !joined {
					told.AtMs = e.atMs
				}
				answer.Events = append(answer.Events, told)
				joined = true
			}
		}
	}
	if query.OwnersOnly {
		wire.OmitSameOwners(answer.Events)
	}
	return answer
}

// nextBatch returns where an answer may next end, and what the wanted events up to there take.
func nextBatch(events *fifo[event], start int, query *wire.WatchQuery) (end, bytes int) {
	for end = start; end < events.len(); end++ {
		e := events.at(end)
		if end > start && (!query.Whole || !e.joined) {
			break
		}
		if e.wantedBy(query) {
			bytes += e.size() + len(e.key) + len(e.owner) + len(e.address) + len(e.bundle) + len(e.pool)
			if e.heritage != nil {
				bytes += len(e.heritage.origin)
			}
		}
	}
	return end, bytes
}

func (e *event) wantedBy(query *wire.WatchQuery) bool {
	return (!query.OwnersOnly || e.kind != wire.Event_PUT) && strings.HasPrefix(e.key, query.Prefix)
}

func (e *event) record(whole bool) *wire.Record {
	record := &wire.Record{Key: e.key, Value: e.value, Version: e.version, Owner: e.owner, OwnerAddress: e.address, Fence: uint64(e.fence), Bundle: e.bundle, Pool: e.pool, Expiry: e.expiry.describe()}
	record.Aliases, record.IsAlias = e.listing.keys(), e.naming == pointing
	if whole && e.heritage != nil {
		record.Heritage = e.heritage.describe()
	}
	return record
}

// feed answers for one home after another, until the page is full.
func (s *State) feed(query *wire.FeedQuery, maxBytes int) (answer *wire.Answer, news bool) {
	answer = &wire.Answer{}
	// A failover is not over until front ends have heard of it.
	if s.FeedsWait && !query.OwnersOnly() {
		return answer, false
	}
	left := cmp.Or(maxBytes, pageBytes)
	for _, home := range query.GetHomes() {
		part, _ := s.watch(home, max(left, 1))
		if part.NeedsBytes > 0 && !news {
			return &wire.Answer{NeedsBytes: part.NeedsBytes}, true
		}
		answer.Parts, answer.More = append(answer.Parts, part), part.More
		if part.More {
			return answer, true
		}
		if len(part.Events) > 0 || part.Code != wire.Code_OK {
			left -= part.SizeVT()
			news = true
		}
	}
	return answer, news
}
