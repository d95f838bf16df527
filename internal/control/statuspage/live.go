package statuspage

import (
	"cmp"
	"fmt"
	"net/url"
	"slices"
	"strings"

	. "maragu.dev/gomponents"      //nolint:revive,staticcheck // The markup reads best without prefixes.
	. "maragu.dev/gomponents/html" //nolint:revive,staticcheck // The same.

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/control/overview"
)

const (
	siteLegend = `<i class="up lead"></i> leads <i class="up"></i> up <i class="silent"></i> silent ` +
		`<i class="up drained"></i> drained <i class="unasked"></i> not asked: open the region`
	groupHeadings = `<th>Group</th><th>Region</th><th class="number">Slack</th><th>Voters (<b>leader</b>, <s>absent</s>, +joining, ~witness)</th>` +
		`<th class="number">Homes</th><th class="number">Records</th><th class="number">Failed over</th>` +
		`<th class="number">Ops/s</th><th class="number">Write (ms)</th><th class="number">Commit (ms)</th><th>From</th>`
	poolHeadings = `<th>Pool</th><th class="number">Controllers</th><th class="number">Records</th>` +
		`<th class="number">Awaiting an heir</th><th class="number">Spare capacity</th>`
)

func lower(value fmt.Stringer) string { return strings.ToLower(value.String()) }

func when(condition bool, text string) string {
	if condition {
		return text
	}
	return ""
}

// live is the state of the fleet.
func (v *view) live() Node {
	return Group{
		v.verdict(),
		Section(H2(Text("Regions "), Span(Class("legend"), Raw(siteLegend))), Div(ID("regions"), Map(v.Regions, v.regionCard))),
		Div(Class("columns"), v.groups(), v.failovers()),
		Iff(len(v.Pools) > 0, v.pools),
		Map(v.Pools, shares),
		Iff(len(v.Realms) > 0, v.realms),
		Map(v.Regions, func(r *kestrelv1.RegionStatus) Node {
			return Iff(r.Name == v.Region, func() Node {
				return Section(ID("sites"), H2(Text("Sites of "+r.Name)), Ul(Class("card"), Map(r.Sites, siteLine)))
			})
		}),
	}
}

func (v *view) verdict() Node {
	return Section(ID("verdict"), Class("card "+lower(v.Health)),
		P(Strong(Class("badge"), Text(lower(v.Health))), Text(" "+v.Verdict)),
		If(len(v.Warnings) > 0, Ul(Map(v.Warnings, func(warning string) Node { return Li(Text(warning)) }))),
		Dl(
			fact("Sites", v.Totals.Sites),
			fact("Cells", v.Totals.Cells),
			fact("Records", v.Totals.Records),
			fact("Awaiting an heir", v.Totals.Orphans),
			fact("Failed over, ever", overview.Count(v.Totals.FailoverRecords, "record")),
			fact("Release", cmp.Or(strings.Join(overview.Versions(v.Regions), ", "), "unknown")),
			fact("Seen from", v.Site),
		),
	)
}

func (v *view) regionCard(r *kestrelv1.RegionStatus) Node {
	trouble := "dark"
	if silent := overview.CountSites(r, kestrelv1.SiteStatus_SILENT); !r.Dark {
		trouble = when(silent > 0, fmt.Sprint(silent, " silent"))
	}
	return A(Class("card"+when(r.Dark, " dark")+when(r.Name == v.Region, " chosen")), Href("?region="+url.QueryEscape(r.Name)),
		H3(Text(r.Name), realmTag(r.Realm), Text(" "), Small(
			Text(overview.Count(len(r.Sites), "site")),
			If(trouble != "", Group{Text(", "), B(Class("bad"), Text(trouble))}),
			If(r.Retiring, Text(", retiring")),
		)),
		Div(Class("sites"), Map(r.Sites, func(s *kestrelv1.SiteStatus) Node {
			return I(Class(dot(s)+when(s.Duty != 0, " drained")), Title(s.Name))
		})),
		If(r.Held > 0, P(Class("heirs "+heirsMood[r.Heirs]), Text("If it died now: "+r.HeirsDetail+"."))),
		If(r.Forecast != nil, P(Class("heirs"), Text("Its failover would take "+overview.About(r.Forecast)+": "+overview.Why(r.Forecast)+"."))),
	)
}

