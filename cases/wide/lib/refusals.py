"""More rules for a history of load.go: refusals are true, a failed acquire grants nothing, and a fence has one owner. Usage: refusals.py HISTORY"""
import json, sys
from collections import defaultdict


def check(path):
    bad, by = defaultdict(list), defaultdict(list)
    for line in open(path):
        row = json.loads(line)
        by[row["op"]].append(row)
    # When each lease was last known to be live, and first known to be over.
    live, over, owners = {}, {}, defaultdict(dict)
    states = [r for r in by["get"] if r["r"] == "ok"] + [{**r, "s": c["s"], "e": c["e"]} for c in by["list"] if "backup" not in c for r in c["records"]]
    for r in states + [c for c in by["change"] if c["kind"] != "delete"]:
        if r["o"]:
            owners[r["k"], r["f"]].setdefault(r["o"], r)
    for r in [r for r in states if r["o"]] + [{**w, **m} for w in by["write"] if w["r"] == "ok" for m in w["m"]]:
        if r["s"] > live.get((r["k"], r["f"]), {"s": 0})["s"]:
            live[r["k"], r["f"]] = r
    for r in [r for r in by["release"] + by["handoff"] if r["r"] == "ok"] + [r for r in states if not r["o"]]:
        if r["e"] < over.get((r["k"], r["f"]), {"e": 1e9})["e"]:
            over[r["k"], r["f"]] = r
    for lease, names in owners.items():
        if len(names) > 1:
            bad["one fence has two owners"].append(list(names.values()))
    for lease, end in over.items():
        if lease in live and live[lease]["s"] > end["e"]:
            bad["lease is live after its end"].append((end, live[lease]))
    # Only a put by the fence alone is sure to have been judged by the cell.
    for w in by["write"]:
        if w["r"] == "fenced" and w["m"][0]["n"] == 0 and (later := live.get((w["m"][0]["k"], w["m"][0]["f"]))) and later["s"] > w["e"]:
            bad["fenced under a live lease"].append((w, later))
    for r in by["release"] + by["handoff"]:
        if r["r"] == "refused" and r["op"] == "handoff" and not any(o["r"] in ("ok", "unknown") and o["k"] == r["k"] and o["f"] == r["f"] for o in by["handoff"]):
            after = min((c for c in by["change"] if c["k"] == r["k"] and c["f"] > r["f"]), key=lambda c: c["f"], default=None)
            if after and after["o"] == r["to"] and r["s"] < after["e"] < r["e"]:
                bad["note: the record of a refused handoff went to its target meanwhile"].append((r, after))
    asked = defaultdict(list)
    for a in by["acquire"]:
        for key in a["keys"]:
            asked[a["c"], key].append(a)
    for e in by["event"]:
        if e["kind"] == "granted" and e.get("pushed") is False and not any(a["r"] == "ok" and a["e"] >= e["e"] - .001 for a in asked[e["c"], e["k"]] if a["s"] <= e["e"]) and "/b/" not in e["k"]:
            bad["grant after a failed acquire"].append((e, [a for a in asked[e["c"], e["k"]] if a["s"] < e["e"]][-1:]))
    # EXISTS, HELD and NOT_FOUND, against every record's life as the watches show it.
    log = defaultdict(dict)
    for c in by["change"]:
        known = log[c["k"].split("/")[0]].setdefault(c["rev"], c)
        known["e"] = min(known["e"], c["e"])
    spans = defaultdict(list)
    for home in log.values():
        last = {}
        for rev in sorted(home):
            if rev - 1 not in home:
                last = {}
            c = home[rev]
            if c["k"] in last:
                spans[c["k"]].append((last[c["k"]], c))
            last[c["k"]] = c
    began = {(w["t"], m["k"]): w["s"] for w in by["write"] for m in w["m"]} | {(a["t"], k): a["s"] for a in by["acquire"] if "t" in a for k in a["keys"]}
    makers = defaultdict(list)
    for a in by["acquire"]:
        if a["r"] in ("ok", "unknown") and not a["how"].endswith("exists"):
            for key in a["keys"]:
                makers[key].append(a)
    for a in by["acquire"]:
        key = a["keys"][0]
        for before, after in spans[key] if a["r"] in ("exists", "held") and "/b/" not in key else ():
            gone = before["kind"] == "delete" and before["e"] < a["s"] and began.get((after["t"], key), 0) > a["e"] and after["kind"] == "put"
            if gone:
                bad[f"{a['r']} of a deleted record"].append((a, before, after))
    for key, pairs in spans.items():
        for before, after in pairs:
            if before["kind"] == "delete" and after["kind"] == "owner" and not any(a["s"] < after["e"] and (a["r"] == "unknown" or a.get("f") == after["f"] or a["e"] > before["e"] - 16) for a in makers[key]):
                bad["a refused acquire made a record"].append((before, after))
    return bad


if __name__ == "__main__":
    for rule, found in check(sys.argv[1]).items():
        print(f"{rule}: {len(found)}")
        for evidence in found[:3]:
            print("   ", json.dumps(evidence)[:1000])
