"""Slow disks and narrow links for the fleet of wan.py."""
from wan import *


def slow_disk(f: Fleet, site: str, seconds: float) -> sp.Popen:
    """Every synced write of the node takes so much longer."""
    calls = "pwrite64,fsync,fdatasync"
    return sp.Popen(["strace", "-qq", "-f", "-o", "/dev/null", "-p", str(f.nodes[site].pid), "-e", f"trace={calls}",
                     "-e", f"inject={calls}:delay_exit={int(seconds * 1e6)}"], stderr=sp.DEVNULL)


def narrow(f: Fleet, site: str, mbit: float, inward: bool = False) -> None:
    """Limits the link out of a site, or into it. It queues for 100 ms at most."""
    shaper = f"root tbf rate {int(mbit * 1000)}kbit burst 16k latency 100ms"
    if inward:
        sh(f"tc qdisc replace dev v{list(f.ip).index(site)} {shaper}")
    else:
        sh(f"tc qdisc replace dev eth0 {shaper}", f.inside[site])
