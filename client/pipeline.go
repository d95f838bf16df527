package client

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/shared/buffers"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/shared/sleep"
)

const (
	// A session refuses a write at once if it has this many operations, or bytes, unfinished.
	maxUnfinished      = 1 << 16
	maxUnfinishedBytes = 256 << 20
	// maxSent is how many operations the node has at once. The rest wait here.
	maxSent = 1 << 14
	// messageBytes is where a message to the node is cut; a larger operation goes alone.
	messageBytes = 256 << 10
	// answerTime is kept back from the node's time limit, so that its refusal arrives in time.
	answerTime = 300 * time.Millisecond
	retryPause = 50 * time.Millisecond
)

// encoder makes the message for one attempt at an operation.
type encoder func(id uint64, retry bool) *kestrelv1.Operation

// request is what an operation does. Its methods are called under the session's lock.
type request interface {
	// encode makes the message for one attempt, which lasts until the sender takes more operations.
	encode(id uint64, retry bool) *kestrelv1.Operation
	// finish is called once.
	finish(*kestrelv1.OperationResult, error)
}

// functions is a request of any kind but a write.
type functions struct {
	encoder  encoder
	finisher func(*kestrelv1.OperationResult, error)
}

func (f functions) encode(id uint64, retry bool) *kestrelv1.Operation   { return f.encoder(id, retry) }
func (f functions) finish(result *kestrelv1.OperationResult, err error) { f.finisher(result, err) }

// operation is a request on the session's stream. It is repeated under one ID, on whichever node
// the session has, until it has a definite outcome or its deadline passes.
type operation struct {
	request
	deadline time.Time
	bytes    int
	// once forbids a second attempt.
	once bool

	id uint64
	// order is the operation's place among all that the session has made.
	order uint64
	// link, tag and sentAt describe the attempt in flight, if there is one.
	link   *link
	tag    uint64
	sentAt time.Time
	// uncertain is set once an attempt has ended without a definite answer.
	uncertain bool
	finished  bool
}

// pipeline holds a session's unfinished operations.
type pipeline struct {
	// link is nil while the session has no node.
	link    *link
	waiting []*operation
	// resting holds the operations that wait a moment before their next attempt.
	resting []*operation
	sent    map[uint64]*operation
	counter uint64
	pace    pace
	// expiry looks for overdue operations at expiryAt, unless that is zero.
	expiry   *time.Timer
	expiryAt time.Time

	unfinished, unfinishedBytes int
}

func newRequestID() uint64 { return rand.Uint64() | 1 }

// earlier returns ctx's deadline if that comes before the given one.
func earlier(ctx context.Context, deadline time.Time) time.Time {
	if own, ok := ctx.Deadline(); ok && own.Before(deadline) {
		return own
	}
	return deadline
}

func (p *pipeline) all() []*operation {
	all := slices.Concat(p.resting, p.waiting)
	for _, o := range p.sent {
		all = append(all, o)
	}
	return all
}

func (p *pipeline) enqueue(operations ...*operation) {
	p.waiting = append(p.waiting, operations...)
	if p.link != nil {
		p.link.signal()
	}
}

// withdraw stops waiting for the attempt in flight, if there is one.
func (p *pipeline) withdraw(o *operation) (wasSent bool) {
	if o.link == nil {
		return false
	}
	delete(p.sent, o.tag)
	o.link, o.uncertain = nil, true
	return true
}

func (s *Session) submit(o *operation) {
	p := &s.pipeline
	p.counter++
	o.id, o.order = newRequestID(), p.counter
	p.unfinished++
	p.unfinishedBytes += o.bytes
	if s.life.Err() != nil {
		s.giveUp(o, errSessionClosed)
		return
	}
	s.expireBy(o.deadline)
	p.enqueue(o)
}

func (s *Session) finish(o *operation, result *kestrelv1.OperationResult, err error) {
	o.finished = true
	s.pipeline.unfinished--
	s.pipeline.unfinishedBytes -= o.bytes
	o.finish(result, err)
}

// giveUp fails an operation with a refusal, or as unknown if an attempt may yet apply.
func (s *Session) giveUp(o *operation, refusal error) {
	if o.finished {
		return
	}
	if !s.pipeline.withdraw(o) {
		// The queue still holds it, and its values.
		s.expireBy(time.Now())
	}
	if o.uncertain {
		refusal = failf(ErrUnknown, "an attempt got no definite answer; then %v", refusal)
	}
	s.finish(o, nil, refusal)
}

