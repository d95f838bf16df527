package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/shared/pipeline"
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
	w := &write{done: done}
	w.mutations = append(w.firstMutation[:0], mutation(Mutation{Lease: l, Value: value}, options))
	if err := l.session.startWrite(context.Background(), w); err != nil {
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
	return s.write(ctx, 0, batch)
}

// BeginWrite is like [Session.Write], but returns at once, with a function that must be called and waits for the outcome.
// The batch never applies after a later write of its leases. So a delete that has to wait until the session has left its
// record's queue is refused if such a write comes meanwhile. Do not change the batch until its outcome.
func (s *Session) BeginWrite(ctx context.Context, batch ...Mutation) (await func() (versions []uint64, err error)) {
	if slices.ContainsFunc(batch, func(m Mutation) bool { return m.Delete && m.Lease != nil && len(m.Lease.placesLeaving()) > 0 }) {
		turn := s.writeTurns.Add(1)
		return func() ([]uint64, error) { return s.write(ctx, turn, batch) }
	}
	w, ended := newWrite(0, batch)
	err := checkSending(ctx)
	if err == nil {
		err = s.startWrite(ctx, w)
	}
	return func() ([]uint64, error) {
		if err != nil {
			return nil, err
		}
		return w.await(ctx, ended)
	}
}

func checkSending(ctx context.Context) error {
	if ctx.Err() != nil && (!endedByLease(ctx) || errors.Is(context.Cause(ctx), ErrDoubt)) {
		return failf(ErrRefused, "the write was not sent: %v", context.Cause(ctx))
	}
	return nil
}

func (s *Session) write(ctx context.Context, turn uint64, batch []Mutation) (versions []uint64, err error) {
	if err := checkSending(ctx); err != nil {
		return nil, err
	}
	if slices.ContainsFunc(batch, func(m Mutation) bool { return m.Delete }) {
		// The wait for the queue and the write share one timeout.
		var cancel context.CancelFunc
		ctx, cancel = s.client.bound(ctx)
		defer cancel()
	}
	for _, m := range batch {
		if m.Delete && m.Lease != nil {
			if err := m.Lease.awaitPlacesLeft(ctx); err != nil {
				return nil, err
			}
		}
	}
	w, ended := newWrite(turn, batch)
	if err := s.startWrite(ctx, w); err != nil {
		return nil, err
	}
	return w.await(ctx, ended)
}

// newWrite also returns a channel that is closed when the write has its outcome.
func newWrite(turn uint64, batch []Mutation) (*write, <-chan struct{}) {
	ended := make(chan struct{})
	w := &write{turn: turn, done: func(uint64, error) { close(ended) }}
	w.mutations = append(w.firstMutation[:0], batch...)
	return w, ended
}

