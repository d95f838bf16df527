"""A session's connection, which carries many calls at once."""

import itertools
import queue
import threading
from collections.abc import Callable
from contextlib import suppress

from ..errors import Refused
from .wire import Connection, Message, clock_us, encode

PULSE_SECONDS = 0.05
# A sidecar that answers none of so many pulses is given up. Unlike a clock, a count stops with the program.
_UNANSWERED_PULSES = 280
_MAX_CALLS = 1 << 16
_MAX_BYTES = 256 << 20
_CHUNK_BYTES = 64 << 10


class Link:
    """Sends from a thread of its own, so that no caller waits for the socket or leaves half a line on it."""

    def __init__(self, connection: Connection) -> None:
        self._connection = connection
        self._ids = itertools.count(1)
        self._lock = threading.Lock()
        self._calls: dict[int, tuple[Callable[[Message], None], int]] = {}
        self._bytes = 0
        self._ended = False
        self._unsent: queue.SimpleQueue[bytes] = queue.SimpleQueue()
        self._pulse_due = False
        self._read = 0
        self._unanswered = 0

    def call(self, request: Message, answered: Callable[[Message], None]) -> None:
        """Give the request an ID, and send it. Unless this raises, the reading thread calls answered once."""
        number = request["id"] = next(self._ids)
        line = encode(request)
        with self._lock:
            if self._ended:
                raise Refused("the session is closed, or has lost its sidecar")
            if len(self._calls) >= _MAX_CALLS or self._bytes + len(line) > _MAX_BYTES:
                raise Refused("the session has too many operations unfinished")
            self._calls[number] = answered, len(line)
            self._bytes += len(line)
            self._unsent.put(line)

    def tell(self, request: Message) -> None:
        self._unsent.put(encode(request))

    def pulse(self) -> None:
        """Send a sign of life, ahead of the calls that wait."""
        self._pulse_due = True
        self._unsent.put(b"")
        self._unanswered += 1
        if self._unanswered > _UNANSWERED_PULSES:
            self.hang_up()

    def hang_up(self) -> None:
        self._connection.hang_up()

    def run(self, on_event: Callable[[Message], None], on_end: Callable[[], None]) -> None:
        """Read until the connection ends. on_end comes before the unanswered calls fail."""
        sender = threading.Thread(target=self._send, name="kestrel-sender", daemon=True)
        sender.start()
        try:
            with suppress(OSError):
                while True:
                    self._take(self._connection.read(), on_event)
        finally:
            with self._lock:
                self._ended = True
            on_end()
            self.hang_up()
            self._unsent.put(b"")
            sender.join()
            self._connection.close()
            for answered, _ in self._calls.values():
                answered({"error": "unknown", "message": "the connection to the sidecar has ended"})
            self._calls.clear()

    def _take(self, message: Message, on_event: Callable[[Message], None]) -> None:
        self._read += 1
        self._unanswered = 0
        if "event" in message:
            on_event(message)
            return
        with self._lock:
            answered, size = self._calls.pop(message["id"])
            self._bytes -= size
        answered(message)

    def _send(self) -> None:
        with suppress(OSError):
            while not self._ended:
                chunk = bytearray(self._unsent.get())
                while len(chunk) < _CHUNK_BYTES and not self._unsent.empty():
                    chunk += self._unsent.get()
                if self._pulse_due:
                    self._pulse_due = False
                    chunk[:0] = encode({"call": "alive", "clock_us": clock_us(), "read": self._read})
                self._connection.socket.sendall(chunk)
