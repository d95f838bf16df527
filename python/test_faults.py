"""Tests of late and dead connections, through a proxy before the cluster of test_cluster.py."""

import json
import os
import socket
import threading
import time
from concurrent import futures
from contextlib import closing, suppress
from dataclasses import dataclass, field
from unittest import mock
from urllib.parse import urlsplit

import kestrel
from kestrel.stall import Stall
from test_cluster import ClusterCase


@dataclass
class Flow:
    """One connection through the proxy."""

    sockets: tuple[socket.socket, socket.socket]
    last_request: bytes = b""
    dead: bool = False


@dataclass
class Proxy:
    """Passes bytes to a node, and holds up the requests or the answers of chosen methods."""

    url: str
    held_requests: set[bytes] = field(default_factory=set)
    held_answers: set[bytes] = field(default_factory=set)
    flows: list[Flow] = field(default_factory=list)
    # A connection dies of a larger piece of a request, as on a path that drops large packets.
    largest: int = 1 << 16
    largest_answer: int = 1 << 16

    def __post_init__(self) -> None:
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.client = kestrel.Client(f"http://127.0.0.1:{self._listener.getsockname()[1]}")
        threading.Thread(target=self._accept, daemon=True).start()

    def carries(self, method: bytes) -> list[Flow]:
        return [flow for flow in self.flows if flow.last_request == method]

    def close(self) -> None:
        for end in [self._listener] + [end for flow in self.flows for end in flow.sockets]:
            with suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)
            end.close()

    def _accept(self) -> None:
        node = urlsplit(self.url)
        with suppress(OSError):
            while True:
                flow = Flow(
                    (self._listener.accept()[0], socket.create_connection((node.hostname, node.port or 80)))
                )
                self.flows.append(flow)
                for ends, held in (flow.sockets, self.held_requests), (flow.sockets[::-1], self.held_answers):
                    threading.Thread(target=self._pass, args=(flow, *ends, held), daemon=True).start()

    def _pass(self, flow: Flow, source: socket.socket, sink: socket.socket, held: set[bytes]) -> None:
        with suppress(OSError):
            while (data := source.recv(1 << 16)) and not flow.dead:
                if data.startswith(b"POST "):
                    flow.last_request = data.split()[1].rpartition(b"/")[2]
                if len(data) > (self.largest if source is flow.sockets[0] else self.largest_answer):
                    flow.dead = True
                    return
                while flow.last_request in held:
                    time.sleep(0.01)
                sink.sendall(data)
            if not flow.dead:
                sink.shutdown(socket.SHUT_WR)


