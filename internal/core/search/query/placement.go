package query

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"

	"example.com/kestrel/internal/shared/handover"
	"example.com/kestrel/internal/shared/table"
)

// MaxSums bounds the attributes that one request adds up.
const MaxSums = 8

// Places is where a fleet's sites are.
type Places interface {
	RegionOf(site string) string
	RoundTrip(a, b string) time.Duration
}

// In returns the query as the nodes of a fleet run it. All that serve one search must use the same salt, which ranks hosts that are equally near.
func (q *Query) In(places Places, salt uint64) *Query {
	placed := *q
	placed.places = places
	placed.Salt = salt
	return &placed
}

// compilePlacement checks the fields that choose among the matches, or add them up.
func (q *Query) compilePlacement() error {
	r := q.Request
	chooses := r.GetMaxPer() > 0 || r.GetNear() != "" || r.GetAmongBest() > 0
	switch {
	case (r.GetMaxPer() == 0) != (r.GetPer() == ""):
		return errors.New("a spread needs both a name and the most hosts for each of its values, at least 1")
	case r.GetNear() != "" && r.OrderBy != "":
		return errors.New("an answer can be nearest first or sorted by an attribute, but not both: sort within a site or a region instead")
	case r.GetAmongBest() > 0 && (r.OrderBy == "" || r.Limit == 0):
		return errors.New("a choice among the best needs an order and a limit")
	case r.GetAmongBest() > 0 && (r.AmongBest < r.Limit || r.AmongBest > MaxLimit):
		return fmt.Errorf("the choice is among the best %d: it must be from the limit, %d, to %d", r.AmongBest, r.Limit, MaxLimit)
	case len(r.GetSum()) > MaxSums:
		return fmt.Errorf("%d sums are more than the limit of %d", len(r.Sum), MaxSums)
	case q.Totals() && (chooses || r.Limit > 0 || r.OrderBy != ""):
		return errors.New("totals are of all matches: they take no limit, order, spread or nearest site")
	case r.GetCount() && (r.Near != "" || r.AmongBest > 0):
		return errors.New("a count takes no nearest site, and no choice among the best")
	}
	q.Limit = max(q.Limit, int(r.GetAmongBest()))
	for i, name := range r.GetSum() {
		if err := table.CheckName(name); err != nil {
			return fmt.Errorf("sum: %w", err)
		}
		if slices.Contains(r.Sum[:i], name) {
			return fmt.Errorf("sum: %s is listed twice", name)
		}
		term := newTerm(token{text: name})
		term.op = opRange
		q.terms = append(q.terms, term)
	}
	for _, name := range []string{r.GetPer(), r.GetGroupBy()} {
		if name == "" || name == "site" || name == "region" {
			continue
		}
		if err := table.CheckName(name); err != nil {
			return fmt.Errorf("hosts are grouped by site, region or a name that they report: %w", err)
		}
		term := newTerm(token{text: name})
		term.op = opExists
		q.terms = append(q.terms, term)
	}
	return nil
}

// Totals reports whether the answer has counts and sums in place of hosts.
func (q *Query) Totals() bool { return handover.WantsTotals(q.Request) }

// Ranked reports whether some matches come before others.
func (q *Query) Ranked() bool { return q.order != nil || q.Request.GetNear() != "" }

// Key is a row's site, region, label or attribute as text. It is empty if the row lacks the name.
func (q *Query) Key(row *table.Row, name string) string {
	switch name {
	case "site":
		return row.Site
	case "region":
		return q.places.RegionOf(row.Site)
	}
	field, ok := row.Find(name)
	switch {
	case !ok:
		return ""
	case field.Word.Value().IsLabel:
		return field.Word.Value().Text
	case field.Value == 0:
		// Negative zero equals it.
		return "0"
	}
	return strconv.FormatFloat(field.Value, 'f', -1, 64)
}

// Distance is 0 for the site that the answer should be near, 1 for the rest of its region, and beyond that grows with the round trip.
func (q *Query) Distance(site string) float64 {
	if site == q.Request.Near {
		return 0
	}
	return max(q.regionDistance(q.places.RegionOf(site)), 1)
}

// LeastDistance is that of a site, or if none is named of a region's nearest site, or else of the fleet's.
func (q *Query) LeastDistance(region, site string) float64 {
	switch {
	case site != "" && q.places.RegionOf(site) != "":
		return q.Distance(site)
	case region != "":
		return q.regionDistance(region)
	}
	return 0
}

func (q *Query) regionDistance(to string) float64 {
	from := q.places.RegionOf(q.Request.Near)
	if from == to {
		return 0
	}
	return float64(2 + q.places.RoundTrip(from, to).Milliseconds())
}

// nearness adds a fraction to the distance, so that each search draws other hosts of those that are equally near.
func (q *Query) nearness(row *table.Row) float64 {
	draw := (xxhash.Sum64String(row.ID) ^ q.Salt) * 0x9e3779b97f4a7c15
	return q.Distance(row.Site) + float64(draw>>32)/(1<<32)
}

// CompareReports puts first the one of a host's two reports that an answer keeps: the younger, unless the older has displaced other hosts.
//
// With one host for each site, a report of 10% CPU displaces a neighbour at 20%. A younger one of 60% must not take its place.
func (q *Query) CompareReports(a, b *table.Row) int {
	younger := cmp.Compare(b.Born, a.Born)
	if q.Request.GetMaxPer() == 0 || !q.Ranked() {
		return younger
	}
	return cmp.Or(cmp.Compare(q.Rank(a), q.Rank(b)), younger)
}

// Quota counts the hosts that have been taken for each value that a query spreads over.
type Quota struct {
	query *Query
	taken map[string]uint32
	// placed has each value and host that were taken.
	placed map[[2]string]bool
}

// Quota starts a count.
func (q *Query) Quota() Quota { return Quota{query: q} }

// Take reports whether the spread, if there is one, allows a row. All the reports of a host that have one value share one place.
func (u *Quota) Take(row *table.Row) bool {
	request := u.query.Request
	if request.GetMaxPer() == 0 {
		return true
	}
	if u.taken == nil {
		u.taken, u.placed = map[string]uint32{}, map[[2]string]bool{}
	}
	key := u.query.Key(row, request.Per)
	place := [2]string{key, row.ID}
	if u.taken[key] < request.MaxPer && !u.placed[place] {
		u.taken[key]++
		u.placed[place] = true
	}
	return u.placed[place]
}
