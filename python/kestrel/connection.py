"""HTTP connections whose every step keeps to one deadline."""

import http.client
import io
import queue
import socket
import ssl
from collections.abc import Sequence
from contextlib import ExitStack, suppress
from typing import Any

from . import threads
from .deadline import Deadline, TimedReader

# The most that TLS sends in one step, each of which has a timeout of its own.
_PIECE_BYTES = 16 << 10


class Connection(http.client.HTTPConnection):
    """Uses TLS if it has a context. Each step may take the timeout, but none goes past the deadline."""

    def __init__(self, address: str, timeout: float, context: ssl.SSLContext | None) -> None:
        self.default_port = http.client.HTTPS_PORT if context else http.client.HTTP_PORT
        super().__init__(address, timeout=timeout)
        self.deadline: Deadline | None = None
        self._step_seconds, self._context = timeout, context

    def limit_steps(self, seconds: float) -> None:
        self._step_seconds = seconds
        if self.sock:
            self.sock.settimeout(seconds)

    def connect(self) -> None:
        deadline = Deadline(self._step_timeout())
        self.sock = _reach(_resolve(self.host, self.port, deadline), deadline)
        try:
            self.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            if self._context:
                self.sock.settimeout(deadline.timeout())
                self.sock = self._context.wrap_socket(self.sock, server_hostname=self.host)
            self.sock.settimeout(self._step_seconds)
        except BaseException:
            self.close()
            raise

    def send(self, data: Any) -> None:  # noqa: ANN401
        if not self.sock:
            self.connect()
        whole = memoryview(data)
        for start in range(0, len(whole), _PIECE_BYTES):
            if self.deadline:
                self.sock.settimeout(self._step_timeout())
            self.sock.sendall(whole[start : start + _PIECE_BYTES])

    def response_class(self, sock: socket.socket, method: str) -> http.client.HTTPResponse:  # type: ignore[override]
        response = http.client.HTTPResponse(sock, method=method)
        response.fp.close()
        reader = TimedReader(sock, lambda: self._step_timeout() if self.deadline else sock.gettimeout())
        response.fp = io.BufferedReader(reader)
        return response

    def _step_timeout(self) -> float:
        return min(self._step_seconds, self.deadline.timeout()) if self.deadline else self._step_seconds


def _resolve(host: str, port: int, deadline: Deadline) -> Sequence[Any]:
    with suppress(socket.gaierror):
        return socket.getaddrinfo(host, port, type=socket.SOCK_STREAM, flags=socket.AI_NUMERICHOST)
    found: queue.SimpleQueue[Sequence[Any] | Exception] = queue.SimpleQueue()

    def look_up() -> None:
        try:
            found.put(socket.getaddrinfo(host, port, type=socket.SOCK_STREAM))
        except Exception as error:
            found.put(error)

    try:
        # The resolver takes no timeout.
        threads.start(look_up)
    except RuntimeError:
        look_up()
    try:
        outcome = found.get(timeout=deadline.timeout())
    except queue.Empty:
        raise TimeoutError("no name server has answered") from None
    if isinstance(outcome, Exception):
        raise outcome
    return outcome


def _reach(addresses: Sequence[Any], deadline: Deadline) -> socket.socket:
    """Try each address for its share of the time that is left."""
    failure = OSError("the name has no address")
    for tried, (family, kind, protocol, _, address) in enumerate(addresses):
        try:
            with ExitStack() as opened:
                reached = opened.enter_context(socket.socket(family, kind, protocol))
                reached.settimeout(deadline.timeout() / (len(addresses) - tried))
                reached.connect(address)
                opened.pop_all()
                return reached
        except OSError as error:
            failure = error
    raise failure
