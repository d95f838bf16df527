package overview

import (
	"cmp"
	"slices"

	"example.com/kestrel/api/kestrelv1"
)

// mostNotable is the most groups that a reader is shown without asking for more.
const mostNotable = 30

// Notable picks the groups to show: all those of a region if one is named, and otherwise those
// that are worst off, and then the slowest. It also says how many it left out for lack of room.
func Notable(groups []*kestrelv1.GroupStatus, region string) (shown []*kestrelv1.GroupStatus, hidden int) {
	shown = slices.DeleteFunc(slices.Clone(groups), func(g *kestrelv1.GroupStatus) bool { return region != "" && g.Region != region })
	if region != "" || len(shown) <= mostNotable {
		return shown, 0
	}
	trouble := func(g *kestrelv1.GroupStatus) int {
		if g.Leader == "" {
			return 100
		}
		return 10*len(g.Absent) + len(g.Joining)
	}
	slices.SortStableFunc(shown, func(a, b *kestrelv1.GroupStatus) int {
		return cmp.Or(cmp.Compare(trouble(b), trouble(a)), cmp.Compare(b.Load.GetWriteMs(), a.Load.GetWriteMs()))
	})
	return shown[:mostNotable], len(shown) - mostNotable
}
