package replica

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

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
	caller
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
	caller
	query []byte
	until time.Duration
}

func (r *Replica) onQuery(c caller, request *wire.Request) {
	q := &r.queries
	if !request.Stale {
		r.read(c, func() {
			answer, _ := r.query(request.Query)
			r.answer(c, answer)
		})
		return
	}
	if request.Eager {
		if leader := r.peer(r.Leader()); leader != nil && r.now >= q.eagerUntil {
			leader.heartbeatDue = true
		}
		q.eagerUntil = max(q.eagerUntil, r.now+min(time.Duration(request.WaitMs)*time.Millisecond, maxWait)+TickPeriod)
	}
	r.inTurn(c, func() { r.answerOrPark(c, request) })
}

// query asks the machine, and counts its work against the cycle.
func (r *Replica) query(query []byte) (answer []byte, news bool) {
	answer, news = r.machine.Query(query)
	if gradual, ok := r.machine.(Gradual); ok {
		r.turns.spent += gradual.TakeEffort()
	}
	return answer, news
}

// answer sends what query returned.
func (r *Replica) answer(c caller, answer []byte) {
	r.reply(c, wire.Reply_OK, answer)
	r.recycle(answer)
}

func (r *Replica) recycle(answer []byte) {
	if recycling, ok := r.machine.(Recycling); ok {
		recycling.Recycle(answer)
	}
}

func (r *Replica) answerOrPark(c caller, request *wire.Request) {
	q := &r.queries
	answer, news := r.query(request.Query)
	switch {
	case news || request.WaitMs == 0:
		r.answer(c, answer)
	case q.parkedCount >= maxWaitingQueries:
		r.reply(c, wire.Reply_BUSY, nil)
	default:
		topic := ""
		if topical, ok := r.machine.(Topical); ok {
			topic = topical.Topic(request.Query)
		}
		if q.parked == nil {
			q.parked = map[string][]*parkedQuery{}
		}
		wait := min(time.Duration(request.WaitMs)*time.Millisecond, maxWait)
		q.parked[topic] = append(q.parked[topic], &parkedQuery{c, request.Query, r.now + wait})
		q.parkedCount++
	}
}

// read calls answer once the replica has applied everything committed before now.
func (r *Replica) read(c caller, answer func()) {
	q := &r.queries
	if q.reads >= maxWaitingQueries {
		r.reply(c, wire.Reply_BUSY, nil)
		return
	}
	q.reads++
	q.unasked = append(q.unasked, &read{c, r.now, answer})
}

// readsMayRide reports whether reads wait that a round of writes would confirm about as soon as Raft.
func (r *Replica) readsMayRide() bool {
	unasked := r.queries.unasked
	return len(unasked) > 0 && r.role == raft.StateLeader && r.proposals.bytes < maxHeldBytes && r.now-unasked[0].since < 2*batchWindow
}

// confirmReadsBy lets the reads that wait share a proposal's round, and so cost no messages of their
// own. Whatever was committed before they began comes before it in the log.
func (r *Replica) confirmReadsBy(p *proposal) {
	q := &r.queries
	if !r.readsMayRide() {
		return
	}
	q.number++
	batch := &readBatch{number: q.number, term: r.identity.Term, askedAt: r.now, reads: q.unasked}
	q.batches, q.unasked = append(q.batches, batch), nil
	done := p.done
	p.done = func(outcome wire.Reply_Outcome, answer []byte) {
		if outcome == wire.Reply_OK {
			batch.index = r.applied
		}
		done(outcome, answer)
	}
}

// issueReads asks Raft to confirm the reads that no round of writes will, and returns when to look again.
func (r *Replica) issueReads() time.Duration {
	q := &r.queries
	// Raft answers for a lone voter at once, even before it knows what its last run committed.
	if len(q.unasked) == 0 && !q.overdue || !r.hasLeader() || r.appliedTerm < r.identity.Term {
		return never
	}
	// A leader with writes in flight is likely to start another round soon.
	if due := r.GathersUntil(); r.now < due && len(r.proposals.pending) > 1 && r.readsMayRide() {
		return due
	}
	if q.number++; len(q.unasked) > 0 {
		q.batches = append(q.batches, &readBatch{number: q.number, term: r.identity.Term, askedAt: r.now, reads: q.unasked})
	}
	q.unasked, q.overdue = nil, false
	r.node.ReadIndex(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, r.origin), q.number))
	return never
}

