"""One call of a session."""

import itertools
import math
import queue
from collections.abc import Callable
from concurrent.futures import Future, InvalidStateError
from contextlib import suppress
from typing import Any

from ..errors import Error
from ..threads import persist
from .wire import Message, error_of

# All links share these, so that a late withdrawal never names a call of the next.
_ids = itertools.count(1)
# A call that gives up takes up to a second to leave its queue.
_LEAVING_SECONDS = 1.5
# These wait for work. The sidecar limits a close, and a link gives up a silent sidecar.
_ENDLESS = {"request", "drain", "close"}


class Call:
    """Only its first outcome counts. convert makes the result, before any later message is read."""

    def __init__(self, request: Message, convert: Callable[[Any], object] | None = None) -> None:
        self.id = request["id"] = next(_ids)
        self.request = request
        self.future: Future[Any] = Future()
        self.future.set_running_or_notify_cancel()
        # These come before the call is sent, and once the sidecar is done with it. settle may be repeated.
        self.prepare: Callable[[], object] = _nothing
        self.settle: Callable[[], object] = _nothing
        # These are its link's: the length of its line, and the link's age at which it is given up.
        self.size, self.due = 0, math.inf
        # What the next sidecar needs to cancel it.
        self.receipt = ""
        self._convert = convert
        self._outcomes: queue.SimpleQueue[object] = queue.SimpleQueue()

    def patience(self, usual: float) -> float:
        """Return how many seconds the call may take."""
        if "timeout_ms" in self.request:
            return float(self.request["timeout_ms"] / 1000 + _LEAVING_SECONDS)
        return math.inf if self.request.get("wait") or self.request["call"] in _ENDLESS else usual

    def finish(self, answer: Message) -> None:
        self.settle()
        if "error" in answer:
            self.conclude(error_of(answer))
        else:
            self.conclude(self._convert(answer["result"]) if self._convert else None)

    def conclude(self, outcome: object) -> None:
        """Give the caller a result or an error."""

        def complete() -> None:
            # A callback that has raised is not called again, since the future is done by then.
            with suppress(InvalidStateError):
                if isinstance(outcome, Error):
                    self.future.set_exception(outcome)
                else:
                    self.future.set_result(outcome)

        persist(complete)
        self._outcomes.put(outcome)

    def wait(self) -> Any:  # noqa: ANN401
        """Is future.result, but a signal handler's exception cannot leave a lock taken."""
        if isinstance(outcome := self._outcomes.get(), Error):
            raise outcome
        return outcome


def _nothing() -> None:
    pass
