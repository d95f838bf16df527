package lease

// maxPreloadedBytes bounds the values that are read ahead of a failover. The rest are read when granted.
const maxPreloadedBytes = 48 << 20

// preloaded lists the records whose values grants are about to need. It changes no answer.
type preloaded struct {
	records []*record
	bytes   int
	// lacks is how much of maxPreloadedBytes the node cannot spare.
	lacks int
	// next is how far each session's records have been read, in the order in which they will be dealt.
	next map[*session]bookmark
}

type bookmark struct {
	position uint64
	key      string
}

// Preload reads into memory the values of up to count more records of a session that is about to
// expire, and returns how many it looked at. One owner's records lie together on disk, while each
// heir's are spread over all of it.
func (s *State) Preload(id SessionID, count int) (seen int) {
	c, p := s.sessions[id], &s.preloaded
	if c == nil {
		return 0
	}
	if p.next == nil {
		p.next = map[*session]bookmark{}
	}
	values := runReader{State: s, wants: func(_, r *record) bool { return r.owner.session == c && !r.preloaded() }}
	index := c.records
	if s.sweeps(c.records.Len()) {
		index = s.ordered
	}
	next, passed := p.next[c], 0
	index.AscendGreaterOrEqual(&record{position: next.position, key: next.key}, func(r *record) bool {
		if seen == count || p.bytes >= maxPreloadedBytes-p.lacks {
			return false
		}
		if r.owner.session != c {
			// Others' records count a little, so that no call walks a whole cell.
			if passed++; passed%sweptShare == 0 {
				next.key, seen = r.key, seen+1
			}
			return true
		}
		if !r.inMemory() && r.version > 0 {
			s.preloadRun(&values, r)
		}
		next = bookmark{r.position + 1, r.key + "\x00"}
		seen++
		return true
	})
	p.next[c] = next
	return seen
}

// preloadRun reads a record's value, and those of its owner's records that lie right behind it.
func (s *State) preloadRun(values *runReader, first *record) {
	p := &s.preloaded
	keep := func(r *record, value []byte) {
		s.values.preload(r, value)
		p.records = append(p.records, r)
		p.bytes += len(value) + eventOverheadBytes
	}
	keep(first, values.read(first, min(pageBytes, maxPreloadedBytes-p.lacks-p.bytes)))
	if values.run == nil {
		return
	}
	s.ordered.AscendGreaterOrEqual(first, func(r *record) bool {
		if value := values.run[r.key]; value != nil && !r.inMemory() && values.wants(first, r) {
			keep(r, value)
		}
		return r.key < values.last
	})
	// The run's memory is no longer spare.
	values.run, s.spare.values = nil, nil
}

// DropPreloaded frees what Preload has read.
func (s *State) DropPreloaded() {
	for _, r := range s.preloaded.records {
		if r.preloaded() {
			s.values.forget(r)
		}
	}
	s.preloaded = preloaded{}
}
