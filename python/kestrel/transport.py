"""Calls to one node's HTTP port."""

import http.client
import json
import os
import selectors
import ssl
import time
import weakref
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, nullcontext, suppress
from typing import Any
from urllib.parse import urlsplit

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
_Idle = deque[tuple[int, float, http.client.HTTPConnection]]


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
        self.writes = Writes()
        self._idle: _Idle = deque()
        weakref.finalize(self, _close_all, self._idle)

    def connect(self, timeout: float | None = None) -> http.client.HTTPConnection:
        timeout = timeout or self.timeout
        connection: http.client.HTTPConnection
        if isinstance(self._tls, Identity):
            connection = IdentityConnection(self._address, timeout, self._tls)
        elif self._secure:
            connection = http.client.HTTPSConnection(self._address, timeout=timeout, context=self._tls)
        else:
            connection = http.client.HTTPConnection(self._address, timeout=timeout)
        try:
            connection.connect()
        except OSError as error:
            raise Refused(f"cannot reach the node at {self._address}: {error}") from error
        return connection

    def call(self, method: str, request: Message) -> Message:
        body = json.dumps(request)
        with self._noted(len(body)) if method in _WRITES else nullcontext(), self._borrow() as connection:
            return _answer(connection, method, body)

    def stream(self, method: str, request: Message) -> Iterator[Message]:
        endless = method in _ENDLESS
        with closing(self.connect()) if endless else self._borrow() as connection:
            if endless:
                connection.sock.settimeout(SILENCE_SECONDS)
            yield from stream_on(connection, method, request)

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
    def _borrow(self) -> Iterator[http.client.HTTPConnection]:
        connection = self._take_idle() or self.connect()
        try:
            yield connection
        except BaseException:
            connection.close()
            raise
        if connection.sock:
            self._idle.append((os.getpid(), time.monotonic(), connection))

    def _take_idle(self) -> http.client.HTTPConnection | None:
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


def cut_short(error: Error) -> bool:
    """Return whether a call's connection was closed under it, as a node does that needs the room."""
    return isinstance(error, Unknown) and isinstance(error.__cause__, ConnectionError | ssl.SSLEOFError)


def _hung_up(connection: http.client.HTTPConnection) -> bool:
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


def call_on(connection: http.client.HTTPConnection, method: str, request: Message, size: int = 0) -> Message:
    """Make a call, whose body is padded to a size."""
    return _answer(connection, method, json.dumps(request).ljust(size))


def _answer(connection: http.client.HTTPConnection, method: str, body: str) -> Message:
    responses = list(_lines(connection, method, body))
    if not responses:
        raise Unknown(f"{method}: the answer is empty")
    return responses[0]


def stream_on(
    connection: http.client.HTTPConnection,
    method: str,
    request: Message,
    on_heartbeat: Callable[[], None] = lambda: None,
) -> Iterator[Message]:
    for line in _lines(connection, method, json.dumps(request), on_heartbeat):
        if "error" in line:
            raise from_status(line["error"])
        yield line["result"]


def _lines(
    connection: http.client.HTTPConnection,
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
