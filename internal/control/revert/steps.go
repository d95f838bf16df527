package revert

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/shared/sleep"
)

const (
	// The pause between two looks at records that have been recalled doubles from the first of these to the second.
	leastPause, longestPause = 10 * time.Millisecond, 500 * time.Millisecond
	// farewell bounds the step that returns records when a run ends early. Without it the cell does so a few seconds later.
	farewell = time.Second
	// partBytes keeps a step with its keys and labels within a command.
	partBytes   = limits.BatchBytes + limits.ValueBytes/2
	partsAtOnce = 16
)

// runPage takes some units to their outcomes. Their values are sent only once the owners have had time to release them.
func (h *homeRun) runPage(ctx context.Context, units []unit) {
	action := kestrelv1.RevertStep_APPLY
	if slices.ContainsFunc(units, unit.owned) {
		action = kestrelv1.RevertStep_BORROW
	}
	defer func() { h.giveBack(ctx, units) }()
	for wait, looks := h.newWait(), 0; ; looks++ {
		outcomes := h.step(ctx, action, units)
		if outcomes == nil {
			return
		}
		var open []unit
		ready := false
		for i, outcome := range outcomes {
			if outcome.Outcome == kestrelv1.Reverted_WAITING || outcome.Outcome == kestrelv1.Reverted_READY {
				open, ready = append(open, units[i]), ready || outcome.Outcome == kestrelv1.Reverted_READY
			} else {
				h.conclude(units[i], outcome)
			}
		}
		if units, action = open, kestrelv1.RevertStep_BORROW; len(units) == 0 {
			return
		}
		if !ready && !wait.pause(ctx) {
			for _, u := range units {
				h.conclude(u, &kestrelv1.Reverted{})
			}
			return
		}
		if ready || looks == 0 {
			action = kestrelv1.RevertStep_APPLY
		}
	}
}

// runParts is runPage for a unit that no one step can hold. No part changes until all have been borrowed, and none is returned before the last.
func (h *homeRun) runParts(ctx context.Context, whole unit, parts []unit) {
	defer h.giveBack(ctx, parts)
	for wait := h.newWait(); ; {
		outcome := h.everyPart(ctx, kestrelv1.RevertStep_BORROW, parts)
		if outcome.GetOutcome() == kestrelv1.Reverted_READY {
			outcome = h.applyParts(ctx, parts)
		}
		if outcome == nil {
			return
		}
		if outcome.Outcome != kestrelv1.Reverted_WAITING || !wait.pause(ctx) {
			h.conclude(whole, outcome)
			return
		}
	}
}

// everyPart takes a step for all parts side by side, and returns the worst outcome.
func (h *homeRun) everyPart(ctx context.Context, action kestrelv1.RevertStep_Action, parts []unit) *kestrelv1.Reverted {
	rank := []kestrelv1.Reverted_Outcome{
		kestrelv1.Reverted_DONE, kestrelv1.Reverted_READY, kestrelv1.Reverted_WAITING, kestrelv1.Reverted_NO_ROOM, kestrelv1.Reverted_CHANGED,
	}
	worst := &kestrelv1.Reverted{Outcome: kestrelv1.Reverted_DONE}
	for some := range slices.Chunk(parts, partsAtOnce) {
		answers := make(chan []*kestrelv1.Reverted, len(some))
		for _, part := range some {
			go func() { answers <- h.step(ctx, action, []unit{part}) }()
		}
		for range some {
			if outcomes := <-answers; outcomes == nil {
				return nil
			} else if slices.Index(rank, outcomes[0].Outcome) > slices.Index(rank, worst.Outcome) {
				worst = outcomes[0]
			}
		}
	}
	return worst
}

// applyParts changes the parts in order, since a later one may join a record that an earlier one makes. It keeps the loans alive meanwhile.
func (h *homeRun) applyParts(ctx context.Context, parts []unit) *kestrelv1.Reverted {
	renewedAt := time.Now()
	for i, part := range parts {
		outcomes := h.step(ctx, kestrelv1.RevertStep_APPLY_PART, []unit{part})
		if outcomes == nil {
			return nil
		}
		if outcome := outcomes[0]; outcome.Outcome != kestrelv1.Reverted_DONE {
			if i > 0 {
				outcome.Detail = "its unit is too large for one step, and part of it has been reverted, but " + outcome.Detail
			}
			return outcome
		}
		if time.Since(renewedAt) > time.Second {
			h.everyPart(ctx, kestrelv1.RevertStep_BORROW, parts)
			renewedAt = time.Now()
		}
	}
	return &kestrelv1.Reverted{Outcome: kestrelv1.Reverted_DONE}
}

