"""HTTP connections whose every step keeps to one deadline.

Each call of a socket gives up the interpreter's lock, and must then wait behind every computing thread. So a
small request is one send, and an answer that has come is one receive. The socket never blocks, since a
timeout of its own would add a call to set it, and a poll before each send.
"""

import http.client
import io
import queue
import selectors
import socket
import ssl
from collections.abc import Callable, Sequence
from contextlib import ExitStack, suppress
from functools import partial
from typing import TYPE_CHECKING, Any

from . import threads
from .clock import now
from .deadline import Deadline

if TYPE_CHECKING:
    from _typeshed import WriteableBuffer

# The most that TLS sends in one step, each of which has a timeout of its own.
_PIECE_BYTES = 16 << 10
# A call that cannot block and yet takes this long has waited for the interpreter's lock.
_HELD_UP_SECONDS = 0.002
# Neither needs a descriptor, or a call to set it up.
_Selector = getattr(selectors, "PollSelector", selectors.SelectSelector)


class Connection(http.client.HTTPConnection):
    """Uses TLS if it has a context. Each step may take the timeout, but none goes past the deadline."""

    def __init__(self, address: str, timeout: float, context: ssl.SSLContext | None) -> None:
        self.default_port = http.client.HTTPS_PORT if context else http.client.HTTP_PORT
        super().__init__(address, timeout=timeout)
        self.deadline: Deadline | None = None
        self._step_seconds, self._context = timeout, context
        self._unsent = bytearray()

    def limit_steps(self, seconds: float) -> None:
        self._step_seconds = seconds

    def connect(self) -> None:
        deadline = Deadline(self._step_timeout())
        self.sock = _reach(_resolve(self.host, self.port, deadline), deadline)
        try:
            self.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            if self._context:
                self.sock.settimeout(deadline.timeout())
                self.sock = self._context.wrap_socket(self.sock, server_hostname=self.host)
            self.sock.setblocking(False)
        except BaseException:
            self.close()
            raise

    def send(self, data: Any) -> None:  # noqa: ANN401
        """Keep a request's head or body for getresponse, which sends them together."""
        self._unsent += data

    def getresponse(self) -> http.client.HTTPResponse:
        unsent, self._unsent = memoryview(self._unsent), bytearray()
        if not self.sock:
            self.connect()
        while unsent:
            send = partial(self.sock.send, unsent[:_PIECE_BYTES])
            unsent = unsent[_step(self.sock, send, selectors.EVENT_WRITE, self._step_timeout()) :]
        return super().getresponse()

    def response_class(self, sock: socket.socket, method: str) -> http.client.HTTPResponse:  # type: ignore[override]
        response = http.client.HTTPResponse(sock, method=method)
        response.fp.close()
        response.fp = io.BufferedReader(_Reader(sock, self._step_timeout))
        return response

    def _step_timeout(self) -> float:
        return min(self._step_seconds, self.deadline.timeout()) if self.deadline else self._step_seconds


class _Reader(io.RawIOBase):
    """Asks for a timeout before each read. Its file keeps the socket open until the answer is closed."""

    def __init__(self, source: socket.socket, timeout: Callable[[], float]) -> None:
        self._socket, self._timeout = source, timeout
        self._file = source.makefile("rb", buffering=0)

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: "WriteableBuffer") -> int:
        receive = partial(self._socket.recv_into, buffer)
        return _step(self._socket, receive, selectors.EVENT_READ, self._timeout())

    def close(self) -> None:
        self._file.close()
        super().close()


def _step(sock: socket.socket, call: Callable[[], int], needs: int, seconds: float) -> int:
    """Send or receive some bytes, and wait for the socket only if it is not ready."""
    began, first = now(), True
    while True:
        try:
            return call()
        except ssl.SSLWantReadError:
            awaited = selectors.EVENT_READ
        except ssl.SSLWantWriteError:
            awaited = selectors.EVENT_WRITE
        except BlockingIOError:
            awaited = needs
        taken = now() - began
        # The answer has probably come while this thread waited for the lock.
        if not first or taken < _HELD_UP_SECONDS:
            with _Selector() as selector:
                selector.register(sock, awaited)
                if not selector.select(max(seconds - taken, 0)):
                    raise TimeoutError("timed out")
        first = False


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
