"""The releases and cancels that a session owes its cells."""

import threading
import time
from collections import Counter, deque
from collections.abc import Callable, Hashable, Mapping
from contextlib import suppress
from functools import partial
from typing import Any

from . import threads
from .errors import Error, Invalid

RETRY_SECONDS = 0.2
# Each home has threads of its own, so that a cell that is down holds up no other.
_THREADS_PER_HOME = 8

# For each key, what is being ended: a fence, or the ID of an acquire.
Debts = Mapping[str, Hashable]
_Job = tuple[Debts, Callable[[], None]]


class Undoer:
    """Repeats each job until it succeeds or is invalid, or the session is closed, whose lock guards it."""

    def __init__(
        self, lock: "threading.RLock", changed: threading.Condition, closed: threading.Event
    ) -> None:
        self._lock, self._changed, self._closed = lock, changed, closed
        self._keys: Counter[str] = Counter()
        self._debts: Counter[tuple[str, Hashable]] = Counter()
        self._jobs: dict[str, deque[_Job]] = {}
        self._threads: Counter[str] = Counter()

    def busy(self, key: str) -> bool:
        return key in self._keys

    def owes(self, key: str, what: Hashable) -> bool:
        return (key, what) in self._debts

    def begin(self, debts: Debts) -> None:
        self._keys.update(debts.keys())
        self._debts.update(debts.items())

    def end(self, debts: Debts) -> None:
        with self._lock:
            for key, what in debts.items():
                _count_down(self._keys, key)
                _count_down(self._debts, (key, what))
            self._changed.notify_all()

    def later(self, debts: Debts, job: Callable[[], None]) -> None:
        """Take over debts of one home that have begun, and end them once the job is done."""
        home = next(iter(debts)).partition("/")[0]
        with self._lock:
            self._jobs.setdefault(home, deque()).append((debts, job))
            if self._threads[home] < _THREADS_PER_HOME:
                self._start(home)

    def staff(self) -> None:
        """Start the jobs for which there was no thread."""
        for home, jobs in self._jobs.items():
            if jobs and not self._threads[home]:
                self._start(home)

    def _start(self, home: str) -> None:
        with suppress(RuntimeError):
            threads.start(partial(self._work, home))
            self._threads[home] += 1

    def _work(self, home: str) -> None:
        while taken := self._take(home):
            debts, job = taken
            threads.persist(partial(self._insist, job))
            self.end(debts)

    def _insist(self, job: Callable[[], None]) -> None:
        while not self._closed.is_set():
            try:
                job()
                return
            except Invalid:
                # The home is gone, and its leases with it.
                return
            except Error:
                time.sleep(RETRY_SECONDS)

    def _take(self, home: str) -> _Job | None:
        with self._lock:
            if jobs := self._jobs.get(home):
                return jobs.popleft()
            self._jobs.pop(home, None)
            _count_down(self._threads, home)
            return None


def _count_down(counter: Counter[Any], name: Hashable) -> None:
    counter[name] -= 1
    if counter[name] <= 0:
        del counter[name]
