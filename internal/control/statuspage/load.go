package statuspage

import (
	"fmt"
	"strings"

	. "maragu.dev/gomponents"      //nolint:revive,staticcheck // The markup reads best without prefixes.
	. "maragu.dev/gomponents/html" //nolint:revive,staticcheck // The same.

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/control/overview"
)

// A write is marked if the way to its leader adds this share, and at least so many milliseconds, to its commit.
const farShare, farMs = 0.5, 10

func loadCells(load *kestrelv1.CellLoad) Node {
	if load == nil {
		return Td(ColSpan("4"))
	}
	far := load.WriteMs-load.CommitMs > max(farShare*load.CommitMs, farMs)
	return Group{
		number(overview.Figure(load.OperationsPerSecond)),
		Td(Class("number "+when(far, "warn")), Text(overview.Figure(load.WriteMs))),
		Td(Class("number"), Title("the slowest took "+overview.Figure(load.SlowestCommitMs)+" ms"), Text(overview.Figure(load.CommitMs))),
		Td(Class("quiet"), Text(overview.Sources(load))),
	}
}

// shares has a card for each region in which a pool holds records.
func shares(pool *kestrelv1.PoolStatus) Node {
	var cards Group
	for _, region := range pool.Shares {
		if region.Records > 0 {
			cards = append(cards, regionShares(region))
		}
	}
	return If(len(cards) > 0, Section(H2(Text("Shares of pool "), Code(Text(pool.Name))), Div(Class("shares"), cards)))
}

func regionShares(region *kestrelv1.PoolShares) Node {
	most := 1.0
	for _, c := range region.Extremes {
		most = max(most, float64(c.Held), c.Share)
	}
	hidden := int(region.Controllers) - len(region.Extremes)
	return Div(Class("card"),
		H3(Text(region.Region+" "), Small(Text(overview.Count(int(region.Records), "record")+", "),
			If(region.Excess == 0, Text("even")), If(region.Excess > 0, Span(Class("warn"), Textf("a rebalance would move %d", region.Excess))))),
		Table(
			Tr(Th(Text("Controller")), Th(), Th(Class("number"), Text("Held")), Th(Class("number"), Text("Share"))),
			Map(region.Extremes, func(c *kestrelv1.ControllerStatus) Node {
				return Tr(Td(Class("name"), Text(c.Name+"@"+c.Site)), Td(Progress(Value(fmt.Sprint(c.Held)), Max(fmt.Sprint(most)))), number(c.Held), number(fmt.Sprintf("%.0f", c.Share)))
			}),
		),
		If(hidden > 0, P(Class("quiet"), Textf("And %s between these.", overview.Count(hidden, "controller")))),
	)
}

func explanation(e *kestrelv1.Explanation) Node {
	return Div(ID("way"),
		H3(Textf("A write from %s takes about %.0f ms ", e.From, e.WriteMs), Small(Textf("and could take %.0f ms", e.BestMs))),
		Table(Map(e.Steps, func(step *kestrelv1.Explanation_Step) Node {
			return Tr(number(fmt.Sprintf("%.1f ms", step.Ms)), Td(Progress(Value(fmt.Sprint(step.Ms)), Max(fmt.Sprint(max(e.WriteMs, 1))))),
				Td(Class("wrap"), Text(step.Detail), If(!step.Measured, Span(Class("quiet"), Text(" (not measured)")))))
		})),
		Map(e.Findings, func(finding string) Node { return P(Class("warn"), Text(finding)) }),
	)
}

func realmTag(realm string) Node {
	return If(realm != "", Span(Class("realm"), Title("realm"), Text(realm)))
}

func (v *view) realms() Node {
	return Section(ID("realms"), H2(Text("Realms")), Div(Class("card scroll"), Table(
		Tr(Th(Text("Realm")), Th(Text("Regions")), Th(Class("number"), Text("Homes")), Th(Class("number"), Text("Cells")),
			Th(Class("number"), Text("Short of a voter")), Th(Text("Survives a region's loss"))),
		Map(v.Realms, func(r *kestrelv1.RealmStatus) Node {
			return Tr(Td(Text(r.Name)), Td(Text(strings.Join(r.Regions, " "))), number(r.Homes), number(len(r.Cells)),
				Td(Class("number "+when(len(r.ShortCells) > 0, "warn")), Textf("%d", len(r.ShortCells))),
				Td(If(r.SurvivesRegion, Text("yes")), If(!r.SurvivesRegion, Span(Class(when(r.Homes > 0, "warn")), Text("no")))))
		}),
	)))
}
