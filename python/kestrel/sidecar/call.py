"""One call of a session."""

import itertools
import math
import queue
from collections.abc import Callable
from concurrent.futures import Future, InvalidStateError
from contextlib import suppress
from typing import TYPE_CHECKING, Any

from ..errors import Error, Unknown
from ..threads import persist
from .wire import Message, error_of

if TYPE_CHECKING:
    from .lease import Lease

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

    def finish(self, answer: Message) -> bool:
        """Take an answer. False says that the outcome is left to decide."""
        self.settle()
        if "error" in answer:
            self.conclude(error_of(answer))
            return True
        return self._take(self._convert(answer["result"]) if self._convert else None)

    def _take(self, result: Any) -> bool:  # noqa: ANN401
        self.conclude(result)
        return True

    def decide(self) -> bool:
        """Conclude an answered call if that is possible by now, and return whether it is over."""
        return True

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


class Acquire(Call):
    """A call for a lease. It succeeds only once the program has held that, or been told of its recall."""

    lease: "Lease | None" = None
    # Whether the lease has ended first.
    missed = False

    def _take(self, result: "Lease") -> bool:
        self.lease = result
        return self.decide()

    def decide(self) -> bool:
        if self.lease and self.lease._taken:
            self.conclude(self.lease)
        elif self.lease and self.lease._ended:
            self.missed = True
            self.conclude(Unknown(f"the lease of {self.lease.key!r} has ended before it could be held"))
        return self.future.done()


def _nothing() -> None:
    pass
