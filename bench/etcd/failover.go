//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/kestrel/internal/lab/tally"
)

// steadyFor is how long the load runs before a fault.
const steadyFor = 10 * time.Second

type failoverResult struct {
	WritesPerS          int          `json:"writes_per_s"`
	WriteMs             tally.Spread `json:"write_ms"`
	WritesPerCoreSecond int          `json:"writes_per_core_second"`

	RecordsAffected   int          `json:"records_affected"`
	RecordsMoved      int          `json:"records_moved"`
	NewLeaderRegion   int          `json:"new_leader_region"`
	ElectionMs        int64        `json:"election_ms"`
	Terms             uint64       `json:"terms"`
	DetectionMs       tally.Spread `json:"detection_ms"`
	GrantGapMs        tally.Spread `json:"grant_gap_ms"`
	WriteGapMs        tally.Spread `json:"write_gap_ms"`
	BeyondDetectionMs tally.Spread `json:"beyond_detection_ms"`
}

// failover holds each record's times from the fault.
type failover struct {
	*trial
	fault                           time.Time
	leader                          *member
	detection, grant, write, beyond tally.Collector
}

// measureFailover darkens the leader's region under load. A false failover, a missing record or an
// accepted stale write is an error, since the gaps would then not count.
func measureFailover(ctx context.Context, t *trial) (any, error) {
	result := failoverResult{RecordsAffected: t.Records}
	steady, err := t.observe(ctx, t.startLoad(ctx), 1, steadyFor)
	if err != nil {
		return nil, err
	}
	result.WritesPerS, result.WriteMs, result.WritesPerCoreSecond = steady.WritesPerS, steady.WriteMs, steady.WritesPerCoreSecond
	if count := t.falseFailovers(); count > 0 {
		return nil, fmt.Errorf("%d healthy sites were deposed before the fault; load %+v", count, steady)
	}
	before, err := t.members[0].status(ctx)
	if err != nil || before.Leader != t.members[0].id {
		return nil, errors.Join(fmt.Errorf("the leader left its region before the fault; load %+v", steady), err)
	}

	f := &failover{trial: t, fault: time.Now()}
	if err := t.network.Darken(darkRegion); err != nil {
		return nil, err
	}
	deposed := make([]*owner, t.Sites)
	for i, s := range t.sites {
		deposed[i] = s.owner.Swap(nil)
	}
	if f.leader, err = awaitLeader(ctx, t.survivors()); err != nil {
		return nil, err
	}
	result.ElectionMs, result.NewLeaderRegion = time.Since(f.fault).Milliseconds(), f.leader.region
	if err := t.eachSite(func(s *site) error { return f.takeOver(ctx, s) }); err != nil {
		return nil, err
	}
	finished, err := f.leader.status(ctx)
	if err != nil {
		return nil, err
	}
	result.Terms = finished.RaftTerm - before.RaftTerm
	result.DetectionMs = f.detection.Take()
	result.GrantGapMs = f.grant.Take()
	result.BeyondDetectionMs = f.beyond.Take()
	result.WriteGapMs = f.write.Take()
	result.RecordsMoved = int(result.WriteGapMs.Count)

	return result, t.eachSite(func(s *site) error {
		stale := owner{client: f.leader.client, fence: deposed[s.index].fence}
		if err := stale.writeUntilSaved(ctx, s, 0, 1); !errors.Is(err, errFenced) {
			return errors.Join(fmt.Errorf("site %d: the old owner was not fenced", s.index), err)
		}
		return nil
	})
}

// takeOver is the standby beside the new leader: it inherits, reads each record and writes it.
func (f *failover) takeOver(ctx context.Context, s *site) error {
	var detected time.Time
	select {
	case detected = <-f.detected[s.index]:
	case <-ctx.Done():
		return ctx.Err()
	}
	f.detection.Add(detected.Sub(f.fault), s.records)
	var heir *owner
	if err := retry(ctx, func() (err error) {
		heir, err = f.recipe.inherit(ctx, s, f.heirs[f.leader][s.index%heirConnections])
		return err
	}); err != nil {
		return err
	}
	var group errgroup.Group
	for first := 0; first < s.records; first += f.Batch {
		end := min(first+f.Batch, s.records)
		group.Go(func() error {
			if err := heir.read(ctx, s, first, end); err != nil {
				return err
			}
			f.grant.Add(time.Since(f.fault), end-first)
			if err := heir.writeUntilSaved(ctx, s, first, end); err != nil {
				return err
			}
			f.write.Add(time.Since(f.fault), end-first)
			f.beyond.Add(time.Since(detected), end-first)
			return nil
		})
	}
	defer s.owner.Store(heir)
	return group.Wait()
}
