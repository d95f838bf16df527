"""A running controller."""

import math
import os
import threading
import time
from base64 import b64decode
from collections import deque
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from functools import partial
from typing import Any, get_args

from .. import threads
from ..aliases import Aliases, alias_terms
from ..client import Host
from ..errors import Error, Invalid, Refused, Unknown
from ..expiry import Expiry, expiry_terms
from .beliefs import Beliefs
from .call import Acquire, Call
from .client import Client, host_of
from .lease import Event, EventKind, Lease, Mutation
from .link import PULSE_SECONDS, Link
from .wire import Connection, Message, checked

_REOPEN_SECONDS = 0.1
# So many fit in one request, whatever their keys. Beyond that the oldest are dropped.
_MAX_RECEIPTS = 3000


class Session:
    """A controller's claim to be alive, which the sidecar renews for as long as this process runs.

    pool names who inherits its records, and capacity is how many of the pool's it may inherit. With
    failback it takes back what an earlier session of its name and site lost. With declines, a record that
    came unasked and was never used returns to the pool that it came from. ttl is in seconds, and by default
    the fleet's. address is where others reach the controller, which readers and routers are told.

    work runs in a thread of its own for each lease, and must return once that is not held. It runs again
    if the lease resumes, or a second after it has raised. notify gets every event in order, from one
    thread. A recalled lease can be written until both have returned, and is then released.

    If the sidecar goes, or the library cannot read or send, all leases are lost, and the session opens again
    as soon as it can. In a forked child the leases are lost, calls are refused, and closing does nothing.
    """

    def __init__(
        self,
        client: Client,
        name: str,
        *,
        ttl: float | None = None,
        pool: str = "",
        capacity: int = 0,
        failback: bool = False,
        declines: bool = False,
        address: str = "",
        work: Callable[[Lease], object] | None = None,
        notify: Callable[[Event], object] | None = None,
    ) -> None:
        # Others know the controller as name@site.
        self.site = ""
        self._socket = client.socket
        self._terms = {
            "name": name,
            "ttl_ms": round((ttl or 0) * 1000),
            "pool": pool,
            "capacity": capacity,
            "failback": failback,
            "declines": declines,
            "pid": os.getpid(),
        }
        if address:
            self._terms["address"] = address
        self._beliefs = Beliefs(
            work, notify, lambda lease: self._link.tell({"call": "finished", **lease._name})
        )
        self._closing = self._ended = False
        # Held while the session closes, or takes a new link.
        self._changing = threading.RLock()
        # The values that have come ahead of their grants.
        self._values: dict[tuple[str, int], bytes] = {}
        # The threads that run futures' callbacks.
        self._completing: list[threading.Thread] = []
        self._receipts: deque[str] = deque(maxlen=_MAX_RECEIPTS)
        self._link = self._open()
        try:
            threads.start(self._beliefs.deliver)
            self._completing += [threads.start(self._pulse), threads.start(self._run)]
        except BaseException:
            self._closing = self._ended = True
            self._link.hang_up()
            self._beliefs.stop()
            raise

    @property
    def leases(self) -> list[Lease]:
        """The leases that have not ended, those in doubt too."""
        return self._beliefs.leases()

    def acquire(
        self,
        key: str,
        *,
        wait: bool = False,
        if_exists: bool = False,
        bundle: str = "",
        timeout: float | None = None,
    ) -> Lease:
        """Take a record's lease, or raise Held. If the session has the lease, return that.

        With wait, queue for it, by default without a time limit. With if_exists, raise NotFound rather than
        create the record. After any error the caller is not the owner and will not become it.
        """
        request = {"call": "acquire", "key": key, "wait": wait, "if_exists": if_exists, "bundle": bundle}
        return self._ask(request, key, timeout)

    def create(
        self,
        key: str,
        value: bytes,
        *,
        bundle: str = "",
        expiry: Expiry | None = None,
        aliases: Aliases | None = None,
    ) -> Lease:
        """Make a record with a value and take its lease, or raise Exists. After Unknown it may exist."""
        request = {"call": "create", "records": {key: checked(value)}, "bundle": bundle}
        return self._ask(request | expiry_terms(expiry) | alias_terms(aliases), key)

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
        records = {key: checked(value) for key, value in values.items()}
        request: Message = {"call": "create", "records": records, "bundle": label}
        if aliases:
            request["aliases_by_key"] = {key: alias_terms(each)["aliases"] for key, each in aliases.items()}
        return self._ask(request | expiry_terms(expiry), next(iter(values)))

    def request(self, key: str, *, timeout: float | None = None) -> Lease:
        """Recall a record and its bundle from an owner in this session's pool. Any other gives Held."""
        return self._ask({"call": "request", "key": key}, key, timeout)

    def reserve(
        self, host: Host, amounts: Mapping[str, int], value: bytes = b"", *, timeout: float | None = None
    ) -> Lease:
        """Take amounts of a host that a search has found, or raise Held. No error leaves anything reserved.

        It ends with its lease, unless the session has a pool: it then passes to an heir, and stays booked.
        """
        chosen = {"id": host.id, "attrs": host.attrs, "labels": host.labels}
        request = {"call": "reserve", "host": chosen, "amounts": dict(amounts), "value": checked(value)}
        return self._await_grant(request, lambda grants: self._known(grants[0]), timeout)

    def place(
        self,
        query: str,
        amounts: Mapping[str, int],
        value: bytes = b"",
        *,
        order_by: str = "",
        descending: bool = False,
        near: str = "",
        timeout: float | None = None,
    ) -> tuple[Host, Lease]:
        """Find a host that matches and has room, and reserve amounts of it."""
        chosen: list[Host] = []

        def granted(result: Message) -> Lease:
            chosen.append(host_of(result["host"]))
            return self._known(result["leases"][0])

        terms = {"where": query, "order_by": order_by, "descending": descending, "near": near}
        request = {"call": "place", "query": terms, "amounts": dict(amounts), "value": checked(value)}
        lease = self._await_grant(request, granted, timeout)
        return chosen[0], lease

    def write(self, *batch: Mutation) -> list[int]:
        """Change records of one home, all or none, and return their new versions."""
        values = [None if each.value is None else checked(each.value) for each in batch]
        mutations = [
            {**each.lease._name, "value": value, "delete": value is None, "if_version": each.if_version}
            | expiry_terms(each.expiry)
            | alias_terms(each.aliases)
            for each, value in zip(batch, values, strict=True)
        ]

        def saved(results: list[Any]) -> list[int]:
            return [
                result if value is None else each.lease._saved(value, result)
                for each, value, result in zip(batch, values, results, strict=True)
            ]

        deleted = [each.lease for each in batch if each.value is None]
        return list(self._call({"call": "write", "mutations": mutations}, saved, deleted))

    def wait_standby(self) -> None:
        """Wait until a session with a capacity can inherit in every cell."""
        self._call({"call": "wait_standby"})

    def drain(self, to: str = "") -> None:
        """Inherit no more, and gradually give the records to the pool, or to a controller on this node."""
        terms = self._terms
        self._terms = terms | {"capacity": 0, "failback": False}
        try:
            self._call({"call": "drain", "to": to})
        except Error as error:
            if not isinstance(error, Unknown):
                self._terms = terms
            raise

    def close(self) -> None:
        """Recall every lease, give its work 5 s, and pass the records on. After Unknown they expire."""
        if self._beliefs.forked:
            return
        with self._changing:
            if self._closing:
                return
            try:
                self._closing = True
                self._call({"call": "close"})
            except Refused as error:
                raise Unknown(
                    f"the leases are over, and their records pass on when they expire: {error}"
                ) from error
            finally:
                self._link.hang_up()

    def __enter__(self) -> "Session":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _call(
        self, request: Message, convert: Callable[[Any], object] | None = None, leaving: Sequence[object] = ()
    ) -> Any:  # noqa: ANN401
        call = Call(request, convert)
        if leaving:
            call.prepare = partial(self._beliefs.leave, call.id, leaving)
            call.settle = partial(self._beliefs.settle, call.id, leaving)
        return self._make(call)

    def _make(self, call: Call) -> Any:  # noqa: ANN401
        if threading.current_thread() in self._completing:
            raise Invalid("a future's callback must not wait for a call")
        self._start(call)
        return call.wait()

    def _start(self, call: Call) -> None:
        """Send a call, or leave nothing of it, wherever a signal's handler raises."""
        if self._beliefs.forked:
            raise Refused("the session belongs to the process that opened it; open another after a fork")
        link = self._link
        try:
            call.prepare()
            link.call(call)
        except BaseException as error:
            if not link.carries(call):
                call.settle()
                call.conclude(error if isinstance(error, Error) else Unknown(repr(error)))
            if not isinstance(error, Error):
                raise

    def _known(self, grant: Message) -> Lease:
        """Return the lease of a grant in an answer. If the session has none, it has ended already."""
        if not (lease := self._beliefs.find(grant["key"], grant["fence"])):
            lease = Lease(self, grant)
            lease._ended, lease._taken = True, not grant.get("lost")
        return lease

    def _ask(self, request: Message, key: str, timeout: float | None = None) -> Lease:
        def granted(grants: list[Message]) -> Lease:
            return self._known(next(grant for grant in grants if grant["key"] == key))

        return self._await_grant(request, granted, timeout)

    def _await_grant(self, request: Message, granted: Callable[[Any], Lease], timeout: float | None) -> Lease:
        if timeout is not None:
            request["timeout_ms"] = max(math.ceil(timeout * 1000), 1)
        while True:
            call = Acquire(request, granted)
            try:
                lease: Lease = self._make(call)
                return lease
            except BaseException as error:
                if isinstance(error, Unknown) or not isinstance(error, Error):
                    self._withdraw(call)
                # A caller that waits without a limit goes on waiting.
                if not (isinstance(error, Unknown) and call.missed and call.patience(0) == math.inf):
                    raise

    def _withdraw(self, call: Acquire) -> None:
        try:
            if call.lease:
                self._beliefs.disown(call.lease)
        finally:
            self._link.withdraw(call)

    def _open(self) -> Link:
        connection = Connection(self._socket)
        try:
            request: Message = {"call": "open", **self._terms}
            if connection.revision:
                request |= {"revision": 1, "unanswered": list(self._receipts)}
            self.site = connection.ask(request, Refused)["result"]["site"]
            connection.wait_without_limit()
            return Link(connection, self._receipts)
        except BaseException:
            connection.close()
            raise

    def _run(self) -> None:
        while True:
            self._link.run(self._on_event, self._beliefs.lose_all)
            self._values.clear()
            if self._closing:
                break
            time.sleep(_REOPEN_SECONDS)
            with suppress(Error):
                self._reopen()
        self._ended = True
        self._beliefs.stop()

    def _reopen(self) -> None:
        if self._closing:
            return
        link = self._open()
        with self._changing:
            if self._closing:
                link.hang_up()
            self._link = link

    def _pulse(self) -> None:
        while not self._ended:
            time.sleep(PULSE_SECONDS)
            self._beliefs.tick()
            self._link.pulse()

    def _on_event(self, message: Message) -> None:
        kind = message["event"]
        if kind == "deadline":
            self._beliefs.set_deadline(message["until_us"])
        elif kind == "value":
            self._values[message["key"], message["fence"]] = b64decode(message["value"])
        elif kind == "granted":
            self._grant(message["leases"])
        elif kind in get_args(EventKind) and (lease := self._beliefs.find(message["key"], message["fence"])):
            self._beliefs.change(lease, kind)

    def _grant(self, grants: list[Message]) -> None:
        self._beliefs.grant(
            [Lease(self, each, self._values.get((each["key"], each["fence"]))) for each in grants]
        )
        if any(each["value"] is None for each in grants):
            self._values.clear()
