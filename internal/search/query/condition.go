package query

import (
	"math"
	"slices"

	"example.com/kestrel/internal/search/quantity"
	"example.com/kestrel/internal/search/table"
)

type operator uint8

const (
	opExists operator = iota
	opRange
	opIn
	opAnd
	opOr
	opNot
)

// value is a word or a quoted text. A word that reads as a number equals that number as well.
type value struct {
	token
	quantity.Quantity
	isNumber bool
}

// condition is a node of a query's tree. A term, which is a leaf, is false for a host without its name.
type condition struct {
	op       operator
	children []*condition

	at        token
	name      string
	builtIn   bool
	attribute table.Word
	// low and high are both inside the range.
	low, high float64
	values    []value
	texts     map[string]bool
	numbers   []float64
}

func newTerm(name token) *condition {
	return &condition{
		at: name, name: name.text, builtIn: table.IsBuiltIn(name.text), attribute: table.Attribute(name.text),
		low: math.Inf(-1), high: math.Inf(1),
	}
}

func negate(inner *condition) *condition { return &condition{op: opNot, children: []*condition{inner}} }

func (c *condition) include(member value) {
	if c.op != opIn {
		c.op, c.texts = opIn, map[string]bool{}
	}
	c.values = append(c.values, member)
	c.texts[member.text] = true
	if member.isNumber {
		c.numbers = append(c.numbers, member.Value)
	}
}

func (c *condition) hasText(text string) bool {
	if len(c.values) == 1 {
		return c.values[0].text == text
	}
	return c.texts[text]
}

func (c *condition) matches(row *table.Row, region string) bool {
	switch c.op {
	case opAnd, opOr:
		for _, child := range c.children {
			if child.matches(row, region) == (c.op == opOr) {
				return c.op == opOr
			}
		}
		return c.op == opAnd
	case opNot:
		return !c.children[0].matches(row, region)
	case opRange:
		number, ok := row.Number(c.attribute)
		return ok && c.low <= number && number <= c.high
	}
	if c.builtIn {
		return c.op == opExists || c.hasText(builtIn(c.name, row, region))
	}
	field, ok := row.Find(c.name)
	if !ok || c.op == opExists {
		return ok
	}
	if entry := field.Word.Value(); entry.IsLabel {
		return c.hasText(entry.Text)
	}
	return slices.Contains(c.numbers, field.Value)
}

func builtIn(name string, row *table.Row, region string) string {
	switch name {
	case "site":
		return row.Site
	case "region":
		return region
	}
	return row.ID
}

// verdict is what a condition can come to for a host that is only partly known.
type verdict struct{ canHold, canFail bool }

var undecided = verdict{true, true}

func decided(holds bool) verdict { return verdict{holds, !holds} }

// suppose combines verdicts on the terms. It may leave undecided what is in fact certain.
func (c *condition) suppose(judge func(term *condition) verdict) verdict {
	switch c.op {
	case opAnd:
		all := decided(true)
		for _, child := range c.children {
			next := child.suppose(judge)
			all = verdict{all.canHold && next.canHold, all.canFail || next.canFail}
		}
		return all
	case opOr:
		some := decided(false)
		for _, child := range c.children {
			next := child.suppose(judge)
			some = verdict{some.canHold || next.canHold, some.canFail && next.canFail}
		}
		return some
	case opNot:
		inner := c.children[0].suppose(judge)
		return verdict{inner.canFail, inner.canHold}
	}
	return judge(c)
}
