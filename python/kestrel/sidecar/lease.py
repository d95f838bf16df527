"""A session's ownership of one record."""

import queue
import threading
from base64 import b64decode
from concurrent.futures import Future
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from typing import TYPE_CHECKING, Literal

from ..aliases import Aliases, alias_terms
from ..errors import Fenced
from ..expiry import Expiry, expiry_terms
from .call import Call
from .wire import Message, checked

if TYPE_CHECKING:
    from .session import Session

EventKind = Literal["granted", "doubt", "resumed", "recalled", "released", "lost"]


@dataclass(frozen=True)
class Event:
    """A change to a lease. The first is "granted", and the last "released" or "lost"."""

    kind: EventKind
    lease: "Lease"


@dataclass(frozen=True)
class Mutation:
    """One record's part of a batch. A value of None deletes the record."""

    lease: "Lease"
    value: bytes | None
    if_version: int | None = None
    expiry: Expiry | None = None
    aliases: Aliases | None = None


class Lease:
    """One record under one fence. value and version are those of the grant or the last saved write."""

    def __init__(self, session: "Session", grant: Message, value: bytes | None = None) -> None:
        self.key: str = grant["key"]
        self.fence: int = grant["fence"]
        self.value = b64decode(grant["value"]) if value is None else value
        self.version: int = grant["version"]
        # The record's, as they were granted or as the last saved change has left them.
        self.aliases: list[str] = grant.get("aliases", [])
        self._aliased_version = self.version
        self.bundle: str = grant["bundle"]
        # Whether the record was inherited or handed over, rather than acquired.
        self.pushed: bool = grant["pushed"]
        # If the record is a reservation, its host's ID and its amounts.
        self.reserved: tuple[str, dict[str, int]] | None = None
        if reserved := grant.get("reserved"):
            self.reserved = reserved["host"], reserved["amounts"]
        self.recalled = False
        self._session = session
        self._beliefs = session._beliefs
        self._name: Message = {"key": self.key, "fence": self.fence}
        # What a handoff takes: the bundle, or else only this lease.
        self._lot: object = (self.key.partition("/")[0], self.bundle) if self.bundle else self

        # The lock of the session's beliefs guards the rest.
        self._ended = False
        # Whether the program has held it or been told of its recall, and whether a call gave up first.
        self._taken = self._unwanted = False
        # The sidecar's last word, and what the program was last told.
        self._unconfirmed: bool = grant["doubt"]
        self._doubted = False
        # Each is given False whenever the lease stops being held.
        self._sleepers: set[queue.SimpleQueue[bool]] = set()
        # The thread in which work runs, and whether that has started since the last interruption.
        self._working: threading.Thread | None = None
        self._worked = False
        # Whether notify has had the recall, which the sidecar has yet to hear.
        self._recall_seen = False
        self._writes: set[Future[int]] = set()

    @property
    def held(self) -> bool:
        """Whether the controller may act now. It reads the clock, so it is right straight after a pause."""
        return self._beliefs.holds(self)

    @property
    def lost(self) -> bool:
        """Whether the lease is over for good."""
        return self._ended or self._beliefs.forked

    @property
    def mates(self) -> list["Lease"]:
        """The rest of the bundle, in key order. All are there before the first event or work."""
        return self._beliefs.mates(self)

    def sleep(self, seconds: float | None = None) -> bool:
        """Wait for so long, and return True. Return False as soon as the lease is not held."""
        return self._beliefs.sleep(self, seconds)

    def put(
        self,
        value: bytes,
        *,
        if_version: int | None = None,
        expiry: Expiry | None = None,
        aliases: Aliases | None = None,
    ) -> int:
        """Save a value, and return the new version. A lease's writes apply in order, each at most once."""
        return int(self._session._make(self._put(value, if_version, expiry, aliases)))

    def put_async(
        self,
        value: bytes,
        *,
        if_version: int | None = None,
        expiry: Expiry | None = None,
        aliases: Aliases | None = None,
    ) -> Future[int]:
        """Like put, but return at once. The future's callbacks must not block, and it cannot be cancelled."""
        call = self._put(value, if_version, expiry, aliases)
        self._session._start(call)
        return call.future

    def _put(
        self, value: bytes, if_version: int | None, expiry: Expiry | None, aliases: Aliases | None
    ) -> Call:
        value = checked(value)
        request = {
            "call": "put",
            **self._name,
            "value": value,
            "if_version": if_version,
            **expiry_terms(expiry),
            **alias_terms(aliases),
        }
        call = Call(request, lambda result: self._saved(value, result))
        call.prepare = partial(self._writes.add, call.future)
        call.future.add_done_callback(self._writes.discard)
        return call

    def _saved(self, value: bytes, result: int | Message) -> int:
        version: int = result if isinstance(result, int) else result["version"]
        if not isinstance(result, int) and version > self._aliased_version:
            self.aliases, self._aliased_version = result["aliases"], version
        if version > self.version:
            self.value, self.version = value, version
        return version

    def delete(self, *, if_version: int | None = None) -> None:
        """Remove the record and end the lease. If that is refused, the lease goes on."""
        self._session.write(Mutation(self, None, if_version))

    def release(self) -> None:
        """Free this one record for the next in its queue. After Unknown the sidecar keeps trying."""
        if not self.lost:
            with suppress(Fenced):
                self._session._call({"call": "release", **self._name}, leaving=[self])

    def handoff(self, to: str) -> None:
        """Grant the record and its bundle to a running "name@site". If that is refused, the leases go on."""
        self._session._call({"call": "handoff", **self._name, "to": to}, leaving=[self._lot])

    def prepare_handoff(self, to: str) -> None:
        """Connect a far controller to the record's cell, which shortens a handoff in the next 5 s."""
        self._session._call({"call": "prepare_handoff", **self._name, "to": to})

    def __enter__(self) -> "Lease":
        return self

    def __exit__(self, *_: object) -> None:
        self.release()

    def __repr__(self) -> str:
        return f"Lease(key={self.key!r}, fence={self.fence})"
