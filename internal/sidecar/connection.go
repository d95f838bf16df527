package sidecar

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/sleep"
)

// connection is one socket of a program, with at most one session.
type connection struct {
	*Server
	socket  net.Conn
	out     *outbox
	greeted clock.Instant
	// life ends when no more requests can come.
	life    context.Context
	hangUp  context.CancelFunc
	session atomic.Pointer[session]

	mu sync.Mutex
	// running has each unanswered call but the puts.
	running map[uint64]*runningCall
	calls   sync.WaitGroup
}

type runningCall struct {
	cancel context.CancelFunc
	// withdrawn says that the program has no use for the answer.
	withdrawn bool
}

func (s *Server) serve(serving context.Context, socket net.Conn) {
	life, hangUp := context.WithCancel(context.Background())
	defer hangUp()
	c := &connection{Server: s, socket: socket, out: newOutbox(), greeted: clock.Present(), life: life, hangUp: hangUp, running: map[uint64]*runningCall{}}
	c.out.send(object{"event": "hello", "protocol": protocol, "revision": revision, "timeout_ms": s.Timeout.Milliseconds()})
	var reader, writer sync.WaitGroup
	writer.Go(func() { c.out.writeTo(socket) })
	reader.Go(func() {
		c.read()
		hangUp()
	})

	select {
	case <-life.Done():
	case <-serving.Done():
		if session := c.session.Load(); session != nil {
			session.awaitWork()
			// After an error the records pass on when they expire.
			_ = session.close(context.Background())
		}
	}
	hangUp()
	_ = socket.SetReadDeadline(time.Now())
	_ = socket.SetWriteDeadline(time.Now().Add(farewellTime))
	reader.Wait()
	var ending sync.WaitGroup
	if session := c.session.Load(); session != nil {
		defer session.program.close()
		ending.Go(session.abandon)
	}
	c.calls.Wait()
	c.out.close()
	writer.Wait()
	socket.Close()
	ending.Wait()
}

func (c *connection) read() {
	lines := bufio.NewScanner(c.socket)
	lines.Buffer(make([]byte, 16<<10), requestBytes)
	for lines.Scan() {
		r, err := parse(lines.Bytes())
		if err == nil {
			err = c.begin(r)
		}
		if err != nil {
			c.out.send(answerOf(r.ID, nil, err))
		}
		c.out.awaitBelow(mostUnreadBytes)
	}
	if errors.Is(lines.Err(), bufio.ErrTooLong) {
		c.out.send(answerOf(0, nil, invalidf("a request is over the limit of %d bytes", requestBytes)))
	}
}

// begin starts a call. Once there is a session it never waits, since signs of life come the same way.
func (c *connection) begin(r *request) error {
	s := c.session.Load()
	switch r.Call {
	case "open":
		return c.open(r)
	case "cancel":
		c.cancel(r.ID, false)
		return nil
	case "withdraw":
		if !c.cancel(r.ID, true) {
			c.withdraw(r.ID)
		}
		return nil
	}
	if call := clientCalls[r.Call]; call != nil {
		return c.start(r, func(ctx context.Context) (any, error) { return call(c, ctx, r) })
	}
	call, ordered, step := sessionCalls[r.Call], orderedCalls[r.Call], sessionSteps[r.Call]
	switch {
	case call == nil && ordered == nil && step == nil:
		return invalidf("there is no call %q", r.Call)
	case s == nil:
		return fmt.Errorf("%w: %q needs a session: call \"open\" first", client.ErrRefused, r.Call)
	case step != nil:
		return step(s, r)
	case ordered != nil:
		return c.startInOrder(r, func(ctx context.Context) func() (any, error) { return ordered(s, ctx, r) })
	}
	return c.startInOrder(r, func(ctx context.Context) func() (any, error) {
		s.beliefs.noteCall(r.Key)
		return func() (any, error) {
			result, err := call(s, context.WithValue(ctx, callKey{}, r.ID), r)
			s.beliefs.noteAnswer(r.ID, r.Key, result)
			return result, err
		}
	})
}

func (c *connection) start(r *request, call func(context.Context) (any, error)) error {
	return c.startInOrder(r, func(ctx context.Context) func() (any, error) {
		return func() (any, error) { return call(ctx) }
	})
}

