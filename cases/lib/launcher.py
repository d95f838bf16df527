"""A fleet of real nodes, made as in docs/deployment.md: init, format, node.

Its sites share the case's network, each on a loopback address. In routed.py each has a network of its own.
An area's library derives a class from one of the two, with that area's layout and its own steps.
"""

import json
import os
import re
import shutil
import subprocess as sp
from collections.abc import Callable, Iterable
from signal import SIGKILL, SIGTERM
from typing import Any, Literal

from harness import BIN, DIR, need, now, sh, spawn, until

# The sites that a command asks. None is the fleet's usual one. False is for a command that asks no node.
At = str | list[str] | Literal[False] | None
# The round trip between two regions, in milliseconds.
Trip = Callable[[int, int], int]


def site_names(sizes: Iterable[int]) -> list[str]:
    return [f"r{r}-s{s}" for r, size in enumerate(sizes) for s in range(size)]


def numbers_of(site: str) -> tuple[int, int]:
    """The site r2-s0 has the numbers 2 and 0."""
    region, index = re.findall(r"\d+", site)
    return int(region), int(index)


def in_a_row(a: int, b: int) -> int:
    """Neighbouring regions are 80 ms apart, and each further region adds 40 ms."""
    return 40 + 40 * abs(a - b)


def topology_of(hosts: dict[str, str], trip: Trip) -> str:
    regions = sorted({numbers_of(site)[0] for site in hosts})
    text = "regions:\n"
    for r in regions:
        trips = ", ".join(f"r{q}: {trip(r, q)}ms" for q in regions if q > r)
        text += f"  - name: r{r}\n    round_trips: {{{trips}}}\n    sites:\n"
        for site, host in hosts.items():
            if numbers_of(site)[0] == r:
                text += f"      - {{name: {site}, host: {host}}}\n"
    return text


def with_spread(lines: str, spread: str) -> str:
    """A topology's first lines, with a voter_spread unless they name one."""
    if spread and "voter_spread" not in lines:
        lines, found = re.subn(r"(?m)^settings: *\{", f"settings: {{voter_spread: {spread}, ", lines)
        if not found:
            lines = f"settings: {{voter_spread: {spread}}}\n{lines}"
    return lines and lines + "\n"


def slow_syncs(seconds: float) -> list[str]:
    """A command that makes every synced write so much longer. Add a process's ID after -p, or a command."""
    calls = "pwrite64,fsync,fdatasync"
    delay = f"inject={calls}:delay_exit={int(seconds * 1e6)}"
    return ["strace", "-qq", "-f", "-o", "/dev/null", "-e", f"trace={calls}", "-e", delay]