class FaultTest(ClusterCase):
    def setUp(self) -> None:
        super().setUp()
        self.proxy = Proxy(os.environ["KESTREL_HTTP"])
        self.addCleanup(self.proxy.close)
        self.threads = futures.ThreadPoolExecutor()
        self.addCleanup(self.threads.shutdown, wait=False)

    def test_a_new_grant_ends_the_older_lease_though_events_are_late(self) -> None:
        session = self.session("owner", self.proxy.client)
        old = session.acquire(self.key)
        self.proxy.held_answers.add(b"Events")
        self.client.delete(self.key, old.fence)
        again = self.threads.submit(session.acquire, self.key)
        self.eventually(lambda: old.lost or again.done())
        self.proxy.held_answers.clear()
        again.result().release()
        self.assertTrue(old.lost)

    def test_an_owner_whose_writes_do_not_arrive_is_replaced(self) -> None:
        lease = self.session("owner", self.proxy.client).acquire(self.key)
        waiting = self.threads.submit(self.session("waiter").acquire, self.key, wait=True)
        self.proxy.largest = 1000
        self.threads.submit(lease.put, bytes(4096))
        self.eventually(waiting.done)
        self.assertFalse(lease.held)
        self.assertGreater(waiting.result().fence, lease.fence)

    def test_an_heir_whose_grant_does_not_arrive_is_replaced(self) -> None:
        lease = self.session("owner").acquire(self.key)
        lease.put(bytes(4096))
        self.proxy.largest_answer = 2000
        self.threads.submit(self.session("deaf", self.proxy.client).acquire, self.key, wait=True)
        self.eventually(lambda: self.client.get(self.key).queue)
        waiting = self.threads.submit(self.session("waiter").acquire, self.key, wait=True)
        self.eventually(lambda: len(self.client.get(self.key).queue) == 2)
        lease.release()
        self.assertEqual(waiting.result(60).value, bytes(4096))

    def test_an_owner_whose_acquire_is_never_answered_is_replaced(self) -> None:
        self.session("maker").create(self.key, bytes(4096)).release()
        self.proxy.largest_answer, self.proxy.client.transport.timeout = 2000, 120
        self.threads.submit(self.session("deaf", self.proxy.client).acquire, self.key)
        self.eventually(lambda: self.client.get(self.key).owner)
        waiting = self.threads.submit(self.session("waiter").acquire, self.key, wait=True)
        self.assertEqual(waiting.result(60).value, bytes(4096))

    def test_an_acquire_that_is_only_slow_is_no_stall(self) -> None:
        session = self.session("owner", self.proxy.client)
        self.proxy.held_answers.add(b"Acquire")
        acquiring = self.threads.submit(session.acquire, self.key)
        probes: set[object] = {None}
        while len(probes) < 4:
            self.assertFalse(session._stall._shown or acquiring.done())
            probes.add(session._stall._probe)
            time.sleep(0.02)
        self.proxy.held_answers.clear()
        self.assertTrue(acquiring.result().held)

    def test_a_node_that_answers_no_renewal_either_is_no_stall(self) -> None:
        silence = kestrel.Unknown("no heartbeat")
        silence.__cause__ = TimeoutError()
        for pause, stalled in (0, True), (4, False):
            with mock.patch("kestrel.stall.time") as clock:
                clock.monotonic.return_value = 100
                stall = Stall(self.client.transport, "token", 1.7)
                clock.monotonic.return_value += pause
                stall.miss_events(silence)
                self.assertEqual(stall.check(), stalled)

    def test_late_renewals_hide_a_stall_only_until_a_failover_is_due(self) -> None:
        silence = kestrel.Unknown("no answer")
        silence.__cause__ = TimeoutError()
        for ttl, due in (1.7, 7), (5, 6), (7, 4), (10, 4):
            for deaf in False, True:
                with self.subTest(ttl=ttl, deaf=deaf), mock.patch("kestrel.stall.time") as clock:
                    clock.monotonic.return_value = 100
                    transport = mock.Mock()
                    transport.connect.side_effect = silence
                    transport.writes.waiting.return_value = None if deaf else mock.Mock(since=100, size=4096)
                    stall, shown = Stall(transport, "token", ttl), []
                    for second in range(1, 15):
                        clock.monotonic.return_value = 100 + second
                        stall.stumble()
                        if deaf and second % 4 == 0:
                            stall.miss_events(silence)
                        stall.renewed()
                        stall.check()
                        if stall._probe:
                            stall._probe.join()
                        shown += [second] if stall.check() else []
                    # A probe takes no time by this clock, and a stream's silence shows after 4 s.
                    first = due if deaf or ttl <= 5 else 1
                    self.assertEqual(shown, list(range(first, 15)))

    def test_with_a_long_ttl_a_late_probe_counts_as_a_stall_until_it_is_answered(self) -> None:
        for ttl in 5, 10:
            with (
                mock.patch("kestrel.stall.time") as clock,
                mock.patch("kestrel.stall.call_on") as probe,
            ):
                answer = threading.Event()
                probe.side_effect = lambda *_, answer=answer: answer.wait()
                transport = mock.Mock()
                transport.writes.waiting.return_value = mock.Mock(since=100, size=4096)
                clock.monotonic.return_value = 104
                stall = Stall(transport, "token", ttl)
                self.assertEqual(stall.check(), ttl == 10)
                answer.set()
                assert stall._probe
                stall._probe.join()
                answer.clear()
                clock.monotonic.return_value = 106
                self.assertFalse(stall.check())
                answer.set()
                stall._probe.join()

    def test_a_write_whose_connection_is_closed_applies_once(self) -> None:
        lease = self.session("owner", self.proxy.client).acquire(self.key)
        self.proxy.held_answers.add(b"Batch")
        writing = self.threads.submit(lease.put, b"once", if_version=0)
        self.eventually(lambda: self.client.get(self.key).version == 1)
        self.proxy.carries(b"Batch")[0].sockets[0].shutdown(socket.SHUT_RDWR)
        self.proxy.held_answers.clear()
        self.assertEqual(writing.result(30), 1)
        self.assertEqual(self.client.get(self.key).version, 1)

    def test_a_write_that_is_only_slow_is_no_stall(self) -> None:
        session = self.session("owner", self.proxy.client)
        lease, stall = session.acquire(self.key), Stall(self.proxy.client.transport, session._token, 1.7)
        self.proxy.held_answers.add(b"Batch")
        writing = self.threads.submit(lease.put, bytes(4096))
        probes: set[object] = {None}
        while len(probes) < 4:
            self.assertFalse(stall.check() or writing.done())
            probes.add(stall._probe)
            time.sleep(0.02)
        self.proxy.held_answers.clear()
        writing.result()
        self.assertIsNone(self.proxy.client.transport.writes.waiting())

    def test_the_end_of_a_deleted_records_lease_does_not_undo_a_create(self) -> None:
        session = self.session("owner", self.proxy.client)
        old = session.acquire(self.key)
        self.proxy.held_answers.update({b"Events", b"Acquire"})
        self.client.delete(self.key, old.fence)
        creating = self.threads.submit(session.create, self.key, b"new")
        self.eventually(lambda: list(self.client.records(self.key)))
        self.proxy.held_answers.discard(b"Events")
        self.eventually(lambda: old.lost)
        self.proxy.held_answers.clear()
        self.assertEqual(creating.result().value, b"new")

    def test_two_requests_for_one_bundle_each_get_all_of_it(self) -> None:
        keys = [f"{self.key}/{name}" for name in "abc"]
        held = self.session("owner", pool="p").create_bundle("both", dict.fromkeys(keys, b"x"))
        asker = self.session("asker", pool="p")
        requests = [self.threads.submit(asker.request, key) for key in keys[:2]]
        self.eventually(lambda: all(self.client.get(key).queue for key in keys[:2]))
        held.release()
        for request in requests:
            lease = request.result(30)
            self.assertCountEqual([one.key for one in (lease, *lease.mates)], keys)

    def test_a_release_goes_on_though_the_process_is_out_of_descriptors(self) -> None:
        lease = self.session("owner").acquire(self.key)
        with mock.patch("selectors.DefaultSelector", side_effect=OSError("too many open files")):
            with suppress(kestrel.Unknown):
                lease.release()
            self.eventually(lambda: not self.client.get(self.key).owner)

    def test_an_acquire_waits_for_the_sessions_own_release(self) -> None:
        session = self.session("owner", self.proxy.client)
        for wait in True, False:
            old = session.acquire(self.key)
            self.proxy.held_requests.add(b"Release")
            self.threads.submit(old.release)
            self.eventually(lambda: old.lost)  # noqa: B023
            again = self.threads.submit(session.acquire, self.key, wait=wait)
            self.assertFalse(futures.wait([again], timeout=0.3).done)
            self.proxy.held_requests.clear()
            with again.result() as lease:
                self.assertGreater(lease.fence, old.fence)

    def test_closing_does_not_refuse_an_acquire_that_has_applied(self) -> None:
        session = kestrel.Session(self.proxy.client, "owner", ttl=5)
        self.proxy.held_answers.add(b"Acquire")
        acquiring = self.threads.submit(session.acquire, self.key)
        self.eventually(lambda: list(self.client.records(self.key)))
        session.close()
        self.proxy.held_answers.clear()
        self.assertRaises(kestrel.Unknown, acquiring.result)

    def test_a_close_that_reaches_no_node_is_not_refused(self) -> None:
        session = kestrel.Session(self.proxy.client, "owner")
        with mock.patch("kestrel.transport.Transport.call", side_effect=kestrel.Refused("no node")):
            self.assertRaises(kestrel.Unknown, session.close)

    def test_a_session_and_a_watch_outlive_half_open_connections(self) -> None:
        first = self.session("first").acquire(self.key)
        changes = self.proxy.client.watch(self.key, after=0)
        next(changes)
        waiting = self.threads.submit(self.session("second", self.proxy.client).acquire, self.key, wait=True)
        self.eventually(lambda: self.client.get(self.key).queue and self.proxy.carries(b"Events"))
        for flow in self.proxy.carries(b"Events") + self.proxy.carries(b"Watch"):
            flow.dead = True
        first.put(b"unheard")
        first.release()
        written = self.threads.submit(next, (change for change in changes if change.kind == "PUT"))
        self.assertEqual(written.result(30).record.value, b"unheard")
        self.assertEqual(waiting.result(30).value, b"unheard")

    def test_an_idle_stream_is_not_taken_for_dead(self) -> None:
        with closing(self.client.transport.connect()) as connection:
            body = json.dumps({"prefix": self.key})
            connection.request("POST", "/v1/Ownership/Watch", body, {"Kestrel-Heartbeat": "1"})
            with connection.getresponse() as response:
                self.assertIn(b"\n", [response.readline(), response.readline()])
