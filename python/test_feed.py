"""A feed's status, against scripted calls and a clock that the test sets."""

import threading
import unittest
from collections.abc import Generator
from unittest import mock

from kestrel import Client, Refused, feed, reach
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

    def test_an_undated_status_counts_only_while_the_node_can_read_the_homes(self) -> None:
        clock, client = mock.Mock(return_value=100.0), Client("http://node")
        client.transport = transport = mock.Mock()
        go_on = threading.Semaphore(0)

        def stream(*_: object) -> Generator[Message, None, None]:
            status = _status(0)[0] | {"kind": "STATUS", "position": "", "changes": []}
            while go_on.acquire():
                yield {"batches": [status, status | {"home": "h"}]}

        def at_once(check: mock.Mock) -> None:
            check()

        transport.stream = stream
        with (
            mock.patch.object(feed, "now", clock),
            mock.patch.object(reach, "now", clock),
            mock.patch("kestrel.reach.threads", start=at_once),
        ):
            batches, said = client.feed("*/radios/", {"h": "p"}), []
            for second in range(10):
                clock.return_value = 100.0 + second
                transport.call.side_effect = Refused("cut off") if second > 5 else None
                go_on.release()
                while not (batch := next(batches)).home:
                    said.append((second, batch.behind))
        self.assertEqual(said, [(0, 0), (8, 1)])
        self.assertEqual(transport.call.call_args.args[1]["prefix"], "h/radios/")
