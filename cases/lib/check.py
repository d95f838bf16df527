"""Checks a history of load.go against the promises. Usage: check.py HISTORY

The states of one record are ordered by (fence, version), and a delete is (fence, infinity). Every answer that shows
a state is a point in that order, so the check needs no search.
"""
import bisect, json, sys
from collections import Counter, defaultdict

GONE = float("inf")
POSSIBLE = ("ok", "unknown", "other")
# Breaches that have a case or an entry of their own. They are counted, and fail only a strict check.
KNOWN = {
    "create refused by a closing session applied", "EXISTS from a lease that the session still counts",
    "request told that the caller holds it", "bundle came in parts", "lease resumed after an unknown handoff",
}


def check(path, outsiders=False):
    """With outsiders, the history also has forced revokes, deletes by the fence alone, and Python's controllers."""
    """Returns the breaches by rule, and counts of what was checked."""
    bad, by = defaultdict(list), defaultdict(list)
    for line in open(path):
        row = json.loads(line)
        by[row["op"]].append(row)
    breach = lambda rule, *evidence: bad[rule].append(evidence)
    stats = Counter(f"{op} {row['r']}" if "r" in row else op for op, rows in by.items() for row in rows)

    pools = {row["c"]: row["pool"] for row in by["open"]}
    pauses = [row["e"] for row in by["fault"] if row["what"].startswith("pause-clients")]
    for op in "write", "acquire", "get", "release", "handoff", "revoke", "close", "drain":
        for row in by[op]:
            if row["r"] in ("other", "invalid"):
                breach("error of the wrong kind", row)
            waits = row.get("how", "try") not in ("try", "try-exists", "create") or op == "drain"
            if row["e"] - row["s"] > 16 and not waits and not any(row["s"] - 8 < at < row["e"] + 1 for at in pauses):
                breach("call took over 14 s", row)
    for row in by["hang"]:
        breach("calls never returned", row)

    # What was written: by tag and key, by lease, and the deletes that may have applied.
    writes, chains, deletes = {}, defaultdict(list), defaultdict(list)
    for row in by["write"]:
        for i, m in enumerate(row["m"]):
            w = {**row, **m, "v": row["vs"][i] if row["r"] == "ok" else None}
            chains[m["k"], m["f"]].append(w)
            if not row["del"]:
                writes[row["t"], m["k"]] = w
            elif row["r"] in POSSIBLE:
                deletes[m["k"]].append(w)
    for row in by["acquire"]:
        for key in row["keys"] if "t" in row else ():
            writes[row["t"], key] = {**{name: x for name, x in row.items() if name != "f"}, "create": True}

    # points: states that were seen. timed: (start, end, point, strictly new, row) of calls. absent: reads that found nothing.
    points, timed, absent = defaultdict(dict), defaultdict(list), defaultdict(list)
    versions, first_seen = defaultdict(set), defaultdict(dict)

    def seen(key, fence, version, tag, start, end, row, new=False):
        timed[key].append((start, end, (fence, version), new, row))
        first_seen[key][fence] = min(first_seen[key].get(fence, GONE), end)
        if tag is None:
            return
        if points[key].setdefault((fence, version), (tag, row))[0] != tag:
            breach("two values at one fence and version", points[key][fence, version][1], row)
        if (tag == 0) != (version == 0):
            breach("value and version disagree", row)
        if tag == 0:
            return
        w = writes.get((tag, key))
        if not w or w["s"] > end:
            breach("value that nobody wrote", row)
        elif w["r"] not in POSSIBLE and not versions[tag, key]:
            breach("create refused by a closing session applied" if w["r"] == "closed" and "create" in w else "refused write applied", w, row)
        elif "create" in w and version != 1 or "if" in w and version != w["if"] + 1:
            breach("condition did not hold", w, row)
        elif "create" not in w and w["f"] > fence:
            breach("value from a later fence", w, row)
        versions[tag, key].add(version)

    grants = {}
    for row in by["event"]:
        if row["kind"] == "granted":
            if grants.setdefault((row["k"], row["f"]), row) is not row:
                breach("one fence granted twice", grants[row["k"], row["f"]], row)
            seen(row["k"], row["f"], row["v"], row["t"], None, row["e"], row)
    for chain in chains.values():
        for w in chain:
            if w["r"] == "ok":
                seen(w["k"], w["f"], GONE if w["del"] else w["v"], None if w["del"] else w["t"], w["s"], w["e"], w, True)
    for row in by["get"]:
        if row["r"] == "ok":
            seen(row["k"], row["f"], row["v"], row["t"], row["s"], row["e"], row)
        elif row["r"] == "notfound":
            absent[row["k"]].append(row)
    for row in by["acquire"]:
        key = row["keys"][0]
        if row["r"] == "notfound":
            absent[key].append(row)
        elif row["r"] == "held" and row["how"] == "request" and row["err"].endswith("held by " + row["name"]) and pools[row["c"]]:
            breach("request told that the caller holds it", row)
        elif row["r"] == "ok" and row["how"] == "create":
            grant = grants.get((key, row["f"]))
            if grant and (grant["v"], grant["t"]) != (1, row["t"]) or row.get("count", 3) != 3:
                breach("create gave another record", row, grant)
    common = sorted(key for key in timed if "/u/" not in key)
    for row in by["list"] + by["final"]:
        keys, call = [r["k"] for r in row["records"]], {"op": "list", "s": row["s"], "e": row["e"], "prefix": row["prefix"]}
        if keys != sorted(set(keys)):
            breach("list out of order", call)
        for r in row["records"]:
            seen(r["k"], r["f"], r["v"], r["t"], row["s"], row["e"], {**call, **r})
        for key in set(list(timed) if row["op"] == "final" else common) - set(keys) if row["r"] == "ok" else ():
            if key.startswith(row["prefix"]):
                absent[key].append({**call, "k": key})

    # Search: no report over 5 s old, and no steady host missing from an unflagged answer.
    reports = defaultdict(list)
    for row in by["report"]:
        reports[row["host"]].append(row)
    for row in by["search"]:
        for host, at in row.get("hosts", {}).items():
            if at < row["s"] - 5:
                breach("report over 5 s old", host, at, row)
        for host, made in reports.items() if row["r"] == "ok" and not row["incomplete"] else ():
            lately = [r for r in made if row["s"] - 8 < r["s"] < row["e"]]
            if host not in row["hosts"] and len(lately) >= 7 and all(r["r"] == "ok" for r in lately):
                retired = any(f["what"].split()[:2] in (["move-admin", "retire-site"], ["move-admin", "retire-region"]) and host.startswith("h-" + f["what"].split()[2])
                              and row["s"] - 60 < f["e"] < row["e"] for f in by["fault"])
                breach("host of a retired site missing" if retired else "host missing from an unflagged answer", host, row)

    # Watches: each in order, all alike, and none with a hole.
    log, watches, streams = defaultdict(dict), {row["w"]: row for row in by["watch"]}, defaultdict(list)
    same = lambda c: (c["kind"], c["k"], c["f"], c["v"], c["t"], c["o"])
    for c in by["change"]:
        streams[c["w"]].append(c)
        known = log[c["k"].split("/")[0]].setdefault(c["rev"], c)
        if same(known) != same(c):
            breach("watches disagree", known, c)
    for w, changes in streams.items():
        home, last = log[watches[w]["prefix"].split("/")[0]], watches[w]["rev"]
        for c in changes:
            whole = watches[w]["prefix"].endswith("/")
            if c["rev"] <= last or any(whole or r in home and home[r]["k"].startswith(watches[w]["prefix"]) for r in range(last + 1, c["rev"])):
                breach("watch repeats or skips", last, c)
            last = c["rev"]
    for w in watches.values():
        if w["now"] and any(c["e"] < w["s"] and c["rev"] > w["rev"] for c in log[w["prefix"].split("/")[0]].values()):
            breach("watch started in the past", w)
    for row in by["watch-ended"]:
        if row["r"] in ("invalid", "other"):
            breach("watch ended with the wrong error", row)
    successor = {}
    creates = lambda c: c["kind"] == "put" and "create" in writes.get((c["t"], c["k"]), {})
    for home in log.values():
        state, previous = {}, None
        for revision in sorted(home):
            c = home[revision]
            if previous != revision - 1:
                state = {}
            before, state[c["k"]], previous = state.get(c["k"]), c, revision
            seen(c["k"], c["f"], GONE if c["kind"] == "delete" else c["v"], c["t"] if c["kind"] == "put" else None, None, c["e"], c)
            if c["kind"] == "delete" and not any(d["f"] == c["f"] for d in deletes[c["k"]]):
                breach("refused delete applied", c)
            # A create shows as its put, and at the very next revision as its grant.
            if creates(c) and (grant := home.get(revision + 1)) and same(grant) != ("owner", c["k"], c["f"], 1, grant["t"], c["o"]):
                breach("create is not followed by its grant", c, grant)
            if not before:
                continue
            if creates(c):
                fits = before["kind"] == "delete" and c["v"] == 1 and c["f"] > before["f"] and c["o"] != ""
            elif creates(before):
                fits = before["rev"] == revision - 1
            elif c["kind"] != "owner":
                fits = before["kind"] != "delete" and c["f"] == before["f"] and c["v"] == before["v"] + 1 and before["o"] == c["o"] != ""
            elif before["kind"] == "delete":
                fits = c["v"] == 0 and c["f"] > before["f"]
            else:
                fits = c["v"] == before["v"] and (c["f"] > before["f"] if c["o"] else c["f"] == before["f"] and before["o"])
            if not fits:
                breach("change does not follow from the one before", before, c)
            if c["f"] > before["f"]:
                successor[c["k"], before["f"]] = c
            w = writes.get((c["t"], c["k"]))
            if c["kind"] == "put" and w and w.get("f", c["f"]) != c["f"]:
                breach("write under an older fence applied", w, c)

    for (tag, key), at in versions.items():
        if len(at) > 1:
            breach("write applied twice", writes.get((tag, key)), sorted(at))

    # Nothing saved is lost: each state follows from the one before it.
    for key, known in points.items():
        order = sorted(known)
        for a, b in zip(order, order[1:]):
            (tag_a, row_a), (tag_b, row_b) = known[a], known[b]
            between = [d for d in deletes[key] if a[0] <= d["f"] < b[0]]
            w = writes.get((tag_b, key), {})
            if tag_a == tag_b != 0 and any(d["r"] == "ok" for d in between):
                breach("deleted value came back", row_a, row_b)
            elif not between and (b[1] < a[1] or b[1] == a[1] and tag_a != tag_b):
                breach("saved write lost", row_a, row_b)
            elif tag_a != tag_b and w.get("f", GONE) < a[0]:
                breach("write under an older fence applied", row_a, row_b)

    # Real time: a call sees all that any call had seen before it began.
    for key, calls in timed.items():
        gaps, ended = [], sorted(calls, key=lambda c: c[1])
        times, best = [c[1] for c in ended], []
        for c in ended:
            best.append(max(best[-1], c, key=lambda c: c[2]) if best else c)
        latest = lambda start: best[i - 1] if (i := bisect.bisect_left(times, start)) else None
        for row in absent[key]:
            if (before := latest(row["s"])) and before[2][1] != GONE:
                if fences := [d["f"] for d in deletes[key] if d["f"] >= before[2][0] and d["s"] < row["e"]]:
                    gaps.append((None, row["e"], (min(fences), GONE), False, row))
                else:
                    breach("record missing", before[4], row)
        ended = sorted(calls + gaps, key=lambda c: c[1])
        times, best = [c[1] for c in ended], []
        for c in ended:
            best.append(max(best[-1], c, key=lambda c: c[2]) if best else c)
        for start, _, point, new, row in calls:
            if start is not None and (before := latest(start)) and (before[2] > point or new and before[2] == point):
                breach("answer older than an earlier one", before[4], row)

    # Each lease's writes: in order, counted by the version, conditions kept, batches whole.
    for (key, fence), chain in chains.items():
        chain.sort(key=lambda w: w["n"])
        exact, floor = grants.get((key, fence), {}).get("v"), 0
        if chain[0]["n"] == 0:  # Puts by the fence alone have no place in the order.
            exact, chain = None, [{**w, "r": "any"} for w in chain if w["n"]]
        for w in chain:
            at = min(versions.get((w["t"], key)) or [0])
            if at and at <= floor:
                breach("writes out of order", w)
            floor = max(floor, at)
            if exact is not None and (w["r"] == "ok" and w["v"] != exact + 1 or w["r"] == "mismatch" and len(w["m"]) == 1 and w.get("if", exact) == exact):
                breach("version does not count the writes", exact, w)
            exact = w["v"] if w["r"] == "ok" else None if w["r"] == "unknown" else exact
    for row in by["write"]:
        if len(row["m"]) > 1 and row["r"] == "unknown" and not row["del"]:
            for m in row["m"]:
                c = next((points[m["k"]][m["f"], v][1] for v in versions.get((row["t"], m["k"]), ()) if (m["f"], v) in points[m["k"]]), None)
                if c and c["op"] == "change" and not all(versions.get((row["t"], other["k"])) for other in row["m"]):
                    home = log[c["k"].split("/")[0]]
                    if all(r in home for r in range(c["rev"] - 4, c["rev"] + 5)):
                        breach("part of a batch applied", row)

    # One believer: nobody believes in a lease once anyone has seen a later one.
    fences = {key: sorted(known) for key, known in first_seen.items()}
    for row in by["believed"]:
        if outsiders and any(d["f"] == row["f"] and d["n"] == 0 for d in deletes[row["k"]]):
            continue  # Ended from outside.
        if outsiders and any(r["k"] == row["k"] and r.get("force") and first_seen[r["k"]].get(row["f"], 0) - 9 < r["e"] and r["s"] < row["e"] for r in by["revoke"]):
            continue
        later = fences.get(row["k"], [])
        for fence in later[bisect.bisect_right(later, row["f"]):][:3]:
            if first_seen[row["k"]][fence] < row["e"]:
                breach("two believers", row, {"fence": fence, "seen": first_seen[row["k"]][fence]})
                break

    lives = defaultdict(list)
    for row in by["event"]:
        lives[row["c"], row["k"], row["f"]].append(row["kind"])
    follows = {"granted": "doubt recalled lost released", "doubt": "resumed recalled lost released", "resumed": "doubt recalled lost released",
               "recalled": "doubt resumed lost released", "released": "resumed", "lost": ""}
    for lease, kinds in lives.items():
        wrong = [(a, b) for a, b in zip(kinds, kinds[1:]) if b not in follows[a].split()]
        if kinds[0] != "granted" or wrong:
            breach("Released followed by Recalled or Lost" if wrong and wrong[0][0] == "released" else "events out of order", lease, kinds)
    resumed = {(row["c"], row["k"], row["f"]): row["e"] for row in by["event"] if row["kind"] == "resumed"}
    # A controller that had to open at another site's node is listed there, and answers to its own site's name too.
    names = {(row["name"], row.get("origin")) for row in by["open"]}
    for row in by["handoff"]:
        following = successor.get((row["k"], row["f"]))
        astray = following and following["o"] != row["to"] and (following["o"], row["to"]) not in names
        if row["r"] == "ok" and astray and "/b/" not in row["k"]:
            breach("handoff went elsewhere", row, following)
        if row["r"] == "unknown" and resumed.get((row["c"], row["k"], row["f"]), 0) > row["e"]:
            breach("lease resumed after an unknown handoff", row)
    lots, split = defaultdict(list), set()
    for row in by["event"]:
        if row["kind"] == "granted" and "/b/" in row["k"]:
            found = lots[row["c"], row["k"][:-1]]
            if not found or row["e"] - found[-1][-1]["e"] > .05 or any(r["k"] == row["k"] for r in found[-1]):
                found.append([])
            found[-1].append(row)
    for lot in sorted((lot for found in lots.values() for lot in found), key=lambda lot: lot[0]["e"]):
        if lot[0]["k"][:-1] not in split and (len(lot) != 3 or len({r["t"] for r in lot}) > 1):
            split.add(lot[0]["k"][:-1])
            breach("bundle came in parts" if len(lot) != 3 else "a bundle's values differ", *lot)

    # A crashed controller's records of the pool have a new owner in 15 s, not counting the time of the nodes' faults.
    crashes, marks = {row["c"]: row["s"] for row in by["crash"]}, [row for row in by["fault"] if not row["what"].startswith("move")]
    outages = [(a["e"], b["e"]) for a, b in zip(marks[::2], marks[1::2])]
    for row in by["event"]:
        if row["kind"] == "lost" and row["e"] >= (at := crashes.get(row["c"], GONE)) and row["k"].split("/")[1] in "pb":
            later = [seen_at for fence, seen_at in first_seen[row["k"]].items() if fence > row["f"]]
            if later and not any(d["f"] == row["f"] for d in deletes[row["k"]]):
                stats["failover"] += 1
                stats["longest failover, s"] = max(stats["longest failover, s"], round(min(later) - at, 1))
                if min(later) - at - sum(max(0, min(end, min(later)) - max(start, at)) for start, end in outages) > 15:
                    breach("no new owner in 15 s", row, min(later))

    # After the calm, the cell and the controllers agree, and no record waits for an heir. Both looks must show it.
    # A TTL below the default puts leases in doubt again and again on long links, with no fault.
    looks, hasty = [], {row["c"] for row in by["open"] if 0 < row["ttl"] < 1.6}
    for final, leases in zip(by["final"], by["leases"]):
        if final["r"] != "ok":
            breach("the cluster did not recover", final["err"])
            continue
        held, records = {(l["k"], l["f"]): l for l in leases["held"]}, {(r["k"], r["f"]): r for r in final["records"]}
        looks.append({
            **{("record held for a session that has no lease", at): r for at, r in records.items() if r["o"] and at not in held},
            **{("place in a queue that nobody waits for", at): r for at, r in records.items() if any(not (outsiders and name.startswith("py")) for name in r["q"] or ())},  # Python cannot give up a wait.
            **{("record without an heir", at): r for at, r in records.items() if not r["o"] and (r["pool"] or at[0].split("/")[1] in "pb")},
            **{("lease that the cell has ended", at): l for at, l in held.items() if not records.get(at, {}).get("o")},
            **{("lease does not resume", at): l for at, l in held.items() if l["state"] != "<nil>" and l["c"] not in hasty},
        })
    for finding, evidence in looks[0].items() if len(looks) == 2 else ():
        if finding in looks[1]:
            breach(finding[0], evidence)
    return bad, stats


def report(path, strict=False, outsiders=False):
    """Prints what it found, and returns the number of breaches that count."""
    bad, stats = check(path, outsiders)
    print(", ".join(f"{what}: {count}" for what, count in sorted(stats.items())))
    for rule, found in sorted(bad.items()):
        print(f"{'known' if rule in KNOWN else 'BREACH'}: {rule}: {len(found)}")
        for evidence in found[:1 if rule in KNOWN else 3]:
            print("   ", json.dumps(evidence)[:900])
    return sum(len(found) for rule, found in bad.items() if strict or rule not in KNOWN), stats


if __name__ == "__main__":
    sys.exit(bool(report(sys.argv[1])[0]))
