// Package table holds host reports in memory and encodes sets of them compactly.
package table

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
	"unique"

	"example.com/kestrel/internal/search/clock"
)

// The limits of one report.
const (
	MaxIDBytes     = 128
	MaxNameBytes   = 64
	MaxFields      = 32
	MaxReportBytes = 1024
)

// MaxReportsPerCall bounds the hosts of one request.
const MaxReportsPerCall = 1000

// Entry is the name of an attribute, or a label with its text.
type Entry struct {
	Name, Text string
	IsLabel    bool
}

// Word is an interned entry: thousands of rows share it, and comparing two compares pointers.
type Word = unique.Handle[Entry]

// Attribute returns the word for a numeric attribute.
func Attribute(name string) Word { return unique.Make(Entry{Name: name}) }

// Label returns the word for a label.
func Label(name, text string) Word { return unique.Make(Entry{Name: name, Text: text, IsLabel: true}) }

// Field is an attribute and its value, or a label.
type Field struct {
	Word  Word
	Value float64
}

// Row is one report. Its fields are shared and never change.
type Row struct {
	ID, Site string
	// Born is a lower bound on when the report was made.
	Born   clock.Time
	Fields []Field
}

// Number returns the value of an attribute.
func (r *Row) Number(attribute Word) (float64, bool) {
	for _, field := range r.Fields {
		if field.Word == attribute {
			return field.Value, true
		}
	}
	return 0, false
}

// Find returns the attribute or label of a name.
func (r *Row) Find(name string) (Field, bool) {
	for _, field := range r.Fields {
		if field.Word.Value().Name == name {
			return field, true
		}
	}
	return Field{}, false
}

// Attrs returns the row's attributes in a new map.
func (r *Row) Attrs() map[string]float64 {
	attrs := map[string]float64{}
	for _, field := range r.Fields {
		if entry := field.Word.Value(); !entry.IsLabel {
			attrs[entry.Name] = field.Value
		}
	}
	return attrs
}

// Labels returns the row's labels in a new map.
func (r *Row) Labels() map[string]string {
	labels := map[string]string{}
	for _, field := range r.Fields {
		if entry := field.Word.Value(); entry.IsLabel {
			labels[entry.Name] = entry.Text
		}
	}
	return labels
}

// NewRow checks a report and returns it without a site or a time.
func NewRow(id string, attrs map[string]float64, labels map[string]string) (Row, error) {
	if id == "" || len(id) > MaxIDBytes || !printable(id) {
		return Row{}, fmt.Errorf("host ID %.140q must be 1 to %d bytes of printable text", id, MaxIDBytes)
	}
	fields, err := newFields(attrs, labels, MaxReportBytes-len(id))
	if err != nil {
		return Row{}, fmt.Errorf("host %q: %w", id, err)
	}
	return Row{ID: id, Fields: fields}, nil
}

func newFields(attrs map[string]float64, labels map[string]string, room int) ([]Field, error) {
	if count := len(attrs) + len(labels); count > MaxFields {
		return nil, fmt.Errorf("%d attributes and labels are more than the limit of %d", count, MaxFields)
	}
	fields := make([]Field, 0, len(attrs)+len(labels))
	for name, value := range attrs {
		if err := CheckName(name); err != nil {
			return nil, err
		}
		if math.IsNaN(value) || math.IsInf(value, 0) {
			return nil, fmt.Errorf("%s is %v, not a finite number", name, value)
		}
		room -= len(name) + 8
		fields = append(fields, Field{Attribute(name), value})
	}
	for name, text := range labels {
		if err := CheckName(name); err != nil {
			return nil, err
		}
		if _, both := attrs[name]; both {
			return nil, fmt.Errorf("%s is both an attribute and a label", name)
		}
		if !printable(text) {
			return nil, fmt.Errorf("label %s is not printable text", name)
		}
		room -= len(name) + len(text)
		fields = append(fields, Field{Word: Label(name, text)})
	}
	if room < 0 {
		return nil, fmt.Errorf("the report is %d bytes over the limit of %d", -room, MaxReportBytes)
	}
	slices.SortFunc(fields, func(a, b Field) int { return cmp.Compare(a.Word.Value().Name, b.Word.Value().Name) })
	return fields, nil
}

func printable(text string) bool {
	return utf8.ValidString(text) && !strings.ContainsFunc(text, func(r rune) bool { return !unicode.IsGraphic(r) })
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
