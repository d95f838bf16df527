package store

import "sync"

// queue hands a goroutine all the writes that have built up while it was busy, so that they share
// one sync. Raft's limits on entries in flight bound its length.
type queue[W any] struct {
	mu     sync.Mutex
	filled sync.Cond
	writes []W
	done   []func()
	closed bool
}

func (q *queue[W]) start(running *sync.WaitGroup, write func([]W), finished func(...func())) {
	q.filled.L = &q.mu
	running.Go(func() {
		for {
			q.mu.Lock()
			for len(q.writes) == 0 && !q.closed {
				q.filled.Wait()
			}
			writes, done := q.writes, q.done
			q.writes, q.done = nil, nil
			q.mu.Unlock()
			if len(writes) == 0 {
				return
			}
			write(writes)
			finished(done...)
		}
	})
}

func (q *queue[W]) push(write W, done func()) {
	q.mu.Lock()
	q.writes, q.done = append(q.writes, write), append(q.done, done)
	q.mu.Unlock()
	q.filled.Signal()
}

func (q *queue[W]) close() {
	q.mu.Lock()
	q.closed = true
	q.mu.Unlock()
	q.filled.Signal()
}

func callAll(calls ...func()) {
	for _, call := range calls {
		call()
	}
}
