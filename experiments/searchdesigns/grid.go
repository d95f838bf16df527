package main

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/core/search/gossip"
	"example.com/kestrel/internal/core/search/query"
	"example.com/kestrel/internal/lab/searchsim"
	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/table"
)

// The grid has one group for each pair of a CPU range and a memory range, and no others. It runs on
// the product's own gossip: each report gains the number of its square, the one attribute with groups.
var (
	cpuBounds = []float64{math.Inf(-1), 25, 50, 75, math.Inf(1)}
	ramBounds = []float64{math.Inf(-1), 4 << 30, 16 << 30, 64 << 30, math.Inf(1)}

	cpu, ram, square = table.Attribute("cpu"), table.Attribute("ram_free"), table.Attribute("q")
)

const side = 4

func useGrid(c *searchsim.Config) {
	attribute := topology.SearchAttribute{Name: square.Value().Name}
	for edge := 1; edge < side*side; edge++ {
		attribute.Edges = append(attribute.Edges, strconv.Itoa(edge))
	}
	c.Fleet.Search.Attributes = []topology.SearchAttribute{attribute}
	c.Start = func(boot searchsim.Boot) searchsim.Node { return gridNode{searchsim.Kestrel(nil)(boot)} }
}

type gridNode struct{ searchsim.Node }

func rangeOf(bounds []float64, row *table.Row, attribute table.Word) int {
	value, _ := row.Number(attribute)
	return slices.IndexFunc(bounds, func(bound float64) bool { return value < bound }) - 1
}

func (g gridNode) Report(rows []gossip.Report, epoch clock.Epoch, born, now clock.Time) error {
	rows = slices.Clone(rows)
	var builder table.Builder
	for i := range rows {
		attrs := rows[i].Attrs()
		attrs[square.Value().Name] = float64(side*rangeOf(cpuBounds, &rows[i].Row, cpu) + rangeOf(ramBounds, &rows[i].Row, ram))
		rows[i].Row = builder.Row(rows[i].ID, attrs, rows[i].Labels())
	}
	return g.Node.Report(rows, epoch, born, now)
}

func (g gridNode) Search(q *query.Query, now clock.Time, done func(gossip.Result)) bool {
	var squares []string
	for number := range side * side {
		row, column := number/side, number%side
		if q.MayMatchRange("cpu", cpuBounds[row], cpuBounds[row+1]) && q.MayMatchRange("ram_free", ramBounds[column], ramBounds[column+1]) {
			squares = append(squares, strconv.Itoa(number))
		}
	}
	q.Request.Query = fmt.Sprintf("q in (%s) and (%s)", strings.Join(squares, ","), q.Request.Query)
	return g.Node.Search(must(query.Compile(q.Request)), now, done)
}
