"""Sessions and leases.

This client takes the simple way wherever that is safe: it inherits nothing, gives back a record that
is handed to it, and treats a lease as lost when its home moves to another cell.
"""

import os
import secrets
import socket
import threading
import time
from base64 import b64decode, b64encode
from collections import Counter
from collections.abc import Callable, Mapping
from contextlib import closing, suppress
from dataclasses import dataclass, field
from http.client import HTTPConnection

from .client import Client
from .errors import Error, Fenced, Held, Invalid, NotFound, Refused, Unknown
from .lease import Attachment, Lease
from .transport import SILENCE_SECONDS, Message, call_on, stream_on

_RETRY_SECONDS = 0.2
_REMEMBERED_RENEWALS = 100
# A node's wish may stretch a renewal period by this much, or shorten it to no less than this.
_STRETCH_SECONDS = 0.003
_SHORTEST_SECONDS = 0.02
# The share of the TTL that a lease is believed; the rest allows for clock drift.
_BELIEVED = 31 / 32


@dataclass
class _Claim:
    """An acquire that has not returned."""

    key: str
    terms: Message
    lease: Lease | None = None
    mates: list[Lease] = field(default_factory=list)
    accepted: bool = False
    disturbed: bool = False
    # Whether the session has given up a grant of the key meanwhile, which the request may have run into.
    crossed: bool = False

    @property
    def firm(self) -> bool:
        """Whether a lease that is recalled at once is the outcome, since asking again would not help."""
        return "create" in self.terms or "recall" in self.terms

    @property
    def leases(self) -> list[Lease]:
        return [self.lease, *self.mates] if self.lease else self.mates


