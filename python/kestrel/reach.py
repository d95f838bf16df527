"""Dates the feed statuses of a node of 0.6.0, which says that it is current until 7 s after it is cut off."""

import random
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from . import threads
from .clock import now
from .deadline import Deadline
from .errors import Error
from .transport import Message, Transport

_MOST_HOMES = 16
_PATIENCE_SECONDS = 3


class Reach:
    """Checks that a node can still read a feed's homes linearizably."""

    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        self._as_of = 0.0
        self._checking: threading.Thread | None = None
        # Those of a check that has yet to pass.
        self._prefixes: list[str] = []

    def date(self, request: Message) -> float:
        """Start a check, and return when the last one began that has passed."""
        if not (self._checking and self._checking.is_alive()):
            if not self._prefixes:
                homes = random.sample(list(request["cursor"]), min(len(request["cursor"]), _MOST_HOMES))
                self._prefixes = [f"{home}/{request['prefix'].partition('/')[2]}" for home in homes]
            with suppress(RuntimeError):
                self._checking = threads.start(self._check)
        return self._as_of

    def _check(self) -> None:
        began = now()
        with suppress(Error, RuntimeError), ThreadPoolExecutor(_MOST_HOMES) as readers:
            list(readers.map(self._read, self._prefixes))
            self._as_of, self._prefixes = began, []

    def _read(self, prefix: str) -> None:
        self._transport.call("Ownership/List", {"prefix": prefix, "limit": 1}, Deadline(_PATIENCE_SECONDS))
