package serving

import (
	"maps"
	"slices"
	"time"

	"example.com/kestrel/internal/core/replica/detector"
	"example.com/kestrel/internal/wire"
)

// Past this many waiting queries of either kind a replica answers "busy".
const maxWaitingQueries = 32768

// queries holds linearizable reads until Raft confirms them, and stale queries until there is news.
type queries struct {
	// unasked have no read index on its way yet.
	unasked []*read
	batches []*readBatch
	number  uint64
	reads   int
	// overdue is set while a batch wants its read index asked for again.
	overdue bool

	parked      map[string][]*parkedQuery
	parkedCount int
	// checked is the applied index at which the parked queries were last looked at.
	checked    uint64
	recheckAll bool
	// eagerUntil is set while a query may wait that wants each commit at once.
	eagerUntil time.Duration
}

type read struct {
	Caller
	since  time.Duration
	answer func()
}

// readBatch is the reads that share one read index. Its context is never used twice, or a late
// answer could confirm reads that began after it was given.
type readBatch struct {
	number, term, index uint64
	askedAt             time.Duration
	reads               []*read
}

type parkedQuery struct {
	Caller
	query []byte
	until time.Duration
}

// Query takes a request with a query.
func (s *Server) Query(c Caller, request *wire.Request) {
	q := &s.queries
	if !request.Stale {
		s.Read(c, func() { s.answer(c, request.Query, false) })
		return
	}
	if request.Eager {
		q.eagerUntil = max(q.eagerUntil, s.now+min(time.Duration(request.WaitMs)*time.Millisecond, maxWait)+detector.Period)
	}
	s.inTurn(c, func() { s.answerOrPark(c, request) })
}

// answer asks the machine, and counts its work against the cycle. It replies unless the caller may wait and there is no news.
func (s *Server) answer(c Caller, query []byte, mayWait bool) (replied bool) {
	var answer []byte
	var news bool
	if !s.contain(c, func() { answer, news = s.machine.Query(query) }) {
		return true
	}
	if laborious, ok := s.machine.(Laborious); ok {
		s.turns.spent += laborious.TakeEffort()
	}
	if mayWait && !news {
		return false
	}
	s.replica.Reply(c, wire.Reply_OK, answer)
	s.recycle(answer)
	return true
}

// contain refuses the caller if a read of the machine panics. A read changes no replicated state, so the replica can go on.
func (s *Server) contain(c Caller, read func()) (returned bool) {
	if s.Panicked != nil {
		defer func() {
			if cause := recover(); cause != nil {
				s.Panicked(cause)
				s.replica.Reply(c, wire.Reply_UNAVAILABLE, nil)
			}
		}()
	}
	read()
	return true
}

func (s *Server) recycle(answer []byte) {
	if recycling, ok := s.machine.(Recycling); ok {
		recycling.Recycle(answer)
	}
}

func (s *Server) answerOrPark(c Caller, request *wire.Request) {
	q := &s.queries
	switch {
	case s.answer(c, request.Query, request.WaitMs > 0):
	case q.parkedCount >= maxWaitingQueries:
		s.replica.Reply(c, wire.Reply_BUSY, nil)
	default:
		topic := ""
		if topical, ok := s.machine.(Topical); ok {
			topic = topical.Topic(request.Query)
		}
		if q.parked == nil {
			q.parked = map[string][]*parkedQuery{}
		}
		wait := min(time.Duration(request.WaitMs)*time.Millisecond, maxWait)
		q.parked[topic] = append(q.parked[topic], &parkedQuery{c, request.Query, s.now + wait})
		q.parkedCount++
	}
}

// Read calls answer once the replica has applied everything committed before now.
func (s *Server) Read(c Caller, answer func()) {
	q := &s.queries
	if q.reads >= maxWaitingQueries {
		s.replica.Reply(c, wire.Reply_BUSY, nil)
		return
	}
	q.reads++
	q.unasked = append(q.unasked, &read{c, s.now, answer})
}

// Unasked says since when reads have waited for which no confirmation is on its way, if any do.
func (s *Server) Unasked() (since time.Duration, some bool) {
	if len(s.queries.unasked) == 0 {
		return 0, false
	}
	return s.queries.unasked[0].since, true
}

// Ride takes those reads, which must be some, for a proposal that is about to be made. confirm takes its index once it is applied.
func (s *Server) Ride() (confirm func(index uint64)) {
	s.queries.number++
	batch := s.batchUnasked()
	return func(index uint64) { batch.index = index }
}

// NeedsIndex reports whether Raft should be asked for a read index.
func (s *Server) NeedsIndex() bool { return len(s.queries.unasked) > 0 || s.queries.overdue }

// AskIndex says that it is being asked, and returns a number for Confirm.
func (s *Server) AskIndex() (number uint64) {
	q := &s.queries
	q.number++
	if len(q.unasked) > 0 {
		s.batchUnasked()
	}
	q.overdue = false
	return q.number
}

