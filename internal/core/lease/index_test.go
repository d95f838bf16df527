package lease

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestAnIndexIsASortedList(t *testing.T) {
	const most = 4 * leafSlots
	store := newRecordStore()
	var all []*record
	for i := range most {
		all = append(all, store.add(nil, fmt.Sprint(i)))
		all[i].position = uint64(i)
	}
	rapid.Check(t, func(t *rapid.T) {
		index, has := store.byPosition(), make([]bool, most)
		for range rapid.IntRange(1, 20).Draw(t, "runs") {
			i, stride := rapid.IntRange(0, most-1).Draw(t, "first"), rapid.SampledFrom([]int{1, most - 1, 2, 389}).Draw(t, "stride")
			add := rapid.Bool().Draw(t, "add")
			for range most - rapid.IntRange(0, most).Draw(t, "left out") {
				if index.Has(all[i]) != has[i] {
					t.Fatalf("Has(%d) is not %v", i, has[i])
				}
				if has[i] = add; add {
					index.ReplaceOrInsert(all[i])
				} else {
					index.Delete(all[i])
				}
				i = (i + stride) % most
			}
			var want, up, down, ranged []uint64
			into := func(list *[]uint64) func(*record) bool {
				return func(r *record) bool {
					*list = append(*list, r.position)
					return true
				}
			}
			for i := range uint64(most) {
				if has[i] {
					want = append(want, i)
				}
			}
			from, to := rapid.Uint64Range(0, most).Draw(t, "from"), rapid.Uint64Range(0, most).Draw(t, "to")
			index.Ascend(into(&up))
			index.Descend(into(&down))
			index.AscendRange(&record{position: from}, &record{position: to}, into(&ranged))
			slices.Reverse(down)
			require.True(t, index.Len() == len(want) && slices.Equal(want, up) && slices.Equal(want, down))
			require.True(t, slices.Equal(slices.DeleteFunc(want, func(i uint64) bool { return i < from || i >= to }), ranged))
		}
	})
}
