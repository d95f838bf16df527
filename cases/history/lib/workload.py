"""Checks a history of workload.go against the promises. Usage: workload.py HISTORY

No record is deleted, so its versions form one line, and its fences another.
"""
import bisect, json, sys
from collections import Counter, defaultdict

POSSIBLE = ("ok", "unknown", "other")


def check(path):
    bad, by = defaultdict(list), defaultdict(list)
    for line in open(path):
        row = json.loads(line)
        by[row["op"]].append(row)
    breach = lambda rule, *evidence: bad[rule].append(evidence)
    stats = Counter(f"{op} {row.get('r', row.get('kind', ''))}" for op, rows in by.items() for row in rows)
    family, stem = lambda key: key.split("/")[1], lambda key: key[:key.rindex("/") + 1]
    names = {row["c"]: row["name"] for row in by["open"]}

    writes = {(w["t"], m["k"]): {**w, **m} for w in by["write"] for m in w["m"]}
    writes |= {(w["t"], key): {"r": w["r"], "s": w["s"], "if": 0, "row": w} for w in by["create"] + by["grow"] for key in w.get("keys") or [w["k"]]}
    # Every answer that shows a state: (start if linearizable, end, fence, version, tag, row).
    shown = defaultdict(list)
    for w in by["write"]:
        for m, v in zip(w["m"], w["vs"]) if w["r"] == "ok" else ():
            shown[m["k"]].append((w["s"], w["e"], m["f"], v, w["t"], w))
    for r in [r for r in by["get"] if r["r"] == "ok"] + by["http-grant"]:
        shown[r["k"]].append((r["s"], r["e"], r["f"], r["v"], r.get("t"), r))
    for call in by["list"] + by["final"]:
        for r in call["records"] or ():
            shown[r["k"]].append((call["s"], call["e"], r["f"], r["v"], r["t"], {**r, "op": "list", "s": call["s"], "e": call["e"]}))
    for r in by["change"] + by["work"]:
        shown[r["k"]].append((None, r["e"], r["f"], r["v"], None if r.get("kind") == "owner" else r["t"], r))
    applied, first_seen = defaultdict(dict), defaultdict(dict)
    for key, states in shown.items():
        tags, span = {}, {}
        for _, end, f, v, t, row in states:
            first_seen[key][f] = min(first_seen[key].get(f, end), end)
            span[f] = min(span.get(f, (v, v))[0], v), max(span.get(f, (v, v))[1], v)
            if t is None or t == v == 0:
                continue
            if tags.setdefault(v, (t, row))[0] != t:
                breach("two values at one version", tags[v][1], row)
            w, new = writes.get((t, key)), key not in applied[t]
            if applied[t].setdefault(key, v) != v:
                breach("write applied twice", w, row)
            if not w:
                if family(key) != "s":
                    breach("value that nobody wrote", row)
            elif new and w["r"] not in POSSIBLE:
                breach("refused write applied", w, row)
            elif new and w.get("if", v - 1) != v - 1:
                breach("condition did not hold", w, row)
            elif row.get("kind") == "put" and w.get("f", f) != f:
                breach("write under an older fence applied", w, row)
        fences = sorted(span)
        for a, b in zip(fences, fences[1:]):
            if span[a][1] > span[b][0]:
                breach("a later owner lacks a saved write", key, a, span[a], b, span[b])
        ended, best = sorted(states, key=lambda s: s[1]), []
        times = [s[1] for s in ended]
        for s in ended:
            best.append(max(best[-1], s, key=lambda s: s[2:4]) if best else s)
        for s in states:
            if s[0] is not None and (i := bisect.bisect_left(times, s[0])) and best[i - 1][2:4] > s[2:4]:
                breach("answer older than an earlier one", best[i - 1][5], s[5])
    for r in by["get"]:
        if r["r"] == "notfound" and min(first_seen[r["k"]].values(), default=r["s"]) < r["s"]:
            breach("record missing", r)

    chained = {(w["k"], w["f"], w["n"]): w for w in writes.values() if "n" in w}
    last = {}
    for (key, fence, n), w in sorted(chained.items()):
        if v := applied[w["t"]].get(key):
            if last.get((key, fence), 0) >= v:
                breach("writes out of order", w)
            last[key, fence], before = v, chained.get((key, fence, w.get("after")))
            if before and (before["r"] not in POSSIBLE or applied[before["t"]].get(key, v - 1) != v - 1):
                breach("write applied without the one before it", before, w)

    granted = {}
    for e in by["event"]:
        if e["kind"] == "granted":
            if granted.setdefault((e["k"], e["f"]), e) is not e:
                breach("one fence granted twice", e)
            first_seen[e["k"]][e["f"]] = min(first_seen[e["k"]].get(e["f"], e["e"]), e["e"])
    for b in by["believed"]:
        if later := [(f, at) for f, at in first_seen[b["k"]].items() if f > b["f"] and at < b["e"]]:
            breach("two believers", b, later[0])

    # Bundles are whole when Work starts, and until the last has returned.
    grown, split = defaultdict(list), set()
    for g in by["grow"]:
        if g["r"] == "ok":
            grown[stem(g["k"])].append(g)
    for w in sorted(by["work"] + by["parting"], key=lambda w: w["e"]):
        name = stem(w["k"])
        if family(w["k"]) == "b":
            count = w["mates"] if w["op"] == "parting" else len(w["mates"])
            if count != 1 + int(w["k"].split("/")[2]) % 5 and "lost" not in w.get("state", "") and "released" not in w.get("state", "") and name not in split:
                split.add(name)
                breach("bundle in parts at " + w["op"], w)
        elif family(w["k"]) == "g" and w["k"].endswith("/0") and name not in split:
            if missing := [g for g in grown[name] if g["e"] < w["s"] and g["k"] not in w["mates"]]:
                split.add(name)
                breach("growing bundle in parts", {**w, "mates": len(w["mates"])}, missing[0])

    # Queues: one that a get showed behind another is not served first, unless a fault may have made that one ask again.
    calls, troubled = defaultdict(list), defaultdict(list)
    for q in by["queue"]:
        calls[q["k"], q["name"]].append(q)
    for e in by["event"]:
        if e["kind"] in ("lost", "doubt"):
            troubled[e["c"]].append(e["e"])
    for e in by["stall"]:
        troubled[e["c"]] += [e["e"], e["e"] + e["for"]]
    marks = [f for f in by["fault"] if not f["what"].startswith("move")]
    outages, jumped = [(a["e"], b["e"]) for a, b in zip(marks[::2], marks[1::2])], set()
    for r in by["get"]:
        line = [[q for q in calls[r["k"], name] if q["s"] < r["s"] and r["e"] < q["e"]] for name in r["q"] or () if r["q"].count(name) == 1]
        line = [found[0] for found in line if len(found) == 1 and found[0]["r"] == "ok"]
        for a, b in zip(line, line[1:]):
            stats["pairs in queues"] += 1
            excused = any(start < a["e"] and a["s"] < end + 8 for start, end in outages) or any(a["s"] - 2 < at < a["e"] + 2 for at in troubled[a["c"]])
            if a["f"] > b["f"] and a["f"] not in jumped and not excused:
                jumped.add(a["f"])
                breach("served out of turn", a, b, r)

    leaving = {row["c"] for row in by["crash"]}
    for d in by["drain"]:
        if d["r"] == "ok" and d["left"] and not any(h["to"] == names[d["c"]] and h["s"] < d["e"] < h["e"] + 2 for h in by["handoff"]):
            breach("drain done with leases left", d)
    for d in by["drain"] + by["close"]:
        for e in by["event"] if "to" in d and d["r"] == "ok" else ():
            if e["c"] == d["c"] and e["kind"] == "recalled" and d["s"] < e["e"] < d["e"] and family(e["k"]) != "q":
                heir = min((g for (key, f), g in granted.items() if key == e["k"] and f > e["f"]), key=lambda g: g["f"], default=None)
                if heir and heir["pushed"]:
                    stats["upgrade: to the successor"] += heir["c"] == d["to"]
                    if heir["c"] != d["to"] and e["k"].endswith("/0"):
                        breach("note: upgrade went elsewhere", d, e, heir)
    lost = defaultdict(list)
    for e in by["event"]:
        if e["kind"] == "lost" and e["c"] not in leaving:
            lost[e["c"], round(e["e"] / 2)].append(e)
    for group in lost.values():
        at = group[0]["e"]
        breach("note: leases lost", len(group), names[group[0]["c"]], group[0], [(round(f["e"], 1), f["what"][:50]) for f in by["fault"] if at - 8 < f["e"] < at])

    calm = by["calm"][0]["e"]
    if late := [e for e in by["event"] if e["kind"] == "granted" and e["e"] > calm + 20]:
        breach("records never come to rest", len(late), late[-1])
    crashes = {row["c"]: row["e"] for row in by["crash"]}
    for e in by["event"]:
        if e["kind"] == "lost" and e["e"] >= crashes.get(e["c"], calm) and family(e["k"]) in "bg":
            at = min((at for f, at in first_seen[e["k"]].items() if f > e["f"]), default=calm + 25)
            took = at - e["e"] - sum(max(0, min(end, at) - max(start, e["e"])) for start, end in outages)
            stats["failovers"], stats["longest failover, s"] = stats["failovers"] + 1, max(stats["longest failover, s"], round(took, 1))
            if took > 15:
                breach("no new owner in 15 s", e, at)

    stills = {row["home"]: row for row in by["still"]}
    for call in by["list"] + by["final"]:
        for home, made in stills.items():
            if call["r"] == "ok" and made["e"] < call["s"] and (home + "/").startswith(call["prefix"]) and (call["stills"].get(home) != made["count"] or call["wrong"]):
                breach("list is wrong", {**call, "records": None})
    for call in by["final"]:
        records, held = {r["k"]: r for r in call["records"] or ()}, {(h["k"], h["f"]): h for h in by["held"]}
        if call["r"] != "ok":
            breach("the cluster did not recover", call["err"])
            continue
        for key in set(first_seen) - set(records):
            if first_seen[key] and family(key) != "s":
                breach("record missing at the end", key)
        for key, r in records.items():
            if (family(key) in "bg") != bool(r["o"]) and family(key) != "q" or r["o"] and (key, r["f"]) not in held or r["q"]:
                breach("no heir, or an owner without a lease", r)
        for (key, fence), h in held.items():
            if h["state"] != "<nil>" or key in records and (records[key]["f"] != fence or not records[key]["o"]):
                breach("lease that the cell has ended, or that does not resume", h)
        for m in by["mirror"]:
            for key, r in records.items():
                mine = (m["records"] or {}).get(key, {})
                if key.startswith(m["home"] + "/") and any(mine.get(field) != r[field] for field in "fvto"):
                    breach("mirror differs", mine, r)
    for op in "write", "request", "queue", "get", "release", "handoff", "close", "drain":
        for row in by[op]:
            if row["r"] in ("other", "invalid", "denied") or op == "request" and row["r"] == "held" or op == "queue" and row["r"] not in ("ok", "closed", "unknown", "refused"):
                breach("error of the wrong kind", row)
    return bad, stats


def report(path):
    """Prints what it found, and returns the number of breaches and the counts."""
    bad, stats = check(path)
    print(", ".join(f"{what}: {count}" for what, count in sorted(stats.items())))
    for rule, found in sorted(bad.items()):
        print(f"{'' if rule.startswith('note') else 'BREACH: '}{rule}: {len(found)}")
        for evidence in found[:4]:
            print("   ", json.dumps(evidence)[:900])
    return sum(len(found) for rule, found in bad.items() if not rule.startswith("note")), stats


if __name__ == "__main__":
    sys.exit(bool(report(sys.argv[1])[0]))
