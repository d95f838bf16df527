"""The audit's Python controller. It fights the Go actors for their records, and writes the same history."""

import itertools
import json
import os
import random
import threading
import time
from collections.abc import Callable
from typing import Any

import kestrel

Entry = dict[str, Any]

CONFIG = json.loads(os.environ["KESTREL_AUDIT_ACTOR"])
NAME = "python-" + CONFIG["Sites"][CONFIG["Index"]]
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
}

history = os.open(f"{CONFIG['Dir']}/{PROCESS}.jsonl", os.O_WRONLY | os.O_CREAT | os.O_EXCL | os.O_APPEND)
numbers = itertools.count(1)


def save(entry: Entry) -> Entry:
    entry.setdefault("ID", next(numbers))
    os.write(history, json.dumps(entry | {"Process": PROCESS}).encode() + b"\n")
    return entry


def call(entry: Entry, make: Callable[[], Entry | None]) -> None:
    save(entry := entry | {"Call": time.monotonic_ns()})
    try:
        entry |= (make() or {}) | {"Outcome": "ok"}
    except kestrel.Error as error:
        entry |= {"Outcome": OUTCOMES.get(type(error), "unclassified"), "Error": str(error)}
    save(entry | {"Return": time.monotonic_ns()})


def under(kind: str, lease: kestrel.Lease) -> Entry:
    return {"Kind": kind, "Key": lease.key, "Fence": lease.fence}


def note(entry: Entry, at: int) -> None:
    save(entry | {"Call": at, "Return": at})


def busy() -> bool:
    time.sleep(random.uniform(0, 4 * PACE))
    return not os.path.exists(CONFIG["Dir"] + "/quiet")


def sample(lease: kestrel.Lease) -> None:
    while not lease.lost:
        now = time.monotonic_ns()
        if lease.held:
            note(under("belief", lease), now)
        time.sleep(0.02)


def put(lease: kestrel.Lease) -> None:
    name = f"{PROCESS}.{next(numbers)}"
    entry = under("put", lease) | {"Value": name, "Sequence": time.monotonic_ns()}
    call(entry, lambda: {"Version": lease.put(f"{name} 1 {name}".encode())})


def use(session: kestrel.Session, key: str, wait: bool, chance_to_end: float) -> None:
    """Acquire a record, and write until its lease ends."""
    leases: list[kestrel.Lease] = []

    def acquire() -> Entry:
        leases.append(session.acquire(key, wait=wait))
        return {"Fence": leases[0].fence}

    call({"Kind": "acquire", "Key": key, "Detail": "waiting" if wait else ""}, acquire)
    for lease in leases:
        seen = {"Value": lease.value.decode().partition(" ")[0], "Version": lease.version, "Owner": NAME}
        note(under("event", lease) | seen | {"Detail": "granted"}, time.monotonic_ns())
        threading.Thread(target=sample, args=[lease]).start()
        while not lease.lost:
            active = busy()
            if lease.recalled or (active and random.random() < chance_to_end):
                call(under("release", lease), lease.release)
            elif active:
                put(lease)


def contend(session: kestrel.Session, name: str, wait: bool, chance_to_end: float) -> None:
    while busy():
        use(session, f"{random.choice(CONFIG['Sites'])}/{name}", wait, chance_to_end)


def main() -> None:
    threading.excepthook = lambda failure: (threading.__excepthook__(failure), os._exit(1))
    while True:
        try:
            session = kestrel.Session(kestrel.Client(CONFIG["Addrs"][0]), NAME)
            break
        except kestrel.Error:
            time.sleep(PACE)
    for terms in ("hot-0", False, 0.1), ("hot-1", True, 0.1), ("wild-0", False, 0), ("queued-0", True, 0.01):
        threading.Thread(target=contend, args=[session, *terms]).start()
    threading.Event().wait()


main()
