package table

import (
	"encoding/binary"
	"math"
	"unique"
	"unsafe"

	"example.com/kestrel/internal/shared/clock"
)

const (
	// leastRowBytes are an empty ID, a site, an age and a count of no fields.
	leastRowBytes = 4
	// maxNumberBytes is the longest that a number is ever written.
	maxNumberBytes = 9
)

// Len is the number of rows that a table claims to have.
func Len(data []byte) int {
	r := reader{data: data}
	r.uvarint()
	return r.count()
}

// Decode reads a table, whose bytes must not change afterwards. base is a lower bound on when it
// was encoded.
func Decode(data []byte, base clock.Time) ([]Row, error) { return decode(data, base, false) }

// DecodeReports is [Decode] for a client's table. It stops at whatever no report could hold, so a row
// costs little to decode and to keep.
func DecodeReports(data []byte) ([]Row, error) { return decode(data, 0, true) }

func decode(data []byte, base clock.Time, bounded bool) ([]Row, error) {
	if len(data) == 0 {
		return nil, nil
	}
	p := newParser(data, base)
	p.bounded = bounded
	rows := make([]Row, p.rows)
	for i := range rows {
		e := p.next()
		if p.failed {
			break
		}
		rows[i] = p.row(e)
	}
	if !p.whole() {
		return nil, ErrMalformed
	}
	return rows, nil
}

// entry locates a row in its table. It holds no pointer.
type entry struct {
	id, idEnd, site, ageMs uint32
	at                     place
}

// parsed is what turns a table's entries into rows.
type parsed struct {
	*source
	sites []string
	base  clock.Time
}

func (p *parsed) row(e entry) Row {
	return Row{ID: text(p.data[e.id:e.idEnd]), Site: p.sites[e.site], Born: p.base.Back(e.ageMs), source: p.source, at: e.at}
}

func text(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }

// parser checks a table row by row, so that later readers of its rows need not.
type parser struct {
	reader
	parsed
	rows int
}

func newParser(data []byte, base clock.Time) *parser {
	p := &parser{reader: reader{data: data}, parsed: parsed{source: &source{data, make([]Word, 0, 16)}, base: base}}
	p.failed = p.uvarint() != version || len(data) > math.MaxInt32
	if p.rows = p.count(); p.rows > len(data)/leastRowBytes || p.failed {
		p.rows, p.failed = 0, true
	}
	// The count of fields is of no use to a reader that leaves them where they are.
	p.count()
	return p
}

func (p *parser) next() entry {
	id := p.bytes()
	e := entry{id: uint32(p.offset - len(id)), idEnd: uint32(p.offset)}
	site := p.uvarint()
	if site == uint64(len(p.sites)) {
		p.sites = append(p.sites, text(p.bytes()))
	}
	age := p.uvarint()
	p.failed = p.failed || site >= uint64(len(p.sites)) || age > math.MaxUint32
	e.site, e.ageMs, e.at = uint32(site), uint32(age), place{uint32(p.offset), uint32(len(p.words))}
	left := p.count()
	for p.failed = p.failed || p.bounded && left > MaxFields; left > 0 && !p.failed; left-- {
		// Nearly every word's number is one byte, which is worth reading without a call.
		var word uint64
		if p.offset < len(p.data) && p.data[p.offset] < 0x80 {
			word = uint64(p.data[p.offset])
			p.offset++
		} else {
			word = p.uvarint()
		}
		if word == uint64(len(p.words)) {
			p.words = append(p.words, unique.Make(p.entry()))
		}
		if word >= uint64(len(p.words)) {
			p.failed = true
		} else if !p.words[word].Value().IsLabel {
			size := numberBytes(p.data[p.offset:])
			p.failed = p.failed || size > maxNumberBytes
			p.skip(size)
		}
	}
	return e
}

func (p *parser) whole() bool { return !p.failed && p.offset == len(p.data) }

// reader returns zeros once it has failed.
type reader struct {
	data   []byte
	offset int
	failed bool
	// bounded fails it at the limits of a report.
	bounded bool
}

func (r *reader) uvarint() uint64 {
	value, size := binary.Uvarint(r.data[r.offset:])
	if size <= 0 {
		r.failed = true
		return 0
	}
	r.offset += size
	return value
}

// count reads a number of things that each take at least one of the remaining bytes.
func (r *reader) count() int {
	count := r.uvarint()
	if count > uint64(len(r.data)-r.offset) {
		r.failed = true
		return 0
	}
	return int(count)
}

func (r *reader) skip(size int) {
	if r.offset += size; r.offset > len(r.data) {
		r.offset, r.failed = len(r.data), true
	}
}

func (r *reader) bytes() []byte {
	size := r.count()
	if r.bounded && size > MaxReportBytes {
		size, r.failed = 0, true
	}
	r.offset += size
	return r.data[r.offset-size : r.offset]
}

func (r *reader) entry() Entry {
	entry := Entry{Name: text(r.bytes()), IsLabel: r.uvarint() != 0}
	if entry.IsLabel {
		entry.Text = text(r.bytes())
	}
	return entry
}
