"""Reservations of parts of hosts, in the form that docs/placement.md gives."""

import contextlib
import copy
import random
import re
import secrets
import time
from collections import Counter
from collections.abc import Iterator, Mapping

from .client import Client, Host
from .errors import Error, Held, Invalid, NotFound, OverQuota, Refused
from .lease import Lease
from .session import Session
from .transport import Message

_SWEEPER = "reservation-sweeper"
_SWEPT_AT_ONCE = 2
_RIVAL_SECONDS = 0.05
_MAX_AMOUNT = 1 << 53
# A name may have slashes, but a home or an escaped host has none.
_KEY = re.compile(r"[^/]*/reserved/[^/]*/[^,/]*((?:,[^,=]*=[0-9]+)+)")


def reserve(
    client: Client, session: Session, host: Host, amounts: Mapping[str, int], value: bytes = b""
) -> Lease:
    """Take part of a host, or raise Held if too little is left. After any error nothing stays reserved.

    It ends with its lease, unless the session has a pool: it then passes to an heir, and stays booked.
    """
    home = host.labels.get("reserve_in", "")
    if not home or "/" in home:
        raise Invalid(f"host {host.id!r} has no label reserve_in that names the home of its reservations")
    if (session._description["name"] + "@").startswith(_SWEEPER + "@"):
        raise Invalid(f"a session that reserves cannot have the name {_SWEEPER}")
    if not amounts:
        raise Invalid("a reservation needs at least one amount")
    for name, amount in amounts.items():
        if type(amount) is not int or not 1 <= amount <= _MAX_AMOUNT:
            raise Invalid(f"the amount of {name} is {amount!r}: it must be a whole number from 1 to 2^53")
        if name + "_capacity" not in host.attrs:
            raise Invalid(f"host {host.id!r} reports no {name}_capacity")

    prefix = f"{home}/reserved/{host.id.replace('%', '%25').replace('/', '%2F')}/"
    key = prefix + secrets.token_hex(8) + "".join(f",{name}={amounts[name]}" for name in sorted(amounts))
    client = copy.copy(client)
    client.transport = client.transport.for_one_call()
    if session._description["pool"]:
        # The cell checks it, since an heir could get it before a check here.
        capacities = {name: host.attrs[name + "_capacity"] for name in amounts}
        return _create(client, session, key, value, capacities=capacities)
    lease = _create(client, session, key, value)
    try:
        reserved, ended = _others(client, prefix, key)
        for name, amount in amounts.items():
            if reserved[name] + amount > host.attrs[name + "_capacity"]:
                raise Held(f"host {host.id!r} has too little {name} left")
        _sweep(client, ended[:_SWEPT_AT_ONCE])
        if lease.lost or lease.recalled:
            raise Refused(f"{key!r} was not granted for long enough")
    except BaseException:
        with contextlib.suppress(Error):
            lease._release(client.transport.deadline())
        raise
    return lease


def _create(client: Client, session: Session, key: str, value: bytes, **terms: object) -> Lease:
    """Make a reservation's record. If those of ended ones fill a quota, delete some first."""
    ended = None
    while True:
        try:
            return session._create(key, value, client.transport.deadline(), **terms)
        except OverQuota:
            if ended is None:
                _, ended = _others(client, key.partition("/")[0] + "/reserved/", key)
                # Rivals then sweep different records, and each makes room for itself.
                random.shuffle(ended)
            elif not ended:
                raise
        _sweep(client, ended[:_SWEPT_AT_ONCE])
        del ended[:_SWEPT_AT_ONCE]


def _others(client: Client, prefix: str, key: str) -> tuple[Counter[str], list[str]]:
    """Return what the other reservations under a prefix hold, and the keys of those that have ended."""
    reserved: Counter[str] = Counter()
    ended = []
    for record in _records(client, prefix):
        parts = _KEY.fullmatch(record["key"])
        if record["key"] == key or not parts:
            continue
        if not (record["owner"] or record["pool"]) or record["owner"].startswith(_SWEEPER + "@"):
            ended.append(record["key"])
            continue
        for pair in parts[1].split(",")[1:]:
            what, amount = pair.split("=")
            reserved[what] += int(amount)
    return reserved, ended


def _records(client: Client, prefix: str) -> Iterator[Message]:
    request = {"prefix": prefix}
    while True:
        page = client.transport.call("Ownership/List", request)
        yield from page["records"]
        if not page["next"]:
            return
        request["after"] = page["next"]


def _sweep(client: Client, keys: list[str]) -> None:
    """Delete records that count for nothing. If that fails, the host's next reservation tries again."""
    if not keys:
        return
    with contextlib.suppress(Error), Session(client, _SWEEPER) as sweeper:
        for key in keys:
            with contextlib.suppress(NotFound):
                client.delete(key, _take_ended(client, sweeper, key).fence)


def _take_ended(client: Client, sweeper: Session, key: str) -> Lease:
    """Wait for a rival that is sweeping the record, whose room is free only once it is gone."""
    deadline = client.transport.deadline()
    while True:
        try:
            return sweeper.acquire(key, if_exists=True)
        except Held:
            if deadline.left() < _RIVAL_SECONDS:
                raise
        time.sleep(_RIVAL_SECONDS)
