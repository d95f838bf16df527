package table

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"example.com/kestrel/internal/shared/clock"
)

// A table is a version, a count of rows and of fields, and the rows. A row is an ID, a site, an age
// in milliseconds and its fields. Sites and words are spelt out on first use and numbered after
// that. The table of no rows is no bytes.
const version = 1

// The forms of a number, in the low two bits of its varint. Each is exact.
const (
	formInteger = iota
	formHundredths
	formPages
	formFloat

	pageBytes = 4096
)

// ErrMalformed says that bytes are not a table of this version, or that a row is far past the limits of a report.
var ErrMalformed = errors.New("the table of hosts is malformed, or past the limits of a report")

// Encode writes rows with their ages at the time now.
func Encode(rows []Row, now clock.Time) []byte {
	if len(rows) == 0 {
		return nil
	}
	fields := 0
	for i := range rows {
		fields += int(rows[i].cursor().left)
	}
	data := append(make([]byte, 0, 128+20*len(rows)+4*fields), version)
	data = binary.AppendUvarint(data, uint64(len(rows)))
	data = binary.AppendUvarint(data, uint64(fields))
	var sites dictionary[string]
	var words dictionary[Word]
	var site uint64
	for i := range rows {
		row, isNew := &rows[i], false
		data = appendString(data, row.ID)
		if i == 0 || row.Site != rows[i-1].Site {
			site, isNew = sites.index(row.Site)
		}
		if data = binary.AppendUvarint(data, site); isNew {
			data = appendString(data, row.Site)
		}
		data = binary.AppendUvarint(data, uint64(now.AgeMs(row.Born)))
		c := row.cursor()
		for data = binary.AppendUvarint(data, uint64(c.left)); c.left > 0; {
			word, number := c.next()
			index, isNew := words.index(word)
			if data = binary.AppendUvarint(data, index); isNew {
				data = appendEntry(data, word.Value())
			}
			data = append(data, number...)
		}
	}
	return data
}

// dictionary numbers values in order of first use. Most tables have so few that a scan beats a map.
type dictionary[T comparable] struct {
	first [16]T
	count int
	rest  map[T]int
}

func (d *dictionary[T]) index(value T) (index uint64, isNew bool) {
	if i := slices.Index(d.first[:min(d.count, len(d.first))], value); i >= 0 {
		return uint64(i), false
	}
	if i, ok := d.rest[value]; ok {
		return uint64(i), false
	}
	if d.count < len(d.first) {
		d.first[d.count] = value
	} else {
		if d.rest == nil {
			d.rest = map[T]int{}
		}
		d.rest[value] = d.count
	}
	d.count++
	return uint64(d.count - 1), true
}

func appendString(data []byte, text string) []byte {
	return append(binary.AppendUvarint(data, uint64(len(text))), text...)
}

func appendEntry(data []byte, entry Entry) []byte {
	data = appendString(data, entry.Name)
	if !entry.IsLabel {
		return append(data, 0)
	}
	return appendString(append(data, 1), entry.Text)
}

func appendNumber(data []byte, value float64) []byte {
	if !math.Signbit(value) && value < 1<<53 {
		whole, hundredths := uint64(value), uint64(math.Round(value*100))
		switch {
		case float64(whole) == value && whole%pageBytes == 0:
			return binary.AppendUvarint(data, whole/pageBytes<<2|formPages)
		case float64(whole) == value:
			return binary.AppendUvarint(data, whole<<2+formInteger)
		case float64(hundredths)/100 == value:
			return binary.AppendUvarint(data, hundredths<<2|formHundredths)
		}
	}
	return binary.LittleEndian.AppendUint64(append(data, formFloat), math.Float64bits(value))
}

// numberBytes is the length of the number at the start of some bytes. It exceeds theirs if the
// number is cut short.
func numberBytes(data []byte) int {
	size := 0
	for size < len(data) && data[size] >= 0x80 {
		size++
	}
	if size < len(data) && data[0]&3 == formFloat {
		size += 8
	}
	return size + 1
}

func decodeNumber(number []byte) float64 {
	coded, _ := binary.Uvarint(number)
	switch value := float64(coded >> 2); coded & 3 {
	case formInteger:
		return value
	case formHundredths:
		return value / 100
	case formPages:
		return value * pageBytes
	}
	return math.Float64frombits(binary.LittleEndian.Uint64(number[len(number)-8:]))
}
