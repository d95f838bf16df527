package revert

import (
	"cmp"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/shared/limits"
)

// homePlan is the units of one home, in the order of their first keys.
type homePlan struct {
	name  string
	units []unit
}

// unit is records that change all or none.
type unit []*reversal

// reversal is one record of a unit. One without an action is as it was, and only has to stay so.
type reversal struct {
	// Reversal has no value.
	*kestrelv1.Reversal
	action        Action
	value         span
	owner, bundle string
	past          *pastRecord
	done          bool
}

// comparison turns the past and the present of one home into units.
type comparison struct {
	past    *pastHome
	history *homeHistory
	covers  func(key string) bool
	records []*reversal
	differs bool
}

// see takes a record as it is now.
func (c *comparison) see(now client.Record) {
	if !c.covers(now.Key) || now.IsAlias {
		return
	}
	seen := &kestrelv1.Reversal_Seen{Version: now.Version, Fence: uint64(now.Fence), Digest: xxhash.Sum64(now.Value)}
	r := &reversal{Reversal: &kestrelv1.Reversal{Key: now.Key, Seen: seen}, action: Delete, owner: now.Owner, bundle: now.Bundle, past: c.past.byKey[now.Key]}
	if past := r.past; past != nil {
		past.listed = true
		r.Wanted = &kestrelv1.Reversal_Wanted{Digest: past.digest, Expiry: past.Expiry, Aliases: past.Aliases}
		r.Wanted.GainedAliases = slices.DeleteFunc(slices.Clone(past.Aliases), func(alias string) bool { return slices.Contains(now.Aliases, alias) })
		switch {
		case past.digest != seen.Digest:
			r.action, r.value = Rewrite, past.value
		case client.ExpiryOf(past.Expiry) != now.Expiry, !slices.Equal(past.Aliases, now.Aliases):
			r.action = Rewrite
		default:
			r.action = ""
		}
	}
	c.records, c.differs = append(c.records, r), c.differs || r.action != ""
}

// finishList adds the records that are gone, and reports whether anything differs.
func (c *comparison) finishList() bool {
	for _, past := range c.past.records {
		if past.listed {
			continue
		}
		wanted := &kestrelv1.Reversal_Wanted{Digest: past.digest, Expiry: past.Expiry, Bundle: past.Bundle, Pool: past.Pool, Origin: past.Origin, Lot: past.Lot}
		wanted.Aliases, wanted.GainedAliases = past.Aliases, past.Aliases
		c.records = append(c.records, &reversal{Reversal: &kestrelv1.Reversal{Key: past.Key, Wanted: wanted}, action: Recreate, value: past.value, past: past})
		c.differs = true
	}
	return c.differs
}

// units groups the records that differ. Those that a batch ties to a record outside the prefix are left.
func (c *comparison) units() (units []unit, straddling []Left) {
	c.joinBundles()
	together, outside := c.history.together, map[string]string{}
	listed := make(map[string]bool, len(together))
	for _, r := range c.records {
		if _, joined := together[r.Key]; joined {
			listed[r.Key] = true
		}
	}
	for _, key := range slices.Sorted(maps.Keys(together)) {
		if !c.covers(key) {
			outside[together.find(key)] = key
		} else if !listed[key] {
			// It has come and gone since the moment, or has come since the list.
			c.records = append(c.records, &reversal{Reversal: &kestrelv1.Reversal{Key: key}})
		}
	}
	places := map[string]int{}
	for _, r := range c.records {
		if _, joined := together[r.Key]; !joined {
			if r.action != "" {
				units = append(units, unit{r})
			}
			continue
		}
		group := together.find(r.Key)
		if _, begun := places[group]; !begun {
			places[group], units = len(units), append(units, nil)
		}
		units[places[group]] = append(units[places[group]], r)
	}
	return slices.DeleteFunc(units, func(u unit) bool {
		if stranger := outside[together.find(u[0].Key)]; stranger != "" {
			straddling = append(straddling, u.left(Straddles, "a batch has written it together with "+stranger+", which is outside the prefix")...)
			return true
		}
		return u.changes() == 0
	}), straddling
}

// joinBundles groups the records of each bundle, then and now, and tells those that are made again whom to go to.
func (c *comparison) joinBundles() {
	type heldLot struct{ bundle, owner string }
	present, past, mates := map[heldLot]string{}, map[lotName]string{}, map[lotName]string{}
	for _, r := range c.records {
		if name := (heldLot{r.bundle, r.owner}); r.bundle != "" {
			present[name] = cmp.Or(present[name], r.Key)
			c.history.together.join(present[name], r.Key)
		}
		if r.action == Recreate {
			r.Wanted.Owner = c.history.deleters[r.Key]
		}
		if r.past == nil || r.past.Bundle == "" {
			continue
		}
		name := lotOf(r.past.BackupRecord)
		past[name] = cmp.Or(past[name], r.Key)
		c.history.together.join(past[name], r.Key)
		// The records that exist come first in the list.
		if r.action == Recreate {
			mates[name] = cmp.Or(mates[name], c.past.outside[name], r.Key)
			r.Wanted.Mate = mates[name]
		} else if r.bundle == name.bundle {
			mates[name] = cmp.Or(mates[name], r.Key)
		}
	}
}

func (u unit) changes() (count int) {
	for _, r := range u {
		if r.action != "" {
			count++
		}
	}
	return count
}

// left names the records that the unit would have changed.
func (u unit) left(reason Reason, detail string) (left []Left) {
	for _, r := range u {
		if r.action != "" {
			left = append(left, Left{Home: limits.HomeOf(r.Key), Key: r.Key, Reason: reason, Detail: detail})
		}
	}
	return left
}