// do makes an operation and waits for its outcome. Only the session's end interrupts it.
func (s *Session) do(encode encoder) error {
	outcome := make(chan error, 1)
	s.mu.Lock()
	s.submit(&operation{
		request:  functions{encode, func(_ *kestrelv1.OperationResult, err error) { outcome <- err }},
		deadline: time.Now().Add(s.client.timeout),
	})
	s.unlock()
	return <-outcome
}

// insist repeats a release or a cancel, which are safe to repeat, until the cell has taken it.
func (s *Session) insist(encode encoder) {
	for {
		err := s.do(encode)
		again := errors.Is(err, ErrRefused) || errors.Is(err, ErrUnknown) && !errors.Is(err, errNowFenced)
		if !again || !sleep.For(s.life, limits.RenewalPeriod) {
			return
		}
	}
}

// sendOperations sends whatever has gathered while the previous message was on its way.
func (s *Session) sendOperations(l *link) {
	request := &kestrelv1.OperateRequest{Session: s.token}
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
	p := &s.pipeline
	// An operation must not be marked as sent on a link whose reader has already cleaned up.
	if p.link != l || l.life.Err() != nil {
		return false
	}
	if len(p.waiting) == 0 {
		return true
	}
	now, size, taken := time.Now(), 0, 0
	if wait := p.hold(now); wait > 0 {
		l.later.Reset(wait)
		return true
	}
	for _, o := range p.waiting {
		if len(p.sent) >= maxSent || size > 0 && size+o.bytes > messageBytes {
			break
		}
		taken++
		left := o.deadline.Sub(now)
		if o.finished {
			continue
		}
		p.counter++
		o.link, o.tag, o.sentAt, p.pace.sentAt = l, p.counter, now, now
		p.sent[o.tag] = o
		message := o.encode(o.id, o.uncertain)
		message.Tag = o.tag
		message.TimeoutMs = uint32(max(1, min(max(left-answerTime, left/2), limits.RequestTimeout).Milliseconds()))
		request.Operations = append(request.Operations, message)
		size += o.bytes + limits.NameBytes
	}
	p.waiting = slices.Delete(p.waiting, 0, taken)
	return true
}

// readResults finishes operations until the link fails, and then passes the rest to the next link.
func (s *Session) readResults(l *link) {
	p := &s.pipeline
	for response := new(kestrelv1.OperateResponse); l.operate.RecvMsg(response) == nil; {
		s.mu.Lock()
		for _, result := range response.Results {
			if o := p.sent[result.Tag]; o != nil {
				s.answered(o, result)
			}
		}
		if len(p.waiting) > 0 {
			p.enqueue()
		}
		s.unlock()
		*response = kestrelv1.OperateResponse{Results: buffers.Emptied(response.Results)}
	}
	l.stop()

	s.mu.Lock()
	defer s.unlock()
	for _, o := range p.all() {
		switch {
		case o.link != l:
		case o.once:
			s.giveUp(o, failf(ErrRefused, "the connection to the node broke"))
		default:
			p.withdraw(o)
			p.enqueue(o)
		}
	}
	slices.SortFunc(p.waiting, func(a, b *operation) int { return cmp.Compare(a.order, b.order) })
}

func (s *Session) answered(o *operation, result *kestrelv1.OperationResult) {
	from := o.link
	delete(s.pipeline.sent, o.tag)
	o.link = nil
	if result.Failure == nil {
		s.finish(o, result, nil)
		return
	}
	err := failureError(result.Failure)
	again := false
	switch result.Failure.Reason {
	case kestrelv1.Failure_FENCED, kestrelv1.Failure_VERSION_MISMATCH:
		// Only the cell says these, and to a repeat only from its receipt.
		o.uncertain = false
	case kestrelv1.Failure_NO_SESSION:
		again = true
		if from == s.pipeline.link {
			from.stop()
		}
	case kestrelv1.Failure_UNKNOWN:
		o.uncertain, again = true, !result.Failure.Fenced
	case kestrelv1.Failure_REFUSED:
		// It speaks of this attempt only.
		again = o.uncertain
	}
	switch {
	case again && !o.once && time.Until(o.deadline) > 2*answerTime:
		s.rest(o)
	case errors.Is(err, ErrUnknown):
		s.finish(o, nil, err)
	default:
		s.giveUp(o, err)
	}
}

// rest sends an operation again after a pause.
func (s *Session) rest(o *operation) {
	p := &s.pipeline
	if p.resting = append(p.resting, o); len(p.resting) == 1 {
		time.AfterFunc(retryPause, func() {
			s.mu.Lock()
			defer s.unlock()
			p.enqueue(p.resting...)
			p.resting = nil
		})
	}
}
