"""Keeps a feed going, and takes back its word that no home is behind as soon as that runs out."""

import math
import queue
import threading
import time
from collections.abc import Callable, Generator, Iterator
from contextlib import closing, suppress

from .clock import now
from .errors import Compacted, Denied, Refused, Unknown
from .transport import Message

# A status with no home behind holds for so long after the moment that it vouches for.
_CURRENT_SECONDS = 3
# A call whose statuses have come too late for so long is made again, since the fault may be a clock's.
_LATE_SECONDS = 8
_PAUSE_SECONDS = 0.2
# A node takes up to so long to find that it cannot read a home. Until then the last call's word stands.
_VERDICT_MS = 6000
# The other end's clock may be slower than this one by such a part.
_DRIFT = 0.001

# Makes a request, and yields the batches of each answer.
Call = Callable[[Message], Generator[list[Message], None, None]]
# Says, for a request that would resume the feed, when a node that dates no status was last in touch.
Date = Callable[[Message], float]
# Some batches, the time until which a status among them holds, and how many homes the feed has met.
_Page = tuple[list[Message], float, int]


class _CallClock:
    """Dates a status by when it was made, however long it has waited since in a link or for a slow reader."""

    def __init__(self) -> None:
        self._began = self._heard = now()

    def holds_until(self, status: Message, in_touch: Callable[[], float]) -> float:
        present, made = now(), int(status.get("made_ms", 0)) / 1000
        if not made:  # A node of 0.6.0 dates nothing.
            return max(self._began, in_touch()) + _CURRENT_SECONDS
        self._began = min(self._began + (present - self._heard) * _DRIFT, present - made)
        self._heard = present
        return self._began + made - int(status["age_ms"]) / 1000 + _CURRENT_SECONDS


def _one_call(call: Call, request: Message, date: Date) -> Generator[_Page, None, None]:
    """Keep the request one that would resume. Return if it should be made again."""
    clock, late_since = _CallClock(), math.inf
    with closing(call(request)) as answers:
        for answer in answers:
            until = math.inf
            for batch in answer:
                if batch["home"]:
                    request["cursor"][batch["home"]] = batch["position"]
                    continue
                until = clock.holds_until(batch, lambda: date(request))
                late = not batch["behind"] and until <= now()
                late_since = min(late_since, now()) if late else math.inf
                # A home that is made from here on needs its snapshot.
                if not batch["behind"]:
                    request["from_now"] = False
                    request.pop("from_now_homes", None)
                elif batch.get("from_now_homes"):
                    request.update(from_now=False, from_now_homes=batch["from_now_homes"])
            yield answer, until, len(request["cursor"])
            if now() - late_since > _LATE_SECONDS:
                return
    raise Refused("the feed was ended at its other end")


def _unreachable(status: Message, before: list[str]) -> list[str]:
    early = 0 < int(status.get("made_ms", 0)) < _VERDICT_MS
    if early and not status["unreachable"] and status["behind"] >= len(before):
        return before
    return list(status["unreachable"])


def _pages(call: Call, request: Message, patience: float, date: Date) -> Generator[_Page, None, None]:
    heard = now()
    unreachable: list[str] = []
    while True:
        try:
            with closing(_one_call(call, request, date)) as pages:
                for page in pages:
                    for status in (batch for batch in page[0] if not batch["home"]):
                        unreachable = _unreachable(status, unreachable)
                        status["unreachable"] = list(unreachable)
                    yield page
                    heard = now()
        except (Refused, Unknown) as error:
            if isinstance(error, Compacted | Denied) or now() - heard >= patience:
                raise
        time.sleep(_PAUSE_SECONDS)


def batches(call: Call, request: Message, patience: float, date: Date = lambda _: now()) -> Iterator[Message]:
    """Yield a feed's batches, without repeats of a status. After a failure, call again for so many seconds.

    A thread does the calls, so that no silence of theirs can leave a status standing.
    """
    handed: queue.Queue[_Page | BaseException] = queue.Queue(1)
    unwanted = threading.Event()

    def read() -> None:
        try:
            with closing(_pages(call, request, patience, date)) as pages:
                for page in pages:
                    handed.put(page)
                    if unwanted.is_set():
                        return
        except BaseException as error:
            handed.put(error)

    threading.Thread(target=read, name="kestrel-feed", daemon=True).start()
    try:
        last = None
        for batch in _with_expiry(handed):
            if batch["home"]:
                yield batch
            elif (status := (batch["behind"], batch["unreachable"])) != last:
                last = status
                yield batch
    finally:
        unwanted.set()
        with suppress(queue.Empty):
            handed.get_nowait()


def _with_expiry(handed: "queue.Queue[_Page | BaseException]") -> Iterator[Message]:
    # While no home is said to be behind, expired is the status that takes over at current_until.
    expired: Message = {}
    current_until = math.inf
    while True:
        page: _Page | BaseException = [], math.inf, 0
        with suppress(queue.Empty):
            # A timeout counts no suspend.
            page = handed.get(timeout=max(0, min(current_until - now(), 1)))
        if isinstance(page, BaseException):
            raise page
        answer, until, homes = page
        for batch in [*answer, None]:
            if batch and not batch["home"]:
                expired = batch | {"behind": max(homes, 1)}
                current_until = math.inf if batch["behind"] else until
            if now() >= current_until:
                current_until = math.inf
                yield expired
                if batch and not batch["home"]:
                    continue
            if batch:
                yield batch
