"""A stand-in for the sidecar, which grants each session a pair of leases and agrees to every call."""

import json
import socket
import tempfile
import threading
import time
import unittest
from collections.abc import Callable
from contextlib import ExitStack, suppress
from typing import Any
from unittest import mock

import kestrel
from kestrel import sidecar

Message = dict[str, Any]
KEYS = ("home/a", "home/b")


def eventually(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + 40
    while not condition():
        assert time.monotonic() < deadline, "the condition never held"
        time.sleep(0.001)


class StandIn(ExitStack):
    """The program's clock stands at seconds, and its deadline at until. Each session has the next fence."""

    def __init__(self) -> None:
        super().__init__()
        self.seconds, self.until, self.fence = 100.0, 1000.0, 0
        # These take the place of the next connection's usual messages.
        self.next_opening: list[Message] = []
        self.unanswered: set[str] = set()
        self.requests: list[Message] = []
        self.events: list[sidecar.Event] = []
        self._sending = threading.RLock()
        self.enter_context(mock.patch("kestrel.sidecar.wire.now", lambda: self.seconds))
        self.enter_context(mock.patch.multiple(sidecar.session, PULSE_SECONDS=0.002, _REOPEN_SECONDS=0.002))
        self.enter_context(mock.patch("kestrel.sidecar.link._UNANSWERED_PULSES", 1 << 30))
        self.enter_context(mock.patch("kestrel.sidecar.beliefs._RERUN_SECONDS", 0))
        self.client = sidecar.Client(self.enter_context(tempfile.TemporaryDirectory()) + "/sock")
        self._listener = self.enter_context(socket.create_server(self.client.socket, family=socket.AF_UNIX))
        self._listener.settimeout(0.05)
        threading.Thread(target=self._accept, name="stand-in", daemon=True).start()

    def open(
        self,
        work: Callable[[sidecar.Lease], object] | None = None,
        notify: Callable[[], object] = lambda: None,
    ) -> sidecar.Session:
        def note(event: sidecar.Event) -> None:
            self.events.append(event)
            notify()

        def close() -> None:
            with suppress(kestrel.Unknown):
                session.close()

        session = sidecar.Session(self.client, "tested", work=work, notify=note)
        self.callback(close)
        return session

    def told(self, lease: sidecar.Lease) -> list[str]:
        return [event.kind for event in self.events if event.lease is lease]

    def asked(self, call: str) -> list[Message]:
        return [request for request in self.requests if request["call"] == call]

    def send(self, **message: object) -> None:
        with self._sending, suppress(OSError):
            self._connection.sendall(json.dumps(message).encode() + b"\n")

    def tell(self, event: str, lease: sidecar.Lease) -> None:
        with self._sending:
            if lease.fence == self._serving:
                self.send(event=event, key=lease.key, fence=lease.fence)

    def _accept(self) -> None:
        while self._listener.fileno() >= 0:
            with suppress(OSError), self._listener.accept()[0] as connection, connection.makefile() as lines:
                with self._sending:
                    self._connection, self._serving = connection, 0
                unusual, self.next_opening = self.next_opening, []
                for message in unusual or [{"protocol": 1, "revision": 1, "timeout_ms": 40_000}]:
                    self.send(**message)
                for line in lines:
                    if not unusual:
                        self._answer(json.loads(line))

    def _answer(self, request: Message) -> None:
        call = request["call"]
        self.requests.append(request)
        if call in ("release", "finished"):
            self.send(event="released", key=request["key"], fence=request["fence"])
        if call not in {"alive", "finished", "cancel", "withdraw"} | self.unanswered:
            self.send(id=request["id"], result={"site": "here"} if call == "open" else 1)
        if call in ("open", "alive"):
            self.send(event="deadline", until_us=self.until * 1e6)
        if call == "open":
            self.fence = self._serving = self.fence + 1
            grant = {"fence": self.fence, "value": "", "version": 0, "bundle": "", "pushed": True}
            self.send(event="granted", leases=[grant | {"key": key, "doubt": False} for key in KEYS])


class QuietTest(unittest.TestCase):
    """Keeps the planted failures out of the output."""

    def setUp(self) -> None:
        log = mock.patch("logging.Logger.handle")
        self.log = log.start()
        self.addCleanup(log.stop)