class Session:
    """A running controller. Two threads renew it and read its events until it is closed.

    The ttl is how many seconds it may be silent before it loses its leases. The default is 1.6.

    It belongs to the process that opened it. In a forked child its leases are lost, its requests are
    refused, and closing or releasing does nothing.
    """

    def __init__(self, client: Client, name: str, *, ttl: float | None = None, pool: str = "") -> None:
        self._process = os.getpid()
        self._transport = client.transport
        self._token = secrets.token_hex(16)
        self._description: Message = {"name": name, "ttl_ms": round((ttl or 0) * 1000), "pool": pool}
        self._closed = threading.Event()
        self._stream: HTTPConnection | None = None
        self._changed = threading.Condition()
        self._attachments: dict[str, Attachment] = {}
        self._leases: dict[str, Lease] = {}
        self._claims: dict[int, _Claim] = {}
        # For each key, how many releases and cancels the cell has yet to take.
        self._undoing: Counter[str] = Counter()
        opened = self._call("OpenSession", **self._description)
        self._description |= {"site": opened["site"], "ttl_ms": opened["ttl_ms"]}
        self._ttl: float = opened["ttl_ms"] / 1000
        self._renewal_period: float = opened["renewal_period_ms"] / 1000
        for loop in self._renew, self._read_events:
            threading.Thread(target=loop, daemon=True).start()

    def acquire(self, key: str, *, wait: bool = False, if_exists: bool = False) -> Lease:
        """Take a record's lease, or raise Held. With wait, queue for it without a time limit.

        With if_exists, raise NotFound rather than create the record. Held is also raised while this
        session has a lease of the record that is not lost. After any other error the caller is not the
        owner and will not become it.
        """
        return self._acquire(key, {"queue": wait, "if_exists": if_exists})

    def create(self, key: str, value: bytes) -> Lease:
        """Make a record with a value and take its lease, or raise Exists. After Unknown it may exist."""
        return self._acquire(key, {"create": {"value": b64encode(value).decode()}})

    def create_bundle(self, label: str, values: Mapping[str, bytes]) -> Lease:
        """Create records of one home that move as one, all or none. The rest are the first one's mates."""
        if not label or not values:
            raise Invalid("a bundle needs a label and at least one record")
        first, *mates = ({"key": key, "value": b64encode(value).decode()} for key, value in values.items())
        return self._acquire(
            first["key"], {"bundle": label, "create": {"value": first["value"], "mates": mates}}
        )

    def request(self, key: str) -> Lease:
        """Take an existing record over with its bundle, without a time limit.

        An owner in this session's pool has it recalled. With any other, Held is raised.
        """
        return self._acquire(key, {"queue": True, "if_exists": True, "recall": True})

    @property
    def _forked(self) -> bool:
        """Whether this is a child's copy, which no thread keeps true and whose locks may be taken for good."""
        return os.getpid() != self._process

    def _refuse_if_forked(self) -> None:
        if self._forked:
            raise Refused("the session belongs to the process that opened it; open another after a fork")

    def _acquire(self, key: str, terms: Message) -> Lease:
        self._refuse_if_forked()
        wait = terms.get("queue", False)
        deadline = None if wait else time.monotonic() + self._transport.timeout
        while True:
            request_id, claim = secrets.randbits(63) | 1, _Claim(key, terms)
            with self._changed:
                self._await_turn(key, deadline)
                self._claims[request_id] = claim
            undo = True
            try:
                if lease := self._attempt(request_id, claim, deadline):
                    undo = False
                    return lease
                if "create" in terms:
                    raise Unknown(f"{key!r} may have been created, but its lease has ended")
            except Error as error:
                undo = isinstance(error, Unknown) or bool(claim.leases) or claim.accepted
                if "create" in terms and claim.accepted and not isinstance(error, Unknown):
                    raise Unknown(f"{key!r} was created, but {error}") from error
                if not isinstance(error, Held):
                    raise
                if (own := self._leases.get(key)) and own is not claim.lease and not own.lost:
                    raise
                # A queue refuses only the owner, so the cell still counts a lease that is over here.
                if (not wait or claim.firm) and not claim.crossed:
                    raise
            finally:
                with self._changed:
                    del self._claims[request_id]
                    if undo:
                        for granted in claim.leases:
                            self._drop(granted)
                        self._undo_later("Cancel", key, request_id=request_id)
            time.sleep(_RETRY_SECONDS)

    def close(self) -> None:
        """End every lease, and pass each record to its queue or pool."""
        if self._forked:
            return
        with self._changed:
            self._closed.set()
            for attachment in self._attachments.values():
                attachment.ended = True
            if self._stream and (stream := self._stream.sock):
                with suppress(OSError):
                    stream.shutdown(socket.SHUT_RDWR)
            self._changed.notify_all()
        self._call("CloseSession")

    def __enter__(self) -> "Session":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _await_turn(self, key: str, deadline: float | None) -> None:
        """Wait until the session has given a key back, so that the next request does not run into it."""
        timely = self._wait_for(lambda: key not in self._undoing or self._closed.is_set(), deadline)
        if self._closed.is_set():
            raise Refused("the session is closed")
        if not timely or (deadline is not None and time.monotonic() > deadline):
            raise Refused(f"an earlier request of this session for {key!r} is not settled")

    def _wait_for(self, condition: Callable[[], bool], deadline: float | None) -> bool:
        return self._changed.wait_for(condition, None if deadline is None else deadline - time.monotonic())

    def _attempt(self, request_id: int, claim: _Claim, deadline: float | None) -> Lease | None:
        """Return the lease once it is held, or None if the request must be made again."""
        sent = time.monotonic()
        answer = self._call("Acquire", key=claim.key, request_id=request_id, **claim.terms)
        with self._changed:
            claim.accepted = True
            attachment = self._attachment(answer["cursor"])
            if attachment is None:
                return None
            if answer["fresh"]:
                self._extend(attachment, sent)
            if "grant" in answer and not claim.lease:
                claim.lease = self._lease(answer["grant"], attachment)

            def held() -> Lease | None:
                if not claim.lease or claim.disturbed or attachment.partial:
                    return None
                if any(lease.lost or lease.recalled and not claim.firm for lease in claim.leases):
                    return None
                claim.lease.mates = claim.mates
                return claim.lease if time.monotonic() < attachment.deadline else None

            def decided() -> bool:
                lost = any(lease.lost for lease in claim.leases)
                return bool(held()) or lost or claim.disturbed or attachment.ended

            if not self._wait_for(decided, deadline):
                raise Refused("the cell confirms no renewal")
            return held()

    def _call(self, method: str, **request: object) -> Message:
        return self._transport.call(f"Ownership/{method}", {"session": self._token, **request})

    def _insist(self, method: str, key: str, **request: object) -> bool:
        """Return whether the lease was still there to end."""
        try:
            self._call(method, key=key, **request)
            return True
        except (Fenced, NotFound):
            return False
        except (Refused, Unknown):
            self._undo_later(method, key, **request)
            raise

    def _undo_later(self, method: str, key: str, **request: object) -> None:
        """Repeat a release or cancel until the cell has taken it."""

        def repeat() -> None:
            while not self._closed.is_set():
                with suppress(Error):
                    with suppress(Fenced, NotFound, Invalid):
                        self._call(method, key=key, **request)
                    break
                self._closed.wait(_RETRY_SECONDS)
            self._end_undo(key)

        self._begin_undo(key)
        threading.Thread(target=repeat, daemon=True).start()

    def _begin_undo(self, key: str) -> None:
        with self._changed:
            self._undoing[key] += 1
            for claim in self._claims.values():
                claim.crossed |= claim.key == key

    def _end_undo(self, key: str) -> None:
        with self._changed:
            self._undoing[key] -= 1
            if not self._undoing[key]:
                del self._undoing[key]
                self._changed.notify_all()

    def _reopen(self, connection: HTTPConnection) -> None:
        with self._changed:
            cursors = [
                {"cell": cell, "attachment": attachment.number, "position": attachment.position}
                for cell, attachment in self._attachments.items()
                if not attachment.ended
            ]
        request = {"session": self._token, "cursors": cursors, **self._description}
        call_on(connection, "Ownership/OpenSession", request)

    def _attachment(self, cursor: Message) -> Attachment | None:
        """Return the attachment that a message names, or None if it has ended."""
        number, known = int(cursor["attachment"]), self._attachments.get(cursor["cell"])
        if known is None or known.number < number:
            if known:
                known.ended = True
            known = self._attachments[cursor["cell"]] = Attachment(number)
        return known if known.number == number and not known.ended and not self._closed.is_set() else None

    def _extend(self, attachment: Attachment, sent: float) -> None:
        attachment.deadline = max(attachment.deadline, sent + self._ttl * _BELIEVED)

    def _lease(self, grant: Message, attachment: Attachment) -> Lease:
        value = b64decode(grant["value"])
        lease = Lease(grant["key"], int(grant["fence"]), value, int(grant["version"]), self, attachment)
        lease.recalled = grant["recalled"]
        known = self._leases.get(lease.key)
        if known and known.fence > lease.fence:
            lease._ended = True
            return lease
        # A grant proves that every earlier one has ended, though that news may be late or never come.
        if known:
            self._drop(known)
        self._leases[lease.key] = lease
        return lease

    def _drop(self, lease: Lease) -> None:
        """End a lease. No other way leads out of the table, where alone the events could find it."""
        lease._ended = True
        if self._leases.get(lease.key) is lease:
            del self._leases[lease.key]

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
                    answer = call_on(connection, "Ownership/Renew", request)
                    self._confirm(answer["confirmations"], sent)
                    age = time.monotonic() - sent[sequence]
                    self._closed.wait(self._pause(age, answer.get("next_renewal_us", 0) / 1e6))
            self._closed.wait(self._renewal_period)

    def _pause(self, age: float, wished: float) -> float:
        """Return how long the next renewal waits, given the age of the last and the node's wish."""
        if not wished:
            return self._renewal_period - age
        if age + wished < _SHORTEST_SECONDS:
            wished += self._renewal_period
        return min(wished, self._renewal_period + _STRETCH_SECONDS - age)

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
        broken = False
        while not self._closed.is_set():
            with suppress(Error), closing(self._transport.connect(SILENCE_SECONDS)) as connection:
                with self._changed:
                    if self._closed.is_set():
                        return
                    self._stream = connection
                if broken:
                    self._reopen(connection)
                for page in stream_on(connection, "Ownership/Events", {"session": self._token}):
                    self._apply(page)
            broken = True
            self._closed.wait(_RETRY_SECONDS / 2)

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
                last = page["events"][-1] if page["events"] else {}
                attachment.partial = last.get("grant", {}).get("bundle_follows", False)
                attachment.position = max(attachment.position, int(page["cursor"]["position"]))
            self._changed.notify_all()

    def _home_moving(self, prefix: str) -> None:
        for claim in self._claims.values():
            claim.disturbed |= claim.key.startswith(prefix)
        for lease in [lease for lease in self._leases.values() if lease.key.startswith(prefix)]:
            self._drop(lease)
            self._undo_later("Release", lease.key, fence=lease.fence, to_pool=True)

    def _grant_changed(self, grant: Message, revoked: bool, attachment: Attachment) -> None:
        key, fence = grant["key"], int(grant["fence"])
        lease, claim = self._leases.get(key), self._claims.get(int(grant["request_id"]))
        if lease and lease.fence < fence:
            self._drop(lease)
        known = lease is not None and lease.fence == fence
        handed = not known and not int(grant["request_id"])
        if revoked or grant["recalled"] or handed:
            # The event may have overtaken the answer to the acquire, or have used up its place in the queue.
            for pending in self._claims.values():
                if revoked or not (pending is claim and pending.firm):
                    pending.disturbed |= pending.key == key and (
                        not pending.lease or pending.lease.fence == fence
                    )
        if lease and known:
            lease.recalled |= grant["recalled"]
            if revoked:
                self._drop(lease)
        elif not revoked and claim and claim.key != key:
            claim.mates.append(self._lease(grant, attachment))
        elif not revoked and claim and not claim.lease:
            claim.lease = self._lease(grant, attachment)
        elif not revoked:
            self._undo_later("Release", key, fence=fence, to_pool=True)
