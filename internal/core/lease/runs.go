package lease

import (
	"slices"

	"example.com/kestrel/internal/core/replica"
)

const (
	// A run is worth one pass over the table if it has so many records, and ends at so many of others in a row.
	shortestRead = 32
	longestGap   = 4
)

// runReader reads the values of one page of grants or records. To get a value costs a look into each
// table on disk, so it reads runs of neighbouring keys in one pass.
type runReader struct {
	*State
	// wants reports whether the page will have a record, if it has an earlier one and is not full.
	wants func(earlier, r *record) bool
	// most bounds the records of a page, unless it is zero.
	most int

	// run has the values of the last run, by their records' keys.
	run map[string][]byte
	// The last run that was looked at has the keys from first to last.
	first, last string
}

// read returns a record's value. The page takes about so many more bytes.
func (p *runReader) read(r *record, maxBytes int) []byte {
	if r.inMemory() || r.version == 0 {
		return p.value(r)
	}
	if r.key < p.first || r.key > p.last {
		p.readRun(r, maxBytes)
	}
	if value := p.run[r.key]; value != nil {
		return value
	}
	return p.value(r)
}

func (p *runReader) readRun(first *record, maxBytes int) {
	table, ordered := p.table.(replica.Ordered)
	if !ordered {
		return
	}
	p.first, p.last, p.run = first.key, first.key, nil
	count, gap, seen, bytes := 0, 0, 0, 0
	p.ordered.AscendGreaterOrEqual(first, func(r *record) bool {
		seen += len(valuePrefix) + len(r.key) + int(r.size)
		if gap++; p.wants(first, r) {
			count, gap, bytes, p.last = count+1, 0, seen, r.key
		}
		return gap < longestGap && seen < maxBytes && (p.most == 0 || count < p.most)
	})
	if count < shortestRead {
		return
	}
	copies := slices.Grow(p.spare.values, bytes)
	p.run = make(map[string][]byte, count)
	table.ReadAhead(valuePrefix, first.valueKey(), bytes, func(key string, value []byte) {
		copies = append(copies, value...)
		p.run[key[len(valuePrefix):]] = copies[len(copies)-len(value):]
	})
	p.spare.values = copies
}

// adjoin reports whether some records are likely to be a run, by those in their middle.
func (s *State) adjoin(records []*record) bool {
	rest := records[len(records)/2:]
	rest = rest[:min(len(rest), longestGap)]
	if len(rest) > 0 {
		s.ordered.AscendGreaterOrEqual(rest[0], func(r *record) bool {
			if r != rest[0] {
				return false
			}
			rest = rest[1:]
			return len(rest) > 0
		})
	}
	return len(rest) == 0
}
