package query

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"example.com/kestrel/internal/shared/quantity"
	"example.com/kestrel/internal/shared/table"
)

// Schema is what the cluster's configuration says about the names in a query.
type Schema interface {
	// Unit returns the unit of an attribute that has groups.
	Unit(attribute string) (unit quantity.Unit, grouped bool)
	HasSite(name string) bool
	HasRegion(name string) bool
}

// Check refuses sites and regions that do not exist, and values that do not fit their attribute.
func (q *Query) Check(schema Schema) error {
	if near := q.Request.GetNear(); near != "" && !schema.HasSite(near) {
		return fmt.Errorf("there is no site %.140q", near)
	}
	for _, term := range q.terms {
		unit, grouped := schema.Unit(term.name)
		if !grouped {
			unit = quantity.UnitOf(term.name)
		}
		for _, v := range term.values {
			switch {
			case term.name == "site" && !schema.HasSite(v.text), term.name == "region" && !schema.HasRegion(v.text):
				return v.fault("there is no %s %.140q", term.name, v.text)
			case (grouped || unit == quantity.Bytes) && !v.isNumber:
				return v.fault("%s is a number, and %q is not", term.name, v.text)
			case unit != quantity.Plain && v.Unit != quantity.Plain && v.Unit != unit:
				return v.fault("%s is %s, but %s is %s", term.name, unit, v.text, v.Unit)
			}
		}
	}
	return nil
}

// fault is errorf for a token that may come from outside the query's text.
func (t token) fault(format string, args ...any) error {
	if t.position == 0 {
		return fmt.Errorf(format, args...)
	}
	return t.errorf(format, args...)
}

// Vocabulary lists names between spaces, those of labels with an equals sign: " load arch= ".
type Vocabulary string

// Spell returns a name as a vocabulary lists it.
func Spell(entry table.Entry) string {
	if entry.IsLabel {
		return entry.Name + "="
	}
	return entry.Name
}

// NewVocabulary joins names that [Spell] returned.
func NewVocabulary(names []string) Vocabulary {
	if len(names) == 0 {
		return ""
	}
	return Vocabulary(" " + strings.Join(names, " ") + " ")
}

// NameSet has a bit for each term of a query.
type NameSet uint64

// Custom returns the terms whose names only hosts can vouch for.
func (q *Query) Custom(schema Schema) NameSet {
	var custom NameSet
	for i, term := range q.terms {
		if _, grouped := schema.Unit(term.name); !grouped && !term.builtIn {
			custom |= 1 << i
		}
	}
	return custom
}

// Known returns those of the terms whose names are in the vocabulary. Only an attribute will do
// for a range or an order.
func (q *Query) Known(terms NameSet, vocabulary Vocabulary) NameSet {
	var known NameSet
	for i, term := range q.terms {
		if terms&(1<<i) != 0 && (strings.Contains(string(vocabulary), " "+term.name+" ") ||
			term.op != opRange && strings.Contains(string(vocabulary), " "+term.name+"= ")) {
			known |= 1 << i
		}
	}
	return known
}

// Names returns the names of some terms, each once.
func (q *Query) Names(terms NameSet) []string {
	var names []string
	for i, term := range q.terms {
		if terms&(1<<i) != 0 && !slices.Contains(names, term.name) {
			names = append(names, term.name)
		}
	}
	return names
}

// Misspelt explains that no host reports the first of some terms' names, and lists some that exist.
func (q *Query) Misspelt(terms NameSet, examples Vocabulary) error {
	for i, term := range q.terms {
		if terms&(1<<i) == 0 {
			continue
		}
		kind := "an attribute or label"
		if term.op == opRange {
			kind = "a numeric attribute"
		}
		return term.at.fault("no host searched has reported %s named %q; known names include %s",
			kind, term.name, strings.Join(strings.Fields(strings.ReplaceAll(string(examples), "=", "")), ", "))
	}
	return errors.New("no name is misspelt")
}
