"""Tests of calls' deadlines, of the clock and of the session's threads, against a stand-in for the node."""

import json
import sys
import tempfile
import threading
import time
import unittest
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from unittest import mock

import kestrel
from kestrel.clock import now
from kestrel.stall import Stall
from test_moves import ScriptedSession


class Node(ThreadingHTTPServer):
    """Gives one answer to every call, and puts the program's clock forward."""

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), Answer)
        self.seconds = self.seconds_per_call = 0.0
        self.renewals = threading.Semaphore(0)

    def handle_error(self, request: object, client_address: object) -> None:
        """A client that has given up is none."""


class Answer(BaseHTTPRequestHandler):
    server: Node

    def do_POST(self) -> None:
        self.rfile.read(int(self.headers["Content-Length"]))
        self.server.seconds += self.server.seconds_per_call
        answer = {"site": "site", "ttl_ms": 10_000, "renewal_period_ms": 1, "confirmations": []}
        answer |= {"clock": {"microseconds": 0}, "accepted": True, "error": {"code": 14}}
        self.wfile.write(b"HTTP/1.0 200 OK\r\n\r\n" + json.dumps(answer).encode())
        if self.path.endswith("Renew"):
            self.server.renewals.release()


class DeadlineTest(unittest.TestCase):
    def setUp(self) -> None:
        self.node = Node()
        self.addCleanup(self.node.server_close)
        self.addCleanup(self.node.shutdown)
        threading.Thread(target=self.node.serve_forever, args=[0.01], daemon=True).start()
        self.client = kestrel.Client(f"http://127.0.0.1:{self.node.server_port}", timeout=100)

    def test_the_steps_of_a_call_share_its_time(self) -> None:
        clock = self.node
        with mock.patch.multiple(
            time, monotonic=lambda: clock.seconds, clock_gettime=lambda _: clock.seconds
        ):
            clock.seconds_per_call = 40
            self.client.report("host", {})
            clock.seconds_per_call = 100
            self.assertRaisesRegex(kestrel.Error, "timed out", self.client.report, "host", {})

    def test_renewals_outlive_a_failure_and_wait_for_no_date(self) -> None:
        wait = threading.Event.wait
        failures = iter([MemoryError(), SystemExit()])

        def check(_: Stall) -> bool:
            for failure in failures:
                raise failure
            return False

        with (
            mock.patch.object(threading.Event, "wait", lambda event, _=None: wait(event)),
            mock.patch.object(Stall, "check", check),
            mock.patch("logging.Logger.handle"),
            kestrel.Session(self.client, "renewer"),
        ):
            for _ in range(3):
                self.assertTrue(self.node.renewals.acquire(timeout=40))

    def test_a_leases_write_waits_for_its_node_to_restart(self) -> None:
        down = kestrel.Refused("cannot reach the node")
        down.__cause__ = ConnectionRefusedError()
        with ScriptedSession() as session:
            lease = session.acquire("h/a")
            with mock.patch.object(session, "_call") as call, mock.patch("time.sleep"):
                call.side_effect = [down] * 20 + [{"versions": [7]}]
                self.assertEqual(lease.put(b""), 7)
                self.assertFalse(call.call_args.kwargs["retry"])
                call.side_effect, lease._attachment.deadline = down, 0
                self.assertRaises(kestrel.Refused, lease.put, b"")


class MachineTest(unittest.TestCase):
    @unittest.skipUnless(sys.platform == "linux", "names Linux's clocks")
    def test_a_slew_of_the_date_does_not_slow_the_clock(self) -> None:
        def at(seconds: float) -> float:
            def read(clock: int) -> float:
                return seconds if clock == time.CLOCK_MONOTONIC_RAW else seconds * 11 / 12

            with mock.patch("time.clock_gettime", read):
                return now()

        self.assertAlmostEqual(-at(12) + at(24), 12)

    def test_a_key_that_others_can_read_is_refused(self) -> None:
        with tempfile.TemporaryDirectory() as folder, mock.patch("ssl.create_default_context"):
            Path(folder, "tls.crt").touch()
            Path(folder, "tls.key").touch(0o640)
            kestrel.Identity(folder)
            Path(folder, "tls.key").chmod(0o644)
            self.assertRaisesRegex(kestrel.Invalid, "open to other users", kestrel.Identity, folder)
