"""Which leases the program may act on, and the running of its work and notify."""

import logging
import os
import queue
import threading
from collections import Counter
from collections.abc import Callable, Sequence
from concurrent import futures

from .lease import Event, EventKind, Lease
from .wire import clock_us

_RERUN_SECONDS = 1.0
_log = logging.getLogger("kestrel")


class Beliefs:
    """Follows the sidecar's events. A lease is held while they allow it and the one deadline is ahead."""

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
        # The leases and lots that unanswered calls may be giving away.
        self._leaving: Counter[object] = Counter()
        self._until_us = 0
        self._alive = False
        self._events: queue.SimpleQueue[Event | None] = queue.SimpleQueue()

    @property
    def forked(self) -> bool:
        """Whether this is a child's copy, which no thread keeps true and whose locks may stay taken."""
        return os.getpid() != self._process

    def holds(self, lease: Lease) -> bool:
        if self.forked:
            return False
        with self._lock:
            self.check()
            return not (lease._ended or lease._doubted or lease.recalled or self._is_leaving(lease))

    def find(self, key: str, fence: int) -> Lease | None:
        return self._leases.get((key, fence))

    def leases(self) -> list[Lease]:
        if self.forked:
            return []
        with self._lock:
            return list(self._leases.values())

    def mates(self, lease: Lease) -> list[Lease]:
        if self.forked:
            return []
        with self._lock:
            return sorted(self._lots.get(lease._lot, set()) - {lease}, key=lambda mate: mate.key)

    def check(self) -> None:
        """Bring the leases in line with the clock."""
        with self._lock:
            alive = clock_us() < self._until_us
            if alive != self._alive:
                self._alive = alive
                for lease in self._leases.values():
                    self._review(lease)

    def set_deadline(self, until_us: int) -> None:
        with self._lock:
            # A pause is a doubt, whichever thread wakes first.
            self.check()
            self._until_us = until_us
            self.check()

    def grant(self, leases: list[Lease]) -> None:
        with self._lock:
            self.check()
            for lease in leases:
                self._leases[lease.key, lease.fence] = lease
                self._lots.setdefault(lease._lot, set()).add(lease)
                self._events.put(Event("granted", lease))
            for lease in leases:
                self._review(lease)

    def change(self, lease: Lease, kind: EventKind) -> None:
        with self._lock:
            if kind in ("doubt", "resumed"):
                lease._unconfirmed = kind == "doubt"
                self._review(lease)
                return
            if kind == "recalled":
                lease.recalled = True
            else:
                self._forget(lease)
            self._interrupt(lease)
            self._events.put(Event(kind, lease))

    def lose_all(self) -> None:
        with self._lock:
            for lease in self.leases():
                self.change(lease, "lost")

    def leave(self, leaving: Sequence[object]) -> None:
        """Stop believing before a call is sent: another may own the record before the answer is read."""
        with self._lock:
            self._leaving.update(leaving)
            for lease in self._members(leaving):
                self._interrupt(lease)

    def settle(self, leaving: Sequence[object]) -> None:
        """Undo leave. The sidecar has by now ended the leases that are over."""
        with self._lock:
            self._leaving -= Counter(leaving)
            for lease in self._members(leaving):
                self._review(lease)

    def deliver(self) -> None:
        """Call notify with each event, until stop."""
        while event := self._events.get():
            try:
                if self._notify:
                    self._notify(event)
            except Exception:
                _log.exception("notify failed on %s", event)
            if event.kind == "recalled":
                with self._lock:
                    event.lease._recall_seen = True
                    self._review(event.lease)

    def stop(self) -> None:
        self._events.put(None)

    def _members(self, leaving: Sequence[object]) -> list[Lease]:
        lots = ([each] if isinstance(each, Lease) else self._lots.get(each, ()) for each in leaving)
        return [lease for lot in lots for lease in lot]

    def _is_leaving(self, lease: Lease) -> bool:
        return lease in self._leaving or lease._lot in self._leaving

    def _forget(self, lease: Lease) -> None:
        lease._ended = True
        del self._leases[lease.key, lease.fence]
        self._lots[lease._lot].remove(lease)
        if not self._lots[lease._lot]:
            del self._lots[lease._lot]

    def _interrupt(self, lease: Lease) -> None:
        lease._worked = False
        lease._interrupted.set()
        lease._interrupted = threading.Event()

    def _review(self, lease: Lease) -> None:
        """Take whatever step the lease's state calls for."""
        if lease._recall_seen and not lease._working:
            lease._recall_seen = False
            self._finished(lease)
        if lease._ended or lease.recalled or self._is_leaving(lease):
            return
        doubted = lease._unconfirmed or not self._alive
        if doubted != lease._doubted:
            lease._doubted = doubted
            self._events.put(Event("doubt" if doubted else "resumed", lease))
            if doubted:
                self._interrupt(lease)
        if self._work and not (doubted or lease._working or lease._worked):
            lease._working = lease._worked = True
            threading.Thread(target=self._run, args=[self._work, lease], name=lease.key, daemon=True).start()

    def _run(self, work: Callable[[Lease], object], lease: Lease) -> None:
        try:
            # Work starts from the value that the earlier writes leave.
            futures.wait(lease._writes.copy())
            work(lease)
        except Exception:
            # A write that fails as the lease ends is to be expected.
            _log.log(logging.ERROR if lease.held else logging.INFO, "work failed on %s", lease, exc_info=True)
            lease.sleep(_RERUN_SECONDS)
            lease._worked = False
        finally:
            with self._lock:
                lease._working = False
                self._review(lease)
