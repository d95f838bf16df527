"""Each thread outlives a failure, or ends every belief, says so, and opens the session again."""

import json
import socket
import sys
import threading
from asyncio import CancelledError
from collections.abc import Callable
from concurrent import futures
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from types import FrameType
from unittest import mock

import kestrel
from kestrel import sidecar
from stand_in import KEYS, Message, QuietTest, StandIn, eventually

# Java's tests run the same.
SCENARIOS = Path(__file__).parents[2] / "internal/sidecar/testdata/failures.json"
LIBRARY = str(Path(kestrel.__file__).parent)


def held(session: sidecar.Session) -> list[sidecar.Lease]:
    leases: list[sidecar.Lease] = []

    def holds_all() -> bool:
        leases[:] = [lease for lease in session.leases if lease.held]
        return len(leases) == len(KEYS)

    eventually(holds_all)
    return leases


class Steps:
    """Notes each call that the library makes of its own functions, and raises at the first of one kind."""

    def __init__(self, failing: str, failure: type[BaseException]) -> None:
        self.seen: set[str] = set()
        self._failing, self._failure = failing, failure

    def __call__(self, frame: FrameType, _event: str, _argument: object) -> None:
        caller = frame.f_back
        if caller and all(each.f_code.co_filename.startswith(LIBRARY) for each in (caller, frame)):
            step = f"{caller.f_code.co_name}:{caller.f_lineno} calls {frame.f_code.co_name}"
            self.seen.add(step)
            if step == self._failing:
                self._failing = ""
                raise self._failure


