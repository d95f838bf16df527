// Package quota checks operators' quotas and works out the root's list of them. Each cell's leader copies
// that list into its log, and the cell enforces it home by home.
package quota

import (
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

// With returns a list in which each of some quotas replaces that of its prefix, or without limits removes it.
// It returns nil if they change nothing.
func With(old *wire.Quotas, quotas ...*kestrelv1.Quota) (*wire.Quotas, error) {
	list := slices.Clone(old.GetList())
	for _, quota := range quotas {
		prefix, err := limits.CanonicalPrefix(quota.Prefix)
		if err != nil {
			return nil, err
		}
		list = slices.DeleteFunc(list, func(q *wire.Quota) bool { return q.Prefix == prefix })
		if Limits(quota) {
			list = append(list, &wire.Quota{Prefix: prefix, Records: quota.Records, Bytes: quota.Bytes})
		}
	}
	if len(list) > limits.Quotas {
		return nil, fmt.Errorf("there would be %d quotas; the limit is %d", len(list), limits.Quotas)
	}
	slices.SortFunc(list, func(a, b *wire.Quota) int { return strings.Compare(a.Prefix, b.Prefix) })
	if slices.EqualFunc(list, old.GetList(), func(a, b *wire.Quota) bool { return proto.Equal(a, b) }) {
		return nil, nil
	}
	return &wire.Quotas{Version: old.GetVersion() + 1, List: list}, nil
}

// Limits reports whether a quota has any limit.
func Limits(quota *kestrelv1.Quota) bool { return quota.Records != nil || quota.Bytes != nil }

// Public is a list as the API shows it.
func Public(quotas *wire.Quotas) (public []*kestrelv1.Quota) {
	for _, quota := range quotas.GetList() {
		public = append(public, &kestrelv1.Quota{Prefix: quota.Prefix, Records: quota.Records, Bytes: quota.Bytes})
	}
	return public
}
