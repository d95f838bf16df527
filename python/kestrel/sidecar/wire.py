"""Lines of JSON on the sidecar's socket."""

import io
import json
import socket
from base64 import b64encode
from contextlib import ExitStack, suppress
from typing import Any

from .. import errors
from ..clock import now
from ..deadline import Deadline, TimedReader

Message = dict[str, Any]

_PROTOCOL = 1
_GREETING_SECONDS = 4.0
# The sidecar has so long to say that a call has timed out.
_SLACK_SECONDS = 0.5
_MAX_REQUEST_BYTES = 8 << 20
_ERRORS: dict[str, type[errors.Error]] = {
    "alias_taken": errors.AliasTaken,
    "compacted": errors.Compacted,
    "denied": errors.Denied,
    "exists": errors.Exists,
    "fenced": errors.Fenced,
    "held": errors.Held,
    "invalid": errors.Invalid,
    "no_number": errors.NoNumber,
    "not_found": errors.NotFound,
    "over_quota": errors.OverQuota,
    "refused": errors.Refused,
    "version_mismatch": errors.VersionMismatch,
}
_ENCODER = json.JSONEncoder(
    ensure_ascii=False,
    allow_nan=False,
    separators=(",", ":"),
    default=lambda value: b64encode(value).decode(),
)


def clock_us() -> int:
    return int(now() * 1e6)


def encode(request: Message) -> bytes:
    try:
        line = _ENCODER.encode(request).encode() + b"\n"
    except (TypeError, ValueError) as error:
        raise errors.Invalid(str(error)) from error
    if len(line) > _MAX_REQUEST_BYTES:
        raise errors.Invalid(f"the request is over the limit of {_MAX_REQUEST_BYTES} bytes")
    return line


def checked(value: bytes) -> bytes:
    """Refuse a string, which the sidecar would take for base64."""
    if not isinstance(value, bytes | bytearray | memoryview):
        raise errors.Invalid(f"a value is bytes, not {type(value).__name__}")
    return bytes(value)


def error_of(answer: Message) -> errors.Error:
    return _ERRORS.get(answer["error"], errors.Unknown)(answer["message"])


def new_deadline() -> Deadline:
    """Return that of a call which begins now. The greeting lengthens it to the sidecar's timeout."""
    return Deadline(_GREETING_SECONDS)


class Connection:
    """A socket on which the sidecar has said hello. Its first call's time runs from before that."""

    def __init__(self, path: str, deadline: Deadline | None = None) -> None:
        deadline = deadline or new_deadline()
        self._deadline: Deadline | None = deadline
        try:
            with ExitStack() as opened:
                self.socket = opened.enter_context(socket.socket(socket.AF_UNIX))
                reader = TimedReader(self.socket, self._time_left)
                self._lines = opened.enter_context(io.BufferedReader(reader, 64 << 10))
                self.socket.settimeout(_GREETING_SECONDS)
                self.socket.connect(path)
                hello = self.read()
                if hello["protocol"] != _PROTOCOL:
                    raise OSError(f"it speaks protocol {hello['protocol']}, and this library {_PROTOCOL}")
                self.revision: int = hello.get("revision", 0)
                self.timeout: float = hello["timeout_ms"] / 1000 + _SLACK_SECONDS
                opened.pop_all()
        except (OSError, KeyError) as error:
            raise errors.Refused(f"cannot reach the sidecar at {path}: {error}") from error
        deadline.seconds = self.timeout

    def wait_anew(self) -> None:
        """Give the next item of a list as long as the first."""
        self._deadline = Deadline(self.timeout)

    def wait_without_limit(self) -> None:
        self._deadline = None
        self.socket.settimeout(None)

    def _time_left(self) -> float | None:
        return self._deadline.timeout() if self._deadline else None

    def ask(self, request: Message, unanswered: type[errors.Error]) -> Message:
        """Make a call while the connection has no other, and return its first answer."""
        line = encode({"id": 1, "clock_us": clock_us(), **request})
        try:
            self.socket.settimeout(self._time_left())
            self.socket.sendall(line)
        except OSError as error:
            raise unanswered(f"the sidecar did not read the call: {error}") from error
        return self.answer(unanswered)

    def answer(self, unanswered: type[errors.Error]) -> Message:
        try:
            answer = self.read()
        except OSError as error:
            raise unanswered(f"the sidecar did not answer: {error}") from error
        if "error" in answer:
            raise error_of(answer)
        return answer

    def read(self) -> Message:
        line = self._lines.readline()
        if not line.endswith(b"\n"):
            raise ConnectionError("the sidecar has gone")
        try:
            message: Message = json.loads(line)
        except ValueError as error:
            raise ConnectionError(f"not a sidecar's message: {line[:80]!r}") from error
        return message

    def hang_up(self) -> None:
        """Wake the threads that use the socket."""
        with suppress(OSError):
            self.socket.shutdown(socket.SHUT_RDWR)

    def close(self) -> None:
        self._lines.close()
        self.socket.close()
