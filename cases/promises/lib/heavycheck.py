"""Checks a record of checked-catch-up. `heavycheck.py FOLDER` checks one that KEEP has kept."""

import bisect
import collections
import glob
import itertools
import json
import sys

PROMISES = {
    "fences": "a fence is granted once, above all earlier ones and below 2^53",
    "grant-value": "a grant has the last write that any older fence ever made",
    "saved": "each acknowledged write is in the feed, at the version that its answer gave",
    "failed": "nothing is read that is damaged, was never sent, or failed",
    "reads": "a get or list is no older than what was acknowledged or read before it",
    "in-order": "writes apply once, in their lease's order, and under the current fence",
    "batches": "a batch applies whole, as one batch of the feed",
    "one-believer": "no lease is believed once a later grant is known",
    "failover": "a record with waiters is never 15 s without a write or grant, unless a fault takes the majority",
    "in-time": "a write, get or placement ends within 15 s, with a known kind of outcome",
    "feed": "every feed has the same changes, each once and in order",
    "snapshot": "a feed's snapshot is the home as it was just before its first change",
    "feed-current": "a feed that is current has every write from over 3 s ago",
    "feed-resumes": "no fault loses a feed's history",
    "reservations": "reservations that are believed together fit their host",
    "search-fresh": "a host that is found has a matching report of the last 5 s",
    "search-whole": "an answer that is not flagged has every host that always matches",
    "recovers": "no process ends by itself, and the fleet is healthy afterwards",
}
FIRST, NEVER, HOSTS, CORES = (0, 0), float("inf"), 21, 4
Change = collections.namedtuple("Change", "revision kind key tag fence version owner")


def read(folder):
    lines = (line for name in glob.glob(folder + "/*.jsonl") for line in open(name) if line.endswith("\n"))
    return sorted(map(json.loads, lines), key=lambda e: e["t"])


def place(tag):
    return tuple(map(int, tag.split(".")))


def grouped(items, key):
    groups = collections.defaultdict(list)
    for item in items:
        groups[key(item)].append(item)
    return groups


class Highest:
    """The highest value of those pairs whose first part is below a bound."""

    def __init__(self, pairs=()):
        pairs = sorted(pairs)
        self.bounds = [bound for bound, _ in pairs]
        self.values = list(itertools.accumulate((value for _, value in pairs), max, initial=FIRST))

    def before(self, bound):
        return self.values[bisect.bisect_left(self.bounds, bound)]


def highest_by_key(triples):
    groups = grouped(triples, lambda triple: triple[0])
    return collections.defaultdict(Highest, {key: Highest(t[1:] for t in some) for key, some in groups.items()})


