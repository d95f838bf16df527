package transport

import (
	"bytes"
	"sync"
	"sync/atomic"

	"example.com/kestrel/internal/shared/buffers"
)

const (
	// A lane holds Options.QueueBytes over all sites, and no more than half of that or maxQueueBytes
	// for one. Past either, Send refuses, but never for a queue below smallQueueBytes: dead peers
	// cannot crowd out a live one.
	defaultLaneBytes = 512 << 20
	maxQueueBytes    = 64 << 20
	smallQueueBytes  = 64 << 10
	// Messages up to smallMessageBytes, such as acknowledgements, may take a quarter more.
	smallMessageBytes = 4 << 10
	// messageOverhead is about what a queued message takes besides its payload.
	messageOverhead = 32
	// maxSpareMessages bounds the array that a queue reuses, so that a burst's is freed.
	maxSpareMessages = 256
)

type message struct {
	kind    Kind
	payload []byte
	// pooled is the payload's buffer, if it came from the pool.
	pooled *[]byte
}

func (m message) cost() int {
	if m.pooled != nil {
		return cap(*m.pooled) + messageOverhead
	}
	return len(m.payload) + messageOverhead
}

// laneTotal is the bytes that wait in all of a lane's queues.
type laneTotal struct {
	atomic.Int64
	limit int
}

// queue holds the messages that wait for one lane of one site. Its methods need mu held.
type queue struct {
	mu      sync.Mutex
	waiting []message
	// bytes counts the waiting messages, and those taken but not yet released.
	bytes int
	total *laneTotal
	// busy is set while a goroutine is at work to empty the queue: delivering it, or dialling for it.
	busy bool
}

func (q *queue) push(m message) bool {
	laneLimit, limit := q.total.limit, min(q.total.limit/2, maxQueueBytes)
	if len(m.payload) <= smallMessageBytes {
		laneLimit, limit = laneLimit+laneLimit/4, limit+limit/4
	}
	if q.bytes > smallQueueBytes && (q.bytes+m.cost() > limit || q.total.Load() > int64(laneLimit)) {
		return false
	}
	q.waiting = append(q.waiting, m)
	q.bytes += m.cost()
	q.total.Add(int64(m.cost()))
	return true
}

// take returns all that waits, in exchange for an empty batch from release.
func (q *queue) take(spare []message) []message {
	batch := q.waiting
	q.waiting = spare
	return batch
}

// takeSome is like take, but stops at the message that brings the batch to a size.
func (q *queue) takeSome(spare []message, size int) []message {
	for i, m := range q.waiting {
		if size -= len(m.payload); size <= 0 && i+1 < len(q.waiting) {
			spare = append(spare, q.waiting[:i+1]...)
			clear(q.waiting[:i+1])
			q.waiting = q.waiting[i+1:]
			return spare
		}
	}
	return q.take(spare)
}

// release ends the count of a batch, and returns it empty for reuse.
func (q *queue) release(batch []message) []message {
	cost := 0
	for _, m := range batch {
		if cost += m.cost(); m.pooled != nil {
			buffers.Pool{}.Put(m.pooled)
		}
	}
	q.bytes -= cost
	q.total.Add(int64(-cost))
	if cap(batch) > maxSpareMessages {
		return nil
	}
	clear(batch)
	return batch[:0]
}

// sendLocal delivers to this site, in order and never on the sender's goroutine.
func (t *Transport) sendLocal(lane Lane, m message) bool {
	// The handler owns its payload, and the sender may have given the same one to other sites.
	m.payload = bytes.Clone(m.payload)
	q := &t.local[lane]
	q.mu.Lock()
	defer q.mu.Unlock()
	if !q.push(m) {
		return false
	}
	if !q.busy {
		q.busy = t.spawn(func() { t.deliverLocal(lane) })
	}
	return true
}

func (t *Transport) deliverLocal(lane Lane) {
	q := &t.local[lane]
	var batch []message
	for {
		q.mu.Lock()
		batch = q.take(q.release(batch))
		q.busy = len(batch) > 0
		q.mu.Unlock()
		if len(batch) == 0 {
			return
		}
		for _, m := range batch {
			t.deliver(t.options.Site, lane, m)
		}
	}
}
