"""Sessions and leases.

This client takes the simple way wherever that is safe: it inherits nothing, gives back a record that
is handed to it, and treats a lease as lost when its home moves to another cell.
"""

import secrets
import socket
import threading
import time
from base64 import b64decode, b64encode
from contextlib import closing, suppress
from dataclasses import dataclass, field
from http.client import HTTPConnection

from .client import Client
from .errors import Error, Fenced, Invalid, NotFound, Refused, Unknown
from .transport import Message, call_on, stream_on

_RENEWAL_PERIOD = 0.2
_REMEMBERED_RENEWALS = 100
# The share of the TTL that a lease is believed; the rest allows for clock drift.
_BELIEVED = 31 / 32


@dataclass
class _Attachment:
    """One span of time for which a cell times the session."""

    number: int
    position: int = 0
    deadline: float = 0.0
    ended: bool = False


@dataclass(eq=False)
class Lease:
    """A session's ownership of one record, with the value that it had when granted."""

    key: str
    fence: int
    value: bytes
    version: int
    _session: "Session" = field(repr=False)
    _attachment: _Attachment = field(repr=False)
    _ended: bool = False
    _sequence: int = 0
    _writing: threading.Lock = field(default_factory=threading.Lock, repr=False)
    recalled: bool = False

    @property
    def lost(self) -> bool:
        """Whether the lease is over for good."""
        return self._ended or self._attachment.ended

    @property
    def held(self) -> bool:
        """Whether the controller may act now: not lost, not in doubt and not asked to release."""
        return not self.lost and not self.recalled and time.monotonic() < self._attachment.deadline

    def put(self, value: bytes, *, if_version: int | None = None) -> int:
        """Save a value and return the new version. After Unknown it never overtakes a later put."""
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
                self._ended = True
                raise

    def release(self) -> None:
        """Give the record up. After an error the session keeps trying."""
        self._ended = True
        with self._session._changed:
            if self._session._leases.get(self.key) is self:
                del self._session._leases[self.key]
        self._session._insist("Release", key=self.key, fence=self.fence, to_pool=self.recalled)

    def __enter__(self) -> "Lease":
        return self

    def __exit__(self, *_: object) -> None:
        self.release()


@dataclass
class _Claim:
    """An acquire that has not returned."""

    key: str
    lease: Lease | None = None
    disturbed: bool = False


