package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/shared/beat"
	"example.com/kestrel/internal/shared/buffers"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/shared/pipeline"
	"example.com/kestrel/internal/shared/sleep"
)

const (
	// expiryGrain is how far past its deadline an operation may last, so that many end together.
	expiryGrain = 100 * time.Millisecond
	retryPause  = pipeline.RetryPause
)

// encoder makes the message for one attempt at an operation.
type encoder func(id uint64, retry bool) *kestrelv1.Operation

// request is what an operation does. Its methods are called under the session's lock.
type request interface {
	// encode makes the message for one attempt, which lasts until the link's sender takes more operations.
	encode(l *link, attempt pipeline.Attempt) *kestrelv1.Operation
	// finish is called once.
	finish(*kestrelv1.OperationResult, error)
}

// operation is a request on the session's stream, on whichever node the session has.
type operation = pipeline.Operation[request]

// functions is a request of any kind but a write.
type functions struct {
	id       uint64
	encoder  encoder
	finisher func(*kestrelv1.OperationResult, error)
}

func (f functions) encode(_ *link, attempt pipeline.Attempt) *kestrelv1.Operation {
	return f.encoder(f.id, attempt.Retry)
}

func (f functions) finish(result *kestrelv1.OperationResult, err error) { f.finisher(result, err) }

// operations is a session's unfinished operations, and what the pipeline needs to send and expire them.
type operations struct {
	pipeline.Pipeline[request]
	// link is nil while the session has no node, and links counts those that it has had.
	link  *link
	links pipeline.Link
	// expiry looks for overdue operations at expiryAt, unless that is zero.
	expiry   *time.Timer
	expiryAt time.Time
}

func newRequestID() uint64 { return rand.Uint64() | 1 }

// earlier returns ctx's deadline if that comes before the given one.
func earlier(ctx context.Context, deadline time.Time) time.Time {
	if own, ok := ctx.Deadline(); ok && own.Before(deadline) {
		return own
	}
	return deadline
}

// rouse wakes the sender if it has work.
func (p *operations) rouse() {
	if p.link != nil && p.Waiting() {
		p.link.signal()
	}
}

func (s *Session) submit(o *operation, now time.Time) {
	s.pipeline.Submit(o, now)
	if s.life.Err() != nil {
		s.giveUp(o, errSessionClosed)
		return
	}
	s.expireBy(o.Deadline)
	if l, at := s.pipeline.link, o.HeldUntil(); l != nil && at.After(now) {
		// The sender would only go back to sleep, and on a busy machine it would do so for most writes.
		l.wakeBy(at)
		return
	}
	s.pipeline.rouse()
}

// wakeBy makes sure that the sender looks at the operations no later than a time.
func (l *link) wakeBy(at time.Time) {
	if l.laterAt.IsZero() || at.Before(l.laterAt) {
		l.laterAt = at
		l.later.Reset(time.Until(at))
	}
}

// end finishes an operation. A failure is unknown instead if an attempt may yet apply.
func (s *Session) end(o *operation, verdict pipeline.Verdict, result *kestrelv1.OperationResult, err error) {
	s.pipeline.End(o, verdict)
	if err != nil && o.Uncertain() && !errors.Is(err, ErrUnknown) {
		err = failf(ErrUnknown, "an attempt got no definite answer; then %v", err)
	}
	o.Request.finish(result, err)
	s.pipeline.rouse()
}

// giveUp fails an operation that the node has not answered, unless it has ended.
func (s *Session) giveUp(o *operation, refusal error) {
	if !o.Ended() {
		s.end(o, pipeline.Unanswered, nil, refusal)
	}
}

// giveUpBy fails the operations whose deadline is no later than a time, and returns the next deadline.
func (s *Session) giveUpBy(at time.Time, refusal error) time.Time {
	overdue, next := s.pipeline.Overdue(at)
	for _, o := range overdue {
		s.giveUp(o, refusal)
	}
	return next
}

// expireBy makes sure of a look for overdue operations soon after a deadline.
func (s *Session) expireBy(deadline time.Time) {
	p, at := &s.pipeline, deadline.Add(expiryGrain)
	if !p.expiryAt.IsZero() && !at.Before(p.expiryAt) {
		return
	}
	if p.expiryAt = at; p.expiry == nil {
		p.expiry = time.AfterFunc(time.Until(at), s.expireOperations)
	} else {
		p.expiry.Reset(time.Until(at))
	}
}

var (
	errNotTaken   = failf(ErrRefused, "the node did not take the request in time")
	errOverloaded = failf(ErrRefused, "the session writes faster than the record's cell can save")
)

func (s *Session) expireOperations() {
	s.mu.Lock()
	defer s.unlock()
	s.pipeline.expiryAt = time.Time{}
	if next := s.giveUpBy(time.Now(), errNotTaken); !next.IsZero() {
		s.expireBy(next)
	}
}

