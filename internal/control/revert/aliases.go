package revert

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/shared/limits"
)

// readsAtOnce bounds the reads of records that have gone back without an alias.
const readsAtOnce = 64

// blockedUnit is one that was to give a record back an alias, which could not be claimed.
type blockedUnit struct {
	unit
	outcome *kestrelv1.Reverted
}

// forgone has the records that are to go back without some aliases, and the reason for each of those.
type forgone map[*reversal]map[string]string

// runBlocked tries such units again, since the records that had their aliases may have been reverted meanwhile. After a round
// that has changed nothing, each goes back without its alias, and has one more try for that. So two records can swap theirs back.
func (r *runner) runBlocked(ctx context.Context, run func([]*homePlan)) {
	forgone := forgone{}
	for before := (Counts{}); len(r.blocked) > 0 && ctx.Err() == nil; {
		var units []unit
		for _, blocked := range r.blocked {
			if r.done != before || blocked.forgo(forgone) {
				units = append(units, blocked.unit)
			} else {
				r.leave(blocked.left(AliasTaken, blocked.outcome.Detail)...)
			}
		}
		before, r.blocked = r.done, nil
		run(byHome(units))
	}
	maps.DeleteFunc(forgone, func(record *reversal, _ map[string]string) bool { return !record.done })
	var units []unit
	r.eachLacking(ctx, forgone, func(now client.Record, aliases []string, _ string) {
		if now.Version > 0 {
			units = append(units, unit{regaining(now, aliases)})
		}
	})
	run(byHome(units))
	r.eachLacking(ctx, forgone, func(now client.Record, _ []string, reason string) {
		r.leave(Left{Home: limits.HomeOf(now.Key), Key: now.Key, Reason: AliasTaken, Detail: "it lacks an alias, since " + reason})
	})
}

// forgo reports whether the unit had that alias to give up.
func (b blockedUnit) forgo(forgone forgone) (found bool) {
	without := func(aliases []string) []string {
		return slices.DeleteFunc(slices.Clone(aliases), func(alias string) bool { return alias == b.outcome.Alias })
	}
	for _, r := range b.unit {
		if wanted := r.Wanted; slices.Contains(wanted.GetGainedAliases(), b.outcome.Alias) {
			wanted.Aliases, wanted.GainedAliases, found = without(wanted.Aliases), without(wanted.GainedAliases), true
			if forgone[r] == nil {
				forgone[r] = map[string]string{}
			}
			forgone[r][b.outcome.Alias] = b.outcome.Detail
		}
	}
	return found
}

// eachLacking visits, one at a time, the records that still lack some of their aliases. One that cannot be read has only its key.
func (r *runner) eachLacking(ctx context.Context, forgone forgone, visit func(now client.Record, aliases []string, reason string)) {
	var mu sync.Mutex
	var reads errgroup.Group
	reads.SetLimit(readsAtOnce)
	for record, reasons := range forgone {
		reads.Go(func() error {
			now, _ := r.Client.Get(ctx, record.Key)
			var lacking []string
			for alias := range reasons {
				if !slices.Contains(now.Aliases, alias) {
					lacking = append(lacking, alias)
				}
			}
			mu.Lock()
			defer mu.Unlock()
			if now.Key = record.Key; len(lacking) > 0 {
				visit(now, lacking, reasons[lacking[0]])
			}
			return nil
		})
	}
	_ = reads.Wait() // No read returns an error.
}

// regaining adds aliases to a record, and keeps all else as it is now. It has no action, since the record has been counted.
func regaining(now client.Record, aliases []string) *reversal {
	digest := xxhash.Sum64(now.Value)
	wanted := &kestrelv1.Reversal_Wanted{Digest: digest, Aliases: slices.Sorted(slices.Values(slices.Concat(now.Aliases, aliases))), GainedAliases: aliases}
	if now.Expiry != (client.Expiry{}) {
		wanted.Expiry = &kestrelv1.Expiry{UnownedSeconds: uint32(now.Expiry.Unowned.Seconds()), UnwrittenSeconds: uint32(now.Expiry.Unwritten.Seconds())}
	}
	seen := &kestrelv1.Reversal_Seen{Version: now.Version, Fence: uint64(now.Fence), Digest: digest}
	return &reversal{Reversal: &kestrelv1.Reversal{Key: now.Key, Seen: seen, Wanted: wanted}, owner: now.Owner}
}

func byHome(units []unit) (plans []*homePlan) {
	places := map[string]int{}
	for _, u := range units {
		home := limits.HomeOf(u[0].Key)
		if _, known := places[home]; !known {
			places[home], plans = len(plans), append(plans, &homePlan{name: home})
		}
		plans[places[home]].units = append(plans[places[home]].units, u)
	}
	return plans
}
