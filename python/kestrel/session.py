"""Sessions and leases.

This client takes the simple way wherever that is safe: it inherits nothing, and gives back a record
that is handed to it.
"""

import math
import os
import secrets
import socket
import threading
import time
from base64 import b64decode, b64encode
from collections.abc import Callable, Iterable, Mapping
from contextlib import closing, suppress
from functools import partial

from . import threads
from .aliases import Aliases, alias_terms
from .claim import Claim
from .client import Client
from .clock import now
from .connection import Connection
from .deadline import Deadline
from .errors import Error, Fenced, Held, Invalid, NotFound, Refused, Unknown
from .expiry import Expiry, expiry_terms
from .lease import Attachment, Lease
from .pace import Pace
from .stall import Stall
from .transport import SILENCE_SECONDS, Message, call_on, stream_on
from .undo import RETRY_SECONDS, Debts, Undoer

# So many more threads, each with a connection, renew while computing ones crowd the interpreter.
_SPARE_RENEWERS = 3
# The share of the TTL that a lease is believed; the rest allows for clock drift.
_BELIEVED = 31 / 32


class Session:
    """A running controller. Threads renew it and read its events until it is closed.

    The ttl is how many seconds it may be silent before it loses its leases. The default is the fleet's.
    The address is where others reach the controller, which readers of its records are told.

    It belongs to the process that opened it. In a forked child its leases are lost, its requests are
    refused, and closing or releasing does nothing.
    """

    def __init__(
        self, client: Client, name: str, *, ttl: float | None = None, pool: str = "", address: str = ""
    ) -> None:
        self._process = os.getpid()
        self._transport = client.transport
        self._token = secrets.token_hex(16)
        ttl_ms = round((ttl or 0) * 1000)
        self._description: Message = {"name": name, "ttl_ms": ttl_ms, "pool": pool, "declines": True}
        if address:
            self._description["address"] = address
        self._closed = threading.Event()
        # Held while a node is asked to close the session, which it can confirm only once.
        self._closing, self._close_confirmed = threading.RLock(), False
        self._close_tried, self._close_tries = threading.Event(), 0
        self._stream: Connection | None = None
        # A signal's handler can raise just after a condition has taken its lock, so that is taken directly.
        self._lock = threading.RLock()
        self._changed = threading.Condition(self._lock)
        self._attachments: dict[str, Attachment] = {}
        self._leases: dict[str, Lease] = {}
        self._claims: dict[int, Claim] = {}
        self._undoer = Undoer(self._lock, self._changed, self._closed)
        self._cancelling: set[int] = set()
        # Where each moving home's leases wait for its next cell. No cell knows of it, so nothing extends it.
        self._moving: dict[str, Attachment] = {}
        opened = self._call("OpenSession", **self._description)
        self._description |= {"site": opened["site"], "ttl_ms": opened["ttl_ms"]}
        self._ttl: float = opened["ttl_ms"] / 1000
        self._pace = Pace(self._ttl, opened["renewal_period_ms"] / 1000)
        self._spares: set[object] = set()
        # Whether the node takes renewals' dates.
        self._dated = False
        self._stall = Stall(self._transport, self._token, self._ttl)
        try:
            self._transport.follow_identity(self._closed)
            threads.start(self._renew)
            threads.start(self._read_events)
        except BaseException:
            self._closed.set()
            raise

    def acquire(self, key: str, *, wait: bool = False, if_exists: bool = False) -> Lease:
        """Take a record's lease, or raise Held. With wait, queue for it without a time limit.

        A lease that was waited for may come recalled, if someone further back has requested the record.

        With if_exists, raise NotFound rather than create the record. Held is also raised while this
        session has a lease of the record that is not lost. After any other error the caller is not the
        owner and will not become it.
        """
        return self._acquire(key, {"queue": wait, "if_exists": if_exists})

    def create(
        self, key: str, value: bytes, *, expiry: Expiry | None = None, aliases: Aliases | None = None
    ) -> Lease:
        """Make a record with a value and take its lease, or raise Exists. After Unknown it may exist."""
        terms = expiry_terms(expiry) | alias_terms(aliases)
        return self._create(key, value, self._transport.deadline(), **terms)

    def _create(self, key: str, value: bytes, deadline: Deadline, **terms: object) -> Lease:
        return self._acquire(key, {"create": {"value": b64encode(value).decode(), **terms}}, deadline)

    def create_bundle(
        self,
        label: str,
        values: Mapping[str, bytes],
        *,
        expiry: Expiry | None = None,
        aliases: Mapping[str, Aliases] | None = None,
    ) -> Lease:
        """Create records of one home that move as one, all or none. The rest are the first one's mates."""
        if not label or not values:
            raise Invalid("a bundle needs a label and at least one record")
        changes = aliases or {}
        if strangers := changes.keys() - values.keys():
            raise Invalid(f"aliases are given to {min(strangers)!r}, which is not among the records")
        first, *mates = (
            {"key": key, "value": b64encode(value).decode(), **alias_terms(changes.get(key))}
            for key, value in values.items()
        )
        key = first.pop("key")
        create = {**first, "mates": mates, **expiry_terms(expiry)}
        return self._acquire(key, {"bundle": label, "create": create})

    def request(self, key: str) -> Lease:
        """Take an existing record over with its bundle, without a time limit.

        An owner in this session's pool has it recalled. With any other, Held is raised.
        """
        return self._acquire(key, {"queue": True, "if_exists": True, "recall": True})

    @property
    def _forked(self) -> bool:
        """Whether this is a child's copy, which no thread keeps true and whose locks may stay taken."""
        return os.getpid() != self._process

    def _refuse_if_forked(self) -> None:
        if self._forked:
            raise Refused("the session belongs to the process that opened it; open another after a fork")

    def _acquire(self, key: str, terms: Message, deadline: Deadline | None = None) -> Lease:
        self._refuse_if_forked()
        deadline = None if terms.get("queue") else deadline or self._transport.deadline()
        # The requests so far that may have applied. Each has been cancelled.
        made: list[Claim] = []
        try:
            while not (lease := self._try(key, terms, deadline, made)):
                if made and "create" in terms:
                    raise Unknown(f"{key!r} may have been created, but its lease has ended")
                time.sleep(RETRY_SECONDS)
            return lease
        except Error as error:
            if not all(claim.undone for claim in made) and not isinstance(error, Unknown):
                raise Unknown(f"a request for {key!r} may have applied; then {error}") from error
            raise

    def _try(self, key: str, terms: Message, deadline: Deadline | None, made: list[Claim]) -> Lease | None:
        """Make one request, and return its lease, or None if another is needed. Cancel what is left of it."""
        with self._lock:
            self._await_turn(key, deadline)
            claim = Claim(key, terms, self._pace.sequence + 1)
            self._claims[claim.id] = claim
        refused = False
        try:
            return self._attempt(claim, deadline)
        except Error as error:
            refused = claim.deleted or not (isinstance(error, Unknown) or claim.leases or claim.accepted)
            held = isinstance(error, Held)
            if held and (own := self._leases.get(key)) and own is not claim.lease and not own.lost:
                raise
            # A queue refuses only the owner, so the cell still counts a lease that is over here.
            if error.ask_again or held and (terms.get("queue") and "recall" not in terms or claim.crossed):
                return None
            raise
        finally:
            with self._lock:
                if self._claims.pop(claim.id, None) and not refused:
                    made.append(claim)
                    self._cancel(claim)

    def close(self) -> None:
        """End every lease, and pass each record to its queue or pool."""
        if self._forked:
            return
        with self._lock:
            self._closed.set()
            for attachment in self._attachments.values():
                attachment.ended = True
            if self._stream and (stream := self._stream.sock):
                with suppress(OSError):
                    stream.shutdown(socket.SHUT_RDWR)
            self._changed.notify_all()
        tries = self._close_tries
        try:
            with self._closing:
                if not self._close_confirmed:
                    if self._close_tries != tries:
                        raise Unknown("another thread's close has used up the time, and is not confirmed")
                    try:
                        self._call("CloseSession")
                    finally:
                        self._close_tries += 1
                    self._close_confirmed = True
        except Refused as error:
            raise Unknown(
                f"the leases are over, and their records pass on when they expire: {error}"
            ) from error
        finally:
            self._close_tried.set()

    def _await_close(self, deadline: Deadline) -> None:
        if not (self._close_tried.wait(deadline.left()) and self._close_confirmed):
            raise Unknown("the record passes on with its session's close, which is not confirmed")

    def __enter__(self) -> "Session":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _await_turn(self, key: str, deadline: Deadline | None) -> None:
        """Wait until the session has given a key back, so that the next request does not run into it."""
        timely = self._wait_for(lambda: not self._undoer.busy(key) or self._closed.is_set(), deadline)
        if self._closed.is_set():
            raise Refused("the session is closed")
        if not timely or deadline and not deadline.left():
            raise Refused(f"an earlier request of this session for {key!r} is not settled")

    def _wait_for(self, condition: Callable[[], bool], deadline: Deadline | None) -> bool:
        return self._changed.wait_for(condition, deadline.left() if deadline else None)

    def _attempt(self, claim: Claim, deadline: Deadline | None) -> Lease | None:
        """Return the lease once it is held, and forget the claim. None says that it has come to nothing."""
        sent = now()
        with self._stall.acquiring():
            answer = self._call(
                "Acquire",
                deadline=deadline,
                key=claim.key,
                request_id=claim.id,
                renewal=claim.date,
                **claim.terms,
            )
        with self._lock:
            attachment = claim.accepted = self._attachment(answer["cursor"]) or Attachment(0, ended=True)
            claim.epoch = int(answer.get("epoch", 0))
            if answer["fresh"]:
                self._extend(attachment, sent)
            # A grant from before its home set out comes again from the next cell.
            if "grant" in answer and not claim.lease and claim.epoch >= claim.frozen:
                claim.lease = self._lease(answer["grant"], attachment)
            if claim.revoked:
                claim.disturbed |= not claim.lease or claim.lease.fence <= claim.revoked
            if not self._wait_for(
                lambda: bool(claim.held() or claim.over() or self._closed.is_set()), deadline
            ):
                raise Refused("the cell confirms no renewal")
            if claim.deleted:
                raise NotFound(f"{claim.key!r} was deleted")
            if lease := claim.held():
                del self._claims[claim.id]
                if "recall" in claim.terms and lease._bundle:
                    lease.mates = self._mates(lease)
            return lease

    def _mates(self, lease: Lease) -> list[Lease]:
        """Return the rest of a bundle, some of which may have come in answer to other requests."""
        home = _home(lease.key)
        return [
            mate
            for key, mate in self._leases.items()
            if mate._bundle == lease._bundle and _home(key) == home and mate is not lease and not mate.lost
        ]

    def _call(self, method: str, *, deadline: Deadline | None = None, **request: object) -> Message:
        return self._transport.call(f"Ownership/{method}", {"session": self._token, **request}, deadline)

    def _owe(self, debts: Debts) -> None:
        self._undoer.begin(debts)
        for claim in self._claims.values():
            claim.crossed |= claim.key in debts

    def _cancel(self, claim: Claim) -> None:
        def cancel() -> None:
            with suppress(Invalid):
                answer = self._call("Cancel", key=claim.key, request_id=claim.id, renewal=claim.date)
                claim.undone = not answer.get("late")
            with self._lock:
                self._cancelling.discard(claim.id)

        for lease in claim.leases:
            self._drop(lease)
        self._cancelling.add(claim.id)
        self._owe({claim.key: None})
        self._undoer.later({claim.key: None}, cancel)

    def _release(
        self,
        fences: Mapping[str, int],
        to_pool: bool,
        declined: bool = False,
        deadline: Deadline | None = None,
    ) -> None:
        """End leases of one bundle in one step. That one of them is over says nothing of the others."""
        left, deadline = list(fences.items()), deadline or self._transport.deadline()
        # This client has no use for a record that comes back because its request has given up.
        terms = {"to_pool": to_pool, "no_return": to_pool, "declined": declined}
        while left:
            (key, fence), *left = left
            with suppress(Fenced, NotFound):
                mates = [number for _, number in left]
                self._call("Release", deadline=deadline, key=key, fence=fence, bundle_fences=mates, **terms)
                return

    def _give_back(self, grants: Iterable[tuple[str, str, int]]) -> None:
        """Release grants of one home, given by bundle, key and fence. Each bundle goes in one step."""
        lots: dict[tuple[str, str], dict[str, int]] = {}
        for bundle, key, fence in grants:
            lots.setdefault((bundle, "" if bundle else key), {})[key] = fence
        for fences in lots.values():
            self._owe(fences)
            self._undoer.later(fences, partial(self._release, fences, to_pool=True, declined=True))

    def _reopen(self, connection: Connection) -> None:
        with self._lock:
            cursors = [
                {"cell": cell, "attachment": attachment.number, "position": attachment.position}
                for cell, attachment in self._attachments.items()
                if not attachment.ended
            ]
            moving = sorted(self._moving)
        request = {"session": self._token, "cursors": cursors, "moving_homes": moving, **self._description}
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
        lease.recalled, lease._bundle = grant["recalled"], grant["bundle"]
        lease._epoch, lease.aliases = int(grant.get("epoch", 0)), grant.get("aliases", [])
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
        while not self._closed.is_set():
            with suppress(Error), closing(self._transport.connect(self._ttl / 2, hurried=True)) as connection:
                while self._renew_on(connection):
                    if self._pace.crowded:
                        self._add_spare()
            self._stall.stumble()
            self._wake_waiters()
            time.sleep(self._pace.period)

    def _add_spare(self) -> None:
        """Start one, which starts the next: each start waits for the interpreter's lock."""
        if len(self._spares) < _SPARE_RENEWERS:
            self._spares.add(spare := object())
            try:
                threads.start(partial(self._renew_as_spare, spare))
            except RuntimeError:
                self._spares.discard(spare)

    def _renew_as_spare(self, spare: object) -> None:
        """Its failures say nothing of the path: a handshake may fail where small renewals pass."""
        self._add_spare()
        while self._pace.crowded and not self._closed.is_set():
            with suppress(Error), closing(self._transport.connect(hurried=True)) as connection:
                connection.limit_steps(self._ttl / 2)
                while self._pace.crowded and self._renew_on(connection):
                    continue
            time.sleep(self._ttl)
        self._spares.discard(spare)

    def _renew_on(self, connection: Connection) -> bool:
        """Make the next renewal, unless the session is closed by then."""
        sequence, sent = self._pace.await_turn()
        if self._closed.is_set():
            return False
        request = {"session": self._token, "sequence": sequence}
        if self._dated:
            request["sent_at_us"] = int(sent * 1e6)
        if self._stall.check():
            request["stalled"] = True
        try:
            answer = call_on(connection, "Ownership/Renew", request)
        except Invalid:
            # The node may have been rolled back to 0.6.0.
            self._dated = False
            raise
        self._dated = answer.get("takes_sent_at", False)
        self._stall.renewed()
        self._confirm(answer["confirmations"], self._pace.sent)
        self._pace.answered(sequence, answer.get("next_renewal_us", 0) / 1e6)
        self._wake_waiters()
        return True

    def _wake_waiters(self) -> None:
        """See to those that may wait for a date or for a thread."""
        with self._lock:
            self._changed.notify_all()
            self._undoer.staff()

    def _confirm(self, confirmations: list[Message], sent: dict[int, float]) -> None:
        with self._lock:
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
            try:
                self._follow_events(reopen=self._stream is not None)
            except Error as error:
                self._stall.miss_events(error)
            time.sleep(RETRY_SECONDS / 2)

    def _follow_events(self, reopen: bool) -> None:
        with closing(self._transport.connect(SILENCE_SECONDS)) as connection:
            with self._lock:
                if self._closed.is_set():
                    return
                self._stream = connection
            if reopen:
                self._reopen(connection)
            request = {"session": self._token, "brief_repeats": True}
            for page in stream_on(connection, "Ownership/Events", request, self._stall.hear_events):
                self._apply(page)

    def _apply(self, page: Message) -> None:
        with self._lock:
            attachment = self._attachment(page["cursor"])
            if attachment and int(page.get("after", attachment.position)) != attachment.position:
                raise Refused("the stream skips or repeats events")
            lot = attachment.lot.copy() if attachment else []
            try:
                self._hear_all(page["events"], attachment)
                if attachment:
                    attachment.position = max(attachment.position, int(page["cursor"]["position"]))
            except BaseException:
                # The next stream repeats the page, and no confirmation from after it counts until then.
                if attachment:
                    attachment.lot = lot
                raise
            self._changed.notify_all()

    def _hear_all(self, events: list[Message], attachment: Attachment | None) -> None:
        if attachment and not events:
            self._take_lot(attachment)
        for event in events:
            if attachment:
                self._hear(event, attachment)
            elif event["kind"] == "MOVED":
                # The node says this once. What came along has ended with the attachment.
                self._home_moved(event, None)

    def _hear(self, event: Message, attachment: Attachment) -> None:
        """Take an event. A bundle's grants wait for their last, so that all are believed or none."""
        kind, grant = event["kind"], event.get("grant") or {}
        if attachment.lot:
            home, bundle = _home(attachment.lot[0]["key"]), attachment.lot[0]["bundle"]
            if kind == "MOVING" and event["home"] == home:
                # The rest has left this stream. The home's next cell repeats it all.
                attachment.lot = []
            elif kind != "GRANTED" or (_home(grant["key"]), grant["bundle"]) != (home, bundle):
                self._take_lot(attachment)
        if kind == "GRANTED":
            attachment.lot.append(grant)
            if not grant.get("bundle_follows"):
                self._take_lot(attachment)
        elif kind == "REVOKED":
            self._revoked(grant)
        elif kind == "MOVING":
            self._home_moving(event, attachment)
        elif kind == "MOVED":
            self._home_moved(event, attachment)

    def _claims_in(self, home: str) -> list[Claim]:
        return [claim for claim in self._claims.values() if _home(claim.key) == home]

    def _home_moving(self, event: Message, attachment: Attachment) -> None:
        """Take a home's leases off a cell's attachment, whose confirmations no longer cover them."""
        home, epoch = event["home"], int(event.get("epoch", 0)) or math.inf
        underway = self._moving.setdefault(home, Attachment(0))
        for claim in self._claims_in(home):
            claim.frozen, claim.moved = max(claim.frozen, epoch), None
        for key, lease in self._leases.items():
            if lease._attachment is attachment and lease._epoch < epoch and _home(key) == home:
                lease._join(underway)

    def _home_moved(self, event: Message, attachment: Attachment | None) -> None:
        """Settle what did not come along to the cell that now serves a home."""
        underway, claims = self._moving.pop(event["home"], None), self._claims_in(event["home"])
        waiting = {int(request_id) for request_id in event["waiting"]}
        for claim in claims:
            claim.moved = attachment if attachment and claim.id in waiting else Attachment(0, ended=True)
        left = [lease for lease in self._leases.values() if lease._attachment is underway]
        for lease in left:
            self._drop(lease)
        # A cell may yet think that the session has them. A claim's are left to its cancel.
        claimed = {lease for claim in claims for lease in claim.leases}
        self._give_back((lease._bundle, lease.key, lease.fence) for lease in left if lease not in claimed)

    def _revoked(self, grant: Message) -> None:
        key, fence = grant["key"], int(grant["fence"])
        lease, claim = self._leases.get(key), self._claims.get(int(grant["request_id"]))
        if claim and grant.get("deleted"):
            claim.deleted = True
            return
        if int(grant["request_id"]) and not grant.get("deleted"):
            # The record has gone to an owner from which this request cannot recall it.
            if claim and not claim.lease:
                claim.disturbed = True
            return
        for pending in self._claims.values():
            if pending.key == key:
                pending.note_revoked(fence, known=lease is not None and lease.fence == fence)
        if lease and lease.fence <= fence:
            self._drop(lease)

    def _take_lot(self, attachment: Attachment) -> None:
        lot, attachment.lot = attachment.lot, []
        unwanted = [grant for grant in lot if not self._granted(grant, attachment)]
        self._give_back((grant["bundle"], grant["key"], int(grant["fence"])) for grant in unwanted)

    def _granted(self, grant: Message, attachment: Attachment) -> bool:
        """Take a grant from a cell's stream. False says that it must be given back."""
        key, fence, request_id = grant["key"], int(grant["fence"]), int(grant["request_id"])
        lease, claim = self._leases.get(key), self._claims.get(request_id)
        # A lease that was lost with its old cell stays lost, though its home's next cell repeats it.
        if lease and (lease.lost or lease.fence < fence):
            self._drop(lease)
            lease = None
        known = lease is not None and lease.fence == fence
        if grant["recalled"] or not known and not request_id:
            # The event may have overtaken the answer to the acquire, or have used up its place in the queue.
            for pending in self._claims.values():
                if not (pending is claim and pending.firm):
                    pending.disturbed |= pending.key == key and (
                        not pending.lease or pending.lease.fence == fence
                    )
        if lease and known:
            lease.recalled |= grant["recalled"]
            # The cells' streams are in no order, so the old cell's notice of the move may be yet to come.
            if (epoch := int(grant.get("epoch", 0))) > lease._epoch:
                lease._epoch = epoch
                lease._join(attachment)
        elif claim and claim.key != key:
            claim.mates.append(self._lease(grant, attachment))
        elif claim and not claim.lease:
            claim.lease = self._lease(grant, attachment)
        else:
            return self._undoer.owes(key, fence) or request_id in self._cancelling
        return True


def _home(key: str) -> str:
    return key.partition("/")[0]
