"""When a session renews, and from how many threads.

A thread that wakes beside computing ones must win the interpreter's lock from them, in no order. With 16 of
them on a busy machine that takes 0.3 s, and now and then a whole TTL. So such a process gets spare threads.
Whichever wakes first makes the next renewal, and together they make no more than one would.
"""

import math
import threading
import time

from .clock import now

_REMEMBERED_RENEWALS = 100
# A node's wish may stretch a renewal period by this much, or shorten it to no less than this.
_STRETCH_SECONDS = 0.003
_SHORTEST_SECONDS = 0.02
# A wake is late by this share of the TTL.
_LATE_SHARE = 1 / 16
# Spare threads stay for so long after the last late wake.
_CROWDED_SECONDS = 60.0


class Pace:
    """The turns of a session's renewing threads."""

    def __init__(self, ttl: float, period: float) -> None:
        self.period = period
        # The last renewal's sequence, and when each recent one was sent.
        self.sequence = 0
        self.sent: dict[int, float] = {}
        self._late_seconds = ttl * _LATE_SHARE
        self._lock = threading.Lock()
        self._due = self._crowded_until = -math.inf

    @property
    def crowded(self) -> bool:
        """Whether computing threads have lately kept a renewal waiting."""
        return time.monotonic() < self._crowded_until

    def await_turn(self) -> tuple[int, float]:
        """Return the next renewal's sequence and date, once that is due and no other thread has taken it."""
        while True:
            with self._lock:
                # Even a sleep of no time would give up the interpreter's lock.
                if (left := self._due - time.monotonic()) <= 0:
                    self._due = time.monotonic() + self.period
                    self.sequence += 1
                    self.sent[self.sequence] = sent = now()
                    self.sent.pop(self.sequence - _REMEMBERED_RENEWALS, None)
                    return self.sequence, sent
            self._sleep(left)

    def answered(self, sequence: int, wished: float) -> None:
        """Take a node's wish for the time of the next renewal, or zero."""
        with self._lock:
            if wished and sequence == self.sequence:
                age = now() - self.sent[sequence]
                if age + wished < _SHORTEST_SECONDS:
                    wished += self.period
                self._due = time.monotonic() + min(wished, self.period + _STRETCH_SECONDS - age)

    def _sleep(self, seconds: float) -> None:
        due, computed = time.monotonic() + seconds, time.process_time()
        time.sleep(seconds)
        # More threads would not help a process that was paused, or got no processor.
        busy = time.process_time() - computed >= self._late_seconds / 2
        if busy and time.monotonic() - due >= self._late_seconds:
            self._crowded_until = time.monotonic() + _CROWDED_SECONDS
