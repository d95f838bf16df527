package lease

import (
	"cmp"
	"slices"
	"sort"
	"strings"
)

// leafSlots is the most that one leaf of an index holds.
const leafSlots = 256

// recordIndex keeps records in some order, in five or six bytes each. What the order depends on must not change while a record is in it.
//
// To compare two records costs a cache miss, so it first tries where the last change was, and then the end.
// A deal takes a run of records out of one index and adds it to the end of others, and so hardly searches at all.
type recordIndex struct {
	store   *recordStore
	compare func(a, b *record) int
	// No leaf is empty.
	leaves [][]slot
	count  int
	// walks counts those under way.
	walks int
	// finger is where the last change was. It is only a guess, and may be out of range.
	finger indexPlace
}

type indexPlace struct{ leaf, item int }

func (s *recordStore) byKey() *recordIndex {
	return &recordIndex{store: s, compare: func(a, b *record) int { return strings.Compare(a.key, b.key) }}
}

func (s *recordStore) byPosition() *recordIndex {
	return &recordIndex{store: s, compare: func(a, b *record) int { return cmp.Compare(a.position, b.position) }}
}

// byFence puts each new grant at the end, where a key would land among records that are out of cache.
// Homes that have moved here may repeat fences.
func (s *recordStore) byFence() *recordIndex {
	return &recordIndex{store: s, compare: func(a, b *record) int {
		if a.fence != b.fence {
			return cmp.Compare(a.fence, b.fence)
		}
		return strings.Compare(a.key, b.key)
	}}
}

func (x *recordIndex) Len() int { return x.count }

// at returns nil for a place that is out of range.
func (x *recordIndex) at(p indexPlace) *record {
	if p.leaf < 0 || p.leaf >= len(x.leaves) || p.item < 0 || p.item >= len(x.leaves[p.leaf]) {
		return nil
	}
	return x.store.at(x.leaves[p.leaf][p.item])
}

// end is the place behind the last record.
func (x *recordIndex) end() indexPlace {
	if x.count == 0 {
		return indexPlace{}
	}
	last := len(x.leaves) - 1
	return indexPlace{last, len(x.leaves[last])}
}

// seek finds the first record that is not before r, or the end, and reports whether that is r's equal.
func (x *recordIndex) seek(r *record) (indexPlace, bool) {
	if near := x.at(x.finger); near == r {
		return x.finger, true
	} else if near != nil && x.compare(r, near) < 0 {
		if before := x.at(indexPlace{x.finger.leaf, x.finger.item - 1}); before != nil && x.compare(before, r) < 0 {
			return x.finger, false
		}
	}
	if last, found := x.Max(); !found || x.compare(last, r) < 0 {
		return x.end(), false
	}
	leaf := sort.Search(len(x.leaves), func(i int) bool {
		return x.compare(x.store.at(x.leaves[i][len(x.leaves[i])-1]), r) >= 0
	})
	item, found := slices.BinarySearchFunc(x.leaves[leaf], r, func(i slot, r *record) int { return x.compare(x.store.at(i), r) })
	return indexPlace{leaf, item}, found
}

// ReplaceOrInsert adds a record, in place of its equal if there is one.
func (x *recordIndex) ReplaceOrInsert(r *record) {
	x.mustRest()
	p, found := x.seek(r)
	if found {
		x.leaves[p.leaf][p.item] = r.slot
		return
	}
	if x.count == 0 {
		x.leaves = [][]slot{nil}
	}
	if len(x.leaves[p.leaf]) == leafSlots {
		p = x.split(p)
	}
	x.leaves[p.leaf] = slices.Insert(x.leaves[p.leaf], p.item, r.slot)
	x.count, x.finger = x.count+1, indexPlace{p.leaf, p.item + 1}
}

// split makes room at a place in a full leaf, and returns where that place is then. Records that come in order fill their leaves.
func (x *recordIndex) split(p indexPlace) indexPlace {
	leaf, kept := x.leaves[p.leaf], leafSlots/2
	if p.item == leafSlots {
		kept = leafSlots
	}
	x.leaves[p.leaf] = leaf[:kept]
	x.leaves = slices.Insert(x.leaves, p.leaf+1, append(make([]slot, 0, leafSlots), leaf[kept:]...))
	if p.item < kept {
		return p
	}
	return indexPlace{p.leaf + 1, p.item - kept}
}

// Delete removes a record's equal, if there is one.
func (x *recordIndex) Delete(r *record) {
	x.mustRest()
	p, found := x.seek(r)
	if !found {
		return
	}
	leaf := slices.Delete(x.leaves[p.leaf], p.item, p.item+1)
	x.leaves[p.leaf], x.count, x.finger = leaf, x.count-1, p
	switch {
	case len(leaf) == 0:
		x.leaves = slices.Delete(x.leaves, p.leaf, p.leaf+1)
		return
	case len(leaf) < cap(leaf)/8:
		// A few records that stay for long must not each keep a whole leaf.
		x.leaves[p.leaf] = slices.Clone(leaf)
	}
	if p.item == len(leaf) {
		x.finger = indexPlace{p.leaf + 1, 0}
	}
}

// mustRest comes before a change. A walk would miss records after it, and which would differ among replicas.
func (x *recordIndex) mustRest() {
	if x.walks > 0 {
		panic("lease: an index changes while it is walked")
	}
}

func (x *recordIndex) Has(r *record) bool {
	_, found := x.seek(r)
	return found
}

func (x *recordIndex) Min() (*record, bool) { return x.at(indexPlace{}), x.count > 0 }

func (x *recordIndex) Max() (*record, bool) {
	end := x.end()
	return x.at(indexPlace{end.leaf, end.item - 1}), x.count > 0
}

// Ascend visits the records in order until visit returns false. Like the other walks, it lets visit make no change to the index.
func (x *recordIndex) Ascend(visit func(*record) bool) { x.ascendFrom(indexPlace{}, visit) }

// AscendGreaterOrEqual starts at a record, which need not be in the store.
func (x *recordIndex) AscendGreaterOrEqual(first *record, visit func(*record) bool) {
	p, _ := x.seek(first)
	x.ascendFrom(p, visit)
}

// AscendRange stops before end.
func (x *recordIndex) AscendRange(first, end *record, visit func(*record) bool) {
	x.AscendGreaterOrEqual(first, func(r *record) bool { return x.compare(r, end) < 0 && visit(r) })
}

func (x *recordIndex) ascendFrom(p indexPlace, visit func(*record) bool) {
	x.walks++
	defer func() { x.walks-- }()
	for _, leaf := range x.leaves[p.leaf:] {
		for _, i := range leaf[p.item:] {
			if !visit(x.store.at(i)) {
				return
			}
		}
		p.item = 0
	}
}

func (x *recordIndex) Descend(visit func(*record) bool) {
	x.walks++
	defer func() { x.walks-- }()
	for _, leaf := range slices.Backward(x.leaves) {
		for _, i := range slices.Backward(leaf) {
			if !visit(x.store.at(i)) {
				return
			}
		}
	}
}

// appendPicked lists in order the records that are in a set. It does not touch the others.
func (x *recordIndex) appendPicked(records []*record, picked slotSet) []*record {
	for _, leaf := range x.leaves {
		for _, i := range leaf {
			if picked.has(i) {
				records = append(records, x.store.at(i))
			}
		}
	}
	return records
}
