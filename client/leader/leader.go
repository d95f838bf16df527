// Package leader runs a function in one of several programs at a time, across sites and clusters.
package leader

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/shared/sleep"
)

const (
	defaultStopTime = 500 * time.Millisecond
	// retryPause follows a failure to stand for election.
	retryPause = 200 * time.Millisecond
	// Timers stand still during a suspend, so the deadline is read at least so often.
	lookPeriod = 50 * time.Millisecond
)

// ErrOverran says that the function was still running when its lease ran out. Another may lead by now, so exit at once.
var ErrOverran = errors.New("the leader's function did not stop before its lease ran out")

type settings struct {
	name     string
	stopTime time.Duration
}

// An Option changes how a program stands for election.
type Option func(*settings)

// WithName sets what others see as the leader. The default is the host's name.
func WithName(name string) Option { return func(s *settings) { s.name = name } }

// WithStopTime sets how long the function may take to return: 0.5 s by default, and 8.3 s at most. It is added to the
// fleet's TTL, up to 10 s in all, so a failover takes that much longer.
func WithStopTime(stopTime time.Duration) Option { return func(s *settings) { s.stopTime = stopTime } }

// Run queues for a key, and calls lead once it has the lease. No two calls for one key overlap, in any programs,
// unless a program is paused, its lease is revoked by force, or Run returns [ErrOverran]. Against those, give the fence to whatever lead commands.
//
// The context of lead ends with ctx, on a recall, and a stop time before the lease would fall into doubt. Its Err reads the clock.
// Once lead has returned, Run calls it again if the lease goes on, and otherwise queues again.
//
// Run returns nil when ctx has ended or lead has returned unasked. The next in the queue then leads. It waits through
// outages, and fails only with [ErrOverran], [client.ErrInvalid], [client.ErrDenied] or [client.ErrClosed].
func Run(ctx context.Context, kestrel *client.Client, key string, lead func(context.Context, client.Fence), options ...Option) error {
	c := &candidate{settings: settings{name: "leader", stopTime: defaultStopTime}, lead: lead}
	if host, err := os.Hostname(); err == nil {
		c.name = host
	}
	for _, option := range options {
		option(&c.settings)
	}
	if longest := limits.MaximumTTL - limits.DefaultTTL; c.stopTime <= 0 || c.stopTime > longest {
		return fmt.Errorf("%w: a stop time is above 0 and at most %v, not %v", client.ErrInvalid, longest, c.stopTime)
	}
	session, err := insist(ctx, func() (*client.Session, error) { return c.open(ctx, kestrel) })
	if session == nil {
		return err
	}
	err = c.campaign(ctx, session, key)
	// After an error the lease expires instead.
	resign := func() { _ = session.Close(context.Background()) }
	if errors.Is(err, ErrOverran) {
		go func() {
			<-c.returned
			resign()
		}()
	} else {
		resign()
	}
	return err
}

// insist repeats a call until it succeeds or cannot. It returns neither a result nor an error if ctx ends first.
func insist[T any](ctx context.Context, call func() (*T, error)) (*T, error) {
	for ; ctx.Err() == nil; sleep.For(ctx, retryPause) {
		result, err := call()
		if err == nil || errors.Is(err, client.ErrInvalid) || errors.Is(err, client.ErrDenied) || errors.Is(err, client.ErrClosed) {
			return result, err
		}
	}
	return nil, nil
}

type candidate struct {
	settings
	lead func(context.Context, client.Fence)
	// returned is closed by the latest call of lead, and finished says that nothing had asked it to return.
	returned chan struct{}
	finished bool
}

// open starts a session whose TTL is the fleet's plus the stop time, as far as the longest allows.
func (c *candidate) open(ctx context.Context, kestrel *client.Client) (*client.Session, error) {
	// A node tells the fleet's TTL only to a session that names none.
	asking, err := kestrel.Open(ctx, client.Controller{Name: c.name})
	if err != nil {
		return nil, err
	}
	// It holds nothing, so after an error it may just as well expire.
	_ = asking.Close(ctx)
	return kestrel.Open(ctx, client.Controller{Name: c.name, TTL: min(asking.TTL()+c.stopTime, limits.MaximumTTL)})
}

func (c *candidate) campaign(ctx context.Context, session *client.Session, key string) error {
	for !c.finished {
		lease, err := insist(ctx, func() (*client.Lease, error) { return session.Acquire(ctx, key) })
		if lease == nil {
			return err
		}
		if c.reasonToStop(lease) != nil {
			sleep.For(ctx, lookPeriod)
		} else if err := c.serveTerm(ctx, lease); err != nil {
			return err
		}
	}
	return nil
}

// reasonToStop is nil while the lease is sure to last for the stop time.
func (c *candidate) reasonToStop(lease *client.Lease) error {
	if err := lease.Err(); err != nil {
		return err
	}
	if time.Until(lease.Deadline()) <= c.stopTime {
		return client.ErrDoubt
	}
	return nil
}

// serveTerm calls lead once. With the defaults the TTL is 2.2 s. If renewals fail from 0 s on, the context ends
// at 1.63 s, much as any lease's does, the deadline is at 2.13 s, and no successor starts before 2.2 s.
func (c *candidate) serveTerm(ctx context.Context, lease *client.Lease) error {
	inner, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	term := &termContext{inner, func() {
		if reason := c.reasonToStop(lease); reason != nil {
			stop(reason)
		}
	}}
	release := lease.Linger()
	c.returned = make(chan struct{})
	go func() {
		defer close(c.returned)
		defer release()
		// A recall may have come before Linger.
		if term.Err() == nil {
			c.lead(term, lease.Fence())
			c.finished = term.Err() == nil
		}
	}()
	for term.Err() == nil {
		if c.returnsWithin(time.Until(lease.Deadline()) - c.stopTime) {
			return nil
		}
	}
	// After a pause or a forced revoke the deadline has passed already. The function gets its time all the same.
	for due := time.Now().Add(c.stopTime); ; {
		left := max(time.Until(due), time.Until(lease.Deadline()))
		if left <= 0 {
			return ErrOverran
		}
		if c.returnsWithin(left) {
			return nil
		}
	}
}

func (c *candidate) returnsWithin(patience time.Duration) bool {
	select {
	case <-c.returned:
		return true
	case <-time.After(min(patience, lookPeriod)):
		return false
	}
}

// termContext makes Err read the clock, since timers are late in a process that has been paused.
type termContext struct {
	context.Context
	check func()
}

func (t *termContext) Err() error {
	t.check()
	return t.Context.Err()
}
