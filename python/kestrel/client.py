"""Reads, writes under a fence, and host search."""

import dataclasses
import ssl
import time
import zlib
from base64 import b64decode, b64encode
from collections.abc import Generator, Iterator, Mapping, Sequence
from dataclasses import dataclass, field

from .aliases import Aliases, alias_terms
from .clock import now
from .errors import Refused, Unknown
from .expiry import Expiry, cause_of, expiry_of, expiry_terms
from .feed import batches
from .held import told
from .identity import Identity
from .reach import Reach
from .transport import Message, Transport

_FRESH_MS = 4900  # This leaves time to return a report within the promised 5 s.
_CUT_MS_PER_HOST = 0.0005
_DRIFT = 1.011  # Two clocks may differ in rate by this factor.
_COVERED_MS = 3000
_SPACE_HOMES = 64
_FEED_PATIENCE_SECONDS = 14


@dataclass(frozen=True)
class Record:
    key: str
    value: bytes
    version: int
    owner: str
    fence: int
    queue: list[str]
    bundle: str = ""
    pool: str = ""
    owner_address: str = ""
    expiry: Expiry = field(default_factory=Expiry)
    aliases: list[str] = field(default_factory=list)
    # Marks what Kestrel keeps at an alias's key. To find the record that has the alias, resolve it.
    is_alias: bool = False


@dataclass(frozen=True)
class Change:
    """A step in a home's history: "PUT", "DELETE" or "OWNER". A watch resumes after its revision.

    A delete that the record's expiry has caused says so in expired: "UNOWNED" or "UNWRITTEN".
    """

    kind: str
    revision: int
    record: Record
    expired: str = ""


@dataclass(frozen=True)
class FeedBatch:
    """A step of a feed: "SNAPSHOT", "SYNCED", "CHANGES" or "PROGRESS" of a home, or a "STATUS" of none.

    Apply its changes in order, and then, if it has a home, set cursor[home] = position.
    A PROGRESS may name relabelled records, without their values, whose pool or bundle alone has changed.
    """

    kind: str
    home: str
    position: str
    changes: list[Change]
    behind: int
    unreachable: list[str]
    relabelled: list[Record] = field(default_factory=list)


@dataclass(frozen=True)
class Peer:
    """One controller of a pool. capacity is how many records it may inherit, and spare how many more."""

    name: str
    site: str
    region: str
    held: int
    capacity: int
    spare: int
    draining: bool

    def __str__(self) -> str:
        return f"{self.name}@{self.site}"


@dataclass(frozen=True)
class Host:
    id: str
    site: str
    age_ms: float
    attrs: dict[str, float]
    labels: dict[str, str]


@dataclass(frozen=True)
class Census:
    """The hosts of the places that a search asked. Those expected include the silent and the unreachable."""

    expected: int = 0
    silent: int = 0
    unreachable: int = 0
    unreachable_sites: int = 0


@dataclass(frozen=True)
class Total:
    """The matches that have one value of group_by."""

    key: str
    hosts: int
    sums: dict[str, float]


@dataclass(frozen=True)
class Answer:
    """The hosts of a search. If it is incomplete, missing names the sites or regions at fault.

    absent names those whose gaps leave it complete, since the limit is met.
    """

    hosts: list[Host]
    incomplete: bool
    missing: list[str]
    limit_reached: bool
    absent: list[str] = field(default_factory=list)
    census: Census = Census()
    totals: list[Total] = field(default_factory=list)


def space_key(space: str, name: str) -> str:
    """Return the key of an ID in a key space. Keys that begin with it are in the same home."""
    return f"{space}.{zlib.crc32(name.encode()) % _SPACE_HOMES:02}/{name}"


def _record(fields: Message) -> Record:
    return Record(
        fields["key"],
        b64decode(fields["value"]),
        int(fields["version"]),
        fields["owner"],
        int(fields["fence"]),
        fields["queue"],
        fields["bundle"],
        fields["pool"],
        fields.get("owner_address", ""),
        expiry_of(fields),
        fields.get("aliases", []),
        fields.get("is_alias", False),
    )


