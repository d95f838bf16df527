"""The audit's Python controller. It fights the Go actors for their records, and writes the same history."""

import itertools
import json
import os
import random
import threading
import time
from collections.abc import Callable
from functools import partial
from typing import Any

import kestrel

Entry = dict[str, Any]

CONFIG = json.loads(os.environ["KESTREL_AUDIT_ACTOR"])
NAME = "python-" + CONFIG["Sites"][CONFIG["Index"]]
# A second session is in the actors' pool.
POOLED = NAME + "-pooled"
PROCESS = f"{NAME}#{CONFIG['Incarnation']}"
PACE = CONFIG["Pace"] / 1e9
OUTCOMES: dict[type[kestrel.Error], str] = {
    kestrel.Unknown: "unknown",
    kestrel.Fenced: "fenced",
    kestrel.Held: "held",
    kestrel.NotFound: "not-found",
    kestrel.Invalid: "invalid",
    kestrel.Refused: "refused",
    kestrel.VersionMismatch: "mismatch",
    kestrel.Exists: "exists",
}

history = os.open(f"{CONFIG['Dir']}/{PROCESS}.jsonl", os.O_WRONLY | os.O_CREAT | os.O_EXCL | os.O_APPEND)
numbers = itertools.count(1)


def save(entry: Entry) -> Entry:
    entry.setdefault("ID", next(numbers))
    os.write(history, json.dumps(entry | {"Process": PROCESS}).encode() + b"\n")
    return entry


def call(entry: Entry, make: Callable[[], Entry | None]) -> Entry:
    save(entry := entry | {"Call": time.monotonic_ns()})
    try:
        entry |= (make() or {}) | {"Outcome": "ok"}
    except kestrel.Error as error:
        entry |= failure(error)
    return save(entry | {"Return": time.monotonic_ns()})


def failure(error: kestrel.Error) -> Entry:
    return {"Outcome": OUTCOMES.get(type(error), "unclassified"), "Error": str(error)}


def under(kind: str, lease: kestrel.Lease) -> Entry:
    return {"Kind": kind, "Key": lease.key, "Fence": lease.fence}


def note(entry: Entry, at: int) -> None:
    save(entry | {"Call": at, "Return": at})


def busy() -> bool:
    time.sleep(random.uniform(0, 4 * PACE))
    return not os.path.exists(CONFIG["Dir"] + "/quiet")


def sample(lease: kestrel.Lease, given_up: threading.Event) -> None:
    while not lease.lost:
        now = time.monotonic_ns()
        if lease.held:
            note(under("belief", lease), now)
        time.sleep(0.02)
    if not given_up.is_set():
        note(under("event", lease) | {"Detail": "lost"}, time.monotonic_ns())


def unique() -> str:
    return f"{PROCESS}.{next(numbers)}"


def encode(name: str) -> bytes:
    return f"{name} 1 {name}".encode()


def put(lease: kestrel.Lease) -> None:
    name = unique()
    entry = under("put", lease) | {"Value": name, "Sequence": time.monotonic_ns()}
    call(entry, lambda: {"Version": lease.put(encode(name))})


def use(lease: kestrel.Lease, owner: str, chance_to_end: float) -> None:
    """Write to a record and its mates until its lease ends."""
    leases, given_up = [lease, *lease.mates], threading.Event()
    for each in leases:
        seen = {"Value": each.value.decode().partition(" ")[0], "Version": each.version, "Owner": owner}
        note(under("event", each) | seen | {"Detail": "granted", "Mates": len(leases)}, time.monotonic_ns())
        threading.Thread(target=sample, args=[each, given_up]).start()
    while not lease.lost:
        active = busy()
        if lease.recalled or (active and random.random() < chance_to_end):
            given_up.set()
            # A bundle passes to its pool, so it is owed an owner as after a handoff.
            call(under("handoff" if lease.mates else "release", lease), lease.release)
        elif active:
            for each in leases:
                put(each)


def ask(key: str, wait: bool, acquire: Callable[[], kestrel.Lease], owner: str, chance_to_end: float) -> None:
    leases: list[kestrel.Lease] = []

    def make() -> Entry:
        leases.append(acquire())
        return {"Fence": leases[0].fence}

    call({"Kind": "acquire", "Key": key, "Detail": "waiting" if wait else ""}, make)
    for lease in leases:
        use(lease, owner, chance_to_end)


def create(session: kestrel.Session, keys: list[str], chance_to_end: float) -> str:
    """Record each record's share of a create as an acquire and a put, and return the outcome."""
    names, began = {key: unique() for key in keys}, {"Call": time.monotonic_ns()}
    terms = {"Kind": "put", "Detail": "created", "Batch": unique(), "Expected": 0}
    entries = [save(began | {"Kind": "acquire", "Key": key}) for key in keys]
    entries += [save(began | terms | {"Key": key, "Value": names[key]}) for key in keys]
    values = {key: encode(name) for key, name in names.items()}
    try:
        if len(keys) > 1:
            lease = session.create_bundle("chain", values)
        else:
            lease = session.create(keys[0], values[keys[0]])
    except kestrel.Error as error:
        for entry in entries:
            save(entry | failure(error) | {"Return": time.monotonic_ns()})
        return str(failure(error)["Outcome"])
    fences = {each.key: each.fence for each in [lease, *lease.mates]}
    for entry in entries:
        result = {"Fence": fences[entry["Key"]], "Version": int(entry["Kind"] == "put"), "Outcome": "ok"}
        save(entry | result | {"Return": time.monotonic_ns()})
    use(lease, POOLED, chance_to_end)
    return "ok"


def contend(session: kestrel.Session, name: str, wait: bool, chance_to_end: float) -> None:
    while busy():
        key = f"{random.choice(CONFIG['Sites'])}/{name}"
        ask(key, wait, partial(session.acquire, key, wait=wait), NAME, chance_to_end)


def contend_made(session: kestrel.Session) -> None:
    while busy():
        key = f"{random.choice(CONFIG['Sites'])}/made-0"
        if random.random() < 1 / 3:
            key = kestrel.space_key("space", f"made-{random.randrange(4)}")
        if random.random() < 2 / 3:
            create(session, [key], 0.25)
        else:
            ask(key, False, partial(session.acquire, key, if_exists=True), POOLED, 0.25)


def contend_chains(session: kestrel.Session) -> None:
    """Create a bundle in the key space. Then ask for it and for the actors', which are in the same pool."""
    home = f"space.{CONFIG['Index']:02}"
    while busy() and create(session, [f"{home}/chain-{i}" for i in (1, 0, 2)], 0.1) not in ("ok", "exists"):
        continue
    while busy():
        key = random.choice([home, *CONFIG["Sites"]]) + "/chain-1"
        ask(key, True, partial(session.request, key), POOLED, 0.1)
        time.sleep(20 * PACE)


def open_session(name: str, pool: str) -> kestrel.Session:
    while True:
        try:
            return kestrel.Session(kestrel.Client(CONFIG["Addrs"][0]), name, pool=pool)
        except kestrel.Error:
            time.sleep(PACE)


def main() -> None:
    threading.excepthook = lambda crash: (threading.__excepthook__(crash), os._exit(1))
    session = open_session(NAME, "")
    for terms in ("hot-0", False, 0.1), ("hot-1", True, 0.1), ("wild-0", False, 0), ("queued-0", True, 0.01):
        threading.Thread(target=contend, args=[session, *terms]).start()
    if CONFIG["Whole"]:
        session = open_session(POOLED, "audit")
        for loop in contend_made, contend_chains:
            threading.Thread(target=loop, args=[session]).start()
    threading.Event().wait()


main()
