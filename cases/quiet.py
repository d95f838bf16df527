#!/usr/bin/env python3
"""Exits 1 if a hypervisor is withholding processor time. That shows as cores wake, so this wakes some."""

import os
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

CORES, SECONDS, NAP = 4, 5, 0.0005
MOST_WITHHELD = 0.15


def ticks(core: int) -> tuple[int, int]:
    """Return the ticks for which a core has worked, and those for which it was kept waiting."""
    rows = (line.split() for line in Path("/proc/stat").read_text().splitlines())
    row = next(row for row in rows if row[0] == f"cpu{core}")
    user, nice, system, _, _, irq, softirq, steal = map(int, row[1:9])
    return user + nice + system + irq + softirq, steal


def withheld_from(core: int) -> float:
    os.sched_setaffinity(0, {core})
    before, end = ticks(core), time.monotonic() + SECONDS
    while (now := time.monotonic()) < end:
        while time.monotonic() < now + NAP:
            pass
        time.sleep(NAP)
    worked, waited = (new - old for new, old in zip(ticks(core), before, strict=True))
    return waited / max(worked + waited, 1)


def main() -> int:
    cores = sorted(os.sched_getaffinity(0))[:CORES]
    with ProcessPoolExecutor(len(cores)) as pool:
        withheld = sum(pool.map(withheld_from, cores)) / len(cores)
    print(f"The host withholds {withheld:.0%} of the processor time.")
    return int(withheld > MOST_WITHHELD)


if __name__ == "__main__":
    sys.exit(main())