class Session:
    """A running controller. Two threads renew it and read its events until it is closed."""

    def __init__(self, client: Client, name: str, *, ttl: float = 1.7, pool: str = "") -> None:
        self._transport = client.transport
        self._ttl = ttl
        self._token = secrets.token_hex(16)
        self._description: Message = {"name": name, "ttl_ms": round(ttl * 1000), "pool": pool}
        self._closed = threading.Event()
        self._stream: HTTPConnection | None = None
        self._changed = threading.Condition()
        self._attachments: dict[str, _Attachment] = {}
        self._leases: dict[str, Lease] = {}
        self._claims: dict[int, _Claim] = {}
        self._open()
        for loop in self._renew, self._read_events:
            threading.Thread(target=loop, daemon=True).start()

    def acquire(self, key: str, *, wait: bool = False) -> Lease:
        """Take a record's lease, or raise Held. With wait, queue for it without a time limit.

        After an error the caller is not the owner and will not become it.
        """
        while True:
            request_id, claim = secrets.randbits(63) | 1, _Claim(key)
            with self._changed:
                self._claims[request_id] = claim
            undo = True
            try:
                if lease := self._attempt(request_id, claim, wait):
                    undo = False
                    return lease
            except Error as error:
                undo = isinstance(error, Unknown) or claim.lease is not None
                raise
            finally:
                with self._changed:
                    del self._claims[request_id]
                if undo:
                    self._undo_later("Cancel", key=key, request_id=request_id)
            time.sleep(_RENEWAL_PERIOD)

    def close(self) -> None:
        """End every lease, and pass each record to its queue or pool."""
        with self._changed:
            self._closed.set()
            for attachment in self._attachments.values():
                attachment.ended = True
            if self._stream and self._stream.sock:
                with suppress(OSError):
                    self._stream.sock.shutdown(socket.SHUT_RDWR)
            self._changed.notify_all()
        self._call("CloseSession")

    def __enter__(self) -> "Session":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _attempt(self, request_id: int, claim: _Claim, wait: bool) -> Lease | None:
        """Return the lease once it is held, or None if the request must be made again."""
        if self._closed.is_set():
            raise Refused("the session is closed")
        sent = time.monotonic()
        answer = self._call("Acquire", key=claim.key, queue=wait, request_id=request_id)
        with self._changed:
            attachment = self._attachment(answer["cursor"])
            if attachment is None:
                return None
            if answer["fresh"]:
                self._extend(attachment, sent)
            if "grant" in answer and not claim.lease:
                claim.lease = self._lease(answer["grant"], attachment)

            def held() -> Lease | None:
                return claim.lease if claim.lease and claim.lease.held and not claim.disturbed else None

            def decided() -> bool:
                return bool(held()) or claim.disturbed or attachment.ended

            if not self._changed.wait_for(
                decided, None if wait else sent + self._transport.timeout - time.monotonic()
            ):
                raise Refused("the cell confirms no renewal")
            return held()

    def _call(self, method: str, **request: object) -> Message:
        return self._transport.call(f"Ownership/{method}", {"session": self._token, **request})

    def _insist(self, method: str, **request: object) -> None:
        try:
            with suppress(Fenced, NotFound):
                self._call(method, **request)
        except (Refused, Unknown):
            self._undo_later(method, **request)
            raise

    def _undo_later(self, method: str, **request: object) -> None:
        """Repeat a release or cancel until the cell has taken it."""

        def repeat() -> None:
            while not self._closed.is_set():
                with suppress(Refused, Unknown):
                    with suppress(Fenced, NotFound, Invalid):
                        self._call(method, **request)
                    return
                self._closed.wait(_RENEWAL_PERIOD)

        threading.Thread(target=repeat, daemon=True).start()

    def _open(self) -> None:
        with self._changed:
            cursors = [
                {"cell": cell, "attachment": attachment.number, "position": attachment.position}
                for cell, attachment in self._attachments.items()
                if not attachment.ended
            ]
        self._description["site"] = self._call("OpenSession", cursors=cursors, **self._description)["site"]

    def _attachment(self, cursor: Message) -> _Attachment | None:
        """Return the attachment that a message names, or None if it has ended."""
        number, known = int(cursor["attachment"]), self._attachments.get(cursor["cell"])
        if known is None or known.number < number:
            if known:
                known.ended = True
            known = self._attachments[cursor["cell"]] = _Attachment(number)
        return known if known.number == number and not known.ended and not self._closed.is_set() else None

    def _extend(self, attachment: _Attachment, sent: float) -> None:
        attachment.deadline = max(attachment.deadline, sent + self._ttl * _BELIEVED)

    def _lease(self, grant: Message, attachment: _Attachment) -> Lease:
        value = b64decode(grant["value"])
        lease = Lease(grant["key"], int(grant["fence"]), value, int(grant["version"]), self, attachment)
        self._leases[lease.key] = lease
        return lease

    def _renew(self) -> None:
        sent: dict[int, float] = {}
        sequence = 0
        while not self._closed.is_set():
            with suppress(Error), closing(self._transport.connect(self._ttl / 2)) as connection:
                while not self._closed.is_set():
                    sequence += 1
                    sent[sequence] = time.monotonic()
                    sent.pop(sequence - _REMEMBERED_RENEWALS, None)
                    request = {"session": self._token, "sequence": sequence}
                    self._confirm(call_on(connection, "Ownership/Renew", request)["confirmations"], sent)
                    self._closed.wait(sent[sequence] + _RENEWAL_PERIOD - time.monotonic())
            self._closed.wait(_RENEWAL_PERIOD)

    def _confirm(self, confirmations: list[Message], sent: dict[int, float]) -> None:
        with self._changed:
            for confirmation in confirmations:
                attachment = self._attachment(confirmation)
                if attachment is None:
                    continue
                attachment.ended = confirmation["ended"]
                when = sent.get(int(confirmation["sequence"]))
                if when is not None and int(confirmation["barrier"]) <= attachment.position:
                    self._extend(attachment, when)
            self._changed.notify_all()

    def _read_events(self) -> None:
        while not self._closed.is_set():
            with suppress(Error), closing(self._transport.connect()) as connection:
                connection.sock.settimeout(None)
                connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
                self._stream = connection
                for page in stream_on(connection, "Ownership/Events", {"session": self._token}):
                    self._apply(page)
            while not self._closed.wait(_RENEWAL_PERIOD / 2):
                with suppress(Error):
                    self._open()
                    break

    def _apply(self, page: Message) -> None:
        with self._changed:
            if attachment := self._attachment(page["cursor"]):
                if int(page.get("after", attachment.position)) != attachment.position:
                    raise Refused("the stream skips or repeats events")
                for event in page["events"]:
                    if event["kind"] == "MOVING":
                        self._home_moving(event["home"] + "/")
                    elif "grant" in event:
                        self._grant_changed(event["grant"], event["kind"] == "REVOKED", attachment)
                attachment.position = max(attachment.position, int(page["cursor"]["position"]))
            self._changed.notify_all()

    def _home_moving(self, prefix: str) -> None:
        for claim in self._claims.values():
            claim.disturbed |= claim.key.startswith(prefix)
        for key in [key for key in self._leases if key.startswith(prefix)]:
            lease = self._leases.pop(key)
            lease._ended = True
            self._undo_later("Release", key=key, fence=lease.fence, to_pool=True)

    def _grant_changed(self, grant: Message, revoked: bool, attachment: _Attachment) -> None:
        key, fence = grant["key"], int(grant["fence"])
        lease, claim = self._leases.get(key), self._claims.get(int(grant["request_id"]))
        if revoked or grant["recalled"]:
            # The event may have overtaken the answer to the acquire.
            for pending in self._claims.values():
                pending.disturbed |= pending.key == key and (
                    not pending.lease or pending.lease.fence == fence
                )
        if lease and lease.fence == fence:
            lease._ended |= revoked
            lease.recalled |= grant["recalled"]
        elif not revoked and claim and not claim.lease:
            claim.lease = self._lease(grant, attachment)
        elif not revoked:
            self._undo_later("Release", key=key, fence=fence, to_pool=True)
