"""Tests of what a session does when a home moves. A stand-in for the node tells it so."""

import threading
import time
import unittest
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor, wait
from queue import SimpleQueue
from unittest import mock

import kestrel
from kestrel.transport import Message

TTL = 3600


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
            return {"site": "site", "ttl_ms": TTL * 1000, "renewal_period_ms": 200}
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

    def hear(self, cell: int, *events: Message) -> None:
        self._apply({"cursor": cursor(cell, 1), "events": list(events)})

    def freeze(self, cell: int = 1, epoch: int = 1) -> None:
        self.hear(cell, {"kind": "MOVING", "home": "h", "epoch": str(epoch)})

    def repeat(
        self, leases: Iterable[kestrel.Lease], cell: int = 2, epoch: int = 1, *, more: bool = False
    ) -> None:
        """Have a cell repeat grants. With more, their bundle goes on in the next page."""
        grants = [grant(each.key, each.fence, epoch=str(epoch), bundle=each._bundle) for each in leases]
        for each in grants if more else grants[:-1]:
            each["bundle_follows"] = bool(each["bundle"])
        self.hear(cell, *({"kind": "GRANTED", "grant": each} for each in grants))

    def arrive(self, cell: int = 2) -> None:
        self.hear(cell, {"kind": "MOVED", "home": "h", "waiting": []})

    def confirm(self, cell: int, *, ended: bool = False) -> None:
        confirmation = {**cursor(cell, 0), "ended": ended, "sequence": 1, "barrier": 0}
        self._confirm([confirmation], {1: time.monotonic()})


