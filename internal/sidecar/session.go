package sidecar

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/shared/sleep"
)

// session is a program's controller.
type session struct {
	*client.Session
	beliefs *beliefs
	pulse   *pulse
	// extraGrace makes up for the library's, which a close cuts to half of a short timeout.
	extraGrace time.Duration
	// program is nil if its end cannot be proved.
	program *process
	// connected ends with the connection.
	connected context.Context
	// queueing ends when a stopping sidecar lets no call wait any longer for another owner.
	queueing    context.Context
	leaveQueues context.CancelFunc
	closed      atomic.Bool
	log         *slog.Logger
}

// sessionSteps are taken in the order in which they come, and never wait.
var sessionSteps = map[string]func(*session, *request) error{
	"alive":    (*session).alive,
	"finished": (*session).finished,
	"put":      (*session).put,
}

// orderedCalls begin in that order too, and then run side by side.
var orderedCalls = map[string]func(*session, context.Context, *request) (await func() (any, error)){
	"write": (*session).beginWrite,
}

// sessionCalls run side by side.
var sessionCalls = map[string]func(*session, context.Context, *request) (any, error){
	"acquire":         (*session).acquire,
	"create":          (*session).create,
	"request":         (*session).request,
	"place":           (*session).place,
	"reserve":         (*session).reserve,
	"release":         (*session).release,
	"handoff":         (*session).handoff,
	"prepare_handoff": (*session).prepareHandoff,
	"wait_standby":    func(s *session, ctx context.Context, _ *request) (any, error) { return nil, s.WaitStandby(ctx) },
	"drain":           func(s *session, ctx context.Context, r *request) (any, error) { return nil, s.DrainTo(ctx, r.To) },
	"close":           func(s *session, ctx context.Context, _ *request) (any, error) { return nil, s.close(ctx) },
}

func (s *session) alive(r *request) error {
	if r.ClockUs <= 0 {
		return errNoClock
	}
	s.pulse.note(r.Read)
	s.beliefs.observe(r.reading())
	return nil
}

func (s *session) finished(r *request) error {
	s.beliefs.finished(r.leaseName)
	return nil
}

func (s *session) put(r *request) error {
	b, err := s.beliefs.find(r.leaseName)
	if err != nil {
		return err
	}
	id := r.ID
	// The library may call this from any of its methods, so it must not take the beliefs' lock.
	done := func(version uint64, err error) { s.beliefs.out.send(answerOf(id, version, err)) }
	if r.Aliases != nil {
		done = func(version uint64, err error) {
			s.beliefs.out.send(answerOf(id, aliasedVersion(b.lease, version), err))
		}
	}
	b.lease.PutAsync(r.Value, done, r.options()...)
	return nil
}

func (r *request) acquireOptions() []client.AcquireOption {
	options := []client.AcquireOption{client.InBundle(r.Bundle)}
	if r.Expiry != nil {
		options = append(options, client.Expiring(*r.Expiry.times()))
	}
	if r.Aliases != nil {
		options = append(options, client.Aliased(*r.Aliases.change()))
	}
	for key, change := range r.AliasesByKey {
		if change != nil {
			options = append(options, client.AliasedAt(key, *change.change()))
		}
	}
	return options
}

func (s *session) acquire(ctx context.Context, r *request) (any, error) {
	options := r.acquireOptions()
	if r.IfExists {
		options = append(options, client.IfExists())
	}
	if r.Wait {
		return s.queue(ctx, func(ctx context.Context) (*client.Lease, error) { return s.Acquire(ctx, r.Key, options...) })
	}
	return s.granted(s.TryAcquire(ctx, r.Key, options...))
}

func (s *session) create(ctx context.Context, r *request) (any, error) {
	options := r.acquireOptions()
	if len(r.Records) == 1 {
		for key, value := range r.Records {
			return s.granted(s.Create(ctx, key, value, options...))
		}
	}
	leases, err := s.CreateBundle(ctx, r.Bundle, r.Records, options...)
	return s.beliefs.acquired(leases...), err
}

func (s *session) request(ctx context.Context, r *request) (any, error) {
	return s.queue(ctx, func(ctx context.Context) (*client.Lease, error) { return s.Request(ctx, r.Key) })
}

// queue makes a call that could wait for ever.
func (s *session) queue(ctx context.Context, wait func(context.Context) (*client.Lease, error)) (any, error) {
	if s.queueing.Err() != nil {
		return nil, fmt.Errorf("%w: the sidecar is stopping", client.ErrRefused)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.queueing, cancel)()
	return s.granted(wait(ctx))
}

