package load

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"example.com/kestrel/internal/sleep"
)

// Step is one stage of a load. A drill takes all its load processes through each stage together.
type Step string

// The steps, in their usual order.
const (
	SetUp        Step = "set up"
	StartTraffic Step = "start traffic"
	Drain        Step = "drain"
	Settle       Step = "settle"
	TryOldFences Step = "try old fences"
	StopTraffic  Step = "stop traffic"
	ReadBack     Step = "read back"
	Finish       Step = "finish"
)

const (
	statusPeriod = 200 * time.Millisecond
	// A step may take stepTime, and stepTimePerRecord for each record of the fleet.
	stepTime          = 60 * time.Second
	stepTimePerRecord = 200 * time.Microsecond
)

// Do takes one step.
func (l *Load) Do(ctx context.Context, step Step) error {
	return l.doWithin(ctx, step, l.stepLimit())
}

func (l *Load) stepLimit() time.Duration {
	return stepTime + time.Duration(l.Workload.Records)*stepTimePerRecord
}

func (l *Load) doWithin(ctx context.Context, step Step, limit time.Duration) error {
	ctx, cancel := context.WithTimeoutCause(ctx, limit, fmt.Errorf("gave up after %v", limit))
	defer cancel()
	do, known := map[Step]func(context.Context) error{
		SetUp: l.SetUp, Drain: l.Drain, Settle: l.Settle, TryOldFences: l.TryOldFences,
		StopTraffic: l.StopTraffic, ReadBack: l.ReadBack, Finish: l.Finish,
		StartTraffic: func(context.Context) error { l.StartTraffic(); return nil },
	}[step]
	if !known {
		return fmt.Errorf("no such step: %q", step)
	}
	if err := do(ctx); err != nil {
		return fmt.Errorf("%s: %w", step, err)
	}
	return nil
}

// Update is what a load process tells the drill that started it.
type Update struct {
	Status Status `json:"status"`
	// Done is set when a step has ended, and Error if it failed.
	Done  bool   `json:"done,omitempty"`
	Error string `json:"error,omitempty"`
}

// Follow takes the steps that arrive as JSON until there are no more, and sends updates meanwhile.
func (l *Load) Follow(ctx context.Context, steps *json.Decoder, updates *json.Encoder) error {
	results, ended := make(chan error), make(chan error, 1)
	go func() {
		for {
			var step Step
			if err := steps.Decode(&step); err != nil {
				ended <- err
				return
			}
			go func() { results <- l.Do(ctx, step) }()
		}
	}()
	ticker := time.NewTicker(statusPeriod)
	defer ticker.Stop()
	for {
		var update Update
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case err := <-ended:
			if errors.Is(err, io.EOF) {
				return nil
			}
			return err
		case err := <-results:
			if update.Done = true; err != nil {
				update.Error = err.Error()
			}
		case <-l.news:
		case <-ticker.C:
		}
		update.Status = l.Status()
		if err := updates.Encode(update); err != nil {
			return err
		}
	}
}

// Timetable takes the place of a drill's steps for load processes on many machines.
type Timetable struct {
	// Start and Stop bound the traffic. The load must be set up by Start, and faults over by Stop.
	Start, Stop time.Time
	// Records are read back from ReadBack on. All sessions stay open until End, so that no record
	// moves while another process still reads.
	ReadBack, End time.Time
}

// Keep runs the whole load by the wall clock, and calls done after each step. A step that fails
// after the set-up does not stop the rest, so that the history is whole.
func (l *Load) Keep(ctx context.Context, times Timetable, done func(Step)) error {
	var problems error
	for _, stage := range []struct {
		step     Step
		from, by time.Time
	}{
		{SetUp, time.Time{}, times.Start},
		{StartTraffic, times.Start, times.Stop},
		{StopTraffic, times.Stop, times.ReadBack},
		{Settle, times.Stop, times.ReadBack},
		{TryOldFences, times.Stop, times.End},
		{ReadBack, times.ReadBack, times.End},
		{Finish, times.ReadBack, times.End},
	} {
		sleep.For(ctx, time.Until(stage.from))
		limit := l.stepLimit()
		if stage.step == SetUp {
			limit = time.Until(stage.by).Round(time.Millisecond)
		}
		err := l.doWithin(ctx, stage.step, limit)
		if late := time.Since(stage.by); err == nil && late > 0 {
			err = fmt.Errorf("%s ended %v behind the timetable", stage.step, late.Round(time.Millisecond))
		}
		if problems = errors.Join(problems, err); ctx.Err() != nil || stage.step == SetUp && err != nil {
			return problems
		}
		done(stage.step)
	}
	sleep.For(ctx, time.Until(times.End))
	return problems
}
