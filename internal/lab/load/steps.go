package load

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"
)

// Step is one stage of a load. A drill takes all its load processes through each stage together.
type Step string

// The steps, in their usual order.
const (
	SetUp        Step = "set up"
	StartTraffic Step = "start traffic"
	Drain        Step = "drain"
	Doom         Step = "doom"
	Crash        Step = "crash"
	Settle       Step = "settle"
	TryOldFences Step = "try old fences"
	StopTraffic  Step = "stop traffic"
	AwaitMoves   Step = "await moves"
	ReadBack     Step = "read back"
	Finish       Step = "finish"
)

const (
	statusPeriod = 200 * time.Millisecond
	// A step may take stepTime, and stepTimePerRecord for each record of the fleet.
	stepTime          = 60 * time.Second
	stepTimePerRecord = 200 * time.Microsecond
	// The set-up may also take so long for each byte of the values, which is one link of 80 Mbit/s.
	setUpTimePerByte = 100 * time.Nanosecond
)

// Order is a step, a flood, or a restart after the crash that left the named history.
type Order struct {
	Step  Step   `json:"step,omitempty"`
	Flood *Flood `json:"flood,omitempty"`
	After string `json:"after,omitempty"`
	// Want has the lost sites for Load.Want. It may come during another order, and so its end is not told.
	Want []int32 `json:"want,omitempty"`
}

func (l *Load) obey(ctx context.Context, order Order) error {
	if order.Flood != nil {
		return l.flood(ctx, *order.Flood)
	}
	if order.After != "" {
		return l.restart(ctx, order.After)
	}
	return l.doWithin(ctx, order.Step, l.stepLimit(order.Step))
}

func (l *Load) stepLimit(step Step) time.Duration {
	perRecord := stepTimePerRecord
	if step == SetUp {
		perRecord += time.Duration(l.Workload.ValueBytes) * setUpTimePerByte
	}
	return stepTime + time.Duration(l.Workload.Records)*perRecord
}

func (l *Load) doWithin(ctx context.Context, step Step, limit time.Duration) error {
	ctx, cancel := context.WithTimeoutCause(ctx, limit, fmt.Errorf("gave up after %v", limit))
	defer cancel()
	do, known := map[Step]func(context.Context) error{
		SetUp: l.SetUp, Drain: l.Drain, Settle: l.Settle, TryOldFences: l.TryOldFences,
		StopTraffic: l.StopTraffic, AwaitMoves: l.AwaitMoves, ReadBack: l.ReadBack, Finish: l.Finish, Doom: l.doom, Crash: l.crash,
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

// Follow takes the orders that arrive as JSON until there are no more, and sends updates meanwhile.
func (l *Load) Follow(ctx context.Context, steps *json.Decoder, updates *json.Encoder) error {
	results, ended := make(chan error), make(chan error, 1)
	go func() {
		for {
			var order Order
			if err := steps.Decode(&order); err != nil {
				ended <- err
				return
			}
			if order.Want != nil {
				l.Want(order.Want)
				continue
			}
			go func() { results <- l.obey(ctx, order) }()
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
