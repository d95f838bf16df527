package steward

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"sort"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/lease"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/process/threads"
	"example.com/kestrel/internal/shared/sleep"
	"example.com/kestrel/internal/wire"
)

// A large home's values go to its target while it is still served, and then again those that have changed.
// See core/lease/stage.go, and journal/staged-moves.md.

const (
	// A home with fewer bytes than leastStaged crosses as soon without a stage.
	leastStaged = 512 << 10
	// The target's own writes wait behind the pages that are in flight, so those are few and small.
	stagedPageBytes, stagedInFlight = 256 << 10, 3
	// Another pass follows if the last sent over leastStaged, and at most this share of the one before.
	shrinking = 0.75
	// An export is told of so many stamps, which is more than a page has records.
	stampsInQuery = 64 << 10
	// A target drops a stage that has not changed for abandonedAfter.
	abandonedAfter = time.Minute
)

// stage is the values of one home that its target has been sent.
type stage struct {
	number uint64
	// keys are in order, and stamps runs parallel to them.
	keys   []string
	stamps []uint64
}

func (st *stage) stampsAfter(key string) []uint64 {
	if st == nil {
		return nil
	}
	rest := st.stamps[sort.SearchStrings(st.keys, key+"\x00"):]
	return rest[:min(len(rest), stampsInQuery)]
}

// sendAhead returns once the target has nearly all of a home's values, or they change as fast as they are sent.
func (s *Steward) sendAhead(ctx context.Context, order *wire.Staging, chore *threads.Chore) (*stage, error) {
	st := &stage{number: rand.Uint64() | 1}
	for before := math.MaxInt; ; {
		sent, err := s.sendChanges(ctx, order, st, chore)
		if err != nil || sent <= leastStaged || float64(sent) > shrinking*float64(before) {
			return st, err
		}
		before = sent
	}
}

// sendChanges goes through the home once, and returns how many bytes the stage lacked.
func (s *Steward) sendChanges(ctx context.Context, order *wire.Staging, st *stage, chore *threads.Chore) (sent int, err error) {
	flight, sending := errgroup.WithContext(ctx)
	flight.SetLimit(stagedInFlight)
	next := stage{number: st.number}
	for after, more := "", true; more && chore.Await(sending); {
		var page *wire.ExportPage
		if page, err = s.exportServed(sending, order, after, st); err != nil {
			break
		}
		after, more = page.Next, page.Next != ""
		values := &wire.ExportPage{Stage: st.number, Fence: page.Fence}
		for _, saved := range page.Records {
			next.keys = append(next.keys, strings.Clone(saved.Key))
			next.stamps = append(next.stamps, lease.Stamp(saved.Key, saved.Fence, saved.Version))
			if !saved.Staged {
				values.Records = append(values.Records, &wire.SavedRecord{Key: saved.Key, Value: saved.Value, Fence: saved.Fence, Version: saved.Version})
			}
		}
		if len(values.Records) > 0 {
			sent += values.SizeVT()
			flight.Go(func() error { return s.sendValues(sending, order, values) })
		}
	}
	*st = next
	return sent, cmp.Or(flight.Wait(), err, ctx.Err())
}

func (s *Steward) exportServed(ctx context.Context, order *wire.Staging, after string, st *stage) (*wire.ExportPage, error) {
	query := &wire.ExportQuery{Home: order.Home, After: after, Staged: st.stampsAfter(after), PageBytes: stagedPageBytes}
	// A page of this size has far fewer records.
	query.Staged = query.Staged[:min(len(query.Staged), stampsInQuery/8)]
	answer, err := s.exportPage(ctx, group.ID(order.Cell), query)
	if err != nil {
		return nil, err
	}
	if answer.Page == nil || answer.Home.GetPhase() != wire.HomeState_SERVING || answer.Home.Epoch+1 != order.Epoch {
		return nil, fmt.Errorf("%w: another move of home %s got in first", route.ErrRefused, order.Home)
	}
	return answer.Page, nil
}

func (s *Steward) sendValues(ctx context.Context, order *wire.Staging, values *wire.ExportPage) error {
	ctx, cancel := context.WithTimeout(ctx, pageTimeout)
	defer cancel()
	for {
		result, err := s.moveStep(ctx, group.ID(order.Target.Group), &wire.MoveStep{Step: wire.MoveStep_STAGE, Home: order.Home, Page: values})
		if err == nil && result.Code != wire.Code_OK {
			return resultError(result)
		}
		// A target that is busy refuses pages for a while.
		if err == nil || !sleep.For(ctx, outcomePeriod) {
			return err
		}
	}
}

// unstage frees the memory and disk of a stage. If it fails, the cell's leader tries later.
func (s *Steward) unstage(ctx context.Context, cell group.ID, home string, number uint64) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	_, _ = s.moveStep(ctx, cell, &wire.MoveStep{Step: wire.MoveStep_UNSTAGE, Home: home, Page: &wire.ExportPage{Stage: number}})
}

// abandonedStages watches the stages in a cell for those whose sender is gone. The zero value is ready.
type abandonedStages struct{ since map[stageSeen]time.Time }

type stageSeen struct{ number, records, bytes uint64 }

// find returns each abandoned stage once in abandonedAfter.
func (a *abandonedStages) find(now time.Time, stats *wire.Stats) (homes []*wire.HomeState) {
	since := map[stageSeen]time.Time{}
	for _, home := range stats.GetHomes() {
		if home.Stage == 0 {
			continue
		}
		seen := stageSeen{home.Stage, home.Records, home.Bytes}
		if since[seen] = cmp.Or(a.since[seen], now); now.Sub(since[seen]) >= abandonedAfter {
			homes, since[seen] = append(homes, home), now
		}
	}
	a.since = since
	return homes
}
