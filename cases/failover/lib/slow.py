"""Slow disks and narrow links for the fleet of wan.py."""
import functools
from typing import Callable

import wan
from wan import *


@functools.cache
def brake() -> str:
    sh(f"cc -pthread -o {DIR}/brake {os.path.dirname(os.path.realpath(__file__))}/brake.c")
    return f"{DIR}/brake"


class Fleet(wan.Fleet):
    """Its nodes' disks can be slowed."""

    def wrap(self, site: str) -> list[str]:
        return [brake(), f"{DIR}/{site}.brake"]


def slow_disk(f: Fleet, site: str, seconds: float) -> sp.Popen:
    """Every synced write of the node takes so much longer, for as long as the returned process runs. It ends with the node."""
    node = f.nodes[site]
    need(brake() in node.args, "the node has no brake")
    disk = spawn([*f.wrap(site), f"inject={int(seconds * 1e6)}"])
    threading.Thread(target=lambda: (node.wait(), disk.kill()), daemon=True).start()
    return disk


def narrow(f: Fleet, site: str, mbit: float, inward: bool = False, queue_ms: int = 100) -> None:
    """Limits the link out of a site, or into it. It queues for so long at most."""
    shaper = f"root tbf rate {int(mbit * 1000)}kbit burst 16k latency {queue_ms}ms"
    if inward:
        sh(f"tc qdisc replace dev v{list(f.ip).index(site)} {shaper}")
    else:
        sh(f"tc qdisc replace dev eth0 {shaper}", f.inside[site])


def lengthen(f: Fleet, site: str, ms: int) -> None:
    """The link of a site adds so much each way, also within its region, and loses nothing."""
    f.line.lengthen(f.ip[site] + "/24", ms)
    for n, other in enumerate(f.ip):
        sh(f"ip rule add pref 50 iif v{n} to {'10.0.0.0/8' if other == site else f.ip[site]} lookup 7")


def owners_beside_slow_leader(impair: Callable[[Fleet, str], None], size: int) -> None:
    """Three controllers at other sites of a leader's region write 60 values a second to its cell, whose other voters are sound."""
    f = Fleet((4, 2, 2))
    leader, voters = f.cell("r0-s0/k")
    site = voters[1] if CONTROL else leader
    owners = {s: f.controller(s, s, write=size, pause="1s") for s in f.region(0) if s != site}
    for s, owner in owners.items():
        owner.take(*(f"r0-s0/{s}-{i}" for i in range(20)))
    sleep(5)
    need(f.json("locate", "r0-s0/k").get("leader") == leader, "the leader changed before the fault")
    began = now()
    impair(f, site)
    sleep(30)
    over, gaps = now(), []
    for s, owner in owners.items():
        print(s, "saw:", owner.story(began))
        for key in owner.keys("working"):
            times = [began, *(e["at"] for e in owner.seen("written", began, key)), over]
            gaps += [(b - a, b - began) for a, b in zip(times, times[1:])]
    lost = sum(len(owner.seen("lost")) for owner in owners.values())
    later = max(gap for gap, ended in gaps if ended > 15)
    print("the leader was", leader, "and is", f.json("locate", "r0-s0/k").get("leader"))
    verdict(lost or later > 2, f"leases lost: {lost}; longest with no write: {max(gaps)[0]:.1f} s, and after the first 15 s {later:.1f} s")


def large_records(f: Fleet, count: int, pool: str = "") -> tuple[Controller, str, list[str]]:
    """Makes records of 1 MB. Returns their owner, a distant site with no voter of their cell, and their keys."""
    leader, voters = f.cell("r0-s0/radio")
    keys = [f"r0-s0/large/{i}" for i in range(count)]
    owner = f.controller("owner", leader, pool=pool, write=1_000_000, pause="1h")
    owner.take(*keys)
    need(until(lambda: len(owner.keys("written")) == count, 30), "the values were not written")
    return owner, next(s for s in f.but(*voters) if not s.startswith("r0")), keys
