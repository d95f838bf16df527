// Package table holds host reports in memory and encodes sets of them compactly. A row stays in the
// bytes that it arrived in, so passing one on copies them and allocates nothing.
package table

import (
	"unique"

	"example.com/kestrel/internal/shared/clock"
)

// Entry is the name of an attribute, or a label with its text.
type Entry struct {
	Name, Text string
	IsLabel    bool
}

// Word is an interned entry: thousands of rows share it, and comparing two compares pointers.
type Word = unique.Handle[Entry]

// Attribute returns the word for a numeric attribute.
func Attribute(name string) Word { return unique.Make(Entry{Name: name}) }

// Field is an attribute and its value, or a label.
type Field struct {
	Word  Word
	Value float64
}

// Row is one report. Its fields are shared and never change.
type Row struct {
	ID, Site string
	// Born is a lower bound on when the report was made.
	Born clock.Time

	// source is nil for a row without fields.
	source *source
	at     place
}

// source is a table that has been checked, or the fields that a [Builder] has written.
type source struct {
	data  []byte
	words []Word
}

// place is where a row's fields start, and how many words the table has spelt out before them.
type place struct{ offset, spelt uint32 }

// cursor reads a row's fields. They are known to be well formed, so it checks nothing.
type cursor struct {
	*source
	place
	left uint32
}

func (r *Row) cursor() cursor {
	c := cursor{source: r.source, place: r.at}
	if r.source != nil {
		c.left = c.uvarint()
	}
	return c
}

func (c *cursor) uvarint() (value uint32) {
	for shift := 0; ; shift += 7 {
		next := c.data[c.offset]
		c.offset++
		if value |= uint32(next&0x7f) << shift; next < 0x80 {
			return value
		}
	}
}

// next returns a field's word, and the bytes of its number unless it is a label.
func (c *cursor) next() (word Word, number []byte) {
	c.left--
	index := c.uvarint()
	if index == c.spelt {
		spelling := reader{data: c.data, offset: int(c.offset)}
		spelling.entry()
		c.offset, c.spelt = uint32(spelling.offset), c.spelt+1
	}
	if word = c.words[index]; word.Value().IsLabel {
		return word, nil
	}
	number = c.data[c.offset:]
	size := numberBytes(number)
	c.offset += uint32(size)
	return word, number[:size]
}

// Fields yields the row's attributes and labels.
func (r *Row) Fields(yield func(Field) bool) {
	c := r.cursor()
	for c.left > 0 {
		if word, number := c.next(); !yield(Field{word, decodeNumber(number)}) {
			return
		}
	}
}

// Bare returns the row without its fields.
func (r *Row) Bare() Row { return Row{ID: r.ID, Site: r.Site, Born: r.Born} }

// NewWords returns the words of the row's table, which include the row's own. If an earlier row,
// which may be nil, is of the same table it returns none.
func (r *Row) NewWords(earlier *Row) []Word {
	if r.source == nil || earlier != nil && earlier.source == r.source {
		return nil
	}
	return r.source.words
}

// Number returns the value of an attribute.
func (r *Row) Number(attribute Word) (float64, bool) {
	c := r.cursor()
	for c.left > 0 {
		if word, number := c.next(); word == attribute {
			return decodeNumber(number), true
		}
	}
	return 0, false
}

// Find returns the attribute or label of a name.
func (r *Row) Find(name string) (Field, bool) {
	c := r.cursor()
	for c.left > 0 {
		if word, number := c.next(); word.Value().Name == name {
			return Field{word, decodeNumber(number)}, true
		}
	}
	return Field{}, false
}

// Attrs returns the row's attributes in a new map.
func (r *Row) Attrs() map[string]float64 {
	attrs := map[string]float64{}
	for field := range r.Fields {
		if entry := field.Word.Value(); !entry.IsLabel {
			attrs[entry.Name] = field.Value
		}
	}
	return attrs
}

// Labels returns the row's labels in a new map.
func (r *Row) Labels() map[string]string {
	labels := map[string]string{}
	for field := range r.Fields {
		if entry := field.Word.Value(); entry.IsLabel {
			labels[entry.Name] = entry.Text
		}
	}
	return labels
}