func (s *Server) batchUnasked() *readBatch {
	q := &s.queries
	batch := &readBatch{number: q.number, term: s.replica.Term(), askedAt: s.now, reads: q.unasked}
	q.batches = append(q.batches, batch)
	q.unasked = nil
	return batch
}

// Confirm takes Raft's answer. An index that is good for one batch is good for all that were asked for before it.
func (s *Server) Confirm(number, index uint64) {
	for _, batch := range s.queries.batches {
		if batch.number <= number && batch.index == 0 {
			batch.index = index
		}
	}
}

// Eager reports whether a query may be waiting that wants each commit at once.
func (s *Server) Eager() bool { return s.now < s.queries.eagerUntil }

// Reloaded says that a snapshot has replaced the machine's state, so any topic may have news.
func (s *Server) Reloaded() { s.queries.recheckAll = true }

// changedTopics returns the topics that may have had news since the last call.
func (s *Server) changedTopics(midBatch bool) []string {
	q := &s.queries
	// An answer from the middle of a batch would only be followed by another.
	if q.checked == s.replica.Applied() && !q.recheckAll || midBatch {
		return nil
	}
	topics := []string{""}
	if topical, ok := s.machine.(Topical); ok {
		topics = topical.Changed()
	}
	if q.recheckAll {
		topics = slices.AppendSeq(slices.Collect(maps.Keys(q.parked)), maps.Keys(s.pushes.byTopic))
		slices.Sort(topics)
	}
	q.checked, q.recheckAll = s.replica.Applied(), false
	return topics
}

// Answer serves all for whom the replica has now applied enough. midBatch says that more entries are about to be.
func (s *Server) Answer(midBatch bool) {
	q, topics := &s.queries, s.changedTopics(midBatch)
	s.push(topics)
	q.batches = slices.DeleteFunc(q.batches, func(batch *readBatch) bool {
		if batch.index == 0 || batch.index > s.replica.Applied() {
			return false
		}
		q.reads -= len(batch.reads)
		for _, read := range batch.reads {
			s.inTurn(read.Caller, read.answer)
		}
		return true
	})
	for _, topic := range topics {
		s.Wake(topic)
	}
}

// Wake answers the queries that wait on a topic, if the machine has news for them.
func (s *Server) Wake(topic string) {
	s.unpark(topic, func(p *parkedQuery) bool {
		if !s.turns.open() {
			request := &wire.Request{Query: p.query, WaitMs: uint32(max(p.until-s.now, 0).Milliseconds())}
			s.inTurn(p.Caller, func() { s.answerOrPark(p.Caller, request) })
			return true
		}
		return s.answer(p.Caller, p.query, true)
	})
}

// unpark drops the queries of a topic that answered reports to have answered.
func (s *Server) unpark(topic string, answered func(*parkedQuery) bool) {
	q := &s.queries
	parked := q.parked[topic]
	if len(parked) == 0 {
		return
	}
	left := slices.DeleteFunc(parked, answered)
	q.parkedCount -= len(parked) - len(left)
	if q.parked[topic] = left; len(left) == 0 {
		delete(q.parked, topic)
	}
}

// Tick repeats or refuses what has waited too long, beyond a delay that may be the replica's own doing.
func (s *Server) Tick(ownDelay time.Duration) {
	if recycling, ok := s.machine.(Recycling); ok {
		recycling.Rest()
	}
	q := &s.queries
	q.batches = slices.DeleteFunc(q.batches, func(batch *readBatch) bool {
		if batch.term == s.replica.Term() && s.now-batch.askedAt < readRetry {
			return false
		}
		// The batch keeps its number, so an answer that is only slow still serves it.
		if batch.term == s.replica.Term() && s.replica.HasLeader() && s.now-batch.reads[0].since < readTimeout+ownDelay {
			batch.askedAt, q.overdue = s.now, q.overdue || batch.index == 0
			return false
		}
		q.unasked = append(q.unasked, batch.reads...)
		return true
	})
	q.unasked = slices.DeleteFunc(q.unasked, func(read *read) bool {
		if waited := s.now - read.since; waited < LeaderWait+ownDelay || waited < readTimeout+ownDelay && s.replica.HasLeader() {
			return false
		}
		q.reads--
		s.replica.Reply(read.Caller, wire.Reply_UNAVAILABLE, nil)
		return true
	})

	leaving := s.replica.Leaving()
	s.endSubscriptions(leaving)
	due := func(p *parkedQuery) bool { return leaving || s.now >= p.until }
	var topics []string
	for topic, parked := range q.parked {
		if slices.ContainsFunc(parked, due) {
			topics = append(topics, topic)
		}
	}
	slices.Sort(topics)
	for _, topic := range topics {
		s.unpark(topic, func(p *parkedQuery) bool {
			if leaving {
				s.replica.Reply(p.Caller, wire.Reply_UNAVAILABLE, nil)
			} else if due(p) {
				s.answer(p.Caller, p.query, false)
			}
			return due(p)
		})
	}
}
