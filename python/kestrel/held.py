"""Tells `kestrel hold` of its program's writes, in the form of internal/shared/heldwrites."""

import os
import socket
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from .errors import Error, Refused, Unknown

# The most that a holder who does not read may delay a write.
_NOTICE_SECONDS = 0.02


@contextmanager
def told(key: str, fence: int, size: int) -> Iterator[None]:
    """Surround a write. If its cell does not answer, hold checks the way there through the node."""

    def tell(event: str) -> None:
        name, _, secret = os.environ.get("KESTREL_HOLDER", "").partition(" ")
        if not name.startswith("@"):
            return
        with suppress(OSError, UnicodeError), socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as holder:
            holder.settimeout(_NOTICE_SECONDS)
            holder.sendto(f"{size} {secret} {event} {key} {fence}\n".encode(), "\0" + name[1:])

    # This client stays at its node when hold moves to another.
    tell("sent-fixed")
    try:
        yield
    except Error as error:
        # A node that is cut off answers too, but not with the cell's word.
        if type(error) not in (Refused, Unknown):
            tell("answered")
        raise
    tell("answered")
