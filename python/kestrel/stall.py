"""Whether a session's writes or events fail to cross to or from its node although its renewals do.

That happens on a path that drops large packets. Such an owner counts as cut off, so its renewals
say so. A cell that is only slow is no stall: the node answers a probe by itself.
"""

import threading
import time
from contextlib import closing

from .errors import Error
from .transport import SILENCE_SECONDS, Transport, call_on, unanswered

# After so long without an answer to a write, a probe asks whether writes even arrive.
_PROBE_AFTER_SECONDS = 1.0
_PATIENCE_SECONDS = 2.4
# A probe is as large as the write, or larger than any packet.
_MOST_PROBE_BYTES = 16 << 10


class Stall:
    """One session's judgement, which its renewing thread asks for."""

    def __init__(self, transport: Transport, token: str) -> None:
        self._transport, self._token = transport, token
        self._probe: threading.Thread | None = None
        self._stumbled = self._probed = 0.0
        # When the last probe began, if it showed a stall.
        self._shown: float | None = None
        self._deaf = False
        self._renewed = time.monotonic()

    def stumble(self) -> None:
        """Note a failed renewal. A node that answers those no better than the writes is only slow."""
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
        if isinstance(error.__cause__, TimeoutError) and self._stumbled < time.monotonic() - SILENCE_SECONDS:
            self._deaf = True

    def hear_events(self) -> None:
        self._deaf = False

    def check(self) -> bool:
        """Return whether the session is stalled, and start a probe if one is due."""
        if not (waiting := self._transport.writes.waiting()):
            return self._deaf
        due = time.monotonic() - max(waiting.since, self._probed) >= _PROBE_AFTER_SECONDS
        if due and not (self._probe and self._probe.is_alive()):
            self._probe = threading.Thread(target=self._ask, args=(waiting.size,), daemon=True)
            self._probe.start()
        return self._deaf or (shown := self._shown) is not None and shown >= waiting.since

    def _ask(self, size: int) -> None:
        began = self._probed = time.monotonic()
        try:
            with closing(self._transport.connect(_PATIENCE_SECONDS)) as connection:
                # A renewal without a sequence is refused, and changes nothing.
                call_on(connection, "Ownership/Renew", {"session": self._token}, min(size, _MOST_PROBE_BYTES))
        except Error as error:
            if unanswered(error):
                # A connection that fails at once has as long to recover as one that hangs.
                time.sleep(max(0.0, began + _PATIENCE_SECONDS - time.monotonic()))
                self._note_silence()
                if self._stumbled < began:
                    self._shown = began
                return
        self._shown = None
