package lease

import "example.com/kestrel/internal/core/replica"

const (
	// A run starts to read ahead after this many single reads, by this much at first. It reads this many
	// times as much each time that most of it was used.
	singleReads     = 8
	firstAheadBytes = 64 << 10
	aheadGrowth     = 4
	// A larger value fills a block by itself, and is cheaper to get alone.
	maxRunValueBytes = 16 << 10
)

// run reads the values of records that are visited in key order. To get one value costs a seek in each
// table on disk, and so the more the larger the cell is; to read on costs next to nothing.
type run struct {
	state *State
	// left is about how many bytes the caller still wants.
	left int

	ahead   map[string][]byte
	singles int
	// window is how much was last read ahead, and used how much of that was asked for.
	window, used int
}

func (v *run) value(r *record) []byte {
	table, ordered := v.state.table.(replica.Ordered)
	defer func() { v.left -= int(r.size) }()
	if r.written != nil || r.version == 0 || r.size > maxRunValueBytes || !ordered {
		return v.state.value(r)
	}
	value, found := v.ahead[r.valueKey]
	// Once the records turn out to lie far apart, the rest are read singly.
	if v.singles++; !found && v.singles > singleReads && v.used >= v.window/2 {
		v.window, v.used = max(min(aheadGrowth*v.window, v.left), firstAheadBytes), 0
		v.ahead = table.ReadAhead(valuePrefix, r.valueKey, v.window)
		value, found = v.ahead[r.valueKey]
	}
	if !found {
		return v.state.value(r)
	}
	v.used += len(r.valueKey) + len(value)
	return value
}
