"""Whether a session's writes, grants or events fail to cross to or from its node although its renewals do.

That happens on a path that drops large packets. Such an owner counts as cut off, so its renewals
say so. A cell that is only slow is no stall: the node answers a probe by itself.
"""

import math
import threading
import time
from base64 import b64encode
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress

from .errors import Error
from .transport import SILENCE_SECONDS, Message, Transport, call_on, unanswered

# After so long without an answer to a write or an acquire, a probe asks whether it could even cross.
_PROBE_AFTER_SECONDS = 1.0
_PATIENCE_SECONDS = 2.4
# A failover has 15 s. A cell keeps a stalled session for 3.5 s or its TTL, or for 10 s if that is long.
_FAILOVER_SECONDS = 15.0
_LEAST_KEPT_SECONDS, _LONG_TTL_SECONDS, _MOST_KEPT_SECONDS = 3.5, 5.0, 10.0
# Blips may delay both a probe and the news of its end.
_SPARE_SECONDS = 2 * _PATIENCE_SECONDS
# A probe is as large as the write, or larger than any packet.
_MOST_PROBE_BYTES = 16 << 10
# The answer to an acquire may be large, so its probe is sent back. No ordinary packet holds this.
_ECHO = b64encode(bytes(2 << 10)).decode()


class Stall:
    """One session's judgement, which its renewing thread asks for."""

    def __init__(self, transport: Transport, token: str, ttl: float) -> None:
        self._transport, self._token = transport, token
        kept = _MOST_KEPT_SECONDS if ttl > _LONG_TTL_SECONDS else max(ttl, _LEAST_KEPT_SECONDS)
        # Late renewals excuse a wait only for so long, since blips and loss may make some late for ever.
        self._excused_for = _FAILOVER_SECONDS - kept - _SPARE_SECONDS
        self._probe: threading.Thread | None = None
        self._stumbled = self._probed = self._proved = 0.0
        # When the last probe began, if it showed a stall.
        self._shown: float | None = None
        self._deaf = False
        # When the last probe began, if it had no answer, and when the events fell silent.
        self._missed: float | None = None
        self._unheard = math.inf
        self._renewed = time.monotonic()
        # When each unanswered acquire began.
        self._acquires: dict[object, float] = {}

    @contextmanager
    def acquiring(self) -> Iterator[None]:
        """Note an acquire until its call ends. Its record is the session's even if the answer never comes."""
        self._acquires[call := object()] = time.monotonic()
        try:
            yield
        finally:
            del self._acquires[call]

    def stumble(self) -> None:
        """Note a failed renewal. A node that answers those no better than the writes may be only slow."""
        self._stumbled = time.monotonic()

    def renewed(self) -> None:
        """Note a renewal's answer."""
        self._note_silence()
        self._renewed = time.monotonic()

    def _note_silence(self) -> None:
        # With a long TTL a renewal may wait for seconds, and not fail.
        if time.monotonic() - self._renewed > _PROBE_AFTER_SECONDS:
            self.stumble()

    def miss_events(self, error: Error) -> None:
        """Note why the stream of events has ended. Its heartbeats wait behind a grant that cannot cross."""
        self._note_silence()
        if isinstance(error.__cause__, TimeoutError):
            began = time.monotonic() - SILENCE_SECONDS
            self._unheard = min(self._unheard, began)
            if self._stumbled < began:
                self._deaf = True

    def hear_events(self) -> None:
        self._unheard, self._deaf = math.inf, False

    def check(self) -> bool:
        """Return whether the session is stalled, and start a probe if one is due."""
        now, writes = time.monotonic(), self._transport.writes.waiting()
        acquired = min(self._acquires.copy().values(), default=math.inf)
        since = min(acquired, writes.since if writes else math.inf)
        due = now - max(since, self._probed) >= _PROBE_AFTER_SECONDS
        if due and not self._probing():
            terms = writes.size if writes else 0, now - acquired >= _PROBE_AFTER_SECONDS
            self._probe = threading.Thread(target=self._ask, args=terms, daemon=True)
            # The renewal must go out even if there is no thread to spare.
            with suppress(RuntimeError):
                self._probe.start()
        if now - self._renewed <= _PROBE_AFTER_SECONDS:
            if now - since >= self._excused_for and (missed := self._missed) is not None:
                self._shown = missed
            if now - self._unheard >= self._excused_for:
                self._deaf = True
        return self._deaf or self._overdue(since) or (shown := self._shown) is not None and shown >= since

    def _probing(self) -> bool:
        return self._probe is not None and self._probe.is_alive()

    def _overdue(self, since: float) -> bool:
        """Return whether a probe is later than a failover with a long TTL can wait for.

        Blips may delay both its start and its end. An answer takes the verdict back.
        """
        allowed = _PROBE_AFTER_SECONDS + _PATIENCE_SECONDS
        if self._excused_for >= allowed or not self._probing():
            return False
        return time.monotonic() - max(since, self._proved) >= allowed

    def _ask(self, size: int, echo: bool) -> None:
        began = self._probed = time.monotonic()
        request: Message = {"session": self._token} | ({"echo": _ECHO} if echo else {})
        try:
            with closing(self._transport.connect(_PATIENCE_SECONDS)) as connection:
                # A renewal without a sequence changes nothing.
                call_on(connection, "Ownership/Renew", request, min(size, _MOST_PROBE_BYTES))
        except Error as error:
            if unanswered(error):
                # A connection that fails at once has as long to recover as one that hangs.
                time.sleep(max(0.0, began + _PATIENCE_SECONDS - time.monotonic()))
                self._note_silence()
                self._missed = began
                if self._stumbled < began:
                    self._shown = began
                return
        self._missed = self._shown = None
        self._proved = time.monotonic()
