package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/limits"
)

// Put saves a value and returns the record's new version. The lease's writes apply in the order in
// which they were made, each at most once, however often the library has to send them.
//
// A lease in doubt or recalled may still write, since the fence decides. If ctx ends because the
// lease is recalled, Put waits for its outcome all the same.
func (l *Lease) Put(ctx context.Context, value []byte, options ...WriteOption) (version uint64, err error) {
	return only(l.session.Write(ctx, mutation(Mutation{Lease: l, Value: value}, options)))
}

// PutAsync is like [Lease.Put], but returns at once. It calls done from another goroutine, which
// done must not block.
func (l *Lease) PutAsync(value []byte, done func(version uint64, err error), options ...WriteOption) {
	batch := []Mutation{mutation(Mutation{Lease: l, Value: value}, options)}
	_, err := l.session.startWrite(context.Background(), batch, func(versions []uint64, err error) { done(only(versions, err)) })
	if err != nil {
		go done(0, err)
	}
}

// Delete removes the record and ends the lease. If the cell refuses, the lease resumes.
func (l *Lease) Delete(ctx context.Context, options ...WriteOption) error {
	_, err := l.session.Write(ctx, mutation(Mutation{Lease: l, Delete: true}, options))
	return err
}

// Write changes records of one home, all or none, and returns their new versions. Otherwise it is
// like [Lease.Put].
func (s *Session) Write(ctx context.Context, batch ...Mutation) (versions []uint64, err error) {
	if ctx.Err() != nil && (!endedByLease(ctx) || errors.Is(context.Cause(ctx), ErrDoubt)) {
		return nil, failf(ErrRefused, "the write was not sent: %v", context.Cause(ctx))
	}
	type result struct {
		versions []uint64
		err      error
	}
	outcome := make(chan result, 1)
	w, err := s.startWrite(ctx, slices.Clone(batch), func(versions []uint64, err error) { outcome <- result{versions, err} })
	if err != nil {
		return nil, err
	}
	select {
	case r := <-outcome:
		return r.versions, r.err
	case <-ctx.Done():
	}
	switch cause := context.Cause(ctx); {
	case errors.Is(cause, ErrRecalled), errors.Is(cause, ErrReleased):
	case endedByLease(ctx):
		// The write goes on, so that a lease that resumes knows its record's value.
		return nil, failf(ErrUnknown, "%v", cause)
	default:
		s.mu.Lock()
		s.giveUp(&w.operation, failf(ErrRefused, "the caller gave up: %v", cause))
		s.unlock()
	}
	r := <-outcome
	return r.versions, r.err
}

func mutation(m Mutation, options []WriteOption) Mutation {
	if len(options) == 0 {
		return m
	}
	// Only this copy escapes to the heap.
	changed := m
	for _, option := range options {
		option(&changed)
	}
	return changed
}

func only(versions []uint64, err error) (uint64, error) {
	if err != nil {
		return 0, err
	}
	return versions[0], nil
}

// write is an unfinished batch. It is in the list of each lease that it names.
type write struct {
	operation
	session   *Session
	mutations []Mutation
	sequences []uint64
	done      func([]uint64, error)
}

// startWrite takes ownership of the batch, but copies its values.
func (s *Session) startWrite(ctx context.Context, batch []Mutation, done func([]uint64, error)) (*write, error) {
	size, err := s.checkBatch(batch)
	if err != nil {
		return nil, failf(ErrInvalid, "%v", err)
	}
	w := &write{session: s, mutations: batch, sequences: make([]uint64, len(batch)), done: done}
	w.operation = operation{encode: w.encodeAttempt, finish: w.finished, bytes: size, deadline: earlier(ctx, time.Now().Add(s.client.timeout))}
	for i := range batch {
		batch[i].Value = bytes.Clone(batch[i].Value)
		if expected := batch[i].IfVersion; expected != nil {
			batch[i].IfVersion = new(*expected)
		}
	}

	s.mu.Lock()
	defer s.unlock()
	for _, m := range batch {
		if m.Lease.ended != nil {
			return nil, m.Lease.over()
		}
	}
	if s.life.Err() != nil {
		return nil, errSessionClosed
	}
	if p := &s.pipeline; p.unfinished >= maxUnfinished || p.unfinishedBytes+size > maxUnfinishedBytes {
		return nil, failf(ErrRefused, "the session has %d operations of %d bytes unfinished", p.unfinished, p.unfinishedBytes)
	}
	for i, m := range batch {
		m.Lease.sequence++
		w.sequences[i] = m.Lease.sequence
		m.Lease.writes = append(m.Lease.writes, w)
		if m.Delete {
			m.Lease.end(ErrReleased)
		}
	}
	s.submit(&w.operation)
	return w, nil
}

