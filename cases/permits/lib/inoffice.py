"""Plays a case of failover/ with its stuttering leader kept in office.

A leader that stutters alone gives way within seconds, before such a case's fault begins. It stays if the voter beside it stutters too,
as on one overloaded hypervisor."""
import runpy, sys
from typing import Any, Iterable

sys.path.insert(0, "cases/failover/lib")
import wan
from harness import need
from launcher import numbers_of


class Fleet(wan.Fleet):
    key = leader = ""

    def cell(self, key: str, at: Any = None) -> tuple[str, list[str]]:
        """From now on each signal for the leader also goes to the other voters of its region."""
        leader, voters = super().cell(key, at)
        sends = [self.nodes[site].send_signal for site in self.region(numbers_of(leader)[0]) if site in voters]
        self.nodes[leader].send_signal = lambda number: [send(number) for send in sends]
        self.key, self.leader = key, leader
        return leader, voters

    def drop(self, sources: Iterable[str], targets: Iterable[str], match: str = "") -> float:
        if self.key:
            need(self.json("locate", self.key).get("leader") == self.leader, "the leader gave way before the fault")
            self.key = ""
        return super().drop(sources, targets, match)


def play(case: str) -> None:
    wan.Fleet = Fleet
    runpy.run_path(f"cases/failover/{case}", run_name="__main__")
