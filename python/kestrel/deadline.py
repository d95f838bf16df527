"""One deadline for all the steps of a call."""

import io
import socket
from collections.abc import Callable
from typing import TYPE_CHECKING

from .clock import now

if TYPE_CHECKING:
    from _typeshed import WriteableBuffer


class Deadline:
    """The moment so many seconds after it was made."""

    def __init__(self, seconds: float) -> None:
        self._made, self.seconds = now(), seconds

    def left(self) -> float:
        return max(self._made + self.seconds - now(), 0.0)

    def timeout(self) -> float:
        """Return what is left for a socket's next step, or raise as that would."""
        if not (left := self.left()):
            raise TimeoutError("timed out")
        return left


class TimedReader(io.RawIOBase):
    """Asks for a timeout before each read, since a socket's own begins anew with each piece that comes."""

    def __init__(self, source: socket.socket, timeout: Callable[[], float | None]) -> None:
        self._socket, self._timeout = source, timeout
        self._file = source.makefile("rb", buffering=0)

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: "WriteableBuffer") -> int | None:
        if (timeout := self._timeout()) != self._socket.gettimeout():
            self._socket.settimeout(timeout)
        return self._file.readinto(buffer)

    def close(self) -> None:
        self._file.close()
        super().close()
