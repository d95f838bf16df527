package backup

import (
	"context"
	"maps"
	"slices"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/net/aliases"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
	"example.com/kestrel/internal/wire/apiwire"
)

// PlanRevert lists the homes that a prefix covers.
func (k *Keeper) PlanRevert(ctx context.Context, request *kestrelv1.PlanRevertRequest) (*kestrelv1.PlanRevertResponse, error) {
	if err := k.checkRevert(request.Prefix); err != nil {
		return nil, err
	}
	if err := k.Maps.ResolveHomes(ctx, limits.FirstHome(request.Prefix)); err != nil {
		return nil, err
	}
	atlas, homes := k.Maps.Atlas(), map[string]bool{}
	for name := range atlas.Homes() {
		homes[name] = true
	}
	for _, home := range atlas.Root().GetHomes() {
		homes[home.Name] = true
	}
	maps.DeleteFunc(homes, func(name string, _ bool) bool {
		_, opened := limits.Opens(request.Prefix, name)
		return !opened
	})
	return &kestrelv1.PlanRevertResponse{
		Cluster: k.Topology().Cluster, ClusterId: k.ClusterID, Incarnation: atlas.Root().GetIncarnation(), Homes: slices.Sorted(maps.Keys(homes)),
	}, nil
}

func (k *Keeper) checkRevert(prefix string) error {
	if _, err := limits.CanonicalPrefix(prefix); err != nil {
		return invalidf("%v", err)
	}
	if k.Maps.Atlas().Format() < replica.Format080 {
		return refusef("a revert needs the format of 0.8.0: run 'kestrel admin finish-upgrade' first")
	}
	return nil
}

// Revert takes a step to the cell of its home.
func (k *Keeper) Revert(ctx context.Context, request *kestrelv1.RevertRequest) (*kestrelv1.RevertResponse, error) {
	if err := k.checkRevert(request.Prefix); err != nil {
		return nil, err
	}
	step, err := cellRevert(request)
	if err != nil {
		return nil, err
	}
	deadline, set := ctx.Deadline()
	if !set {
		deadline = time.Now().Add(limits.RequestTimeout)
	}
	var result *wire.Result
	response := &kestrelv1.RevertResponse{}
	(&aliases.Registrar{Caller: k.Caller}).Run(&route.Operation{
		Body: &wire.Operation{Kind: &wire.Operation_Revert{Revert: step}}, Home: step.Home, Deadline: deadline,
		Done: func(cell group.ID, answer *wire.Result, failure error) {
			result, err, response.Cell = answer, failure, uint64(cell)
		},
	})
	if err != nil {
		return nil, err
	}
	if result.Code != wire.Code_OK {
		return nil, invalidf("%s", result.Detail)
	}
	response.Wait = result.RevertWaits
	for _, unit := range result.Reverted {
		response.Units = append(response.Units, &kestrelv1.Reverted{Outcome: kestrelv1.Reverted_Outcome(unit.Outcome), Detail: unit.Detail, Alias: unit.Alias})
	}
	return response, nil
}

func cellRevert(request *kestrelv1.RevertRequest) (*wire.Revert, error) {
	public := request.Step
	if _, known := wire.Revert_Action_name[int32(public.GetAction())]; !known || public == nil || len(public.Units) > limits.RevertRecords {
		return nil, invalidf("a step needs an action and at most %d units", limits.RevertRecords)
	}
	step := &wire.Revert{Home: public.Home, Action: wire.Revert_Action(public.Action)}
	for _, publicUnit := range public.Units {
		unit := &wire.Revert_Unit{}
		for _, r := range publicUnit.Records {
			if !limits.Covers(request.Prefix, r.Key) || limits.HomeOf(r.Key) != public.Home {
				return nil, invalidf("%q is not in home %q and under the prefix %q", r.Key, public.Home, request.Prefix)
			}
			if err := limits.Aliases(r.Wanted.GetGainedAliases()); err != nil {
				return nil, invalidf("%s: %v", r.Key, err)
			}
			unit.Records = append(unit.Records, cellReversal(r, step.Action == wire.Revert_APPLY || step.Action == wire.Revert_APPLY_PART))
		}
		step.Units = append(step.Units, unit)
	}
	if size := step.SizeVT(); size > replica.MaxCommandBytes-limits.ValueBytes/2 {
		return nil, invalidf("the step takes %d bytes, which no command can hold", size)
	}
	return step, nil
}

func cellReversal(public *kestrelv1.Reversal, writes bool) *wire.Reversal {
	reversal := &wire.Reversal{Key: public.Key}
	if seen := public.Seen; seen != nil {
		reversal.Seen = &wire.Reversal_Seen{Version: seen.Version, Fence: seen.Fence, Digest: seen.Digest}
	}
	if w := public.Wanted; w != nil {
		reversal.Wanted = &wire.Reversal_Wanted{
			Digest: w.Digest, Value: w.Value, Expiry: apiwire.Expiry(w.Expiry),
			Bundle: w.Bundle, Pool: w.Pool, Origin: w.Origin, Lot: w.Lot, Mate: w.Mate, Owner: w.Owner, Aliases: w.Aliases,
		}
		if writes && len(w.GainedAliases) > 0 {
			reversal.Wanted.Gains = &wire.AliasChange{Add: w.GainedAliases}
		}
	}
	return reversal
}
