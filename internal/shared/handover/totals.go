package handover

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strconv"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/table"
)

// WantsTotals reports whether a request is for counts and sums in place of hosts.
func WantsTotals(request *kestrelv1.SearchRequest) bool {
	return request.GetGroupBy() != "" || len(request.GetSum()) > 0
}

// CountsAll reports whether a request is for one number, that of all matches. Some rows of its answer may then be totals.
func CountsAll(request *kestrelv1.SearchRequest) bool {
	return request.GetCount() && request.GetLimit() == 0 && !StandsForOthers(request)
}

// IsTotal tells a total's row from a host's.
func IsTotal(row *table.Row) bool { return row.Site == "" }

// StandsForOthers reports whether a row of the answer may stand for matches that were left out, so that none can be dropped unflagged.
func StandsForOthers(request *kestrelv1.SearchRequest) bool {
	return WantsTotals(request) || request.GetMaxPer() > 0
}

// Total is the matches that have one key. It travels as a row with no site that is as old as its oldest report, and expires with that.
type Total struct {
	Key   string
	Hosts int
	// Sums follow the request's names.
	Sums []float64
	Born clock.Time
}

// Totals has a total for each key.
type Totals map[string]*Total

// Add counts more hosts. It does not keep their sums' array.
func (t Totals) Add(more Total) {
	total := t[more.Key]
	if total == nil {
		total = &Total{Key: more.Key, Sums: make([]float64, len(more.Sums)), Born: more.Born}
		t[more.Key] = total
	}
	total.Hosts += more.Hosts
	total.Born = min(total.Born, more.Born)
	for i, sum := range more.Sums {
		// Neither a table nor JSON holds an infinity.
		total.Sums[i] = max(min(total.Sums[i]+sum, math.MaxFloat64), -math.MaxFloat64)
	}
}

// Sorted lists the totals by key.
func (t Totals) Sorted() []*Total {
	return slices.SortedFunc(maps.Values(t), func(a, b *Total) int { return cmp.Compare(a.Key, b.Key) })
}

// Row writes a total under an ID that no other row of its answer has.
func (t *Total) Row(builder *table.Builder, id string) table.Row {
	attrs := map[string]float64{"hosts": float64(t.Hosts)}
	for i, sum := range t.Sums {
		attrs[sumName(i)] = sum
	}
	row := builder.Row(id, attrs, map[string]string{"key": t.Key})
	row.Born = t.Born
	return row
}

func sumName(i int) string { return "sum" + strconv.Itoa(i) }

func readTotal(row *table.Row, sums int) Total {
	attrs := row.Attrs()
	total := Total{Key: row.Labels()["key"], Hosts: int(attrs["hosts"]), Born: row.Born}
	for i := range sums {
		total.Sums = append(total.Sums, attrs[sumName(i)])
	}
	return total
}

// Named returns the sums by the request's names.
func (t *Total) Named(names []string) map[string]float64 {
	sums := make(map[string]float64, len(names))
	for i, name := range names {
		sums[name] = t.Sums[i]
	}
	return sums
}