// giveBack returns whatever has been borrowed for some units, also if the run has been stopped.
func (h *homeRun) giveBack(ctx context.Context, units []unit) {
	for len(units) > 0 {
		count, _ := pageLength(units, limits.RevertRecords)
		patience := h.Timeout
		if ctx.Err() != nil {
			patience = farewell
		}
		bounded, cancel := context.WithTimeout(context.WithoutCancel(ctx), patience)
		request, _ := h.request(kestrelv1.RevertStep_RETURN, units[:count]) // It reads no value.
		_, err := kestrelv1.NewBackupClient(h.Client.Conn()).Revert(bounded, request)
		if cancel(); err != nil {
			return
		}
		units = units[count:]
	}
}

// step repeats one until it has an answer. It returns nil if the home's run has ended, or has to.
func (h *homeRun) step(ctx context.Context, action kestrelv1.RevertStep_Action, units []unit) []*kestrelv1.Reverted {
	request, err := h.request(action, units)
	if err != nil {
		h.giveUp(err)
		return nil
	}
	// A call that is lost with its node may use up one timeout.
	for wait := (wait{until: time.Now().Add(h.Timeout + time.Second), next: leastPause}); ctx.Err() == nil; {
		began := time.Now()
		bounded, cancel := context.WithTimeout(ctx, h.Timeout)
		response, err := kestrelv1.NewBackupClient(h.Client.Conn()).Revert(bounded, request)
		cancel()
		if err == nil && len(response.Units) == len(units) {
			h.noteAnswer(response, time.Since(began))
			return response.Units
		}
		if err = client.ReadError(err); errors.Is(err, client.ErrInvalid) || errors.Is(err, client.ErrDenied) || !wait.pause(ctx) {
			h.giveUp(err)
		}
	}
	return nil
}

func (h *homeRun) request(action kestrelv1.RevertStep_Action, units []unit) (*kestrelv1.RevertRequest, error) {
	step := &kestrelv1.RevertStep{Home: h.name, Action: action}
	withValues := action == kestrelv1.RevertStep_APPLY || action == kestrelv1.RevertStep_APPLY_PART
	for _, u := range units {
		records := make([]*kestrelv1.Reversal, len(u))
		for i, r := range u {
			if records[i] = r.Reversal; !withValues || r.value.bytes == 0 {
				continue
			}
			value, err := h.values.read(r.value)
			if err != nil {
				return nil, err
			}
			records[i] = proto.CloneOf(r.Reversal)
			records[i].Wanted.Value = value
		}
		step.Units = append(step.Units, &kestrelv1.RevertStep_Unit{Records: records})
	}
	return &kestrelv1.RevertRequest{Prefix: h.Prefix, To: h.Past.Summary.TakenAt, Step: step}, nil
}

func (u unit) owned() bool {
	return slices.ContainsFunc(u, func(r *reversal) bool { return r.owner != "" })
}

// parts cuts a unit so that each part fits a step.
func (u unit) parts() (parts []unit) {
	start, values, bytes := 0, 0, 0
	for i, r := range u {
		size := r.SizeVT() + r.value.bytes
		if i-start == limits.RevertRecords || values+r.value.bytes > limits.BatchBytes || bytes+size > partBytes {
			parts, start, values, bytes = append(parts, u[start:i]), i, 0, 0
		}
		values, bytes = values+r.value.bytes, bytes+size
	}
	return append(parts, u[start:])
}

// wait is a series of growing pauses that ends at some time.
type wait struct {
	until time.Time
	next  time.Duration
}

func (h *homeRun) newWait() *wait { return &wait{until: time.Now().Add(h.Timeout), next: leastPause} }

// pause reports false, at once, if the time is up.
func (w *wait) pause(ctx context.Context) bool {
	if time.Now().After(w.until) {
		return false
	}
	sleep.For(ctx, w.next)
	w.next = min(2*w.next, longestPause)
	return true
}
