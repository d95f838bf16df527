"""How long a client's writes have gone without an answer."""

import time
from dataclasses import dataclass

# Unanswered writes are forgotten once none has been tried for so long.
_REMEMBERED_SECONDS = 15.0


@dataclass
class Waiting:
    """The writes since the last that the node answered: when the first began, and the size of the largest."""

    since: float
    size: int


class Writes:
    """This has no lock, which a fork could leave taken. A race delays a verdict by one write."""

    def __init__(self) -> None:
        self._open: dict[object, int] = {}
        self._waiting: Waiting | None = None
        self._ended = 0.0

    def begin(self, size: int) -> object:
        """Note a write, and return what end needs."""
        waiting = self.waiting() or Waiting(time.monotonic(), 0)
        waiting.size = max(waiting.size, size)
        write = object()
        self._open[write], self._waiting = size, waiting
        return write

    def end(self, write: object, answered: bool) -> None:
        self._ended = time.monotonic()
        del self._open[write]
        if answered:
            sizes = self._open.copy().values()
            self._waiting = Waiting(self._ended, max(sizes)) if sizes else None

    def waiting(self) -> Waiting | None:
        return self._waiting if self._open or time.monotonic() - self._ended < _REMEMBERED_SECONDS else None
