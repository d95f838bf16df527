"""Three regions of two sites, 80 ms apart in a row (r0 to r2 is 120 ms), and member.go at some of them."""

import json
import os
import queue
import subprocess as sp
import sys
import threading
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

sys.path.append(os.path.join(os.getcwd(), "cases/lib"))
import routed
from harness import BIN, CONTROL, area, build, need, now, say, sleep, spawn, until, verdict
from launcher import in_a_row, numbers_of, site_names

LIB = area(__file__)
REGIONS = 3


def together(function: Callable[[Any], Any], items: Iterable[Any]) -> list[Any]:
    with ThreadPoolExecutor(32) as threads:
        return list(threads.map(function, items))


class Fleet(routed.Fleet):
    health_seconds = 90

    def __init__(self, spaces: Iterable[str] = ()) -> None:
        super().__init__(site_names([2] * REGIONS))
        line = routed.DelayLine(["wide"], zone_bits=16, queue=1 << 16)
        self.route(line)
        for a in range(REGIONS):
            for b in range(REGIONS):
                line.delay(f"10.{a + 1}.0.0", f"10.{b + 1}.0.0", in_a_row(a, b) // 2)
        for site in self.sites:
            r, s = numbers_of(site)
            self.plug(site, f"10.{r + 1}.{s + 1}", site)
        self.launch()
        for space in spaces:
            self.must("admin", "add-space", space)

    def usual_site(self) -> str:
        return "r1-s0"


class Program:
    """member.go at a site. Calling it sends a command, and returns the answer."""

    def __init__(self, fleet: Fleet, site: str, *flags: str) -> None:
        self.site = site
        self.answers: queue.Queue[Any] = queue.Queue()
        argv = [*fleet.inside[site], build("member"), "-addr", fleet.addr(site), *flags]
        self.process = spawn(argv, stdin=sp.PIPE, stdout=sp.PIPE, text=True)
        threading.Thread(target=self._read, daemon=True).start()

    def _read(self) -> None:
        for line in self.process.stdout or ():
            self.answers.put(json.loads(line))
        self.answers.put(None)

    def send(self, *words: object) -> None:
        print(*words, file=self.process.stdin, flush=True)

    def answer(self) -> Any:
        answer = self.answers.get()
        need(answer is not None, f"the program at {self.site} has ended")
        return answer

    def __call__(self, *words: object) -> Any:
        self.send(*words)
        return self.answer()

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()


def start(fleet: Fleet, sites: Iterable[str], *flags: str) -> list[Program]:
    programs = [Program(fleet, site, *flags) for site in sites]
    together(lambda program: program("ready"), programs)
    return programs
