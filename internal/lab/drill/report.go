package drill

import (
	_ "embed"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"maragu.dev/gomponents"
	"maragu.dev/gomponents/html"

	"example.com/kestrel/internal/lab/check"
	"example.com/kestrel/internal/lab/history"
)

//go:embed report.css
var reportStyle string

// The plotting area of a chart, in the units of its view box.
const plotWidth, plotHeight = 800, 220

type chart struct {
	Title          string
	Lines          []line
	Faults         []band
	XTicks, YTicks []tick
	// Stacked lines are each the top of a layer, the lowest first.
	Stacked bool
}

type line struct{ Name, Points string }

type band struct {
	Name     string
	X, Width float64
}

type tick struct {
	At    float64
	Label string
}

type point struct{ seconds, value float64 }

type series struct {
	name   string
	points []point
}

// WriteReport writes the result as one HTML page with no outside parts.
func (r *Result) WriteReport(out io.Writer) error {
	granted, recovered := series{name: "granted"}, series{name: "written by the heir"}
	median, tail := series{name: "p50"}, series{name: "p99"}
	var grants, writes float64
	run := r.summary.Run
	for index := range int(run.Stop.Sub(run.Start) / run.SliceLength()) {
		seconds := float64(index+1) * run.SliceLength().Seconds()
		if slice := r.summary.Timeline[index]; slice != nil {
			grants, writes = grants+float64(slice.Granted), writes+float64(slice.Recovered)
			if slice.Writes.Count() > 0 {
				median.points = append(median.points, point{seconds, float64(slice.Writes.Quantile(0.5))})
				tail.points = append(tail.points, point{seconds, float64(slice.Writes.Quantile(0.99))})
			}
		}
		granted.points, recovered.points = append(granted.points, point{seconds, grants}), append(recovered.points, point{seconds, writes})
	}
	var charts []chart
	if r.RecordsAffected > 0 {
		charts = append(charts, newChart("Records recovered", run, granted, recovered))
	}
	charts = append(charts, newChart("Write latency of healthy controllers, ms", run, median, tail))
	spent := r.Fleet.timeSpent()
	if spent != nil {
		charts = append(charts, spent.charts...)
	}
	return html.Doctype(html.HTML(html.Lang("en"),
		html.Meta(html.Charset("utf-8")),
		html.Meta(html.Name("viewport"), html.Content("width=device-width, initial-scale=1")),
		html.TitleEl(gomponents.Text("Kestrel drill: "+r.Drill)),
		html.StyleEl(gomponents.Raw(reportStyle)),
		html.H1(gomponents.If(!r.Passed, html.Class("failed")), gomponents.Text(r.Verdict())),
		gomponents.Map(charts, chart.draw),
		gomponents.Map(spent.tables(r.WriteGap), table.draw),
		html.Table(gomponents.Map(r.Rows(), func(row Row) gomponents.Node {
			return html.Tr(html.Th(gomponents.Text(row.Label)), html.Td(gomponents.Text(row.Text)))
		})),
	)).Render(out)
}

func (t table) draw() gomponents.Node {
	row := func(cell func(...gomponents.Node) gomponents.Node, texts []string) gomponents.Node {
		return html.Tr(gomponents.Map(texts, func(text string) gomponents.Node { return cell(gomponents.Text(text)) }))
	}
	return html.Table(html.Caption(gomponents.Text(t.title)), html.THead(row(html.Th, t.rows[0])),
		gomponents.Map(t.rows[1:], func(texts []string) gomponents.Node { return row(html.Td, texts) }))
}

func (c chart) draw() gomponents.Node {
	heading := gomponents.Group{gomponents.Text(c.Title)}
	plot := gomponents.Group{gomponents.Attr("viewBox", "-65 -25 890 275"), html.Role("img"), html.Aria("label", c.Title+" against time")}
	add := func(shape, text string, attributes ...any) {
		parts := []gomponents.Node{gomponents.Text(text)}
		for pair := range slices.Chunk(attributes, 2) {
			parts = append(parts, gomponents.Attr(fmt.Sprint(pair[0]), fmt.Sprint(pair[1])))
		}
		plot = append(plot, gomponents.El(shape, parts...))
	}
	for _, fault := range c.Faults {
		add("rect", "", "x", fault.X, "width", fault.Width, "height", plotHeight)
		add("text", fault.Name, "x", fault.X, "y", -8)
	}
	if c.Stacked {
		for i, l := range slices.Backward(c.Lines) {
			add("polygon", "", "class", fmt.Sprint("line", i), "points", fmt.Sprintf("0,%d %s%d,%d", plotHeight, l.Points, plotWidth, plotHeight))
		}
	}
	for _, t := range c.YTicks {
		add("line", "", "x2", plotWidth, "y1", t.At, "y2", t.At)
		add("text", t.Label, "x", -8, "y", t.At, "dy", 4, "text-anchor", "end")
	}
	for _, t := range c.XTicks {
		add("line", "", "y2", plotHeight+4, "x1", t.At, "x2", t.At)
		add("text", t.Label, "x", t.At, "y", plotHeight+20, "text-anchor", "middle")
	}
	for i, l := range c.Lines {
		class := fmt.Sprint("line", i)
		key := "■ "
		if !c.Stacked {
			key = "— "
			add("polyline", "", "class", class, "points", l.Points)
		}
		heading = append(heading, html.Span(html.Class(class), gomponents.Text(key+l.Name)))
	}
	return gomponents.Group{html.H2(heading), html.SVG(plot)}
}

// newChart plots series against the seconds from the end of the calm.
func newChart(title string, run check.Run, all ...series) chart {
	c := chart{Title: title}
	seconds := func(t history.Time) float64 { return t.Sub(run.Start).Seconds() }
	length, origin, top := seconds(run.Stop), seconds(run.CalmUntil()), 1.0
	for _, s := range all {
		for _, p := range s.points {
			top = max(top, p.value)
		}
	}
	yStep, xStep := roundStep(top/5), roundStep(length/12)
	top = math.Ceil(top/yStep) * yStep
	x := func(seconds float64) float64 { return math.Round(seconds/length*plotWidth*10) / 10 }
	y := func(value float64) float64 { return math.Round((1-value/top)*plotHeight*10) / 10 }
	for step := 0.0; step*yStep <= top; step++ {
		c.YTicks = append(c.YTicks, tick{y(step * yStep), fmt.Sprintf("%.7g", step*yStep)})
	}
	for step := -math.Floor(origin / xStep); origin+step*xStep <= length; step++ {
		c.XTicks = append(c.XTicks, tick{x(origin + step*xStep), fmt.Sprintf("%.6g s", step*xStep+0)})
	}
	for _, fault := range run.Faults {
		c.Faults = append(c.Faults, band{fault.Name, x(seconds(fault.At)), x(fault.Healed.Sub(fault.At).Seconds())})
	}
	for _, s := range all {
		var points strings.Builder
		for _, p := range s.points {
			fmt.Fprintf(&points, "%v,%v ", x(p.seconds), y(p.value))
		}
		c.Lines = append(c.Lines, line{s.name, points.String()})
	}
	return c
}

// roundStep rounds up to 1, 2 or 5 times a power of ten.
func roundStep(least float64) float64 {
	unit := math.Pow(10, math.Floor(math.Log10(least)))
	for _, factor := range []float64{1, 2, 5} {
		if factor*unit >= least {
			return factor * unit
		}
	}
	return 10 * unit
}
