package statuspage

import (
	"cmp"
	"strings"

	. "maragu.dev/gomponents"      //nolint:revive,staticcheck // The markup reads best without prefixes.
	. "maragu.dev/gomponents/html" //nolint:revive,staticcheck // The same.

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/control/overview"
)

// namedGaps is how many of the places that a search missed are named.
const namedGaps = 8

// page is the whole document: the forms, their answers and the part that the script keeps current.
func (v *view) page() Node {
	return Doctype(HTML(Lang("en"),
		Head(
			Meta(Charset("utf-8")),
			Meta(Name("viewport"), Content("width=device-width, initial-scale=1")),
			TitleEl(Text(v.Cluster+" · Kestrel")),
			Link(Rel("icon"), Href("data:,")),
			Link(Rel("stylesheet"), Href("assets/page.css")),
			Script(Src("assets/live.js"), Defer()),
		),
		Body(
			Header(
				H1(A(Href("."), Text(v.Cluster)), If(v.Region != "", Text(" / "+v.Region))),
				v.form("Find owner", Name("key"), Value(v.Key), Placeholder("home/name, or space ID"), Aria("label", "A record's key")),
				v.form("Search hosts", Name("query"), Value(v.Query), Placeholder("cpu < 50 and ram_free > 4GiB"),
					Aria("label", "A host query"), Attr("size", "32")),
			),
			P(ID("stale"), Role("alert"), Attr("hidden"),
				Text("This node has stopped answering, so what follows is out of date. Any other node serves the same page.")),
			Main(
				Iff(v.Record != nil, func() Node { return answer("record", "Record ", v.Key, v.Record.Error, v.Record.facts) }),
				Iff(v.Hosts != nil, func() Node { return answer("hosts", "Hosts where ", v.Query, v.Hosts.Error, v.Hosts.list) }),
				Div(ID("live"), v.live()),
			),
		),
	))
}

func (v *view) form(action string, field ...Node) Node {
	return Form(
		If(v.Region != "", Input(Type("hidden"), Name("region"), Value(v.Region))),
		Input(Group(field), Required()),
		Button(Text(action)),
	)
}

func answer(id, heading, question, failure string, body func() Node) Node {
	return Section(ID(id), Class("card"),
		H2(Text(heading), Code(Text(question))),
		If(failure != "", P(Class("bad"), Text(failure))),
		Iff(failure == "", body),
	)
}

func fact(name string, value any) Node { return Div(Dt(Text(name)), Dd(Textf("%v", value))) }

func number(value any) Node { return Td(Class("number"), Textf("%v", value)) }

func (r *record) facts() Node {
	ledBy := ""
	if leader := r.Place.GetLeader(); leader != "" {
		ledBy = ", led by " + leader
	}
	return Group{Dl(
		fact("Owner", cmp.Or(r.Owner, "nobody")),
		fact("Fence", r.Fence),
		fact("Version", r.Version),
		fact("Value", overview.Count(len(r.Value), "byte")),
		If(r.Pool != "", fact("Pool", r.Pool)),
		If(len(r.Queue) > 0, fact("Waiting", strings.Join(r.Queue, ", "))),
		If(r.Place != nil, fact("Cell", r.Place.GetCell()+ledBy)),
		If(r.Place.GetRealm() != "", fact("Realm", r.Place.GetRealm())),
	), Iff(r.Place.GetExplanation() != nil, func() Node { return explanation(r.Place.Explanation) })}
}

func (h *hosts) list() Node {
	unknown := h.Summary.GetUnknownNames()
	return Group{
		P(
			Text(overview.Count(len(h.Rows), "host")+" when the page was loaded"),
			If(h.Summary.GetLimitReached(), Text("; more may match")), Text(". "),
			If(len(unknown) > 0, Span(Class("warn"), Textf("No host reports %s. ", strings.Join(unknown, ", ")))),
			If(h.Summary.GetIncomplete(), Span(Class("warn"), Textf("Incomplete: nothing recent from %s.", gaps(h.Summary.GetMissing())))),
		),
		If(len(h.Rows) > 0, Div(Class("scroll"), Table(
			Tr(Th(Text("Host")), Th(Text("Site")), Th(Class("number"), Text("Age (ms)")), Th(Text("Report"))),
			Map(h.Rows, func(row hostRow) Node {
				return Tr(Td(Text(row.Id)), Td(Text(row.Site)), number(row.AgeMs), Td(Class("wrap"), Text(strings.Join(row.Fields, " "))))
			}),
		))),
	}
}

func gaps(missing []*kestrelv1.Coverage) string {
	var names []string
	for _, gap := range missing[:min(len(missing), namedGaps)] {
		names = append(names, cmp.Or(gap.Site, gap.Region, "the rest of the search"))
	}
	if len(missing) > namedGaps {
		return strings.Join(names, ", ") + " and others"
	}
	return strings.Join(names, ", ")
}
