"""The audit's Python member of the actors' pool, behind a sidecar. Member.java does the same."""

import itertools
import json
import os
import random
import threading
import time
from collections.abc import Callable
from concurrent import futures
from contextlib import suppress
from functools import partial
from typing import Any

import kestrel
from kestrel import sidecar

Entry = dict[str, Any]

CONFIG = json.loads(os.environ["KESTREL_AUDIT_ACTOR"])
SITE = CONFIG["Sites"][CONFIG["Index"]]
NAME = "py-" + SITE
PROCESS = f"{NAME}#{CONFIG['Incarnation']}"
PACE = CONFIG["Pace"] / 1e9
OUTCOMES = {"NotFound": "not-found", "VersionMismatch": "mismatch"}
# The chance that a step ends the lease, by the record's class or name.
ENDING = {"hot": 0.25, "wild": 0.15, "made": 0.25, "queued": 0.01, "once": 1, "left": 1, "chain-1": 0.02}

history = os.open(f"{CONFIG['Dir']}/{PROCESS}.jsonl", os.O_WRONLY | os.O_CREAT | os.O_EXCL | os.O_APPEND)
numbers = itertools.count(1)
# The leases whose grants are in the history.
noted: set[sidecar.Lease] = set()


def save(entry: Entry) -> Entry:
    entry = {"ID": next(numbers), "Process": PROCESS, "Call": time.monotonic_ns()} | entry
    os.write(history, json.dumps(entry).encode() + b"\n")
    return entry


def end(entry: Entry, outcome: Callable[[], Entry | None]) -> bool:
    try:
        entry |= (outcome() or {}) | {"Outcome": "ok"}
    except kestrel.Error as error:
        kind = type(error).__name__
        entry |= {"Outcome": OUTCOMES.get(kind, kind.lower()), "Error": str(error)}
    return "Error" not in save(entry | {"Return": time.monotonic_ns()})


def under(kind: str, lease: sidecar.Lease) -> Entry:
    return {"Kind": kind, "Key": lease.key, "Fence": lease.fence}


def busy(paces: int) -> bool:
    time.sleep(random.uniform(0, 2 * paces * PACE))
    return not os.path.exists(CONFIG["Dir"] + "/quiet")


def notice(event: sidecar.Event) -> None:
    lease, now = event.lease, time.monotonic_ns()
    entry = under("event", lease) | {"Detail": event.kind, "Pushed": lease.pushed, "Call": now, "Return": now}
    if event.kind == "granted":
        name, _, rest = lease.value.decode().partition(" ")
        repeats, _, filling = rest.partition(" ")
        intact = filling == name * int(repeats or 0)
        entry |= {"Value": name if intact else "damaged", "Version": lease.version, "Owner": NAME}
        entry["Mates"] = (1 + len(lease.mates)) * lease.held
    save(entry)
    noted.add(lease)


def put(lease: sidecar.Lease) -> futures.Future[int]:
    name = f"{PROCESS}.{next(numbers)}"
    entry = save(under("put", lease) | {"Value": name, "Sequence": time.monotonic_ns()})
    write = lease.put_async(f"{name} 1 {name}".encode())
    write.add_done_callback(lambda _: end(entry, lambda: {"Version": write.result()}))
    return write


def give_up(lease: sidecar.Lease, kind: str) -> None:
    choice, site = random.randrange(3), random.choice(CONFIG["Sites"])
    if kind == "left" or (choice == 0 and kind in ("hot", "wild", "made")):
        end(save(under("delete", lease)), lease.delete)
    elif kind == "chain" or (choice == 1 and kind != "once"):
        end(save(under("handoff", lease) | {"Owner": site}), partial(lease.handoff, f"{site}@{site}"))
    else:
        # The library does not say whether the lease was over already, so the outcome stays open.
        save(under("release", lease))
        with suppress(kestrel.Unknown):
            lease.release()


def work(lease: sidecar.Lease) -> None:
    name = lease.key.partition("/")[2]
    kind = name.partition("-")[0]
    while busy(2) and lease.held:
        if lease not in noted:
            continue
        if random.random() < ENDING.get(name, ENDING.get(kind, 0)):
            give_up(lease, kind)
        else:
            futures.wait([put(lease) for _ in range(random.choice([1, 1, 1, 5]))])


def acquire(session: sidecar.Session, key: str, wait: bool) -> bool:
    def outcome() -> Entry:
        lease = session.acquire(key, wait=wait, timeout=random.uniform(0, 1.5) if wait else None)
        return {"Fence": lease.fence, "Pushed": lease.pushed}

    has_it = any(lease.key == key for lease in session.leases)
    return has_it or end(save({"Kind": "acquire", "Key": key}), outcome)


def contend(session: sidecar.Session) -> None:
    while CONFIG["Incarnation"] == 0 and not acquire(session, f"{SITE}/kept-py", False) and busy(1):
        continue
    while busy(4):
        key = f"{random.choice(CONFIG['Sites'])}/{random.choice(['hot-0', 'hot-1', 'wild-0'])}"
        acquire(session, key, random.random() < 0.5)


def open_session() -> sidecar.Session:
    client = sidecar.Client(CONFIG["Addrs"][0])
    while True:
        with suppress(kestrel.Refused):
            return sidecar.Session(
                client, NAME, pool="audit", capacity=5000, failback=True, work=work, notify=notice
            )
        time.sleep(PACE)


def main() -> None:
    threading.excepthook = lambda crash: (threading.__excepthook__(crash), os._exit(1))
    session = open_session()
    threading.Thread(target=contend, args=[session]).start()
    saved: dict[sidecar.Lease, int] = {}
    unsaved: dict[sidecar.Lease, int] = {}
    while True:
        now = time.monotonic_ns()
        unsaved |= {lease: now for lease in session.leases if lease.held}
        # The last sight of each belief is saved, and others now and then.
        for lease, seen in list(unsaved.items()):
            if seen != now or now - saved.get(lease, 0) > 250e6:
                save(under("belief", lease) | {"Call": seen, "Return": seen})
                saved[lease] = unsaved.pop(lease)
        time.sleep(0.01)


main()
