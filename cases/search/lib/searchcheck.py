"""Random queries, and a check of what searchload.go wrote against promise 4."""
import bisect, collections, json, math, operator

SIGNS = {"<": operator.lt, "<=": operator.le, ">": operator.gt, ">=": operator.ge, "=": operator.eq}
BOUNDS = {"cpu": [0, 25, 49.999, 50, 75, 100], "ram_free": [0, 4 << 30, 16 << 30, (16 << 30) - 1], "gpus": [0, 2]}


def condition(dice, depth):
    """Its text, and a function of a report's values."""
    kind = dice.randrange(8 if depth else 5)
    name = dice.choice(["cpu", "cpu", "ram_free", "gpus"])
    bound, sign = dice.choice(BOUNDS[name]), dice.choice(list(SIGNS))
    if kind < 2:
        return f"{name} {sign} {bound}", lambda v: name in v and SIGNS[sign](v[name], bound)
    if kind < 5:
        return [(f"{name} != {bound}", lambda v: v.get(name) != bound), (f"exists {name}", lambda v: name in v), ("tier not in (core, metro)", lambda v: v.get("tier") != "core")][kind - 2]
    (a, f), (b, g) = condition(dice, depth - 1), condition(dice, depth - 1)
    return [(f"not ({a})", lambda v: not f(v)), (f"({a}) and ({b})", lambda v: f(v) and g(v)), (f"({a}) or ({b})", lambda v: f(v) or g(v))][kind - 5]


def queries(dice, sites, count=400):
    made = []
    for _ in range(count):
        text, holds = condition(dice, 2) if dice.random() < .6 else ("", lambda v: True)
        query, scope = {"Where": text, "Limit": dice.choice([0, 0, 0, 3, 10, 40])}, dice.random()
        if dice.random() < .3:
            query |= {"OrderBy": dice.choice(["cpu", "gpus"]), "Descending": dice.random() < .5}
        if dice.random() < .15:
            query["MaxAge"] = dice.choice([1500, 2500, 4000]) * 10**6
        if scope < .3:
            query["Sites"] = dice.sample(sites, dice.choice([1, 2]))
        elif scope < .6:
            query["Regions"] = [dice.choice(sites).split("-")[0]]
        query["Count"] = dice.random() < .05
        made.append((query, holds))
    return made


def lines(path):
    for text in open(path):
        if text.endswith("}\n") and text.count('"kind"') == 1:
            yield json.loads(text)


def check(reporters, searchers, asked, log=print):
    """reporters maps each file to the sites that its client may report to. Returns the breaches and other counts, and the answers' times and gaps."""
    reports, spans, places = collections.defaultdict(dict), collections.defaultdict(list), {}
    called = {}
    for path, sites in reporters.items():
        for line in lines(path):
            if line["kind"] == "report":
                for host in line["hosts"] or []:
                    reports[host["ID"]][line["at"]], places[host["ID"]] = host["Attrs"] | host["Labels"], sites
                for name in line["leaving"] or []:
                    if spans[name] and spans[name][-1][1] == math.inf:
                        spans[name][-1][1] = line["at"]
                last = line
            elif line["made"] == last["at"]:
                called[line["made"]] = line["called"]
                for host in last["hosts"] or []:
                    if not spans[host["ID"]] or spans[host["ID"]][-1][1] < math.inf:
                        spans[host["ID"]].append([line["at"], math.inf])
    times = {name: sorted(made) for name, made in reports.items()}
    breaches, stats, flags = collections.Counter(), collections.Counter(), []

    def breach(kind, answer, detail):
        breaches[kind] += 1
        if breaches[kind] <= 12 or breaches[kind] % 50 == 0:
            log(f"BREACH {kind} at {answer['at']:.2f} (began {answer['began']:.2f}) via {answer.get('via')}: {detail}; {asked[answer['query']][0]}; missing {answer.get('missing')}")

    for answer in (line for path in searchers for line in lines(path)):
        (query, holds), at = asked[answer["query"]], answer["at"]
        if answer["kind"] == "error":
            stats["error: " + answer["error"][:40]] += 1
            continue
        stats["flagged" if answer["incomplete"] else "complete"] += 1
        gaps = {gap["Site"] or gap["Region"] or "*" for gap in answer["missing"] or []}
        flags.append((at, answer["missing"] or [], answer["via"], query))
        within = lambda site: site in query.get("Sites", [site]) and site.split("-")[0] in query.get("Regions", [site.split("-")[0]])
        rank = lambda v: v[query["OrderBy"]] * (-1 if query["Descending"] else 1) if query["OrderBy"] in v else math.inf
        found, ranks = set(), []
        for name, site, age, attrs, labels in answer["hosts"]:
            stats["hosts returned"] += 1
            values, true_age = attrs | labels, at - attrs["made"]
            if reports[name].get(attrs["made"]) != values or site not in places[name]:
                breach("invented", answer, (name, site, values))
            if not holds(values) or not within(site) or name in found:
                breach("no match, or twice", answer, (name, site, values))
            # A report is dated by its call, which comes after the load has written it down.
            if true_age > 5:
                breach("old", answer, (name, true_age, age))
            elif at - called.get(attrs["made"], attrs["made"]) > min(age, query.get("MaxAge", 5e9) / 1e9) + .1:
                breach("older than said or asked for", answer, (name, true_age, age))
            found.add(name)
            ranks += [rank(values)] if "OrderBy" in query else []
        full = 0 < query["Limit"] <= answer["count"]
        if ranks != sorted(ranks) or 0 < query["Limit"] < answer["count"] or full != answer["limited"]:
            breach("order or limit", answer, ranks)
        if "*" in gaps or full and (not ranks or gaps):
            continue
        due = 0
        for name, made in times.items():
            if not any(start <= at - 5 and at < end for start, end in spans[name]) or not all(map(within, places[name])):
                continue
            recent = [reports[name][t] for t in made[max(bisect.bisect(made, at - 5) - 1, 0):bisect.bisect(made, at)]]
            if not all(map(holds, recent)) or full and not all(rank(v) < ranks[-1] for v in recent):
                continue
            due += 1
            stats["hosts due"] += 1
            if name in found or query["Count"]:
                continue
            if not gaps:
                breach("lacking", answer, (name, places[name], [round(t - at, 2) for t in made[max(bisect.bisect(made, at) - 4, 0):bisect.bisect(made, at)]]))
            elif not gaps & {*places[name], *(site.split("-")[0] for site in places[name])}:
                breach("lacking, and other places are named", answer, (name, places[name]))
        if query["Count"] and not gaps and answer["count"] < due:
            breach("count", answer, (answer["count"], due))
    return breaches, stats, sorted(flags, key=lambda flag: flag[0])
