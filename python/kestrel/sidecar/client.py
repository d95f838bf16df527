"""The calls that need no session. Each has a connection of its own."""

import dataclasses
import math
import os
from base64 import b64decode
from collections.abc import Callable, Generator, Iterator, Mapping, Sequence
from contextlib import closing
from dataclasses import dataclass
from typing import Any

from ..aliases import Aliases, alias_terms
from ..client import Answer, Census, Change, FeedBatch, Host, Peer, Record, Total, peer_of
from ..clock import now
from ..deadline import Deadline
from ..errors import Invalid, Refused, Unknown
from ..expiry import Expiry, cause_of, expiry_of, expiry_terms
from ..feed import batches
from .wire import Connection, Message, checked, clock_us, new_deadline

_WRITES = {"fenced_put", "fenced_delete", "report", "announce", "retire"}
_SEARCH_ATTEMPTS = 3


@dataclass(frozen=True)
class Location:
    cell: str
    leader: str
    voters: list[str]


def _record(fields: Message) -> Record:
    value = b64decode(fields["value"])
    rest = [fields[name] for name in ("version", "owner", "fence", "queue", "bundle", "pool")]
    rest += [fields.get("owner_address", ""), expiry_of(fields)]
    rest += [fields.get("aliases", []), fields.get("is_alias", False)]
    return Record(fields["key"], value, *rest)


def _change(fields: Message) -> Change:
    return Change(fields["kind"].upper(), fields["revision"], _record(fields["record"]), cause_of(fields))


def host_of(fields: Message) -> Host:
    return Host(fields["id"], fields["site"], fields["age_ms"], fields["attrs"], fields["labels"])


def _answer(found: Message) -> Answer:
    hosts = list(map(host_of, found["hosts"]))
    totals = [Total(total["key"], total["hosts"], total["sums"]) for total in found["totals"]]
    census = Census(*(found["census"][field.name] for field in dataclasses.fields(Census)))
    return Answer(
        hosts, found["incomplete"], found["missing"], found["limit_reached"], found["absent"], census, totals
    )


