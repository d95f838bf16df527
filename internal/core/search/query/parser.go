package query

import (
	"math"
	"slices"

	"example.com/kestrel/internal/shared/quantity"
	"example.com/kestrel/internal/shared/table"
)

// The grammar, with keywords in any case:
//
//	or         = and { "or" and }
//	and        = unary { "and" unary }
//	unary      = "not" unary | "(" or ")" | "exists" name | comparison
//	comparison = name ("<" | "<=" | ">" | ">=") number
//	           | number ("<" | "<=" | ">" | ">=") name [ ("<" | "<=" | ">" | ">=") number ]
//	           | name ("=" | "!=") value
//	           | name ["not"] ( "in" "(" value { "," value } ")" | "between" number "and" number | "exists" )
type parser struct {
	tokens []token
	depth  int
	terms  []*condition
}

var inequalities = []string{"<", "<=", ">", ">="}

// parse returns a query's condition and its terms from left to right.
func parse(text string) (*condition, []*condition, error) {
	tokens, err := lex(text)
	if err != nil {
		return nil, nil, err
	}
	p := parser{tokens: tokens}
	if p.peek().kind == tokenEnd {
		return &condition{op: opAnd}, nil, nil
	}
	root, err := p.or()
	if err != nil {
		return nil, nil, err
	}
	if next := p.peek(); next.kind != tokenEnd {
		return nil, nil, next.errorf(`expected "and", "or" or the end, found %v`, next)
	}
	return root, p.terms, nil
}

func (p *parser) peek() token { return p.tokens[0] }

func (p *parser) take() token {
	next := p.peek()
	if next.kind != tokenEnd {
		p.tokens = p.tokens[1:]
	}
	return next
}

func (p *parser) accept(texts ...string) bool {
	if !p.peek().is(texts...) {
		return false
	}
	p.take()
	return true
}

func (p *parser) expect(text string) error {
	if !p.accept(text) {
		return p.peek().errorf("expected %q, found %v", text, p.peek())
	}
	return nil
}

func (p *parser) or() (*condition, error)  { return p.list(opOr, p.and, "or", "||") }
func (p *parser) and() (*condition, error) { return p.list(opAnd, p.unary, "and", "&&") }

func (p *parser) list(op operator, item func() (*condition, error), separators ...string) (*condition, error) {
	var items []*condition
	for more := true; more; more = p.accept(separators...) {
		next, err := item()
		if err != nil {
			return nil, err
		}
		items = append(items, next)
	}
	if len(items) == 1 {
		return items[0], nil
	}
	// A label is tested for a whole block at once, and spares the later terms the rows that it settles.
	slices.SortStableFunc(items, func(a, b *condition) int { return a.cost() - b.cost() })
	return &condition{op: op, children: items}, nil
}

func (p *parser) unary() (*condition, error) {
	// The depth counts the brackets and negations around what comes next.
	if p.depth > MaxDepth {
		return nil, p.peek().errorf("the query nests more than %d deep", MaxDepth)
	}
	p.depth++
	defer func() { p.depth-- }()
	switch {
	case p.accept("not", "!"):
		inner, err := p.unary()
		return negate(inner), err
	case p.accept("("):
		inner, err := p.or()
		if err != nil {
			return nil, err
		}
		return inner, p.expect(")")
	case p.accept("exists"):
		enclosed := p.accept("(")
		term, err := p.term()
		if err == nil && enclosed {
			err = p.expect(")")
		}
		return term, err
	case startsNumber(p.peek()):
		return p.numberFirst()
	}
	return p.comparison()
}

func startsNumber(t token) bool {
	if t.kind != tokenWord || t.text[0] > '9' {
		return false
	}
	_, ok := quantity.Parse(t.text)
	return ok
}

// term reads a name, and returns the condition that it exists.
func (p *parser) term() (*condition, error) {
	name := p.take()
	if name.kind != tokenWord || table.IsKeyword(name.text) {
		return nil, name.errorf("expected the name of an attribute or label, found %v", name)
	}
	if !table.IsBuiltIn(name.text) {
		if err := table.CheckName(name.text); err != nil {
			return nil, name.errorf("%v", err)
		}
	}
	if len(p.terms) == MaxTerms {
		return nil, name.errorf("the query has more than %d conditions", MaxTerms)
	}
	term := newTerm(name)
	p.terms = append(p.terms, term)
	return term, nil
}

