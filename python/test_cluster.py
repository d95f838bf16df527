"""Tests against a running cluster: KESTREL_HTTP is a node's HTTP address and KESTREL_HOME a home."""

import os
import sys
import threading
import time
import unittest
import warnings
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import kestrel


class ClusterCase(unittest.TestCase):
    def setUp(self) -> None:
        self.client = kestrel.Client(os.environ["KESTREL_HTTP"])
        self.key = f"{os.environ['KESTREL_HOME']}/{self.id()}"

    def session(self, name: str, client: kestrel.Client | None = None, pool: str = "") -> kestrel.Session:
        session = kestrel.Session(client or self.client, name, ttl=5, pool=pool)
        self.addCleanup(session.close)
        return session

    def eventually(self, condition: Callable[[], object]) -> None:
        deadline = time.monotonic() + 30
        while not condition():
            self.assertLess(time.monotonic(), deadline, "the condition never held")
            time.sleep(0.02)


class ClusterTest(ClusterCase):
    def test_a_lease_fences_writes(self) -> None:
        with self.session("first").acquire(self.key) as lease:
            self.assertTrue(lease.held)
            version = lease.put(b"\xff\x00")
            self.assertRaises(kestrel.VersionMismatch, lease.put, b"no", if_version=version + 1)
            self.assertRaises(kestrel.Held, self.session("second").acquire, self.key)
            record = self.client.get(self.key)
            self.assertEqual(
                (record.value, record.version, record.fence), (b"\xff\x00", version, lease.fence)
            )
            self.assertEqual([r.key for r in self.client.records(self.key, owner="first")], [self.key])
        self.assertFalse(lease.held)
        self.assertRaises(kestrel.Fenced, self.client.put, self.key, b"late", lease.fence)
        changes = self.client.watch(self.key, after=0)
        self.assertEqual(next(c for c in changes if c.kind == "PUT").record.value, b"\xff\x00")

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
        self.client.put(self.key, b"", first.fence, aliases=kestrel.Aliases(add=[guti]))
        self.assertEqual(self.client.resolve(guti).aliases, [guti])

    def test_records_expire(self) -> None:
        session = self.session("owner")
        session.create(self.key + "/left", b"", expiry=kestrel.Expiry(unowned=1)).release()
        lease = session.create(self.key, b"", expiry=kestrel.Expiry(unowned=3600))
        self.assertEqual(self.client.get(self.key).expiry, kestrel.Expiry(unowned=3600))
        self.assertRaises(kestrel.Invalid, kestrel.Expiry, unowned=-0.5)
        lease.put(b"last", expiry=kestrel.Expiry(unwritten=0.5))
        self.eventually(lambda: lease.lost)
        deletes = (change for change in self.client.watch(self.key, after=0) if change.kind == "DELETE")
        causes = {change.record.key: change.expired for change in (next(deletes), next(deletes))}
        self.assertEqual(causes, {self.key + "/left": "UNOWNED", self.key: "UNWRITTEN"})

    @unittest.skipUnless(sys.platform == "linux", "names Linux's clocks")
    def test_a_suspend_counts_against_a_lease(self) -> None:
        session = self.session("sleeper")
        lease = session.acquire(self.key)
        read = time.clock_gettime

        def after_a_suspend(clock: int) -> float:
            leapt = clock == time.CLOCK_BOOTTIME and threading.current_thread() is threading.main_thread()
            return read(clock) + 60 * leapt

        self.assertTrue(lease.held)
        with mock.patch("time.clock_gettime", after_a_suspend):
            self.assertFalse(lease.held)

    def test_the_queue_gets_the_last_value(self) -> None:
        first = self.session("first").acquire(self.key)
        first.put(b"handed on")
        with ThreadPoolExecutor() as threads:
            waiting = threads.submit(self.session("second").acquire, self.key, wait=True)
            self.eventually(lambda: self.client.get(self.key).queue)
            first.release()
            second = waiting.result()
        self.assertEqual(second.value, b"handed on")
        self.assertGreater(second.fence, first.fence)

    def test_a_handed_record_goes_back_to_its_own_pool(self) -> None:
        owner = self.session("owner", pool=self.id() + "-own")
        self.session("bystander", pool=self.id() + "-other").acquire(self.key + "2")
        lease = owner.acquire(self.key)
        owner._call("Release", key=self.key, fence=lease.fence, to="bystander")
        self.eventually(lambda: not self.client.get(self.key).owner)
        record = self.client.transport.call("Ownership/Get", {"key": self.key})["record"]
        self.assertEqual(record["pool"], self.id() + "-own")

    def test_a_handed_record_keeps_its_pool_if_its_session_ends_first(self) -> None:
        owner = self.session("owner", pool=self.id() + "-own")
        bystander = self.session("leaver", pool=self.id() + "-other")
        bystander.acquire(self.key + "2")
        lease = owner.acquire(self.key)
        with mock.patch.object(bystander, "_give_back"):
            owner._call("Release", key=self.key, fence=lease.fence, to="leaver")
            bystander.close()
        self.eventually(lambda: not self.client.get(self.key).owner)
        record = self.client.transport.call("Ownership/Get", {"key": self.key})["record"]
        self.assertEqual(record["pool"], self.id() + "-own")

    def test_a_request_ends_when_its_record_is_handed_to_another_pool(self) -> None:
        owner, asker = self.session("owner", pool="pool"), self.session("asker", pool="pool")
        lease = owner.acquire(self.key)
        # A session of this library would give the record back.
        call = self.client.transport.call
        opened = call("Ownership/OpenSession", {"name": "stranger", "pool": "other", "ttl_ms": 10000})
        with ThreadPoolExecutor() as threads:
            request = threads.submit(asker.request, self.key)
            self.eventually(lambda: lease.recalled)
            owner._call("Release", key=self.key, fence=lease.fence, to="stranger")
            self.assertRaises(kestrel.Held, request.result)
        call("Ownership/CloseSession", {"session": opened["session"]})

    def test_a_released_record_does_not_return_after_a_request_that_gave_up(self) -> None:
        lease = self.session("owner", pool="pool").acquire(self.key)
        asker = self.session("asker", pool="pool")
        asker._call("Acquire", key=self.key, request_id=1, queue=True, recall=True)
        self.eventually(lambda: lease.recalled)
        asker._call("Cancel", key=self.key, request_id=1)
        lease.release()
        record = self.client.get(self.key)
        self.assertEqual((record.owner, record.fence), ("", lease.fence))

    def test_a_session_that_has_closed_can_be_closed_again(self) -> None:
        with kestrel.Session(self.client, "twice") as session:
            session.acquire(self.key)
            session.close()
        self.assertEqual(self.client.get(self.key).owner, "")

    def test_a_lease_is_renewed_until_it_is_revoked(self) -> None:
        lease = self.session("first").acquire(self.key)
        deadline = lease._attachment.deadline
        self.eventually(lambda: lease._attachment.deadline > deadline + 0.3)
        self.client.transport.call("Ownership/Revoke", {"key": self.key})
        self.eventually(lambda: lease.recalled)
        self.assertEqual((lease.held, lease.lost), (False, False))
        self.client.transport.call("Ownership/Revoke", {"key": self.key, "force": True})
        self.eventually(lambda: lease.lost)

    def test_a_session_does_not_queue_behind_itself(self) -> None:
        session = self.session("first")
        lease = session.acquire(self.key)
        self.assertRaises(kestrel.Held, session.acquire, self.key, wait=True)
        self.assertFalse(lease.lost)

    def test_the_node_chooses_the_default_ttl(self) -> None:
        default = self.client.transport.call("Ownership/OpenSession", {"name": "plain"})["ttl_ms"]
        with kestrel.Session(self.client, "first") as session:
            self.assertEqual(session._ttl, default / 1000)

    def test_a_forked_child_has_no_part_in_the_session(self) -> None:
        session = self.session("parent")
        lease = session.acquire(self.key)
        with warnings.catch_warnings():
            warnings.simplefilter("ignore", DeprecationWarning)
            child = os.fork()
        if not child:
            try:
                self.assertEqual((lease.held, lease.lost), (False, True))
                self.assertRaises(kestrel.Refused, lease.put, b"child")
                self.assertRaises(kestrel.Refused, session.acquire, self.key + "2")
                lease.release()
                session.close()
                with kestrel.Session(self.client, "child") as own:
                    own.acquire(self.key + "2").put(b"child")
                os._exit(0)
            finally:
                os._exit(1)
        self.assertEqual(os.waitpid(child, 0)[1], 0)
        self.assertEqual(lease.put(b"parent"), 1)
        self.assertFalse(lease.lost)

    def test_bad_input(self) -> None:
        self.assertRaises(kestrel.NotFound, self.client.get, self.key)
        self.assertRaises(kestrel.Invalid, self.client.get, "no-such-home/key")
        self.assertRaises(kestrel.Invalid, self.client.put, self.key, bytes((1 << 20) + 1), 1)
        self.assertRaises(kestrel.Invalid, self.client.put, self.key, bytes(20 << 20), 1)
        self.assertRaises(kestrel.Invalid, self.client.search, "cpu <")

    def test_search(self) -> None:
        def found() -> list[kestrel.Host]:
            self.client.report("python-host", {"cpu": 12})
            return [host for host in self.client.search("cpu < 50").hosts if host.id == "python-host"]

        self.eventually(found)
        self.assertNotIn("python-host", [host.id for host in self.client.search("cpu > 50").hosts])


if __name__ == "__main__":
    unittest.main()