func (s *Session) checkBatch(batch []Mutation) (size int, err error) {
	if len(batch) == 0 || len(batch) > limits.BatchRecords {
		return 0, fmt.Errorf("a batch has 1 to %d records, not %d", limits.BatchRecords, len(batch))
	}
	for i, m := range batch {
		if m.Lease == nil || m.Lease.session != s {
			return 0, errors.New("each mutation needs a lease of this session")
		}
		if err := limits.Value(m.Value); err != nil {
			return 0, err
		}
		if homeOf(m.Lease.key) != homeOf(batch[0].Lease.key) {
			return 0, fmt.Errorf("a batch stays within one home, but has %q and %q", batch[0].Lease.key, m.Lease.key)
		}
		if slices.ContainsFunc(batch[:i], func(other Mutation) bool { return other.Lease.key == m.Lease.key }) {
			return 0, fmt.Errorf("a batch names %q twice", m.Lease.key)
		}
		size += len(m.Lease.key) + len(m.Value)
	}
	if size > limits.BatchBytes {
		return 0, fmt.Errorf("batch is %d bytes; the limit is %d", size, limits.BatchBytes)
	}
	return size, nil
}

func homeOf(key string) string {
	home, _, _ := strings.Cut(key, "/")
	return home
}

func (w *write) sequenceFor(l *Lease) uint64 {
	return w.sequences[slices.IndexFunc(w.mutations, func(m Mutation) bool { return m.Lease == l })]
}

// placeIn finds the write in a lease's list, which may be long.
func (w *write) placeIn(l *Lease) int {
	place, _ := slices.BinarySearchFunc(l.writes, w.order, func(other *write, order uint64) int { return cmp.Compare(other.order, order) })
	return place
}

func (w *write) encodeAttempt(id uint64, retry bool) *kestrelv1.Operation {
	request := &kestrelv1.BatchRequest{RequestId: id, Retry: retry, Mutations: make([]*kestrelv1.Mutation, len(w.mutations))}
	for i, m := range w.mutations {
		l := m.Lease
		request.Mutations[i] = &kestrelv1.Mutation{
			Key: l.key, Fence: uint64(l.fence), Value: m.Value, Delete: m.Delete, ExpectedVersion: m.IfVersion, Sequence: w.sequences[i],
		}
		if place := w.placeIn(l); place > 0 {
			request.Mutations[i].After = l.writes[place-1].sequenceFor(l)
		}
	}
	return &kestrelv1.Operation{Kind: &kestrelv1.Operation_Batch{Batch: request}}
}

func (w *write) finished(result *kestrelv1.OperationResult, err error) {
	s := w.session
	versions := result.GetVersions()
	if err == nil && len(versions) != len(w.mutations) {
		err = failf(ErrUnknown, "the node answered %d mutations with %d versions", len(w.mutations), len(versions))
	}
	if line := w.mutations[0].Lease.line; err == nil && line != nil {
		now := time.Now()
		s.pipeline.pace.observe(now.Sub(w.sentAt), &line.quickest, now)
	}
	fenced := errors.Is(err, ErrFenced) || errors.Is(err, errNowFenced)
	for i, m := range w.mutations {
		l := m.Lease
		place := w.placeIn(l)
		if place == 0 {
			l.writes[0], l.writes = nil, l.writes[1:]
		} else {
			l.writes = slices.Delete(l.writes, place, place+1)
		}
		switch {
		case fenced && len(w.mutations) == 1:
			l.drop()
		case m.Delete && fenced:
			// The cell does not say which of a batch's fences was out of date.
			l.settle(ErrUnknown, false, false)
		case m.Delete:
			l.settle(err, true, false)
		case err == nil && versions[i] > l.version:
			l.value, l.version = m.Value, versions[i]
		}
		// The next write waits at the node for this one, whose sequence the cell may never reach.
		if err != nil && l.line != nil && place < len(l.writes) {
			next := &l.writes[place].operation
			if !errors.Is(err, ErrVersionMismatch) && s.pipeline.withdraw(next) {
				s.pipeline.enqueue(next)
			}
		}
		l.review()
	}
	s.callbacks = append(s.callbacks, func() { w.done(versions, err) })
}
