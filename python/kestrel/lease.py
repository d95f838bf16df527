"""A session's ownership of one record."""

import threading
import time
from base64 import b64encode
from dataclasses import dataclass, field
from functools import partial
from typing import TYPE_CHECKING

from .errors import Error, Fenced, Unknown
from .transport import Message

if TYPE_CHECKING:
    from .session import Session


@dataclass
class Attachment:
    """One span of time for which a cell times the session."""

    number: int
    position: int = 0
    deadline: float = 0.0
    ended: bool = False
    # The grants of a bundle whose rest has yet to come.
    lot: list[Message] = field(default_factory=list)


@dataclass(eq=False)
class Lease:
    """A session's ownership of one record, with the value that it had when granted."""

    key: str
    fence: int
    value: bytes
    version: int
    _session: "Session" = field(repr=False)
    _attachment: Attachment = field(repr=False)
    _ended: bool = False
    _sequence: int = 0
    _writing: threading.Lock = field(default_factory=threading.Lock, repr=False)
    recalled: bool = False
    # The rest of a bundle that came with this lease. Releasing it releases them.
    mates: list["Lease"] = field(default_factory=list, repr=False)
    _bundle: str = ""
    # The home's epoch in the newest grant, whose cell keeps the lease alive.
    _epoch: int = 0
    # The deadline that the lease had when it left its last attachment.
    _kept: float = 0.0

    @property
    def lost(self) -> bool:
        """Whether the lease is over for good."""
        if self._session._forked:
            return True
        with self._session._changed:
            return self._ended or self._attachment.ended or self._session._closed.is_set()

    @property
    def held(self) -> bool:
        """Whether the controller may act now: not lost, not in doubt and not asked to release."""
        if self._session._forked:
            return False
        # Without the lock this could read the deadline of an attachment that the lease has just left.
        with self._session._changed:
            return not self.lost and not self.recalled and time.monotonic() < self._deadline

    @property
    def _deadline(self) -> float:
        return max(self._kept, self._attachment.deadline)

    def _join(self, attachment: Attachment) -> None:
        """Keep the deadline so far, and let only this attachment extend or end the lease from now on."""
        self._kept, self._attachment = self._deadline, attachment

    def put(self, value: bytes, *, if_version: int | None = None) -> int:
        """Save a value and return the new version. After Unknown it never overtakes a later put."""
        self._session._refuse_if_forked()
        with self._writing:
            self._sequence += 1
            mutation = {
                "key": self.key,
                "fence": self.fence,
                "value": b64encode(value).decode(),
                "expected_version": if_version,
                "sequence": self._sequence,
            }
            try:
                return int(self._session._call("Batch", mutations=[mutation])["versions"][0])
            except Fenced:
                with self._session._changed:
                    self._session._drop(self)
                raise

    def release(self) -> None:
        """Give the record up. With mates, all pass to their pool. After Unknown the session keeps trying."""
        session = self._session
        if session._forked:
            return
        with session._changed:
            # An ended lease may be on its way back with its bundle, which a second release could split.
            leases = [lease for lease in (self, *self.mates) if not lease._ended]
            fences = {lease.key: lease.fence for lease in leases}
            for lease in leases:
                session._drop(lease)
            session._owe(fences)
        release = partial(session._release, fences, self.recalled or leases != [self])
        try:
            release()
        except Error as error:
            session._undoer.later(fences, release)
            raise Unknown(f"the release of {self.key!r} goes on: {error}") from error
        except BaseException:
            session._undoer.later(fences, release)
            raise
        session._undoer.end(fences)

    def __enter__(self) -> "Lease":
        return self

    def __exit__(self, *_: object) -> None:
        self.release()