class MoveTest(unittest.TestCase):
    def setUp(self) -> None:
        self.now = 1.0
        clock = mock.patch.multiple(time, monotonic=lambda: self.now, clock_gettime=lambda _: self.now)
        clock.start()
        self.addCleanup(clock.stop)
        self.session = ScriptedSession()
        self.addCleanup(self.session.released.set)
        self.addCleanup(self.session.close)

    def renew_for_a_ttl(self, *cells: int) -> None:
        self.now += TTL
        for cell in cells:
            self.session.confirm(cell)

    def test_a_lease_is_held_throughout_a_move(self) -> None:
        lease = self.session.acquire("h/a")
        self.session.freeze()
        self.assertTrue(lease.held)
        self.session.repeat([lease])
        self.session.arrive()
        self.assertTrue(lease.held)
        self.session.confirm(1, ended=True)
        self.renew_for_a_ttl(2)
        self.assertTrue(lease.held)
        self.assertFalse(self.session._undoer.busy(lease.key))
        self.session.confirm(2, ended=True)
        self.assertTrue(lease.lost)

    def test_no_cell_gives_a_moving_lease_time_before_it_is_repeated(self) -> None:
        lease, other = self.session.acquire("h/a"), self.session.acquire("hh/a")
        self.session.freeze()
        self.renew_for_a_ttl(1, 2)
        self.assertEqual((lease.held, lease.lost, other.held), (False, False, True))
        self.session.confirm(1, ended=True)
        self.session.repeat([lease])
        self.assertTrue(lease.held)

    def test_a_repeat_gives_no_time_and_may_overtake_the_notice(self) -> None:
        lease = self.session.acquire("h/a")
        self.session.repeat([lease])
        self.assertTrue(lease.held)
        self.renew_for_a_ttl(1)
        self.assertFalse(lease.held)
        self.session.freeze()
        self.session.arrive()
        self.session.confirm(2)
        self.assertTrue(lease.held)

    def test_a_late_repeat_does_not_take_a_lease_back_to_a_cell_that_it_has_left(self) -> None:
        lease = self.session.acquire("h/a")
        self.session.freeze()
        self.session.repeat([lease], cell=3, epoch=2)
        self.session.repeat([lease], cell=2, epoch=1)
        self.renew_for_a_ttl(1, 2)
        self.assertFalse(lease.held)
        self.session.freeze(cell=2, epoch=2)
        self.session.confirm(3)
        self.assertTrue(lease.held)

    def test_a_lease_stays_when_its_move_is_called_off(self) -> None:
        lease = self.session.acquire("h/a")
        self.session.freeze()
        self.session.repeat([lease], cell=1)
        self.session.arrive(cell=1)
        self.renew_for_a_ttl(1)
        self.assertTrue(lease.held)

    def test_a_moving_lease_ends_by_a_revoke_or_a_close(self) -> None:
        revoked, closed = self.session.acquire("h/a"), self.session.acquire("h/b")
        self.session.freeze()
        self.session.hear(2, {"kind": "REVOKED", "grant": grant(revoked.key, revoked.fence)})
        self.assertEqual((revoked.lost, closed.held), (True, True))
        self.session.close()
        self.assertEqual((closed.lost, closed.held), (True, False))

    def test_a_moving_lease_ends_with_the_attachment_that_it_came_to(self) -> None:
        lease = self.session.acquire("h/a")
        self.session.freeze()
        self.session.confirm(2, ended=True)
        self.session.repeat([lease])
        self.session.arrive()
        self.assertTrue(lease.lost)

    def test_a_repeat_does_not_bring_a_released_lease_back(self) -> None:
        lease = self.session.acquire("h/a")
        self.session.freeze()
        self.session.released.set()
        lease.release()
        self.session.repeat([lease])
        self.session.confirm(2)
        self.assertEqual((lease.held, lease.lost), (False, True))

    def test_a_bundle_that_is_lost_in_the_middle_of_its_repeats_goes_back_whole(self) -> None:
        self.session.bundle = "label"
        leases = [self.session.acquire(f"h/{i}") for i in range(3)]
        self.session.repeat(leases[:1], more=True)
        self.session.confirm(1, ended=True)
        self.session.repeat(leases[1:])
        self.assertTrue(all(lease.lost for lease in leases))
        self.assertEqual(self.session.calls.get(timeout=30)[1]["bundle_fences"], [2, 3])

    def test_a_bundle_that_a_move_cuts_short_is_taken_from_the_next_cell(self) -> None:
        threads = ThreadPoolExecutor()
        self.addCleanup(threads.shutdown, wait=False)
        requested = threads.submit(self.session.request, "h/0")
        terms = {"request_id": self.session.calls.get(timeout=30)[1]["request_id"], "bundle": "label"}

        def granted(i: int, epoch: int) -> Message:
            more = {**terms, "epoch": epoch, "bundle_follows": i < 2}
            return {"kind": "GRANTED", "grant": grant(f"h/{i}", i + 1, **more)}

        self.session.hear(1, granted(0, 0))
        self.session.freeze()
        self.assertFalse(self.session._leases)
        self.session.hear(2, *(granted(i, 1) for i in range(3)))
        self.session.confirm(2)
        self.assertEqual([mate.held for mate in requested.result(timeout=30).mates], [True, True])

    def test_a_bundle_that_did_not_come_along_is_given_up_in_one_step(self) -> None:
        self.session.bundle = "label"
        leases = [self.session.acquire(f"h/{i}") for i in range(3)]
        self.session.freeze()
        self.session.arrive()
        self.assertTrue(all(lease.lost for lease in leases))
        self.assertEqual(self.session.calls.get(timeout=30)[1]["bundle_fences"], [2, 3])

    def test_a_release_does_not_overtake_the_return_of_its_lost_bundle(self) -> None:
        self.session.bundle = "label"
        first, *mates = (self.session.acquire(f"h/{i}") for i in range(3))
        first.mates = mates
        self.session.freeze()
        self.session.arrive()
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

    def test_an_invalid_release_is_no_success_and_is_not_repeated_for_good(self) -> None:
        lease = self.session.acquire("h/a")
        self.session.failures += [kestrel.Invalid("unknown home")] * 2
        self.session.released.set()
        self.assertRaises(kestrel.Unknown, lease.release)
        self.assertTrue(self.session.acquire("h/a").held)
        self.assertEqual(self.session.calls.qsize(), 2)

    def release_during_a_close(self, failure: kestrel.Error | None) -> BaseException | None:
        session, asked, answered = ScriptedSession(), threading.Event(), threading.Event()
        lease = session.acquire("h/a")
        session.released.set()

        def close(_: str) -> Message:
            asked.set()
            answered.wait()
            if failure:
                raise failure
            return {}

        with ThreadPoolExecutor() as threads:
            with mock.patch.object(session, "_call", close):
                threads.submit(session.close)
                asked.wait()
            releasing = threads.submit(lease.release)
            early = wait([releasing], 0.1).done
            answered.set()
        self.assertTrue(session.calls.empty())
        self.assertFalse(early)
        return releasing.exception()

    def test_a_release_during_a_close_leaves_the_record_to_it(self) -> None:
        self.assertIsNone(self.release_during_a_close(None))
        self.assertIsInstance(self.release_during_a_close(kestrel.Unknown("no answer")), kestrel.Unknown)

    def test_many_leases_take_few_threads(self) -> None:
        for i in range(200):
            self.session.acquire(f"h/{i}")
        before = threading.active_count()
        self.session.freeze()
        self.session.arrive()
        self.assertLess(threading.active_count() - before, 20)
        self.session.released.set()
        self.assertEqual(len({self.session.calls.get(timeout=30)[1]["key"] for _ in range(200)}), 200)

    def test_a_lease_that_was_lost_on_the_way_is_given_back(self) -> None:
        lease = self.session.acquire("h/a")
        self.session.confirm(1, ended=True)
        self.session.repeat([lease])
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
