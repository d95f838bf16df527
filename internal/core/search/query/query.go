// Package query compiles a search request, matches reports against it, and tells the planner which
// ranges and sites can hold a match.
package query

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/shared/handover"
	"example.com/kestrel/internal/shared/reservation"
	"example.com/kestrel/internal/shared/table"
)

// The limits of one request.
const (
	MaxBytes = 8 << 10
	// MaxTerms leaves the attribute to order by a bit in a [NameSet].
	MaxTerms = 63
	MaxDepth = 32
	MaxScope = 1000
	MaxLimit = 1_000_000
)

// Query is a compiled request. It is immutable once it runs.
type Query struct {
	Request *kestrelv1.SearchRequest
	// Limit is how many hosts the answer is drawn from: MaxLimit if the request has no limit.
	Limit  int
	MaxAge time.Duration
	// DoubtsClocks says that a date suggests a freeze, so that near clocks will not do whoever trusts them.
	DoubtsClocks bool
	// Sums says that the query is a count which the groups may add up, but for the hosts of Apart, which is sorted.
	Sums  bool
	Apart []string
	// Salt and places are set by [Query.In].
	Salt   uint64
	places Places

	root *condition
	// terms has the terms of the text, then the order, then the names to spread over and add up, then the scope.
	terms []*condition
	order *condition
}

// Compile checks a request. A fault in its text is an [*Error].
func Compile(request *kestrelv1.SearchRequest) (*Query, error) { return compileWith(request, parse) }

func compileWith(request *kestrelv1.SearchRequest, parse func(string) (*condition, []*condition, error)) (*Query, error) {
	q := &Query{Request: request, Limit: int(cmp.Or(request.GetLimit(), MaxLimit)), MaxAge: handover.MaxAge(request)}
	switch {
	case len(request.GetQuery()) > MaxBytes:
		return nil, fmt.Errorf("the query is %d bytes long: the limit is %d", len(request.Query), MaxBytes)
	case !utf8.ValidString(request.GetQuery()):
		return nil, errors.New("the query is not UTF-8")
	case request.GetLimit() > MaxLimit:
		return nil, fmt.Errorf("the limit is %d: it can be at most %d", request.Limit, MaxLimit)
	case q.MaxAge > handover.Window:
		return nil, fmt.Errorf("the maximum age is %v: it can be at most %v", q.MaxAge, handover.Window)
	case len(request.GetSites())+len(request.GetRegions()) > MaxScope:
		return nil, fmt.Errorf("the scope names more than %d sites and regions", MaxScope)
	case request.GetDescending() && request.OrderBy == "":
		return nil, errors.New("a descending order needs an attribute to order by")
	}
	var err error
	if q.root, q.terms, err = parse(request.GetQuery()); err != nil {
		return nil, err
	}
	if name := request.GetOrderBy(); name != "" {
		if err := table.CheckName(name); err != nil {
			return nil, fmt.Errorf("order by: %w", err)
		}
		term := newTerm(token{text: name})
		term.op = opRange
		q.terms = append(q.terms, term)
		if !request.Count {
			q.order = term
		}
	}
	if err := q.compilePlacement(); err != nil {
		return nil, err
	}
	q.restrict("site", request.GetSites())
	q.restrict("region", request.GetRegions())
	return q, nil
}

func (q *Query) restrict(name string, allowed []string) {
	if len(allowed) == 0 {
		return
	}
	term := newTerm(token{text: name})
	for _, text := range allowed {
		term.include(value{token: token{text: text}})
	}
	q.terms = append(q.terms, term)
	q.root = &condition{op: opAnd, children: []*condition{term, q.root}}
}

// Filter returns those of some rows of a block from a region that satisfy the query.
func (q *Query) Filter(block *table.Block, rows table.Set, region string) table.Set {
	return q.root.filter(block, rows, region)
}

// Order names the attribute that the answer is sorted by, if any.
func (q *Query) Order() string {
	if q.order == nil {
		return ""
	}
	return q.order.name
}

