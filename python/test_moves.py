"""Tests of what a session does when a home moves. A stand-in for the node tells it so."""

import threading
import unittest
from concurrent.futures import ThreadPoolExecutor
from queue import SimpleQueue

import kestrel
from kestrel.transport import Message


def cursor(cell: int, position: int) -> Message:
    return {"cell": str(cell), "attachment": "1", "position": position}


def grant(key: str, fence: int, **more: object) -> Message:
    plain = {"value": "", "version": 0, "bundle": "", "recalled": False, "request_id": 0}
    return {"key": key, "fence": fence, **plain, **more}


class ScriptedSession(kestrel.Session):
    """Grants each acquire that does not queue, and keeps releases waiting."""

    def __init__(self) -> None:
        self.calls: SimpleQueue[tuple[str, Message]] = SimpleQueue()
        self.bundle, self.fence, self.released = "", 0, threading.Event()
        self.failures: list[kestrel.Error] = []
        super().__init__(kestrel.Client("http://127.0.0.1:1"), "scripted")

    def _renew(self) -> None: ...

    def _read_events(self) -> None: ...

    def _call(self, method: str, **request: object) -> Message:
        if method == "OpenSession":
            return {"site": "site", "ttl_ms": 3_600_000, "renewal_period_ms": 200}
        if method != "Acquire" or request["queue"]:
            self.calls.put((method, request))
        if self.failures:
            raise self.failures.pop()
        if method == "Release":
            self.released.wait()
        answer: Message = {"cursor": cursor(1, 0), "fresh": True}
        if method == "Acquire" and not request["queue"]:
            self.fence += 1
            answer["grant"] = grant(str(request["key"]), self.fence, bundle=self.bundle)
        return answer

    def freeze(self) -> None:
        self._apply({"cursor": cursor(1, 1), "events": [{"kind": "MOVING", "home": "h", "epoch": "1"}]})


class MoveTest(unittest.TestCase):
    def setUp(self) -> None:
        self.session = ScriptedSession()
        self.addCleanup(self.session.released.set)
        self.addCleanup(self.session.close)

    def test_a_bundle_is_given_up_in_one_step(self) -> None:
        self.session.bundle = "label"
        leases = [self.session.acquire(f"h/{i}") for i in range(3)]
        self.session.freeze()
        self.assertTrue(all(lease.lost for lease in leases))
        self.assertEqual(self.session.calls.get(timeout=30)[1]["bundle_fences"], [2, 3])

    def test_a_release_does_not_overtake_the_return_of_its_lost_bundle(self) -> None:
        self.session.bundle = "label"
        first, *mates = (self.session.acquire(f"h/{i}") for i in range(3))
        first.mates = mates
        self.session.freeze()
        self.session.released.set()
        first.release()
        self.assertEqual(self.session.calls.get(timeout=30)[1]["bundle_fences"], [2, 3])
        self.assertTrue(self.session.calls.empty())

    def test_a_failed_release_is_repeated_in_one_step(self) -> None:
        first, *mates = (self.session.acquire(f"h/{i}") for i in range(3))
        first.mates = mates
        self.session.failures.append(kestrel.Refused("the node is stopping"))
        self.assertRaises(kestrel.Unknown, first.release)
        for _ in range(2):
            _, request = self.session.calls.get(timeout=30)
            self.assertEqual((request["fence"], request["bundle_fences"]), (1, [2, 3]))
        self.assertTrue(self.session.calls.empty())

    def test_many_leases_take_few_threads(self) -> None:
        for i in range(200):
            self.session.acquire(f"h/{i}")
        before = threading.active_count()
        self.session.freeze()
        self.assertLess(threading.active_count() - before, 20)
        self.session.released.set()
        self.assertEqual(len({self.session.calls.get(timeout=30)[1]["key"] for _ in range(200)}), 200)

    def test_a_lease_that_was_lost_on_the_way_is_given_back(self) -> None:
        lease = self.session.acquire("h/a")
        repeated = {"kind": "GRANTED", "grant": grant("h/a", lease.fence, epoch="1")}
        self.session._apply({"cursor": cursor(2, 1), "events": [repeated]})
        self.session._confirm([{**cursor(1, 0), "ended": True, "sequence": 0}], {})
        self.assertTrue(lease.lost)
        self.assertEqual(self.session.calls.get(timeout=30)[0], "Release")

    def test_a_waiter_takes_a_lease_that_comes_recalled(self) -> None:
        threads = ThreadPoolExecutor()
        self.addCleanup(threads.shutdown, wait=False)
        waiting = threads.submit(self.session.acquire, "h/a", wait=True)
        request_id = self.session.calls.get(timeout=30)[1]["request_id"]
        granted = {"kind": "GRANTED", "grant": grant("h/a", 9, request_id=request_id, recalled=True)}
        self.session._apply({"cursor": cursor(1, 1), "events": [granted]})
        self.assertTrue(waiting.result(timeout=30).recalled)

    def test_a_waiter_keeps_its_place(self) -> None:
        threads = ThreadPoolExecutor()
        self.addCleanup(threads.shutdown, wait=False)
        waiting = threads.submit(self.session.acquire, "h/a", wait=True)
        request_id = self.session.calls.get(timeout=30)[1]["request_id"]
        self.session.freeze()
        moved = {"kind": "MOVED", "home": "h", "waiting": [str(request_id)]}
        granted = {"kind": "GRANTED", "grant": grant("h/a", 9, request_id=request_id, epoch="1")}
        self.session._apply({"cursor": cursor(1, 2), "events": [moved, granted]})
        self.assertEqual(waiting.result(timeout=30).fence, 9)
        self.assertTrue(self.session.calls.empty())
