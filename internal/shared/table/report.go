package table

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
	"unique"
)

// The limits of one report.
const (
	MaxIDBytes     = 128
	MaxNameBytes   = 64
	MaxFields      = 32
	MaxReportBytes = 1024
)

// MaxReportsPerCall bounds the hosts of one request. A whole site fits.
const MaxReportsPerCall = 10_000

// MaxOtherSites bounds the sites that one request asks to have told of its retirements.
const MaxOtherSites = 8

// Builder makes rows that share their words. It checks nothing. The zero value is ready.
type Builder struct {
	source  *source
	numbers map[Entry]uint64
	values  []value
}

type value struct {
	Entry
	number float64
}

// Row returns a report without a site or a time.
func (b *Builder) Row(id string, attrs map[string]float64, labels map[string]string) Row {
	if b.source == nil {
		b.source, b.numbers = &source{}, map[Entry]uint64{}
	}
	b.values = b.values[:0]
	for name, number := range attrs {
		b.values = append(b.values, value{Entry{Name: name}, number})
	}
	for name, text := range labels {
		b.values = append(b.values, value{Entry: Entry{Name: name, Text: text, IsLabel: true}})
	}
	slices.SortFunc(b.values, func(a, b value) int { return cmp.Compare(a.Name, b.Name) })
	s := b.source
	row := Row{ID: id, source: s, at: place{uint32(len(s.data)), math.MaxUint32}}
	s.data = binary.AppendUvarint(s.data, uint64(len(b.values)))
	for _, v := range b.values {
		number, known := b.numbers[v.Entry]
		if !known {
			number = uint64(len(s.words))
			b.numbers[v.Entry], s.words = number, append(s.words, unique.Make(v.Entry))
		}
		if s.data = binary.AppendUvarint(s.data, number); !v.IsLabel {
			s.data = appendNumber(s.data, v.number)
		}
	}
	return row
}

// NewRow checks one report and returns it without a site or a time.
func NewRow(id string, attrs map[string]float64, labels map[string]string) (Row, error) {
	row := new(Builder).Row(id, attrs, labels)
	return row, Check([]Row{row})
}

// Check says why some rows are not all valid reports.
func Check(rows []Row) error {
	var valid dictionary[Word]
	for i := range rows {
		row := &rows[i]
		if row.ID == "" || len(row.ID) > MaxIDBytes {
			return fmt.Errorf("host ID %.140q must be 1 to %d bytes of printable text", row.ID, MaxIDBytes)
		}
		if err := checkPrintable(row.ID, ""); err != nil {
			return fmt.Errorf("host ID %q must be made of printable text: %w", row.ID, err)
		}
		if err := checkFields(row, &valid); err != nil {
			return fmt.Errorf("host %q: %w", row.ID, err)
		}
	}
	return nil
}

func checkFields(row *Row, valid *dictionary[Word]) error {
	if count := row.cursor().left; count > MaxFields {
		return fmt.Errorf("%d attributes and labels are more than the limit of %d", count, MaxFields)
	}
	bytesLeft, last := MaxReportBytes-len(row.ID), ""
	for field := range row.Fields {
		entry := field.Word.Value()
		if _, isNew := valid.index(field.Word); isNew {
			if err := CheckName(entry.Name); err != nil {
				return err
			}
			if err := checkPrintable(entry.Text, joiners); err != nil {
				return fmt.Errorf("label %s is not printable text: %w", entry.Name, err)
			}
		}
		switch {
		case entry.Name == last:
			return fmt.Errorf("%s is both an attribute and a label", entry.Name)
		case entry.Name < last:
			return errors.New("the names are out of order")
		case math.IsNaN(field.Value) || math.IsInf(field.Value, 0):
			return fmt.Errorf("%s is %v, not a finite number", entry.Name, field.Value)
		case !entry.IsLabel:
			bytesLeft -= 8
		}
		bytesLeft, last = bytesLeft-len(entry.Name)-len(entry.Text), entry.Name
	}
	if bytesLeft < 0 {
		return fmt.Errorf("the report is %d bytes over the limit of %d", -bytesLeft, MaxReportBytes)
	}
	return nil
}

// joiners have no width, but Persian words and emoji are spelled with them. IDs may not have them, since two would look the same.
const joiners = "\u200c\u200d"

func checkPrintable(text, allowed string) error {
	if !utf8.ValidString(text) {
		return errors.New("it is not UTF-8")
	}
	for i, r := range text {
		if !unicode.IsGraphic(r) && !strings.ContainsRune(allowed, r) {
			return fmt.Errorf("remove the invisible character %U after %q", r, text[:i])
		}
	}
	return nil
}

var keywords = []string{"and", "or", "not", "in", "exists", "between"}

// IsKeyword reports whether a word, in any case, belongs to the query language.
func IsKeyword(word string) bool {
	return slices.ContainsFunc(keywords, func(keyword string) bool {
		return len(keyword) == len(word) && strings.EqualFold(keyword, word)
	})
}

// IsBuiltIn reports whether every host has the name without reporting it.
func IsBuiltIn(name string) bool { return name == "id" || name == "site" || name == "region" }

// CheckName says why a name cannot be that of an attribute or a label.
func CheckName(name string) error {
	if name == "" {
		return errors.New("a name is empty")
	}
	if len(name) > MaxNameBytes {
		return fmt.Errorf("name %.70q is longer than %d bytes", name, MaxNameBytes)
	}
	for i, r := range name {
		letter := r == '_' || 'a' <= r && r <= 'z' || 'A' <= r && r <= 'Z'
		if !letter && (i == 0 || !strings.ContainsRune("0123456789./-", r)) {
			return fmt.Errorf("name %q must start with a letter and hold only ASCII letters, digits and _ . / -", name)
		}
	}
	if IsKeyword(name) || IsBuiltIn(name) {
		return fmt.Errorf("name %q is reserved", name)
	}
	return nil
}
