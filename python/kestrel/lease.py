"""A session's ownership of one record."""

import secrets
import threading
import time
from base64 import b64encode
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from typing import TYPE_CHECKING

from .aliases import Aliases, alias_terms
from .clock import now
from .deadline import Deadline
from .errors import Error, Fenced, NotFound, Refused, Unknown, VersionMismatch
from .expiry import Expiry, expiry_terms
from .transport import Message, away, cut_short

if TYPE_CHECKING:
    from .session import Session

_WRITE_ATTEMPTS = 5
_REWRITE_SECONDS = 0.1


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
    _writing: "threading.RLock" = field(default_factory=threading.RLock, repr=False)
    recalled: bool = False
    # The rest of a bundle that came with this lease. Releasing it releases them.
    mates: list["Lease"] = field(default_factory=list, repr=False)
    _bundle: str = ""
    # The home's epoch in the newest grant, whose cell keeps the lease alive.
    _epoch: int = 0
    # The deadline that the lease had when it left its last attachment.
    _kept: float = 0.0
    # The record's, as they were granted or as the last put that changed them has left them.
    aliases: list[str] = field(default_factory=list)

    @property
    def lost(self) -> bool:
        """Whether the lease is over for good."""
        if self._session._forked:
            return True
        with self._session._lock:
            return self._ended or self._attachment.ended or self._session._closed.is_set()

    @property
    def held(self) -> bool:
        """Whether the controller may act now: not lost, not in doubt and not asked to release."""
        if self._session._forked:
            return False
        # Without the lock this could read the deadline of an attachment that the lease has just left.
        with self._session._lock:
            return not self.lost and not self.recalled and now() < self._deadline

    @property
    def _deadline(self) -> float:
        return max(self._kept, self._attachment.deadline)

    def _join(self, attachment: Attachment) -> None:
        """Keep the deadline so far, and let only this attachment extend or end the lease from now on."""
        self._kept, self._attachment = self._deadline, attachment

    def put(
        self,
        value: bytes,
        *,
        if_version: int | None = None,
        expiry: Expiry | None = None,
        aliases: Aliases | None = None,
    ) -> int:
        """Save a value and return the new version. After Unknown it never overtakes a later put."""
        self._session._refuse_if_forked()
        deadline = self._session._transport.deadline()
        try:
            if not self._writing.acquire(timeout=deadline.left()):
                raise Refused("the lease's earlier writes have not finished")
            self._sequence += 1
            mutation = {
                "key": self.key,
                "fence": self.fence,
                "value": b64encode(value).decode(),
                "expected_version": if_version,
                "sequence": self._sequence,
                **expiry_terms(expiry),
                **alias_terms(aliases),
            }
            answer = self._write(mutation, deadline)
            if aliases is not None:
                self.aliases = answer["alias_lists"][0]["aliases"]
            return int(answer["versions"][0])
        except Fenced:
            with self._session._lock:
                self._session._drop(self)
            raise
        finally:
            # Only the lock knows whether a signal's handler raised before it was taken, or just after.
            with suppress(RuntimeError):
                self._writing.release()

    def _write(self, mutation: Message, deadline: Deadline) -> Message:
        """Send a write again if its connection is closed, or while its node restarts and the lease lasts.

        Once an attempt may have applied, only the cell's own word can refuse it.
        """
        request_id, open_attempts = secrets.randbits(63) | 1, 0
        while True:
            try:
                return self._session._call(
                    "Batch",
                    deadline=deadline,
                    mutations=[mutation],
                    request_id=request_id,
                    retry=open_attempts > 0,
                )
            except (Fenced, NotFound, VersionMismatch):
                raise
            except Error as error:
                earlier = open_attempts
                open_attempts += isinstance(error, Unknown)
                lasts = not self.lost and now() < self._deadline
                passing = cut_short(error) and open_attempts < _WRITE_ATTEMPTS or away(error) and lasts
                if passing and deadline.left() > _REWRITE_SECONDS:
                    time.sleep(0 if open_attempts and not earlier else _REWRITE_SECONDS)
                elif earlier:
                    raise Unknown(f"an attempt may have applied; then {error}") from error
                else:
                    raise

    def release(self) -> None:
        """Give the record up. With mates, all pass to their pool. After Unknown the session keeps trying."""
        self._release(self._session._transport.deadline())

    def _release(self, deadline: Deadline) -> None:
        session = self._session
        if session._forked:
            return
        with session._lock:
            # An ended lease may be on its way back with its bundle, which a second release could split.
            leases = [lease for lease in (self, *self.mates) if not lease._ended]
            fences = {lease.key: lease.fence for lease in leases}
            for lease in leases:
                session._drop(lease)
            # A release that overtook the close would take the record out of its pool.
            goes_with_close = fences and session._closed.is_set()
            if not goes_with_close:
                session._owe(fences)
        if goes_with_close:
            session._await_close(deadline)
            return
        release = partial(session._release, fences, self.recalled or leases != [self])
        try:
            release(deadline=deadline)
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
