package client

import (
	"slices"
	"strings"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/shared/limits"
)

// homes has the latest grants that a session has seen in each home that has moved: those for which it has seen no other
// with both as high an epoch and as high a fence. A cluster that is restored may start its epochs again, but not its fences.
//
// The cells' streams are in no order among themselves. So a record's old cell may push a grant that the session has
// since had from the new cell, and has given up. That cell's confirmations would keep it alive.
type homes map[string][]grantDate

type grantDate struct{ epoch, fence uint64 }

func (d grantDate) notAfter(other grantDate) bool {
	return d.epoch <= other.epoch && d.fence <= other.fence
}

func (h homes) note(grant *kestrelv1.Grant) {
	name, date := limits.HomeOf(grant.GetKey()), grantDate{grant.GetEpoch(), grant.GetFence()}
	if date.epoch == 0 || slices.ContainsFunc(h[name], date.notAfter) {
		return
	}
	kept := slices.DeleteFunc(h[name], func(seen grantDate) bool { return seen.notAfter(date) })
	h[strings.Clone(name)] = append(kept, date)
}

// outdate reports whether a later cell than the grant's may have told of its lease, or of a later one.
func (h homes) outdate(grant *kestrelv1.Grant) bool {
	return slices.ContainsFunc(h[limits.HomeOf(grant.GetKey())], grantDate{grant.GetEpoch() + 1, grant.GetFence()}.notAfter)
}