func (w *write) await(ctx context.Context, ended <-chan struct{}) (versions []uint64, err error) {
	s := w.session
	select {
	case <-ended:
		return w.versions, w.err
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
		// Its lane may still hold it, and its values.
		s.expireBy(time.Now())
		s.unlock()
	}
	<-ended
	return w.versions, w.err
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

// write is an unfinished batch. It is in the chain of each lease that it names.
type write struct {
	operation
	session   *Session
	mutations []Mutation
	id        uint64
	// turn is its place in the order of the session's writes. If zero, it takes the next as it starts.
	turn uint64
	// done runs once versions and err are set and the session's lock is free. next is the write after it.
	done     func(firstVersion uint64, err error)
	versions []uint64
	err      error
	next     *write

	// A batch of one record needs no other memory.
	firstMutation [1]Mutation
	firstPlace    [1]pipeline.Place[request]
}

// startWrite takes a write that has its mutations and done, and copies its values.
func (s *Session) startWrite(ctx context.Context, w *write) error {
	batch := w.mutations
	size, err := s.checkBatch(batch)
	if err != nil {
		return failf(ErrInvalid, "%v", err)
	}
	if size >= costlyCopyBytes && s.full(batch, size) {
		return errBacklog
	}
	now := time.Now()
	w.session, w.id = s, newRequestID()
	w.operation = operation{
		Request: w, Home: limits.HomeOf(batch[0].Lease.key), Bytes: size, Deadline: earlier(ctx, now.Add(s.client.timeout)), Places: w.firstPlace[:0],
	}
	for i := range batch {
		batch[i].Value = bytes.Clone(batch[i].Value)
		if expected := batch[i].IfVersion; expected != nil {
			batch[i].IfVersion = new(*expected)
		}
		if expiry := batch[i].Expiry; expiry != nil {
			batch[i].Expiry = new(*expiry)
		}
		batch[i].Aliases = batch[i].Aliases.clone()
	}

	s.mu.Lock()
	defer s.unlock()
	if w.turn == 0 {
		w.turn = s.writeTurns.Add(1)
	}
	for _, m := range batch {
		if m.Lease.ended != nil {
			return m.Lease.over()
		}
		if m.Lease.writeTurn > w.turn {
			return failf(ErrRefused, "a later write of %q has come first", m.Lease.key)
		}
	}
	if s.life.Err() != nil {
		return errSessionClosed
	}
	w.Inherited = endsInheritance(batch)
	if !w.Inherited && s.pipeline.Full(size) {
		return errBacklog
	}
	if batch[0].Lease.writes.Next() > 1 && s.pipeline.Overloaded(w.Home, now) {
		return errOverloaded
	}
	for _, m := range batch {
		m.Lease.writeTurn = w.turn
		w.Places = append(w.Places, pipeline.Place[request]{Chain: &m.Lease.writes})
	}
	s.submit(&w.operation, now)
	for _, m := range batch {
		if m.Delete {
			m.Lease.end(ErrReleased)
			m.Lease.undecided = true
		}
	}
	return nil
}

// costlyCopyBytes is the size from which a write that will be refused is worth finding out before it is copied.
const costlyCopyBytes = 16 << 10

func (s *Session) full(batch []Mutation, bytes int) bool {
	s.mu.Lock()
	defer s.unlock()
	return !endsInheritance(batch) && s.pipeline.Full(bytes)
}

// endsInheritance reports whether a batch has only first writes of pushed leases, whose values grow little. An heir makes
// one for each of its records at once. The caller holds the session's lock.
func endsInheritance(batch []Mutation) bool {
	return !slices.ContainsFunc(batch, func(m Mutation) bool {
		l := m.Lease
		return !l.pushed || l.writes.Next() > 1 || len(m.Value) > 2*len(l.value)+inheritedGrowthBytes
	})
}

// inheritedGrowthBytes is by how much such a value may outgrow twice the inherited one.
const inheritedGrowthBytes = 4 << 10

var errBacklog = failf(ErrRefused, "the session has too many operations unfinished")

func (s *Session) checkBatch(batch []Mutation) (size int, err error) {
	if len(batch) == 0 || len(batch) > limits.BatchRecords {
		return 0, fmt.Errorf("a batch has 1 to %d records, not %d", limits.BatchRecords, len(batch))
	}
	for i, m := range batch {
		if m.Lease == nil || m.Lease.session != s {
			return 0, errors.New("each mutation needs a lease of this session")
		}
		if err := m.check(); err != nil {
			return 0, err
		}
		if limits.HomeOf(m.Lease.key) != limits.HomeOf(batch[0].Lease.key) {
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

func (m *Mutation) check() error {
	if m.Delete && m.Expiry != nil {
		return errors.New("a delete sets no expiry")
	}
	if err := m.Aliases.check(); err != nil {
		return err
	}
	if err := limits.Value(m.Value); err != nil {
		return err
	}
	return m.Expiry.check()
}

// draft is the message for an attempt at a write, with room for one mutation.
type draft struct {
	message   kestrelv1.Operation
	variant   kestrelv1.Operation_Batch
	batch     kestrelv1.BatchRequest
	mutations [1]*kestrelv1.Mutation
	first     kestrelv1.Mutation
}

// draftsAtOnce is the most drafts in one allocation.
const draftsAtOnce = 32

func (l *link) newDraft() *draft {
	if len(l.drafts) == cap(l.drafts) {
		l.drafts = make([]draft, 0, min(2*cap(l.drafts)+1, draftsAtOnce))
	}
	l.drafts = l.drafts[:len(l.drafts)+1]
	return &l.drafts[len(l.drafts)-1]
}

func (w *write) encode(l *link, attempt pipeline.Attempt) *kestrelv1.Operation {
	d := l.newDraft()
	d.message.Kind, d.variant.Batch = &d.variant, &d.batch
	d.batch.RequestId, d.batch.Retry, d.batch.LastAttempt, d.batch.Mutations = w.id, attempt.Retry, attempt.Last, d.mutations[:0]
	for i, m := range w.mutations {
		place, mutation := w.Places[i], &d.first
		if i > 0 {
			mutation = &kestrelv1.Mutation{}
		}
		*mutation = kestrelv1.Mutation{
			Key: m.Lease.key, Fence: uint64(m.Lease.fence), Value: m.Value, Delete: m.Delete, ExpectedVersion: m.IfVersion,
			Sequence: place.Sequence, After: place.After(&w.operation), Expiry: m.Expiry.message(), Aliases: m.Aliases.message(),
		}
		d.batch.Mutations = append(d.batch.Mutations, mutation)
	}
	return &d.message
}

func (w *write) finish(result *kestrelv1.OperationResult, err error) {
	s := w.session
	versions := result.GetVersions()
	if err == nil && len(versions) != len(w.mutations) {
		err = failf(ErrUnknown, "the node answered %d mutations with %d versions", len(w.mutations), len(versions))
	}
	for _, m := range w.mutations {
		if m.Delete {
			err = m.Lease.unlessOver(err)
		}
	}
	over := errors.Is(err, ErrFenced) || errors.Is(err, errNowFenced)
	var perhapsDeleted []*Lease
	for i, m := range w.mutations {
		l := m.Lease
		switch {
		case over && len(w.mutations) == 1, m.Delete && err == nil:
			l.drop()
		case m.Delete && errors.Is(err, ErrUnknown):
			perhapsDeleted = append(perhapsDeleted, l)
		case m.Delete:
			// The cell does not say which of a batch's fences was out of date. That lease ends by its own notice.
			l.restore()
		case err == nil && versions[i] > l.version:
			l.value, l.version = m.Value, versions[i]
		}
		if lists := result.GetAliasLists(); err == nil && m.Aliases != nil && i < len(lists) {
			l.noteAliases(lists[i].Aliases, versions[i])
		}
		l.review()
	}
	if len(perhapsDeleted) > 0 {
		s.giveToPool(perhapsDeleted)
	}
	if w.versions, w.err = versions, err; s.lastEnded == nil {
		s.ended = w
	} else {
		s.lastEnded.next = w
	}
	s.lastEnded = w
}