class FailureTest(QuietTest):
    def test_the_scenarios(self) -> None:
        for scenario in json.loads(SCENARIOS.read_text()):
            with self.subTest(scenario["name"]), StandIn() as car:
                self.play(car, scenario)

    def play(self, car: StandIn, scenario: Message) -> None:
        throwing, worked, start = set(scenario.get("throws", ())), set(), threading.Thread.start

        def reach(place: str) -> None:
            if place in throwing:
                throwing.difference_update({"work"} & {place})
                raise CancelledError

        def start_unless_refused(thread: threading.Thread) -> None:
            if thread.name in KEYS and "thread" in throwing:
                throwing.remove("thread")
                raise RuntimeError("can't start new thread")
            start(thread)

        def work(lease: sidecar.Lease) -> None:
            reach("work")
            worked.add(lease)

        self.log.side_effect = lambda _: reach("log")
        car.enter_context(mock.patch.object(threading.Thread, "start", start_unless_refused))
        session = car.open(work, lambda: reach("notify"))
        if "ends" in scenario:
            old, car.next_opening, car.unanswered = held(session), scenario.get("reopening", []), {"put"}
            write = old[0].put_async(b"")
            car.send(**scenario["ends"])
            self.assertRaises(kestrel.Unknown, write.result, 40)
            self.assertFalse(any(lease.held for lease in old))
            eventually(lambda: all(car.told(lease) == ["granted", "lost"] for lease in old))
        leases, car.unanswered = held(session), {"put"}
        eventually(lambda: worked.issuperset(leases))
        leases[0].put_async(b"last").add_done_callback(lambda _: reach("callback"))
        eventually(lambda: any(put["value"] for put in car.asked("put")))
        car.send(id=car.asked("put")[-1]["id"], result=1)
        car.tell("recalled", leases[0])
        eventually(lambda: car.told(leases[0]) == ["granted", "recalled", "released"])
        self.assertEqual((leases[1].held, car.fence), (True, 2 if "ends" in scenario else 1))

    def each_step(self, failure: type[BaseException], play: Callable[[StandIn, Steps], None]) -> None:
        with StandIn() as car:
            play(car, calm := Steps("", failure))
        self.assertGreater(len(calm.seen), 10)
        for step in sorted(calm.seen.copy()):
            with self.subTest(step), StandIn() as car:
                play(car, Steps(step, failure))

    def test_each_step_of_the_librarys_threads_may_fail(self) -> None:
        self.addCleanup(threading.settrace, None)
        self.each_step(MemoryError, self.live_and_end)

    def live_and_end(self, car: StandIn, steps: Steps) -> None:
        """Take leases through a write, a doubt, a recall and a release. If they are lost, take the next."""
        working: set[sidecar.Lease] = set()

        def work(lease: sidecar.Lease) -> None:
            try:
                working.add(lease)
                lease.sleep()
            finally:
                working.discard(lease)

        def all_are(condition: Callable[[sidecar.Lease], bool]) -> None:
            eventually(lambda: all(lease.lost or condition(lease) for lease in leases))

        threading.settrace(steps)
        session = car.open(work)
        for _ in range(2):
            leases = held(session)
            all_are(working.__contains__)
            car.seconds = car.until
            self.assertFalse(any(lease.held for lease in leases))
            all_are(lambda lease: "doubt" in car.told(lease) and lease not in working)
            car.until += 1
            all_are(lambda lease: "resumed" in car.told(lease) and lease in working)
            with suppress(kestrel.Error):
                leases[0].put(b"")
                car.tell("recalled", leases[0])
                leases[1].release()
            all_are(lambda lease: False)
            eventually(lambda: all({"released", "lost"} & set(car.told(each)) for each in leases))  # noqa: B023
            if not any("lost" in car.told(lease) for lease in leases):
                return
        self.fail("one failure has cost the leases twice")

    def test_a_signals_handler_may_raise_at_each_step_of_a_call(self) -> None:
        def play(car: StandIn, steps: Steps) -> None:
            first, second = held(car.open())
            sys.settrace(steps)
            with suppress(KeyboardInterrupt):
                first.put(b"")
                first.sleep(0)
                first.release()
            sys.settrace(None)
            eventually(lambda: first.held or first.lost)
            self.assertEqual(second.put(b""), 1)

        self.each_step(KeyboardInterrupt, play)

    def test_no_lease_is_held_past_the_deadline_whatever_has_failed(self) -> None:
        with StandIn() as car:
            leases = held(car.open())
            with mock.patch("kestrel.sidecar.beliefs.Event", side_effect=MemoryError):
                car.seconds = car.until
                with suppress(MemoryError):
                    self.assertFalse(leases[0].held)
                self.assertFalse(leases[1].held)
            eventually(lambda: all(car.told(lease) == ["granted", "doubt"] for lease in leases))

    def test_a_session_opens_again_once_there_is_a_descriptor(self) -> None:
        with StandIn() as car:
            session = car.open()
            held(session)
            with mock.patch.object(socket, "socket", side_effect=OSError("too many open files")) as make:
                car.send(id=0)
                eventually(lambda: make.called)
            self.assertEqual(held(session)[0].fence, 2)

    def test_a_call_ends_in_time_and_its_late_grant_is_given_back(self) -> None:
        with ThreadPoolExecutor() as threads, StandIn() as car:
            session, car.unanswered = car.open(), {"acquire", "put"}
            write = held(session)[0].put_async(b"")
            waiting = threads.submit(session.acquire, "home/queued", wait=True)
            eventually(lambda: car.asked("acquire"))
            trying = threads.submit(session.acquire, "home/tried")
            eventually(lambda: len(car.asked("acquire")) == 2)
            for _ in range(41):
                self.assertFalse(write.done())
                car.seconds += 1
                eventually(
                    lambda: sum(each["clock_us"] == car.seconds * 1e6 for each in car.asked("alive")) > 2
                )
            self.assertRaises(kestrel.Unknown, write.result, 40)
            self.assertRaises(kestrel.Unknown, trying.result, 40)
            eventually(
                lambda: [each["id"] for each in car.asked("withdraw")] == [car.asked("acquire")[1]["id"]]
            )
            self.assertFalse(waiting.done())

    def test_a_cancel_that_outlasts_its_call_is_left_to_the_next_sidecar(self) -> None:
        with StandIn() as car:
            held(car.open())
            car.send(event="undoing", receipt="kept")
            car.send(event="undoing", receipt="forgotten")
            car.send(event="undone", receipt="forgotten")
            car.send(id=0)
            eventually(lambda: len(car.asked("open")) > 1)
            self.assertEqual(car.asked("open")[1]["unanswered"], ["kept"])

    def test_a_close_outlasts_the_timeout_of_other_calls(self) -> None:
        with ThreadPoolExecutor() as threads, StandIn() as car:
            session, car.unanswered = car.open(), {"close", "wait_standby"}
            closing = threads.submit(session.close)
            eventually(lambda: car.asked("close"))
            later = threads.submit(session.wait_standby)
            while not futures.wait([later], 0.01).done:
                car.seconds += 1
            car.send(id=car.asked("close")[0]["id"], result=None)
            closing.result(40)

    def test_no_pulse_waits_for_the_date(self) -> None:
        wait = threading.Event.wait
        with mock.patch.object(threading.Event, "wait", lambda event, _=None: wait(event)), StandIn() as car:
            car.open()
            eventually(lambda: len(car.asked("alive")) > 3)
