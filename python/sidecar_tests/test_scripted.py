"""Tests against a scripted sidecar, which can fall silent at any point."""

import json
import queue
import socket
import tempfile
import unittest
from concurrent.futures import ThreadPoolExecutor
from typing import Any
from unittest import mock

import kestrel
from kestrel import sidecar

SECOND = 1_000_000


class ScriptedTest(unittest.TestCase):
    def setUp(self) -> None:
        self.seconds = 100.0
        clock = mock.patch("kestrel.sidecar.wire.now", lambda: self.seconds)
        clock.start()
        self.addCleanup(clock.stop)
        folder = tempfile.TemporaryDirectory()
        self.addCleanup(folder.cleanup)
        self.threads = ThreadPoolExecutor()
        self.addCleanup(self.threads.shutdown)
        self.client = sidecar.Client(folder.name + "/sock")
        self.listener = socket.create_server(self.client.socket, family=socket.AF_UNIX)
        self.events: queue.Queue[sidecar.Event] = queue.Queue()
        opening = self.threads.submit(sidecar.Session, self.client, "scripted", notify=self.events.put)
        self.accept()
        self.send(id=self.expect("open")["id"], result={"site": "here"})
        self.session = opening.result()
        self.addCleanup(self.assertRaises, kestrel.Unknown, self.session.close)
        self.addCleanup(self.lines.close)
        self.addCleanup(self.listener.close)

        self.send(event="deadline", until_us=102 * SECOND)
        grant = {"fence": 7, "value": "", "version": 0, "bundle": "pair", "pushed": True, "doubt": False}
        self.send(event="granted", leases=[grant | {"key": "home/a"}, grant | {"key": "home/b"}])
        self.first, self.second = (self.events.get(timeout=40).lease for _ in range(2))

    def accept(self) -> None:
        with self.listener.accept()[0] as connection:
            connection.settimeout(40)
            self.lines = connection.makefile("rwb", buffering=0)
        self.send(event="hello", protocol=1, timeout_ms=40_000)

    def send(self, **message: object) -> None:
        self.lines.write(json.dumps(message).encode() + b"\n")

    def expect(self, call: str) -> dict[str, Any]:
        return next(request for request in map(json.loads, self.lines) if request["call"] == call)

    def kinds(self, count: int) -> list[str]:
        return [self.events.get(timeout=40).kind for _ in range(count)]

    def test_belief_ends_by_the_programs_own_clock(self) -> None:
        self.seconds = 101.999
        self.assertTrue(self.first.held)
        self.seconds = 102
        self.assertFalse(self.first.held)
        self.send(event="deadline", until_us=104 * SECOND)
        self.assertEqual(self.kinds(4), ["doubt", "doubt", "resumed", "resumed"])
        self.assertTrue(self.first.held)

    def test_a_sleeper_wakes_at_the_deadline(self) -> None:
        sleeper = self.threads.submit(self.first.sleep)
        self.seconds = 102
        self.assertFalse(sleeper.result(timeout=40))

    def test_a_doubt_spares_the_other_leases(self) -> None:
        self.send(event="from-a-later-release")
        self.send(event="doubt", key="home/a", fence=7)
        self.assertEqual(self.kinds(1), ["doubt"])
        self.assertEqual((self.first.held, self.second.held), (False, True))

    def test_a_bundle_is_not_believed_while_its_handoff_is_unanswered(self) -> None:
        handoff = self.threads.submit(self.first.handoff, "other")
        request = self.expect("handoff")
        self.assertEqual((self.first.held, self.second.held), (False, False))
        self.send(id=request["id"], error="refused", message="no such controller")
        self.assertRaises(kestrel.Refused, handoff.result)
        self.assertEqual((self.first.held, self.second.held), (True, True))

    def test_a_lease_is_not_believed_while_its_release_or_delete_is_unanswered(self) -> None:
        for call, lease, end in (
            ("release", self.first, self.first.release),
            ("write", self.second, self.second.delete),
        ):
            self.assertTrue(lease.held)
            self.threads.submit(end)
            self.expect(call)
            self.assertFalse(lease.held)

    def answer_after_a_pause(self, call: str, fence: int) -> int:
        """Grant a call its lease once the program's deadline has passed."""
        request = self.expect(call)
        self.seconds = 104
        grant = {"key": "home/c", "fence": fence, "value": "", "version": 0, "bundle": "", "pushed": False}
        self.send(event="granted", leases=[grant | {"doubt": False}])
        self.send(id=request["id"], result=[grant | {"doubt": False}])
        return int(request["id"])

    def told_of(self, key: str) -> list[tuple[str, int]]:
        self.send(event="lost", key="home/a", fence=7)
        told: list[tuple[str, int]] = []
        while (event := self.events.get(timeout=40)) != sidecar.Event("lost", self.first):
            told += [(event.kind, event.lease.fence)] * (event.lease.key == key)
        return told

    def test_an_acquire_fails_if_its_lease_was_lost_in_a_pause(self) -> None:
        acquiring = self.threads.submit(self.session.acquire, "home/c")
        call = self.answer_after_a_pause("acquire", 8)
        self.send(event="lost", key="home/c", fence=8)
        self.send(event="deadline", until_us=106 * SECOND)
        self.assertRaises(kestrel.Unknown, acquiring.result)
        self.assertEqual(self.expect("cancel")["id"], call)
        self.assertEqual(self.told_of("home/c"), [])

    def test_a_request_without_a_limit_asks_again_and_returns_once_it_holds(self) -> None:
        held = self.threads.submit(lambda: (lease := self.session.request("home/c")).held and lease.fence)
        self.answer_after_a_pause("request", 8)
        self.send(event="lost", key="home/c", fence=8)
        self.send(event="deadline", until_us=0)
        self.answer_after_a_pause("request", 9)
        self.send(event="deadline", until_us=106 * SECOND)
        self.assertEqual(held.result(), 9)
        self.assertEqual(self.told_of("home/c"), [("granted", 9)])

    def test_an_acquire_whose_lease_stays_in_doubt_runs_out_of_time_and_shows_nothing(self) -> None:
        acquiring = self.threads.submit(self.session.acquire, "home/c", timeout=1)
        self.answer_after_a_pause("acquire", 8)
        while not self.session._link._undecided:
            self.expect("alive")
        while not acquiring.done():
            self.expect("alive")
            self.seconds += 1
        self.assertRaises(kestrel.Unknown, acquiring.result)
        self.send(event="recalled", key="home/c", fence=8)
        self.assertEqual(self.expect("finished")["fence"], 8)
        self.send(event="released", key="home/c", fence=8)
        self.assertEqual(self.told_of("home/c"), [])

    def test_a_write_is_unknown_if_the_sidecar_dies(self) -> None:
        write = self.first.put_async(b"perhaps")
        self.expect("put")
        self.lines.close()
        self.assertRaises(kestrel.Unknown, write.result)
        self.assertTrue(self.second.lost)

    def test_a_callback_that_would_block_the_reader_is_refused(self) -> None:
        outcomes: queue.Queue[object] = queue.Queue()

        def callback(_: object) -> None:
            try:
                self.first.put(b"")
            except kestrel.Error as error:
                outcomes.put(error)

        self.first.put_async(b"").add_done_callback(callback)
        self.send(id=self.expect("put")["id"], result=1)
        self.assertIsInstance(outcomes.get(timeout=40), kestrel.Invalid)

    def test_a_search_that_was_held_up_is_made_again(self) -> None:
        search = self.threads.submit(self.client.search, "")
        for name, until in ("stale", 100), ("fresh", 101):
            self.accept()
            host = {"id": name, "site": "here", "age_ms": 900, "attrs": {}, "labels": {}}
            flags = {"incomplete": False, "missing": [], "absent": [], "limit_reached": False}
            flags |= {"totals": [], "census": vars(kestrel.Census())}
            self.send(
                id=self.expect("search")["id"], result={"hosts": [host], "until_us": until * SECOND, **flags}
            )
            self.lines.close()
        self.assertEqual([host.id for host in search.result().hosts], ["fresh"])

    def test_a_scan_that_was_held_up_is_incomplete(self) -> None:
        for host_until, flags_until, ages, missing in (
            (103, 101, [1900], []),
            (100, 101, [], ["*"]),
            (103, 100, [1900], ["*"]),
        ):
            visited: list[kestrel.Host] = []
            scan = self.threads.submit(self.client.scan, "", visited.append)
            self.accept()
            call = self.expect("scan")["id"]
            host = {"id": "host", "site": "here", "age_ms": 4900, "attrs": {}, "labels": {}}
            flags = {"incomplete": False, "missing": [], "absent": [], "limit_reached": False}
            flags |= {"hosts": [], "totals": [], "census": vars(kestrel.Census())}
            self.send(id=call, item={"until_us": host_until * SECOND, **host})
            self.send(id=call, result={"until_us": flags_until * SECOND, **flags})
            self.lines.close()
            self.assertEqual((scan.result().incomplete, scan.result().missing), (bool(missing), missing))
            self.assertEqual([host.age_ms for host in visited], ages)