class Check:
    def __init__(self, record):
        self.of = of = grouped(record, lambda e: e["is"])
        self.breaches, self.counts = collections.defaultdict(list), collections.Counter()
        self.writes = {(e["key"], e["tag"]): e | {"out": "unknown"} for e in of["sent"]}
        for e in of["wrote"]:
            self.writes[e["key"], e["tag"]] |= e
        self.possible = {name: w for name, w in self.writes.items() if w["out"] in ("ok", "unknown")}
        self.saved = [w for w in self.possible.values() if w["out"] == "ok"]
        self.deletes = grouped((w for w in self.possible.values() if w["size"] < 0), lambda w: w["key"])
        self.batches = [[Change(*c) for c in e["changes"]] for e in of["fed"] if e["who"] == "w0"]
        self.history = list(itertools.chain(*self.batches))
        for part in self.order, self.grants, self.reads, self.feeds, self.reservations, self.searches, self.times:
            part()

    def demand(self, promise, holds, *evidence):
        self.counts[promise] += 1
        if not holds:
            self.breaches[promise].append(evidence)

    def at_least(self, promise, e, key, tag, floor):
        if not tag:
            holds = floor == FIRST or any(place(w["tag"]) >= floor and w["began"] < e["t"] for w in self.deletes[key])
        else:
            real = (key, tag) in self.possible and self.possible[key, tag]["began"] < e["t"]
            self.demand("failed", real, key, tag, e["is"], e["t"], self.writes.get((key, tag)))
            holds = not real or place(tag) >= floor
        self.demand(promise, holds, key, tag, floor, e["is"], e["who"], e["began"], e["t"])

    def order(self):
        last, applied = {}, {}
        for number, batch in enumerate(self.batches):
            for c in batch:
                if c.kind == "put" and "/reserved/" not in c.key:
                    self.demand("failed", real := (c.key, c.tag) in self.possible, c, self.writes.get((c.key, c.tag)))
                    if real:
                        self.demand("in-order", place(c.tag) > last.get(c.key, FIRST) and place(c.tag)[0] == c.fence, c, last.get(c.key))
                        last[c.key], applied[c.key, c.tag] = place(c.tag), (number, c.version)
                elif c.kind == "owner" and c.owner:
                    self.demand("fences", c.fence > last.get(c.key, FIRST)[0], c, last.get(c.key))
                    last[c.key] = (c.fence, 0)
        for w in self.saved:
            self.demand("saved", w["size"] < 0 or applied.get((w["key"], w["tag"]), FIRST)[1] == w["version"], w)
        for e in self.of["batch"]:
            self.demand("batches", len({applied.get(name, [None])[0] for name in e["tags"].items()}) == 1, e)
        self.applied = set(applied) | {(w["key"], w["tag"]) for w in self.saved}

    def grants(self):
        granted = highest_by_key((e["key"], e["t"], (e["fence"], 0)) for e in self.of["grant"])
        written = highest_by_key((key, place(tag)[0], place(tag)) for key, tag in self.applied)
        times = collections.Counter((e["key"], e["fence"]) for e in self.of["grant"])
        for e in self.of["grant"]:
            key, fence = e["key"], e["fence"]
            self.demand("fences", granted[key].before(e["began"])[0] < fence < 2**53 and times[key, fence] == 1, e)
            self.at_least("grant-value", e, key, e["tag"], written[key].before(fence))
        for e in self.of["belief"]:
            self.demand("one-believer", granted[e["key"]].before(e["began"])[0] <= e["fence"], e)

    def reads(self):
        gets = [e for e in self.of["get"] if e["out"] in ("ok", "absent")]
        known = self.saved + [e for e in gets if (e["key"], e["tag"]) in self.possible]
        floors = highest_by_key((e["key"], e["t"], place(e["tag"])) for e in known)
        for e in gets:
            self.at_least("reads", e, e["key"], e["tag"], floors[e["key"]].before(e["began"]))
        for kind, promise in ("list", "reads"), ("current", "feed-current"):
            for e in self.of[kind]:
                for key in floors.keys() | e["tags"].keys():
                    if key.startswith(e["prefix"]):
                        self.at_least(promise, e, key, e["tags"].get(key), floors[key].before(e["began"]))
        for e in self.of["current"]:
            # The rest is for the time that it takes to note the status.
            self.demand("feed-current", e["t"] - e["began"] < 3.25, e["who"], e["began"], e["t"])

    def feeds(self):
        by_home = grouped(self.history, lambda c: c.key.split("/")[0])
        for (feed, home), batches in grouped(self.of["fed"], lambda e: (e["feed"], e["home"])).items():
            copy, changes, truth = {}, [], by_home[home]
            for e in batches:
                for c in itertools.starmap(Change, e["changes"]):
                    changes.append(c) if e["kind"] == "changes" else apply(copy, c)
            start = bisect.bisect_left(truth, (changes[0].revision,)) if changes else len(truth)
            for got, due in zip(changes, itertools.chain(truth[start:], itertools.repeat(None))):
                self.demand("feed", got == due, feed, got, due)
            if any(e["kind"] == "synced" for e in batches):
                state, once = {}, not copy
                for c in truth[:start]:
                    apply(state, c)
                    once = once or not changes and state == copy
                self.demand("snapshot", state == copy if changes else once, feed, home, list(state.items() ^ copy.items())[:4])
        for e in self.of["feed failed"]:
            self.demand("feed-resumes", not e["compacted"] and e["out"] != "invalid", e)

    def reservations(self):
        leases = grouped((e for e in self.of["belief"] if "/reserved/" in e["key"]), lambda e: e["key"])
        spans = [(key.split("/")[2], int(key.split("=")[1]), some[0]["began"], some[-1]["began"]) for key, some in leases.items()]
        for host, _, moment, _ in spans:
            self.demand("reservations", sum(n for h, n, a, b in spans if h == host and a <= moment <= b) <= CORES, host, moment)

    def searches(self):
        reports = grouped((e for e in self.of["report"] if e["out"] == "ok"), lambda e: e["who"])
        known = max(some[0]["t"] for some in reports.values()) + 5 if len(reports) == 3 else NEVER
        for e in self.of["search"]:
            for host, report in e["hosts"].items():
                self.demand("search-fresh", report["cpu"] < 80 and e["at"] - report["at"] <= 5, host, report, e["at"])
            if not e["incomplete"] and e["began"] > known:
                self.demand("search-whole", len(e["hosts"]) == HOSTS, e["who"], e["at"], sorted(e["hosts"]))

    def times(self):
        excuses = [e for e in self.of["fault"] if e.get("majority") is False]
        pauses = [e for e in self.of["fault"] if e["kind"] == "controller"]
        end = self.of["ended"][0]["t"]
        for key, some in grouped((e for e in self.saved + self.of["grant"] if e["key"].endswith("/steady")), lambda e: e["key"]).items():
            for a, b in itertools.pairwise(sorted([e["t"] for e in some] + [end])):
                since = max([a] + [f["t"] for f in excuses if f["began"] < b])
                self.demand("failover", b - since <= 15, key, a, b)
        for e in self.of["wrote"] + self.of["get"] + self.of["placed"]:
            late = e["t"] - e["began"] > 15 and not any(e["who"][:2] in f["who"] and e["began"] < f["t"] < e["t"] + 1 for f in pauses)
            self.demand("in-time", not late and e["out"] not in ("unclassed", "invalid"), e)
        self.demand("recovers", not self.of["ill"], self.of["ill"])


