"""Owners of several TTLs in a region with bad links, each with a healthy controller queued behind it."""
from typing import Callable

from wan import *


def longest_gap(f: Fleet, name: str, impair: Callable[[], None], seconds: float = 30) -> float:
    """The longest time for which an owner in region r2 kept a record without a saved write, once impair() had run."""
    inside, rest, pairs = f.region(2), f.but(*f.region(2)), []
    for i in range(9):
        key, ttl = f"r{i % 3}-s0/{name}{i}", ("1700ms", "7s", "10s")[i // 3]
        owner, waiter = f.controller(f"owner{i}", inside[i // 3], ttl=ttl, write=1000), f.controller(f"waiter{i}", rest[i % 6])
        owner.take(key)
        f.queue(waiter, key)
        pairs.append((owner, waiter))
    sleep(3)
    began = now()
    if not CONTROL:
        impair()
    until(lambda: all(waiter.seen("working") for _, waiter in pairs), 5 if CONTROL else seconds)
    over, gaps, kept = now(), [], []
    for owner, waiter in pairs:
        granted = min([e["at"] for e in waiter.seen("working")] + [over])
        times = [began, *(e["at"] for e in owner.seen("written", began) if e["at"] < granted), granted]
        gaps.append(round(max(b - a for a, b in zip(times, times[1:])), 1))
        kept.append(round(granted - began))
        owner.kill(), waiter.kill()
    print(name, "seconds kept:", *kept, "; longest with no write:", *gaps)
    return max(gaps)


def starve(f: Fleet, sites: list[str]) -> None:
    """From now on the sites' nodes run for 0.5 s in every second."""
    def stutter() -> None:
        while True:
            for how in signal.SIGSTOP, signal.SIGCONT:
                for site in sites:
                    f.nodes[site].send_signal(how)
                sleep(.5)
    threading.Thread(target=stutter, daemon=True).start()


def kept_unwritten(owners: dict[str, Controller], waiter: Controller, began: float, seconds: float = 40) -> float:
    """The longest time since `began` for which the owner of a key saved no write, and the waiter did not have it."""
    waiter.works(owners, began, seconds)
    over, gaps = now(), []
    for key, owner in owners.items():
        granted = min([e["at"] for e in waiter.seen("working", key=key)] + [over])
        times = [began, *(e["at"] for e in owner.seen("written", began) if e["at"] < granted), granted]
        gaps.append(max(b - a for a, b in zip(times, times[1:])))
        print(f"{key}: {gaps[-1]:.1f} s; the owner saw:", owner.story(began))
    return max(gaps)
