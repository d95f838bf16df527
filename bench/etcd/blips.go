//go:build linux

package main

import (
	"context"
	"errors"
	"time"
)

const (
	blipFor     = time.Second
	blipRounds  = 4
	blipSites   = 10
	recoveryFor = 4 * time.Second
	// The links are as bad as in "kestrel drill blips".
	blipLoss   = 0.01
	blipJitter = 20 * time.Millisecond
)

type blipResult struct {
	Blips          int    `json:"blips"`
	FalseFailovers int    `json:"false_failovers"`
	Terms          uint64 `json:"terms"`
}

// measureBlips cuts off, under load and by turns, some owners alone and the leader's whole region.
// Only a change of owner counts against etcd; it may change its leader as it likes.
func measureBlips(ctx context.Context, t *trial) (any, error) {
	if err := errors.Join(t.network.SetLoss(max(t.Loss, blipLoss)), t.network.SetJitter(blipJitter)); err != nil {
		return nil, err
	}
	t.startLoad(ctx)
	isolateOwners := func() (err error) {
		for _, s := range t.sites[:min(blipSites, t.Sites)] {
			err = errors.Join(err, t.network.IsolateSite(s.addr))
		}
		return err
	}
	darken := func() error { return t.network.Darken(darkRegion) }
	var result blipResult
	for range blipRounds {
		for _, cut := range []func() error{isolateOwners, darken} {
			if err := errors.Join(
				t.restoreLeader(ctx), sleep(ctx, time.Second),
				cut(), sleep(ctx, blipFor), t.network.Heal(), sleep(ctx, recoveryFor),
			); err != nil {
				return nil, err
			}
			result.Blips++
		}
	}
	status, err := t.members[0].status(ctx)
	if err != nil {
		return nil, err
	}
	result.FalseFailovers, result.Terms = t.falseFailovers(), status.RaftTerm
	return result, nil
}
