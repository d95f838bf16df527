"""A feed's status, against scripted calls and a clock that the test sets."""

import threading
import unittest
from collections.abc import Generator
from unittest import mock

from kestrel import feed
from kestrel.transport import Message


def _status(made_ms: int) -> list[Message]:
    return [{"home": "", "behind": 0, "unreachable": [], "made_ms": str(made_ms), "age_ms": 0}]


class FeedTest(unittest.TestCase):
    def test_a_status_runs_out_and_one_that_comes_late_renews_nothing(self) -> None:
        clock, go_on, requests = mock.Mock(return_value=100.0), threading.Semaphore(0), []

        def call(request: Message) -> Generator[list[Message], None, None]:
            requests.append(dict(request))
            yield _status(1)
            go_on.acquire()
            yield _status(500)
            yield [{"home": "h", "position": "p"}]
            go_on.acquire()
            yield _status(1000)

        with mock.patch.object(feed, "now", clock):
            batches = feed.batches(call, {"cursor": {}, "from_now": True}, 0)
            self.assertEqual(next(batches)["behind"], 0)
            clock.return_value = 104.0
            self.assertEqual(next(batches)["behind"], 1)
            go_on.release()
            self.assertEqual(next(batches)["home"], "h")
            clock.return_value = 120.0
            go_on.release()
            self.assertEqual(next(batches)["behind"], 0)
            self.assertEqual(requests[1], {"cursor": {"h": "p"}, "from_now": False})

    def test_a_home_stays_unreachable_until_a_new_call_can_know(self) -> None:
        def behind(made_ms: int, *unreachable: str) -> list[Message]:
            return [_status(made_ms)[0] | {"behind": 1, "unreachable": list(unreachable)}]

        change = [{"home": "other", "position": "p"}]
        calls = [[behind(7000, "h")], [behind(1), change, behind(7000)]]

        def call(_: Message) -> Generator[list[Message], None, None]:
            yield from calls.pop(0)

        batches = feed.batches(call, {"cursor": {}}, 3600)
        self.assertEqual([next(batches).get("unreachable") for _ in range(3)], [["h"], None, []])
