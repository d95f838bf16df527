"""Tests of how often a renewal gives up the interpreter's lock, and of the threads that take turns at it."""

import json
import socket
import sys
import tempfile
import time
import unittest
from contextlib import closing
from pathlib import Path
from types import FrameType
from typing import Any
from unittest import mock

import kestrel
from kestrel.identity import IdentityConnection
from kestrel.pace import Pace
from test_moves import ScriptedSession

_BODY = json.dumps({"confirmations": [], "next_renewal_us": 100_000}).encode()
_ANSWER = b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(_BODY), _BODY)


class Socket(socket.socket):
    """A profiler sees only the calls that Python's own code makes."""

    def send(self, *terms: Any) -> int:  # noqa: ANN401
        return super().send(*terms)

    def recv_into(self, *terms: Any) -> int:  # noqa: ANN401
        return super().recv_into(*terms)


class RenewalTest(unittest.TestCase):
    def setUp(self) -> None:
        self.seconds = self.computed = self.oversleep = self.load = 0.0
        # Those of a renewal's calls that give up the interpreter's lock.
        self.calls: list[str] = []
        clock = mock.patch.multiple(
            time,
            monotonic=lambda: self.seconds,
            clock_gettime=lambda _: self.seconds,
            process_time=lambda: self.computed,
            sleep=self.sleep,
        )
        clock.start()
        self.addCleanup(clock.stop)

    def sleep(self, seconds: float) -> None:
        self.calls.append("sleep")
        self.seconds += seconds + self.oversleep
        self.computed += (seconds + self.oversleep) * self.load

    def note(self, _: FrameType, event: str, called: Any) -> None:  # noqa: ANN401
        if event == "c_call" and called.__name__ not in ("gettimeout", "fileno", "getpid", "fspath"):
            owner = called.__self__
            if isinstance(owner, socket.socket) or called.__module__ in ("posix", "select"):
                self.calls.append(called.__name__)

    def test_a_late_renewal_is_one_send_and_one_receive(self) -> None:
        ours, node = socket.socketpair()
        ours = Socket(fileno=ours.detach())
        with tempfile.TemporaryDirectory() as folder, mock.patch("ssl.create_default_context"), node:
            Path(folder, "tls.crt").touch()
            Path(folder, "tls.key").touch(0o600)
            identity = kestrel.Identity(folder)
            connection = IdentityConnection("node", 1, identity, hurried=True)
            connection.sock, connection._context = ours, identity.context()
            ours.setblocking(False)
            with closing(connection), ScriptedSession() as session:
                for _ in range(5):
                    self.seconds += 0.6
                    node.sendall(_ANSWER)
                    sys.setprofile(self.note)
                    try:
                        session._renew_on(connection)
                    finally:
                        sys.setprofile(None)
        self.assertEqual(self.calls, ["send", "recv_into"] * 5)

    def test_threads_that_take_turns_renew_no_more_often_than_one(self) -> None:
        pace = Pace(ttl=1.7, period=0.25)
        self.assertEqual([pace.await_turn()[0] for _ in range(5)], [1, 2, 3, 4, 5])
        self.assertEqual(self.seconds, 1)
        pace.answered(4, wished=0.03125)
        pace.await_turn()
        self.assertEqual(self.seconds, 1.25, "a late answer to an earlier renewal sets no time")
        pace.answered(6, wished=0.125)
        pace.await_turn()
        self.assertEqual(self.seconds, 1.375)

    def test_only_late_wakes_of_a_computing_process_call_for_spares(self) -> None:
        for self.oversleep, self.load, crowded in (0.0625, 1, False), (4, 0, False), (0.25, 0.5, True):
            pace = Pace(ttl=1.7, period=0.25)
            pace.await_turn()
            pace.await_turn()
            self.assertEqual(pace.crowded, crowded)
            self.seconds += 60
            self.assertFalse(pace.crowded)

    def test_spares_that_cannot_connect_excuse_no_stall_and_leave_with_the_crowd(self) -> None:
        with ScriptedSession() as session:
            session._pace._crowded_until = 60
            with (
                mock.patch("kestrel.threads.start", side_effect=lambda body: body()) as start,
                mock.patch.object(session._transport, "connect", side_effect=kestrel.Refused("no node")),
            ):
                session._add_spare()
            self.assertEqual((start.call_count, session._spares, session._stall._stumbled), (3, set(), 0))