def peer_of(fields: Message) -> Peer:
    return Peer(*(fields[each.name] for each in dataclasses.fields(Peer)))


def _change(fields: Message) -> Change:
    return Change(fields["kind"], int(fields["revision"]), _record(fields["record"]), cause_of(fields))


class Client:
    """A client of one node's HTTP port. It is safe to use from several threads."""

    def __init__(self, url: str, tls: Identity | ssl.SSLContext | None = None, timeout: float = 14.5) -> None:
        self.transport = Transport(url, tls, timeout)

    def get(self, key: str) -> Record:
        """Read a record linearizably."""
        return _record(self.transport.call("Ownership/Get", {"key": key})["record"])

    def resolve(self, alias: str) -> Record:
        """Read the record that has an alias, linearizably, or raise NotFound."""
        return _record(self.transport.call("Ownership/Resolve", {"alias": alias})["record"])

    def peers(self, pool: str) -> list[Peer]:
        """List the controllers of a pool that may hold any of the caller's keys. It asks every cell."""
        answer = self.transport.call("Ownership/Peers", {"pool": pool})
        if answer["missing"]:
            raise Refused(f"these cells do not answer: {', '.join(answer['missing'])}")
        return list(map(peer_of, answer["peers"]))

    def records(self, prefix: str = "", *, owner: str = "", values: bool = False) -> Iterator[Record]:
        """List records in key order."""
        request: Message = {"prefix": prefix, "owner": owner, "values": values}
        while True:
            page = self.transport.call("Ownership/List", request)
            yield from map(_record, page["records"])
            if not page["next"]:
                return
            request["after"], request["read_at"] = page["next"], page["read_at"]

    def watch(self, prefix: str, after: int | None = None) -> Iterator[Change]:
        """Yield the changes under a prefix of one home, after a revision or from now.

        It has started when this returns, so a later list and its changes together miss nothing. If the
        connection falls silent, the watch resumes on a new one, or raises if that fails too.
        """
        pages = self._watch({"prefix": prefix, "after": after})
        next(pages)
        return (_change(change) for page in pages for change in page["changes"])

    def _watch(self, request: Message) -> Iterator[Message]:
        while True:
            started = False
            try:
                for page in self.transport.stream("Ownership/Watch", dict(request)):
                    started, request["after"] = True, page["revision"]
                    if "incarnation" in page:
                        request["incarnation"] = page["incarnation"]
                    yield page
                raise Refused("the node ended the watch")
            except Unknown as error:
                if not started or not isinstance(error.__cause__, TimeoutError):
                    raise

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
        others have an empty snapshot. The feed resumes by itself if its node is back within 14 s.
        With owners_only it has no writes, and tells of each change of owner at once.
        """
        request = {"prefix": prefix, "cursor": dict(cursor or {}), "from_now": from_now}
        if owners_only:
            request["owners_only"] = True
        for fields in batches(self._feed, request, _FEED_PATIENCE_SECONDS, Reach(self.transport).date):
            yield FeedBatch(
                fields["kind"],
                fields["home"],
                fields["position"],
                list(map(_change, fields["changes"])),
                fields["behind"],
                fields["unreachable"],
                list(map(_record, fields.get("relabelled", []))),
            )

    def _feed(self, request: Message) -> Generator[list[Message], None, None]:
        return (page["batches"] for page in self.transport.stream("Ownership/Feed", request))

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
        request = {
            "key": key,
            "fence": fence,
            "value": b64encode(value).decode(),
            "expected_version": if_version,
            **expiry_terms(expiry),
            **alias_terms(aliases),
        }
        with told(key, fence, len(value)):
            return int(self.transport.call("Ownership/Put", request)["version"])

    def delete(self, key: str, fence: int, *, if_version: int | None = None) -> None:
        """Remove a record under a fence, and end its lease."""
        self.transport.call("Ownership/Delete", {"key": key, "fence": fence, "expected_version": if_version})

    def report(
        self,
        host: str,
        attrs: Mapping[str, float],
        labels: Mapping[str, str] | None = None,
        *,
        last: bool = False,
    ) -> None:
        """Report what has just been measured of one host of this node's site.

        Unless the report is the last, the node expects another each second, and flags the site if none comes.
        """
        measured, deadline = now(), self.transport.deadline()
        clock = self.transport.call("HostSearch/Report", {}, deadline)["clock"]
        # The reading is younger than the values by as much as the node kept us waiting.
        clock["microseconds"] = int(clock["microseconds"]) - int((now() - measured) * 1e6 * _DRIFT)
        hosts = [{"id": host, "attrs": dict(attrs), "labels": dict(labels or {}), "last": last}]
        if not self.transport.call("HostSearch/Report", {"clock": clock, "hosts": hosts}, deadline)[
            "accepted"
        ]:
            # Its values are dropped, but it announces or retires the host all the same.
            raise (Unknown if last else Refused)("the report took too long to arrive: measure again")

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
    ) -> Answer:
        """Find hosts whose reports match and are at most 5 s old when this returns.

        The options are those of `kestrel search`, with max_per such as ("site", 1).
        """
        sent = now()
        request: Message = {"query": query, "limit": limit, "date_us": int(time.time() * 1e6)}
        request |= {"order_by": order_by, "descending": descending, "among_best": among_best, "near": near}
        request |= {"per": max_per[0], "max_per": max_per[1], "trust_near_clocks": trust_near_clocks}
        request |= {"group_by": group_by, "sum": [sums] if isinstance(sums, str) else list(sums)}
        pages = list(self.transport.stream("HostSearch/Search", request))
        if not pages or "summary" not in pages[-1]:
            raise Refused("the answer was cut short")
        summary = pages[-1]["summary"]

        def age_when_sent(page: Message, item: Message) -> float:
            return float(item["age_ms"] * _DRIFT - int(page["waited_us"]) / 1000)

        places = [(place, age_when_sent(pages[-1], place)) for place in summary["coverage"]]
        aged_totals = [(total, age_when_sent(pages[-1], total)) for total in summary.get("totals", [])]
        ages = [age_when_sent(page, host) for page in pages for host in page["hosts"]]
        found = [
            Host(host["id"], host["site"], 0, host["attrs"], host["labels"])
            for page in pages
            for host in page["hosts"]
        ]
        pages.clear()
        # The cut of a long answer takes time too, so it is made as of a moment that it must not outlast.
        allowance_ms = 1 + len(found) * _CUT_MS_PER_HOST
        while True:
            elapsed_ms = (now() - sent) * 1000 + allowance_ms
            for host, age_ms in zip(found, ages, strict=True):
                object.__setattr__(host, "age_ms", age_ms + elapsed_ms * _DRIFT)
            hosts = [host for host in found if host.age_ms <= _FRESH_MS]
            missing = {host.site for host in found if host.age_ms > _FRESH_MS}
            if (now() - sent) * 1000 <= elapsed_ms:
                break
            allowance_ms *= 2
        stale = [place for place, age_ms in places if age_ms + elapsed_ms * _DRIFT > _COVERED_MS]
        totals = []
        for total, age_ms in aged_totals:
            if age_ms + elapsed_ms * _DRIFT <= _FRESH_MS:
                totals.append(Total(total["key"], total["hosts"], total["sums"]))
            else:
                missing.add("*")
        limit_reached = summary["limit_reached"] and len(hosts) == len(found)
        flagging, harmless = summary["missing"], summary["absent"]
        (harmless if limit_reached and not (order_by or near) else flagging).extend(stale)
        missing |= {place["site"] or place["region"] or "*" for place in flagging}
        absent = list(dict.fromkeys(place["site"] or place["region"] or "*" for place in harmless))
        incomplete = summary["incomplete"] or bool(missing)
        counts = summary.get("census") or {}
        census = Census(*(counts.get(count.name, 0) for count in dataclasses.fields(Census)))
        return Answer(hosts, incomplete, sorted(missing), limit_reached, absent, census, totals)
