"""A session's connection, which carries many calls at once."""

import math
import queue
import threading
from collections import deque
from collections.abc import Callable
from contextlib import suppress

from .. import threads
from ..errors import Refused, Unknown
from .call import Call
from .wire import Connection, Message, clock_us, encode

PULSE_SECONDS = 0.05
# A sidecar that answers none of so many pulses is given up. Unlike a clock, a count stops with the program.
_UNANSWERED_PULSES = 280
# Of a longer time between pulses, the rest is a pause of the program. Its answers may be in the socket.
_LONGEST_PULSE_SECONDS = 1.0
_MAX_CALLS = 1 << 16
_MAX_BYTES = 256 << 20
_CHUNK_BYTES = 64 << 10


class Link:
    """Sends from a thread of its own, so that no caller waits for the socket or leaves half a line on it.

    After a failure in reading or sending, a message may be missing. So any ends the link, with every belief.
    """

    def __init__(self, connection: Connection, receipts: deque[str]) -> None:
        # Those of the acquires that earlier links have left unanswered, and that no sidecar has cancelled.
        self._receipts = receipts
        # Those that this link's sidecar has yet to cancel, though their calls may have been answered.
        self._undoing: set[str] = set()
        self._connection = connection
        self._lock = threading.Lock()
        # A call that is here will be finished, and no other is sent.
        self._calls: dict[int, Call] = {}
        # Those of them that are answered, and wait for their leases to be held. It is the reader's.
        self._undecided: list[Call] = []
        self._bytes = 0
        self._begun = self._ended = False
        self._sender: threading.Thread | None = None
        # Each line has its call's ID, if it awaits an answer.
        self._unsent: queue.SimpleQueue[tuple[int | None, bytes]] = queue.SimpleQueue()
        self._pulse_due = False
        self._read = 0
        self._unanswered = 0
        # For how long the program had run at the last pulse, and when that was. No call is due sooner.
        self._age, self._pulsed_us, self._first_due = 0.0, clock_us(), math.inf

    def call(self, call: Call) -> None:
        line = encode(call.request)
        with self._lock:
            if self._ended:
                raise Refused("the session is closed, or has lost its sidecar")
            if len(self._calls) >= _MAX_CALLS or self._bytes + len(line) > _MAX_BYTES:
                raise Refused("the session has too many operations unfinished")
            call.size, call.due = len(line), self._age + call.patience(self._connection.timeout)
            self._first_due = min(self._first_due, call.due)
            self._unsent.put((call.id, line))
            self._calls[call.id], self._bytes = call, self._bytes + call.size

    def carries(self, call: Call) -> bool:
        return call.id in self._calls

    def withdraw(self, call: Call) -> None:
        """Have the sidecar give back whatever the call has been or will be granted."""
        self.tell({"call": "withdraw" if self._connection.revision else "cancel", "id": call.id})

    def tell(self, request: Message) -> None:
        self._unsent.put((None, encode(request)))

    def pulse(self) -> None:
        """Send a sign of life, ahead of the calls that wait, and give up those that are out of time."""
        if self._ended:
            return
        self._pulse_due = True
        self._unsent.put((None, b""))
        self._unanswered += 1
        if self._unanswered > _UNANSWERED_PULSES:
            self.hang_up()
        before, self._pulsed_us = self._pulsed_us, clock_us()
        self._age += min((self._pulsed_us - before) / 1e6, _LONGEST_PULSE_SECONDS)
        if self._age >= self._first_due:
            self._give_up_overdue()

    def _give_up_overdue(self) -> None:
        for call in self._calls.copy().values():
            if call.due <= self._age:
                call.conclude(Unknown("the sidecar has not answered in time"))
                call.due = math.inf
        with self._lock:
            self._first_due = min((call.due for call in self._calls.values()), default=math.inf)

    def hang_up(self) -> None:
        self._connection.hang_up()

    def run(self, on_event: Callable[[Message], None], on_end: Callable[[], None]) -> None:
        """Read until the connection ends. on_end comes before the unanswered calls fail.

        After an exception, call it again to finish the ending.
        """
        try:
            if not self._begun:
                self._begun = True
                self._sender = threads.start(self._send)
                with suppress(OSError):
                    while True:
                        self._take(self._connection.read(), on_event)
        finally:
            with self._lock:
                self._ended = True
            on_end()
            self.hang_up()
            self._unsent.put((None, b""))
            if self._sender:
                self._sender.join()
            self._connection.close()
            self._receipts.extend(self._undoing)
            self._undoing.clear()
            for call in self._calls.copy().values():
                if call.receipt:
                    self._receipts.append(call.receipt)
                self._finish(call, {"error": "unknown", "message": "the connection to the sidecar has ended"})

    def _take(self, message: Message, on_event: Callable[[Message], None]) -> None:
        self._read += 1
        self._unanswered = 0
        if message.get("event") == "asking":
            self._calls[message["call"]].receipt = message["receipt"]
        elif message.get("event") == "undoing":
            self._undoing.add(message["receipt"])
        elif message.get("event") == "undone":
            self._undoing.discard(message["receipt"])
        elif message.get("event") == "cancelled":
            self._receipts.clear()
        elif "event" in message:
            on_event(message)
            # A deadline answers each pulse.
            if message["event"] == "deadline" and self._undecided:
                self._decide()
        else:
            self._finish(self._calls[message["id"]], message)

    def _finish(self, call: Call, answer: Message) -> None:
        if call.finish(answer):
            self._forget(call)
        else:
            self._undecided.append(call)

    def _decide(self) -> None:
        calls, self._undecided = self._undecided, []
        for call in calls:
            if call.decide():
                self._forget(call)
            else:
                self._undecided.append(call)

    def _forget(self, call: Call) -> None:
        with self._lock:
            self._bytes -= self._calls.pop(call.id).size

    def _send(self) -> None:
        try:
            while not self._ended:
                self._connection.socket.sendall(self._next_chunk())
        except ConnectionError:
            # The reader finds the end too, after the sidecar's last words.
            return
        except BaseException:
            threads.persist(self.hang_up)
            raise

    def _next_chunk(self) -> bytearray:
        chunk = bytearray(self._next_line())
        while len(chunk) < _CHUNK_BYTES and not self._unsent.empty():
            chunk += self._next_line()
        if self._pulse_due:
            self._pulse_due = False
            chunk[:0] = encode({"call": "alive", "clock_us": clock_us(), "read": self._read})
        return chunk

    def _next_line(self) -> bytes:
        number, line = self._unsent.get()
        with self._lock:
            return line if number is None or number in self._calls else b""
