"""Tests of creations, bundles and requests, against the cluster of test_cluster."""

import unittest
from concurrent.futures import ThreadPoolExecutor

import kestrel
from test_cluster import ClusterCase

_MIB = 1 << 20


class WholeRecordTest(ClusterCase):
    def test_a_record_is_created_once_with_its_value(self) -> None:
        session = self.session("first")
        self.assertRaises(kestrel.NotFound, session.acquire, self.key, if_exists=True)
        self.assertRaises(kestrel.NotFound, session.request, self.key)
        with session.create(self.key, b"\xff") as lease:
            self.assertEqual((lease.held, lease.value, lease.version), (True, b"\xff", 1))
            self.assertRaises(kestrel.Exists, self.session("second").create, self.key, b"other")
        self.assertRaises(kestrel.Exists, session.create, self.key, b"again")
        self.assertEqual(session.acquire(self.key, if_exists=True).value, b"\xff")

    def test_a_waiter_does_not_bring_a_deleted_record_back(self) -> None:
        lease = self.session("first").create(self.key, b"")
        with ThreadPoolExecutor() as threads:
            waiting = threads.submit(self.session("second").acquire, self.key, wait=True, if_exists=True)
            self.eventually(lambda: self.client.get(self.key).queue)
            self.client.delete(self.key, lease.fence)
            self.assertRaises(kestrel.NotFound, waiting.result)
        self.assertRaises(kestrel.NotFound, self.client.get, self.key)

    def test_a_waiter_for_an_existing_record_gets_no_new_one(self) -> None:
        lease = self.session("first").create(self.key, b"")
        with ThreadPoolExecutor() as threads:
            plain = threads.submit(self.session("second").acquire, self.key, wait=True)
            self.eventually(lambda: self.client.get(self.key).queue)
            third = self.session("third")
            waiting = threads.submit(third.acquire, self.key, wait=True, if_exists=True)
            self.eventually(lambda: len(self.client.get(self.key).queue) == 2)
            self.client.delete(self.key, lease.fence)
            plain.result().release()
            self.assertRaises(kestrel.NotFound, waiting.result)

    def test_a_watch_starts_before_it_is_read(self) -> None:
        lease = self.session("first").create(self.key, b"")
        changes = self.client.watch(self.key)
        lease.put(b"first")
        with ThreadPoolExecutor() as threads:
            change = threads.submit(next, changes)
            while not change.done():
                lease.put(b"later")
        self.assertEqual(change.result().record.value, b"first")

    def test_a_feed_resumes_with_whole_batches(self) -> None:
        session = self.session("first")
        session.create(self.key, b"old")
        synced = next(batch for batch in self.client.feed(self.key) if batch.kind == "SYNCED")
        self.assertEqual([change.record.value for change in synced.changes], [b"old"])
        session.create_bundle("fed", {self.key + "a": b"1", self.key + "b": b"2"})
        batch = next(b for b in self.client.feed(self.key, {synced.home: synced.position}) if b.changes)
        self.assertEqual([c.record.value for c in batch.changes if c.kind == "PUT"], [b"1", b"2"])
        self.assertEqual(batch.changes[-1].record.bundle, "fed")
        self.assertRaises(kestrel.Invalid, next, self.client.feed(self.key, {synced.home: "nonsense"}))

    def test_a_bundle_is_created_whole_or_not_at_all(self) -> None:
        session = self.session("first")
        session.create(self.key + "/2", b"")
        values = {self.key + "/1": b"", self.key + "/2": b""}
        self.assertRaises(kestrel.Exists, session.create_bundle, self.id(), values)
        self.assertRaises(kestrel.NotFound, self.client.get, self.key + "/1")
        self.assertRaises(kestrel.Invalid, session.create_bundle, self.id(), {})

    def test_a_request_takes_the_whole_bundle(self) -> None:
        # These values need several pages of events.
        values = {f"{self.key}/{i}": bytes([i]) * _MIB for i in range(3)}
        first = self.session("first", pool="chains").create_bundle(self.id(), values)
        self.assertEqual({lease.key: lease.value for lease in [first, *first.mates]}, values)
        self.assertRaises(kestrel.Held, self.session("stranger").request, first.key)
        with ThreadPoolExecutor() as threads:
            requested = threads.submit(self.session("second", pool="chains").request, f"{self.key}/1")
            self.eventually(lambda: first.recalled)
            first.put(b"last")
            first.release()
            second = requested.result()
        leases = [second, *second.mates]
        self.assertEqual({lease.key: lease.value for lease in leases}, values | {first.key: b"last"})
        self.assertTrue(all(lease.held for lease in leases))

    def test_requests_that_race_are_each_answered(self) -> None:
        values = {f"{self.key}/{i}": b"" for i in range(3)}
        self.session("first").create_bundle(self.id(), values).release()

        def visit(name: str) -> None:
            session = self.session(name, pool="racers")
            for key in list(values) * 3:
                with session.request(key) as lease:
                    self.assertEqual(len(lease.mates), 2)

        with ThreadPoolExecutor() as threads:
            list(threads.map(visit, "abc"))


class SpaceTest(unittest.TestCase):
    def test_keys_agree_with_the_command_line(self) -> None:
        self.assertEqual(kestrel.space_key("subscribers", "123456789"), "subscribers.38/123456789")
        self.assertEqual(kestrel.space_key("subscribers", "5"), "subscribers.46/5")
        self.assertEqual(kestrel.space_key("subscribers", "7"), "subscribers.02/7")