class Client:
    """The sidecar at a socket, by default $KESTREL_SOCKET. It is safe to use from several threads."""

    def __init__(self, socket: str | os.PathLike[str] | None = None) -> None:
        self.socket = os.fspath(socket or os.environ.get("KESTREL_SOCKET", ""))
        if not self.socket:
            raise Invalid("name the sidecar's socket, or set KESTREL_SOCKET")

    def get(self, key: str) -> Record:
        """Read a record linearizably."""
        return _record(self._call("get", key=key))

    def resolve(self, alias: str) -> Record:
        """Read the record that has an alias, linearizably, or raise NotFound."""
        return _record(self._call("resolve", key=alias))

    def locate(self, key: str) -> Location:
        """Say where a key is stored, whether or not the record exists."""
        found = self._call("locate", key=key)
        return Location(found["cell"], found["leader"], found["voters"])

    def peers(self, pool: str) -> list[Peer]:
        """List the controllers of a pool that may hold any of the caller's keys. It asks every cell."""
        return list(map(peer_of, self._call("peers", pool=pool)))

    def records(self, prefix: str = "", *, owner: str = "", values: bool = False) -> Iterator[Record]:
        """List records in key order."""
        answers = self._answers("list", prefix=prefix, owner=owner, values=values)
        return (_record(answer["item"]) for answer in answers if "item" in answer)

    def watch(self, prefix: str, after: int | None = None) -> Iterator[Change]:
        """Yield the changes under a prefix of one home, after a revision or from now.

        It has started when this returns, and outlives failures of nodes. If the sidecar stops it raises
        Refused: watch again after the last revision.
        """
        items = (answer["item"] for answer in self._answers("watch", prefix=prefix, after=after))
        next(items)
        return (_change(item) for item in items)

    def feed(
        self,
        prefix: str,
        cursor: Mapping[str, str] | None = None,
        *,
        from_now: bool = False,
        owners_only: bool = False,
    ) -> Iterator[FeedBatch]:
        """Yield a snapshot of the records under a prefix, in any homes, and then every change to them.

        Homes that are in the cursor resume there, or raise Compacted if that is too late. With from_now, the
        others have an empty snapshot. If the sidecar stops it raises Refused: feed again from the cursor.
        With owners_only it has no writes, and tells of each change of owner at once.
        """

        def call(request: Message) -> Generator[list[Message], None, None]:
            return ([answer["item"]] for answer in self._answers("feed", every_status=True, **request))

        request = {"prefix": prefix, "cursor": dict(cursor or {}), "from_now": from_now}
        if owners_only:
            request["owners_only"] = True
        for item in batches(call, request, 0):
            yield FeedBatch(
                item["kind"].upper(),
                item["home"],
                item["position"],
                list(map(_change, item["changes"])),
                item["behind"],
                item["unreachable"],
                list(map(_record, item["relabelled"])),
            )

    def put(
        self,
        key: str,
        value: bytes,
        fence: int,
        *,
        if_version: int | None = None,
        expiry: Expiry | None = None,
        aliases: Aliases | None = None,
    ) -> int:
        """Save a value under a fence, and return the record's new version."""
        terms = {"if_version": if_version, **expiry_terms(expiry), **alias_terms(aliases)}
        return int(self._call("fenced_put", key=key, value=checked(value), fence=fence, **terms))

    def delete(self, key: str, fence: int, *, if_version: int | None = None) -> None:
        """Remove a record under a fence, and end its lease."""
        self._call("fenced_delete", key=key, fence=fence, if_version=if_version)

    def report(
        self,
        host: str,
        attrs: Mapping[str, float],
        labels: Mapping[str, str] | None = None,
        *,
        last: bool = False,
    ) -> None:
        """Report what has just been measured of one host. Unless it is the last, report again each second."""
        self._call(
            "report", hosts=[{"id": host, "attrs": dict(attrs), "labels": dict(labels or {}), "last": last}]
        )

    def announce(self, *hosts: str) -> None:
        """Say that hosts are about to report. From now on, an answer that lacks their reports is flagged."""
        self._call("announce", ids=hosts)

    def retire(self, *hosts: str) -> None:
        """Say that hosts have stopped reporting, so that their silence flags no answer."""
        self._call("retire", ids=hosts)

    def search(
        self,
        query: str,
        limit: int = 0,
        *,
        order_by: str = "",
        descending: bool = False,
        among_best: int = 0,
        max_per: tuple[str, int] = ("", 0),
        near: str = "",
        group_by: str = "",
        sums: Sequence[str] = (),
        trust_near_clocks: bool = False,
        sites: Sequence[str] = (),
        regions: Sequence[str] = (),
    ) -> Answer:
        """Find hosts whose reports match and are at most 5 s old when this returns.

        The options are those of `kestrel search`, with max_per such as ("site", 1).
        """
        terms: Message = {"where": query, "limit": limit, "sites": sites, "regions": regions}
        terms |= {"order_by": order_by, "descending": descending, "among_best": among_best, "near": near}
        terms |= {"per": max_per[0], "max_per": max_per[1], "trust_near_clocks": trust_near_clocks}
        terms |= {"group_by": group_by, "sum": [sums] if isinstance(sums, str) else list(sums)}
        deadline = new_deadline()
        for _ in range(_SEARCH_ATTEMPTS):
            found = self._call("search", deadline, query=terms)
            answer = _answer(found)
            if clock_us() < found["until_us"]:
                return answer
        raise Refused("each answer was too old by the time that it had been read: ask for fewer hosts")

    def scan(
        self,
        query: str,
        visit: Callable[[Host], object],
        limit: int = 0,
        *,
        order_by: str = "",
        descending: bool = False,
        among_best: int = 0,
        max_per: tuple[str, int] = ("", 0),
        near: str = "",
        trust_near_clocks: bool = False,
        sites: Sequence[str] = (),
        regions: Sequence[str] = (),
    ) -> Answer:
        """Search, but call visit with each host as it arrives, and return an answer without hosts.

        Each report is at most 5 s old when it is visited, so a slow visit makes the answer incomplete.
        """
        terms: Message = {"where": query, "limit": limit, "sites": sites, "regions": regions}
        terms |= {"order_by": order_by, "descending": descending, "among_best": among_best, "near": near}
        terms |= {"per": max_per[0], "max_per": max_per[1], "trust_near_clocks": trust_near_clocks}
        skipped = False
        with closing(self._answers("scan", query=terms)) as answers:
            while item := (answer := next(answers)).get("item"):
                left_us = item["until_us"] - clock_us()
                if left_us > 0:
                    item["age_ms"] -= left_us // 1000
                    visit(host_of(item))
                else:
                    skipped = True
        found = answer["result"]
        if skipped or clock_us() >= found["until_us"]:
            found |= {"incomplete": True, "missing": sorted({"*", *found["missing"]})}
        return _answer(found)

    def _call(self, call: str, deadline: Deadline | None = None, /, **fields: object) -> Any:  # noqa: ANN401
        with closing(self._answers(call, deadline, **fields)) as answers:
            return next(answers).get("result")

    def _answers(
        self, call: str, deadline: Deadline | None = None, /, **fields: object
    ) -> Generator[Message, None, None]:
        made = now()
        with closing(Connection(self.socket, deadline)) as connection:
            request = {"call": call, "age_ms": math.ceil((now() - made) * 1000), **fields}
            answer = connection.ask(request, Unknown if call in _WRITES else Refused)
            while "item" in answer:
                yield answer
                if call in {"watch", "feed"}:
                    connection.wait_without_limit()
                else:
                    connection.wait_anew()
                answer = connection.answer(Refused)
        yield answer