var heirsMood = map[kestrelv1.RegionStatus_Heirs]string{kestrelv1.RegionStatus_DELAYED: "warn", kestrelv1.RegionStatus_LACKING: "bad"}

func dot(s *kestrelv1.SiteStatus) string { return lower(s.Reach) + when(s.Leads > 0, " lead") }

func siteLine(s *kestrelv1.SiteStatus) Node {
	state := lower(s.Reach) + when(s.Duty != 0, ", "+lower(s.Duty)) + when(s.Replicas > 0, fmt.Sprint(", votes in ", s.Replicas)) +
		when(s.Version != "", ", "+s.Version)
	return Li(I(Class(dot(s))), Text(" "+s.Name+" "), Span(Class("quiet"), Text(state)))
}

func (v *view) groups() Node {
	return Section(ID("groups"),
		H2(Text("Quorums and cells"+when(v.Region != "", " of "+v.Region))),
		Div(Class("card scroll"),
			Table(Tr(Raw(groupHeadings)), Map(v.Shown, groupRow)),
			If(v.Hidden > 0, P(Class("quiet"),
				Textf("And %s, none worse off than these. Open a region to see all of its cells.", overview.Count(v.Hidden, "more group")))),
		),
	)
}

func groupRow(g *kestrelv1.GroupStatus) Node {
	mood, slack := when(len(g.Absent) > 0, "warn"), fmt.Sprint(g.Slack)
	if g.Leader == "" || g.Slack < 1 {
		mood = "bad"
	}
	if g.Creating {
		slack = "starting"
	} else if g.Leader == "" {
		slack = "no leader"
	}
	voters := Map(g.Voters, func(site string) Node {
		name := Text(site)
		if site == g.Leader {
			name = B(name)
		} else if slices.Contains(g.Absent, site) {
			name = S(name)
		}
		return Group{If(site == g.Witness, Text("~")), name, Text(" ")}
	})
	return Tr(
		Td(Text(g.Name), realmTag(g.Realm)), Td(Text(g.Region)),
		Td(Class("number "+mood), Text(slack)),
		Td(voters, Map(g.Joining, func(site string) Node { return Text("+" + site + " ") })),
		Td(Class("number"), Title(strings.Join(g.Homes, " ")), If(len(g.Homes) > 0, Textf("%d", len(g.Homes)))),
		number(when(g.HasCounts, fmt.Sprint(g.Records))),
		number(when(g.HasCounts, fmt.Sprint(int64(g.FailoverRecords)))),
		loadCells(g.Load),
	)
}

func (v *view) failovers() Node {
	return Section(ID("failovers"), H2(Text("Latest failovers and planned moves")), Div(Class("card"),
		If(len(v.Failovers) == 0, P(Class("quiet"), Text("None."))),
		If(len(v.Failovers) > 0, Ol(Map(v.Failovers, func(f *kestrelv1.Failover) Node {
			second, _, _ := strings.Cut(f.At, ".")
			return Li(Class(when(f.Planned, "quiet")+when(f.Waiting > 0, " bad")),
				Time(DateTime(f.At), Text(strings.Replace(second, "T", " ", 1)+" UTC")), Text(" "+overview.Sentence(f)))
		}))),
	))
}

func (v *view) pools() Node {
	return Section(ID("pools"), H2(Text("Pools")), Div(Class("card scroll"), Table(
		Tr(Raw(poolHeadings)),
		Map(v.Pools, func(p *kestrelv1.PoolStatus) Node {
			return Tr(Td(Text(p.Name)), number(p.Controllers), number(p.Records),
				Td(Class("number "+when(p.Waiting > 0, "bad")), Textf("%d", p.Waiting)), number(int64(p.Spare)))
		}),
	)))
}
