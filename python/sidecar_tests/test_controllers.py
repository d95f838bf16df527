"""Tests against a real sidecar, which KESTREL_BINARY runs for the node at KESTREL_ADDR."""

import dataclasses
import os
import queue
import signal
import subprocess
import sys
import tempfile
import threading
import time
import unittest
import warnings
from collections.abc import Callable

import kestrel
from kestrel import sidecar


class ControllerTest(unittest.TestCase):
    def setUp(self) -> None:
        folder = tempfile.TemporaryDirectory()
        self.addCleanup(folder.cleanup)
        self.client = sidecar.Client(folder.name + "/sock")
        self.sidecar = self.start_sidecar()
        self.name = self.id().rpartition(".")[2]
        self.key = f"{os.environ['KESTREL_HOME']}/{self.name}"

    def start_sidecar(self) -> subprocess.Popen[bytes]:
        argv = [os.environ["KESTREL_BINARY"], "sidecar", "--socket", self.client.socket]
        process = subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        self.addCleanup(process.communicate)
        self.addCleanup(process.kill)
        assert process.stdout
        self.assertIn(b"serving", process.stdout.readline())
        return process

    def session(
        self,
        role: str,
        capacity: int = 0,
        work: Callable[[sidecar.Lease], object] | None = None,
        failback: bool = False,
    ) -> sidecar.Session:
        session = sidecar.Session(
            self.client,
            self.name + role,
            ttl=10,
            pool=self.name,
            capacity=capacity,
            work=work,
            failback=failback,
        )
        self.addCleanup(session.close)
        return session

    def eventually(self, condition: Callable[[], object]) -> None:
        deadline = time.monotonic() + 40
        while not condition():
            self.assertLess(time.monotonic(), deadline, "the condition never held")
            time.sleep(0.01)

    def test_aliases_and_numbers_follow_their_record(self) -> None:
        pool, guti, mate = kestrel.Numbers(self.key + "/ip/", 7, 7), self.key + "/guti", self.key + "/mate"
        session, wanted = self.session("a"), kestrel.Aliases(add=[guti], take=[pool])
        first = session.create_bundle("pair", {self.key: b"", mate: b""}, aliases={mate: wanted})
        second = first.mates[0]
        self.assertEqual((pool.among(first.aliases), pool.among(second.aliases)), (None, 7))
        self.assertEqual(self.client.resolve(pool.alias(7)).key, mate)
        self.assertTrue(self.client.get(guti).is_alias)
        self.assertRaises(kestrel.NoNumber, first.put, b"", aliases=kestrel.Aliases(take=[pool]))
        self.assertRaises(kestrel.AliasTaken, session.create, self.key + "/rival", b"", aliases=wanted)
        self.assertRaises(kestrel.Invalid, kestrel.Aliases, add=guti)
        self.assertEqual(second.put(b"", aliases=kestrel.Aliases(remove=[guti])), 2)
        self.assertEqual(second.aliases, [pool.alias(7)])
        self.assertRaises(kestrel.NotFound, self.client.resolve, guti)
        session.write(sidecar.Mutation(first, b"", aliases=kestrel.Aliases(add=[guti])))
        self.assertEqual(first.aliases, [guti])
        self.assertEqual(self.client.resolve(guti).aliases, [guti])

    def test_records_expire(self) -> None:
        changes, session, hour = self.client.watch(self.key), self.session("a"), kestrel.Expiry(unowned=3600)
        lease = session.create_bundle("pair", {self.key: b"", self.key + "/mate": b""}, expiry=hour)
        self.assertEqual(self.client.get(self.key + "/mate").expiry, hour)
        session.write(sidecar.Mutation(lease.mates[0], b"", expiry=kestrel.Expiry()))
        self.assertEqual(self.client.get(self.key + "/mate").expiry, kestrel.Expiry())
        self.assertRaises(kestrel.Invalid, lease.put, b"", expiry=kestrel.Expiry(unwritten=1e9))
        lease.put(b"last", expiry=kestrel.Expiry(unwritten=0.5))
        deleted = next(change for change in changes if change.kind == "DELETE")
        self.assertEqual((deleted.record.key, deleted.expired), (self.key, "UNWRITTEN"))
        self.eventually(lambda: lease.lost)

    def test_writes_reads_and_watches(self) -> None:
        changes = self.client.watch(self.key)
        with self.session("a").create(self.key, b"\xff\x00") as lease:
            self.assertTrue(lease.held)
            writes = [lease.put_async(b"%d" % n, if_version=n) for n in range(1, 301)]
            self.assertEqual([write.result() for write in writes], list(range(2, 302)))
            self.assertEqual((lease.value, lease.version), (b"300", 301))
            self.assertRaises(kestrel.VersionMismatch, lease.put, b"no", if_version=1)
            self.assertRaises(kestrel.Held, self.session("b").acquire, self.key)
            self.assertEqual(self.client.put(self.key, b"bare", lease.fence), 302)
            self.assertEqual([r.value for r in self.client.records(self.key, values=True)], [b"bare"])
        self.assertEqual((lease.held, lease.lost), (False, True))
        self.assertRaises(kestrel.Fenced, lease.put, b"late")
        self.assertRaises(kestrel.Fenced, self.client.delete, self.key, lease.fence)
        self.assertEqual(next(c for c in changes if c.kind == "PUT").record.value, b"\xff\x00")
        self.assertEqual(len(self.client.locate(self.key).voters), 3)

    def test_a_feed_resumes_with_whole_batches(self) -> None:
        session = self.session("a")
        session.create(self.key, b"old")
        synced = next(batch for batch in self.client.feed(self.key, from_now=True) if batch.home)
        self.assertEqual((synced.kind, synced.changes), ("SYNCED", []))
        session.create_bundle("fed", {self.key + "a": b"1", self.key + "b": b"2"})
        batch = next(b for b in self.client.feed(self.key, {synced.home: synced.position}) if b.changes)
        self.assertEqual([c.record.value for c in batch.changes if c.kind == "PUT"], [b"1", b"2"])

    def test_a_batch_is_all_or_none(self) -> None:
        session = self.session("a")
        first = session.create_bundle("pair", {self.key + "b": b"1", self.key + "a": b"2"})
        (second,) = first.mates
        self.assertEqual(first.key, self.key + "b")
        with self.assertRaises(kestrel.VersionMismatch):
            session.write(sidecar.Mutation(first, b"3", if_version=9), sidecar.Mutation(second, None))
        self.assertTrue(second.held)
        session.write(sidecar.Mutation(first, b""), sidecar.Mutation(second, None))
        self.assertEqual((first.value, first.held, second.lost, first.mates), (b"", True, True, []))
        self.assertRaises(kestrel.NotFound, self.client.get, second.key)

    def test_a_request_waits_for_the_owners_work(self) -> None:
        def work(lease: sidecar.Lease) -> None:
            lease.sleep()
            lease.put(b"last words")

        self.session("a", work=work).create_bundle("pair", {self.key: b"", self.key + "2": b""})
        lease = self.session("b").request(self.key)
        self.assertEqual([each.value for each in (lease, *lease.mates)], [b"last words"] * 2)

    def test_work_runs_again_after_a_refused_handoff_and_then_at_the_successor(self) -> None:
        runs: queue.Queue[sidecar.Lease] = queue.Queue()
        lease = self.session("a", work=runs.put).create(self.key, b"handed")
        self.assertIs(runs.get(timeout=40), lease)
        self.assertRaises(kestrel.Error, lease.handoff, "nobody")
        self.assertIs(runs.get(timeout=40), lease)
        successor = f"{self.name}b@{self.session('b', work=runs.put).site}"
        lease.prepare_handoff(successor)
        lease.handoff(successor)
        handed = runs.get(timeout=40)
        self.assertEqual((lease.lost, handed.pushed, handed.value), (True, True, b"handed"))

    def test_work_that_raises_runs_again(self) -> None:
        def work(lease: sidecar.Lease) -> None:
            if lease.put(b"") == 1:
                raise ValueError("planted")

        with self.assertLogs("kestrel", "ERROR"):
            lease = self.session("a", work=work).acquire(self.key)
            self.eventually(lambda: lease.version == 2)

    def test_a_drain_gives_the_records_to_a_standby(self) -> None:
        owner, standby = self.session("a"), self.session("b", capacity=100)
        owner.create(self.key, b"kept")
        standby.wait_standby()
        owner.drain()
        self.eventually(lambda: [lease.value for lease in standby.leases] == [b"kept"])

    def test_a_session_outlives_its_sidecar_and_takes_its_record_back(self) -> None:
        session = self.session("a", capacity=100, failback=True)
        lease = session.create(self.key, b"kept")
        self.sidecar.kill()
        self.sidecar.wait()
        self.eventually(lambda: lease.lost)
        self.assertRaises(kestrel.Refused, session.acquire, self.key)
        self.assertRaises(kestrel.Refused, self.client.put, self.key, b"", lease.fence)
        self.start_sidecar()
        self.eventually(lambda: [each.value for each in session.leases if each.held] == [b"kept"])
        session.close()

    def test_a_wait_that_times_out_or_is_interrupted_leaves_the_queue(self) -> None:
        def interrupt() -> None:
            self.eventually(lambda: self.client.get(self.key).queue)
            signal.pthread_kill(main, signal.SIGUSR1)

        self.session("a").acquire(self.key)
        waiter, main = self.session("b"), threading.get_ident()
        self.assertRaises(kestrel.Error, waiter.acquire, self.key, wait=True, timeout=0.2)
        self.eventually(lambda: not self.client.get(self.key).queue)
        signal.signal(signal.SIGUSR1, signal.default_int_handler)
        threading.Thread(target=interrupt).start()
        self.assertRaises(KeyboardInterrupt, waiter.acquire, self.key, wait=True)
        self.eventually(lambda: not self.client.get(self.key).queue)

    def test_a_forked_child_has_no_part_in_the_session(self) -> None:
        session = self.session("a")
        lease = session.acquire(self.key)
        with warnings.catch_warnings():
            warnings.simplefilter("ignore", DeprecationWarning)
            child = os.fork()
        if not child:
            try:
                self.assertEqual((lease.held, lease.lost), (False, True))
                self.assertRaises(kestrel.Refused, lease.put, b"child")
                lease.release()
                session.close()
                os._exit(0)
            finally:
                os._exit(1)
        self.assertEqual(os.waitpid(child, 0)[1], 0)
        self.assertEqual(lease.put(b"parent"), 1)

    @unittest.skipUnless(sys.platform == "linux", "only Linux lets the sidecar watch a process")
    def test_a_forked_child_does_not_hide_its_parents_death(self) -> None:
        source = (
            "import os, sys; from kestrel import sidecar; "
            "session = sidecar.Session(sidecar.Client(sys.argv[1]), 'parent'); "
            "os.fork() and os._exit(0); "
            "session._link._connection.socket.makefile().read()"
        )
        # The child keeps the output open until the sidecar has hung up.
        argv = [sys.executable, "-c", source, self.client.socket]
        subprocess.run(argv, capture_output=True, timeout=40, check=True)

    def test_bad_input_costs_no_lease(self) -> None:
        session = self.session("a")
        lease = session.acquire(self.key)
        for value in "text", bytes((1 << 20) + 1), bytes(20 << 20):
            self.assertRaises(kestrel.Invalid, lease.put, value)
        for key in "no-such-home/key", "", self.key + "\ud800", 7:
            self.assertRaises(kestrel.Invalid, session.acquire, key)
        self.assertRaises(kestrel.Invalid, lease.put, b"", if_version=-1)
        self.assertRaises(kestrel.Exists, session.create, self.key, b"")
        self.assertRaises(kestrel.Invalid, sidecar.Session, self.client, "a@b")
        self.assertRaises(kestrel.Invalid, self.client.search, "cpu <")
        self.assertRaises(kestrel.Invalid, self.client.report, "host", {"cpu": float("nan")})
        self.assertEqual(lease.put(bytes(1 << 20)), 1)

    def test_search(self) -> None:
        def found() -> list[str]:
            for host, load in ("python-idle", 1), ("python-busy", 2), ("python-full", 3):
                self.client.report(host, {"snakes": load})
            return [
                host.id for host in self.client.search("snakes < 3", order_by="snakes", descending=True).hosts
            ]

        self.eventually(lambda: found() == ["python-busy", "python-idle"])
        self.assertEqual(
            self.client.search("snakes > 0", sums="snakes").totals, [kestrel.Total("", 3, {"snakes": 6})]
        )
        self.assertEqual(len(self.client.search("snakes > 0", max_per=("site", 2)).hosts), 2)

    def test_place(self) -> None:
        def offered() -> list[kestrel.Host]:
            self.client.report(
                "python-host", {"eggs_capacity": 2}, {"reserve_in": os.environ["KESTREL_HOME"]}
            )
            return [host for host in self.client.search("").hosts if "eggs_left" in host.attrs]

        with sidecar.Session(self.client, "placer", ttl=10) as session:
            self.eventually(offered)
            host, lease = session.place("", {"eggs": 2}, b"job")
            self.assertEqual((host.id, lease.held, lease.value), ("python-host", True, b"job"))

    def test_routing(self) -> None:
        first = sidecar.Session(self.client, self.name + "a", ttl=10, address="10.0.0.1:80")
        second = sidecar.Session(self.client, self.name + "b", ttl=10, address="10.0.0.2:80")
        with first, second, sidecar.Router(self.client, self.key) as router:
            lease = first.create(self.key, b"value")
            self.assertEqual(self.client.get(self.key).owner_address, "10.0.0.1:80")
            batches = self.client.feed(self.key, owners_only=True)
            (change,) = next(batch for batch in batches if batch.changes).changes
            self.assertEqual((change.kind, change.record.value), ("OWNER", b""))
            router.wait()
            self.assertEqual(router.owner(self.key).address, "10.0.0.1:80")
            lease.handoff(self.name + "b")
            self.assertEqual(router.reroute(self.key, lease.fence).address, "10.0.0.2:80")
            self.assertRaises(kestrel.NotFound, router.owner, self.key + "/none")
            self.assertRaises(kestrel.Invalid, router.owner, "elsewhere/key")
        self.assertRaises(kestrel.Refused, router.owner, self.key)
        self.assertRaises(kestrel.Invalid, sidecar.Router, self.client, "/")

    def test_peers(self) -> None:
        session = self.session("a", capacity=7)
        session.wait_standby()
        session.acquire(self.key)
        (peer,) = self.client.peers(self.name)
        self.assertEqual((str(peer), peer.held, peer.spare), (f"{self.name}a@{session.site}", 1, 7))
        self.assertRaises(kestrel.Invalid, self.client.peers, "")

    def test_reserve(self) -> None:
        def offered() -> list[kestrel.Host]:
            self.client.report(
                "python-nest", {"twigs_capacity": 3}, {"reserve_in": os.environ["KESTREL_HOME"]}
            )
            return [host for host in self.client.search("").hosts if host.id == "python-nest"]

        self.eventually(offered)
        (host,) = offered()
        with sidecar.Session(self.client, "reserver", ttl=10) as session:
            lease = session.reserve(host, {"twigs": 2}, b"job")
            self.assertEqual((lease.held, self.client.get(lease.key).value), (True, b"job"))
            self.assertRaises(kestrel.Held, session.reserve, host, {"twigs": 2})
            self.assertRaises(kestrel.Invalid, session.reserve, host, {"twigs": 0})
            self.assertRaises(kestrel.Invalid, session.reserve, host, {"straw": 1})
            self.assertRaises(
                kestrel.Invalid, session.reserve, dataclasses.replace(host, id=""), {"twigs": 1}
            )
            self.assertEqual(session.leases, [lease])
            lease.delete()
            self.assertTrue(session.reserve(host, {"twigs": 3}).held)
        pooled = self.session("pooled")
        self.assertEqual(pooled.reserve(host, {"twigs": 3}).reserved, ("python-nest", {"twigs": 3}))
        pooled.close()
        self.assertRaises(kestrel.Held, self.session("rival").reserve, host, {"twigs": 1})

    def test_scan(self) -> None:
        def visited() -> list[str]:
            for scales in range(3):
                self.client.report(f"python-{scales}", {"scales": scales})
            hosts: list[kestrel.Host] = []
            answer = self.client.scan("scales > 0", hosts.append, order_by="scales", descending=True)
            self.assertEqual(answer.hosts, [])
            return [host.id for host in hosts if 0 <= host.age_ms < 3000]

        self.eventually(lambda: visited() == ["python-2", "python-1"])
        self.assertRaises(ZeroDivisionError, self.client.scan, "", lambda _: 1 / 0)
        self.assertRaises(kestrel.Invalid, self.client.scan, "scales <", print)

    def test_announce_and_retire(self) -> None:
        hosts = [f"python-coming-{number}" for number in range(100)]
        self.client.announce(*hosts)
        self.eventually(lambda: self.client.search("").census.silent >= len(hosts))
        self.assertTrue(self.client.search("").incomplete)
        self.client.retire(*hosts)
        self.eventually(lambda: self.client.search("").census.silent < len(hosts))
        self.assertRaises(kestrel.Invalid, self.client.announce, "")
