package lease

import (
	"strings"

	"github.com/gammazero/deque"

	"example.com/kestrel/internal/wire"
)

const (
	// A replica remembers about this much of its latest events. A watcher that falls further
	// behind is told so, and lists again.
	maxEventBytes      = 12 << 20
	eventOverheadBytes = 160
	// A value keeps its whole log entry in memory, so an event also goes after this much more log.
	maxPinnedBytes = 4 * maxEventBytes
)

type event struct {
	kind       wire.Event_Kind
	key, owner string
	value      []byte
	version    uint64
	fence      Fence
}

func (e event) size() int { return len(e.value) + eventOverheadBytes }

// eventLog bounds the events of all homes together. Each home holds its own, the last of which
// has the home's revision.
type eventLog struct {
	order deque.Deque[eventPlace]
	bytes int
	// volume is how many bytes of commands have been applied.
	volume int
}

type eventPlace struct {
	home   *home
	volume int
}

func (s *State) emit(kind wire.Event_Kind, r *record, value []byte) {
	h, log := r.home, &s.events
	e := event{kind: kind, key: r.key, owner: r.ownerName(), value: value, version: r.version, fence: r.fence}
	h.Revision++
	h.events.PushBack(e)
	log.order.PushBack(eventPlace{h, log.volume})
	log.bytes += e.size()
	s.changed[homeTopic(h.Name)] = struct{}{}
	for log.bytes > maxEventBytes || log.volume-log.order.Front().volume >= maxPinnedBytes {
		log.dropOldest()
	}
}

func (log *eventLog) dropOldest() {
	if oldest := log.order.PopFront().home; oldest.events.Len() > 0 {
		log.bytes -= oldest.events.PopFront().size()
	}
}

// held is about how much memory the events keep, in themselves or in their log entries.
func (log *eventLog) held() int {
	if log.order.Len() == 0 {
		return 0
	}
	return max(log.bytes, log.order.Back().volume-log.order.Front().volume)
}

func (log *eventLog) forget(h *home) {
	for e := range h.events.IterPopFront() {
		log.bytes -= e.size()
	}
}

func (s *State) watch(query *wire.WatchQuery, maxBytes int) (*wire.Answer, bool) {
	name, _, _ := strings.Cut(query.GetPrefix(), "/")
	h := s.homes[name]
	if h == nil || !h.serving() {
		return s.wrongCell(name), true
	}
	// This replica may be behind the one that the watcher last read.
	if query.After >= h.Revision {
		return &wire.Answer{Position: query.After}, false
	}
	before := h.Revision - uint64(h.events.Len())
	if query.After < before {
		return &wire.Answer{Code: wire.Code_COMPACTED, Position: before}, true
	}
	answer := &wire.Answer{Position: query.After}
	p, first := page{answer: answer, limit: maxBytes}, int(query.After-before)
	for i := first; i < h.events.Len(); i++ {
		e := h.events.At(i)
		wanted := strings.HasPrefix(e.key, query.Prefix)
		if answer.More = i-first == maxScanned || wanted && !p.fits(e.size()+len(e.key)+len(e.owner)); answer.More {
			break
		}
		if answer.Position++; wanted {
			answer.Events = append(answer.Events, &wire.Event{Kind: e.kind, Revision: answer.Position, Record: &wire.Record{
				Key: e.key, Value: e.value, Version: e.version, Owner: e.owner, Fence: uint64(e.fence),
			}})
		}
	}
	s.effort += int(answer.Position-query.After) * scannedEffort
	// A watcher of a quiet prefix in a busy home is moved on before its place is forgotten.
	return answer, len(answer.Events) > 0 || answer.More || answer.Position-query.After >= uint64(min(256, h.events.Len()/4))
}