def apply(copy, c):
    if c.kind == "delete":
        copy.pop(c.key, None)
    else:
        copy[c.key] = (c.tag if c.kind == "put" else copy.get(c.key, [""])[0], c.fence, c.owner)


def report(record):
    check = Check(record)
    for promise, text in PROMISES.items():
        found = check.breaches.get(promise, [])
        print(f"{promise:13}{check.counts[promise]:8} checked{len(found):6} broken: {text}")
        for evidence in found[:3]:
            print("   ", str(evidence)[:900])
    return check.breaches, check.counts


def unnoticed(record):
    """Plants errors in a sound record, and returns the promises that do not break by their own."""
    of = grouped(record, lambda e: e["is"])

    def middle(kind, fits=lambda e: True):
        some = list(filter(fits, of[kind]))
        return some[len(some) // 2]

    def changed(e, **fields):
        return [other | fields if other is e else other for other in record]

    get = middle("get", lambda e: e["tag"])
    grant = middle("grant", lambda e: e["key"] == get["key"] and e["tag"])
    oldest = next(e["tag"] for e in of["wrote"] if e["key"] == get["key"] and e["version"])
    wrote = middle("wrote", lambda e: e["version"])
    pair = middle("fed", lambda e: e["who"] == "w0" and [c[1] for c in e["changes"]] == ["put", "put"])
    mirrored = max(grouped((e for e in of["fed"] if e["who"] != "w0" and e["kind"] == "changes"), lambda e: (e["feed"], e["home"])).values(), key=len)
    synced = middle("fed", lambda e: e["kind"] == "synced" and e["changes"])
    reserved = middle("belief", lambda e: "/reserved/" in e["key"])
    search = [e for e in of["search"] if not e["incomplete"]][-1]
    plants = {
        "fences": lambda: record + [grant],
        "grant-value": lambda: changed(grant, tag=oldest),
        "saved": lambda: changed(wrote, version=wrote["version"] + 1),
        "failed": lambda: changed(wrote, out="refused"),
        "reads": lambda: changed(get, tag=oldest),
        "in-order": lambda: record + [pair],
        "batches": lambda: changed(pair, changes=pair["changes"][1:]),
        "one-believer": lambda: record + [grant | {"is": "belief", "began": record[-1]["t"]}],
        "failover": lambda: changed(of["ended"][0], t=record[-1]["t"] + 15),
        "in-time": lambda: changed(get, began=get["t"] - 16),
        "feed": lambda: changed(mirrored[len(mirrored) // 2], changes=[]),
        "snapshot": lambda: changed(synced, changes=synced["changes"] + [[1, "put", synced["home"] + "/stray", "", 1, 1, ""]]),
        "feed-current": lambda: changed(middle("current", lambda e: e["who"] == "w0"), began=record[-1]["t"], t=record[-1]["t"]),
        "feed-resumes": lambda: record + [{"is": "feed failed", "compacted": True}],
        "reservations": lambda: record + [reserved | {"key": reserved["key"].split(",")[0] + f"x,cores={CORES}"}],
        "search-fresh": lambda: changed(search, at=search["at"] + 5),
        "search-whole": lambda: changed(search, hosts=dict(list(search["hosts"].items())[1:])),
        "recovers": lambda: record + [{"is": "ill"}],
    }
    return [promise for promise in PROMISES if promise not in Check(plants[promise]()).breaches]


if __name__ == "__main__":
    sys.exit(bool(report(read(sys.argv[1]))[0]))
