package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/kestrel/internal/shared/sleep"
)

// Moment is a point in a drill that the load processes of all machines pass together.
type Moment string

// The moments, in order. The load must be set up by Start, and faults over by Stop. All sessions stay
// open until End, so that no record moves while another process still reads.
const (
	MomentStart    Moment = "start"
	MomentStop     Moment = "stop"
	MomentReadBack Moment = "read-back"
	MomentEnd      Moment = "end"
)

// afterFailure bounds the steps of a load that has failed its drill already, so that a cluster that has
// collapsed soon gets its verdict. It outlasts any request.
const afterFailure = 20 * time.Second

// Timetable takes the place of a drill's steps for load processes on many machines.
type Timetable struct {
	// When is asked for each moment once, as soon as the load is ready for it.
	When func(context.Context, Moment) (time.Time, error)
	// StepLimit is how long a step may take, or zero for a time that grows with the records.
	StepLimit time.Duration
	// Done is called after each step.
	Done func(Step, error)
}

// Keep runs the whole load by the wall clock. A step that fails or is late does not stop the rest,
// so that the history is whole.
func (l *Load) Keep(ctx context.Context, times Timetable) (problems error) {
	take := func(step Step) {
		limit := cmp.Or(times.StepLimit, l.stepLimit(step))
		if problems != nil && step != ReadBack {
			limit = min(limit, afterFailure)
		}
		if ctx.Err() == nil {
			err := l.doWithin(ctx, step, limit)
			times.Done(step, err)
			problems = errors.Join(problems, err)
		}
	}
	// A moment whose time cannot be had is now.
	when := func(moment Moment) time.Time {
		at, err := times.When(ctx, moment)
		if late := time.Since(at); err == nil && late > 0 {
			err = fmt.Errorf("the load was %v late for its %s", late.Round(time.Millisecond), moment)
		}
		problems = errors.Join(problems, err)
		return at
	}
	await := func(at time.Time) { sleep.Until(ctx, at) }

	take(SetUp)
	await(when(MomentStart))
	if !slices.ContainsFunc(l.controllers, func(c *controller) bool { return c.session == nil }) {
		take(StartTraffic)
	}
	await(when(MomentStop))
	take(StopTraffic)
	take(Settle)
	take(AwaitMoves)
	readBack := when(MomentReadBack)
	take(TryOldFences)
	await(readBack)
	take(ReadBack)
	await(when(MomentEnd))
	// Only now: a slower process may still read what one of our controllers has just inherited.
	take(Finish)
	return errors.Join(problems, context.Cause(ctx))
}
