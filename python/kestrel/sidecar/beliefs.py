"""Which leases the program may act on, and the running of its work and notify."""

import logging
import math
import os
import queue
import threading
from collections.abc import Callable, Sequence
from concurrent import futures
from contextlib import suppress

from ..threads import persist
from .lease import Event, EventKind, Lease
from .wire import clock_us

_RERUN_SECONDS = 1.0
_log = logging.getLogger("kestrel")


class Beliefs:
    """Follows the sidecar's events. A lease is held while they allow it and the one deadline is ahead.

    holds rests on nothing else. The program's events and work follow, in steps that are each marked as done
    only afterwards, so that one which has failed is taken again.

    An acquired lease is hidden until it is first held or recalled. After a pause it may be lost before that.
    """

    def __init__(
        self,
        work: Callable[[Lease], object] | None,
        notify: Callable[[Event], object] | None,
        finished: Callable[[Lease], None],
    ) -> None:
        self._work = work
        self._notify = notify
        self._finished = finished
        self._process = os.getpid()
        self._lock = threading.RLock()
        self._leases: dict[tuple[str, int], Lease] = {}
        self._lots: dict[object, set[Lease]] = {}
        # The unanswered calls that may be giving each lease or lot away.
        self._leaving: dict[object, set[int]] = {}
        self._until_us = 0
        # Whether the deadline was ahead at the last check, and whether every lease has been reviewed since.
        self._alive, self._reviewed = False, True
        # The leases whose work could get no thread, oldest first.
        self._threadless: dict[Lease, None] = {}
        self._alarms_us: dict[queue.SimpleQueue[bool], float] = {}
        self._events: queue.SimpleQueue[Event | None] = queue.SimpleQueue()
        self._delivering: Event | None = None

    @property
    def forked(self) -> bool:
        """Whether this is a child's copy, which no thread keeps true and whose locks may stay taken."""
        return os.getpid() != self._process

    def holds(self, lease: Lease) -> bool:
        if self.forked:
            return False
        with self._lock:
            return not (self._is_over(lease) or lease._unconfirmed) and clock_us() < self._until_us

    def sleep(self, lease: Lease, seconds: float | None) -> bool:
        due_us = math.inf if seconds is None else clock_us() + seconds * 1e6
        alarm: queue.SimpleQueue[bool] = queue.SimpleQueue()
        try:
            lease._sleepers.add(alarm)
            self._alarms_us[alarm] = due_us
            while self.holds(lease):
                if (left_us := due_us - clock_us()) <= 0:
                    return True
                with suppress(queue.Empty):
                    if not alarm.get(timeout=None if left_us == math.inf else left_us / 1e6):
                        break
            return False
        finally:
            self._alarms_us.pop(alarm, None)
            lease._sleepers.discard(alarm)

    def find(self, key: str, fence: int) -> Lease | None:
        return self._leases.get((key, fence))

    def leases(self) -> list[Lease]:
        if self.forked:
            return []
        with self._lock:
            return [lease for lease in self._leases.values() if not _hidden(lease)]

    def mates(self, lease: Lease) -> list[Lease]:
        if self.forked:
            return []
        with self._lock:
            return sorted(self._lots.get(lease._lot, set()) - {lease}, key=lambda mate: mate.key)

    def tick(self) -> None:
        """Do what the passing of time calls for."""
        with self._lock:
            self._check()
            while self._threadless and self._start_work(next(iter(self._threadless))):
                continue
        # A sleeper's own timeout may wait for a date, which has been set back.
        now_us = clock_us()
        for alarm, due_us in self._alarms_us.copy().items():
            if due_us <= now_us:
                alarm.put(True)
                self._alarms_us.pop(alarm, None)

    def set_deadline(self, until_us: int) -> None:
        with self._lock:
            # A pause is a doubt, whichever thread wakes first.
            self._check()
            self._until_us = until_us
            self._check()

    def grant(self, leases: list[Lease]) -> None:
        with self._lock:
            self._check()
            for lease in leases:
                self._leases[lease.key, lease.fence] = lease
                self._lots.setdefault(lease._lot, set()).add(lease)
                if lease.pushed:
                    self._events.put(Event("granted", lease))
            for lease in leases:
                self._review(lease)

    def change(self, lease: Lease, kind: EventKind) -> None:
        with self._lock:
            if kind in ("doubt", "resumed"):
                lease._unconfirmed = kind == "doubt"
                self._review(lease)
                return
            lease.recalled |= kind == "recalled"
            lease._ended |= kind != "recalled"
            self._interrupt(lease)
            if kind == "recalled" and not (_hidden(lease) and lease._unwanted):
                self._take(lease)
            if not _hidden(lease):
                self._events.put(Event(kind, lease))
            elif kind == "recalled":
                self._finished(lease)
            if lease._ended:
                self._forget(lease)

    def disown(self, lease: Lease) -> None:
        """Keep a lease and its mates hidden through the recall that follows the withdrawal of their call."""
        with self._lock:
            for member in self._lots.get(lease._lot, ()):
                member._unwanted = True

    def lose_all(self) -> None:
        with self._lock:
            self._until_us = 0
            for lease in list(self._leases.values()):
                self.change(lease, "lost")
            self._lots.clear()

    def leave(self, call: int, leaving: Sequence[object]) -> None:
        """Stop believing before a call is sent: another may own the record before the answer is read."""
        with self._lock:
            for each in leaving:
                self._leaving.setdefault(each, set()).add(call)
            for lease in self._members(leaving):
                self._interrupt(lease)

    def settle(self, call: int, leaving: Sequence[object]) -> None:
        """Undo leave, or any part of it. The sidecar has by now ended the leases that are over."""
        with self._lock:
            for each in leaving:
                self._leaving.get(each, set()).discard(call)
                if not self._leaving.get(each):
                    self._leaving.pop(each, None)
            for lease in self._members(leaving):
                lease._worked = False
                self._review(lease)

    def deliver(self) -> None:
        """Call notify with each event, until stop. After an exception, call it again."""
        while True:
            if (told := self._delivering) and told.kind == "recalled":
                with self._lock:
                    told.lease._recall_seen = True
                    self._review(told.lease)
            self._delivering = None
            if not (event := self._events.get()):
                return
            self._delivering = event
            if self._notify:
                try:
                    self._notify(event)
                except BaseException:
                    _log.exception("notify failed on %s", event)

    def stop(self) -> None:
        self._events.put(None)

    def _check(self) -> None:
        """Bring the events and the work in line with the clock."""
        alive = clock_us() < self._until_us
        if alive != self._alive or not self._reviewed:
            self._alive, self._reviewed = alive, False
            for lease in self._leases.values():
                self._review(lease)
            self._reviewed = True

    def _members(self, leaving: Sequence[object]) -> list[Lease]:
        lots = ([each] if isinstance(each, Lease) else self._lots.get(each, ()) for each in leaving)
        return [lease for lot in lots for lease in lot]

    def _is_over(self, lease: Lease) -> bool:
        return lease._ended or lease.recalled or lease in self._leaving or lease._lot in self._leaving

    def _forget(self, lease: Lease) -> None:
        del self._leases[lease.key, lease.fence]
        self._lots.get(lease._lot, set()).discard(lease)
        if not self._lots.get(lease._lot):
            self._lots.pop(lease._lot, None)

    def _interrupt(self, lease: Lease) -> None:
        lease._worked = False
        for alarm in lease._sleepers.copy():
            alarm.put(False)

    def _review(self, lease: Lease) -> None:
        """Take whatever step the lease's state calls for."""
        if lease._recall_seen and not lease._working:
            self._finished(lease)
            lease._recall_seen = False
        if self._is_over(lease):
            return
        doubted = lease._unconfirmed or not self._alive
        if not doubted:
            self._take(lease)
        elif _hidden(lease):
            return
        if doubted != lease._doubted:
            if doubted:
                self._interrupt(lease)
            self._events.put(Event("doubt" if doubted else "resumed", lease))
            lease._doubted = doubted
        self._start_work(lease)

    def _take(self, lease: Lease) -> None:
        if _hidden(lease):
            self._events.put(Event("granted", lease))
        lease._taken = True

    def _start_work(self, lease: Lease) -> bool:
        """Return False if work is due, and has to wait for a thread."""
        if self._work and not (self._is_over(lease) or lease._doubted or lease._working or lease._worked):
            thread = threading.Thread(target=self._run, args=[self._work, lease], name=lease.key, daemon=True)
            try:
                thread.start()
            except RuntimeError:
                if not self._threadless:
                    _log.exception("the work on %s, and on any later lease, waits for a thread", lease)
                self._threadless[lease] = None
                return False
            lease._working, lease._worked = thread, True
        self._threadless.pop(lease, None)
        return True

    def _run(self, work: Callable[[Lease], object], lease: Lease) -> None:
        failures: list[BaseException] = []
        try:
            with self._lock:
                # The thread that has started this one may have failed before it could say so.
                if lease._working is not threading.current_thread():
                    return
            # Work starts from the value that the earlier writes leave.
            futures.wait(lease._writes.copy())
            work(lease)
        except BaseException as failure:
            failures.append(failure)
        failed = bool(failures)
        while True:
            try:
                return persist(lambda: self._end_work(lease, failed, failures))
            except MemoryError:
                # Even that call needs memory.
                continue

    def _end_work(self, lease: Lease, failed: bool, unreported: list[BaseException]) -> None:
        if unreported:
            # A write that fails as the lease ends is to be expected.
            level = logging.ERROR if lease.held else logging.INFO
            _log.log(level, "work failed on %s", lease, exc_info=unreported.pop())
        if failed and lease._working is threading.current_thread():
            lease.sleep(_RERUN_SECONDS)
        with self._lock:
            if lease._working is threading.current_thread():
                lease._working, lease._worked = None, lease._worked and not failed
            self._review(lease)


def _hidden(lease: Lease) -> bool:
    return not (lease.pushed or lease._taken)
