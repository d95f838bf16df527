"""A running controller."""

import math
import os
import threading
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import Future
from contextlib import suppress
from typing import Any, get_args

from ..client import Host
from ..errors import Error, Invalid, Refused, Unknown
from .beliefs import Beliefs
from .client import Client, host_of
from .lease import Event, EventKind, Lease, Mutation
from .link import PULSE_SECONDS, Link
from .wire import Connection, Message, checked, error_of

_REOPEN_SECONDS = 0.1


class Session:
    """A controller's claim to be alive, which the sidecar renews for as long as this process runs.

    pool names who inherits its records, and capacity is how many of the pool's it may inherit. With
    failback it takes back what an earlier session of its name and site lost. With declines, a record that
    came unasked and was never used returns to the pool that it came from. ttl is in seconds.

    work runs in a thread of its own for each lease, and must return once that is not held. It runs again
    if the lease resumes, or a second after it has raised. notify gets every event in order, from one
    thread. A recalled lease can be written until both have returned, and is then released.

    If the sidecar goes, all leases are lost, and the session opens again once it is back. In a forked
    child the leases are lost, calls are refused, and closing does nothing.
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
        self._beliefs = Beliefs(
            work, notify, lambda lease: self._link.tell({"call": "finished", **lease._name})
        )
        self._closing = threading.Event()
        self._ended = threading.Event()
        # Held while the session closes, or takes a new link.
        self._changing = threading.RLock()
        self._link = self._open()
        self._reader = threading.Thread(target=self._run, name="kestrel", daemon=True)
        self._reader.start()
        for loop in self._pulse, self._beliefs.deliver:
            threading.Thread(target=loop, name="kestrel", daemon=True).start()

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

    def create(self, key: str, value: bytes, *, bundle: str = "") -> Lease:
        """Make a record with a value and take its lease, or raise Exists. After Unknown it may exist."""
        return self._ask({"call": "create", "records": {key: checked(value)}, "bundle": bundle}, key)

    def create_bundle(self, label: str, values: Mapping[str, bytes]) -> Lease:
        """Create records of one home that move as one, all or none. The rest are the first one's mates."""
        if not label or not values:
            raise Invalid("a bundle needs a label and at least one record")
        records = {key: checked(value) for key, value in values.items()}
        return self._ask({"call": "create", "records": records, "bundle": label}, next(iter(values)))

    def request(self, key: str, *, timeout: float | None = None) -> Lease:
        """Recall a record and its bundle from an owner in this session's pool. Any other gives Held."""
        return self._ask({"call": "request", "key": key}, key, timeout)

    def reserve(
        self, host: Host, amounts: Mapping[str, int], value: bytes = b"", *, timeout: float | None = None
    ) -> Lease:
        """Take amounts of a host that a search has found, for as long as the lease, or raise Held.

        After any error nothing stays reserved. The session must have no pool.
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
        """Reserve amounts of a host that matches, for as long as the lease. The session must have no pool."""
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
            for each, value in zip(batch, values, strict=True)
        ]

        def saved(versions: list[int]) -> list[int]:
            for each, value, version in zip(batch, values, versions, strict=True):
                if value is not None:
                    each.lease._saved(value, version)
            return versions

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
        """Recall every lease, wait for its work, and pass the records on. After Unknown they expire."""
        if self._beliefs.forked:
            return
        with self._changing:
            if self._closing.is_set():
                return
            self._closing.set()
            try:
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

    def _refuse_in_callback(self) -> None:
        if threading.current_thread() is self._reader:
            raise Invalid("a future's callback must not wait for a call")

    def _call(
        self, request: Message, convert: Callable[[Any], object] | None = None, leaving: Sequence[object] = ()
    ) -> Any:  # noqa: ANN401
        self._refuse_in_callback()
        return self._start(request, convert, leaving).result()

    def _start(
        self, request: Message, convert: Callable[[Any], object] | None = None, leaving: Sequence[object] = ()
    ) -> Future[Any]:
        """Send a call. convert makes its result in the reading thread, before any later message is read."""
        if self._beliefs.forked:
            raise Refused("the session belongs to the process that opened it; open another after a fork")
        future: Future[Any] = Future()
        future.set_running_or_notify_cancel()

        def answered(answer: Message) -> None:
            if leaving:
                self._beliefs.settle(leaving)
            if "error" in answer:
                future.set_exception(error_of(answer))
            else:
                future.set_result(convert(answer["result"]) if convert else None)

        if leaving:
            self._beliefs.leave(leaving)
        try:
            self._link.call(request, answered)
        except Error as error:
            self._beliefs.settle(leaving)
            future.set_exception(error)
        return future

    def _known(self, grant: Message) -> Lease:
        """Return the lease of a grant in an answer. If the session has none, it has ended already."""
        if not (lease := self._beliefs.find(grant["key"], grant["fence"])):
            lease = Lease(self, grant)
            lease._ended = True
        return lease

    def _ask(self, request: Message, key: str, timeout: float | None = None) -> Lease:
        def granted(grants: list[Message]) -> Lease:
            return self._known(next(grant for grant in grants if grant["key"] == key))

        return self._await_grant(request, granted, timeout)

    def _await_grant(self, request: Message, granted: Callable[[Any], Lease], timeout: float | None) -> Lease:
        def give_back(late: Future[Lease]) -> None:
            if not late.exception() and not (lease := late.result())._wanted:
                self._start({"call": "release", **lease._name}, leaving=[lease])

        if timeout is not None:
            request["timeout_ms"] = max(math.ceil(timeout * 1000), 1)
        self._refuse_in_callback()
        link = self._link
        future: Future[Lease] = self._start(request, granted)
        try:
            lease = future.result()
        except Error:
            raise
        except BaseException:
            link.tell({"call": "cancel", "id": request["id"]})
            future.add_done_callback(give_back)
            raise
        lease._wanted = True
        return lease

    def _open(self) -> Link:
        connection = Connection(self._socket)
        try:
            self.site = connection.ask({"call": "open", **self._terms}, Refused)["result"]["site"]
        except BaseException:
            connection.close()
            raise
        connection.socket.settimeout(None)
        return Link(connection)

    def _run(self) -> None:
        try:
            self._link.run(self._on_event, self._beliefs.lose_all)
            while not self._closing.wait(_REOPEN_SECONDS):
                with suppress(Error):
                    self._reopen().run(self._on_event, self._beliefs.lose_all)
        finally:
            self._ended.set()
            self._beliefs.stop()

    def _reopen(self) -> Link:
        link = self._open()
        with self._changing:
            self._link = link
            if self._closing.is_set():
                link.hang_up()
        return link

    def _pulse(self) -> None:
        while not self._ended.wait(PULSE_SECONDS):
            self._link.pulse()
            self._beliefs.check()

    def _on_event(self, message: Message) -> None:
        kind = message["event"]
        if kind == "deadline":
            self._beliefs.set_deadline(message["until_us"])
        elif kind == "granted":
            self._beliefs.grant([Lease(self, grant) for grant in message["leases"]])
        elif kind in get_args(EventKind) and (lease := self._beliefs.find(message["key"], message["fence"])):
            self._beliefs.change(lease, kind)