// admit makes room for a call.
func (c *connection) admit(r *request) (context.Context, *runningCall, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.running[r.ID] != nil {
		return nil, nil, invalidf("call %d is still running", r.ID)
	}
	if len(c.running) >= mostCalls {
		return nil, nil, fmt.Errorf("%w: the connection has %d calls unanswered", client.ErrRefused, mostCalls)
	}
	ctx, cancel := c.bound(r)
	c.running[r.ID] = &runningCall{cancel: cancel}
	return ctx, c.running[r.ID], nil
}

// startInOrder calls begin before the next request is read, and what that returns in a goroutine.
func (c *connection) startInOrder(r *request, begin func(context.Context) (await func() (any, error))) error {
	ctx, running, err := c.admit(r)
	if err != nil {
		return err
	}
	await := begin(ctx)
	c.calls.Go(func() {
		result, err := await()
		// This comes before the lock, so that no receipt follows the answer.
		running.cancel()
		c.mu.Lock()
		delete(c.running, r.ID)
		c.mu.Unlock()
		if running.withdrawn {
			c.withdraw(r.ID)
		}
		c.out.send(answerOf(r.ID, result, err))
	})
	return nil
}

func (c *connection) bound(r *request) (context.Context, context.CancelFunc) {
	if r.TimeoutMs == 0 {
		return context.WithCancel(c.life)
	}
	return context.WithTimeout(c.life, milliseconds(r.TimeoutMs))
}

// cancel reports whether the call is still running.
func (c *connection) cancel(id uint64, withdrawn bool) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	running := c.running[id]
	if running != nil {
		running.withdrawn = running.withdrawn || withdrawn
		running.cancel()
	}
	return running != nil
}

func (c *connection) withdraw(id uint64) {
	if s := c.session.Load(); s != nil {
		s.beliefs.withdraw(id)
	}
}

func (c *connection) open(r *request) error {
	if c.session.Load() != nil {
		return invalidf("a connection has one session")
	}
	if r.ClockUs <= 0 {
		return errNoClock
	}
	ctx, cancel := c.bound(r)
	defer cancel()
	s := &session{beliefs: newBeliefs(c.out, r), pulse: newPulse(), connected: c.life, extraGrace: slowWork - c.Timeout/2}
	s.queueing, s.leaveQueues = context.WithCancel(context.Background())
	// No event may overtake the answer.
	s.beliefs.mu.Lock()
	defer s.beliefs.mu.Unlock()
	controller := client.Controller{
		Name: r.Name, TTL: milliseconds(r.TTLMs), Pool: r.Pool, Capacity: r.Capacity, Failback: r.Failback, Declines: r.Declines,
		Address:   r.Address,
		Delegates: true, Notify: s.beliefs.notice, Pulse: s.pulse.await,
	}
	if r.Revision > 0 {
		controller.Asking, controller.Undoing = c.giveReceipt, c.tellUndoing
	}
	controller.Failed = c.cancelBeforeOpening(c.Client, parseReceipts(r.Unanswered))
	opened, err := c.Client.Open(ctx, controller)
	if err != nil {
		return err
	}
	s.Session = opened
	s.program = watchProcess(c.socket, r.PID)
	s.log = c.Log.With("controller", r.Name+"@"+opened.Site())
	s.log.Info("session opened", "process_watched", s.program != nil)
	c.session.Store(s)
	c.out.send(answerOf(r.ID, object{"site": opened.Site()}, nil))
	c.calls.Go(func() { s.beliefs.keepDeadline(c.life, opened) })
	c.calls.Go(func() { c.endWith(s.program) })
	if len(r.Unanswered) > 0 {
		c.calls.Go(func() { c.cancelAfterOpening(opened, controller.Failed) })
	}
	return nil
}

// endWith ends the connection when its program has ended. That program's children may keep the socket open.
func (c *connection) endWith(program *process) {
	for program != nil && sleep.For(c.life, scanPeriod) {
		if program.awaitEnd(0) {
			c.hangUp()
		}
	}
}

var errNoClock = invalidf("clock_us must be a positive reading of the program's clock")