func (r *Replica) onReadIndex(state raft.ReadState) {
	if len(state.RequestCtx) != 16 || binary.BigEndian.Uint64(state.RequestCtx) != r.origin {
		return
	}
	// An index that is good for one batch is good for all that were asked for before it.
	number := binary.BigEndian.Uint64(state.RequestCtx[8:])
	for _, batch := range r.queries.batches {
		if batch.number <= number && batch.index == 0 {
			batch.index = state.Index
		}
	}
}

// changedTopics returns the topics that may have had news since the last call.
func (r *Replica) changedTopics() []string {
	q := &r.queries
	// An answer from the middle of a batch would only be followed by another.
	if q.checked == r.applied && !q.recheckAll || r.applying.done > 0 {
		return nil
	}
	topics := []string{""}
	if topical, ok := r.machine.(Topical); ok {
		topics = topical.Changed()
	}
	if q.recheckAll {
		topics = slices.AppendSeq(slices.Collect(maps.Keys(q.parked)), maps.Keys(r.pushes.byTopic))
		slices.Sort(topics)
	}
	q.checked, q.recheckAll = r.applied, false
	return topics
}

func (r *Replica) answerQueries() {
	q, topics := &r.queries, r.changedTopics()
	r.push(topics)
	q.batches = slices.DeleteFunc(q.batches, func(batch *readBatch) bool {
		if batch.index == 0 || batch.index > r.applied {
			return false
		}
		q.reads -= len(batch.reads)
		for _, read := range batch.reads {
			r.inTurn(read.caller, read.answer)
		}
		return true
	})
	for _, topic := range topics {
		r.unpark(topic, func(p *parkedQuery) bool {
			if !r.turns.open() {
				request := &wire.Request{Query: p.query, WaitMs: uint32(max(p.until-r.now, 0).Milliseconds())}
				r.inTurn(p.caller, func() { r.answerOrPark(p.caller, request) })
				return true
			}
			answer, news := r.query(p.query)
			if news {
				r.answer(p.caller, answer)
			}
			return news
		})
	}
}

// unpark drops the queries of a topic that answered reports to have answered.
func (r *Replica) unpark(topic string, answered func(*parkedQuery) bool) {
	q := &r.queries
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

// leaving reports whether those who wait here for news should go elsewhere: the replica is leaving
// its group, is behind it, or is cut off from it.
func (r *Replica) leaving() bool {
	return r.resigned || !r.seated() || r.detector.Stalled() || r.detector.Behind() || r.cutOff()
}

// cutOff reports whether the replica has had no leader and no majority for longer than an election takes.
func (r *Replica) cutOff() bool {
	return !r.led() && !r.inTouch() && r.detector.SinceLed() > 2*detector.SuspectAfter+r.detector.OwnDelay()
}

func (r *Replica) expireQueries() {
	if recycling, ok := r.machine.(Recycling); ok {
		recycling.Rest()
	}
	q := &r.queries
	q.batches = slices.DeleteFunc(q.batches, func(batch *readBatch) bool {
		if batch.term == r.identity.Term && r.now-batch.askedAt < readRetry {
			return false
		}
		// The batch keeps its number, so an answer that is only slow still serves it.
		if batch.term == r.identity.Term && r.hasLeader() && r.now-batch.reads[0].since < readTimeout+r.detector.OwnDelay() {
			batch.askedAt, q.overdue = r.now, q.overdue || batch.index == 0
			return false
		}
		q.unasked = append(q.unasked, batch.reads...)
		return true
	})
	q.unasked = slices.DeleteFunc(q.unasked, func(read *read) bool {
		if waited := r.now - read.since; waited < leaderWait+r.detector.OwnDelay() || waited < readTimeout+r.detector.OwnDelay() && r.hasLeader() {
			return false
		}
		q.reads--
		r.reply(read.caller, wire.Reply_UNAVAILABLE, nil)
		return true
	})

	leaving := r.leaving()
	r.endSubscriptions(leaving)
	due := func(p *parkedQuery) bool { return leaving || r.now >= p.until }
	var topics []string
	for topic, parked := range q.parked {
		if slices.ContainsFunc(parked, due) {
			topics = append(topics, topic)
		}
	}
	slices.Sort(topics)
	for _, topic := range topics {
		r.unpark(topic, func(p *parkedQuery) bool {
			if leaving {
				r.reply(p.caller, wire.Reply_UNAVAILABLE, nil)
			} else if due(p) {
				answer, _ := r.query(p.query)
				r.answer(p.caller, answer)
			}
			return due(p)
		})
	}
}