func (s *session) granted(lease *client.Lease, err error) (any, error) {
	if err != nil {
		return nil, err
	}
	return s.beliefs.acquired(lease), nil
}

// beginWrite gives a batch its place among its leases' writes, and never waits. A program may have given up on
// the batch while it was in the socket, and made a later write that it must not undo.
func (s *session) beginWrite(ctx context.Context, r *request) (await func() (any, error)) {
	var batch []client.Mutation
	var deleted []*belief
	for _, m := range r.Mutations {
		b, err := s.beliefs.find(m.leaseName)
		if err != nil {
			return func() (any, error) { return nil, err }
		}
		if m.Delete {
			deleted = append(deleted, b)
		}
		batch = append(batch, client.Mutation{Lease: b.lease, Value: m.Value, Delete: m.Delete, IfVersion: m.IfVersion, Expiry: m.Expiry.times(), Aliases: m.Aliases.change()})
	}
	var settlings []func()
	for _, b := range deleted {
		settlings = append(settlings, s.beliefs.leave(b))
	}
	awaitWrite := s.BeginWrite(ctx, batch...)
	return func() (any, error) {
		versions, err := awaitWrite()
		for _, settle := range slices.Backward(settlings) {
			settle()
		}
		return writeResult(batch, versions), err
	}
}

func (s *session) release(ctx context.Context, r *request) (any, error) {
	b, err := s.beliefs.find(r.leaseName)
	if err != nil {
		return nil, err
	}
	// The library may not know of the close yet, and a release that overtook it would take the record out of its pool.
	if s.beliefs.leaveToClose(b) {
		return nil, fmt.Errorf("%w: %q passes on when its session has closed", client.ErrUnknown, r.Key)
	}
	settle := s.beliefs.leave(b)
	defer settle()
	return nil, b.lease.Release(ctx)
}

func (s *session) handoff(ctx context.Context, r *request) (any, error) {
	b, err := s.beliefs.find(r.leaseName)
	if err != nil {
		return nil, err
	}
	settle := s.beliefs.handOff(b.bundle)
	defer settle()
	return nil, b.lease.Handoff(ctx, r.To)
}

func (s *session) prepareHandoff(ctx context.Context, r *request) (any, error) {
	b, err := s.beliefs.find(r.leaseName)
	if err != nil {
		return nil, err
	}
	return nil, b.lease.PrepareHandoff(ctx, r.To)
}

// awaitWork recalls every lease, and waits until the program has finished with them or has been silent for its TTL.
// A program's own close cannot wait so, since it may come from that very work.
func (s *session) awaitWork() {
	s.beliefs.recallAll()
	// Work that waits in a queue cannot see its recall.
	leave := time.AfterFunc(min(s.beliefs.timeLeft(), s.TTL()), s.leaveQueues)
	defer leave.Stop()
	// After an error the other records pass on with the close.
	drain := time.AfterFunc(slowWork, func() { _ = s.Drain(s.connected) })
	defer drain.Stop()
	for s.beliefs.unfinished() && s.pulse.silence() < s.TTL() && sleep.For(s.connected, time.Millisecond) {
		continue
	}
}

// close passes the records on once the program has stopped believing. The library's own grace would not do: a
// paused program with a TTL of 10 s outlasts it. One that has read its recalls has stopped, and its work gets slowWork.
func (s *session) close(ctx context.Context) error {
	s.beliefs.recallAll()
	recalls, began := s.beliefs.out.count(), time.Now()
	mayBelieve := func() bool { return s.beliefs.timeLeft() > 0 && !s.pulse.hasRead(recalls) }
	mayFinish := func() bool { return time.Since(began) < s.extraGrace && s.beliefs.unfinished() }
	for mayBelieve() || mayFinish() {
		if !sleep.For(s.connected, time.Millisecond) {
			return fmt.Errorf("%w: the connection ended during the close", client.ErrUnknown)
		}
	}
	err := s.Close(context.WithoutCancel(ctx))
	s.beliefs.reviewAll()
	if !s.closed.Swap(true) {
		s.log.Info("session closed", "error", err)
	}
	return err
}

// abandon ends the session of a connection that has ended. That alone proves nothing: the program may have lost
// the socket to a proxy or a stray close, and still act until its deadline.
func (s *session) abandon() {
	s.beliefs.recallAll()
	ended := s.program.awaitEnd(s.beliefs.timeLeft())
	if !ended {
		time.Sleep(s.beliefs.timeLeft())
	}
	s.beliefs.giveUp()
	err := s.Crashed(context.Background())
	if !s.closed.Swap(true) {
		s.log.Warn("a program left without closing its session", "process_ended", ended, "error", err)
	}
}
