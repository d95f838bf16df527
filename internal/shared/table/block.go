package table

import (
	"math/bits"
	"runtime"

	"example.com/kestrel/internal/shared/clock"
)

// BlockRows is the number of rows in a block, each a bit of a [Set].
const BlockRows = 64

// Set is some of a block's rows.
type Set uint64

// Places yields the places of the set's rows in their block.
func (s Set) Places(yield func(int) bool) {
	for s != 0 && yield(bits.TrailingZeros64(uint64(s))) {
		s &= s - 1
	}
}

// Len is the number of rows in the set.
func (s Set) Len() int { return bits.OnesCount64(uint64(s)) }

// Block is up to [BlockRows] rows by column, so that a filter reads only the values that it names,
// and reads them in sequence.
type Block struct {
	All     Set
	Columns []Column

	table   *parsed
	entries []entry
}

// Column is one attribute, or one label with one text.
type Column struct {
	Word Word
	Rows Set
	// values has an attribute's number for each of Rows.
	values []float64
}

// DecodeBlocks is [Decode] for a table that will be filtered many times.
func DecodeBlocks(data []byte, base clock.Time) ([]Block, error) {
	if len(data) == 0 {
		return nil, nil
	}
	p := newParser(data, base)
	entries, blocks := make([]entry, p.rows), make([]Block, (p.rows+BlockRows-1)/BlockRows)
	for i := range entries {
		entries[i] = p.next()
	}
	if !p.whole() {
		return nil, ErrMalformed
	}
	for i := range blocks {
		blocks[i] = Block{table: &p.parsed, entries: entries[i*BlockRows : min((i+1)*BlockRows, p.rows)]}
		blocks[i].fill()
	}
	return blocks, nil
}

func (b *Block) fill() {
	var words dictionary[Word]
	b.Columns = make([]Column, 0, min(len(b.table.words), len(words.first)))
	for i, e := range b.entries {
		b.All |= 1 << i
		row := Row{source: b.table.source, at: e.at}
		c := row.cursor()
		for c.left > 0 {
			word, number := c.next()
			index, isNew := words.index(word)
			if isNew {
				b.Columns = append(b.Columns, Column{Word: word})
			}
			column := &b.Columns[index]
			// What the first row has, most others have too.
			if isNew && i == 0 && number != nil {
				column.values = make([]float64, 0, len(b.entries))
			}
			if number != nil && column.Rows&(1<<i) == 0 {
				column.values = append(column.values, decodeNumber(number))
			}
			column.Rows |= 1 << i
		}
	}
}

// valuesPerLine fit in one line of the processor's cache.
const valuesPerLine = 8

// Prefetch has the processor load what a filter reads of some blocks. Filtering a cold block waits for memory several
// times in a row. Here the loads of different blocks do not depend on each other, so their waits overlap.
func Prefetch(blocks []*Block) {
	var rows Set
	for _, b := range blocks {
		rows |= b.All
	}
	for _, b := range blocks {
		for i := range b.Columns {
			rows |= b.Columns[i].Rows
		}
		rows |= Set(b.entries[0].ageMs) | Set(b.table.base)
	}
	var sum float64
	for _, b := range blocks {
		for i := range b.Columns {
			values := b.Columns[i].values
			for v := 0; v < len(values); v += valuesPerLine {
				sum += values[v]
			}
		}
	}
	// Otherwise the compiler would drop the loads.
	runtime.KeepAlive(rows)
	runtime.KeepAlive(sum)
}

// Row returns the row at a place.
func (b *Block) Row(place int) Row { return b.table.row(b.entries[place]) }

// Born is the time of the row at a place.
func (b *Block) Born(place int) clock.Time { return b.table.base.Back(b.entries[place].ageMs) }

var noColumn Column

// Attribute returns an attribute's column, which may have no rows.
func (b *Block) Attribute(word Word) *Column {
	for i := range b.Columns {
		if b.Columns[i].Word == word {
			return &b.Columns[i]
		}
	}
	return &noColumn
}

// Number returns an attribute's value in the row at a place.
func (c *Column) Number(place int) (float64, bool) {
	if c.Rows&(1<<place) == 0 {
		return 0, false
	}
	return c.values[(c.Rows & (1<<place - 1)).Len()], true
}

// Between returns those of some rows whose attribute is from low to high, both included.
func (c *Column) Between(rows Set, low, high float64) (found Set) {
	for rows &= c.Rows; rows != 0; rows &= rows - 1 {
		// Written without a branch, which random values would mispredict.
		bit := rows & -rows
		value := c.values[(c.Rows & (bit - 1)).Len()]
		var above, below Set
		if value >= low {
			above = bit
		}
		if value <= high {
			below = bit
		}
		found |= above & below
	}
	return found
}
