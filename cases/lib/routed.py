"""A fleet in which each machine is a network namespace. The case's own is their router, with no delay."""

import subprocess as sp
from collections.abc import Iterable

import launcher
from harness import build, need, sh, spawn


class DelayLine:
    """Drives delay.go, which says what its devices, zones and queues are."""

    def __init__(self, devices: Iterable[str], zone_bits: int, queue: int) -> None:
        argv = [build("delay"), f"-zone-bits={zone_bits}", f"-queue={queue}", *devices]
        self.process = spawn(argv, stdin=sp.PIPE, stdout=sp.PIPE, text=True)
        need(self.process.stdout and self.process.stdout.readline(), "no tun device")

    def delay(self, source: str, target: str, ms: int) -> None:
        """Set the delay from the zone of one address to that of another."""
        self._tell(f"path {source} {target} {ms}\n")

    def lengthen(self, network: str, ms: int) -> None:
        """Add so much to all that comes from a network, or goes to it."""
        self._tell(f"link {network} {ms}\n")

    def _tell(self, line: str) -> None:
        # One write, since several threads may call.
        print(line, end="", file=self.process.stdin, flush=True)


def namespace() -> int:
    """Make a network namespace, and return the ID of the process that keeps it."""
    keeper = spawn(["unshare", "-n", "sh", "-c", "ip link set lo up; echo; exec sleep inf"], stdout=sp.PIPE)
    need(keeper.stdout and keeper.stdout.readline(), "no namespace")
    return keeper.pid


def entering(keeper: int) -> list[str]:
    return ["nsenter", "-t", str(keeper), "-n"]


class Fleet(launcher.Fleet):
    hook = "forward"
    mtu = 1500
    # More words of `ip link set` for a machine's own end of its link, which is eth0.
    eth0 = ""
    line: DelayLine | None = None

    def route(self, line: DelayLine | None = None) -> None:
        """Become the router. What leaves a region passes the line's device `wide`, and the firewall twice."""
        self.line = line
        sh("echo 1 > /proc/sys/net/ipv4/ip_forward")
        self.block()
        if line:
            sh(f"""echo 0 | tee /proc/sys/net/ipv4/conf/*/rp_filter
                   ip link set wide mtu {self.mtu} txqueuelen 10000 up
                   ip route add default dev wide table 7""")

    def route_evenly(self, delay_ms: int) -> None:
        """Become a router with the same one-way delay between all regions, or with none."""
        self.route(DelayLine(["wide"], zone_bits=0, queue=1 << 16) if delay_ms else None)
        if self.line:
            self.line.delay("0.0.0.0", "0.0.0.0", delay_ms)

    def plug(self, name: str, net: str, device: str) -> None:
        """Add a machine at a device of the router. In the net 10.3.7 it is 10.3.7.2, in the region 10.3."""
        keeper = namespace()
        self.ip[name], self.inside[name] = net + ".2", entering(keeper)
        sh(f"""ip link add name {device} type veth peer name eth0 netns {keeper}
               ip addr add {net}.1/24 dev {device}
               ip link set {device} mtu {self.mtu} up""")
        if self.line:
            sh(f"""ip rule add pref 200 iif {device} lookup 7
                   ip rule add pref 100 iif {device} to {net.rpartition(".")[0]}.0.0/16 lookup main""")
        own_end = f"""ip link set eth0 mtu {self.mtu} {self.eth0} up
                      ip addr add {net}.2/24 dev eth0
                      ip route add default via {net}.1"""
        sh(own_end, self.inside[name])