func (p *parser) comparison() (*condition, error) {
	term, err := p.term()
	if err != nil {
		return nil, err
	}
	next := p.take()
	negated := next.is("!=", "not")
	if next.is("not") {
		if next = p.take(); !next.is("in", "between", "exists") {
			return nil, next.errorf(`expected "in", "between" or "exists", found %v`, next)
		}
	}
	switch {
	case next.is(inequalities...):
		err = p.bound(term, next.text)
	case next.is("=", "==", "!="):
		err = p.member(term)
	case next.is("in"):
		err = p.members(term)
	case next.is("between"):
		err = p.between(term)
	case !next.is("exists"):
		err = next.errorf(`expected a comparison such as "<", "=" or "in" after %q, found %v`, term.name, next)
	}
	if negated {
		return negate(term), err
	}
	return term, err
}

// numberFirst reads 10 < cpu, and 10 < cpu <= 50.
func (p *parser) numberFirst() (*condition, error) {
	first, err := p.number()
	if err != nil {
		return nil, err
	}
	symbol := p.take()
	if !symbol.is(inequalities...) {
		return nil, symbol.errorf(`expected "<", "<=", ">" or ">=" after a number, found %v`, symbol)
	}
	term, err := p.term()
	if err != nil {
		return nil, err
	}
	mirrored := map[byte]string{'<': ">", '>': "<"}[symbol.text[0]] + symbol.text[1:]
	if err := narrow(term, mirrored, first); err != nil || !p.peek().is(inequalities...) {
		return term, err
	}
	return term, p.bound(term, p.take().text)
}

func (p *parser) between(term *condition) error {
	if err := p.bound(term, ">="); err != nil {
		return err
	}
	if err := p.expect("and"); err != nil {
		return err
	}
	return p.bound(term, "<=")
}

func (p *parser) bound(term *condition, symbol string) error {
	limit, err := p.number()
	if err != nil {
		return err
	}
	return narrow(term, symbol, limit)
}

func narrow(term *condition, symbol string, limit value) error {
	if table.IsBuiltIn(term.name) {
		return term.at.errorf(`%s is text: compare it with "=" or "in"`, term.name)
	}
	term.op = opRange
	term.values = append(term.values, limit)
	switch symbol {
	case "<":
		term.high = min(term.high, math.Nextafter(limit.Value, math.Inf(-1)))
	case "<=":
		term.high = min(term.high, limit.Value)
	case ">":
		term.low = max(term.low, math.Nextafter(limit.Value, math.Inf(1)))
	case ">=":
		term.low = max(term.low, limit.Value)
	}
	if term.low > term.high {
		return limit.errorf("no value of %s lies in this range", term.name)
	}
	return nil
}

func (p *parser) members(term *condition) error {
	if err := p.expect("("); err != nil {
		return err
	}
	for more := true; more; more = p.accept(",") {
		if err := p.member(term); err != nil {
			return err
		}
	}
	return p.expect(")")
}

func (p *parser) member(term *condition) error {
	next := p.value()
	if next.kind != tokenQuoted && (next.kind != tokenWord || table.IsKeyword(next.text)) {
		return next.errorf("expected a value, found %v", next.token)
	}
	term.include(next)
	return nil
}

func (p *parser) number() (value, error) {
	next := p.value()
	if !next.isNumber {
		return next, next.errorf("expected a number such as 50, 50%%, 4GB or 4GiB, found %v", next.token)
	}
	return next, nil
}

// value reads a token, and with it the unit that follows a number after a space.
func (p *parser) value() value {
	next := value{token: p.take()}
	if next.kind != tokenWord {
		return next
	}
	next.Quantity, next.isNumber = quantity.Parse(next.text)
	if unit := p.peek(); next.isNumber && next.Unit == quantity.Plain && unit.kind == tokenWord && quantity.IsUnit(unit.text) {
		next.text += " " + p.take().text
		next.Quantity, next.isNumber = quantity.Parse(next.text)
	}
	return next
}
