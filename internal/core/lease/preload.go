package lease

// maxPreloadedBytes bounds the values that are read ahead of a failover. The rest are read when granted.
const maxPreloadedBytes = 48 << 20

// preloaded holds values that grants are about to need. It changes no answer.
type preloaded struct {
	values map[*record][]byte
	bytes  int
	// lacks is how much of maxPreloadedBytes the node cannot spare.
	lacks int
	// next is how far each session's records have been read.
	next map[*session]uint64
}

// Preload reads into memory the values of up to count more records of a session that is about to
// expire, and returns how many it looked at. One owner's records lie together on disk, while each
// heir's are spread over all of it.
func (s *State) Preload(id SessionID, count int) (seen int) {
	c, p := s.sessions[id], &s.preloaded
	if c == nil {
		return 0
	}
	if p.values == nil {
		p.values, p.next = map[*record][]byte{}, map[*session]uint64{}
	}
	c.records.AscendGreaterOrEqual(&record{position: p.next[c]}, func(r *record) bool {
		if seen == count || p.bytes >= maxPreloadedBytes-p.lacks {
			return false
		}
		value := s.value(r)
		p.values[r], p.bytes, p.next[c] = value, p.bytes+len(value)+eventOverheadBytes, r.position+1
		seen++
		return true
	})
	return seen
}

// DropPreloaded frees what Preload has read.
func (s *State) DropPreloaded() { s.preloaded = preloaded{} }