// Rank is a row's place in an ordered answer: the lowest comes first.
func (q *Query) Rank(row *table.Row) float64 {
	if q.order == nil {
		return q.nearness(row)
	}
	return q.rank(row.Number(q.order.attribute))
}

// RankIn is [Query.Rank] for the row at a place of a block.
func (q *Query) RankIn(block *table.Block, place int) float64 {
	if q.order == nil {
		row := block.Row(place)
		return q.nearness(&row)
	}
	return q.rank(block.Attribute(q.order.attribute).Number(place))
}

// RankedUpTo returns those of some rows of one site's block whose rank may be finite and at most some rank.
func (q *Query) RankedUpTo(block *table.Block, rows table.Set, rank float64) table.Set {
	if q.order == nil {
		if q.Distance(block.Row(0).Site) > rank {
			return 0
		}
		return rows
	}
	if q.Request.Descending {
		return block.Attribute(q.order.attribute).Between(rows, -rank, math.Inf(1))
	}
	return block.Attribute(q.order.attribute).Between(rows, math.Inf(-1), rank)
}

func (q *Query) rank(number float64, ok bool) float64 {
	switch {
	case !ok:
		return math.Inf(1)
	case q.Request.Descending:
		return -number
	}
	return number
}

// Wanted is how many rows to gather. The spare ones replace those that are duplicates or grow too
// old on the way.
func (q *Query) Wanted() int { return q.Limit + q.Limit/32 + 2 }

// Range is the hosts with Low <= attribute < High. The lowest also has those without the attribute.
type Range struct {
	Attribute table.Word
	Low, High float64
}

func (r Range) lowest() bool { return math.IsInf(r.Low, -1) }

// Holds reports whether a report is in the range.
func (r Range) Holds(row *table.Row) bool {
	value, ok := row.Number(r.Attribute)
	return ok && r.Low <= value && value < r.High || !ok && r.lowest()
}

// Filter returns those of some rows of a block that are in the range.
func (r Range) Filter(block *table.Block, rows table.Set) table.Set {
	column := block.Attribute(r.Attribute)
	found := column.Between(rows, r.Low, math.Nextafter(r.High, math.Inf(-1)))
	if r.lowest() {
		found |= rows &^ column.Rows
	}
	return found
}

// MayMatchRanges is false only if no host that is in all of some ranges can match.
func (q *Query) MayMatchRanges(ranges []Range) bool {
	return q.root.suppose(func(term *condition) verdict {
		i := slices.IndexFunc(ranges, func(r Range) bool { return r.Attribute == term.attribute })
		if i < 0 {
			return undecided
		}
		r, last := ranges[i], math.Nextafter(ranges[i].High, math.Inf(-1))
		if term.op == opIn {
			return verdict{slices.ContainsFunc(term.numbers, func(n float64) bool { return r.Low <= n && n <= last }), true}
		}
		return verdict{term.low <= last && r.Low <= term.high, r.lowest() || r.Low < term.low || term.high < last}
	}).canHold
}

// MayMatchSite is false only if no host of the site can match.
func (q *Query) MayMatchSite(site, region string) bool {
	return q.root.suppose(func(term *condition) verdict {
		if term.op != opIn || !term.builtIn || term.name == "id" {
			return undecided
		}
		return decided(term.hasText(builtIn(term.name, &table.Row{Site: site}, region)))
	}).canHold
}

// MayMatchNewSite is [Query.MayMatchSite] for a site that the query does not name.
func (q *Query) MayMatchNewSite(region string) bool { return q.MayMatchSite("*", region) }

// NamesSites is false if [Query.MayMatchSite] is the same for all sites of a region.
func (q *Query) NamesSites() bool {
	return slices.ContainsFunc(q.terms, func(term *condition) bool { return term.name == "site" })
}

// NamesLeft reports whether the answer may depend on what is left of hosts' capacities.
func (q *Query) NamesLeft() bool {
	return slices.ContainsFunc(q.terms, func(term *condition) bool { return strings.HasSuffix(term.name, reservation.LeftSuffix) })
}
