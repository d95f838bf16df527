"""Calls to one node's HTTP port."""

import copy
import http.client
import json
import os
import selectors
import ssl
import threading
import time
import weakref
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, nullcontext, suppress
from functools import partial
from typing import Any
from urllib.parse import urlsplit

from . import threads
from .connection import Connection
from .deadline import Deadline
from .errors import Error, Invalid, Refused, Unknown, from_status
from .identity import Identity, IdentityConnection
from .writes import Writes

Message = dict[str, Any]

# A node that is asked to sends an empty line each second. A stream that is silent for this long is dead,
# as after its node has lost power, of which TCP alone would tell a reader nothing.
SILENCE_SECONDS = 4.0
_ENDLESS = {"Ownership/Events", "Ownership/Watch", "Ownership/Feed"}
_WRITES = {"Ownership/Put", "Ownership/Batch"}
_FRESH_SECONDS = 1.0
# A node hangs up on a larger request, which would leave its outcome unknown.
_MAX_BODY_BYTES = 8 << 20

# Each connection with the process that used it last, and when: a forked child must not share it.
_Idle = deque[tuple[int, float, Connection]]


class Transport:
    """Reuses only a connection that has just worked, since a stale one would make an outcome unknown."""

    def __init__(self, url: str, tls: ssl.SSLContext | Identity | None, timeout: float) -> None:
        parts = urlsplit(url)
        if parts.scheme not in ("http", "https") or not parts.netloc:
            raise Invalid(f"{url!r} is not an http or https address")
        if tls and parts.scheme == "http":
            raise Invalid("an identity or a TLS context needs an https address")
        self._secure, self._address, self._tls = parts.scheme == "https", parts.netloc, tls
        self.timeout = timeout
        self._shared: Deadline | None = None
        self.writes = Writes()
        self._idle: _Idle = deque()
        weakref.finalize(self, _close_all, self._idle)

    def deadline(self) -> Deadline:
        """Return that of a call which begins now. One of several steps gives it to each."""
        return self._shared or Deadline(self.timeout)

    def for_one_call(self) -> "Transport":
        """Return a view whose calls together have the time of one that begins now."""
        view = copy.copy(self)
        view._shared = self.deadline()
        return view

    def follow_identity(self, done: threading.Event) -> None:
        """Start the thread that hurried connections rely on, if there are files to look at."""
        if isinstance(self._tls, Identity):
            threads.start(partial(self._tls.look_until, done))

    def connect(
        self, timeout: float | None = None, deadline: Deadline | None = None, *, hurried: bool = False
    ) -> Connection:
        timeout = timeout or self.timeout
        connection: Connection
        if isinstance(self._tls, Identity):
            connection = IdentityConnection(self._address, timeout, self._tls, hurried)
        else:
            context = self._tls or (ssl.create_default_context() if self._secure else None)
            connection = Connection(self._address, timeout, context)
        connection.deadline = deadline
        try:
            connection.connect()
        except OSError as error:
            raise Refused(f"cannot reach the node at {self._address}: {error}") from error
        return connection

    def call(self, method: str, request: Message, deadline: Deadline | None = None) -> Message:
        deadline, body = deadline or self.deadline(), json.dumps(request)
        noted = self._noted(len(body)) if method in _WRITES else nullcontext()
        with noted, self._borrow(deadline) as connection:
            return _answer(connection, method, body)

    def stream(self, method: str, request: Message) -> Iterator[Message]:
        if method not in _ENDLESS:
            with self._borrow(self.deadline()) as connection:
                yield from stream_on(connection, method, request)
            return
        with closing(self.connect(deadline=self.deadline())) as connection:
            connection.limit_steps(SILENCE_SECONDS)
            for page in stream_on(connection, method, request):
                # The deadline is for the start.
                connection.deadline = None
                connection.limit_steps(SILENCE_SECONDS)
                yield page

    @contextmanager
    def _noted(self, size: int) -> Iterator[None]:
        write, answered = self.writes.begin(size), True
        try:
            yield
        except Error as error:
            answered = not unanswered(error)
            raise
        finally:
            self.writes.end(write, answered)

    @contextmanager
    def _borrow(self, deadline: Deadline) -> Iterator[Connection]:
        connection = self._take_idle() or self.connect(deadline=deadline)
        connection.deadline = deadline
        try:
            yield connection
        except BaseException:
            connection.close()
            raise
        if connection.sock:
            self._idle.append((os.getpid(), time.monotonic(), connection))

    def _take_idle(self) -> Connection | None:
        with suppress(IndexError):
            while True:
                process, since, connection = self._idle.popleft()
                fresh = process == os.getpid() and time.monotonic() - since < _FRESH_SECONDS
                if fresh and not _hung_up(connection):
                    return connection
                connection.close()
        return None


def unanswered(error: Error) -> bool:
    """Return whether a call failed on its connection, and not by what the node said."""
    return isinstance(error.__cause__, OSError | http.client.HTTPException)


def away(error: Error) -> bool:
    """Return whether a call failed because its node is stopping, down or starting."""
    lost = isinstance(error.__cause__, ConnectionError | ssl.SSLEOFError)
    return error.unavailable or lost or isinstance(error, Refused) and type(error.__cause__) is OSError


def cut_short(error: Error) -> bool:
    """Return whether a call's connection was closed under it, as a node does that needs the room."""
    return isinstance(error, Unknown) and isinstance(error.__cause__, ConnectionError | ssl.SSLEOFError)


def _hung_up(connection: Connection) -> bool:
    try:
        with selectors.DefaultSelector() as selector:
            selector.register(connection.sock, selectors.EVENT_READ)
            return bool(selector.select(0))
    except OSError:
        # The selector needs a descriptor. Closing this connection frees one for the next.
        return True


def _close_all(idle: _Idle) -> None:
    for *_, connection in idle:
        connection.close()


def call_on(connection: Connection, method: str, request: Message, size: int = 0) -> Message:
    """Make a call, whose body is padded to a size."""
    return _answer(connection, method, json.dumps(request).ljust(size))


def _answer(connection: Connection, method: str, body: str) -> Message:
    responses = list(_lines(connection, method, body))
    if not responses:
        raise Unknown(f"{method}: the answer is empty")
    return responses[0]


def stream_on(
    connection: Connection,
    method: str,
    request: Message,
    on_heartbeat: Callable[[], None] = lambda: None,
) -> Iterator[Message]:
    for line in _lines(connection, method, json.dumps(request), on_heartbeat):
        if "error" in line:
            raise from_status(line["error"])
        yield line["result"]


def _lines(
    connection: Connection,
    method: str,
    body: str,
    on_heartbeat: Callable[[], None] = lambda: None,
) -> Iterator[Message]:
    if len(body) > _MAX_BODY_BYTES:
        raise Invalid(f"the request is over the limit of {_MAX_BODY_BYTES} bytes")
    headers = {"Content-Type": "application/json"}
    if method in _ENDLESS:
        headers["Kestrel-Heartbeat"] = "1"
    try:
        connection.request("POST", f"/v1/{method}", body, headers)
        with connection.getresponse() as response:
            if response.status != http.HTTPStatus.OK:
                if response.headers.get_content_type() != "application/json":
                    raise Unknown(f"{method}: HTTP {response.status} {response.read(200)!r}")
                status = json.load(response)
                raise from_status(status.get("error", status))
            for line in response:
                if isinstance(connection, IdentityConnection):
                    connection.check_node()
                if line.strip():
                    yield json.loads(line)
                else:
                    on_heartbeat()
    except (OSError, http.client.HTTPException, ValueError) as error:
        raise Unknown(f"{method}: {error!r}") from error
