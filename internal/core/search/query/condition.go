package query

import (
	"math"

	"example.com/kestrel/internal/shared/quantity"
	"example.com/kestrel/internal/shared/table"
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

// cost counts the terms that must look at each row.
func (c *condition) cost() (terms int) {
	if c.op == opRange || c.builtIn {
		return 1
	}
	for _, child := range c.children {
		terms += child.cost()
	}
	return terms
}

// filter returns those of some rows of a block for which the condition holds.
func (c *condition) filter(block *table.Block, rows table.Set, region string) (found table.Set) {
	if rows == 0 {
		return 0
	}
	switch c.op {
	case opAnd:
		for _, child := range c.children {
			rows = child.filter(block, rows, region)
		}
		return rows
	case opOr:
		for _, child := range c.children {
			found |= child.filter(block, rows&^found, region)
		}
		return found
	case opNot:
		return rows &^ c.children[0].filter(block, rows, region)
	case opRange:
		return block.Attribute(c.attribute).Between(rows, c.low, c.high)
	}
	if c.builtIn {
		return c.filterBuiltIn(block, rows, region)
	}
	for i := range block.Columns {
		column := &block.Columns[i]
		switch entry := column.Word.Value(); {
		case entry.Name != c.name:
		case c.op == opExists || entry.IsLabel && c.hasText(entry.Text):
			found |= column.Rows & rows
		case !entry.IsLabel:
			for _, number := range c.numbers {
				found |= column.Between(rows, number, number)
			}
		}
	}
	return found
}

func (c *condition) filterBuiltIn(block *table.Block, rows table.Set, region string) (found table.Set) {
	switch {
	case c.op == opExists || c.name == "region" && c.hasText(region):
		return rows
	case c.name == "region":
		return 0
	}
	for place := range rows.Places {
		if row := block.Row(place); c.hasText(builtIn(c.name, &row, region)) {
			found |= 1 << place
		}
	}
	return found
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