// do makes an operation on a key and waits for its outcome. Only the session's end interrupts it.
func (s *Session) do(key string, encode encoder) (result *kestrelv1.OperationResult, err error) {
	done, now := make(chan struct{}), time.Now()
	s.mu.Lock()
	s.submit(&operation{
		Request: functions{newRequestID(), encode, func(answer *kestrelv1.OperationResult, failure error) {
			result, err = answer, failure
			close(done)
		}},
		Home: pipeline.Urgent(limits.HomeOf(key)), Deadline: now.Add(s.client.timeout),
	}, now)
	s.unlock()
	<-done
	return result, err
}

// insist repeats a release or a cancel, which are safe to repeat, until the cell has taken it. It
// returns the result, or nil if there was nothing to do or the session has ended.
func (s *Session) insist(key string, encode encoder) *kestrelv1.OperationResult {
	for {
		result, err := s.do(key, encode)
		again := errors.Is(err, ErrRefused) || errors.Is(err, ErrUnknown) && !errors.Is(err, errNowFenced)
		if !again || !sleep.For(s.life, limits.RenewalPeriod) {
			return result
		}
	}
}

// sendOperations sends whatever has credit, and has gathered while the previous message was on its way.
func (s *Session) sendOperations(l *link) {
	request := &kestrelv1.OperateRequest{Session: s.token, IndependentWrites: true}
	for {
		current := s.takeOperations(l, request)
		switch {
		case !current:
			_ = l.operate.CloseSend()
			return
		case len(request.Operations) == 0:
			<-l.wake
		default:
			if l.operate.Send(request) != nil {
				l.stop()
				return
			}
			// Send has encoded the messages.
			request.Session, request.Operations = "", buffers.Emptied(request.Operations)
			l.drafts = buffers.Emptied(l.drafts)
		}
	}
}

func (s *Session) takeOperations(l *link, request *kestrelv1.OperateRequest) (current bool) {
	s.mu.Lock()
	defer s.unlock()
	// An operation must not be marked as sent on a link whose reader has already cleaned up.
	if s.pipeline.link != l || l.life.Err() != nil {
		return false
	}
	l.laterAt = time.Time{}
	if !s.pipeline.Waiting() {
		return true
	}
	now := time.Now()
	for _, o := range s.pipeline.Shed(now) {
		s.giveUp(o, errOverloaded)
	}
	again := s.pipeline.Take(l.number, now, func(o *operation, attempt pipeline.Attempt) {
		message := o.Request.encode(l, attempt)
		message.Tag, message.TimeoutMs = attempt.Tag, uint32(max(1, attempt.Timeout.Milliseconds()))
		request.Operations = append(request.Operations, message)
	})
	if !again.IsZero() {
		l.wakeBy(again)
	}
	return true
}

// readResults finishes operations until the link fails, and then passes the rest to the next link.
func (s *Session) readResults(l *link) {
	for response := new(kestrelv1.OperateResponse); l.operate.RecvMsg(response) == nil; {
		s.mu.Lock()
		now, known := time.Now(), s.attached.Load()
		for _, result := range response.Results {
			s.answered(l, result, now)
		}
		if l != s.pipeline.link && s.attached.Load() != known {
			s.reopen()
		}
		s.pipeline.rouse()
		s.unlock()
		*response = kestrelv1.OperateResponse{Results: buffers.Emptied(response.Results)}
	}
	l.stop()

	s.mu.Lock()
	defer s.unlock()
	for _, o := range s.pipeline.Break(l.number) {
		s.giveUp(o, failf(ErrRefused, "the connection to the node broke"))
	}
	s.pipeline.rouse()
}

func (s *Session) answered(from *link, result *kestrelv1.OperationResult, now time.Time) {
	verdict := verdictOf(result.Failure)
	if verdict == pipeline.NoSession && from == s.pipeline.link {
		from.stop()
	}
	o := s.pipeline.Answer(result.Tag, verdict, int(result.Credit), now)
	if o == nil {
		return
	}
	if result.Failure == nil {
		o.Follow(beat.Writes{At: now.Add(time.Duration(result.BeatInUs) * time.Microsecond), Period: time.Duration(result.BeatPeriodUs) * time.Microsecond})
		s.end(o, verdict, result, nil)
	} else {
		s.end(o, verdict, nil, failureError(result.Failure))
	}
}

func verdictOf(failure *kestrelv1.Failure) pipeline.Verdict {
	switch reason := failure.GetReason(); {
	case failure == nil, reason == kestrelv1.Failure_FENCED, reason == kestrelv1.Failure_VERSION_MISMATCH:
		return pipeline.Decided
	case reason == kestrelv1.Failure_NO_SESSION:
		return pipeline.NoSession
	case reason == kestrelv1.Failure_UNKNOWN && (failure.Fenced || failure.Final):
		return pipeline.Lost
	case reason == kestrelv1.Failure_UNKNOWN:
		return pipeline.Unknown
	case reason == kestrelv1.Failure_REFUSED:
		return pipeline.Refused
	}
	return pipeline.Rejected
}