class Fleet:
    # Each site gets a mark_dir, so that a case can take its marks away.
    sets_marks = True
    # The data folder is there, and empty, before it is formatted.
    makes_data = False
    # Health is read from the words of `status`, and not from the exit code of `status --check`.
    health_in_words = False
    health_seconds, health_step = 60.0, 0.3
    # Both ways of a cut begin at one instant, and not one after the other.
    cuts_at_once = True
    # Where the chain `ip f faults` sees the packets between sites.
    hook = "input"

    def __init__(
        self,
        sites: list[str],
        trip: Trip = in_a_row,
        settings: str = "",
        tls: bool = False,
        binary: str = BIN,
        env: dict[str, str] | None = None,
    ) -> None:
        """Start nothing yet. The settings are the topology's first lines, and env is added for nodes."""
        self.sites, self.trip, self.settings, self.tls = sites, trip, settings, tls
        self.bin, self.env = binary, env or {}
        self.dir, self.topology, self.data_root = f"{DIR}/fleet", f"{DIR}/topology.yaml", f"{DIR}/data"
        self.ip: dict[str, str] = {}
        # What goes before a command, to run it on a machine.
        self.inside: dict[str, list[str]] = {}
        self.nodes: dict[str, sp.Popen[Any]] = {}

    def region(self, region: int | str) -> list[str]:
        """The sites of a region, by its name or its number."""
        name = "r" + str(region).removeprefix("r")
        return [site for site in self.sites if site.startswith(name + "-")]

    def but(self, *names: str) -> list[str]:
        return [site for site in self.sites if site not in names]

    def addr(self, *sites: str) -> str:
        return ",".join(self.ip[site] + ":7400" for site in sites)

    # Files.

    @property
    def operator(self) -> str:
        return f"{self.dir}/operator"

    def config(self, site: str) -> str:
        return f"{self.dir}/sites/{site}/node.yaml"

    def setting(self, site: str, name: str) -> str:
        with open(self.config(site)) as file:
            return need(re.search(name + r": *(\S+)", file.read()), f"{site} has no {name}")[1]

    def data(self, site: str) -> str:
        return f"{self.data_root}/{site}"

    def mark(self, site: str) -> str:
        return f"/dev/shm/{site}"

    def log_file(self, site: str) -> str:
        return f"{DIR}/{site}.log"

    def log(self, site: str) -> str:
        with open(self.log_file(site)) as file:
            return file.read()

    # The steps of an installation.

    def launch(self) -> None:
        self.describe()
        self.init()
        self.found()

    def members(self) -> list[str]:
        """The sites that the topology lists."""
        return list(self.sites)

    def describe(self) -> None:
        with open(self.topology, "w") as file:
            file.write(with_spread(self.settings, os.environ.get("VOTER_SPREAD", "")))
            file.write(topology_of({site: self.ip[site] for site in self.members()}, self.trip))

    def init(self, *flags: str) -> str:
        said = self.tool("init", self.topology, "--dir", self.dir, "--data-root", self.data_root, *flags)
        for site in self.members():
            self.configure(site)
            if self.makes_data:
                os.makedirs(self.data(site), 0o700, exist_ok=True)
        return said

    def own_settings(self, site: str) -> dict[str, str]:
        """What replaces the lines that init wrote into a site's node.yaml."""
        return {"mark_dir": self.mark(site)} if self.sets_marks else {}

    def configure(self, site: str) -> None:
        with open(self.config(site)) as file:
            text = before = file.read()
        for name, value in self.own_settings(site).items():
            text = re.sub(rf"(?m)^{name}:.*\n", "", text) + f"{name}: {value}\n"
        if not self.tls and "plain_clients" not in text:
            text += "lab:\n  plain_clients: true\n"
        if text != before:
            # Another thread may be starting the node.
            with open(self.config(site) + ".new", "w") as file:
                file.write(text)
            os.replace(file.name, self.config(site))

    def found(self, *flags: str) -> None:
        for site in self.members():
            self.tool("format", "--config", self.config(site), *flags)
        self.start(*self.members())
        self.healthy()

    # Nodes.

    def wrap(self, site: str) -> list[str]:
        """What goes before the command of a site's node, on its machine."""
        return []

    def start(self, *sites: str, under: Iterable[str] = ()) -> None:
        for site in sites:
            argv = [*self.inside.get(site, ()), *self.wrap(site), *under]
            argv += [self.bin, "node", "--config", self.config(site)]
            with open(self.log_file(site), "a") as log:
                self.nodes[site] = spawn(argv, stderr=log, env=os.environ | self.env)

    def signal(self, sites: Iterable[str], number: int) -> None:
        for site in sites:
            self.nodes[site].send_signal(number)

    def kill(self, *sites: str, how: int = SIGKILL) -> None:
        started = [site for site in dict.fromkeys(sites) if site in self.nodes]
        self.signal(started, how)
        for site in started:
            self.nodes.pop(site).wait()

    def terminate(self, *sites: str) -> None:
        self.kill(*sites, how=SIGTERM)

    def clear_marks(self, site: str) -> None:
        shutil.rmtree(self.mark(site), ignore_errors=True)

    def power_off(self, *sites: str) -> None:
        """A reboot also clears shared memory."""
        self.kill(*sites)
        for site in sites:
            self.clear_marks(site)

    def wipe(self, *sites: str) -> None:
        self.power_off(*sites)
        for site in sites:
            shutil.rmtree(self.data(site))

    # Commands.

    def usual_site(self) -> str:
        return self.members()[-1]

    def argv(self, *args: object, at: At = None) -> list[str]:
        argv = [self.bin, *map(str, args)]
        if at is False:
            return argv
        at = at or self.usual_site()
        return [*argv, "--addr", self.addr(at) if isinstance(at, str) else self.addr(*at)]

    def attempt(self, *args: object, timeout: float | None = None, **where: Any) -> sp.CompletedProcess[str]:
        argv = self.argv(*args, **where)
        return sp.run(argv, capture_output=True, text=True, errors="replace", timeout=timeout)

    def run(self, *args: object, **where: Any) -> tuple[int, str]:
        """Return the exit code, and all that the command said."""
        done = self.attempt(*args, **where)
        return done.returncode, (done.stdout + done.stderr).strip()

    def must(self, *args: object, **where: Any) -> str:
        code, text = self.run(*args, **where)
        need(code == 0, f"{args}: exit {code}: {text}")
        return text

    def json(self, *args: object, **where: Any) -> Any:
        return json.loads(self.must(*args, "--json", **where).splitlines()[-1])

    def tool(self, *args: object, **options: Any) -> str:
        """Run a command as it is given. It must succeed. Return its standard output."""
        done = self.attempt(*args, at=False, **options)
        need(done.returncode == 0, f"{args}: {done.stdout} {done.stderr}")
        return done.stdout

    def is_healthy(self, at: At = None) -> bool:
        if self.health_in_words:
            return "is healthy" in self.run("status", at=at)[1]
        return self.run("status", "--check", at=at)[0] == 0

    def becomes_healthy(self, seconds: float | None = None, at: At = None) -> bool:
        patience = self.health_seconds if seconds is None else seconds
        return until(lambda: self.is_healthy(at), patience, self.health_step)

    def healthy(self, seconds: float | None = None, at: At = None) -> None:
        if not self.becomes_healthy(seconds, at):
            need(False, "the fleet is not healthy: " + self.run("status", at=at)[1])

    # The firewall. Rules and matches are in nft's words. Each call returns the time at which it was done.

    @classmethod
    def block(cls, *rules: str, anew: bool = False) -> float:
        """Drop what the rules match, from one instant. Anew, they replace the earlier ones."""
        lines = ["flush chain ip f faults"] * anew + [f"add rule ip f faults {rule} drop" for rule in rules]
        chain = f"add chain ip f faults {{ type filter hook {cls.hook} priority 0; }}"
        sh("nft -f -", text="\n".join(["add table ip f", chain, *lines, ""]))
        return now()

    def between(self, sources: Iterable[str], targets: Iterable[str], match: str = "") -> str:
        these, those = (", ".join(self.ip[name] for name in side) for side in (sources, targets))
        return f"ip saddr {{ {these} }} ip daddr {{ {those} }} {match}"

    def drop(self, sources: Iterable[str], targets: Iterable[str], match: str = "") -> float:
        """Drop packets one way."""
        return self.block(self.between(sources, targets, match))

    def cut(
        self, these: list[str], those: list[str] | None = None, match: str = "", anew: bool = False
    ) -> float:
        """Drop packets both ways, by default between these and all other sites."""
        those = those or self.but(*these)
        there, back = self.between(these, those, match), self.between(those, these, match)
        if self.cuts_at_once:
            return self.block(there, back, anew=anew)
        self.block(there, anew=anew)
        return self.block(back)

    def heal(self) -> float:
        return self.block(anew=True)
