package table

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"unique"

	"example.com/kestrel/internal/search/clock"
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

// ErrMalformed says that bytes are not a table of this version.
var ErrMalformed = errors.New("malformed table of hosts")

// Encode writes rows with their ages at the time now.
func Encode(rows []Row, now clock.Time) []byte {
	if len(rows) == 0 {
		return nil
	}
	fields := 0
	for i := range rows {
		fields += len(rows[i].Fields)
	}
	data := append(make([]byte, 0, 96+24*len(rows)+4*fields), version)
	data = binary.AppendUvarint(data, uint64(len(rows)))
	data = binary.AppendUvarint(data, uint64(fields))
	var sites dictionary[string]
	var words dictionary[Word]
	for i := range rows {
		row := &rows[i]
		data = appendString(data, row.ID)
		index, isNew := sites.index(row.Site)
		if data = binary.AppendUvarint(data, index); isNew {
			data = appendString(data, row.Site)
		}
		data = binary.AppendUvarint(data, uint64(now.AgeMs(row.Born)))
		data = binary.AppendUvarint(data, uint64(len(row.Fields)))
		for _, field := range row.Fields {
			index, isNew := words.index(field.Word)
			if data = binary.AppendUvarint(data, index); isNew {
				data = appendEntry(data, field.Word.Value())
			}
			if !field.Word.Value().IsLabel {
				data = appendNumber(data, field.Value)
			}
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

// Decode reads a table. base is a lower bound on when it was encoded.
func Decode(data []byte, base clock.Time) ([]Row, error) {
	if len(data) == 0 {
		return nil, nil
	}
	r := reader{data: data, text: string(data)}
	if r.uvarint() != version {
		return nil, ErrMalformed
	}
	rows := make([]Row, r.count())
	fields := make([]Field, r.count())
	sites, words := make([]string, 0, 16), make([]Word, 0, 32)
	for i := range rows {
		id, site := r.string(), r.uvarint()
		if site == uint64(len(sites)) {
			sites = append(sites, r.string())
		}
		age, count := r.uvarint(), r.count()
		if r.failed || site >= uint64(len(sites)) || age > math.MaxUint32 || count > len(fields) {
			return nil, ErrMalformed
		}
		rows[i] = Row{ID: id, Site: sites[site], Born: base.Back(uint32(age)), Fields: fields[:count:count]}
		for j := range count {
			word := r.uvarint()
			if word == uint64(len(words)) {
				words = append(words, r.word())
			}
			if word >= uint64(len(words)) {
				return nil, ErrMalformed
			}
			if fields[j].Word = words[word]; !words[word].Value().IsLabel {
				fields[j].Value = r.number()
			}
		}
		fields = fields[count:]
	}
	if r.failed || r.offset != len(data) {
		return nil, ErrMalformed
	}
	return rows, nil
}

// reader returns zeros once it has failed. Its strings share one copy of the data.
type reader struct {
	data   []byte
	text   string
	offset int
	failed bool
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

func (r *reader) string() string {
	size := r.count()
	r.offset += size
	return r.text[r.offset-size : r.offset]
}

func (r *reader) word() Word {
	entry := Entry{Name: r.string(), IsLabel: r.uvarint() != 0}
	if entry.IsLabel {
		entry.Text = r.string()
	}
	return unique.Make(entry)
}

func (r *reader) number() float64 {
	coded := r.uvarint()
	switch value := float64(coded >> 2); coded & 3 {
	case formInteger:
		return value
	case formHundredths:
		return value / 100
	case formPages:
		return value * pageBytes
	}
	if len(r.data)-r.offset < 8 {
		r.failed = true
		return 0
	}
	r.offset += 8
	return math.Float64frombits(binary.LittleEndian.Uint64(r.data[r.offset-8:]))
}
